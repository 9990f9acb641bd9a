#include "api/revocation_list.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/revocation_limits.h"

namespace bulkhead {
namespace {

// Fits one etcd transaction.
constexpr std::size_t kMaxAddedCount = 64;

}  // namespace

RevocationList::RevocationList(Runtime& runtime, ZoneClients& zones) : runtime_(runtime) {
  for (auto& [name, client] : zones) {
    sync_zone(zones_.try_emplace(name, runtime, client.get_unguarded_controller()).first->second);
  }
}

Status RevocationList::attach_file(std::unique_ptr<RevocationFile> file) {
  BULKHEAD_ASSIGN_OR_RETURN(token_ids, file->load_token_ids());
  for (const std::string& token_id : token_ids) add_token_id(token_id);
  saved_count_ = token_ids.size();
  file_ = std::move(file);
  return {};
}

void RevocationList::revoke_token(const std::string& token_id, Completion completion) {
  add_token_id(token_id);
  const auto waiter = waiters_.emplace(waiters_.end(), runtime_);
  waiter->token_id = token_id;
  waiter->completion = std::move(completion);
  waiter->timer.start(kSyncTimeout, [this, waiter] { complete_waiter(waiter); });
  for (auto& [name, zone] : zones_) {
    if (zone.timer.is_pending()) sync_zone(zone);
  }
}

bool RevocationList::has_read_zone(const std::string& zone) const {
  return zones_.at(zone).digest != 0;
}

bool RevocationList::is_zone_answering(const std::string& zone) const {
  const ZoneCopy& copy = zones_.at(zone);
  return copy.digest != 0 && !copy.has_call_failed &&
         (copy.timer.is_pending() || runtime_.get_time() - copy.called_at < kSyncInterval);
}

bool RevocationList::has_read_any_zone() const {
  return std::ranges::any_of(zones_, [](const auto& entry) { return entry.second.digest != 0; });
}

bool RevocationList::has_read_most_zones() const {
  const std::size_t read_count =
      std::ranges::count_if(zones_, [](const auto& entry) { return entry.second.digest != 0; });
  return 2 * read_count > zones_.size();
}

bool RevocationList::is_zone_full(const std::string& zone) const {
  return has_read_zone(zone) && zones_.at(zone).free_count == 0;
}

void RevocationList::add_token_id(const std::string& token_id) {
  if (!token_ids_.insert(token_id).second) return;
  for (auto& [name, zone] : zones_) zone.missing_ids.insert(token_id);
}

void RevocationList::sync_zone(ZoneCopy& zone) {
  zone.timer.stop();
  zone.called_at = runtime_.get_time();
  save_file();
  pb::ControllerRequest request;
  request.set_is_operator(true);
  pb::SyncRevocations& sync = *request.mutable_sync_revocations();
  // A call whose additions are refused returns no copy, so the one after a failure only reads.
  const std::size_t added_count =
      zone.has_call_failed ? 0 : std::min(kMaxAddedCount, zone.free_count);
  for (const std::string& token_id : zone.missing_ids) {
    if (sync.added_size() == static_cast<int>(added_count)) break;
    sync.add_added()->set_token_id(token_id);
  }
  // Only a full copy shows which ids are no longer missing.
  sync.set_known_digest(sync.added().empty() ? zone.digest : 0);
  const std::uint64_t known_digest = sync.known_digest();
  zone.controller.call(std::move(request), kSyncTimeout,
                       [this, &zone, known_digest](const Result<pb::ControllerReply>& reply) {
                         if (reply.ok() && reply->revocation_list().digest() != known_digest) {
                           merge_copy(zone, reply->revocation_list());
                         }
                         zone.has_call_failed = !reply.ok();
                         const bool is_behind =
                             zone.digest == 0 || (!zone.missing_ids.empty() && zone.free_count > 0);
                         zone.timer.start(is_behind ? kSyncInterval / 10 : kSyncInterval,
                                          [this, &zone] { sync_zone(zone); });
                       });
}

void RevocationList::merge_copy(ZoneCopy& zone, const pb::RevocationList& copy) {
  for (const pb::Revocation& revocation : copy.revocations()) add_token_id(revocation.token_id());
  // Recomputed, because a zone whose etcd was restored may have lost ids.
  zone.missing_ids = token_ids_;
  for (const pb::Revocation& revocation : copy.revocations()) {
    zone.missing_ids.erase(revocation.token_id());
  }
  zone.digest = copy.digest();
  zone.free_count =
      kMaxRevocationCount - std::min<std::size_t>(copy.revocations_size(), kMaxRevocationCount);
  save_file();
  complete_satisfied_waiters();
}

// After a failure, the next synchronization of a zone tries again.
void RevocationList::save_file() {
  if (file_ == nullptr || saved_count_ == token_ids_.size() || std::exchange(is_saving_, true)) {
    return;
  }
  file_->save_token_ids(token_ids_, [this, count = token_ids_.size()](const Status& status) {
    is_saving_ = false;
    if (std::exchange(save_status_, status) != status && !status.ok()) {
      spdlog::error("cannot save the revoked tokens: {}", get_message(status));
    }
    if (!status.ok()) return;
    saved_count_ = count;
    save_file();
    complete_satisfied_waiters();
  });
}

void RevocationList::complete_satisfied_waiters() {
  if (file_ != nullptr && saved_count_ < token_ids_.size()) return;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (list_zones_missing(waiter->token_id).empty()) complete_waiter(waiter);
  }
}

void RevocationList::complete_waiter(std::list<Waiter>::iterator waiter) {
  Completion completion = std::move(waiter->completion);
  std::vector<std::string> pending_zones = list_zones_missing(waiter->token_id);
  waiters_.erase(waiter);
  completion(std::move(pending_zones));
}

std::vector<std::string> RevocationList::list_zones_missing(const std::string& token_id) const {
  std::vector<std::string> names;
  for (const auto& [name, zone] : zones_) {
    if (zone.missing_ids.contains(token_id)) names.push_back(name);
  }
  return names;
}

}  // namespace bulkhead

#include "controller/revocation_set.h"

#include "controller/completion_counter.h"
#include "controller/etcd_keys.h"
#include "controller/fingerprint.h"

namespace bulkhead {
namespace {

// An API instance whose clock is behind still accepts the token.
constexpr std::chrono::seconds kRetentionAfterExpiry = std::chrono::hours(24);

}  // namespace

void RevocationSet::load_revocation(const pb::Revocation& revocation) {
  expiry_by_token_id_.emplace(revocation.token_id(), revocation.expires_unix_seconds());
  expiry_order_.emplace(revocation.expires_unix_seconds(), revocation.token_id());
  digest_ += compute_fingerprint(revocation.token_id());
}

void RevocationSet::synchronize(const pb::SyncRevocations& request,
                                absl::AnyInvocable<void(Result<pb::RevocationList>)> completion) {
  drop_expired();
  std::vector<const pb::Revocation*> additions;
  for (const pb::Revocation& revocation : request.added()) {
    if (revocation.token_id().empty() || revocation.token_id().size() > kMaxTokenIdSize) {
      return completion(make_error(StatusCode::kInvalidArgument, "token_id must have 1 to {} bytes",
                                   kMaxTokenIdSize));
    }
    if (!expiry_by_token_id_.contains(revocation.token_id()) &&
        !is_expired(revocation.expires_unix_seconds())) {
      additions.push_back(&revocation);
    }
  }
  if (expiry_by_token_id_.size() + pending_writes_.size() + additions.size() > kMaxCount) {
    return completion(make_error(StatusCode::kResourceExhausted,
                                 "a zone holds at most {} revoked tokens: rotate the token key",
                                 kMaxCount));
  }
  CompletionCounter counter(
      [this, digest = request.known_digest(), completion = std::move(completion)]() mutable {
        completion(get_list(digest));
      });
  for (const pb::Revocation* revocation : additions) {
    store_revocation(*revocation, counter.add_callback());
  }
  counter.finish();
}

void RevocationSet::store_revocation(const pb::Revocation& revocation, Callback on_stored) {
  const auto [iterator, is_first] = pending_writes_.try_emplace(revocation.token_id());
  iterator->second.push_back(std::move(on_stored));
  if (!is_first) return;
  writer_.write(RecordWriter::Priority::kRequest,
                {kRevocationPrefix + revocation.token_id(), revocation.SerializeAsString()},
                [this, revocation] {
                  load_revocation(revocation);
                  auto pending = pending_writes_.extract(revocation.token_id());
                  for (Callback& callback : pending.mapped()) callback();
                });
}

// An id leaves the map only after its key is deleted, so no addition can race with the deletion.
void RevocationSet::drop_expired() {
  while (!expiry_order_.empty() && is_expired(expiry_order_.begin()->first)) {
    const std::string token_id = expiry_order_.extract(expiry_order_.begin()).value().second;
    writer_.write(RecordWriter::Priority::kBulk,
                  {.key = kRevocationPrefix + token_id, .is_delete = true}, [this, token_id] {
                    expiry_by_token_id_.erase(token_id);
                    digest_ -= compute_fingerprint(token_id);
                  });
  }
}

bool RevocationSet::is_expired(std::int64_t expires_unix_seconds) const {
  const WallTime horizon = runtime_.get_wall_time() - kRetentionAfterExpiry;
  return expires_unix_seconds < std::chrono::system_clock::to_time_t(horizon);
}

pb::RevocationList RevocationSet::get_list(std::uint64_t known_digest) const {
  pb::RevocationList list;
  list.set_digest(digest_ != 0 ? digest_ : 1);
  if (list.digest() == known_digest) return list;
  for (const auto& [token_id, expires_unix_seconds] : expiry_by_token_id_) {
    pb::Revocation& revocation = *list.add_revocations();
    revocation.set_token_id(token_id);
    revocation.set_expires_unix_seconds(expires_unix_seconds);
  }
  return list;
}

}  // namespace bulkhead

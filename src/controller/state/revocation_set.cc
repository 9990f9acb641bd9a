#include "controller/state/revocation_set.h"

#include "controller/state/completion_counter.h"
#include "controller/state/etcd_keys.h"
#include "controller/state/fingerprint.h"
#include "protocol/revocation_limits.h"

namespace bulkhead {

void RevocationSet::load_revocation(const pb::Revocation& revocation) {
  token_ids_.insert(revocation.token_id());
  digest_ += compute_fingerprint(revocation.token_id());
}

void RevocationSet::synchronize(const pb::SyncRevocations& request,
                                absl::AnyInvocable<void(Result<pb::RevocationList>)> completion) {
  std::vector<const pb::Revocation*> additions;
  for (const pb::Revocation& revocation : request.added()) {
    if (revocation.token_id().empty() || revocation.token_id().size() > kMaxTokenIdSize) {
      return completion(make_error(StatusCode::kInvalidArgument, "token_id must have 1 to {} bytes",
                                   kMaxTokenIdSize));
    }
    if (!token_ids_.contains(revocation.token_id())) additions.push_back(&revocation);
  }
  if (token_ids_.size() + pending_writes_.size() + additions.size() > kMaxRevocationCount) {
    return completion(make_error(StatusCode::kResourceExhausted,
                                 "a zone holds at most {} revoked tokens: rotate the token key",
                                 kMaxRevocationCount));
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

pb::RevocationList RevocationSet::get_list(std::uint64_t known_digest) const {
  pb::RevocationList list;
  list.set_digest(digest_ != 0 ? digest_ : 1);
  if (list.digest() == known_digest) return list;
  for (const std::string& token_id : token_ids_) list.add_revocations()->set_token_id(token_id);
  return list;
}

}  // namespace bulkhead

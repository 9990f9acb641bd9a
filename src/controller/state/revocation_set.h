#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/state/record_writer.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

// The zone's copy of the revoked API tokens. An id does not tell when its token expires, so it is
// kept for good (journal/token-revocation.md).
class RevocationSet {
 public:
  static constexpr std::size_t kMaxTokenIdSize = 128;

  explicit RevocationSet(RecordWriter& writer) : writer_(writer) {}

  void load_revocation(const pb::Revocation& revocation);
  // Completes once the added revocations are stored.
  void synchronize(const pb::SyncRevocations& request,
                   absl::AnyInvocable<void(Result<pb::RevocationList>)> completion);

 private:
  void store_revocation(const pb::Revocation& revocation, Callback on_stored);
  [[nodiscard]] pb::RevocationList get_list(std::uint64_t known_digest) const;

  RecordWriter& writer_;
  std::set<std::string> token_ids_;
  std::map<std::string, std::vector<Callback>> pending_writes_;
  std::uint64_t digest_ = 0;
};

}  // namespace bulkhead

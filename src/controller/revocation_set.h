#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/record_writer.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

// The zone's copy of the revoked API tokens, each kept until the token expires.
class RevocationSet {
 public:
  static constexpr std::size_t kMaxCount = 50'000;
  static constexpr std::size_t kMaxTokenIdSize = 128;

  RevocationSet(Runtime& runtime, RecordWriter& writer) : runtime_(runtime), writer_(writer) {}

  void load_revocation(const pb::Revocation& revocation);
  // Completes once the added revocations are stored.
  void synchronize(const pb::SyncRevocations& request,
                   absl::AnyInvocable<void(Result<pb::RevocationList>)> completion);

 private:
  void store_revocation(const pb::Revocation& revocation, Callback on_stored);
  void drop_expired();
  [[nodiscard]] bool is_expired(std::int64_t expires_unix_seconds) const;
  [[nodiscard]] pb::RevocationList get_list(std::uint64_t known_digest) const;

  Runtime& runtime_;
  RecordWriter& writer_;
  std::map<std::string, std::int64_t> expiry_by_token_id_;
  std::set<std::pair<std::int64_t, std::string>> expiry_order_;
  std::map<std::string, std::vector<Callback>> pending_writes_;
  std::uint64_t digest_ = 0;
};

}  // namespace bulkhead

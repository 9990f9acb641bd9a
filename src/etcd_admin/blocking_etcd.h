#pragma once

#include <nlohmann/json.hpp>

#include "coordination/prefix_reader.h"
#include "etcd/etcd_client.h"
#include "etcd/member_status.h"

namespace bulkhead {

// A zone's etcd for commands, which have nothing else to do while they wait.
class BlockingEtcd {
 public:
  static constexpr Duration kRequestTimeout = std::chrono::seconds(5);

  // The zone is that of the certificate in `files`.
  static Result<BlockingEtcd> open(std::vector<std::string> endpoints, const TlsFiles& files);

  [[nodiscard]] const std::string& get_zone() const { return zone_; }

  Result<Etcd::RangeReply> read_range(Etcd::RangeRequest request);
  Status read_prefix(const std::string& prefix, PrefixReader::EntryHandler on_entry);
  // Returns the revision. Fails with kAborted if a condition does not hold.
  Result<std::int64_t> commit(Etcd::Transaction transaction);
  // Splits `operations` into concurrent transactions, each under `conditions`. It repeats those
  // that fail, so a duplicate may commit later unless the caller then invalidates the conditions.
  Status commit_in_batches(const std::vector<Etcd::Condition>& conditions,
                           std::vector<Etcd::Operation> operations);
  // Posts `body` to a path of the JSON gateway, once.
  Result<nlohmann::json> call(const std::string& path, const nlohmann::json& body,
                              Duration timeout = kRequestTimeout);
  // Of the member in use.
  Result<EtcdMemberStatus> fetch_member_status();

 private:
  void commit_with_retries(Etcd::Transaction transaction, int attempt_count,
                           absl::AnyInvocable<void(Status)> completion);

  std::string zone_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<EtcdClient> client_;
};

}  // namespace bulkhead

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// The part of etcd's v3 API that Bulkhead uses. Every read is linearizable. Completions run from
// the event loop, exactly once, unless the client is destroyed first.
class Etcd {
 public:
  // etcd's default limits for one transaction.
  static constexpr std::size_t kMaxOperationCount = 128;
  static constexpr std::size_t kMaxRequestSize = 1536 * kKiB;

  struct Entry {
    std::string key;
    std::string value;
    std::int64_t mod_revision = 0;
  };
  // Reads at most `limit` keys of [start_key, end_key), or just start_key if end_key is empty.
  struct RangeRequest {
    std::string start_key;
    std::string end_key;
    std::int64_t limit = 0;     // 0: no limit
    std::int64_t revision = 0;  // 0: the latest
  };
  struct RangeReply {
    std::vector<Entry> entries;
    bool has_more = false;
    std::int64_t revision = 0;
  };
  // Holds if `key` was last modified at `mod_revision`; 0 means that it does not exist.
  struct Condition {
    std::string key;
    std::int64_t mod_revision = 0;
  };
  struct Operation {
    std::string key;
    std::string value;
    bool is_delete = false;
  };
  struct Transaction {
    std::vector<Condition> conditions;
    std::vector<Operation> operations;
  };
  struct TransactionReply {
    bool succeeded = false;  // Whether all conditions held.
    std::int64_t revision = 0;
  };
  // Of one member. `raft_index` is at least the index of the Raft entry that made `revision`.
  struct LogPosition {
    std::int64_t raft_index = 0;
    std::int64_t revision = 0;
  };

  virtual ~Etcd() = default;

  virtual void read_range(RangeRequest request, Duration timeout,
                          absl::AnyInvocable<void(Result<RangeReply>)> completion) = 0;
  // After an error the transaction may have committed, or may still commit.
  virtual void commit(Transaction transaction, Duration timeout,
                      absl::AnyInvocable<void(Result<TransactionReply>)> completion) = 0;
  // Not linearizable: the member may lag.
  virtual void read_log_position(Duration timeout,
                                 absl::AnyInvocable<void(Result<LogPosition>)> completion) = 0;
};

}  // namespace bulkhead

#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "common/types.h"

namespace bulkhead {

// Lets the volumes of a group begin to name its snapshot at one instant, although different threads
// serve them. It is thread-safe. See "Groups" in docs/internals/snapshot-protocol.md.
class GroupCutTable {
 public:
  // One attempt at a group snapshot in this process.
  struct Attempt {
    // 0 until every attached volume has joined. From then on, each write names the snapshot.
    std::atomic<std::uint64_t> client_id = 0;
    std::atomic<bool> has_writer = false;  // This process has written to one of the volumes.
    std::set<VolumeId> volume_ids;         // Guarded by the table's mutex.
  };

  static GroupCutTable& get_process_table();

  // `client_id` is random and not 0. The call that completes the attempt publishes its own.
  std::shared_ptr<Attempt> join_attempt(std::uint64_t attempt_id, std::size_t volume_count,
                                        VolumeId volume_id, std::uint64_t client_id);

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, std::weak_ptr<Attempt>> incomplete_attempts_;
};

}  // namespace bulkhead

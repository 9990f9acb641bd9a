#pragma once

#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <vector>

#include "daemon/daemon.h"
#include "server/server_config.h"
#include "server/shard_thread.h"

namespace bulkhead {

// Runs each of a server's disks independently of the others ("Several disks" in
// docs/operating/disks.md), and stops the daemon's main loop once none is left. It uses only that
// loop, and never blocks it.
class DiskSupervisor {
 public:
  DiskSupervisor(Daemon& daemon, ServerOptions options);

  void request_stop();
  // Why no disk is left, unless a stop was requested first.
  [[nodiscard]] const Status& get_result() const { return result_; }

 private:
  // One entry of data_path.
  struct Slot {
    DiskSpec spec;
    std::uint32_t first_shard_index = 0;
    std::future<Result<ServerDisk>> opening;
    // Of the last disk that was started. It is not started again, because it has failed.
    std::vector<NodeId> node_ids;
    Status error;  // Why the disk is out of service.
    std::vector<std::unique_ptr<ShardThread>> threads;
    std::size_t running_thread_count = 0;
    std::optional<ServerDisk> unlabeled_disk;  // See ServerDisk::needs_new_label.
    std::optional<Timer> timer;
  };

  void start_opening(Slot& slot);
  void wait_for_opening(Slot& slot, Duration poll_interval);
  Status start_shards(Slot& slot, const ServerDisk& disk);
  [[nodiscard]] Result<NodeOptions> derive_node_options(std::uint32_t shard_index) const;
  void record_error(Slot& slot, const Status& error);
  void finish_attempt(Slot& slot);
  void stop_loop_if_finished();
  void collect_metrics(MetricSet& metrics) const;

  Daemon& daemon_;
  NodeOptions node_options_;
  std::uint32_t shard_count_ = 0;  // Of all disks.
  std::deque<Slot> slots_;
  bool is_stopping_ = false;
  Status result_;
};

}  // namespace bulkhead

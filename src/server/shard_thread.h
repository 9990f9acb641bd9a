#pragma once

#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "daemon/daemon.h"
#include "io/file_disk.h"
#include "server/shard.h"

namespace bulkhead {

// Runs one shard on its own thread, which destroys everything that uses its event loop. Use it on
// the daemon's main thread, and destroy it once it has exited or the main loop has stopped.
class ShardThread {
 public:
  // All run on the daemon's main loop, at most once.
  struct Handlers {
    Callback on_accepted;  // The controller has granted a lease.
    absl::AnyInvocable<void(const Status&)> on_failure;
    Callback on_exit;  // The thread has closed its ports and released the disk.
  };

  ShardThread(Daemon& daemon, IoContext io, std::shared_ptr<const DiskFile> file,
              std::vector<ByteRange> ranges, NodeOptions options, Handlers handlers);
  ~ShardThread();

  void request_stop();

 private:
  void run_shard(const std::shared_ptr<const DiskFile>& file, std::vector<ByteRange> ranges,
                 NodeOptions options);
  void wait_for_acceptance(Timer& timer);
  void wait_for_unlinking(const DiskFile& file, Timer& timer);
  void report_end(Status status);
  void stop_loop();

  Daemon& daemon_;
  IoContext io_;
  Handlers handlers_;
  std::optional<Shard> shard_;
  // Set while the main thread may post to the shard's loop.
  std::optional<MetricsEndpoint::SourceId> metrics_source_;
  bool has_reported_end_ = false;  // Only the shard's thread uses it.
  std::jthread thread_;
};

}  // namespace bulkhead

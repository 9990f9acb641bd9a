#pragma once

#include <memory>

#include "server/monitored_disk.h"
#include "server/node.h"

namespace bulkhead {

// Opens the store on a disk and runs a Node on it. The disk must run no more completions once the
// shard is destroyed.
class Shard {
 public:
  static constexpr std::uint64_t kNeverFormat = 0;

  // Formats a blank disk with `capacity`, unless that is kNeverFormat. `on_failure` reports that
  // the store could not be opened or has failed; the process should then exit.
  Shard(Runtime& runtime, Network& network, Disk& disk, std::uint64_t capacity, NodeOptions options,
        absl::AnyInvocable<void(const Status&)> on_failure);

  void stop(Callback on_stopped);

  [[nodiscard]] const MonitoredDisk& get_disk() const { return disk_; }
  // Both are null until the store is open.
  [[nodiscard]] Store* get_store() const { return store_.get(); }
  [[nodiscard]] Node* get_node() const { return node_.get(); }

 private:
  void poll_file_system();

  MonitoredDisk disk_;
  absl::AnyInvocable<void(const Status&)> on_failure_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Node> node_;
  Timer file_system_timer_;
};

}  // namespace bulkhead

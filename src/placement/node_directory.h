#pragma once

#include <memory>
#include <span>
#include <vector>

#include "coordination/prefix_reader.h"
#include "io/runtime.h"
#include "protocol/volume.pb.h"

namespace bulkhead::placement {

// Polls the controller's node records, which define the zone and so its bandwidth.
class NodeDirectory {
 public:
  using Observer = absl::AnyInvocable<void(std::span<const pb::NodeDescription>)>;

  NodeDirectory(Runtime& runtime, Etcd& etcd, Observer observer);

  // Reads the records again soon, because a node without one has appeared.
  void request_refresh();

 private:
  void read_records();
  void schedule_read();

  Runtime& runtime_;
  Etcd& etcd_;
  Observer observer_;
  std::unique_ptr<PrefixReader> reader_;
  std::vector<pb::NodeDescription> descriptions_;
  bool is_refresh_requested_ = false;
  Time read_at_;
  Timer timer_;
};

}  // namespace bulkhead::placement

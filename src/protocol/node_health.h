#pragma once

#include <cstdint>

#include "protocol/node_health.pb.h"

namespace bulkhead {

// The order in which the controller and placement prefer nodes as a primary, as the source of a
// copy and as its target, best first. A node with several of these states has the worst one.
enum class NodeHealth : std::uint8_t {
  kHealthy,
  kSlow,      // Its disk or its links are slow.
  kImpaired,  // Most of its links to other nodes have failed. Only placement knows this.
  kStopping,  // Or its data file has been deleted. It can still be the source of a copy.
  kHung,      // Its disk has stopped completing operations.
  kDown,
};

// Whether the node can store a write and keep it. Such a node is chosen if no healthier one is
// available.
constexpr bool is_operational(NodeHealth health) { return health < NodeHealth::kStopping; }

// `message` is a pb::Heartbeat or a pb::NodeReport, and `health` is the sender's own.
template <typename Message>
void encode_health(NodeHealth health, Message& message) {
  message.set_is_resigning(health != NodeHealth::kHealthy);
  message.set_resignation_cause(health == NodeHealth::kSlow   ? pb::RESIGNATION_SLOW_DISK
                                : health == NodeHealth::kHung ? pb::RESIGNATION_HUNG_DISK
                                                              : pb::RESIGNATION_STOPPING);
}

template <typename Message>
NodeHealth decode_health(const Message& message) {
  if (!message.is_resigning()) return NodeHealth::kHealthy;
  switch (message.resignation_cause()) {
    case pb::RESIGNATION_SLOW_DISK:
      return NodeHealth::kSlow;
    case pb::RESIGNATION_HUNG_DISK:
      return NodeHealth::kHung;
    default:
      return NodeHealth::kStopping;
  }
}

}  // namespace bulkhead

#pragma once

#include <map>
#include <string>

#include "protocol/membership.pb.h"
#include "protocol/timing.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// Learns from the wire which servers are in contact with the controller.
class LeaseMonitor {
 public:
  LeaseMonitor(World& world, Zone& zone) : world_(world) {
    zone.add_delivery_observer([this](const SentFrame& frame, Duration delay) {
      pb::ControllerToNode message;
      if (frame.sender.role != Role::kController || frame.receiver.role != Role::kServer ||
          !frame.frame.parse_into(message)) {
        return;
      }
      Period& period = periods_[frame.receiver.name];
      const Duration now = world_.get_time();
      if (message.has_registered()) period = {};
      if (!message.has_lease() || delay > kLeaseTerm / 4) return;
      if (now >= period.end_time) period.start_time = now;
      period.end_time = now + kLeaseTerm / 2;
    });
  }

  // Whether the server has received leases promptly and without a gap from `start_time` until now.
  [[nodiscard]] bool has_held_lease_since(const ServerHost& server, Duration start_time) const {
    const auto entry = periods_.find(server.get_name());
    return entry != periods_.end() && entry->second.start_time <= start_time &&
           world_.get_time() < entry->second.end_time && server.get_node() != nullptr &&
           server.get_node()->get_lease().is_valid(server.get_process()->get_time());
  }

 private:
  struct Period {
    Duration start_time{};
    Duration end_time{};
  };

  World& world_;
  std::map<std::string, Period> periods_;
};

}  // namespace bulkhead::sim

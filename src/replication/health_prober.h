#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "replication/replica_table.h"
#include "transport/peer_link.h"

namespace bulkhead {

// Finds out whether the volumes of this node's copies have a usable member. It asks the controller,
// and then the members, so that an allocation that evicts a standby needs no control plane.
class HealthProber {
 public:
  // `query_configs` asks the controller for the present configs of volumes.
  HealthProber(Runtime& runtime, ReplicaTable& replicas, PeerLinks& links,
               VolumeHealthTable::QueryHandler query_configs);

  // Returns whether `message` is a member's answer to a probe.
  bool handle_reply(NodeId sender, const pb::PeerMessage& message);

 private:
  struct Probe {
    Time expires_at;
    std::array<std::shared_ptr<PeerLink>, 2> links = {};
    std::array<bool, 2> is_sent = {};
  };

  void start_probes(const std::vector<PairId>& ids);
  void ask_members();

  Runtime& runtime_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  VolumeHealthTable::QueryHandler query_configs_;
  std::map<PairId, Probe> probes_;
  Timer timer_{runtime_};
};

}  // namespace bulkhead

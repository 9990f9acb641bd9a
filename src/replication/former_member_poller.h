#pragma once

#include <array>
#include <map>

#include "replication/replica_table.h"
#include "transport/peer_link.h"

namespace bulkhead {

// Asks the members what they hold, for each former member on this node, until it is deleted.
// That also tells them where to ask for a bad block, so a copy that is set aside does the same.
class FormerMemberPoller {
 public:
  // `query_config` asks the controller for a volume's present config.
  FormerMemberPoller(Runtime& runtime, ReplicaTable& replicas, PeerLinks& links, pb::Member self,
                     absl::AnyInvocable<void(PairId)> query_config);

  void update_replica(PairId id);
  void handle_link_change(const PeerLink& link);

 private:
  struct Poll {
    explicit Poll(Runtime& runtime) : timer(runtime) {}

    Epoch epoch;
    std::array<std::shared_ptr<PeerLink>, 2> links;
    Duration interval{};
    bool is_logged = false;
    Timer timer;
  };

  // Null unless this node has a former member, or is no member and has a copy that is set aside.
  [[nodiscard]] const pb::VolumeConfig* find_polled_config(PairId id) const;
  void restart_poll(PairId id, Poll& poll);
  void send_requests(PairId id, Poll& poll);

  Runtime& runtime_;
  ReplicaTable& replicas_;
  PeerLinks& links_;
  pb::Member self_;
  absl::AnyInvocable<void(PairId)> query_config_;
  std::map<PairId, Poll> polls_;
};

}  // namespace bulkhead

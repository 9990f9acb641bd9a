#pragma once

#include <array>
#include <map>

#include "replication/replica_table.h"
#include "transport/peer_link.h"

namespace bulkhead {

// Asks the members what they hold, for each former member and retained image on this node, until it
// is deleted. That also tells them where to ask for a bad block. This node may be one of them.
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

    std::vector<std::pair<PairId, Epoch>> polled;  // The store ids and their epochs.
    std::array<std::shared_ptr<PeerLink>, 2> links;
    Duration interval{};
    bool is_logged = false;
    Timer timer;
  };

  [[nodiscard]] pb::PeerMessage make_request(const Replica& former) const;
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

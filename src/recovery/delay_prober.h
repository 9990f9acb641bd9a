#pragma once

#include <map>
#include <memory>

#include "scheduling/bandwidth_account.h"
#include "transport/peer_link.h"

namespace bulkhead {

// Measures the queueing delay to the targets of fast copies, for the BandwidthAccount. It uses the
// replication port, so a probe waits where a tenant's write would, but not for a disk.
class DelayProber {
 public:
  DelayProber(Runtime& runtime, PeerLinks& links, BandwidthAccount& account)
      : runtime_(runtime), links_(links), account_(account), timer_(runtime) {}

  // Call whenever a copy with a grant of `bytes_per_second` sends.
  void note_traffic(const pb::Member& target, std::uint64_t bytes_per_second);
  void handle_echo(NodeId sender, std::int64_t sent_at_ns);

 private:
  struct Target {
    std::shared_ptr<PeerLink> link;
    Time used_at;
    Duration min_round_trip = Duration::max();
  };

  void send_probes();

  Runtime& runtime_;
  PeerLinks& links_;
  BandwidthAccount& account_;
  std::map<NodeId, Target> targets_;
  Timer timer_;
};

}  // namespace bulkhead

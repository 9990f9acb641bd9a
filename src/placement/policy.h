#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/types.h"
#include "common/units.h"
#include "placement/timing.h"
#include "protocol/placement.pb.h"
#include "protocol/recovery_reserve.h"

namespace bulkhead::placement {

// The position of a node in the ZoneMap. Stable for one leader's term.
using NodeIndex = std::uint32_t;
using ServerMode = pb::SetServerMode::Mode;

// What an operator changes at run time.
struct Settings {
  Budget budget;
  std::optional<Budget> copy_limit;
  bool is_paused = false;
  bool is_rebalancing_enabled = true;
  bool is_standby_enabled = true;
  // The stored bytes from which a volume gets a standby. A high value spares smaller volumes the
  // third write, and lengthens their stalls (journal/planned-moves-and-standbys.md).
  std::uint64_t standby_threshold_bytes = 0;
  // The fraction of a server's bandwidth, in each direction, that copies may use. The rest is
  // for heartbeats and tenants.
  double server_cap = 0.95;
  // Above 1, more is provisioned than the disks can store, and writes to new chunks wait when they
  // are full. Raise it for volumes that stay partly empty (journal/thin-provisioning.md).
  double overcommit_ratio = 1;
  std::map<std::string, ServerMode> server_modes;
  // The servers in maintenance whose recently written volumes move away.
  std::set<std::string> rebooting_servers;
  std::set<PairId> prioritized_volume_ids;
};

// Design parameters, which no operator changes. journal/recovery-policy.md has the measurements
// behind the values.
struct Policy {
  // The controller's stand-in for placement knows only the members that are being written. It
  // therefore plans no move, and continues standbys but starts none.
  bool is_stand_in = false;

  // Queue order. Arrival order, and one class for all degraded volumes, are for comparison only.
  bool is_shortest_first = true;
  bool is_writer_first = true;
  // A copy that has waited this long ranks like one of half its size.
  Duration aging_time = std::chrono::minutes(3);
  // What each queued copy of a tenant adds to the apparent size of its next one of a similar size.
  double tenant_weight = 0.01;

  // How long a degraded volume without a waiting writer leaves its peer to return: if the peer is
  // down, if several servers are, and if the peer is up or in maintenance.
  Duration isolated_hold_down = std::chrono::seconds(4);
  Duration correlated_hold_down = std::chrono::seconds(60);
  Duration long_hold_down = std::chrono::minutes(15);
  // How long pairs that are in sync keep a member that has lost only the controller.
  Duration controller_loss_hold_down = std::chrono::seconds(30);
  // How long even a writer waits for a peer to start, or for a relay to a peer that is up.
  Duration reconnect_timeout = std::chrono::seconds(5);

  // Fractions of the zone's capacity that new volumes, and copies of idle volumes, leave free.
  double recovery_reserve = kRecoveryReserve;
  double writer_reserve = kWriterReserve;
  // Past this count, a node's new replicas go to its existing peers where balance allows.
  std::size_t peer_limit = 64;
  // A volume's segments use more servers only if these lack space.
  std::size_t segment_server_limit = 32;

  // Rebalancing starts after this long without a degraded volume, at this gap in utilization.
  Duration rebalance_delay = std::chrono::seconds(60);
  double rebalance_gap = 0.15;
  // After a correlated failure, how long the lost standbys wait for their servers to return.
  Duration standby_hold_down = std::chrono::minutes(15);
  std::size_t standbys_per_slice = kMaxItemsPerTurn;  // See StandbySlice.
  // Bounds a planning pass: the copies of one class that run at once, and the tasks and nodes that
  // a pass examines in order to start them.
  std::size_t copies_per_class = 32'768;
};

}  // namespace bulkhead::placement

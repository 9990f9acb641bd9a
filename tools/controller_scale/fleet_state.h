#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// The servers have consecutive node ids, and are dealt to the domains in turn.
inline constexpr NodeId kFirstNodeId(1);
inline constexpr std::size_t kServersPerRack = 20;
inline constexpr std::size_t kDomainCount = 3;

constexpr std::size_t get_domain_index(NodeId id) { return (id - kFirstNodeId) % kDomainCount; }

// How often each error has ended a session that a leader had answered.
class SessionEndCounts {
 public:
  void record_end(const Status& status) {
    const std::lock_guard lock(mutex_);
    ++counts_[std::string(status.message())];
  }
  std::map<std::string, std::int64_t> take_counts() {
    const std::lock_guard lock(mutex_);
    return std::exchange(counts_, {});
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::int64_t> counts_;
};

// Totals over all synthetic servers, which run on several threads.
struct FleetCounters {
  std::atomic<std::int64_t> leased_count;  // Servers with a lease on their current connection.
  std::atomic<std::int64_t> first_lease_count;
  std::atomic<std::int64_t> lease_lapse_count;  // Leases that expired on a working connection.
  std::atomic<std::int64_t> placement_count;    // Servers that placement answers.
  std::atomic<std::int64_t> first_grant_count;  // Of placement sessions.
  std::atomic<std::int64_t> replica_count;
  std::atomic<std::int64_t> standby_count;      // Those that their sources keep current.
  std::atomic<std::int64_t> promotion_count;    // By a failover.
  std::atomic<std::int64_t> new_primary_count;  // By a failover or a cutover.
  std::atomic<std::int64_t> cutover_count;      // Those that the new member has heard of.
  std::atomic<std::int64_t> report_count;
  std::atomic<std::int64_t> report_entry_count;
  std::atomic<std::int64_t> report_bytes;
  std::atomic<std::int64_t> grant_entry_count;
  std::atomic<std::int64_t> grant_bytes;
  // The longest time between two heartbeats of a session. From kLeaseTerm on, failovers are due.
  std::atomic<Duration> longest_heartbeat_gap;
  SessionEndCounts controller_session_ends;
  SessionEndCounts placement_session_ends;
};

// The steps of a pair's recovery, in their usual order.
enum class Phase : std::uint8_t {
  kDetection,  // The survivor finds its peer unreachable.
  kFailover,   // The survivor hears that it has become the primary.
  kGrant,
  kProposal,  // The copy is complete, and the survivor proposes the cutover.
  kCommit,    // The survivor has the new config.
  kDelivery,  // So has the new member.
};
inline constexpr std::array kPhaseNames{"detection", "failover", "grant",
                                        "proposal",  "commit",   "delivery"};
// When each pair reached each phase.
using PhaseTimes = std::array<std::vector<Time>, kPhaseNames.size()>;

// Which links between servers are down.
struct LinkFault {
  enum class Kind : std::uint8_t { kNone, kLinkCut, kDomainLoss };
  Kind kind = Kind::kNone;
  std::size_t domain_index = 0;

  [[nodiscard]] bool affects_server(NodeId id) const {
    return kind == Kind::kLinkCut
               ? id % 10 < 3
               : kind == Kind::kDomainLoss && get_domain_index(id) == domain_index;
  }
};

class SyntheticServer;

// What a server shares with the others.
struct FleetContext {
  FleetCounters counters;
  std::vector<std::atomic<bool>> are_running;  // By the index of the server.
  // Runs the function on that server's thread. It stands for a message between two servers.
  absl::AnyInvocable<void(NodeId, absl::AnyInvocable<void(SyntheticServer&)>)> post_to_server;
};

}  // namespace bulkhead

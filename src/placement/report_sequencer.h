#pragma once

#include <deque>
#include <vector>

#include "placement/policy.h"
#include "protocol/recovery.pb.h"

namespace bulkhead::placement {

// Decides whether a report's changes apply to the lists that this leader holds. A node without such
// a base is asked for a full report, a few nodes at a time, so that a new leader has no backlog.
class ReportSequencer {
 public:
  static constexpr std::size_t kMaxRequestCount = 64;

  // Returns whether the lists of `report` may be applied.
  bool accept_report(NodeIndex node, const pb::NodeReport& report);
  // Returns the nodes whose turn has come, and which must be sent Grants.
  std::vector<NodeIndex> request_full_reports(Time now);
  void fill_grants(NodeIndex node, pb::Grants& grants) const;

  [[nodiscard]] bool takes_changes(NodeIndex node) const {
    return node < streams_.size() && streams_[node].id != 0;
  }
  [[nodiscard]] bool has_waiting_nodes() const { return !waiting_nodes_.empty(); }

 private:
  enum class Request : std::uint8_t { kNone, kWaiting, kSent };

  struct Stream {
    std::uint64_t id = 0;
    std::uint64_t applied_number = 0;  // 0 without a base for changes.
    std::uint64_t baseless_number = 0;
    Request request = Request::kNone;
  };

  std::vector<Stream> streams_;  // By NodeIndex.
  std::deque<NodeIndex> waiting_nodes_;
  std::vector<std::pair<NodeIndex, Time>> sent_requests_;
};

}  // namespace bulkhead::placement

#include "placement/report_sequencer.h"

#include "common/injected_bug.h"
#include "placement/timing.h"

namespace bulkhead::placement {

bool ReportSequencer::accept_report(NodeIndex node, const pb::NodeReport& report) {
  if (node >= streams_.size()) streams_.resize(node + 1);
  Stream& stream = streams_[node];
  const bool is_same_stream = std::exchange(stream.id, report.stream_id()) == report.stream_id();
  const bool continues_base = report.has_changes() && is_same_stream &&
                              stream.applied_number != 0 &&
                              (report.changes().base_number() <= stream.applied_number ||
                               is_bug_injected("ignore_report_gap")) &&
                              stream.applied_number < report.number();
  if (report.stream_id() == 0 || report.is_full() || continues_base) {
    stream = {.id = report.stream_id(), .applied_number = report.number()};
  } else {
    stream.applied_number = 0;
    stream.baseless_number = report.number();
    if (stream.request == Request::kNone) {
      stream.request = Request::kWaiting;
      waiting_nodes_.push_back(node);
    }
  }
  return continues_base || !report.has_changes();
}

std::vector<NodeIndex> ReportSequencer::request_full_reports(Time now) {
  // A request that times out stands, and only stops counting against the limit.
  std::erase_if(sent_requests_, [&](const auto& request) {
    return streams_[request.first].request != Request::kSent ||
           now - request.second >= kReportTimeout;
  });
  std::vector<NodeIndex> nodes;
  for (; !waiting_nodes_.empty() && sent_requests_.size() < kMaxRequestCount;
       waiting_nodes_.pop_front()) {
    const NodeIndex node = waiting_nodes_.front();
    if (streams_[node].request != Request::kWaiting) continue;
    streams_[node].request = Request::kSent;
    sent_requests_.emplace_back(node, now);
    nodes.push_back(node);
  }
  return nodes;
}

void ReportSequencer::fill_grants(NodeIndex node, pb::Grants& grants) const {
  if (!takes_changes(node)) return;
  const Stream& stream = streams_[node];
  grants.set_acknowledged_report_number(stream.applied_number);
  if (stream.request == Request::kSent) grants.set_baseless_report_number(stream.baseless_number);
}

}  // namespace bulkhead::placement

#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "placement/node_sessions.h"
#include "placement/record_store.h"
#include "placement/status_limiter.h"
#include "placement/status_reporter.h"

namespace bulkhead::placement {

// One term of leadership: the scheduler, its inputs from etcd, and the calls of the controller and
// `api`. Nothing survives the term but the placement record.
class Leader {
 public:
  // Without `default_budget`, it uses the one that the last placement service has stored.
  Leader(Runtime& runtime, const Network& network, Etcd& etcd, LeaderElection& election,
         const Policy& policy, std::optional<std::string> default_budget);

  // Whether the settings and the node records are loaded. Until then, add no connection.
  [[nodiscard]] bool is_ready() const { return has_settings_ && has_nodes_; }
  void add_node_connection(std::unique_ptr<Connection> connection, const Frame& first_frame);
  void add_caller_connection(std::unique_ptr<Connection> connection);
  // Makes the record unreadable for programs that do not support `level`.
  void store_feature_level(FeatureLevel level) { store_.raise_format_version(to_number(level)); }

  [[nodiscard]] const Scheduler& get_scheduler() const { return scheduler_; }
  pb::RecoveryStatus get_status(const pb::GetRecoveryStatus& request);

 private:
  using CallerId = std::uint64_t;

  // A request for space that waits for fresher reports before it is refused.
  struct DeferredRequest {
    CallerId caller_id;
    pb::PlacementRequest request;
    Time refuse_at;
    Time deadline;
  };

  Status apply_record(const pb::PlacementRecord& record);
  void save_totals();
  void continue_survey();
  void handle_request(CallerId caller_id, const Frame& frame);
  // Returns false if the request has to wait.
  bool serve_space_request(const DeferredRequest& deferred, Time now);
  void defer_request(DeferredRequest deferred);
  void retry_deferred_requests();
  void serve_status_request(CallerId caller_id, const pb::PlacementRequest& request);
  void serve_operator_call(CallerId caller_id, const pb::PlacementRequest& request);
  void send_reply(CallerId caller_id, std::uint64_t request_id, const Status& status,
                  pb::PlacementReply reply = {});

  Runtime& runtime_;
  LeaderElection& election_;
  const std::optional<std::string> default_budget_;
  const Time elected_at_;
  Scheduler scheduler_;
  StatusReporter reporter_{scheduler_};
  RecordStore store_;
  NodeDirectory directory_;
  NodeSessions sessions_;
  bool has_settings_ = false;
  bool has_nodes_ = false;
  bool is_warm_ = false;
  std::string budget_;
  std::uint64_t settings_revision_ = 0;
  Scheduler::Totals saved_totals_;

  std::map<CallerId, std::unique_ptr<Connection>> callers_;
  CallerId last_caller_id_ = 0;
  std::vector<DeferredRequest> deferred_requests_;
  StatusLimiter status_limiter_;
  Timer retry_timer_;
  Timer totals_timer_;
  Timer survey_timer_;
};

}  // namespace bulkhead::placement

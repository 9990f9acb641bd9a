#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "coordination/leader_election.h"
#include "io/network.h"
#include "placement/node_directory.h"
#include "placement/scheduler.h"
#include "protocol/arena_message.h"

namespace bulkhead::placement {

// Connects the scheduler to the nodes: feeds it their reports, runs it, and sends its grants.
//
// A grant expires relative to a report that arrived before a successful leadership check began, so
// it outlives no leader. A new grant names the last such report, and so needs no check of its own.
class NodeSessions {
 public:
  NodeSessions(Runtime& runtime, const Network& network, LeaderElection& election,
               Scheduler& scheduler, NodeDirectory& directory);
  ~NodeSessions();

  void add_connection(std::unique_ptr<Connection> connection, const Frame& first_frame);
  // Runs the scheduler once the events that are ready have been handled.
  void request_run();

 private:
  using SessionId = std::uint64_t;
  // Small enough for the allocator's thread cache, which holds blocks of up to 1 KiB.
  using Message = ArenaMessage<pb::NodeToPlacement, 896>;

  struct Receipt {
    std::uint64_t report_number = 0;
    Time received_at;
  };
  struct Session {
    std::unique_ptr<Connection> connection;
    Time active_at;
    Time answered_at;
    NodeId node_id;
    std::optional<NodeIndex> node;
    // Of a backlog of whole lists, only the last is applied.
    std::vector<std::unique_ptr<Message>> pending_reports;
    std::optional<Receipt> unconfirmed_receipt;
    std::optional<Receipt> confirmed_receipt;
  };

  void handle_frame(SessionId id, const Frame& frame);
  void close_session(SessionId id);
  // In ascending order, because that of a hash map differs between runs.
  std::vector<SessionId> list_session_ids(absl::FunctionRef<bool(const Session&)> is_match) const;
  void close_silent_sessions();
  void repeat_grants();
  // Returns the number of their entries.
  std::size_t apply_pending_reports(Session& session, Time now);
  void run_scheduler();
  void schedule_confirmation(Duration delay);
  void confirm_reports();
  void send_grants(Session& session);
  Session* find_session(SessionId id);

  Runtime& runtime_;
  const Network& network_;
  LeaderElection& election_;
  Scheduler& scheduler_;
  NodeDirectory& directory_;
  absl::node_hash_map<SessionId, Session> sessions_;
  absl::flat_hash_map<NodeIndex, SessionId> session_ids_;
  SessionId last_session_id_ = 0;
  // With the arrival of the first pending report.
  std::deque<std::pair<SessionId, Time>> pending_sessions_;
  std::vector<SessionId> unconfirmed_session_ids_;
  bool is_run_requested_ = false;
  Time confirm_at_;
  Timer run_timer_;
  Timer confirm_timer_;
  Timer silence_timer_;
  Timer repetition_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead::placement

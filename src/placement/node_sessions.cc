#include "placement/node_sessions.h"

#include <spdlog/spdlog.h>

namespace bulkhead::placement {
namespace {

// Reports of this long share one leadership check. A node's first report does not wait.
constexpr Duration kConfirmationDelay = std::chrono::milliseconds(200);
// Much shorter than the timeout of TCP keepalive.
constexpr Duration kSessionTimeout = std::chrono::seconds(10);
// A leader whose input waits this long repeats its grants to the nodes that it has not answered for
// kMaxAnswerInterval. They would reconnect after 2 s, and add their handshakes to the backlog.
constexpr Duration kMinBacklogDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxAnswerInterval = std::chrono::milliseconds(800);
constexpr std::size_t kMaxUnsentBytesPerNode = kMiB;
// A storm's reports take seconds, in which the leader must renew its term and plan.
constexpr std::size_t kMaxEntriesPerTurn = kMaxItemsPerTurn / 2;
// Four seconds of a node's reports in a storm. It bounds the memory of a backlog.
constexpr std::size_t kMaxPendingReportCount = 128;

std::size_t count_entries(const pb::NodeReport& report) {
  return 1 + report.degraded_replicas_size() + report.copies_size() + report.candidates_size() +
         report.inventory().replicas_size() + report.changes().removed_degraded_ids_size() +
         report.changes().removed_copy_ids_size();
}

// Gives `report` the lists that it omits and that the unapplied `previous` has.
void carry_over_lists(pb::NodeReport& previous, pb::NodeReport& report) {
  if (!report.has_inventory() && previous.has_inventory()) {
    report.mutable_inventory()->Swap(previous.mutable_inventory());
  }
  if (report.is_degraded_list_omitted()) {
    report.set_is_degraded_list_omitted(previous.is_degraded_list_omitted());
    report.mutable_degraded_replicas()->Swap(previous.mutable_degraded_replicas());
  }
}

}  // namespace

NodeSessions::NodeSessions(Runtime& runtime, const Network& network, LeaderElection& election,
                           Scheduler& scheduler, NodeDirectory& directory)
    : runtime_(runtime),
      network_(network),
      election_(election),
      scheduler_(scheduler),
      directory_(directory),
      run_timer_(runtime),
      confirm_timer_(runtime),
      silence_timer_(runtime),
      repetition_timer_(runtime) {
  close_silent_sessions();
  repeat_grants();
}

NodeSessions::~NodeSessions() {
  for (const SessionId id : list_session_ids([](const Session&) { return true; }))
    sessions_.erase(id);
}

std::vector<NodeSessions::SessionId> NodeSessions::list_session_ids(
    absl::FunctionRef<bool(const Session&)> is_match) const {
  std::vector<SessionId> ids;
  for (const auto& [id, session] : sessions_) {
    if (is_match(session)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void NodeSessions::add_connection(std::unique_ptr<Connection> connection,
                                  const Frame& first_frame) {
  const SessionId id = ++last_session_id_;
  connection->set_handlers({.on_frame = [this, id](const Frame& frame) { handle_frame(id, frame); },
                            .on_closed = [this, id](const Status&) { close_session(id); }});
  sessions_[id] = {.connection = std::move(connection), .active_at = runtime_.get_time()};
  handle_frame(id, first_frame);
}

void NodeSessions::handle_frame(SessionId id, const Frame& frame) {
  Session& session = sessions_.at(id);
  auto storage = std::make_unique<Message>();
  pb::NodeToPlacement& message = **storage;
  const bool is_parsed = frame.parse_into(message);
  if (is_parsed && !message.has_report()) return;
  pb::NodeReport& report = *message.mutable_report();
  if (!is_parsed || (!session.node && report.description().member().node_id() == 0)) {
    spdlog::warn("closing the connection of server {}: malformed report",
                 session.connection->get_peer().name);
    return close_session(id);
  }
  if (!session.node) {
    session.node_id = NodeId(report.description().member().node_id());
    session.node = scheduler_.add_node(report.description());
    // The node has reconnected, so its state stays.
    sessions_.erase(std::exchange(session_ids_[*session.node], id));
  }

  election_.record_node_contact(session.node_id);
  session.active_at = runtime_.get_time();
  if (!session.unconfirmed_receipt) unconfirmed_session_ids_.push_back(id);
  session.unconfirmed_receipt = {report.number(), session.active_at};
  schedule_confirmation(session.confirmed_receipt ? kConfirmationDelay : Duration::zero());

  if (session.pending_reports.empty()) {
    pending_sessions_.emplace_back(id, session.active_at);
  } else if (pb::NodeReport& previous = *(*session.pending_reports.back())->mutable_report();
             !report.has_changes() && !report.is_full() && !previous.has_changes() &&
             !previous.is_full()) {
    carry_over_lists(previous, report);
    session.pending_reports.pop_back();
  }
  // No answer may precede the first report, which can begin another stream.
  const bool is_due = (report.has_description() && report.stream_id() != 0) ||
                      session.pending_reports.size() >= kMaxPendingReportCount;
  session.pending_reports.push_back(std::move(storage));
  if (is_due) apply_pending_reports(session, session.active_at);
  request_run();
}

void NodeSessions::close_session(SessionId id) {
  const auto entry = sessions_.extract(id);
  if (const std::optional<NodeIndex> node = entry.mapped().node) {
    session_ids_.erase(*node);
    scheduler_.handle_disconnect(*node, runtime_.get_time());
    request_run();
  }
}

void NodeSessions::close_silent_sessions() {
  const Time delivered_until = runtime_.get_time() - network_.get_receive_delay();
  const auto is_silent = [&](const Session& session) {
    return delivered_until - session.active_at > kSessionTimeout;
  };
  for (const SessionId id : list_session_ids(is_silent)) close_session(id);
  silence_timer_.start(kSessionTimeout, [this] { close_silent_sessions(); });
}

// They name the last confirmed report, and so extend no grant.
void NodeSessions::repeat_grants() {
  repetition_timer_.start(kMaxAnswerInterval / 4, [this] { repeat_grants(); });
  if (network_.get_receive_delay() < kMinBacklogDelay || !election_.is_active_leader()) return;
  const Time now = runtime_.get_time();
  const auto is_due = [now](const Session& session) {
    return now - session.answered_at >= kMaxAnswerInterval;
  };
  for (const SessionId id : list_session_ids(is_due)) send_grants(sessions_.at(id));
}

void NodeSessions::request_run() {
  if (std::exchange(is_run_requested_, true)) return;
  run_timer_.start(Duration::zero(), [this] { run_scheduler(); });
}

std::size_t NodeSessions::apply_pending_reports(Session& session, Time now) {
  std::size_t entry_count = 0;
  for (const std::unique_ptr<Message>& message : std::exchange(session.pending_reports, {})) {
    const pb::NodeReport& report = (*message)->report();
    scheduler_.handle_report(*session.node, report, now);
    entry_count += count_entries(report);
  }
  if (!scheduler_.get_zone().get_node(*session.node).is_registered) directory_.request_refresh();
  return entry_count;
}

void NodeSessions::run_scheduler() {
  is_run_requested_ = false;
  const Time now = runtime_.get_time();
  for (std::size_t count = 0; count < kMaxEntriesPerTurn && !pending_sessions_.empty();) {
    Session* session = find_session(pending_sessions_.front().first);
    pending_sessions_.pop_front();
    if (session != nullptr) count += apply_pending_reports(*session, now);
  }
  const bool has_backlog = !pending_sessions_.empty();
  const Duration backlog = has_backlog ? now - pending_sessions_.front().second : Duration::zero();
  const Time next_time = scheduler_.advance(now, network_.get_receive_delay() + backlog);
  for (const NodeIndex node : scheduler_.take_changed_nodes()) {
    const auto id = session_ids_.find(node);
    if (id != session_ids_.end()) send_grants(sessions_.at(id->second));
  }
  // Never zero, so that the loop sends and receives between runs.
  const Duration delay =
      std::max(has_backlog ? Duration::zero() : next_time - runtime_.get_time(), Duration(1000));
  run_timer_.start(delay, [this] { run_scheduler(); });
}

void NodeSessions::schedule_confirmation(Duration delay) {
  const Time time = runtime_.get_time() + delay;
  if (confirm_timer_.is_pending() && confirm_at_ <= time) return;
  confirm_at_ = time;
  confirm_timer_.start(delay, [this] { confirm_reports(); });
}

void NodeSessions::confirm_reports() {
  std::vector<std::pair<SessionId, Receipt>> receipts;
  for (const SessionId id : std::exchange(unconfirmed_session_ids_, {})) {
    if (Session* session = find_session(id)) {
      receipts.emplace_back(id, *std::exchange(session->unconfirmed_receipt, std::nullopt));
    }
  }
  election_.confirm_leadership(
      scope_.wrap([this, receipts = std::move(receipts)](bool is_confirmed) {
        if (!is_confirmed) return;
        for (const auto& [id, receipt] : receipts) {
          Session* session = find_session(id);
          if (session == nullptr) continue;
          session->confirmed_receipt = receipt;
          send_grants(*session);
        }
      }));
}

// What is not sent now goes out with the answer to the next report.
void NodeSessions::send_grants(Session& session) {
  if (!session.confirmed_receipt || session.connection->get_unsent_bytes() > kMaxUnsentBytesPerNode)
    return;
  ArenaMessage<pb::PlacementToNode, 32 * kKiB> message;
  pb::Grants& grants = *message->mutable_grants();
  const auto [report_number, received_at] = *session.confirmed_receipt;
  scheduler_.issue_grants(*session.node, report_number, received_at, grants);
  session.answered_at = runtime_.get_time();
  grants.set_report_age_ms(to_milliseconds(session.answered_at - received_at));
  session.connection->send(*message);
}

NodeSessions::Session* NodeSessions::find_session(SessionId id) {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : &found->second;
}

}  // namespace bulkhead::placement

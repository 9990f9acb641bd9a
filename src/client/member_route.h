#pragma once

#include <memory>

#include "client/client_context.h"
#include "client/io_queue.h"

namespace bulkhead {

// One volume's exchange with one member of its config. An Open and a Watch replace each other, so
// there is at most one. Destroying the route releases it.
class MemberRoute {
 public:
  enum class State { kIdle, kWatching, kOpening, kOpen };

  MemberRoute(ClientContext& context, const std::string& zone, const pb::Member& member,
              VolumeId volume_id, NodeLink::Subscriber& subscriber);
  MemberRoute(const MemberRoute&) = delete;
  MemberRoute& operator=(const MemberRoute&) = delete;
  ~MemberRoute();

  // While true, the link stays connected and checks that the node is alive.
  void set_waiting(bool is_waiting);

  void check_liveness() { link_->check_liveness(); }
  [[nodiscard]] bool can_send() const { return link_->is_ready() && !retry_timer_.is_pending(); }
  void send_open(pb::Open open);
  void send_watch(pb::Watch watch);
  void send_io(std::uint64_t request_id, IoQueue::Request io);
  void send_pairing_check(std::uint64_t request_id, pb::PairingCheck check);
  void accept_writer_number(std::uint64_t number);
  void pass_barrier_check(std::uint64_t number);
  // Ends the session or the watch, and tells the node.
  void release();

  void mark_open() {
    state_ = State::kOpen;
    refusal_message_.clear();
  }
  void mark_idle() { state_ = State::kIdle; }
  // Ends the exchange. After repeated refusals can_send() is false until `on_retry` runs.
  void mark_refused(Callback on_retry);
  void set_refusal_message(std::string message) { refusal_message_ = std::move(message); }
  void reset_backoff();

  [[nodiscard]] bool leads_to(const pb::Member& member) const {
    return member.node_id() == node_id_ && member.address() == address_;
  }
  [[nodiscard]] NodeLink& get_link() const { return *link_; }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_about_exchange(const pb::ServerMessage& message) const;
  // Whether a watch is in place that already reports both.
  [[nodiscard]] bool has_watch(bool has_waiting_writer, bool requests_takeover) const {
    return state_ == State::kWatching && (has_reported_writer_ || !has_waiting_writer) &&
           has_requested_takeover_ == requests_takeover;
  }
  // Whether the member is unreachable or keeps refusing, so that no news will come from it.
  [[nodiscard]] bool is_failing() const {
    return link_->is_suspect() || (refusal_count_ > 1 && state_ == State::kIdle);
  }
  // For the log: the member, and why it may not be answering.
  [[nodiscard]] std::string describe_state() const;

 private:
  [[nodiscard]] pb::ClientMessage make_session_message() const;
  pb::ClientMessage start_exchange(State state);

  ClientContext& context_;
  std::shared_ptr<NodeLink> link_;
  NodeId node_id_;
  std::string server_name_;
  std::string address_;
  std::string refusal_message_;  // The last one since a session was open.
  VolumeId volume_id_;
  State state_ = State::kIdle;
  std::uint64_t exchange_id_ = 0;
  bool is_waiting_ = false;
  bool has_reported_writer_ = false;
  bool has_requested_takeover_ = false;
  std::uint64_t refusal_count_ = 0;
  Backoff backoff_;
  Timer retry_timer_;
};

}  // namespace bulkhead

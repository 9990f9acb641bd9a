#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "client/host_link_window.h"
#include "io/network.h"
#include "io/runtime.h"
#include "io/transfer_monitor.h"
#include "protocol/backoff.h"
#include "protocol/data.pb.h"

namespace bulkhead {

// A client's connection to one node, shared by all its volumes there. It connects, pings and
// reconnects only while a subscriber is waiting, so an idle link costs no timer and no message.
// Own it with a shared_ptr: a subscriber may drop the last reference while handling a message.
class NodeLink : public std::enable_shared_from_this<NodeLink> {
 public:
  class Subscriber {
   public:
    virtual void handle_message(NodeLink& link, const pb::ServerMessage& message,
                                const Buffer& payload) = 0;
    // is_ready() or is_suspect() has changed. It must not subscribe to or unsubscribe from `link`.
    virtual void handle_link_change(NodeLink& link) = 0;

   protected:
    ~Subscriber() = default;
  };

  // See ConnectOptions for `session_key`. A client's links share `congested_at`, the last time at
  // which a ping on any of them waited behind data that advanced.
  NodeLink(Runtime& runtime, Network& network, Time& congested_at, HostLinkWindow& host_window,
           std::string zone, std::string address, std::string session_key);

  void subscribe(VolumeId volume_id, Subscriber& subscriber);
  void unsubscribe(VolumeId volume_id) { subscribers_.erase(volume_id); }
  // A waiter expects a message from the node, or has one to send.
  void add_waiter();
  void remove_waiter() { --waiter_count_; }

  // Requires is_ready().
  void send(const pb::ClientMessage& message, Buffer payload = {});
  // Resets the connection, unless all that either side has sent so far arrives within `timeout`.
  void check_delivery(Duration timeout);

  // Checks once that the node is alive, as a waiter would.
  void check_liveness();
  // Makes one attempt to connect, unless there is a connection or an attempt has just failed.
  void connect_once();
  // Whether a message would leave at once, to a node that answers.
  [[nodiscard]] bool is_responsive() const {
    return is_ready_ && !is_suspect_ && connection_->get_unsent_bytes() < kMaxResponsiveBacklog;
  }

  // Whether data has queued up on this link for seconds, while `other` carries it many times as
  // fast. That tells a bad path from a full link of this host. It may start a measurement on
  // `other`.
  [[nodiscard]] bool is_much_slower_than(NodeLink& other);

  // Whether the node has answered on the current connection. Sessions and watches end when this
  // becomes false. Until then only a ping is sent, so a retry costs the same for any volume count.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Whether the connection has failed, or a ping is overdue and no data ahead of it advances.
  [[nodiscard]] bool is_suspect() const { return is_suspect_; }
  // Until then, congestion of this host's link explains why the node is suspect.
  [[nodiscard]] Time get_congestion_deadline() const;
  // Whether a ping on this link has recently waited behind data. Reads the clock only if one has.
  bool was_recently_congested();
  // Whether the last connection has failed while somebody waits for the next.
  [[nodiscard]] bool is_down() const { return failure_count_ > 0 && waiter_count_ > 0; }
  // Why the link is suspect or not ready.
  [[nodiscard]] std::string describe_failure() const {
    return failure_count_ > 0 ? get_message(last_failure_) : "no reply to a ping";
  }

 private:
  static constexpr std::size_t kMaxResponsiveBacklog = 64 * kKiB;

  enum class Silence { kNone, kPinged, kOverdue };

  void connect();
  void send_ping(Time deadline = Time::max(), Buffer padding = {});
  // The recent time for a padded ping, if there is one.
  std::optional<Duration> measure_transfer_time();
  void start_delivery_timer();
  void handle_frame(const Frame& frame);
  void handle_pong();
  void handle_failure(const Status& status);
  void start_silence_timer(Duration delay);
  [[nodiscard]] bool is_host_congested() const;
  [[nodiscard]] Duration get_silence_timeout() const;
  void check_silence();
  void set_state(bool is_ready, bool is_suspect);

  Runtime& runtime_;
  Network& network_;
  Time& congested_at_;
  HostLinkWindow& host_window_;
  std::optional<Time> last_congested_at_;  // Of this link alone.
  std::string zone_;
  std::string address_;
  std::string session_key_;
  std::map<VolumeId, Subscriber*> subscribers_;
  std::size_t waiter_count_ = 0;

  std::unique_ptr<Connection> connection_;
  pb::ServerMessage message_;
  bool is_ready_ = false;
  bool is_suspect_ = false;
  bool has_received_ = false;  // Since the last silence check.
  Silence silence_ = Silence::kNone;
  Timer silence_timer_;
  Duration silence_timeout_;
  Duration overdue_duration_{};
  TransferMonitor transfer_monitor_;
  Time suspected_at_;
  bool has_sent_large_request_ = false;  // Since the last I/O reply.
  // The deadlines of the pings without an answer, in order. Time::max() if a ping has none.
  std::deque<Time> ping_deadlines_;
  Timer delivery_timer_;
  // Some ping has been unanswered ever since.
  Time backlog_started_at_;
  std::uint64_t backlog_start_offset_ = 0;
  Time measured_at_;
  std::size_t measured_ping_count_ = 0;  // The unanswered pings up to the padded one.
  std::optional<Duration> transfer_time_;

  Backoff backoff_;
  std::uint64_t failure_count_ = 0;
  Status last_failure_;
  Timer reconnect_timer_;
};

}  // namespace bulkhead

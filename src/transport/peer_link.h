#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/network.h"
#include "io/runtime.h"
#include "io/transfer_monitor.h"
#include "protocol/backoff.h"
#include "protocol/peer.pb.h"
#include "transport/peer_channel.h"

namespace bulkhead {

inline pb::PeerMessage make_peer_message(PairId pair_id, std::uint64_t exchange_id) {
  pb::PeerMessage message;
  message.set_volume_id(pair_id);
  message.set_exchange_id(exchange_id);
  return message;
}

using PeerMessageHandler = absl::AnyInvocable<void(NodeId, const pb::PeerMessage&, Buffer)>;

// Each node listens on both. Every byte on the recovery port counts against the zone's budget.
enum class PeerPort { kReplication, kRecovery };

class PeerLinks;

// An outgoing connection to one node, which reconnects by itself.
class PeerLink final : public PeerChannel {
 public:
  PeerLink(PeerLinks& owner, const pb::Member& peer);

  [[nodiscard]] std::size_t get_unsent_bytes() const override;
  using PeerChannel::send;
  void send(const pb::PeerMessage& message, Buffer payload) override;
  void expect_reply() override;
  void send_ping(Buffer padding = {});
  // Pings the peer with more than any MTU, since a link may lose only large packets.
  void send_large_probe();
  [[nodiscard]] bool has_answered_pings() const {
    return get_state() == State::kUp && unanswered_ping_count_ <= 0;
  }
  // Whether the peer has just said that its disk is slow or hung.
  [[nodiscard]] bool is_peer_disk_slow() const;
  // A writer waits for this link, which therefore reconnects promptly until it is up.
  void mark_awaited();

 private:
  friend class PeerLinks;

  void set_addresses(const pb::Member& peer);
  void connect();
  void disconnect();
  Duration draw_retry_delay();
  // Replaces a connection that was kept open, unless its next retransmission succeeds.
  void limit_retransmission_wait();
  void handle_frame(Frame frame);
  void check_silence();
  // Sends the ping whose wait check_overdue_ping() judges.
  void send_overdue_ping();
  void check_overdue_ping();
  void handle_pong();
  void set_state(State state);

  PeerLinks& owner_;
  std::string address_;
  std::string session_key_;
  bool is_awaited_ = false;
  // The link is suspected, and leaves its recovery to TCP's retransmission.
  bool is_kept_open_ = false;
  std::unique_ptr<Connection> connection_;
  Time attempted_at_;
  Time disk_notice_expires_at_ = Time::min();
  std::optional<Time> silent_since_;
  // While the link is overdue or suspected: the silence since the connection last made progress.
  Duration stall_duration_{};
  TransferMonitor transfer_monitor_;
  int unanswered_ping_count_ = 0;
  int remaining_sample_count_ = 0;
  bool is_sampling_interrupted_ = false;  // By the loss of the connection.
  std::optional<Time> sample_sent_at_;
  Backoff backoff_;
  Timer retry_timer_;
  Timer silence_timer_;
  Timer sample_timer_;
};

// A node's links to one kind of port of its peers. A link closes some seconds after its last user
// has dropped it.
class PeerLinks {
 public:
  struct Handlers {
    PeerMessageHandler on_message;
    absl::AnyInvocable<void(PeerLink&)> on_state_change;
  };

  PeerLinks(Runtime& runtime, Network& network, NodeId node_id, std::string zone, PeerPort port,
            Handlers handlers);

  std::shared_ptr<PeerLink> acquire_link(const pb::Member& peer);
  // Drops the message unless there is a connected link to the node.
  void send(NodeId node_id, const pb::PeerMessage& message);
  // Hints from the controller or from an incoming connection.
  void suspect_peer(NodeId node_id);
  void retry_peer(NodeId node_id);

  [[nodiscard]] std::size_t get_link_count() const { return links_.size(); }
  [[nodiscard]] std::vector<NodeId> list_failing_peers() const;
  [[nodiscard]] std::vector<NodeId> list_slow_peers() const;

 private:
  friend class PeerLink;

  // Only unmetered links test themselves after a late reply and retransmit through an outage.
  [[nodiscard]] bool is_unmetered() const { return port_ == PeerPort::kReplication; }
  [[nodiscard]] bool can_sample(const PeerLink& link) const;
  [[nodiscard]] bool should_keep_connections() const;
  [[nodiscard]] std::int64_t count_failing_links() const;
  void retry_awaited_links();
  void sweep_links();
  void probe_links(std::size_t probe_count);

  Runtime& runtime_;
  Network& network_;
  NodeId node_id_;
  std::string zone_;
  PeerPort port_;
  Handlers handlers_;
  std::map<NodeId, std::shared_ptr<PeerLink>> links_;
  NodeId last_probed_id_;
  Time recovered_at_;  // When a failing peer last proved reachable.
  Timer sweep_timer_;
};

}  // namespace bulkhead

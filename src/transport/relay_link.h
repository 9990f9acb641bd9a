#pragma once

#include <memory>

#include "io/network.h"
#include "io/runtime.h"
#include "io/transfer_monitor.h"
#include "transport/peer_channel.h"

namespace bulkhead {

// One pair's channel over a RelayStream. Both members send on it, and it never reconnects.
// Own it with a shared_ptr.
class RelayLink final : public PeerChannel, public std::enable_shared_from_this<RelayLink> {
 public:
  struct Options {
    std::uint64_t id = 0;
    PairId pair_id;
    NodeId local_node_id;
    NodeId peer_node_id;
    bool is_initiator = false;
    // Whether the budget holds the stream back, which explains the peer's silence.
    absl::AnyInvocable<bool()> is_throttled;
    absl::AnyInvocable<void(const std::shared_ptr<PeerChannel>&, const pb::PeerMessage&, Buffer)>
        on_message;
    Callback on_state_change;
  };

  RelayLink(Runtime& runtime, std::unique_ptr<Connection> connection, Options options);

  [[nodiscard]] std::size_t get_unsent_bytes() const override;
  using PeerChannel::send;
  void send(const pb::PeerMessage& message, Buffer payload) override;
  void expect_reply() override;

  // A draining link is overdue instead of up, so that it takes no further write.
  void set_draining(bool is_draining);
  // Does not call on_state_change.
  void close();

 private:
  void handle_frame(Frame frame);
  [[nodiscard]] bool is_expected(const pb::PeerMessage& message) const;
  void handle_failure(const Status& status);
  void check_silence();
  void schedule_probe();
  void set_state(State state);

  std::unique_ptr<Connection> connection_;
  Options options_;
  bool is_draining_ = false;
  // Since a reply has been expected, if one is.
  std::optional<int> silent_interval_count_;
  TransferMonitor transfer_monitor_;
  Timer silence_timer_;
  Timer probe_timer_;
};

}  // namespace bulkhead

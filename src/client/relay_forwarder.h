#pragma once

#include <memory>

#include "client/client_context.h"

namespace bulkhead {

// Forwards the encrypted stream between a volume's members while they cannot reach each other
// (docs/internals/relay.md). It uses their recovery ports, so that no tenant request is ahead of
// it.
class RelayForwarder final : private NodeLink::Subscriber {
 public:
  RelayForwarder(ClientContext& context, std::string zone, VolumeId volume_id);
  RelayForwarder(const RelayForwarder&) = delete;
  RelayForwarder& operator=(const RelayForwarder&) = delete;
  ~RelayForwarder() { release_links(); }

  // Opens a stream between the members of `config`, or checks the links of the one that is open.
  // The primary repeats its request until it has a working stream.
  void handle_request(const pb::VolumeConfig& config);

 private:
  struct End {
    pb::Member member;
    std::shared_ptr<NodeLink> link;
    bool is_waiting = false;  // For its link to connect.
    // Of the stream's ciphertext towards it.
    std::uint64_t forwarded_bytes = 0;
    std::uint64_t acknowledged_bytes = 0;
    std::uint64_t due_bytes = 0;     // Forwarded before the last check.
    std::uint64_t pinged_bytes = 0;  // Forwarded before the last ping.
  };

  void handle_message(NodeLink& link, const pb::ServerMessage& message,
                      const Buffer& payload) override;
  void handle_link_change(NodeLink& link) override;

  void advance();
  void connect_end(End& end);
  static void set_waiting(End& end, bool is_waiting);
  void send_message(const End& end, pb::Relay relay, Buffer payload = {});
  void schedule_delivery_check();
  void close_stream();
  void release_links();

  ClientContext& context_;
  std::string zone_;
  VolumeId volume_id_;
  pb::Open credentials_;
  End initiator_;
  End acceptor_;
  bool is_requested_ = false;    // A stream is to be opened.
  std::uint64_t stream_id_ = 0;  // Or 0 without a stream.
  Timer request_timer_;          // Pending while the last request is recent.
  Timer advance_timer_;
  Time checked_at_;
  Timer check_timer_;  // Pending while there is a stream.
};

}  // namespace bulkhead

#pragma once

#include "common/buffer.h"
#include "protocol/peer.pb.h"
#include "transport/slowness_detector.h"

namespace bulkhead {

// An ordered stream of messages to one node, direct or relayed, and its failure detector. Safety
// never depends on the detector.
class PeerChannel {
 public:
  enum class State {
    kConnecting,  // The first attempt, which has not failed yet.
    kUp,
    kOverdue,    // A reply is late, or should arrive before more is sent.
    kSuspected,  // A reply is so late, or the controller so sure, that recovery should start.
    kDown,       // Whatever was sent before may be lost.
  };

  static constexpr std::uint64_t kDirectId = 0;

  PeerChannel(NodeId node_id, std::uint64_t id) : node_id_(node_id), id_(id) {}
  PeerChannel(const PeerChannel&) = delete;
  PeerChannel& operator=(const PeerChannel&) = delete;
  virtual ~PeerChannel() = default;

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_connected() const {
    return state_ != State::kConnecting && state_ != State::kDown;
  }
  [[nodiscard]] bool is_failing() const {
    return state_ == State::kSuspected || state_ == State::kDown;
  }
  [[nodiscard]] NodeId get_node_id() const { return node_id_; }
  // kDirectId, or a number that no other relay of this node has had.
  [[nodiscard]] std::uint64_t get_id() const { return id_; }
  [[nodiscard]] bool is_relay() const { return id_ != kDirectId; }
  SlownessDetector& get_slowness() { return slowness_; }
  [[nodiscard]] virtual std::size_t get_unsent_bytes() const = 0;

  // Drops the message unless the channel is connected.
  virtual void send(const pb::PeerMessage& message, Buffer payload) = 0;
  void send(const pb::PeerMessage& message) { send(message, Buffer()); }
  // Starts the failure detector, which pings the peer if nothing arrives soon.
  virtual void expect_reply() = 0;

 protected:
  // Returns whether the state has changed.
  bool change_state(State state) { return std::exchange(state_, state) != state; }

 private:
  NodeId node_id_;
  std::uint64_t id_;
  State state_ = State::kConnecting;
  SlownessDetector slowness_;
};

}  // namespace bulkhead

#pragma once

#include <deque>
#include <memory>

#include "common/callback_scope.h"
#include "io/frame_codec.h"
#include "io/network.h"
#include "io/runtime.h"
#include "io/send_queue.h"
#include "protocol/data.pb.h"
#include "transport/relay_scheduler.h"
#include "transport/stream_cipher.h"

namespace bulkhead {

// A connection between two members, inside their connections to a client. The client sees only
// ciphertext: whatever it alters, drops, repeats or reorders closes the stream.
class RelayStream final : public Connection {
 public:
  // The ciphertext that may be on its way in each direction. It bounds the memory of the client and
  // of the receiver, so that neither has to pause a connection that other streams share.
  static constexpr std::uint64_t kWindowSize = 2 * kMiB;

  struct Options {
    bool is_initiator = false;
    std::string address;  // See StreamCipher.
    absl::AnyInvocable<void(pb::Relay, Buffer)> send_to_client;
    // Runs once, when the stream fails or is destroyed.
    absl::AnyInvocable<void(bool has_abandoned_pieces)> on_ended;
  };

  RelayStream(Runtime& runtime, RelayScheduler& scheduler, const CipherFactory& create_cipher,
              Options options);
  ~RelayStream() override;

  // Both may destroy the stream, through its handlers.
  void handle_message(const pb::Relay& message, Buffer payload);
  void fail(const Status& status);
  // Whether it has bytes to send, and only the scheduler holds them back.
  [[nodiscard]] bool is_awaiting_turn() const { return is_awaiting_turn_; }

  void set_handlers(ConnectionHandlers handlers) override;
  void send(const google::protobuf::MessageLite& message, Buffer payload) override;
  void pause_reading() override { is_paused_ = true; }
  void resume_reading() override;
  [[nodiscard]] std::size_t get_unsent_bytes() const override {
    return plaintext_.size() + ciphertext_.size();
  }
  [[nodiscard]] TransferCounts read_transfer_counts() const override {
    return {sent_bytes_ + get_unsent_bytes(), acknowledged_bytes_, received_bytes_};
  }
  [[nodiscard]] const Identity& get_peer() const override { return cipher_->get_peer(); }

 private:
  void schedule_input();
  void process_input();
  // Returns nothing if it needs more input.
  Result<std::optional<DecodedFrame>> read_frame();
  // Returns whether it has made progress.
  Result<bool> decrypt_input(Buffer& input);
  void schedule_acknowledgement();
  void send_acknowledgement();
  // Ends the pieces within the first `byte_count` bytes of ciphertext.
  void acknowledge_pieces(std::uint64_t byte_count);
  void request_turn();
  void send_piece(std::size_t max_size);
  void end_stream();

  RelayScheduler& scheduler_;
  Options options_;
  SendQueue plaintext_;
  SendQueue ciphertext_;
  std::unique_ptr<StreamCipher> cipher_;
  // Shared, because a callback may destroy the stream.
  std::shared_ptr<ConnectionHandlers> handlers_;
  bool is_authenticated_ = false;
  bool is_paused_ = false;
  bool is_awaiting_turn_ = false;

  std::deque<Buffer> input_;
  FrameDecoder decoder_;
  Buffer unit_;
  std::size_t unit_fill_size_ = 0;

  // Of ciphertext, since the start.
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  std::uint64_t consumed_bytes_ = 0;
  std::uint64_t reported_bytes_ = 0;
  std::uint64_t framed_bytes_ = 0;  // Up to the end of the last complete frame.
  std::deque<std::size_t> unacknowledged_piece_sizes_;

  Timer input_timer_;
  Timer acknowledgement_timer_;
  CallbackScope scope_;  // Ends with the stream.
};

}  // namespace bulkhead

#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "client/block_client.h"
#include "common/callback_scope.h"
#include "io/stream.h"
#include "nbd/negotiation.h"
#include "nbd/parser.h"
#include "nbd/request_memory.h"
#include "protocol/payload_file.h"

namespace bulkhead::nbd {

class VolumeServer;

// One NBD client of a VolumeServer. A request reserves its memory before its payload is read, and
// keeps it until its reply has been sent.
class ServerConnection final : private MemoryAccount::Waiter {
 public:
  // Reading pauses at these limits, which count unanswered requests and unsent replies.
  static constexpr std::size_t kMaxRequestCount = 4096;
  static constexpr std::uint64_t kMaxBufferedSize = 64 * kMiB;

  ServerConnection(VolumeServer& server, std::unique_ptr<Stream> stream, std::uint64_t index);
  ServerConnection(const ServerConnection&) = delete;
  ServerConnection& operator=(const ServerConnection&) = delete;
  ~ServerConnection() { drop_next_request(); }

  // Begins the handshake, or continues a request that has waited for the volume's size.
  void start();
  // Takes no more requests, and closes after answering those that it has.
  void drain();
  void close_if_peer_closed();
  // If the next request waits only for memory that other volumes hold, serves it one piece at a
  // time within this volume's guaranteed memory. Those volumes may be stalled for any time.
  void split_blocked_request();

  // For an upgrade: pause, suspend the volume, and then save. The saved state lacks the stream's
  // bytes, which `on_released` receives.
  void pause_for_suspension();
  pb::SavedConnection save_state(PayloadWriter& payloads,
                                 absl::AnyInvocable<void(ReleasedSocket)> on_released);
  // Call it instead of start(), after the volume has been resumed.
  void restore_state(const pb::SavedConnection& saved, const PayloadReader& payloads);
  // Call it once every connection is restored. A request may detect another client's exit, which
  // withdraws the saved writes, and only a restored connection submits its writes again.
  void resume_requests() { advance(); }
  // Adds the unsent replies.
  void collect_payloads(PayloadWriter& payloads) const;

  [[nodiscard]] std::uint64_t get_index() const { return index_; }
  [[nodiscard]] bool has_client() const { return state_ <= State::kServing; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  [[nodiscard]] bool has_pending_write() const { return pending_write_count_ > 0; }

 private:
  enum class State { kNew, kServing, kDraining, kClosing, kClosed };

  // The connection, not the volume, collects a read's data, so that closing it frees the data even
  // while a piece waits.
  struct PendingRead {
    Request request;
    MemoryReservation memory;
    absl::InlinedVector<Buffer, 1> pieces;
    std::size_t missing_count = 0;
    Status status;
  };
  struct UnsentReply {
    std::uint64_t end_position = 0;  // In the stream's output.
    std::uint64_t buffered_size = 0;
    MemoryReservation memory;
  };

  void handle_data(Buffer bytes);
  void handle_option(const Option& option);
  void handle_reservation(MemoryReservation reservation) override;
  // Does all that the limits allow. Every event ends with it.
  void advance();
  void advance_split_request();
  // Also removes `piece` from the front of `next_request_`.
  void start_piece(Request piece);
  void submit_piece(Request piece);
  void release_sent_replies();
  [[nodiscard]] bool reserve_memory(const Request& request);
  [[nodiscard]] bool is_waiting_for_size() const;
  [[nodiscard]] bool needs_single_reply(const Request& request) const;
  void drop_next_request();
  void set_paused(bool is_paused);
  void close();

  [[nodiscard]] MemoryAccount& get_account(const Request& request) const;
  [[nodiscard]] Status check_request(const Request& request) const;
  void start_request(Request request, MemoryReservation memory);
  void start_read(const Request& request, MemoryReservation memory);
  void start_write(Request request, MemoryReservation memory);
  void submit_write(const Request& request, MemoryReservation memory);
  AttachedVolume::WriteCallback track_write(const Request& request, MemoryReservation memory,
                                            bool is_repeatable);
  void restore_unanswered_request(const Request& request, bool is_repeatable);
  void start_block_status(const Request& request, MemoryReservation memory);
  void finish_request(const Request& request, MemoryReservation memory, bool has_buffered_reply);

  void send_status(const Request& request, const Status& status);
  void send_data(const Request& request, std::span<Buffer> pieces);
  void send_extents(const Request& request, const BlockStatus& status);
  void append_read_header(const Request& request);
  void append_chunk_header(ChunkType type, std::uint64_t cookie, std::size_t length);
  void flush_output(Buffer payload = {});

  VolumeServer& server_;
  std::unique_ptr<Stream> stream_;
  const std::uint64_t index_;  // Among all that the server has had.
  Parser parser_;
  Negotiation negotiation_;
  State state_ = State::kNew;
  bool is_paused_ = false;
  bool is_suspending_ = false;
  struct CancelledRequest {
    Request request;
    bool is_repeatable = false;  // A write that the successor may have to submit again.
  };
  std::vector<CancelledRequest> cancelled_requests_;  // By the suspension of the volume.

  // The request that waits for its memory, or then for its payload.
  std::optional<Request> next_request_;
  std::optional<MemoryReservation> next_memory_;
  MemoryAccount* awaited_account_ = nullptr;

  // While `next_request_` is split, it is the part that has not been started. Its last piece is an
  // ordinary request, and the connection has no other one.
  bool is_splitting_ = false;
  bool is_piece_pending_ = false;
  Status piece_status_;  // After an error, the remaining pieces are skipped.
  // For a split read with a single reply. See advance_split_request().
  std::uint64_t checked_length_ = 0;
  bool is_read_header_sent_ = false;

  std::size_t pending_count_ = 0;  // Requests that the volume holds.
  std::size_t pending_write_count_ = 0;
  std::list<PendingRead> pending_reads_;
  std::deque<UnsentReply> unsent_replies_;
  std::uint64_t buffered_size_ = 0;  // Of both.
  std::uint64_t output_position_ = 0;
  std::string output_;  // The reply being built. A member, to keep its allocation.
  CallbackScope scope_;
};

}  // namespace bulkhead::nbd

#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "front_end/connection.h"
#include "front_end/request_memory.h"
#include "io/stream.h"
#include "nbd/negotiation.h"
#include "nbd/parser.h"

namespace bulkhead::nbd {

// One NBD client of a VolumeServer. A request reserves its memory before its payload is read, and
// keeps it until its reply has been sent.
class ServerConnection final : public FrontEndConnection, private MemoryAccount::Waiter {
 public:
  // Reading pauses at these limits, which count unanswered requests and unsent replies.
  static constexpr std::size_t kMaxRequestCount = 4096;
  static constexpr std::uint64_t kMaxBufferedSize = 64 * kMiB;

  // See Negotiation for `export_names`.
  ServerConnection(VolumeServer& server, std::unique_ptr<Stream> stream,
                   std::vector<std::string> export_names);
  ~ServerConnection() override { drop_next_request(); }

  // Begins the handshake, which is the only statement of the volume's size.
  void start() override;
  void drain() override;
  [[nodiscard]] bool has_client() const override { return state_ <= State::kServing; }

  void pause_for_suspension() override;
  void save_state(PayloadWriter& payloads, SaveCallback on_saved) override;
  // Adds the unsent replies.
  void prepare_suspension(PayloadWriter& payloads) const override;
  // Call it after the volume has been resumed.
  void restore_state(const pb::SavedConnection& saved, const PayloadReader& payloads);
  void resume_requests() override { advance(); }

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

  [[nodiscard]] bool has_peer_closed() const override { return stream_->has_peer_closed(); }
  void handle_close() override;
  void handle_data(Buffer bytes);
  void handle_option(const Option& option);
  void handle_reservation(MemoryReservation reservation) override;
  // Does all that the limits allow. Every event ends with it.
  void advance();
  // If the next request waits only for memory that other volumes hold, serves it one piece at a
  // time within this volume's guaranteed memory. Those volumes may be stalled for any time.
  void split_blocked_request();
  void advance_split_request();
  // Also removes `piece` from the front of `next_request_`.
  void start_piece(Request piece);
  void submit_piece(Request piece);
  void release_sent_replies();
  [[nodiscard]] bool reserve_memory(const Request& request);
  [[nodiscard]] bool needs_single_reply(const Request& request) const;
  // Also counts block status requests.
  [[nodiscard]] bool has_pending_read() const { return pending_count_ > get_pending_write_count(); }
  void drop_next_request();
  void set_paused(bool is_paused);
  // A connection that is not reading gets no event when its client goes.
  void schedule_peer_check();

  [[nodiscard]] MemoryAccount& get_account(const Request& request) const;
  [[nodiscard]] Status check_request(const Request& request) const;
  void start_request(Request request, MemoryReservation memory);
  void start_read(const Request& request, MemoryReservation memory);
  void start_write(Request request, MemoryReservation memory);
  auto make_write_callback(const Request& request, MemoryReservation memory);
  void restore_unanswered_request(const Request& request, bool is_repeatable);
  void start_block_status(const Request& request, MemoryReservation memory);
  void finish_request(const Request& request, MemoryReservation memory, bool has_buffered_reply);

  void send_status(const Request& request, const Status& status);
  void send_read_failure(const Request& request, const Status& status);
  void finish_single_reply(const Request& request, const Status& status);
  void append_status(const Request& request, const Status& status);
  void send_data(const Request& request, std::span<Buffer> pieces);
  void send_extents(const Request& request, const BlockStatus& status);
  void append_read_header(const Request& request);
  void append_chunk_header(ChunkType type, const Request& request, std::size_t length);
  void flush_output(Buffer payload = {});

  std::unique_ptr<Stream> stream_;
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
  // ordinary request.
  bool is_splitting_ = false;
  bool is_piece_pending_ = false;
  Status piece_status_;  // After an error, the remaining pieces are skipped.
  // For a split read with a single reply. See advance_split_request().
  std::uint64_t checked_length_ = 0;
  bool is_read_header_sent_ = false;
  bool needs_last_chunk_ = false;
  std::string held_replies_;  // To the writes that complete in the middle of that reply.

  // A request for one extent lists at most this much. It follows the length of the last extent.
  std::uint64_t extent_search_length_ = kGiB;

  std::size_t pending_count_ = 0;  // Requests that the volume holds.
  std::list<PendingRead> pending_reads_;
  std::deque<UnsentReply> unsent_replies_;
  std::uint64_t buffered_size_ = 0;  // Of both.
  std::uint64_t output_position_ = 0;
  std::string output_;  // The reply being built. A member, to keep its allocation.
  Timer peer_check_timer_;
};

}  // namespace bulkhead::nbd

#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/block_client.h"
#include "io/stream.h"
#include "nbd/negotiation.h"
#include "nbd/parser.h"

namespace bulkhead::nbd {

// Serves a volume to one NBD client. Destroy it from `on_finished`, or after the volume.
class ServerConnection {
 public:
  // Reading pauses at these limits, which count unanswered requests and unsent replies.
  static constexpr std::size_t kMaxRequestCount = 4096;
  static constexpr std::uint64_t kMaxBufferedSize = 64 * kMiB;

  // `on_finished` runs once the stream has closed and the volume has completed every request.
  ServerConnection(std::unique_ptr<Stream> stream, AttachedVolume& volume,
                   std::vector<std::string> export_names, Callback on_finished);

  // Begins the handshake, unless it has begun.
  void start();
  // Takes no more requests, and closes after answering those that it has.
  void drain();

 private:
  enum class State { kNew, kServing, kDraining, kClosing, kClosed };

  void handle_data(Buffer bytes);
  void handle_option(const Option& option);
  void handle_request(Request& request);
  [[nodiscard]] Status check_request(const Request& request) const;
  void start_read(const Request& request);
  void start_write(Request& request);
  void start_block_status(const Request& request);
  void begin_request(std::uint64_t buffered_size);
  void end_request(std::uint64_t buffered_size);
  void handle_closed();
  [[nodiscard]] bool can_take_request() const;
  void resume_reading_if_able();

  void send_status(Command command, std::uint64_t cookie, const Status& status);
  void send_data(std::uint64_t cookie, std::uint64_t offset, Buffer data);
  void send_extents(const Request& request, const BlockStatus& status);
  void append_chunk_header(ChunkType type, std::uint64_t cookie, std::size_t length);
  void flush_output(Buffer payload = {});

  std::unique_ptr<Stream> stream_;
  AttachedVolume& volume_;
  Callback on_finished_;
  Parser parser_;
  Negotiation negotiation_;
  State state_ = State::kNew;
  std::size_t request_count_ = 0;
  std::uint64_t buffered_size_ = 0;
  std::string output_;  // The reply being built. A member, to keep its allocation.
};

}  // namespace bulkhead::nbd

#pragma once

#include <string_view>
#include <variant>

#include "common/buffer.h"
#include "nbd/protocol.h"
#include "protocol/saved_state.pb.h"

namespace bulkhead::nbd {

struct ClientFlags {
  bool omits_zeroes = false;
};

struct Option {
  OptionCode code{};
  Buffer data;
  bool is_too_large = false;  // The data exceeded kMaxOptionSize and was discarded.
};

struct Request {
  std::uint16_t flags = 0;
  Command command{};
  std::uint64_t cookie = 0;
  ByteRange range;
  Buffer payload;         // Of a write. One that exceeds kMaxPayloadSize is discarded.
  bool is_piece = false;  // Of a request that is served in pieces, except the last.

  [[nodiscard]] bool is_write() const {
    return command == Command::kWrite || command == Command::kTrim ||
           command == Command::kWriteZeroes;
  }
};

// The position of the next message is unknown, so the connection must close.
struct FramingError {
  std::string_view cause;
};

struct Incomplete {};

using ClientMessage = std::variant<Incomplete, ClientFlags, Option, Request, FramingError>;

// Splits the bytes that a client sends into messages. It does no I/O.
class Parser {
 public:
  // The number of bytes that consume() takes next: from 1 to kMaxPayloadSize.
  [[nodiscard]] std::size_t get_read_size() const;
  ClientMessage consume(Buffer bytes);
  // The write whose whole payload consume() takes next, or null.
  [[nodiscard]] const Request* find_incomplete_write() const {
    return state_ == State::kPayload && !is_discarding_body_ ? &request_ : nullptr;
  }
  // Takes the start of that payload instead, as a write of its own. The rest stays incomplete.
  Request consume_piece(Buffer bytes);
  // Requests follow instead of options. Call it only after a complete message.
  void start_transmission() { state_ = State::kRequestHeader; }

  [[nodiscard]] pb::SavedParser save_state() const;
  void restore_state(const pb::SavedParser& saved);

 private:
  enum class State {
    kClientFlags = pb::SavedParser::CLIENT_FLAGS,
    kOptionHeader = pb::SavedParser::OPTION_HEADER,
    kOptionData = pb::SavedParser::OPTION_DATA,
    kRequestHeader = pb::SavedParser::REQUEST_HEADER,
    kPayload = pb::SavedParser::PAYLOAD,
  };

  static ClientMessage parse_client_flags(FieldReader fields);
  ClientMessage parse_option_header(FieldReader fields);
  ClientMessage parse_request_header(FieldReader fields);

  State state_ = State::kClientFlags;
  OptionCode option_code_{};
  Request request_;
  std::size_t remaining_body_size_ = 0;
  bool is_discarding_body_ = false;
};

}  // namespace bulkhead::nbd

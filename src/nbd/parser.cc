#include "nbd/parser.h"

#include <algorithm>

#include "common/check.h"
#include "nbd/saved_request.h"

namespace bulkhead::nbd {
namespace {

constexpr std::size_t kClientFlagsSize = 4;
constexpr std::size_t kOptionHeaderSize = 16;
constexpr std::size_t kRequestHeaderSize = 28;
constexpr std::size_t kDiscardSize = 256 * kKiB;

}  // namespace

std::size_t Parser::get_read_size() const {
  switch (state_) {
    case State::kClientFlags:
      return kClientFlagsSize;
    case State::kOptionHeader:
      return kOptionHeaderSize;
    case State::kRequestHeader:
      return kRequestHeaderSize;
    default:
      return is_discarding_body_ ? std::min(remaining_body_size_, kDiscardSize)
                                 : remaining_body_size_;
  }
}

ClientMessage Parser::consume(Buffer bytes) {
  BULKHEAD_CHECK(bytes.size() == get_read_size());
  const FieldReader fields(bytes.as_string_view());
  if (state_ == State::kRequestHeader) return parse_request_header(fields);
  if (state_ == State::kOptionHeader) return parse_option_header(fields);
  if (state_ == State::kClientFlags) {
    state_ = State::kOptionHeader;
    return parse_client_flags(fields);
  }
  remaining_body_size_ -= bytes.size();
  if (remaining_body_size_ > 0) return Incomplete{};
  Buffer body = is_discarding_body_ ? Buffer() : std::move(bytes);
  if (state_ == State::kOptionData) {
    state_ = State::kOptionHeader;
    return Option{option_code_, std::move(body), is_discarding_body_};
  }
  state_ = State::kRequestHeader;
  Request request = request_;
  request.payload = std::move(body);
  return request;
}

Request Parser::consume_piece(Buffer bytes) {
  BULKHEAD_CHECK(find_incomplete_write() != nullptr && bytes.size() < remaining_body_size_);
  Request piece = request_;
  piece.range.length = bytes.size();
  piece.payload = std::move(bytes);
  remaining_body_size_ -= piece.range.length;
  request_.range = {piece.range.get_end(), remaining_body_size_};
  return piece;
}

pb::SavedParser Parser::save_state() const {
  pb::SavedParser saved;
  saved.set_state(static_cast<pb::SavedParser::State>(state_));
  saved.set_option_code(static_cast<std::uint32_t>(option_code_));
  *saved.mutable_request() = save_request(request_);
  saved.set_remaining_body_size(remaining_body_size_);
  saved.set_is_discarding_body(is_discarding_body_);
  return saved;
}

void Parser::restore_state(const pb::SavedParser& saved) {
  state_ = static_cast<State>(saved.state());
  option_code_ = static_cast<OptionCode>(saved.option_code());
  request_ = restore_request(saved.request());
  remaining_body_size_ = saved.remaining_body_size();
  is_discarding_body_ = saved.is_discarding_body();
}

ClientMessage Parser::parse_client_flags(FieldReader fields) {
  const auto flags = fields.read<std::uint32_t>();
  if ((flags & ~std::uint32_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes}) != 0) {
    return FramingError{"the client set an unknown handshake flag"};
  }
  return ClientFlags{.omits_zeroes = (flags & kHandshakeNoZeroes) != 0};
}

ClientMessage Parser::parse_option_header(FieldReader fields) {
  if (fields.read<std::uint64_t>() != kOptionMagic) {
    return FramingError{"an option has the wrong magic number"};
  }
  option_code_ = fields.read<OptionCode>();
  remaining_body_size_ = fields.read<std::uint32_t>();
  if (remaining_body_size_ == 0) return Option{.code = option_code_};
  is_discarding_body_ = remaining_body_size_ > kMaxOptionSize;
  state_ = State::kOptionData;
  return Incomplete{};
}

ClientMessage Parser::parse_request_header(FieldReader fields) {
  if (fields.read<std::uint32_t>() != kRequestMagic) {
    return FramingError{"a request has the wrong magic number"};
  }
  request_.flags = fields.read<std::uint16_t>();
  request_.command = fields.read<Command>();
  request_.cookie = fields.read<std::uint64_t>();
  request_.range.offset = fields.read<std::uint64_t>();
  request_.range.length = fields.read<std::uint32_t>();
  if (request_.command != Command::kWrite || request_.range.length == 0) return request_;
  remaining_body_size_ = request_.range.length;
  is_discarding_body_ = remaining_body_size_ > kMaxPayloadSize;
  state_ = State::kPayload;
  return Incomplete{};
}

}  // namespace bulkhead::nbd

#include "nbd/parser.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/unit/nbd/fakes.h"

namespace bulkhead::nbd {
namespace {

std::vector<ClientMessage> parse_all(Parser& parser, std::string_view input) {
  std::vector<ClientMessage> messages;
  while (input.size() >= parser.get_read_size()) {
    const std::size_t size = parser.get_read_size();
    ClientMessage message = parser.consume(Buffer::copy_from(input.substr(0, size)));
    input.remove_prefix(size);
    if (!std::holds_alternative<Incomplete>(message)) messages.push_back(std::move(message));
  }
  return messages;
}

using RequestFields = std::tuple<bool, std::uint16_t, std::uint64_t, std::uint64_t, std::string>;

RC_GTEST_PROP(ParserTest, RecoversEncodedRequests, (const std::vector<RequestFields>& requests)) {
  std::string input;
  for (const auto& [is_write, flags, cookie, offset, payload] : requests) {
    input += encode_request(is_write ? Command::kWrite : Command::kRead, offset, payload.size(),
                            flags, cookie);
    if (is_write) input += payload;
  }
  Parser parser;
  parser.start_transmission();
  const std::vector<ClientMessage> messages = parse_all(parser, input);
  RC_ASSERT(messages.size() == requests.size());
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const auto& [is_write, flags, cookie, offset, payload] = requests[index];
    const auto& request = std::get<Request>(messages[index]);
    RC_ASSERT(request.flags == flags && request.cookie == cookie);
    RC_ASSERT(request.range == (ByteRange{offset, payload.size()}));
    RC_ASSERT(std::string(request.payload.as_string_view()) == (is_write ? payload : ""));
  }
}

RC_GTEST_PROP(ParserTest, RecoversEncodedOptions,
              (const std::vector<std::pair<std::uint32_t, std::string>>& options)) {
  std::string input = encode_integers(1U);
  for (const auto& [code, data] : options) input += encode_option(OptionCode{code}, data);
  Parser parser;
  const std::vector<ClientMessage> messages = parse_all(parser, input);
  RC_ASSERT(messages.size() == options.size() + 1);
  for (std::size_t index = 0; index < options.size(); ++index) {
    const auto& option = std::get<Option>(messages[index + 1]);
    RC_ASSERT(option.code == OptionCode{options[index].first});
    RC_ASSERT(std::string(option.data.as_string_view()) == options[index].second);
  }
}

RC_GTEST_PROP(ParserTest, NoDeclaredLengthExceedsTheReadLimit, (std::uint32_t length)) {
  Parser handshake;
  parse_all(handshake, encode_integers(1U, kOptionMagic, OptionCode::kGo, length));
  RC_ASSERT(handshake.get_read_size() <= 256 * kKiB);
  Parser transmission;
  transmission.start_transmission();
  parse_all(transmission, encode_request(Command::kWrite, 0, length));
  RC_ASSERT(transmission.get_read_size() > 0U && transmission.get_read_size() <= kMaxPayloadSize);
}

}  // namespace
}  // namespace bulkhead::nbd

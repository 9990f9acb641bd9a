// Plays an NBD client that follows a script drawn from the input: mostly framed options and
// requests with arbitrary fields, since arbitrary bytes would never get past the magic numbers.

#include <spdlog/spdlog.h>

#include <cstdint>
#include <string_view>

#include "common/check.h"
#include "tests/unit/nbd/fakes.h"

namespace bulkhead::nbd {
namespace {

void send_request(FieldReader& script, FakeStream& stream) {
  const auto command = static_cast<Command>(script.read<std::uint8_t>());
  const std::uint16_t flags = script.read<std::uint8_t>();
  const bool is_wide = script.read<std::uint8_t>() > 127;
  const std::uint64_t offset =
      is_wide ? script.read<std::uint64_t>() : script.read<std::uint16_t>();
  const std::uint32_t length =
      is_wide ? script.read<std::uint32_t>() : script.read<std::uint16_t>();
  stream.deliver(encode_request(command, offset, length, flags));
  if (command == Command::kWrite && !is_wide) stream.deliver(std::string(length, 'x'));
}

void play_step(FieldReader& script, FakeServer& server) {
  FakeStream& stream = *server.stream;
  const int action = script.read<std::uint8_t>() % 16;
  if (action < 8) return send_request(script, stream);
  if (action < 12) return server.volume.complete_requests();
  if (action == 12) return stream.deliver(script.read_bytes(script.read<std::uint8_t>()));
  if (action == 13) return server.server.drain([] {});
  if (action == 14) return stream.handlers.on_end_of_input();
  server.volume.failure = absl::PermissionDeniedError("detached");
}

void play_script(FieldReader script) {
  FakeServer server;
  const auto mode = script.read<std::uint8_t>();
  const std::string handshake = encode_handshake(mode % 2 == 1);
  constexpr std::size_t kFlagsSize = 4;
  server.stream->deliver(handshake.substr(0, kFlagsSize));
  for (int index = 0; index < mode / 2 % 4; ++index) {
    const auto code = static_cast<OptionCode>(script.read<std::uint8_t>() % 12);
    server.stream->deliver(encode_option(code, script.read_bytes(script.read<std::uint8_t>())));
  }
  server.stream->deliver(handshake.substr(kFlagsSize));
  while (!script.is_complete() && !script.has_overrun()) play_step(script, server);

  const std::size_t size = server.volume.content.size();
  server.stream->handlers.on_closed({});
  server.volume.complete_requests();
  server.run_timers();
  BULKHEAD_CHECK(server.server.get_connection_count() == 0, "the connection outlived its stream");
  BULKHEAD_CHECK(server.pool.get_used_size() == 0, "a reservation outlived its request");
  BULKHEAD_CHECK(server.volume.content.size() == size);
}

}  // namespace
}  // namespace bulkhead::nbd

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer sets the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  bulkhead::nbd::play_script(
      bulkhead::nbd::FieldReader({reinterpret_cast<const char*>(data), size}));
  return 0;
}

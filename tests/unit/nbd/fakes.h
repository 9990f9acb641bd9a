#pragma once

#include <optional>
#include <set>

#include "common/check.h"
#include "front_end/volume_server.h"
#include "nbd/server_connection.h"
#include "sim/process.h"
#include "tests/unit/front_end/fake_volume.h"

namespace bulkhead::nbd {

// A stream whose peer is the test.
class FakeStream final : public Stream {
 public:
  ~FakeStream() override { *is_destroyed = true; }

  void set_handlers(StreamHandlers next) override { handlers = std::move(next); }
  void set_read_size(std::size_t size) override { read_size = size; }
  void pause_reading() override { is_paused = true; }
  void resume_reading() override { is_paused = false; }
  void write(Buffer bytes) override { write_copy(bytes.as_span()); }
  void write_copy(std::span<const std::uint8_t> bytes) override {
    BULKHEAD_CHECK(!is_closing);
    output.append(bytes.begin(), bytes.end());
  }
  [[nodiscard]] std::size_t get_unsent_bytes() const override { return output.size(); }
  [[nodiscard]] std::vector<Buffer> list_unsent_buffers() const override {
    return {Buffer::copy_from(output)};
  }
  void close_after_flush() override { is_closing = true; }
  void release_socket(absl::AnyInvocable<void(ReleasedSocket)> on_released) override {
    finish_release = [this, on_released = std::move(on_released)]() mutable {
      on_released({FileDescriptor(), input, list_unsent_buffers()});
    };
  }
  [[nodiscard]] bool has_peer_closed() const override { return is_peer_closed; }
  [[nodiscard]] const std::string& get_peer_address() const override { return address_; }
  [[nodiscard]] const std::optional<Identity>& get_peer_identity() const override {
    return identity_;
  }

  // Delivers `bytes`, and earlier input, as far as the connection reads.
  void deliver(std::string_view bytes = {}) {
    input += bytes;
    std::size_t offset = 0;
    while (!is_paused && !is_closing && input.size() - offset >= read_size) {
      const std::size_t start = std::exchange(offset, offset + read_size);
      handlers.on_data(Buffer::copy_from(std::string_view(input).substr(start, read_size)));
    }
    input.erase(0, offset);
  }

  // The peer receives all that is queued.
  std::string take_output() {
    std::string bytes = std::exchange(output, {});
    handlers.on_drained();
    return bytes;
  }

  StreamHandlers handlers;
  Callback finish_release;
  std::string input;
  std::string output;
  std::size_t read_size = 0;
  bool is_paused = false;
  bool is_closing = false;
  bool is_peer_closed = false;
  std::shared_ptr<bool> is_destroyed = std::make_shared<bool>();

 private:
  std::string address_ = "unix";
  std::optional<Identity> identity_;
};

// Adds connections to `server`, whose streams are fakes. The server owns those.
class FakeFrontEnd final : public FrontEnd {
 public:
  explicit FakeFrontEnd(VolumeServer& server) : server_(server) {}

  FakeStream* add_stream() {
    auto stream = std::make_unique<FakeStream>();
    streams.push_back(stream.get());
    last_connection_ = &server_.add_connection<ServerConnection>(std::move(stream),
                                                                 std::vector<std::string>{"data"});
    return streams.back();
  }

  Status create_endpoint() override { return {}; }
  void close_endpoint() override {}
  void release_endpoint(SuspendedExport&) override {}
  Status adopt_endpoint(SuspendedExport&) override { return {}; }
  void restore_connection(const pb::SavedConnection& saved, std::vector<FileDescriptor>,
                          const PayloadReader& payloads) override {
    FakeStream* stream = add_stream();
    stream->input = saved.input();
    stream->is_peer_closed = exited_indexes.contains(streams.size() - 1);
    last_connection_->restore_state(saved, payloads);
  }

  std::vector<FakeStream*> streams;
  std::set<std::size_t> exited_indexes;  // Of the restored streams whose peer has closed.

 private:
  VolumeServer& server_;
  ServerConnection* last_connection_ = nullptr;
};

// A server of a fake volume named "data", and its first connection.
struct FakeServer {
  // The server owns the stream.
  FakeStream* connect() {
    FakeStream* new_stream = FakeFrontEnd(server).add_stream();
    server.start_connections();
    return new_stream;
  }

  void run_timers() { world.run_for(std::chrono::milliseconds(200)); }

  sim::World world;
  sim::Process process{world, {Role::kAgent, "", "agent"}};
  MemoryPool pool{process};
  VolumeServer server{process, pool, std::make_unique<FakeVolume>()};
  FakeVolume& volume = dynamic_cast<FakeVolume&>(server.get_volume());
  FakeStream* stream = connect();
};

inline std::string encode_option(OptionCode code, std::string_view data = {}) {
  return encode_integers(kOptionMagic, code, static_cast<std::uint32_t>(data.size())).append(data);
}

inline std::string encode_request(Command command, std::uint64_t offset, std::uint32_t length,
                                  std::uint16_t flags = 0, std::uint64_t cookie = 7) {
  return encode_integers(kRequestMagic, flags, command, cookie, offset, length);
}

// The client's side of a handshake, with or without structured replies and block status.
inline std::string encode_handshake(bool is_structured) {
  std::string bytes = encode_integers(std::uint32_t{kHandshakeFixedNewstyle});
  if (is_structured) {
    bytes += encode_option(OptionCode::kStructuredReply);
    bytes += encode_option(OptionCode::kSetMetaContext,
                           encode_integers(0U, 1U, 15U).append(kAllocationContext));
  }
  return bytes + encode_option(OptionCode::kGo, encode_integers(0U, std::uint16_t{0}));
}

}  // namespace bulkhead::nbd

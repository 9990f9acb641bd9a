#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "common/check.h"
#include "nbd/volume_server.h"
#include "sim/process.h"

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

// A volume in memory, whose requests wait for complete_requests().
class FakeVolume final : public ResumableVolume {
 public:
  void read(ByteRange range, ReadCallback on_done) override {
    enqueue(range, std::move(on_done), [this, range] {
      return Buffer::copy_from(std::string_view(content).substr(range.offset, range.length));
    });
  }

  void write(std::uint64_t offset, Buffer data, WriteCallback on_done) override {
    enqueue({offset, data.size()}, std::move(on_done), [this, offset, data] {
      content.replace(offset, data.size(), data.as_string_view());
      return Status();
    });
  }

  void write_zeros(ByteRange range, WriteCallback on_done) override {
    enqueue(range, std::move(on_done), [this, range] {
      content.replace(range.offset, range.length, range.length, '\0');
      return Status();
    });
  }

  // Reports each nonzero byte as a range of its own.
  void get_block_status(ByteRange range, BlockStatusCallback on_done) override {
    enqueue(range, std::move(on_done), [this, range]() -> Result<BlockStatus> {
      if (range.length == 0) return absl::OutOfRangeError("empty range");
      BlockStatus status{.described_length = range.length};
      for (std::uint64_t offset = range.offset; offset < range.get_end(); ++offset) {
        if (content[offset] != 0) status.data_ranges.push_back({offset, 1});
      }
      return status;
    });
  }

  void settle_requests(Callback on_settled) override {
    barrier_indexes.push_back(pending.size());
    pending.push_back(std::move(on_settled));
  }

  // It drops the pending writes instead of saving them.
  void suspend(PayloadWriter&, absl::AnyInvocable<void(pb::SavedVolume)> on_saved) override {
    failure = absl::CancelledError("suspended");
    pending.emplace_back([on_saved = std::move(on_saved)]() mutable { on_saved({}); });
  }

  void resume(const pb::SavedVolume&, const PayloadReader&) override {}
  void collect_payloads(PayloadWriter&) const override {}

  void raise_size(std::uint64_t size) override { content.resize(std::max(size, get_size())); }
  void refresh_config(WriteCallback) override {}
  void restore_idle_session() override {}
  void refresh_attachment(const pb::VolumeConfig&) override {}
  void wait_for_writes(ByteRange range, WriteCallback on_done) override {
    enqueue(range, std::move(on_done), [] { return Status(); });
  }

  [[nodiscard]] bool overlaps_pending_write(ByteRange) const override { return true; }
  [[nodiscard]] std::uint64_t get_size() const override { return content.size(); }

  void complete_requests() {
    for (Callback& request : std::exchange(pending, {})) request();
  }

  std::string content = std::string(2 * kBlockSize, '\0');
  std::deque<Callback> pending;
  std::vector<std::size_t> barrier_indexes;  // In `pending`.
  Status failure;

 private:
  template <typename Function, typename Execute>
  void enqueue(ByteRange range, Function on_done, Execute execute) {
    pending.emplace_back([this, range, on_done = std::move(on_done), execute]() mutable {
      if (!failure.ok()) return on_done(failure);
      if (range.offset > get_size() || range.length > get_size() - range.offset) {
        return on_done(absl::OutOfRangeError("past the end"));
      }
      on_done(execute());
    });
  }
};

// A server of a fake volume named "data", and its first connection.
struct FakeServer {
  // The server owns the stream.
  FakeStream* connect() {
    auto owned_stream = std::make_unique<FakeStream>();
    FakeStream* new_stream = owned_stream.get();
    server.add_connection(std::move(owned_stream));
    server.start_connections();
    return new_stream;
  }

  void run_timers() { world.run_for(std::chrono::milliseconds(200)); }

  sim::World world;
  sim::Process process{world, {Role::kAgent, "", "agent"}};
  MemoryPool pool{process};
  VolumeServer server{process, pool, std::make_unique<FakeVolume>(), {"data"}};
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

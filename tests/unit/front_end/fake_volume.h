#pragma once

#include <algorithm>
#include <deque>

#include "client/block_client.h"
#include "protocol/payload_file.h"

namespace bulkhead {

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
    listed_length += range.length;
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
  void refresh_config(WriteCallback on_done) override {
    enqueue({}, std::move(on_done), [] { return Status(); });
  }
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
  std::uint64_t listed_length = 0;           // By get_block_status().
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

}  // namespace bulkhead

#include "sim/sim_disk.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace bulkhead::sim {
namespace {

constexpr Duration kHangPollInterval = std::chrono::milliseconds(20);

std::uint64_t get_total_size(const std::vector<Buffer>& buffers) {
  std::uint64_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

}  // namespace

SimDisk::~SimDisk() {
  for (const auto& [id, operation] : operations_) {
    process_.cancel(operation.event_id);
    const bool is_write = operation.kind == Kind::kWrite || operation.kind == Kind::kDurableWrite;
    if (!is_write || operation.is_executed || random_.draw_chance(0.3)) continue;
    if (random_.draw_chance(0.5)) {
      write_partially(operation);
      continue;
    }
    std::uint64_t offset = operation.offset;
    for (const Buffer& buffer : operation.buffers) {
      medium_.write(offset, buffer.as_span(), /*is_durable=*/false);
      offset += buffer.size();
    }
  }
}

void SimDisk::read(std::uint64_t offset, Buffer buffer, Completion completion) {
  submit({Kind::kRead, offset, {std::move(buffer)}, 0, std::move(completion)});
}

void SimDisk::write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
                    Completion completion) {
  const Kind kind = durability == Durability::kDurable ? Kind::kDurableWrite : Kind::kWrite;
  submit({kind, offset, std::move(buffers), 0, std::move(completion)});
}

void SimDisk::flush(Completion completion) {
  submit({Kind::kFlush, 0, {}, medium_.get_write_mark(), std::move(completion)});
}

void SimDisk::discard(std::vector<ByteRange> ranges, DiscardCompletion completion) {
  const std::uint64_t end = ranges.back().get_end();
  submit({.kind = Kind::kDiscard,
          .completion =
              [end, completion = std::move(completion)](const Status&) mutable { completion(end); },
          .discarded_ranges = std::move(ranges)});
}

void SimDisk::submit(Operation operation) {
  if (process_.is_crashed()) return;
  const std::uint64_t size = get_total_size(operation.buffers);
  BULKHEAD_CHECK(operation.offset % kBlockSize == 0 && operation.offset + size <= get_size(),
                 "offset={} size={} disk size={}", operation.offset, size, get_size());
  for (const Buffer& buffer : operation.buffers) {
    BULKHEAD_CHECK(
        (reinterpret_cast<std::uintptr_t>(buffer.data()) | buffer.size()) % kBlockSize == 0,
        "misaligned buffer of {} bytes", buffer.size());
  }
  const Medium::Options& options = medium_.get_options();
  Duration delay = options.latency.draw(random_);
  if (operation.kind == Kind::kDurableWrite || operation.kind == Kind::kFlush) {
    delay += options.flush_latency.draw(random_);
  }
  operations_.emplace(++operation_count_, std::move(operation));
  schedule_execution(operation_count_, delay);
}

// The device works on while the process is paused, so only the completion is the process's event.
void SimDisk::schedule_execution(std::uint64_t id, Duration delay) {
  operations_.at(id).event_id = process_.get_world().schedule(delay, [this, id] {
    if (process_.is_crashed()) return;
    Operation& operation = operations_.at(id);
    const Medium::Options& options = medium_.get_options();
    const bool is_write = operation.kind == Kind::kWrite || operation.kind == Kind::kDurableWrite;
    if (options.is_hung || (options.is_full && is_write) ||
        (options.is_flush_hung && operation.kind == Kind::kFlush)) {
      return schedule_execution(id,
                                random_.draw_duration(kHangPollInterval, 2 * kHangPollInterval));
    }
    operation.is_executed = true;
    const Duration completion_delay = random_.draw_duration({}, options.latency.minimum);
    operation.event_id =
        process_.post(completion_delay, [this, id, status = execute(operation)]() mutable {
          Completion completion = std::move(operations_.extract(id).mapped().completion);
          completion(std::move(status));
        });
  });
}

Status SimDisk::execute(const Operation& operation) {
  const Medium::Options& options = medium_.get_options();
  Medium::Counters& counters = medium_.get_counters();
  if (operation.kind == Kind::kRead) {
    const Buffer& buffer = operation.buffers.front();
    ++counters.read_count;
    counters.read_bytes += buffer.size();
    const bool is_read = !random_.draw_chance(options.read_error_probability) &&
                         medium_.read(operation.offset, buffer.as_span());
    return is_read ? absl::OkStatus() : absl::DataLossError("read: Input/output error");
  }
  if (operation.kind == Kind::kDiscard) {
    for (const ByteRange& range : operation.discarded_ranges) {
      counters.discarded_bytes += range.length;
      medium_.write(range.offset, Buffer::allocate_zeroed(range.length).as_span());
    }
    return absl::OkStatus();
  }
  if (operation.kind != Kind::kFlush) return execute_write(operation);
  ++counters.flush_count;
  if (random_.draw_chance(options.flush_error_probability)) {
    medium_.lose_power();
    return absl::DataLossError("flush: Input/output error");
  }
  medium_.flush(operation.write_mark);
  return absl::OkStatus();
}

Status SimDisk::execute_write(const Operation& operation) {
  const Medium::Options& options = medium_.get_options();
  Medium::Counters& counters = medium_.get_counters();
  const std::uint64_t size = get_total_size(operation.buffers);
  ++counters.write_count;
  counters.written_bytes += size;
  if (random_.draw_chance(options.write_error_probability)) {
    write_partially(operation);
    return absl::DataLossError("write: Input/output error");
  }
  std::uint64_t offset = operation.offset;
  if (offset >= options.min_misdirected_offset &&
      random_.draw_chance(options.misdirected_write_probability)) {
    // Most of a sparse disk is unused, so aim at a block that holds data.
    const Medium::Image& blocks = medium_.get_image();
    offset = blocks.empty() ? 0 : random_.draw_element(blocks).first;
    offset = std::clamp(offset, options.min_misdirected_offset, get_size() - size);
  }
  for (const Buffer& buffer : operation.buffers) {
    medium_.write(offset, buffer.as_span(), operation.kind == Kind::kDurableWrite);
    offset += buffer.size();
  }
  return absl::OkStatus();
}

void SimDisk::write_partially(const Operation& operation) {
  std::uint64_t offset = operation.offset;
  for (const Buffer& buffer : operation.buffers) {
    medium_.write_partially(offset, buffer.as_span());
    offset += buffer.size();
  }
}

}  // namespace bulkhead::sim

#include "storage/engine/background_queue.h"

#include <iterator>
#include <utility>

#include "storage/store.h"

namespace bulkhead::storage {
namespace {

// A request counts once more towards the depth for each of these.
constexpr std::uint64_t kBytesPerDepthUnit = 64 * kKiB;

}  // namespace

void BackgroundQueue::add_write(std::uint64_t offset, Buffer data, Cost progress) {
  const Operation* last = operations_.empty() ? nullptr : &operations_.back();
  if (last == nullptr || last->completion || last->offset + last->size != offset ||
      last->size + data.size() > kChunkSize) {
    operations_.emplace_back().offset = offset;
  }
  Operation& operation = operations_.back();
  operation.size += data.size();
  operation.progress += progress;
  operation.buffers.push_back(std::move(data));
}

void BackgroundQueue::add_read(std::uint64_t offset, std::uint64_t size, Cost progress,
                               ReadCompletion completion) {
  operations_.push_back({offset, size, progress, {}, std::move(completion)});
}

void BackgroundQueue::add_urgently(absl::FunctionRef<void()> function) {
  std::deque<Operation> other;
  operations_.swap(other);
  function();
  operations_.swap(other);
  std::move(other.rbegin(), other.rend(), std::front_inserter(operations_));
}

void BackgroundQueue::start_operations(std::uint64_t depth) {
  while (depth_ < depth && !operations_.empty()) {
    start_operation(std::move(operations_.front()));
    operations_.pop_front();
  }
}

void BackgroundQueue::start_operation(Operation operation) {
  const std::uint64_t depth = 1 + operation.size / kBytesPerDepthUnit;
  depth_ += depth;
  const auto finish = [this, depth, progress = operation.progress] {
    depth_ -= depth;
    progress_ += progress;
    on_completed_();
  };
  if (!operation.completion) {
    return disk_.write(operation.offset, std::move(operation.buffers), Disk::Durability::kCached,
                       finish);
  }
  const Buffer buffer = Buffer::allocate(operation.size);
  disk_.read(
      operation.offset, buffer,
      [finish, buffer, completion = std::move(operation.completion)](const Status& status) mutable {
        completion(status, buffer);
        finish();
      });
}

}  // namespace bulkhead::storage

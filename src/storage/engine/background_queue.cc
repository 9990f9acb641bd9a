#include "storage/engine/background_queue.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "storage/split_buffers.h"
#include "storage/store.h"

namespace bulkhead::storage {
namespace {

// A request counts once more towards the depth for each of these.
constexpr std::uint64_t kBytesPerDepthUnit = 64 * kKiB;

}  // namespace

void BackgroundQueue::add_write(std::uint64_t offset, Buffer data, Cost progress) {
  const Operation* last = operations_.empty() ? nullptr : &operations_.back();
  if (last == nullptr || last->read || last->offset + last->size != offset ||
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
  operations_.push_back(
      {offset, size, progress, {}, std::make_shared<Read>(Read{std::move(completion)})});
}

void BackgroundQueue::add_urgently(absl::FunctionRef<void()> function) {
  std::deque<Operation> other;
  operations_.swap(other);
  function();
  operations_.swap(other);
  std::move(other.rbegin(), other.rend(), std::front_inserter(operations_));
}

void BackgroundQueue::start_operations(std::uint64_t depth, std::uint64_t max_size) {
  while (depth_ < depth && !operations_.empty()) start_request(take_request(max_size));
}

BackgroundQueue::Operation BackgroundQueue::take_request(std::uint64_t size) {
  Operation& rest = operations_.front();
  if (rest.read && rest.buffers.empty()) {
    rest.read->data = Buffer::allocate(rest.size);
    rest.buffers = {rest.read->data};
  }
  if (rest.size <= size) {
    Operation request = std::move(rest);
    operations_.pop_front();
    return request;
  }
  Operation request{
      .offset = rest.offset,
      .size = size,
      .progress = rest.progress * static_cast<Cost>(size) / static_cast<Cost>(rest.size),
      .buffers = std::move(rest.buffers),
      .read = rest.read};
  rest.buffers = split_buffers(request.buffers, size);
  rest.offset += size;
  rest.size -= size;
  rest.progress -= request.progress;
  return request;
}

void BackgroundQueue::start_request(Operation request) {
  const std::uint64_t depth = 1 + request.size / kBytesPerDepthUnit;
  depth_ += depth;
  const auto finish = [this, depth, progress = request.progress] {
    depth_ -= depth;
    progress_ += progress;
    on_completed_();
  };
  if (!request.read) {
    return disk_.write(request.offset, std::move(request.buffers), Disk::Durability::kCached,
                       finish);
  }
  disk_.read(request.offset, request.buffers.front(),
             [finish, read = request.read, size = request.size](const Status& status) {
               read->status.Update(status);
               read->finished_size += size;
               if (read->finished_size == read->data.size())
                 read->completion(read->status, read->data);
               finish();
             });
}

}  // namespace bulkhead::storage

#include "client/io_queue.h"

#include <absl/strings/cord.h>

#include <algorithm>
#include <cstring>

#include "client/block_client.h"
#include "common/check.h"
#include "protocol/error.h"

namespace bulkhead {
namespace {

constexpr const char* kRepeatablePayloadName = "bulkhead/repeatable-write";

}  // namespace

bool is_repeatable_write_error(const Status& status) {
  return absl::IsAborted(status) && status.GetPayload(kRepeatablePayloadName).has_value();
}

bool is_repeatable_after_resume(const Status& status) {
  return absl::IsCancelled(status) && status.GetPayload(kRepeatablePayloadName).has_value();
}

Status mark_repeatable(Status status, bool is_repeatable) {
  if (is_repeatable) status.SetPayload(kRepeatablePayloadName, absl::Cord());
  return status;
}

std::uint64_t IoQueue::Operation::get_payload_size() const {
  return kind == pb::IoRequest::READ || kind == pb::IoRequest::WRITE ? range.length : 0;
}

// Leaves `data` empty if the block must be read first.
void IoQueue::Operation::apply_patches() {
  if (patches.empty()) return;
  if (data.empty()) {
    std::vector<ByteRange> ranges;
    ranges.reserve(patches.size());
    for (const Patch& patch : patches) ranges.push_back({patch.offset, patch.data.size()});
    std::ranges::sort(ranges, {}, &ByteRange::offset);
    std::uint64_t covered_length = 0;
    for (const ByteRange& patched : ranges) {
      if (patched.offset > covered_length) return;
      covered_length = std::max(covered_length, patched.get_end());
    }
    if (covered_length < kBlockSize) return;
  }
  data = data.empty() ? Buffer::allocate(kBlockSize) : Buffer::copy_from(data.as_span());
  for (const Patch& patch : patches) {
    std::memcpy(data.data() + patch.offset, patch.data.data(), patch.data.size());
  }
  patches.clear();
  has_base_data = false;
}

void IoQueue::push_read(ByteRange range, Completion completion) {
  push_query(pb::IoRequest::READ, range, std::move(completion));
}

void IoQueue::push_block_status(ByteRange range, Completion completion) {
  push_query(pb::IoRequest::BLOCK_STATUS, range, std::move(completion));
}

void IoQueue::push_probe(Completion completion) {
  push_contentless_query(std::move(completion))->is_probe = true;
}

void IoQueue::push_snapshot_marker(Completion completion) {
  push_query(pb::IoRequest::SNAPSHOT_MARKER, {}, std::move(completion));
}

void IoQueue::push_claim(Completion completion) {
  push_contentless_query(std::move(completion))->is_claim = true;
}

IoQueue::Handle IoQueue::push_contentless_query(Completion completion) {
  const auto query = push_query(pb::IoRequest::BLOCK_STATUS, {}, std::move(completion));
  query->range = {0, kBlockSize};  // Only now, so that it waits for no write to this block.
  return query;
}

void IoQueue::push_write_zeros(ByteRange range, Completion completion) {
  add_write(pb::IoRequest::WRITE_ZEROS, range)->completions.push_back(std::move(completion));
}

void IoQueue::push_write(std::uint64_t offset, Buffer data, Completion completion) {
  const bool is_partial = data.size() < kBlockSize;
  const ByteRange range{round_down(offset, kBlockSize), is_partial ? kBlockSize : data.size()};
  // Writes that queue up for the same blocks become one request.
  const std::optional<Handle> unsent = find_unsent_write(range);
  // A whole block does not depend on a base read in flight, which may yet fail.
  const bool can_merge = unsent && (is_partial || (*unsent)->request_id == 0);
  const auto write = can_merge ? *unsent : add_write(pb::IoRequest::WRITE, range);
  if (is_partial) {
    write->patches.push_back({offset - range.offset, std::move(data)});
  } else {
    write->patches.clear();
    write->has_base_data = false;
    write->data = std::move(data);
  }
  write->completions.push_back(std::move(completion));
}

IoQueue::Handle IoQueue::add_operation(pb::IoRequest::Kind kind, ByteRange range,
                                       WindowIndex window_index) {
  OperationList& ready = windows_[window_index].ready;
  const auto operation = ready.emplace(ready.end());
  operation->kind = kind;
  operation->range = range;
  operation->window_index = window_index;
  ++operation_count_;
  return operation;
}

IoQueue::Handle IoQueue::push_query(pb::IoRequest::Kind kind, ByteRange range,
                                    Completion completion) {
  const bool is_overlapping = overlaps_write(range);
  const auto query = add_operation(kind, range, is_overlapping ? kOverlappingReads : kReads);
  query->completions.push_back(std::move(completion));
  if (is_overlapping && has_barrier()) {
    OperationList& waiting = std::prev(barriers_.end(), 2)->reads;
    waiting.splice(waiting.end(), windows_[kOverlappingReads].ready, query);
  }
  return query;
}

bool IoQueue::overlaps_write(ByteRange range) const {
  const auto next = latest_writes_.lower_bound(range.get_end());
  return next != latest_writes_.begin() && std::prev(next)->second.end > range.offset;
}

void IoQueue::push_barrier(Callback on_passed) {
  barriers_.back().on_passed = std::move(on_passed);
  barriers_.emplace_back();
}

void IoQueue::pass_barriers() {
  while (barriers_.size() > 1 && barriers_.front().write_count == 0) {
    OperationList& ready = windows_[kOverlappingReads].ready;
    ready.splice(ready.end(), barriers_.front().reads);
    Callback on_passed = std::move(barriers_.front().on_passed);
    barriers_.pop_front();
    on_passed();
  }
}

// The new write waits for the latest writes of its blocks, and takes their place.
IoQueue::Handle IoQueue::add_write(pb::IoRequest::Kind kind, ByteRange range) {
  const auto write = add_operation(kind, range, kWrites);
  write->next_barrier = &barriers_.back();
  ++write->next_barrier->write_count;
  if (allows_overlapping_writes_) return write;
  for (auto found = find_first_interval_after(range.offset);
       found != latest_writes_.end() && found->first < range.get_end();
       found = find_first_interval_after(range.offset)) {
    const auto [offset, interval] = *found;
    latest_writes_.erase(found);
    if (offset < range.offset) latest_writes_[offset] = {range.offset, interval.write};
    if (interval.end > range.get_end()) latest_writes_[range.get_end()] = interval;
    interval.write->dependents.push_back(write);
    ++write->blocker_count;
  }
  latest_writes_[range.offset] = {range.get_end(), write};
  if (write->blocker_count > 0) blocked_.splice(blocked_.end(), windows_[kWrites].ready, write);
  return write;
}

// Extends `write` by the writes that wait for nothing else, directly or through each other. A hot
// block would otherwise take one round trip for each write, and its queue could grow without bound.
void IoQueue::merge_dependents(Handle write, std::uint64_t max_length) {
  OperationList merged;  // Each follows the writes that it overwrites.
  ByteRange range = write->range;
  std::vector<Handle> dependents = std::exchange(write->dependents, {});
  for (std::size_t index = 0; index < dependents.size(); ++index) {
    const Handle next = dependents[index];
    if (--next->blocker_count > 0 || !next->can_merge()) continue;
    const std::uint64_t offset = std::min(range.offset, next->range.offset);
    const std::uint64_t length = std::max(range.get_end(), next->range.get_end()) - offset;
    if (length > max_length) continue;
    range = {offset, length};
    next->is_content_sent = true;
    merged.splice(merged.end(), blocked_, next);
    std::ranges::copy(next->dependents, std::back_inserter(dependents));
  }
  std::erase_if(dependents, [](Handle dependent) { return dependent->is_content_sent; });
  for (const Handle dependent : dependents) ++dependent->blocker_count;
  write->dependents = std::move(dependents);
  if (merged.empty()) return;

  Buffer data = Buffer::allocate(range.length);
  const auto overlay_data = [&](const Operation& part) {
    std::memcpy(data.data() + (part.range.offset - range.offset), part.data.data(),
                part.data.size());
  };
  overlay_data(*write);
  for (Operation& part : merged) {
    overlay_data(part);
    std::ranges::move(part.completions, std::back_inserter(write->completions));
    --operation_count_;
    // Barriers pass in order, so this one still waits for `write`.
    --part.next_barrier->write_count;
  }
  write->range = range;
  write->data = std::move(data);
  for (auto interval = latest_writes_.lower_bound(range.offset);
       interval != latest_writes_.end() && interval->first < range.get_end(); ++interval) {
    if (interval->second.write->is_content_sent) interval->second.write = write;
  }
}

// Finds a write of exactly `range` whose content can still change and which no later write follows.
std::optional<IoQueue::Handle> IoQueue::find_unsent_write(ByteRange range) {
  const auto found = latest_writes_.find(range.offset);
  if (found == latest_writes_.end() || found->second.end != range.get_end()) return std::nullopt;
  const auto write = found->second.write;
  if (write->kind != pb::IoRequest::WRITE || write->range != range || write->is_content_sent) {
    return std::nullopt;
  }
  return write;
}

// Finds the first interval that ends after `offset`.
IoQueue::IntervalMap::iterator IoQueue::find_first_interval_after(std::uint64_t offset) {
  const auto next = latest_writes_.upper_bound(offset);
  if (next == latest_writes_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->second.end > offset ? previous : next;
}

bool IoQueue::can_start_in_window(std::size_t index, bool may_write) const {
  const Window& window = windows_[index];
  return (index != kWrites || may_write) && !window.ready.empty() &&
         window.request_count < window.max_request_count &&
         window.payload_size + window.ready.front().get_payload_size() <= window.max_payload_size;
}

bool IoQueue::can_start_next(bool may_write) const {
  for (std::size_t index = 0; index < kWindowCount; ++index) {
    if (can_start_in_window(index, may_write)) return true;
  }
  return false;
}

std::uint64_t IoQueue::get_next_payload_size(bool may_write) const {
  for (std::size_t turn = 0; turn < kWindowCount; ++turn) {
    const std::size_t index = (next_window_index_ + turn) % kWindowCount;
    if (can_start_in_window(index, may_write))
      return windows_[index].ready.front().get_payload_size();
  }
  return 0;
}

std::uint64_t IoQueue::get_in_flight_payload_size() const {
  std::uint64_t size = 0;
  for (const Window& window : windows_) size += window.payload_size;
  return size;
}

std::optional<IoQueue::Request> IoQueue::start_next(std::uint64_t request_id, bool may_write) {
  for (std::size_t turn = 0; turn < kWindowCount; ++turn) {
    const std::size_t index = (next_window_index_ + turn) % kWindowCount;
    if (!can_start_in_window(index, may_write)) continue;
    Window& window = windows_[index];
    const auto operation = window.ready.begin();
    operation->apply_patches();
    if (operation->can_merge() && !operation->dependents.empty()) {
      merge_dependents(operation,
                       std::min(kMaxIoSize, window.max_payload_size - window.payload_size));
    }
    next_window_index_ = index + 1;
    ++window.request_count;
    window.payload_size += operation->get_payload_size();
    operation->request_id = request_id;
    in_flight_.splice(in_flight_.end(), window.ready, operation);
    in_flight_by_id_.emplace(request_id, operation);

    if (operation->needs_base_read()) {
      return Request{.kind = pb::IoRequest::READ, .range = operation->range, .is_base_read = true};
    }
    const bool was_sent = std::exchange(operation->is_content_sent, true);
    if (!was_sent && operation->window_index == kWrites) ++sent_write_count_;
    return Request{.kind = operation->kind,
                   .range = operation->range,
                   .payload = cipher_.encrypt_blocks(operation->range.offset, operation->data),
                   .is_base_read = operation->is_claim,
                   .is_probe = operation->is_probe};
  }
  return std::nullopt;
}

bool IoQueue::handle_reply(std::uint64_t request_id, const pb::IoReply& reply,
                           const Buffer& payload) {
  const auto found = in_flight_by_id_.find(request_id);
  if (found == in_flight_by_id_.end()) return true;
  const auto operation = found->second;
  const Status status = reply.has_error() ? to_status(reply.error()) : Status();
  Buffer data;
  if (status.ok()) {
    if (operation->kind == pb::IoRequest::READ || operation->needs_base_read()) {
      if (payload.size() != operation->range.length) return false;
      data = cipher_.decrypt_blocks(operation->range.offset, payload);
    }
    const bool is_block_status = operation->kind == pb::IoRequest::BLOCK_STATUS;
    if (is_block_status && reply.described_length() < kBlockSize) return false;
  }
  in_flight_by_id_.erase(found);
  release_window(*operation);

  if (status.ok() && operation->needs_base_read()) {
    operation->data = std::move(data);
    operation->has_base_data = true;
    operation->request_id = 0;
    OperationList& ready = windows_[kWrites].ready;
    ready.splice(ready.begin(), in_flight_, operation);
    return true;
  }
  if (operation->window_index == kWrites) {
    release_blocks(operation);
    --operation->next_barrier->write_count;
    if (operation->is_content_sent) {
      --sent_write_count_;
      ++answered_write_count_;
    }
  }
  auto completions = std::move(operation->completions);
  in_flight_.erase(operation);
  --operation_count_;
  for (Completion& completion : completions) completion(status, reply, data);
  pass_barriers();
  return true;
}

void IoQueue::suspend_write(std::uint64_t request_id) {
  const auto found = in_flight_by_id_.find(request_id);
  if (found == in_flight_by_id_.end()) return;
  release_window(*found->second);
  found->second->is_suspended = true;
}

void IoQueue::requeue_request(std::uint64_t request_id) {
  const auto found = in_flight_by_id_.find(request_id);
  if (found == in_flight_by_id_.end()) return;
  requeue_operation(found->second);
  in_flight_by_id_.erase(found);
}

void IoQueue::release_window(Operation& operation) {
  if (std::exchange(operation.is_suspended, false)) return;
  Window& window = windows_[operation.window_index];
  --window.request_count;
  window.payload_size -= operation.get_payload_size();
}

void IoQueue::release_blocks(Handle write) {
  auto interval = latest_writes_.lower_bound(write->range.offset);
  while (interval != latest_writes_.end() && interval->first < write->range.get_end()) {
    interval =
        interval->second.write == write ? latest_writes_.erase(interval) : std::next(interval);
  }
  OperationList& ready = windows_[kWrites].ready;
  for (const Handle dependent : write->dependents) {
    if (--dependent->blocker_count == 0) ready.splice(ready.end(), blocked_, dependent);
  }
}

void IoQueue::requeue_operation(Handle operation) {
  release_window(*operation);
  operation->request_id = 0;
  OperationList& ready = windows_[operation->window_index].ready;
  ready.splice(ready.begin(), in_flight_, operation);
}

void IoQueue::requeue_in_flight() {
  while (!in_flight_.empty()) requeue_operation(std::prev(in_flight_.end()));
  in_flight_by_id_.clear();
  for (Operation& write : windows_[kWrites].ready) {
    if (std::exchange(write.has_base_data, false)) write.data = {};
  }
}

void IoQueue::withdraw_writes() {
  BULKHEAD_CHECK(windows_[kWrites].request_count == 0);
  withdrawn_writes_.splice(withdrawn_writes_.end(), windows_[kWrites].ready);
  withdrawn_writes_.splice(withdrawn_writes_.end(), blocked_);
  latest_writes_.clear();
  sent_write_count_ = 0;
  for (Barrier& barrier : barriers_) barrier.write_count = 0;
}

void IoQueue::fail_withdrawn_writes(bool is_repeatable) {
  const Status status = mark_repeatable(
      absl::AbortedError("another host of a live migration has the write access"), is_repeatable);
  for (Operation& write : std::exchange(withdrawn_writes_, {})) {
    --operation_count_;
    for (Completion& completion : write.completions) {
      completion(status, pb::IoReply::default_instance(), Buffer());
    }
  }
  pass_barriers();
}

void IoQueue::collect_payloads(PayloadWriter& payloads) const {
  for (const OperationList* writes : {&in_flight_, &windows_[kWrites].ready, &blocked_}) {
    for (const Operation& write : *writes) payloads.add_payload(write.data);
  }
}

// Ready writes do not overlap each other, and blocked ones are in the order of their pushes.
void IoQueue::save_writes(pb::SavedSession& saved, PayloadWriter& payloads) {
  requeue_in_flight();
  for (const OperationList* writes : {&windows_[kWrites].ready, &blocked_}) {
    for (const Operation& write : *writes) {
      pb::SavedWrite& entry = *saved.add_writes();
      entry.mutable_request()->set_kind(write.kind);
      entry.mutable_request()->set_offset(write.range.offset);
      entry.mutable_request()->set_length(write.range.length);
      *entry.mutable_data() = payloads.add_payload(write.data);
      entry.set_is_sent(write.is_content_sent);
      for (const Patch& patch : write.patches) {
        pb::SavedWrite::Patch& saved_patch = *entry.add_patches();
        saved_patch.set_offset(patch.offset);
        saved_patch.mutable_data()->assign(patch.data.as_string_view());
      }
    }
  }
  saved.set_has_barrier(has_barrier());
}

void IoQueue::restore_writes(const pb::SavedSession& saved, const PayloadReader& payloads) {
  BULKHEAD_CHECK(is_empty());
  for (const pb::SavedWrite& entry : saved.writes()) {
    const pb::IoRequest& request = entry.request();
    const auto write = add_write(request.kind(), {request.offset(), request.length()});
    write->data = payloads.get_payload(entry.data());
    for (const pb::SavedWrite::Patch& patch : entry.patches()) {
      write->patches.push_back({patch.offset(), Buffer::copy_from(patch.data())});
    }
    write->is_content_sent = entry.is_sent();
    if (entry.is_sent()) ++sent_write_count_;
  }
  if (saved.has_barrier() && has_write()) push_barrier([] {});
}

std::uint64_t get_end_of_writes(const pb::SavedSession& saved) {
  std::uint64_t end = 0;
  for (const pb::SavedWrite& write : saved.writes())
    end = std::max(end, write.request().offset() + write.request().length());
  return end;
}

void IoQueue::add_write_completions(ByteRange range,
                                    absl::FunctionRef<Completion()> make_completion) {
  for (auto interval = find_first_interval_after(range.offset);
       interval != latest_writes_.end() && interval->first < range.get_end(); ++interval) {
    interval->second.write->completions.push_back(make_completion());
  }
}

void IoQueue::fail_all(const Status& status) {
  fail_withdrawn_writes();
  requeue_in_flight();
  OperationList failed;
  for (Window& window : windows_) failed.splice(failed.end(), window.ready);
  failed.splice(failed.end(), blocked_);
  std::list<Barrier> barriers = std::exchange(barriers_, std::list<Barrier>(1));
  barriers.pop_back();
  for (Barrier& barrier : barriers) failed.splice(failed.end(), barrier.reads);
  latest_writes_.clear();
  operation_count_ = sent_write_count_ = 0;
  for (Operation& operation : failed) {
    for (Completion& completion : operation.completions) {
      completion(status, pb::IoReply::default_instance(), Buffer());
    }
  }
  for (Barrier& barrier : barriers) barrier.on_passed();
}

}  // namespace bulkhead

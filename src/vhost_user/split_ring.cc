#include "vhost_user/split_ring.h"

#include <algorithm>
#include <cstring>

namespace bulkhead::vhost_user {
namespace {

// Positions in a ring, in units of 16 bits.
constexpr std::size_t kFlagsPosition = 0;
constexpr std::size_t kIndexPosition = 1;
constexpr std::size_t kEntriesPosition = 2;

struct UsedEntry {
  std::uint32_t head = 0;
  std::uint32_t written_size = 0;
};
constexpr std::size_t kUsedEntryLength = sizeof(UsedEntry) / sizeof(std::uint16_t);
// With the entry's index, it takes the place of the size in an entry that is not an answer yet.
constexpr std::uint32_t kInFlightMark = 0xb17e0000;

template <typename Value>
Value load_shared(Value& value) {
  return std::atomic_ref(value).load(std::memory_order_acquire);
}

// These stores take effect in program order, for the guest and for the next server.
template <typename Value>
void store_shared(Value& target, std::type_identity_t<Value> value) {
  std::atomic_ref(target).store(value, std::memory_order_release);
}

// The result is empty if the array is misaligned or not in one region.
template <typename Value>
std::span<Value> find_array(const GuestMemory& memory, std::uint64_t address, std::size_t count) {
  std::uint8_t* bytes = memory.find_client_range(address, count * sizeof(Value));
  if (bytes == nullptr || reinterpret_cast<std::uintptr_t>(bytes) % alignof(Value) != 0) return {};
  return {reinterpret_cast<Value*>(bytes), count};
}

}  // namespace

Status SplitRing::locate_rings(const QueueAddresses& addresses) {
  if (!std::has_single_bit(size_) || size_ > kMaxQueueSize) {
    return make_error(StatusCode::kInvalidArgument, "its size {} is not a power of 2 up to {}",
                      size_, kMaxQueueSize);
  }
  const bool is_new = descriptors_.empty();
  descriptors_ = find_array<Descriptor>(memory_, addresses.descriptors, size_);
  available_ =
      find_array<std::uint16_t>(memory_, addresses.available, kEntriesPosition + size_ + 1);
  used_ = find_array<std::uint16_t>(memory_, addresses.used,
                                    kEntriesPosition + size_ * kUsedEntryLength + 1);
  if (descriptors_.empty() || available_.empty() || used_.empty()) {
    return absl::InvalidArgumentError("a ring is misaligned or outside the guest's memory");
  }
  used_log_address_.reset();
  if ((addresses.flags & kLogsUsedRingFlag) != 0) used_log_address_ = addresses.used_log;
  if (is_new) recover_requests();
  return {};
}

// Every request that was taken is either answered or in flight, which gives the available index.
// The base that the client states is only a guess after a crash.
void SplitRing::recover_requests() {
  used_index_ = checked_used_index_ = available_index_ = load_shared(used_[kIndexPosition]);
  heads_by_index_.resize(size_);
  indexes_by_head_.resize(size_);
  load_shared(in_flight_.version) != 0 ? recover_from_table() : recover_from_used_ring();
  for (const std::uint16_t head : inherited_heads_) add_in_flight(head);
  std::ranges::reverse(inherited_heads_);
  store_shared(in_flight_.used_index, used_index_);
  store_shared(in_flight_.entry_count, kMaxQueueSize);
  store_shared(in_flight_.version, 1);
  store_shared(used_[kFlagsPosition], 0);
  log_used_ring();  // The previous server may have died before it logged its last answer.
}

void SplitRing::recover_from_table() {
  if (load_shared(in_flight_.used_index) != used_index_) {
    const std::uint16_t head = load_shared(in_flight_.last_answered_head);
    store_shared(in_flight_.entries[head % kMaxQueueSize].is_in_flight, 0);
  }
  std::vector<std::pair<std::uint64_t, std::uint16_t>> inherited;
  for (std::uint32_t head = 0; head < size_; ++head) {
    InFlightTable::Entry& entry = in_flight_.entries[head];
    if (load_shared(entry.is_in_flight) != 0) {
      inherited.emplace_back(load_shared(entry.order_number), head);
    }
  }
  std::ranges::sort(inherited);
  for (const auto& [order_number, head] : inherited) inherited_heads_.push_back(head);
}

void SplitRing::recover_from_used_ring() {
  const std::uint16_t end_index = load_shared(available_[kIndexPosition]);
  for (std::uint16_t index = used_index_; index != end_index && inherited_heads_.size() < size_;
       ++index) {
    std::uint16_t* entry = get_used_entry(index);
    const std::uint16_t head = load_shared(entry[0]);
    const std::uint32_t size = load_shared(entry[2]) | std::uint32_t{load_shared(entry[3])} << 16;
    if (size != (kInFlightMark | index) || head >= size_ ||
        std::ranges::count(inherited_heads_, head) > 0) {
      return;
    }
    inherited_heads_.push_back(head);
  }
}

std::uint16_t* SplitRing::get_used_entry(std::uint16_t index) const {
  return &used_[kEntriesPosition + index % size_ * kUsedEntryLength];
}

void SplitRing::add_in_flight(std::uint16_t head) {
  store_shared(in_flight_.entries[head].order_number, next_order_number_++);
  store_shared(in_flight_.entries[head].is_in_flight, 1);
  list_in_flight(available_index_++, head);
}

// The driver has read the entry's earlier content, or it would have no descriptor for this request.
void SplitRing::list_in_flight(std::uint16_t index, std::uint16_t head) {
  heads_by_index_[index % size_] = head;
  indexes_by_head_[head] = index;
  const UsedEntry entry{head, kInFlightMark | index};
  std::memcpy(get_used_entry(index), &entry, sizeof(entry));
}

bool SplitRing::has_available_request() {
  if (load_shared(available_[kIndexPosition]) != available_index_) return true;
  if (!has_event_index_) return false;
  store_shared(used_.back(), available_index_);
  log_used_ring();
  // The driver either sees that index, or has published its request.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return load_shared(available_[kIndexPosition]) != available_index_;
}

Result<std::optional<DescriptorChain>> SplitRing::take_request(bool takes_new_requests) {
  if (has_inherited_requests()) {
    const std::uint16_t head = inherited_heads_.back();
    inherited_heads_.pop_back();
    return read_chain(memory_, descriptors_, head);
  }
  if (!takes_new_requests || !has_available_request()) return std::nullopt;
  const std::uint16_t end_index = load_shared(available_[kIndexPosition]);
  if (static_cast<std::uint16_t>(end_index - available_index_) > size_ ||
      static_cast<std::uint16_t>(available_index_ - used_index_) >= size_) {
    return make_error(StatusCode::kInvalidArgument,
                      "its available index {} is more than its size {} ahead of its used index {}",
                      end_index, size_, used_index_);
  }
  const std::uint16_t head = load_shared(available_[kEntriesPosition + available_index_ % size_]);
  BULKHEAD_ASSIGN_OR_RETURN(chain, read_chain(memory_, descriptors_, head));
  if (load_shared(in_flight_.entries[head].is_in_flight) != 0) {
    return make_error(StatusCode::kInvalidArgument, "its descriptor {} is in flight already", head);
  }
  add_in_flight(head);
  log_used_ring();
  return std::move(chain);
}

void SplitRing::answer_request(std::uint16_t head, std::uint32_t written_size) {
  list_in_flight(indexes_by_head_[head], heads_by_index_[used_index_ % size_]);
  const UsedEntry entry{head, written_size};
  std::memcpy(get_used_entry(used_index_), &entry, sizeof(entry));
  store_shared(in_flight_.last_answered_head, head);
  store_shared(used_[kIndexPosition], ++used_index_);
  store_shared(in_flight_.entries[head].is_in_flight, 0);
  store_shared(in_flight_.used_index, used_index_);
  log_used_ring();
}

bool SplitRing::check_interrupt() {
  const std::uint16_t previous_index = std::exchange(checked_used_index_, used_index_);
  if (previous_index == used_index_) return false;
  // The driver either sees the answers, or has published that it waits.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_event_index_) {
    return (load_shared(available_[kFlagsPosition]) & kAvailableNoInterrupt) == 0;
  }
  return static_cast<std::uint16_t>(load_shared(available_.back()) - previous_index) <
         static_cast<std::uint16_t>(used_index_ - previous_index);
}

void SplitRing::log_used_ring() {
  if (used_log_address_) memory_.log_write(*used_log_address_, used_.size_bytes());
}

}  // namespace bulkhead::vhost_user

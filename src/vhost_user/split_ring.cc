#include "vhost_user/split_ring.h"

#include <algorithm>

namespace bulkhead::vhost_user {
namespace {

// Positions in a ring, in units of 16 bits.
constexpr std::size_t kFlagsPosition = 0;
constexpr std::size_t kIndexPosition = 1;
constexpr std::size_t kEntriesPosition = 2;

constexpr std::size_t kUsedEntryLength = 4;
// With a head, it takes the place of the first entry's size while that head moves to this entry.
constexpr std::uint32_t kMovingHeadFlag = kMaxWrittenSize + 1;

// The used ring's flags and index, which one store changes together. Drivers test only bit 0 of the
// flags, which stays clear. The others hold a mark, and the length of the list of requests in
// flight if there is no event index to tell its end.
struct UsedHeader {
  alignas(4) std::uint16_t flags;
  std::uint16_t index;
};
constexpr int kListLengthShift = 1;
constexpr std::uint16_t kMarkMask = 0xf000;
constexpr std::uint16_t kLoggingMark = 0xa000;
constexpr std::uint16_t kLostLogMark = 0xd000;
static_assert(((kMaxQueueSize << kListLengthShift) & kMarkMask) == 0);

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
  const std::size_t field_count = kEntriesPosition + (has_event_index_ ? 1 : 0);
  available_ = find_array<std::uint16_t>(memory_, addresses.available, field_count + size_);
  used_ =
      find_array<std::uint16_t>(memory_, addresses.used, field_count + size_ * kUsedEntryLength);
  if (descriptors_.empty() || available_.empty() || used_.empty() ||
      reinterpret_cast<std::uintptr_t>(used_.data()) % alignof(UsedEntry) != 0) {
    return absl::InvalidArgumentError("a ring is misaligned or outside the guest's memory");
  }
  used_log_address_.reset();
  if ((addresses.flags & kLogsUsedRingFlag) != 0) used_log_address_ = addresses.used_log;
  if (is_new) recover_requests();
  store_header();
  log_used_ring();  // The previous server may have died before it logged its last answer.
  return {};
}

// The logging begins before the first page is copied, so its mark always reaches the destination.
// The mark of a server that has started later may be lost with the log. If that server has answered
// a request, the used index here then differs from `base`, which the source has read from its ring.
bool SplitRing::detect_lost_log(GuestMemory& memory, InFlightTable& in_flight,
                                const QueueAddresses& addresses, std::uint16_t base) {
  const std::span shared = find_array<UsedHeader>(memory, addresses.used, 1);
  if (shared.empty()) return false;
  UsedHeader header = load_shared(shared.front());
  const std::uint16_t mark = header.flags & kMarkMask;
  if (mark == kLostLogMark) return true;
  // A table that has been used shows that the guest is still in the memory of the marking server.
  if (load_shared(in_flight.version) != 0 || (mark != kLoggingMark && header.index == base)) {
    return false;
  }
  header.flags = (header.flags & ~kMarkMask) | kLostLogMark;
  store_shared(shared.front(), header);
  return true;
}

void SplitRing::mark_stopped() {
  const auto log_address = std::exchange(used_log_address_, std::nullopt);
  store_header();
  if (log_address) memory_.log_write(*log_address, sizeof(UsedHeader));
}

void SplitRing::store_header() {
  std::uint16_t flags = has_lost_log_ ? kLostLogMark : used_log_address_ ? kLoggingMark : 0;
  if (!has_event_index_) {
    flags |= static_cast<std::uint16_t>(available_index_ - used_index_) << kListLengthShift;
  }
  store_shared(*reinterpret_cast<UsedHeader*>(used_.data()), {flags, used_index_});
}

void SplitRing::store_list_end() {
  has_event_index_ ? store_shared(used_.back(), available_index_) : store_header();
}

std::uint16_t SplitRing::load_list_length() const {
  if (has_event_index_) return load_shared(used_.back()) - used_index_;
  return (load_shared(used_[kFlagsPosition]) & ~kMarkMask) >> kListLengthShift;
}

// Every request that was taken is either answered or in flight, which gives the available index.
// The base that the client states is only a guess after a crash.
void SplitRing::recover_requests() {
  used_index_ = checked_used_index_ = available_index_ = load_shared(used_[kIndexPosition]);
  has_lost_log_ = (load_shared(used_[kFlagsPosition]) & kMarkMask) == kLostLogMark;
  heads_by_index_.resize(size_);
  indexes_by_head_.resize(size_);
  const HeadSet listed = read_used_ring();
  const HeadSet heads = load_shared(in_flight_.version) != 0 ? read_table() : listed;
  // The list keeps its order, so that writing it again changes nothing.
  std::erase_if(inherited_heads_, [&](std::uint16_t head) { return !heads[head]; });
  for (std::uint32_t head = 0; head < size_; ++head) {
    if (heads[head] && !listed[head]) inherited_heads_.push_back(head);
  }
  for (const std::uint16_t head : inherited_heads_) add_in_flight(head);
  store_list_end();
  store_shared(in_flight_.used_index, used_index_);
  store_shared(in_flight_.entry_count, kMaxQueueSize);
  store_shared(in_flight_.version, 1);
}

SplitRing::HeadSet SplitRing::read_table() {
  if (load_shared(in_flight_.used_index) != used_index_) {
    const std::uint16_t head = load_shared(in_flight_.last_answered_head);
    store_shared(in_flight_.entries[head % kMaxQueueSize].is_in_flight, 0);
  }
  HeadSet heads;
  for (std::uint32_t head = 0; head < size_; ++head) {
    heads[head] = load_shared(in_flight_.entries[head].is_in_flight) != 0;
  }
  return heads;
}

// Also adds them to `inherited_heads_`.
SplitRing::HeadSet SplitRing::read_used_ring() {
  const std::uint16_t taken_count = load_list_length();
  const std::uint16_t published_count = load_shared(available_[kIndexPosition]) - used_index_;
  HeadSet heads;
  if (taken_count == 0 || taken_count > published_count || taken_count > size_) return heads;
  const auto add_head = [&](std::uint32_t head) {
    if (head >= size_ || heads[head]) return;
    heads.set(head);
    inherited_heads_.push_back(head);
  };
  for (std::uint16_t offset = 0; offset < taken_count; ++offset) {
    add_head(load_shared(get_used_entry(used_index_ + offset).head));
  }
  // Without the flag, the result is not a head.
  add_head(load_shared(get_used_entry(used_index_).written_size) ^ kMovingHeadFlag);
  return heads;
}

SplitRing::UsedEntry& SplitRing::get_used_entry(std::uint16_t index) const {
  return reinterpret_cast<UsedEntry*>(&used_[kEntriesPosition])[index % size_];
}

// The driver has read the entry's earlier content, or it would have no descriptor for this request.
void SplitRing::add_in_flight(std::uint16_t head) {
  store_shared(in_flight_.entries[head].is_in_flight, 1);
  list_in_flight(available_index_++, head);
}

void SplitRing::list_in_flight(std::uint16_t index, std::uint16_t head) {
  heads_by_index_[index % size_] = head;
  indexes_by_head_[head] = index;
  store_shared(get_used_entry(index).head, head);
}

bool SplitRing::has_available_request() {
  if (load_shared(available_[kIndexPosition]) != available_index_) return true;
  if (!has_event_index_) return false;
  // The driver either sees the event index, or has published its request.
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
  store_list_end();
  log_used_ring();
  return std::move(chain);
}

void SplitRing::answer_request(std::uint16_t head, std::uint32_t written_size) {
  UsedEntry& first = get_used_entry(used_index_);
  store_shared(first.written_size, kMovingHeadFlag | head);
  list_in_flight(indexes_by_head_[head], heads_by_index_[used_index_ % size_]);
  store_shared(first.head, head);
  store_shared(first.written_size, written_size);
  store_shared(in_flight_.last_answered_head, head);
  ++used_index_;
  store_header();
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

#include "front_end/request_memory.h"

#include <algorithm>

#include "common/check.h"

namespace bulkhead {
namespace {

std::uint64_t get_borrowed_size(std::uint64_t used_size) {
  return used_size - std::min(used_size, MemoryAccount::kGuaranteedSize);
}

}  // namespace

void MemoryReservation::shrink_to(std::uint64_t size) {
  if (size >= size_) return;
  account_->release(std::exchange(size_, size) - size);
}

MemoryReservation MemoryReservation::split_off(std::uint64_t size) {
  BULKHEAD_CHECK(size <= size_, "size={} reserved={}", size, size_);
  size_ -= size;
  return {*account_, size};
}

void MemoryPool::schedule_grants() {
  if (waiting_accounts_.empty() || timer_.is_pending()) return;
  timer_.start(Duration::zero(), [this] {
    for (MemoryAccount* account : std::vector(waiting_accounts_)) account->grant_to_waiters();
    std::erase_if(waiting_accounts_, [](MemoryAccount* account) {
      account->is_listed_ = !account->waits_.empty();
      return !account->is_listed_;
    });
  });
}

std::optional<MemoryReservation> MemoryAccount::reserve(std::uint64_t size, Waiter& waiter) {
  if (waits_.empty() ? can_grant(size)
                     : fits_guarantee(size) && find_small_wait() == waits_.end()) {
    return grant(size);
  }
  waits_.push_back({size, &waiter});
  if (!std::exchange(is_listed_, true)) pool_.waiting_accounts_.push_back(this);
  return std::nullopt;
}

void MemoryAccount::cancel_wait(const Waiter& waiter) {
  const auto is_cancelled = [&](const Wait& wait) { return wait.waiter == &waiter; };
  if (waits_.remove_if(is_cancelled) > 0) pool_.schedule_grants();
}

// Stalled volumes keep what they have borrowed. Half of the pool is therefore only for an account's
// first request, which lets the other volumes complete large requests one at a time.
bool MemoryAccount::can_grant(std::uint64_t size) const {
  if (fits_guarantee(size)) return true;
  const std::uint64_t total_size = used_size_ + size;
  const std::uint64_t pool_size =
      pool_.used_size_ + get_borrowed_size(total_size) - get_borrowed_size(used_size_);
  return total_size <= max_size_ &&
         pool_size <= (used_size_ == 0 ? MemoryPool::kCapacity : MemoryPool::kCapacity / 2);
}

MemoryReservation MemoryAccount::grant(std::uint64_t size) {
  set_used_size(used_size_ + size);
  return {*this, size};
}

void MemoryAccount::release(std::uint64_t size) {
  set_used_size(used_size_ - size);
  pool_.schedule_grants();
}

std::list<MemoryAccount::Wait>::iterator MemoryAccount::find_small_wait() {
  return std::ranges::find_if(waits_,
                              [](const Wait& wait) { return wait.size <= kGuaranteedSize; });
}

void MemoryAccount::grant_to_waiters() {
  while (!waits_.empty()) {
    auto next = waits_.begin();
    if (!can_grant(next->size)) {
      next = find_small_wait();
      if (next == waits_.end() || !fits_guarantee(next->size)) return;
    }
    const Wait wait = *next;
    waits_.erase(next);
    wait.waiter->handle_reservation(grant(wait.size));
  }
}

void MemoryAccount::set_used_size(std::uint64_t size) {
  pool_.used_size_ -= get_borrowed_size(std::exchange(used_size_, size));
  pool_.used_size_ += get_borrowed_size(size);
}

}  // namespace bulkhead

#pragma once

#include <list>
#include <optional>
#include <vector>

#include "common/types.h"
#include "io/runtime.h"

namespace bulkhead {

class MemoryAccount;

// Bytes that an account has granted. They return to it with the reservation's destruction.
class MemoryReservation {
 public:
  MemoryReservation(MemoryReservation&& other) noexcept
      : account_(other.account_), size_(std::exchange(other.size_, 0)) {}
  ~MemoryReservation() { shrink_to(0); }

  void shrink_to(std::uint64_t size);
  // Moves `size` of the bytes into a new reservation.
  MemoryReservation split_off(std::uint64_t size);
  // `other` must be of the same account.
  void merge(MemoryReservation other) { size_ += std::exchange(other.size_, 0); }

 private:
  friend class MemoryAccount;
  MemoryReservation(MemoryAccount& account, std::uint64_t size) : account_(&account), size_(size) {}

  MemoryAccount* account_;
  std::uint64_t size_;
};

// The memory that the accounts of one thread use beyond their guaranteed sizes. It must outlive
// them.
class MemoryPool {
 public:
  static constexpr std::uint64_t kCapacity = 512 * kMiB;

  explicit MemoryPool(Runtime& runtime) : timer_(runtime) {}

  [[nodiscard]] std::uint64_t get_used_size() const { return used_size_; }

 private:
  friend class MemoryAccount;
  void schedule_grants();

  std::uint64_t used_size_ = 0;
  std::vector<MemoryAccount*> waiting_accounts_;
  Timer timer_;
};

// Bounds the memory of one volume's reads, or of its writes. It must outlive its reservations.
class MemoryAccount {
 public:
  // Available whatever the other accounts hold.
  static constexpr std::uint64_t kGuaranteedSize = 4 * kMiB;
  // Enough for two connections at their limits, so that one cannot stop the others.
  static constexpr std::uint64_t kMaxSize = 136 * kMiB;

  class Waiter {
   public:
    // Runs from the event loop. It must not destroy an account.
    virtual void handle_reservation(MemoryReservation reservation) = 0;

   protected:
    ~Waiter() = default;
  };

  explicit MemoryAccount(MemoryPool& pool) : pool_(pool) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { std::erase(pool_.waiting_accounts_, this); }

  // If the result is empty, `waiter` receives the reservation later, in the order of the calls.
  // Within kGuaranteedSize, a request passes those that exceed it, which may wait for other
  // accounts.
  std::optional<MemoryReservation> reserve(std::uint64_t size, Waiter& waiter);
  void cancel_wait(const Waiter& waiter);
  // Ignores the limits, for memory that is in use already.
  MemoryReservation grant(std::uint64_t size);
  // Lowers the limit from kMaxSize.
  void set_max_size(std::uint64_t size) { max_size_ = size; }

  [[nodiscard]] std::uint64_t get_used_size() const { return used_size_; }

 private:
  friend class MemoryPool;
  friend class MemoryReservation;

  struct Wait {
    std::uint64_t size = 0;
    Waiter* waiter = nullptr;
  };

  [[nodiscard]] bool can_grant(std::uint64_t size) const;
  [[nodiscard]] bool fits_guarantee(std::uint64_t size) const {
    return used_size_ + size <= kGuaranteedSize;
  }
  // The first wait for at most kGuaranteedSize.
  std::list<Wait>::iterator find_small_wait();
  void release(std::uint64_t size);
  void grant_to_waiters();
  void set_used_size(std::uint64_t size);

  MemoryPool& pool_;
  std::uint64_t max_size_ = kMaxSize;
  std::uint64_t used_size_ = 0;
  std::list<Wait> waits_;
  bool is_listed_ = false;  // In the pool's waiting_accounts_.
};

}  // namespace bulkhead

#pragma once

#include <array>
#include <deque>
#include <vector>

#include "common/callback_scope.h"
#include "io/etcd.h"
#include "io/runtime.h"
#include "protocol/backoff.h"

namespace bulkhead {

// Group-commits a leader's writes. A write either commits exactly once or the term ends.
//
// Each transaction in flight occupies a slot, and advances the slot's key by compare-and-swap. One
// whose outcome is unknown is resent until the key shows that it committed. From then on no delayed
// duplicate can commit, so it cannot overwrite a later write. The transaction also records its
// changes for VolumeFollower.
class RecordWriter {
 public:
  // A priority has its own queue and slots, so it never waits for a lower one.
  enum class Priority { kReconfiguration, kRequest, kBulk };
  static constexpr std::size_t kBatchSize = Etcd::kMaxOperationCount - 2;

  // `on_fenced` reports that the term has ended. It must not destroy the writer.
  RecordWriter(Runtime& runtime, Etcd& etcd, Etcd::Condition fence, Callback on_fenced);

  // Call before the first write, with each entry under kWriteSlotPrefix.
  void load_slot(const Etcd::Entry& entry);
  // Writes are not ordered: wait for `on_committed` before writing the same key again.
  void write(Priority priority, Etcd::Operation operation, Callback on_committed);
  [[nodiscard]] std::size_t get_queue_size(Priority priority) const {
    return queues_.at(static_cast<std::size_t>(priority)).size();
  }

  // Each used slot's key as of the last transaction whose callbacks have run.
  [[nodiscard]] std::vector<Etcd::Entry> list_slots() const;

 private:
  struct Write {
    Etcd::Operation operation;
    Callback on_committed;
  };
  struct Slot {
    Slot(Runtime& runtime, Priority slot_priority, std::string slot_key);
    Priority priority;
    std::string key;
    // The revision and value of `key` after the last committed transaction.
    std::int64_t mod_revision = 0;
    std::string transaction_id;
    // Both empty while the slot is free. The transaction's first operation writes `key`.
    Etcd::Transaction transaction;
    std::vector<Callback> callbacks;
    Backoff backoff;
    Timer retry_timer;
  };

  std::deque<Write>& get_queue(Priority priority);
  void schedule_flush();
  static bool has_full_batch(const std::deque<Write>& queue);
  void flush();
  void fill_slot(Slot& slot);
  void send_transaction(Slot& slot);
  void read_outcome(Slot& slot);
  void retry_transaction(Slot& slot, const Status& failure);
  void complete_transaction(Slot& slot, std::int64_t revision);

  Runtime& runtime_;
  Etcd& etcd_;
  const Etcd::Condition fence_;
  Callback on_fenced_;
  std::array<std::deque<Write>, 3> queues_;
  std::deque<Slot> slots_;
  std::uint64_t transaction_count_ = 0;
  Time next_warning_at_ = Time::min();
  Timer flush_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead

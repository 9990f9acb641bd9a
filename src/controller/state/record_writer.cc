#include "controller/state/record_writer.h"

#include <spdlog/spdlog.h>

#include "controller/state/etcd_keys.h"
#include "protocol/controller_record.pb.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using Priority = RecordWriter::Priority;

constexpr Duration kTransactionTimeout = 2s;
// A transaction has its values twice, and etcd accepts 1.5 MiB.
constexpr std::size_t kMaxTransactionBytes = 256 * kKiB;
// A priority's other slots take only full batches.
constexpr std::size_t kPartialBatchSlotCount = 2;
// More would not commit faster, and leadership checks wait behind them in etcd.
constexpr std::pair<Priority, int> kSlotCounts[] = {
    {Priority::kReconfiguration, 6}, {Priority::kRequest, 3}, {Priority::kBulk, 3}};

}  // namespace

RecordWriter::Slot::Slot(Runtime& runtime, Priority slot_priority, std::string slot_key)
    : priority(slot_priority),
      key(std::move(slot_key)),
      backoff(20ms, 500ms),
      retry_timer(runtime) {}

RecordWriter::RecordWriter(Runtime& runtime, Etcd& etcd, Etcd::Condition fence, Callback on_fenced)
    : runtime_(runtime),
      etcd_(etcd),
      fence_(std::move(fence)),
      on_fenced_(std::move(on_fenced)),
      flush_timer_(runtime) {
  for (const auto& [priority, count] : kSlotCounts) {
    for (int index = 0; index < count; ++index) {
      slots_.emplace_back(runtime, priority, fmt::format("{}{}", kWriteSlotPrefix, slots_.size()));
    }
  }
}

void RecordWriter::load_slot(const Etcd::Entry& entry) {
  for (Slot& slot : slots_) {
    if (slot.key != entry.key) continue;
    slot.mod_revision = entry.mod_revision;
    slot.transaction_id = entry.value;
  }
}

void RecordWriter::write(Priority priority, Etcd::Operation operation, Callback on_committed) {
  get_queue(priority).push_back({std::move(operation), std::move(on_committed)});
  schedule_flush();
}

std::vector<Etcd::Entry> RecordWriter::list_slots() const {
  std::vector<Etcd::Entry> entries;
  for (const Slot& slot : slots_) {
    if (slot.mod_revision != 0)
      entries.push_back({slot.key, slot.transaction_id, slot.mod_revision});
  }
  return entries;
}

std::deque<RecordWriter::Write>& RecordWriter::get_queue(Priority priority) {
  return queues_.at(static_cast<std::size_t>(priority));
}

void RecordWriter::schedule_flush() {
  if (!flush_timer_.is_pending()) flush_timer_.start(Duration::zero(), [this] { flush(); });
}

bool RecordWriter::has_full_batch(const std::deque<Write>& queue) {
  if (queue.size() >= kBatchSize) return true;
  std::size_t size = 0;
  for (const Write& write : queue) size += write.operation.value.size();
  return size >= kMaxTransactionBytes / 2;
}

void RecordWriter::flush() {
  for (const auto& [priority, count] : kSlotCounts) {
    const std::deque<Write>& queue = get_queue(priority);
    std::size_t slot_index = 0;
    for (Slot& slot : slots_) {
      if (slot.priority != priority) continue;
      if (slot_index++ < kPartialBatchSlotCount ? queue.empty() : !has_full_batch(queue)) break;
      if (slot.callbacks.empty()) fill_slot(slot);
    }
  }
}

void RecordWriter::fill_slot(Slot& slot) {
  slot.transaction.conditions = {fence_, {slot.key, slot.mod_revision}};
  slot.transaction.operations = {
      {slot.key, fmt::format("{}/{}", fence_.key, ++transaction_count_)}};
  pb::ChangeBatch batch;
  batch.set_previous_revision(slot.mod_revision);
  batch.set_previous_transaction_id(slot.transaction_id);
  std::deque<Write>& queue = get_queue(slot.priority);
  for (std::size_t size = 0;
       !queue.empty() && slot.callbacks.size() < kBatchSize && size < kMaxTransactionBytes;
       queue.pop_front()) {
    Etcd::Operation& operation = queue.front().operation;
    size += operation.value.size();
    if (operation.key.starts_with(kVolumePrefix) || operation.key.starts_with(kDeferredPrefix)) {
      pb::EtcdEntry& change = *batch.add_changes();
      change.set_key(operation.key);
      change.set_value(operation.value);
    }
    slot.transaction.operations.push_back(std::move(operation));
    slot.callbacks.push_back(std::move(queue.front().on_committed));
  }
  slot.transaction.operations.push_back({get_changes_key(slot.key), batch.SerializeAsString()});
  send_transaction(slot);
}

void RecordWriter::send_transaction(Slot& slot) {
  etcd_.commit(slot.transaction, kTransactionTimeout,
               scope_.wrap([this, &slot](const Result<Etcd::TransactionReply>& reply) {
                 if (!reply.ok()) return retry_transaction(slot, reply.status());
                 if (!reply->succeeded) return read_outcome(slot);
                 complete_transaction(slot, reply->revision);
               }));
}

// A condition failed: either an earlier attempt committed, or the fence no longer holds.
void RecordWriter::read_outcome(Slot& slot) {
  etcd_.read_range({.start_key = slot.key}, kTransactionTimeout,
                   scope_.wrap([this, &slot](const Result<Etcd::RangeReply>& reply) {
                     if (!reply.ok()) return retry_transaction(slot, reply.status());
                     if (reply->entries.empty() ||
                         reply->entries[0].value != slot.transaction.operations[0].value) {
                       return on_fenced_();
                     }
                     complete_transaction(slot, reply->entries[0].mod_revision);
                   }));
}

void RecordWriter::retry_transaction(Slot& slot, const Status& failure) {
  if (const Time now = runtime_.get_time(); now >= next_warning_at_) {
    spdlog::warn("retrying an etcd transaction: {}", get_message(failure));
    next_warning_at_ = now + 5s;
  }
  slot.retry_timer.start(slot.backoff.draw_delay(runtime_),
                         [this, &slot] { send_transaction(slot); });
}

void RecordWriter::complete_transaction(Slot& slot, std::int64_t revision) {
  slot.mod_revision = revision;
  slot.transaction_id = std::move(slot.transaction.operations[0].value);
  slot.transaction = {};
  slot.backoff.reset();
  for (Callback& callback : std::exchange(slot.callbacks, {})) {
    if (callback) callback();
  }
  schedule_flush();
}

}  // namespace bulkhead

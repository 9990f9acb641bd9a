#include "controller/state/deferred_writer.h"

#include "controller/state/completion_counter.h"
#include "controller/state/etcd_keys.h"

namespace bulkhead {
namespace {

using Priority = RecordWriter::Priority;

constexpr std::size_t kMaxBatchBytes = 128 * kKiB;
// The rewrites would slow the rest of the storm.
constexpr Duration kRewriteDelay = std::chrono::seconds(5);

}  // namespace

DeferredWriter::DeferredWriter(Runtime& runtime, ZoneState& zone, Handlers handlers)
    : runtime_(runtime),
      zone_(zone),
      handlers_(std::move(handlers)),
      delivery_timer_(runtime),
      commit_timer_(runtime),
      rewrite_timer_(runtime) {
  schedule_rewrites();
}

void DeferredWriter::write(const pb::VolumeRecord& record) {
  record.SerializeToString(batch_.add_records());
  batch_bytes_ += record.GetCachedSize();
  batch_ids_.emplace_back(record.volume_id());
  if (batch_bytes_ >= kMaxBatchBytes) return commit_batch();
  if (!commit_timer_.is_pending())
    commit_timer_.start(Duration::zero(), [this] { commit_batch(); });
}

void DeferredWriter::commit_batch() {
  commit_timer_.stop();
  batch_bytes_ = 0;
  const std::string key = fmt::format("{}{:016x}", kDeferredPrefix, runtime_.get_random());
  zone_.writer.write(Priority::kReconfiguration, {key, batch_.SerializeAsString()},
                     [this, key, ids = std::exchange(batch_ids_, {})] {
                       zone_.deferred_batches.push_back({key, ids});
                       schedule_rewrites();
                       committed_ids_.insert(committed_ids_.end(), ids.begin(), ids.end());
                       if (!delivery_timer_.is_pending()) deliver_committed_ids();
                     });
  batch_.Clear();
}

void DeferredWriter::deliver_committed_ids() {
  if (committed_ids_.empty()) return;
  // Not a zero delay, which would run before the loop polls its sockets.
  delivery_timer_.start(Duration(1), [this] { deliver_committed_ids(); });
  const auto end =
      committed_ids_.begin() + std::min<std::ptrdiff_t>(std::ssize(committed_ids_), kMaxIdsPerTurn);
  const std::vector<VolumeId> ids(committed_ids_.begin(), end);
  committed_ids_.erase(committed_ids_.begin(), end);
  handlers_.on_committed(ids);
}

void DeferredWriter::schedule_rewrites() {
  if (zone_.deferred_batches.empty() || std::exchange(is_rewriting_, true)) return;
  rewrite_timer_.start(kRewriteDelay, [this] { rewrite_next_records(); });
}

// One transaction at a time, because a volume cannot fail over while its key is being written.
void DeferredWriter::rewrite_next_records() {
  is_rewriting_ = !zone_.deferred_batches.empty();
  if (!is_rewriting_) return;
  auto& [key, ids] = zone_.deferred_batches.front();
  CompletionCounter counter(
      [this] { rewrite_timer_.start(Duration::zero(), [this] { rewrite_next_records(); }); });
  if (ids.empty()) {
    zone_.writer.write(Priority::kBulk, {.key = key, .is_delete = true}, counter.add_callback());
    zone_.deferred_batches.pop_front();
  } else {
    for (std::size_t count = 0; count < RecordWriter::kBatchSize && !ids.empty(); ++count) {
      handlers_.rewrite_record(ids.back(), counter.add_callback());
      ids.pop_back();
    }
  }
  counter.finish();
}

}  // namespace bulkhead

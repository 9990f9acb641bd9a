#include "recovery/scrubber.h"

namespace bulkhead {
namespace {

// Bounds memory when a disk is badly damaged and its peers are away. The next pass finds the rest.
constexpr std::size_t kMaxPendingRepairCount = 4096;

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Store& store, ReplicaTable& replicas, Repairer& repairer,
                   Options options)
    : store_(store), replicas_(replicas), repairer_(repairer), options_(options), timer_(runtime) {
  // Servers that start together must not scrub together.
  schedule_read(draw_jitter(runtime, options_.interval));
}

void Scrubber::schedule_read(Duration delay) {
  timer_.start(delay, [this] { read_next_chunk(); });
}

void Scrubber::read_next_chunk() {
  auto& replicas = replicas_.get_replicas();
  for (auto entry = replicas.lower_bound(next_volume_id_); entry != replicas.end(); ++entry) {
    const Replica& replica = entry->second;
    if (std::exchange(next_volume_id_, replica.get_id()) != replica.get_id()) next_index_ = 0;
    const auto chunks = store_.list_chunks(replica.get_id(), next_index_, 1);
    if (chunks.empty() || !replica.is_intact()) continue;
    next_index_ = chunks.front().index + 1;
    const std::uint64_t offset = chunks.front().index * kChunkSize;
    store_.read(replica.get_id(),
                {offset, std::min(kChunkSize, replica.get_stored().size - offset)},
                [this, id = replica.get_id(),
                 instance = replica.get_instance()](const ReadResult& content) {
                  Replica* scrubbed = replicas_.find_replica(id);
                  if (scrubbed != nullptr && scrubbed->get_instance() == instance &&
                      repairer_.get_pending_count() < kMaxPendingRepairCount) {
                    repairer_.repair_blocks(*scrubbed, content.bad_blocks, nullptr);
                  }
                  schedule_read(from_seconds(static_cast<double>(kChunkSize) /
                                             static_cast<double>(options_.bytes_per_second)));
                });
    return;
  }
  next_volume_id_ = PairId();
  next_index_ = 0;
  schedule_read(options_.interval);
}

}  // namespace bulkhead

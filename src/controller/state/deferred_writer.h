#pragma once

#include <vector>

#include "controller/state/zone_state.h"

namespace bulkhead {

// Commits a storm's changes to existing volumes as a few keys under kDeferredPrefix, because etcd's
// cost is per key (journal/controller-scale.md). A volume's record is the highest version in its
// own key and in those. Later the volumes' own keys are rewritten, and the batches deleted.
class DeferredWriter {
 public:
  // Writes the volume's current record to its own key, and calls back.
  using Rewriter = absl::AnyInvocable<void(VolumeId, Callback)>;

  // Takes over the batches that earlier leaders left in `zone`.
  DeferredWriter(Runtime& runtime, ZoneState& zone, Rewriter rewrite_record);

  void write(VolumeId id, std::string record, Callback on_committed);

 private:
  void commit_batch();
  void schedule_rewrites();
  void rewrite_next_records();

  Runtime& runtime_;
  ZoneState& zone_;
  Rewriter rewrite_record_;
  pb::DeferredBatch batch_;
  std::vector<VolumeId> batch_ids_;
  std::vector<Callback> batch_callbacks_;
  std::size_t batch_bytes_ = 0;
  bool is_rewriting_ = false;
  Timer commit_timer_;
  Timer rewrite_timer_;
};

}  // namespace bulkhead

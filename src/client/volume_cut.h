#pragma once

#include <functional>
#include <memory>

#include "client/group_cut_table.h"
#include "io/runtime.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

// The snapshot that the writes to one volume name, in all of its pairs. See IoRequest.snapshot_id.
class VolumeCut {
 public:
  struct Handlers {
    std::function<bool()> is_writer;  // Whether this client has written to the volume.
    std::function<void()> push_markers;
  };

  VolumeCut(Runtime& runtime, Handlers handlers)
      : runtime_(runtime), handlers_(std::move(handlers)) {}

  // `config` is of any pair of the volume.
  void apply_config(const pb::VolumeConfig& config, GroupCutTable& groups);

  // 0 before the first snapshot. Call it for each request: another thread may have raised it.
  std::uint64_t poll_snapshot_id() {
    if (attempt_ != nullptr && snapshot_id_ != announced_id_) adopt_group_cut();
    return snapshot_id_;
  }
  // For the last result of poll_snapshot_id().
  [[nodiscard]] std::uint64_t get_client_id(std::uint64_t attachment_number) const;

 private:
  void adopt_group_cut();
  void poll_attempt();

  Runtime& runtime_;
  Handlers handlers_;
  std::uint64_t announced_id_ = 0;  // The highest that a config has had.
  std::uint64_t snapshot_id_ = 0;
  std::uint64_t client_id_ = 0;  // Of `snapshot_id_`.
  bool is_group_cut_ = false;    // Likewise.
  // Of `announced_id_`, until its markers are pushed.
  std::shared_ptr<GroupCutTable::Attempt> attempt_;
  Time joined_at_;
  Timer poll_timer_{runtime_};
};

}  // namespace bulkhead

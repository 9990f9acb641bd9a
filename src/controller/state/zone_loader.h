#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/callback_scope.h"
#include "controller/state/zone_state.h"
#include "controller/volumes/volume_follower.h"

namespace bulkhead {

// Fills an empty ZoneState. The reads need no common revision, because earlier leaders are fenced
// and this one has not written yet.
class ZoneLoader {
 public:
  // `on_done` must not destroy the loader.
  ZoneLoader(Etcd& etcd, std::unique_ptr<VolumeFollower> follower, ZoneState& zone,
             absl::AnyInvocable<void(Status)> on_done);

 private:
  using EntryLoader = Status (ZoneLoader::*)(const Etcd::Entry&);

  void read_prefix(const std::string& prefix, EntryLoader load_entry, Callback on_read);
  void check_raft_log(Callback on_checked);
  void mark_restore();
  void store_missing_keys();
  void finish(Status status);
  Status load_controller_entry(const Etcd::Entry& entry);
  void load_rebuild_scope(const std::string& value);
  Status check_identity(const Etcd::Entry& entry);
  Status load_revocation(const Etcd::Entry& entry);
  Status load_deferred_batch(const Etcd::Entry& entry);
  Status load_node(const Etcd::Entry& entry);

  Etcd& etcd_;
  std::unique_ptr<VolumeFollower> follower_;
  ZoneState& zone_;
  absl::AnyInvocable<void(Status)> on_done_;
  std::vector<std::unique_ptr<PrefixReader>> readers_;
  bool has_identity_ = false;
  Etcd::LogPosition log_start_{.raft_index = 0, .revision = 1};  // See kRestoredIndexKey.
  std::optional<std::int64_t> restored_raft_index_;              // Set if the log shows a restore.
  CallbackScope scope_;
};

}  // namespace bulkhead

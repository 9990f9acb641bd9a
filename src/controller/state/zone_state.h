#pragma once

#include <algorithm>

#include "controller/rebuild/hint_table.h"
#include "controller/snapshots/snapshot_table.h"
#include "controller/snapshots/snapshot_usage_table.h"
#include "controller/state/node_table.h"
#include "controller/state/notice_list.h"
#include "controller/state/record_writer.h"
#include "controller/state/revocation_set.h"
#include "controller/state/volume_table.h"
#include "controller/status/activity_table.h"
#include "controller/status/event_log.h"
#include "controller/status/stall_table.h"
#include "protocol/feature_level.h"

namespace bulkhead {

// One leader's copy of the zone's records. No one else writes them during its term.
struct ZoneState {
  ZoneState(Runtime& runtime, Etcd& etcd, Etcd::Condition fence, Callback on_fenced)
      : writer(runtime, etcd, std::move(fence), std::move(on_fenced)),
        nodes(writer),
        revocations(writer),
        notices(runtime),
        stalls(runtime),
        activity(runtime),
        events(runtime, etcd, writer) {}

  // Whether a volume without a record may be on a server that has not reported.
  [[nodiscard]] bool may_lack_volumes() const {
    return is_rebuild_unaccepted || nodes.find_unreported_node() != nullptr ||
           nodes.get_nodes().empty();
  }

  // Whether the node can no longer reveal that etcd was restored without a mark.
  [[nodiscard]] bool has_reported(std::uint64_t node_id) const {
    const NodeState* node = nodes.find(NodeId(node_id));
    return node != nullptr && (node->has_registered || node->record.is_replaced());
  }
  // Until then the record may be outdated, so nothing of the volume is deleted without a call.
  [[nodiscard]] bool have_members_reported(const pb::VolumeRecord& record) const {
    return has_reported(record.primary_node_id()) && has_reported(record.mirror_node_id());
  }
  // Whether a node holds a replica of a volume that has no record.
  [[nodiscard]] bool has_unknown_replica(VolumeId id) const {
    return std::ranges::any_of(nodes.get_nodes(), [id](const auto& entry) {
      return !entry.second.record.is_replaced() && entry.second.unknown_ids.contains(id);
    });
  }

  // Whether the node's replicas serve nobody before a controller has given them their configs. An
  // operator vouches for a disk that was replaced or removed.
  [[nodiscard]] bool has_stopped(NodeId id) const {
    const NodeState* node = nodes.find(id);
    if (node == nullptr) return false;
    const pb::NodeRecord& record = node->record;
    return record.is_replaced() || (!record.is_unreported() && record.exited_incarnation() != 0 &&
                                    record.exited_incarnation() == record.issued_incarnation());
  }

  struct DeferredBatch {
    std::string key;
    std::vector<VolumeId> volume_ids;  // Those whose own keys may be outdated.
  };

  RecordWriter writer;
  NodeTable nodes;
  VolumeTable volumes;
  HintTable hints;
  RevocationSet revocations;
  NoticeList notices;
  StallTable stalls;
  ActivityTable activity;
  EventLog events;
  SnapshotTable snapshots;
  SnapshotUsageTable snapshot_usages{volumes};
  std::string name;
  std::string term_key;  // Unique to this leader's term.
  std::uint64_t operator_call_count = 0;
  pb::ZoneIdentity identity;
  pb::DefaultLayout default_layout;
  pb::ZoneEncryption encryption;
  Duration witness_timeout{};                        // 0 if it is off.
  FeatureLevel feature_level = kNewestFeatureLevel;  // The committed one.
  // What a node must support. It is above `feature_level` while that is being raised.
  FeatureLevel required_feature_level = kNewestFeatureLevel;
  std::deque<DeferredBatch> deferred_batches;
  std::size_t backlog_queue_size = 0;       // See ControllerOptions.
  std::uint64_t max_clones_per_holder = 1;  // Likewise.
  std::int64_t format_revision = 0;         // Of kFormatKey when it was loaded; 0 if it was absent.
  bool needs_rebuild = false;
  bool is_rebuild_resumed = false;  // See kResumedRebuild.
  std::optional<pb::ControlRebuild> rebuild_request;
  bool is_rebuild_unaccepted = false;  // See kUnacceptedKey.
};

}  // namespace bulkhead

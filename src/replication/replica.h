#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/token_bucket.h"
#include "protocol/node_state.pb.h"
#include "replication/error_markers.h"
#include "replication/peer_link.h"
#include "storage/store.h"

namespace bulkhead {

enum class ReplicaRole { kPrimary, kMirror, kCandidate, kRetained };
enum class PairState { kUnpaired, kSyncing, kPaired };

// Told of each write to a replica, just before the store applies it.
class WriteObserver {
 public:
  virtual void observe_write(ByteRange range) = 0;

 protected:
  ~WriteObserver() = default;
};

// What lasts from one sync until the pair breaks.
struct Pairing {
  PairState state = PairState::kUnpaired;
  std::uint64_t id = 0;  // Messages and callbacks of any other pairing are ignored.

  // On the primary only:
  Sequence local_durable_sequence;
  Sequence mirror_durable_sequence;
  Sequence announced_sequence;  // The committed sequence that the mirror has been sent.
  std::uint64_t announced_version = 0;
  bool is_confirmation_pending = false;
  bool has_mirror_light_neighbor = false;
  // One write that the mirror has not acknowledged, sampled to measure its speed.
  Sequence sampled_sequence;
  Time sampled_at;
};

// One volume on one node. ReplicaTable owns it and makes every change to `record`.
struct Replica {
  PairId id;
  // Distinguishes this replica from an earlier or later one of the same volume.
  std::uint64_t instance = 0;
  pb::ReplicaRecord record;
  const StoredReplica* stored = nullptr;
  ReplicaRole role = ReplicaRole::kCandidate;
  // Of the last config that is known to be on disk.
  Epoch durable_epoch;
  std::uint64_t durable_version = 0;
  bool has_controller_config =
      false;  // The controller has sent one since it was created or loaded.

  std::shared_ptr<PeerLink> link;  // To the other member. Null unless this is a member.
  Pairing pairing;
  bool needs_sync = true;
  // It was loaded from a disk that may have forgotten a seal or a detach, so it must not pair yet.
  bool awaits_witness = false;
  bool has_paired = false;       // Since the process started.
  bool has_every_write = false;  // It has been the primary ever since it last paired.
  bool is_peer_unusable = false;
  bool has_peer_markers = false;
  Time unpaired_at;
  Time sync_attempted_at;
  std::optional<Time> degraded_at;

  // Confirmations of the primary's role by the mirror are numbered in the order of their requests.
  std::uint64_t requested_confirmation = 0;
  std::uint64_t received_confirmation = 0;

  // Raising it ends the session, so that the client sends its unacknowledged writes again.
  std::uint64_t session_generation = 0;
  // These outlast a session, so that a client gains nothing by opening another.
  std::uint64_t reading_bytes = 0;  // Of the sessions' reads that the store has not completed.
  TokenBucket operation_bucket;
  TokenBucket byte_bucket;
  Time hot_until;  // See NeighborGuard.
  bool is_in_flush_batch = false;
  bool is_replicating = false;
  std::uint64_t write_count = 0;
  std::vector<WriteObserver*> write_observers;

  [[nodiscard]] const pb::VolumeConfig& get_config() const { return record.config(); }
  [[nodiscard]] Epoch get_epoch() const { return Epoch(get_config().epoch()); }
  [[nodiscard]] bool is_primary() const { return role == ReplicaRole::kPrimary; }
  [[nodiscard]] bool is_member() const { return is_primary() || role == ReplicaRole::kMirror; }
  [[nodiscard]] const pb::Member& get_peer() const {
    return is_primary() ? get_config().mirror() : get_config().primary();
  }
  [[nodiscard]] bool has_peer(NodeId node_id) const {
    return is_member() && get_peer().node_id() == node_id;
  }
  [[nodiscard]] bool is_sealed() const { return record.sealed_epoch() == get_epoch(); }
  [[nodiscard]] bool is_paired() const { return pairing.state == PairState::kPaired; }
  // Whether it is a member that has room for the volume and is not known to have lost writes.
  [[nodiscard]] bool is_intact() const {
    return is_member() && !record.is_stale() && stored->size >= get_config().size_bytes();
  }
  [[nodiscard]] bool can_pair() const { return is_intact() && !is_sealed() && !awaits_witness; }

  // Whether a write of a force-detached client may yet arrive with a rejoin and change what the
  // present client has read.
  [[nodiscard]] bool may_lack_fenced_writes() const {
    return record.settled_attachment_number() < get_config().forced_detach_number();
  }

  [[nodiscard]] bool contains(ByteRange range) const {
    return range.offset % kBlockSize == 0 && range.length % kBlockSize == 0 && range.length > 0 &&
           range.offset <= stored->size && range.length <= stored->size - range.offset;
  }

  // Whether `record.markers` describes the config's retained replica.
  [[nodiscard]] bool has_marker_list() const {
    return get_config().retained_node_id() != 0 &&
           get_config().retained_node_id() == record.markers().removed_member().node_id();
  }
  [[nodiscard]] bool needs_retained_replica() const {
    return has_marker_list() &&
           (!record.markers().chunks().empty() || record.markers().is_incomplete());
  }
  // Whether the retained replica may hold the data of the block at `offset`.
  [[nodiscard]] bool is_block_retained(std::uint64_t offset) const {
    return has_marker_list() && has_marker(record.markers(), offset);
  }

  // The last write to `range` that may be on this replica only, or 0.
  [[nodiscard]] Sequence find_uncommitted_write(ByteRange range) const {
    const auto& writes = stored->uncommitted_writes;
    for (auto write = writes.rbegin(); write != writes.rend(); ++write) {
      if (write->range.overlaps(range)) return write->sequence;
    }
    return Sequence();
  }
};

}  // namespace bulkhead

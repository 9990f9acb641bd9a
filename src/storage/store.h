#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "common/types.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace bulkhead {

// The unit of change tracking and of copying: a replica is a sequence of chunks.
inline constexpr std::uint64_t kChunkSize = 256 * kKiB;
// The version of a chunk whose content corresponds to no known sequence number.
inline constexpr Sequence kUnknownVersion(~Sequence{0});
// The write-ahead log of a large shard.
inline constexpr std::uint64_t kMaxLogSize = 48 * kMiB;

// One bit for each block of chunk `index` that lies in `range`, which overlaps the chunk.
inline std::uint64_t compute_block_mask(std::uint64_t index, ByteRange range) {
  const std::uint64_t start = index * kChunkSize;
  const std::uint64_t first = (std::max(range.offset, start) - start) / kBlockSize;
  const std::uint64_t end = (std::min(range.get_end(), start + kChunkSize) - start) / kBlockSize;
  return ~std::uint64_t{0} >> (kChunkSize / kBlockSize - (end - first)) << first;
}

// Callers keep each replica within these two limits. A manifest then always fits its slot.
// A slot grows with the number of chunks, so a replica of one chunk has the smallest share.
constexpr std::size_t get_uncommitted_write_limit(std::uint64_t replica_size) {
  return replica_size <= kChunkSize ? 128 : 1024;
}
constexpr std::size_t get_replica_metadata_limit(std::uint64_t replica_size) {
  if (replica_size <= kChunkSize) return 5200;
  return replica_size <= 2 * kChunkSize ? 7000 : 8900;
}

// A primary splits longer trims, because a member may apply a whole window of them in one turn.
inline constexpr std::uint64_t kMaxTrimSize = 256 * kMiB;
// For each replica. A deleted snapshot does not count, even while it has clones.
inline constexpr std::size_t kMaxSnapshotCount = 255;
inline constexpr std::size_t kMaxSnapshotMetadataSize = 256;
// The longest chain of clones of clones.
inline constexpr std::size_t kMaxCloneDepth = 16;
// Names the snapshot of which a replica is a clone, also after that snapshot's deletion.
inline constexpr SnapshotId kOriginSnapshotId(~std::uint64_t{0});

// The head of a replica, one of its snapshots, or its origin.
struct ImageId {
  // NOLINTNEXTLINE(google-explicit-constructor): a pair stands for its head.
  ImageId(PairId pair, SnapshotId snapshot = SnapshotId()) : pair_id(pair), snapshot_id(snapshot) {}

  PairId pair_id;
  SnapshotId snapshot_id;

  auto operator<=>(const ImageId&) const = default;
};

struct StoredSnapshot {
  SnapshotId id;
  Sequence sequence;  // It holds the writes up to this one.
  Sequence oldest_listable_sequence;
  std::uint64_t size = 0;  // Of the replica then. Later blocks read as zeros.
  std::string metadata;    // Opaque to the store.

  bool operator==(const StoredSnapshot&) const = default;
};

// In whole chunks, without what a clone still reads from its origin.
struct SnapshotSizes {
  // What the snapshots hold, whether or not the head shares it, without chunks that have no data.
  // Writes do not change it.
  std::uint64_t held_bytes = 0;
  std::uint64_t unshared_bytes = 0;  // Of the head, which a new snapshot would add.
  // What the snapshots take beyond the replica's size in a copy, which has no origin to share.
  std::uint64_t copy_pinned_bytes = 0;
};

// A replica's part of the provisioned bytes. An unreserved one only keeps its room in the manifest.
constexpr std::uint64_t get_provisioned_size(std::uint64_t replica_size, bool is_reserved) {
  return round_up(is_reserved ? replica_size : std::min(replica_size, 4 * kChunkSize), kChunkSize);
}

// A replica's part of the two accounts of space (docs/operating/space.md).
struct Reservation {
  [[nodiscard]] std::uint64_t get_provisioned_bytes() const {
    return get_provisioned_size(size, is_reserved && !is_overcommitted);
  }
  // What provisioning an overcommitted replica would add to that.
  [[nodiscard]] std::uint64_t get_overcommitted_bytes() const {
    return get_provisioned_size(size, is_reserved) - get_provisioned_bytes();
  }
  // The physical space that the store keeps for the head.
  [[nodiscard]] std::uint64_t get_committed_bytes() const {
    if (head_limit == 0) return get_provisioned_size(size, is_reserved);
    return std::clamp(head_limit, get_provisioned_size(size, false), round_up(size, kChunkSize));
  }

  bool operator==(const Reservation&) const = default;

  std::uint64_t size = 0;
  bool is_reserved = true;        // See Store::set_replica_reserved().
  bool is_retained = false;       // See Store::retain_image().
  bool is_overcommitted = false;  // It is reserved, but its size is not provisioned.
  // Of a thin replica: the bytes of its head's rows, plus its credit. Otherwise 0.
  std::uint64_t head_limit = 0;
};

struct UncommittedWrite {
  Sequence sequence;
  ByteRange range;
  bool is_trim = false;  // False for a trim from a manifest of format 4 or earlier.
};

// What the store keeps about a replica besides its blocks. All of it survives a restart.
struct StoredReplica : Reservation {
  std::string metadata;  // Opaque to the store.
  Sequence last_sequence;
  Sequence committed_sequence;
  // One entry for each sequence number in (committed_sequence, last_sequence], in order.
  std::deque<UncommittedWrite> uncommitted_writes;
  // The lowest `base`, besides 0, that list_changes() accepts. Earlier trims are forgotten.
  Sequence oldest_listable_sequence;
  // The last revert_replica(), until the sequence is reset to below it. 0 if there is none.
  Sequence revert_sequence;
  SnapshotId revert_snapshot_id;
  // The number of marked bad blocks, for each BlockOrigin::cutover_epoch that has any.
  std::map<Epoch, std::uint64_t> bad_block_counts;
};

struct Change {
  ByteRange range;
  // No write or trim after this one has changed the range. May be kUnknownVersion.
  Sequence version;
  bool is_zero = false;  // The range reads as zeros. Otherwise it may hold data.

  bool operator==(const Change&) const = default;
};

struct ChangePage {
  std::vector<Change> changes;  // In order and disjoint. May be empty although more follow.
  // The page describes the requested range up to this offset, and the next one begins there. It is
  // the start of the range if the request has become invalid, as by an image's deletion.
  std::uint64_t end_offset = 0;
};

// Tells which former members hold the content of a bad block. The store only keeps it; the rule is
// in recovery/bad_blocks.h.
struct BlockOrigin {
  Epoch cutover_epoch;  // Of the pair in which the block was found bad.
  Sequence sequence;    // No later write to the block had been committed.
  bool has_uncommitted_write = false;

  bool operator==(const BlockOrigin&) const = default;
};

// The mark of a block in which the two members differ. It is inherited from no pair, and no former
// member satisfies it.
inline constexpr BlockOrigin kConflictOrigin{Epoch(~std::uint64_t{0}), kUnknownVersion};

struct BadBlock {
  std::uint64_t offset = 0;
  BlockOrigin origin;

  bool operator==(const BadBlock&) const = default;
};

// Recovery dropped a last log batch that it could not prove torn. Its mutations, of any kind, may
// have been flushed, and so acknowledged.
struct LogDamage {
  bool affects_all_replicas = false;
  std::vector<PairId> pair_ids;  // Sorted. Empty if all replicas are affected.

  [[nodiscard]] bool affects(PairId id) const {
    return affects_all_replicas || std::ranges::binary_search(pair_ids, id);
  }
};

struct ReadResult {
  Buffer data;
  // The offsets in the replica of the blocks that failed their checksum, could not be read, or
  // hold an error marker, in order. In `data`, each is a placeholder (engine/error_marker.h).
  std::vector<std::uint64_t> bad_blocks;
  // The rest is set only by a read. For each bad block, the checksum of the lost content, or 0.
  std::vector<std::uint32_t> lost_checksums = {};
  std::size_t placeholder_count = 0;  // The bad blocks that are error markers with a checksum.
  // The offsets of the intact blocks that have a checksum of format 2 or 3, in order.
  std::vector<std::uint64_t> legacy_blocks = {};
};

// A whole chunk that is durable and belongs to no replica yet. Only the store uses the fields.
struct StagedChunk {
  std::uint32_t extent = 0;
  std::vector<std::uint32_t> checksums;
};

class SpacePool;

// The replicas of a shard that may be deleted for the sake of an allocation.
struct EvictableSpace {
  std::uint64_t byte_count = 0;       // See Store::compute_releasable_bytes().
  std::optional<std::uint32_t> rank;  // Of the next victim. The disk evicts the lowest first.
  std::uint64_t committed_bytes = byte_count;  // The same in physical space.
  std::uint64_t kept_row_bytes = 0;            // Of the unreserved replicas that are no victims.
};

// The rows that Store::free_trimmed_rows() would free, and whether an allocation needs such rows.
struct TrimmedSpace {
  std::uint64_t byte_count = 0;
  bool is_needed = false;
};

// What a shard knows of its disk ("Accounting" in docs/operating/disks.md). Up to 50 ms old.
struct DiskSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t other_reserved_bytes = 0;  // All of these are sums over the other shards.
  std::uint64_t other_set_aside_bytes = 0;
  std::uint64_t other_granted_bytes = 0;    // Free, and kept for a request.
  std::uint64_t other_committed_bytes = 0;  // Physical space that no eviction frees.
  std::uint64_t other_overcommitted_bytes = 0;
  TrimmedSpace other_trimmed = {};
};

// What one attempt of a volume's operation needs on one shard.
struct SpaceDemand {
  std::uint64_t attempt_number = 0;
  std::uint64_t byte_count = 0;
};

// What a store in a pool needs from its owner.
struct PoolHandlers {
  absl::AnyInvocable<EvictableSpace()> describe_evictable_space = [] { return EvictableSpace(); };
  absl::AnyInvocable<bool()> evict_replica = [] { return false; };  // False if it could not.
  Callback retry_allocations = [] {};  // The capacity has grown, or a request for it has ended.
};

struct StoreOptions {
  // The provisioned bytes that the store accepts. Used only when it formats an empty disk.
  std::uint64_t capacity = 0;
  // Called once, when a disk write or flush fails. No flush completes afterwards.
  absl::AnyInvocable<void(const Status&)> on_failure;
  // Never writes to the disk, and refuses a blank one. The caller makes no mutation.
  bool is_read_only = false;
  // With this, a read-only store opens without the table pages and log batches that it cannot read,
  // and describes each here. Its replicas may then have zeros or older data anywhere.
  std::vector<std::string>* salvage_losses = nullptr;
  // The limit of the checksum cache, which covers 1,024 times as much data.
  std::uint64_t checksum_cache_size = 32 * kMiB;
  // Bounds the overlay's memory and a restart's work, in changed blocks. 0 disables the overlay.
  std::uint64_t overlay_entry_limit = std::uint64_t{1} << 22U;
  // What a scattered write request costs, in blocks of a large one, from 0 to 32. With 0, the
  // overlay holds only metadata. By default it is measured, and 0 on a disk that is in memory.
  std::optional<std::int64_t> request_cost;
  // Used only when formatting. A smaller log saves space and costs more checkpoints.
  std::uint64_t log_size_limit = kMaxLogSize;
  // Used only when formatting. Fills the log with zeros, because the first durable write to a
  // file's block also has to update the file system's metadata.
  bool prewrites_log = false;
  // Used only when formatting: the shards that share `capacity`, or 0. No other shard may be
  // open meanwhile.
  std::uint64_t pool_shard_count = 0;
  // Opening then completes only once all of the pool's shards have recovered.
  std::shared_ptr<SpacePool> pool;
};

// The replicas of one shard on one disk.
//
// A mutation takes effect at once for all getters and later reads, and becomes durable in the
// background. A crash keeps a prefix of the mutations, in call order across all replicas, that
// includes everything before the last completed flush(). A single mutation is atomic.
// Ranges are multiples of kBlockSize inside an existing replica, and images exist; callers validate
// them.
// Completions run from the event loop, never inside the call, and not after destruction.
class Store {
 public:
  // The disk size that holds `capacity` provisioned bytes, the log and the metadata.
  static std::uint64_t compute_disk_size(std::uint64_t capacity);
  // Recovers the store on `disk`, or formats the disk if it is blank. Fails on corruption, on an
  // unknown format version and on foreign data. Everything recovered is durable.
  static void open(Runtime& runtime, Disk& disk, StoreOptions options,
                   absl::AnyInvocable<void(Result<std::unique_ptr<Store>>)> completion);

  virtual ~Store() = default;

  [[nodiscard]] virtual NodeId get_node_id() const = 0;
  // The provisioned, pinned and free bytes. With a pool or thin replicas, it changes between turns
  // of the event loop, and in calls that need space.
  [[nodiscard]] virtual std::uint64_t get_capacity() const = 0;
  // Constant: the capacity, or an equal part of the pool's.
  [[nodiscard]] virtual std::uint64_t get_nominal_capacity() const = 0;
  // Asks the pool's other shards to raise get_free_bytes() to `byte_count`. Returns true if that
  // has not happened yet but will. The request lasts for a few seconds.
  virtual bool request_free_bytes(std::uint64_t byte_count) = 0;
  // Ends all of this shard's requests now. The allocations that were waiting are retried.
  virtual void withdraw_space_requests() = 0;
  // Call when an allocation that was waiting is no longer needed. The mark lasts until the next
  // withdrawal, which is left to the caller that can renew the requests promised to a peer.
  virtual void mark_request_abandoned() = 0;
  [[nodiscard]] virtual bool has_abandoned_request() const = 0;
  [[nodiscard]] virtual bool is_awaiting_space() const = 0;
  // The pool keeps this many bytes free on this shard, unless a request needs them.
  virtual void set_aside_bytes(std::uint64_t byte_count) = 0;
  [[nodiscard]] virtual std::uint64_t get_set_aside_bytes() const = 0;
  // For a moment, the pool evicts replicas of rank 0, and no others, while the disk has fewer
  // than `byte_count` bytes free.
  virtual void request_cache_eviction(std::uint64_t byte_count) = 0;
  // Returns what the pool's other shards have published for the same attempt, so the last caller
  // learns the whole disk's demand. It reserves nothing. Within an attempt the largest value
  // stays, and an empty `demand` withdraws it.
  virtual std::uint64_t publish_demand(VolumeId id, SpaceDemand demand) = 0;
  // For the DiskSpace of the pool's other shards.
  virtual void publish_trimmed_space(TrimmedSpace space) = 0;
  [[nodiscard]] virtual DiskSpace get_disk_space() const = 0;
  virtual void set_pool_handlers(PoolHandlers handlers) = 0;
  // The sum of Reservation::get_provisioned_bytes() over the replicas.
  [[nodiscard]] virtual std::uint64_t get_provisioned_bytes() const = 0;
  // What snapshots and the origins of clones hold besides that. The two never exceed the capacity.
  // It falls in the background after a deletion or a revert. Constant time.
  [[nodiscard]] virtual std::uint64_t get_pinned_bytes() const = 0;
  // What is free both in provisioned and in physical space.
  [[nodiscard]] std::uint64_t get_free_bytes() const {
    return get_capacity() - get_provisioned_bytes() - get_pinned_bytes();
  }
  // Takes this much of both accounts, like pinned bytes, until it is lowered just before the writes
  // that pin it. A rise must be within get_physical_free_bytes(). It is not stored.
  virtual void set_pin_credit(std::uint64_t byte_count) = 0;
  [[nodiscard]] virtual std::uint64_t get_pin_credit() const = 0;
  // Whether a snapshot, a clone or a retained image may share rows with the head.
  [[nodiscard]] virtual bool may_pin_rows(PairId id) const = 0;
  // Without the limit, only the physical space bounds an allocation. It is not stored.
  virtual void set_provisioning_limited(bool is_limited) = 0;
  // The sum of Reservation::get_overcommitted_bytes().
  [[nodiscard]] virtual std::uint64_t get_overcommitted_bytes() const = 0;
  // The physical space in use: the pinned bytes, the pin credit and each
  // Reservation::get_committed_bytes().
  [[nodiscard]] virtual std::uint64_t get_committed_bytes() const = 0;
  // The rest of the physical space, from which credits come.
  [[nodiscard]] virtual std::uint64_t get_physical_free_bytes() const = 0;
  // The part of that which the rows of unreserved replicas occupy. Constant time.
  [[nodiscard]] virtual std::uint64_t get_unreserved_row_bytes() const = 0;
  // The rest of the provisioned space, or UINT64_MAX without the limit.
  [[nodiscard]] virtual std::uint64_t get_unprovisioned_bytes() const = 0;
  // Like request_free_bytes(), for get_physical_free_bytes().
  virtual bool request_physical_bytes(std::uint64_t byte_count) = 0;
  // A lower bound on what deleting all of `ids` would add to get_free_bytes(). It leaves out what
  // the clones that remain would pin.
  [[nodiscard]] virtual std::uint64_t compute_releasable_bytes(
      std::span<const PairId> ids) const = 0;
  // The capacity that no chunk of any replica occupies, whether it is provisioned or not.
  [[nodiscard]] virtual std::uint64_t get_unused_bytes() const = 0;
  // Grows with every durable mutation and never falls, across restarts too, unless the disk was
  // rolled back.
  [[nodiscard]] virtual std::uint64_t get_durable_position() const = 0;
  [[nodiscard]] virtual const std::string& get_node_metadata() const = 0;
  virtual void set_node_metadata(std::string metadata) = 0;
  // The scrubber's progress, in at most 256 bytes.
  [[nodiscard]] virtual const std::string& get_scrub_state() const = 0;
  virtual void set_scrub_state(std::string state) = 0;
  // Verifies the store's own metadata in the background, and replaces a damaged copy from memory.
  virtual void scrub_metadata() = 0;
  // An exception to the prefix that a crash keeps. It is durable before the damaged batch is
  // gone, and stays set, across restarts too, until it is cleared.
  [[nodiscard]] virtual const std::optional<LogDamage>& get_log_damage() const = 0;
  virtual void clear_log_damage() = 0;

  [[nodiscard]] virtual std::vector<PairId> list_replicas() const = 0;
  // Null if there is none. The pointer is valid until the replica is deleted.
  [[nodiscard]] virtual const StoredReplica* find_replica(PairId id) const = 0;
  // Both fail with kResourceExhausted if they need more than get_free_bytes(), or with
  // kUnavailable while the pool provides the rest.
  // With a `head_limit` other than 0, the replica starts thin.
  virtual Status create_replica(PairId id, std::uint64_t size, std::string metadata,
                                std::uint64_t head_limit) = 0;
  Status create_replica(PairId id, std::uint64_t size, std::string metadata) {
    return create_replica(id, size, std::move(metadata), /*head_limit=*/0);
  }
  // With `becomes_thin`, a replica that has reserved its whole size keeps only that reservation.
  virtual Status grow_replica(PairId id, std::uint64_t size, bool becomes_thin) = 0;
  Status grow_replica(PairId id, std::uint64_t size) {
    return grow_replica(id, size, /*becomes_thin=*/false);
  }
  // An unreserved replica lies in space that others have provisioned but not written. It can have
  // no snapshots (kFailedPrecondition), except that one with snapshots and a head that is never
  // written can give up its reservation. That one is not evicted. Reserving its size again fails
  // like grow_replica().
  virtual Status set_replica_reserved(PairId id, bool is_reserved) = 0;
  // Reserves physical space for the head's rows and `credit_bytes` more, which makes the replica
  // thin unless that covers its size. Fails like grow_replica(). An overcommitted replica needs no
  // provisioned space, and set_replica_reserved() ends that state.
  virtual Status set_credit(PairId id, std::uint64_t credit_bytes, bool is_overcommitted) = 0;
  // What the head of a thin replica can allocate without further space. No value if it is not thin.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_credit(PairId id) const = 0;
  // kChunkSize times the number of chunks in which the head has a row. Constant time.
  [[nodiscard]] virtual std::uint64_t get_head_row_bytes(PairId id) const = 0;
  // Calls `function(chunk_index)` for the chunks of `range` in which the head has a row, so that a
  // write needs no credit. Only a revert, a copy or free_trimmed_rows() takes a row away.
  virtual void visit_head_rows(PairId id, ByteRange range,
                               absl::FunctionRef<void(std::uint64_t)> function) const = 0;
  // Likewise for the chunks whose data is all in the origin. Only there a trim needs credit.
  virtual void visit_origin_chunks(PairId id, ByteRange range,
                                   absl::FunctionRef<void(std::uint64_t)> function) const = 0;
  // Frees the replica's rows in `range` that have no data, hide none, and have a version of at most
  // `max_version`, which must be committed. Those of the head join the credit. An image that is
  // left without a row in a chunk raises its oldest_listable_sequence to that row's version.
  virtual void free_trimmed_rows(PairId id, ByteRange range, Sequence max_version) = 0;
  // A lower bound on what that frees in the whole replica. Its time grows with the snapshots.
  [[nodiscard]] virtual std::uint64_t compute_trimmed_bytes(PairId id) const = 0;
  // An upper bound on the physical space that a write, trim or install of `range` takes beyond the
  // credit and compute_newly_pinned_bytes(). The reservation then grows by itself.
  [[nodiscard]] virtual std::uint64_t compute_uncredited_bytes(PairId id, ByteRange range,
                                                               bool is_trim) const = 0;
  // While there are unreserved replicas, a write, trim or install whose new rows exceed
  // get_unused_bytes() first calls `evict_replica`, repeatedly. That must delete some other
  // replica, so no mutation waits or fails because of them.
  virtual void set_eviction_handler(Callback evict_replica) = 0;
  // Gives up the whole chunks beyond `size` that follow the last one written or trimmed.
  virtual void shrink_replica(PairId id, std::uint64_t size) = 0;
  // Deletes its snapshots too, and frees the id at once. Reads and listings in flight complete with
  // unspecified content. On a full file system, a crash may keep it without earlier mutations.
  virtual void delete_replica(PairId id) = 0;
  // The same, for a volume that is deleted for good. A full file system gets the space back before
  // the deletion is durable, so a crash may leave the replica with bad blocks.
  virtual void purge_replica(PairId id) = 0;
  virtual void set_replica_metadata(PairId id, std::string metadata) = 0;

  // Both append the write with the sequence number last_sequence + 1. `data` is at most
  // kMaxIoSize; write_zeros takes any length and frees the chunks that it covers. Like the
  // installs below, they require that compute_newly_pinned_bytes() and compute_uncredited_bytes()
  // together are at most get_physical_free_bytes().
  virtual void write(PairId id, std::uint64_t offset, Buffer data,
                     std::vector<std::uint64_t> bad_blocks) = 0;
  virtual void write_zeros(PairId id, ByteRange range) = 0;
  // Raises committed_sequence to `sequence`, which is at most last_sequence. Costs no disk write
  // of its own while writes follow; otherwise it is durable within about 100 ms.
  virtual void commit(PairId id, Sequence sequence) = 0;

  // For copies. Replaces blocks within one chunk, or frees the whole chunk if `content.data` is
  // empty, and sets the chunk's version, which may fall. A freed chunk is listed as trimmed unless
  // `version` is 0. Bad blocks are stored as error markers, with their placeholders' checksums. No
  // other image changes. A snapshot must have no clone.
  virtual void install_blocks(ImageId id, std::uint64_t offset, ReadResult content,
                              Sequence version) = 0;
  // For copies. Writes kChunkSize bytes outside the order of mutations, so that no flush waits for
  // them. Returns false, and never completes, if they must go through install_blocks() instead.
  // The chunk holds space until it is installed or discarded, or the store is reopened.
  [[nodiscard]] virtual bool stage_chunk(const Buffer& data,
                                         absl::AnyInvocable<void(StagedChunk)> completion) = 0;
  // Like install_blocks() with the staged data.
  virtual void install_chunk(ImageId id, std::uint64_t index, const StagedChunk& chunk,
                             Sequence version) = 0;
  virtual void discard_chunk(const StagedChunk& chunk) = 0;
  // For copies. Sets last_sequence and committed_sequence to `sequence`, and clears
  // uncommitted_writes. The chunks keep their versions.
  virtual void reset_sequence(PairId id, Sequence sequence, Sequence oldest_listable_sequence) = 0;

  // Replaces damaged blocks within one chunk, for all images that share them. It keeps versions,
  // pins nothing and skips blocks that hold no data.
  virtual void repair_blocks(ImageId id, std::uint64_t offset, ReadResult content) = 0;

  // Snapshots and clones share blocks, and none of these calls takes time that grows with a
  // replica's size. Each that returns an error changes nothing. kResourceExhausted means a lack of
  // space or the limit on chains of clones, and kOutOfRange the limit on snapshots.
  //
  // Appends a write of no blocks with the sequence number last_sequence + 1, at which it takes a
  // snapshot of the head. It pins nothing by itself.
  virtual Status create_snapshot(ImageId id, std::string metadata) = 0;
  // For copies. Adds `snapshot` with the present content of `base`, an image of the same replica,
  // without a sequence number. The caller then installs the blocks that differ, and records in the
  // metadata whether it has finished.
  virtual Status add_snapshot(ImageId base, StoredSnapshot snapshot) = 0;
  virtual void set_snapshot_metadata(ImageId id, std::string metadata) = 0;
  // Takes no sequence number and no space. Clones keep what they need.
  virtual void delete_snapshot(ImageId id) = 0;
  // Appends a write of the whole replica with the sequence number last_sequence + 1, which gives
  // the head the snapshot's content and every chunk that version. It raises
  // oldest_listable_sequence to that number and removes the marks. All snapshots stay.
  virtual Status revert_replica(ImageId snapshot_id) = 0;
  // Like create_replica(), with the content of `origin`, which is no head and at most `size` long.
  // That content counts as one committed write with the sequence number 1. The origin stays pinned,
  // once for all its clones, until the last of them is deleted.
  virtual Status clone_replica(ImageId origin, PairId id, std::uint64_t size, std::string metadata,
                               std::uint64_t head_limit) = 0;
  Status clone_replica(ImageId origin, PairId id, std::uint64_t size, std::string metadata) {
    return clone_replica(origin, id, size, std::move(metadata), /*head_limit=*/0);
  }
  // Creates the read-only replica `id` with the content and the versions of `source`, whose replica
  // must be reserved. Of a head, it also has the sequence numbers, the uncommitted writes and the
  // marks. It is unreserved but never evicted: what `source` no longer shares with it is pinned, as
  // for a snapshot. It takes no snapshot slot, and outlives `source`. Only its metadata and its
  // sequence numbers can be set. Fails like create_replica().
  virtual Status retain_image(ImageId source, PairId id, std::string metadata) = 0;
  // By sequence number, without the origin.
  [[nodiscard]] virtual std::vector<StoredSnapshot> list_snapshots(PairId id) const = 0;
  // Null if there is no such replica or snapshot. The pointer is valid until the next mutation.
  [[nodiscard]] virtual const StoredSnapshot* find_snapshot(ImageId id) const = 0;
  // The replica's part of get_pinned_bytes(), without its origin.
  [[nodiscard]] virtual std::uint64_t get_pinned_bytes(PairId id) const = 0;
  // Its time grows with the number of snapshots. The sizes fall in the background after a deletion.
  [[nodiscard]] virtual SnapshotSizes compute_snapshot_sizes(PairId id) const = 0;
  // An upper bound on what a write, trim or install of `range` would add to get_pinned_bytes() now:
  // kChunkSize for each chunk that the head shares with a snapshot, or of which a snapshot has no
  // part of its own. 0, in constant time, for a head without snapshots.
  [[nodiscard]] virtual std::uint64_t compute_newly_pinned_bytes(ImageId id,
                                                                 ByteRange range) const = 0;
  // The same for revert_replica().
  [[nodiscard]] virtual std::uint64_t compute_revert_pinned_bytes(ImageId snapshot_id) const = 0;

  // Remembers that the head's blocks at `offsets`, which are increasing, are bad. A mark replaces
  // an earlier one, does not affect reads, and is removed by the mutation that next changes its
  // block. Blocks that hold no data get none, except with kConflictOrigin.
  virtual void mark_bad_blocks(PairId id, std::span<const std::uint64_t> offsets,
                               const BlockOrigin& origin) = 0;
  // The first `limit` marked blocks in `range`.
  [[nodiscard]] virtual std::vector<BadBlock> list_bad_blocks(PairId id, ByteRange range,
                                                              std::size_t limit) const = 0;

  // Completes once all earlier mutations are durable. Completions run in call order.
  virtual void flush(Callback completion) = 0;
  // The bytes of mutations that are not durable yet, for backpressure.
  [[nodiscard]] virtual std::uint64_t get_pending_bytes() const = 0;

  // Returns, for each block, content that it had at some moment between call and completion.
  // `range` is at most kMaxIoSize long.
  virtual void read(ImageId id, ByteRange range,
                    absl::AnyInvocable<void(ReadResult)> completion) = 0;
  // Like read(), but passes each block's stored checksum (engine/format.h), and reads no data.
  virtual void read_checksums(ImageId id, ByteRange range,
                              absl::AnyInvocable<void(std::vector<std::uint32_t>)> completion) = 0;
  // Like read(), within one chunk. It also stores the legacy blocks again, with present checksums,
  // unless the range is changed meanwhile.
  virtual void scrub(ImageId id, ByteRange range,
                     absl::AnyInvocable<void(ReadResult)> completion) = 0;
  // Lists a superset of what the writes and trims after `base` have changed in a nonempty prefix of
  // `range`, at some moment between call and completion. The work of a call is bounded. With a
  // `base` of 0, whatever is not listed reads as zeros. The replica's sequence must not be reset
  // meanwhile. It lists single blocks, except with a `base` of 0, for zeros, and for changes from
  // before the last restart: those are whole chunks.
  virtual void list_changes(ImageId id, Sequence base, ByteRange range,
                            absl::AnyInvocable<void(ChangePage)> completion) = 0;
  // Like list_changes(), but lists the blocks that `id` does not share with `other_id`, which may
  // be older, newer or of another replica. It needs no versions, so a restart or a revert does not
  // make it less exact. The changes describe `id`.
  virtual void list_differences(ImageId id, ImageId other_id, ByteRange range,
                                absl::AnyInvocable<void(ChangePage)> completion) = 0;

  // The sequence number of the last write that touched the chunk, or 0 if it holds no data.
  [[nodiscard]] virtual Sequence get_chunk_version(ImageId id, std::uint64_t index) const = 0;
  // No write after this sequence number has changed the head's block, which holds data. It is at
  // least oldest_listable_sequence. After a restart, it is also at least the chunk's version.
  [[nodiscard]] virtual Sequence get_block_version(PairId id, std::uint64_t offset) const = 0;
  // Grows with what two images of one replica do not share, and is 0 if they share everything. Its
  // time does not depend on the replica's size.
  [[nodiscard]] virtual std::uint64_t count_unshared_rows(ImageId id,
                                                          SnapshotId other_id) const = 0;
  // One bit for each block of the chunk. A block whose bit is clear reads as zeros.
  [[nodiscard]] virtual std::uint64_t get_written_blocks(ImageId id, std::uint64_t index) const = 0;
  // Equal for the images that share the block, until the next mutation. Empty if it is not written.
  [[nodiscard]] virtual std::optional<std::uint32_t> find_block_row(ImageId id,
                                                                    std::uint64_t offset) const = 0;
  // kChunkSize times the number of chunks that hold data. Constant time.
  [[nodiscard]] virtual std::uint64_t get_stored_bytes(ImageId id) const = 0;
};

}  // namespace bulkhead

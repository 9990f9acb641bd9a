#include "storage/store.h"

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

#include "common/callback_scope.h"
#include "common/check.h"
#include "storage/engine/block_reader.h"
#include "storage/engine/block_writer.h"
#include "storage/engine/change_listing.h"
#include "storage/engine/checkpointer.h"
#include "storage/engine/checksum_cache.h"
#include "storage/engine/checksum_upgrader.h"
#include "storage/engine/discarder.h"
#include "storage/engine/fail_stop_disk.h"
#include "storage/engine/generation_scheduler.h"
#include "storage/engine/log_writer.h"
#include "storage/engine/metadata_scrubber.h"
#include "storage/engine/pool_member.h"
#include "storage/engine/recovery.h"
#include "storage/engine/row_collector.h"

namespace bulkhead {
namespace storage {
namespace {

constexpr std::uint64_t kForcedCollectionSize = 64 * kChunkSize;
constexpr Duration kPoolJoinPollInterval = std::chrono::milliseconds(2);

std::uint64_t count_chunks(ByteRange range) {
  return round_up(range.get_end(), kChunkSize) / kChunkSize - range.offset / kChunkSize;
}

Record make_image_record(RecordType type, ImageId id, std::string metadata = {}) {
  return {.type = type,
          .pair_id = id.pair_id,
          .metadata = std::move(metadata),
          .snapshot_id = id.snapshot_id};
}

class DiskStore final : public Store, private RowCollector::Log, private PoolMember::Owner {
 public:
  DiskStore(Runtime& runtime, Disk& disk, StoreOptions options, std::unique_ptr<StoreState> state,
            std::size_t pool_index = 0)
      : runtime_(runtime),
        is_read_only_(options.is_read_only),
        state_(std::move(state)),
        catalog_(state_->catalog),
        table_(state_->table),
        disk_(disk, std::move(options.on_failure)),
        checksums_(runtime, disk_, state_->checksum_directory, options.checksum_cache_size),
        log_(runtime, disk_, *state_, [this] { try_checkpoint(); }),
        generations_(runtime, *state_, log_),
        block_writer_(disk_, *state_, log_, generations_),
        checkpointer_(
            runtime, disk_, *state_, checksums_,
            {options.overlay_entry_limit,
             disk.is_in_memory() ? options.request_cost.value_or(0) : options.request_cost},
            [this] { log_.schedule_write(); }, [this] { finish_checkpoint(); }),
        reader_(runtime, disk_, *state_, checksums_, block_writer_.get_direct_writes(),
                [this] { try_checkpoint(); }),
        collector_(runtime, *state_, reader_, *this),
        discarder_(runtime, disk, *state_, checkpointer_,
                   [this] {
                     try_checkpoint();
                     collector_.schedule_step();
                   }),
        metadata_scrubber_(runtime, disk_, *state_, checkpointer_,
                           [this] { generations_.request_checkpoint(); }) {
    if (is_read_only_) return;
    if (options.pool) {
      pool_member_.emplace(runtime, options.pool, pool_index, *state_, static_cast<Owner&>(*this));
    }
    discarder_.start();
    for (const PairId id : discarder_.list_abandoned_replicas()) DiskStore::delete_replica(id);
    if (state_->log_end.log_area_offset > 0 || !state_->overlay.get_pages().empty())
      generations_.request_checkpoint();
    try_checkpoint();
    collector_.schedule_step();
  }

  [[nodiscard]] NodeId get_node_id() const override { return state_->superblock.node_id; }
  [[nodiscard]] std::uint64_t get_capacity() const override {
    return get_provisioned_bytes() + get_pinned_bytes() + catalog_.get_free_bytes();
  }
  [[nodiscard]] std::uint64_t get_nominal_capacity() const override {
    return state_->superblock.get_nominal_capacity();
  }
  bool request_free_bytes(std::uint64_t byte_count) override {
    return pool_member_ && byte_count > 0 && pool_member_->can_provision(byte_count) &&
           request_physical_bytes(byte_count);
  }
  bool request_physical_bytes(std::uint64_t byte_count) override {
    return pool_member_ && byte_count > 0 && pool_member_->request_free_bytes(byte_count);
  }
  void withdraw_space_requests() override {
    if (pool_member_) pool_member_->withdraw_requests();
  }
  void mark_request_abandoned() override {
    if (pool_member_) pool_member_->mark_request_abandoned();
  }
  [[nodiscard]] bool has_abandoned_request() const override {
    return pool_member_ && pool_member_->has_abandoned_request();
  }
  [[nodiscard]] bool is_awaiting_space() const override {
    return pool_member_ && pool_member_->is_awaiting_space();
  }
  void set_aside_bytes(std::uint64_t byte_count) override {
    set_aside_bytes_ = byte_count;
    if (pool_member_) pool_member_->set_aside_bytes(byte_count);
  }
  [[nodiscard]] std::uint64_t get_set_aside_bytes() const override { return set_aside_bytes_; }
  void request_cache_eviction(std::uint64_t byte_count) override {
    if (pool_member_) pool_member_->request_cache_eviction(byte_count);
  }
  std::uint64_t publish_demand(VolumeId id, SpaceDemand demand) override {
    return pool_member_ ? pool_member_->publish_demand(id, demand) : 0;
  }
  void publish_trimmed_space(TrimmedSpace space) override {
    if (pool_member_) pool_member_->set_trimmed_space(space);
  }
  [[nodiscard]] DiskSpace get_disk_space() const override {
    return pool_member_ ? pool_member_->get_disk_space() : DiskSpace{get_nominal_capacity()};
  }
  void set_pin_credit(std::uint64_t byte_count) override {
    const bool is_rise = byte_count > get_pin_credit();
    BULKHEAD_CHECK(byte_count <= get_pin_credit() + get_physical_free_bytes(), "byte_count={}",
                   byte_count);
    catalog_.set_pin_credit(byte_count);
    if (!pool_member_ || !is_rise) return;
    pool_member_->update_request();
    pool_member_->publish_provisioned_bytes(/*claimed_bytes=*/0);
  }
  [[nodiscard]] std::uint64_t get_pin_credit() const override { return catalog_.get_pin_credit(); }
  [[nodiscard]] bool may_pin_rows(PairId id) const override {
    return catalog_.get_replica(id).lineage->get_images().size() > 1;
  }
  void set_provisioning_limited(bool is_limited) override {
    catalog_.set_provisioning_limited(is_limited);
  }
  void set_pool_handlers(PoolHandlers handlers) override {
    if (pool_member_) pool_member_->set_handlers(std::move(handlers));
  }
  [[nodiscard]] std::uint64_t get_provisioned_bytes() const override {
    return catalog_.get_provisioned_bytes();
  }
  [[nodiscard]] std::uint64_t get_pinned_bytes() const override {
    return catalog_.get_lineages().get_pinned_bytes();
  }
  [[nodiscard]] std::uint64_t get_overcommitted_bytes() const override {
    return catalog_.get_overcommitted_bytes();
  }
  [[nodiscard]] std::uint64_t get_committed_bytes() const override {
    return catalog_.get_committed_bytes();
  }
  [[nodiscard]] std::uint64_t get_physical_free_bytes() const override {
    return catalog_.get_physical_free_bytes();
  }
  [[nodiscard]] std::uint64_t get_unreserved_row_bytes() const override {
    return catalog_.get_unreserved_row_bytes();
  }
  [[nodiscard]] std::uint64_t get_unprovisioned_bytes() const override {
    return catalog_.get_unprovisioned_bytes();
  }
  [[nodiscard]] std::uint64_t compute_releasable_bytes(std::span<const PairId> ids) const override {
    std::int64_t byte_count = 0;
    std::vector<const Lineage*> lineages;
    for (const PairId id : ids) {
      const CatalogEntry& replica = catalog_.get_replica(id);
      byte_count += static_cast<std::int64_t>(replica.stored.get_provisioned_bytes());
      lineages.push_back(replica.lineage);
    }
    byte_count += LineageTable::count_unpinned_rows(lineages) * std::int64_t{kChunkSize};
    return std::max<std::int64_t>(byte_count, 0);
  }
  [[nodiscard]] std::uint64_t get_unused_bytes() const override {
    return (table_.get_row_limit() - catalog_.get_lineages().get_live_row_count()) * kChunkSize;
  }
  [[nodiscard]] std::uint64_t get_durable_position() const override {
    return log_.get_durable_batch();
  }
  [[nodiscard]] const std::string& get_node_metadata() const override {
    return catalog_.get_node_metadata();
  }
  void set_node_metadata(std::string metadata) override {
    submit_record({.type = RecordType::kSetNodeMetadata, .metadata = std::move(metadata)});
  }
  [[nodiscard]] const std::string& get_scrub_state() const override {
    return catalog_.get_scrub_state();
  }
  void set_scrub_state(std::string state) override {
    submit_record({.type = RecordType::kSetScrubState, .metadata = std::move(state)});
  }
  void scrub_metadata() override { metadata_scrubber_.start_pass(); }
  [[nodiscard]] const std::optional<LogDamage>& get_log_damage() const override {
    return catalog_.get_log_damage();
  }
  void clear_log_damage() override {
    if (get_log_damage()) submit_record({.type = RecordType::kClearLogDamage});
  }

  [[nodiscard]] std::vector<PairId> list_replicas() const override {
    std::vector<PairId> ids;
    for (const auto& [id, replica] : catalog_.get_replicas()) ids.push_back(id);
    return ids;
  }

  [[nodiscard]] const StoredReplica* find_replica(PairId id) const override {
    const CatalogEntry* replica = catalog_.find_replica(id);
    return replica == nullptr ? nullptr : &replica->stored;
  }

  Status create_replica(PairId id, std::uint64_t size, std::string metadata,
                        std::uint64_t head_limit) override {
    return try_submit_creation({.type = RecordType::kCreateReplica,
                                .pair_id = id,
                                .range = {head_limit, size},
                                .metadata = std::move(metadata)});
  }

  Status grow_replica(PairId id, std::uint64_t size, bool becomes_thin) override {
    Reservation next = catalog_.get_replica(id).stored;
    if (becomes_thin && next.is_reserved && next.head_limit == 0 &&
        next.get_committed_bytes() < size) {
      next.head_limit = next.get_committed_bytes();
    }
    next.size = size;
    return try_submit_reservation(id, next);
  }

  Status set_replica_reserved(PairId id, bool is_reserved) override {
    const StoredReplica& replica = catalog_.get_replica(id).stored;
    if (replica.is_reserved == is_reserved && !replica.is_overcommitted) return {};
    return try_submit_reservation(id, {.size = replica.size,
                                       .is_reserved = is_reserved,
                                       .head_limit = is_reserved ? replica.head_limit : 0});
  }

  Status set_credit(PairId id, std::uint64_t credit_bytes, bool is_overcommitted) override {
    const CatalogEntry& replica = catalog_.get_replica(id);
    const std::uint64_t size = replica.stored.size;
    const std::uint64_t limit =
        std::max(replica.get_head_row_bytes() + round_up(std::min(credit_bytes, size), kChunkSize),
                 get_provisioned_size(size, false));
    return try_submit_reservation(id, {.size = size,
                                       .is_overcommitted = is_overcommitted,
                                       .head_limit = limit < size ? limit : 0});
  }

  [[nodiscard]] std::optional<std::uint64_t> get_credit(PairId id) const override {
    const CatalogEntry& replica = catalog_.get_replica(id);
    if (replica.stored.head_limit == 0) return std::nullopt;
    return replica.stored.head_limit - replica.get_head_row_bytes();
  }

  [[nodiscard]] std::uint64_t get_head_row_bytes(PairId id) const override {
    return catalog_.get_replica(id).get_head_row_bytes();
  }

  void visit_head_rows(PairId id, ByteRange range,
                       absl::FunctionRef<void(std::uint64_t)> function) const override {
    catalog_.get_replica(id).lineage->visit_head_rows(find_chunks(range), function);
  }

  void visit_origin_chunks(PairId id, ByteRange range,
                           absl::FunctionRef<void(std::uint64_t)> function) const override {
    catalog_.get_replica(id).lineage->visit_origin_chunks(find_chunks(range), function);
  }

  void free_trimmed_rows(PairId id, ByteRange range, Sequence max_version) override {
    submit_record({.type = RecordType::kFreeTrimmedRows,
                   .pair_id = id,
                   .range = range,
                   .sequence = max_version});
  }

  [[nodiscard]] std::uint64_t compute_trimmed_bytes(PairId id) const override {
    return catalog_.get_replica(id).lineage->count_trimmed_rows() * kChunkSize;
  }

  [[nodiscard]] std::uint64_t compute_uncredited_bytes(PairId id, ByteRange range,
                                                       bool is_trim) const override {
    return catalog_.compute_uncredited_bytes(id, range, is_trim);
  }

  void set_eviction_handler(Callback evict_replica) override {
    evict_replica_ = std::move(evict_replica);
  }

  void shrink_replica(PairId id, std::uint64_t size) override {
    const CatalogEntry& replica = *catalog_.find_replica(id);
    const std::uint64_t new_size = std::max(round_up(size, kChunkSize), replica.get_used_size());
    if (new_size >= replica.stored.size) return;
    submit_record({.type = RecordType::kShrinkReplica, .pair_id = id, .range = {0, new_size}});
  }

  void delete_replica(PairId id) override {
    const CatalogEntry& replica = catalog_.get_replica(id);
    const LineageId lineage_id = replica.lineage->get_id();
    // After a crash, a later replica would get the id of a lineage whose creation was lost.
    const auto batch = creation_batches_.find(id);
    // The superblock overtakes the log, which may still lack the creation of a clone.
    const bool has_clones =
        std::ranges::any_of(replica.lineage->get_images(),
                            [](const auto& entry) { return entry.second.clone_count > 0; });
    const bool is_eviction =
        !has_clones &&
        (batch == creation_batches_.end() || batch->second <= log_.get_durable_batch()) &&
        discarder_.begin_eviction(*replica.lineage);
    discarder_.protect_lineage(is_eviction ? replica.lineage->get_origin().lineage
                                           : replica.lineage);
    DiskStore::purge_replica(id);
    log_.flush([this, lineage_id] {
      discarder_.end_eviction(lineage_id);
      discarder_.end_oldest_protection();
    });
  }

  void purge_replica(PairId id) override {
    creation_batches_.erase(id);
    submit_record({.type = RecordType::kUnlinkReplica, .pair_id = id});
  }

  void set_replica_metadata(PairId id, std::string metadata) override {
    submit_record(
        {.type = RecordType::kSetReplicaMetadata, .pair_id = id, .metadata = std::move(metadata)});
  }

  void write(PairId id, std::uint64_t offset, Buffer data,
             std::vector<std::uint64_t> bad_blocks) override {
    const ByteRange range{offset, data.size()};
    submit_blocks({.type = RecordType::kWrite,
                   .pair_id = id,
                   .range = range,
                   .sequence = get_next_sequence(id)},
                  data, bad_blocks);
  }

  void write_zeros(PairId id, ByteRange range) override {
    // Only a trim of shared chunks creates rows.
    if (const Lineage& lineage = *catalog_.get_replica(id).lineage;
        lineage.get_images().size() > 1 || lineage.get_origin().lineage != nullptr) {
      make_room_for_rows(id, range, /*is_trim=*/true);
    }
    generations_.make_room_for_blocks(0);  // It may fill the rows at its ends, if they are shared.
    submit_record({.type = RecordType::kWriteZeros,
                   .pair_id = id,
                   .range = range,
                   .sequence = get_next_sequence(id)});
  }

  void commit(PairId id, Sequence sequence) override {
    if (sequence <= catalog_.get_replica(id).stored.committed_sequence) return;
    submit_record({.type = RecordType::kCommit, .pair_id = id, .sequence = sequence});
  }

  void install_blocks(ImageId id, std::uint64_t offset, ReadResult content,
                      Sequence version) override {
    const ByteRange range{offset, content.data.size()};
    if (range.length == 0) {
      // Without a version, only a chunk that has a row gets another.
      if (version != 0 || may_pin_rows(id.pair_id) ||
          catalog_.get_replica(id.pair_id).lineage->get_origin().lineage != nullptr) {
        make_room_for_rows(id, {offset, kBlockSize});
      }
      return submit_record({.type = RecordType::kFreeChunk,
                            .pair_id = id.pair_id,
                            .range = range,
                            .sequence = version,
                            .snapshot_id = id.snapshot_id});
    }
    submit_blocks({.type = RecordType::kInstallBlocks,
                   .pair_id = id.pair_id,
                   .range = range,
                   .sequence = version,
                   .snapshot_id = id.snapshot_id},
                  content.data, content.bad_blocks);
  }

  bool stage_chunk(const Buffer& data, absl::AnyInvocable<void(StagedChunk)> completion) override {
    BULKHEAD_CHECK(!is_read_only_);
    return block_writer_.stage_chunk(data, std::move(completion));
  }

  // To the log, this is a direct write that has completed at once.
  void install_chunk(ImageId id, std::uint64_t index, const StagedChunk& chunk,
                     Sequence version) override {
    make_room_for_rows(id, {index * kChunkSize, kChunkSize});
    generations_.make_room_for_blocks(kBlocksPerChunk);
    table_.adopt_reserved_extent();
    append_record({.type = RecordType::kInstallBlocks,
                   .pair_id = id.pair_id,
                   .range = {index * kChunkSize, kChunkSize},
                   .sequence = version,
                   .snapshot_id = id.snapshot_id,
                   .checksums = {chunk.checksums.begin(), chunk.checksums.end()},
                   .extents = {chunk.extent}});
    generations_.reclaim_spare_extents();
  }

  void discard_chunk(const StagedChunk& chunk) override {
    table_.release_reserved_extent(chunk.extent);
  }

  void reset_sequence(PairId id, Sequence sequence, Sequence oldest_listable_sequence) override {
    submit_record({.type = RecordType::kResetSequence,
                   .pair_id = id,
                   .sequence = sequence,
                   .metadata = std::string(view_bytes(oldest_listable_sequence))});
  }

  void repair_blocks(ImageId id, std::uint64_t offset, ReadResult content) override {
    Record record = make_image_record(RecordType::kRepairBlocks, id);
    record.range = {offset, content.data.size()};
    submit_blocks(std::move(record), content.data, content.bad_blocks);
  }

  Status create_snapshot(ImageId id, std::string metadata) override {
    Record record = make_image_record(RecordType::kCreateSnapshot, id, std::move(metadata));
    record.sequence = get_next_sequence(id.pair_id);
    return try_submit_record(std::move(record));
  }

  Status add_snapshot(ImageId base, StoredSnapshot snapshot) override {
    Record record = make_image_record(RecordType::kAddSnapshot, base);
    encode_snapshot(snapshot, record.metadata);
    return try_submit_record(std::move(record));
  }

  void set_snapshot_metadata(ImageId id, std::string metadata) override {
    submit_record(make_image_record(RecordType::kSetSnapshotMetadata, id, std::move(metadata)));
  }

  void delete_snapshot(ImageId id) override {
    submit_record(make_image_record(RecordType::kDeleteSnapshot, id));
  }

  Status revert_replica(ImageId snapshot_id) override {
    Record record = make_image_record(RecordType::kRevertReplica, snapshot_id);
    record.sequence = get_next_sequence(snapshot_id.pair_id);
    return try_submit_record(std::move(record));
  }

  Status clone_replica(ImageId origin, PairId id, std::uint64_t size, std::string metadata,
                       std::uint64_t head_limit) override {
    return try_submit_creation({.type = RecordType::kCloneReplica,
                                .pair_id = id,
                                .range = {head_limit, size},
                                .sequence = Sequence(std::uint64_t{origin.pair_id}),
                                .metadata = std::move(metadata),
                                .snapshot_id = origin.snapshot_id});
  }

  Status retain_image(ImageId source, PairId id, std::string metadata) override {
    return try_submit_creation({.type = RecordType::kRetainImage,
                                .pair_id = id,
                                .range = {0, catalog_.get_replica(source.pair_id).stored.size},
                                .sequence = Sequence(std::uint64_t{source.pair_id}),
                                .metadata = std::move(metadata),
                                .snapshot_id = source.snapshot_id});
  }

  [[nodiscard]] std::vector<StoredSnapshot> list_snapshots(PairId id) const override {
    std::vector<StoredSnapshot> snapshots;
    const Lineage& lineage = *catalog_.get_replica(id).lineage;
    for (const auto& [snapshot_id, slot] : lineage.get_live_slots()) {
      if (slot != kHeadSlot) snapshots.push_back(lineage.get_images().at(slot).snapshot);
    }
    std::ranges::sort(snapshots, {}, [](const StoredSnapshot& snapshot) {
      return std::pair(snapshot.sequence, snapshot.id);
    });
    return snapshots;
  }

  [[nodiscard]] const StoredSnapshot* find_snapshot(ImageId id) const override {
    const ImageView image = catalog_.find_image(id);
    return image.slot == kHeadSlot ? nullptr : &image.get_image().snapshot;
  }

  [[nodiscard]] std::uint64_t get_pinned_bytes(PairId id) const override {
    return catalog_.get_replica(id).lineage->count_pinned_rows() * kChunkSize;
  }

  [[nodiscard]] SnapshotSizes compute_snapshot_sizes(PairId id) const override {
    return catalog_.get_replica(id).lineage->compute_snapshot_sizes();
  }

  [[nodiscard]] std::uint64_t compute_newly_pinned_bytes(ImageId id,
                                                         ByteRange range) const override {
    return catalog_.compute_newly_pinned_bytes(id, range);
  }

  [[nodiscard]] std::uint64_t compute_revert_pinned_bytes(ImageId snapshot_id) const override {
    return catalog_.compute_revert_pinned_bytes(snapshot_id);
  }

  void mark_bad_blocks(PairId id, std::span<const std::uint64_t> offsets,
                       const BlockOrigin& origin) override {
    while (!offsets.empty()) {
      const std::uint64_t index = offsets.front() / kChunkSize;
      std::uint64_t mask = 0;
      for (; !offsets.empty() && offsets.front() / kChunkSize == index;
           offsets = offsets.subspan(1)) {
        mask |= compute_block_mask(index, {offsets.front(), kBlockSize});
      }
      submit_record({.type = RecordType::kMarkBadBlocks,
                     .pair_id = id,
                     .metadata = std::string(view_bytes(MarkGroup::create(index, mask, origin)))});
    }
  }

  [[nodiscard]] std::vector<BadBlock> list_bad_blocks(PairId id, ByteRange range,
                                                      std::size_t limit) const override {
    return catalog_.get_replica(id).bad_blocks.list_marks(range, limit);
  }

  void flush(Callback completion) override { log_.flush(std::move(completion)); }
  [[nodiscard]] std::uint64_t get_pending_bytes() const override {
    return log_.get_pending_bytes();
  }

  void read(ImageId id, ByteRange range, absl::AnyInvocable<void(ReadResult)> completion) override {
    generations_.count_request();
    reader_.read(catalog_.get_image(id), range, std::move(completion));
  }

  void read_checksums(ImageId id, ByteRange range,
                      absl::AnyInvocable<void(std::vector<Checksum>)> completion) override {
    reader_.read_checksums(catalog_.get_image(id), range, std::move(completion));
  }

  void scrub(ImageId id, ByteRange range,
             absl::AnyInvocable<void(ReadResult)> completion) override {
    checksum_upgrader_.scrub(id, range, std::move(completion));
  }

  void list_changes(ImageId id, Sequence base, ByteRange range,
                    absl::AnyInvocable<void(ChangePage)> completion) override {
    list_later(id, base, range, std::move(completion), [this, base, range](ImageView image) {
      return list_image_changes(table_, catalog_.get_lineages().get_block_versions(), image, base,
                                range);
    });
  }

  void list_differences(ImageId id, ImageId other_id, ByteRange range,
                        absl::AnyInvocable<void(ChangePage)> completion) override {
    std::ignore = catalog_.get_image(other_id);
    list_later(
        id, Sequence(), range, std::move(completion), [this, other_id, range](ImageView image) {
          const ImageView other = catalog_.find_image(other_id);
          return other.lineage == nullptr ? ChangePage{.end_offset = range.offset}
                                          : list_image_differences(table_, image, other, range);
        });
  }

  [[nodiscard]] Sequence get_chunk_version(ImageId id, std::uint64_t index) const override {
    const ImageView image = get_versioned_image(id);
    return index < kAllChunks.end ? image.lineage->find_version(image.slot, index) : Sequence();
  }

  [[nodiscard]] Sequence get_block_version(PairId id, std::uint64_t offset) const override {
    const ImageView image = get_versioned_image(id);
    const Sequence version = image.lineage->find_block_version(image.slot, offset);
    const Sequence chunk_version = get_chunk_version(id, offset / kChunkSize);
    if (chunk_version == 0) return {};
    // A copy's earlier versions may lack trims and reverts.
    return std::max(std::min(chunk_version, version),
                    catalog_.get_replica(id).stored.oldest_listable_sequence);
  }

  [[nodiscard]] std::uint64_t count_unshared_rows(ImageId id, SnapshotId other_id) const override {
    const ImageView image = catalog_.get_image(id);
    const ImageRank rank = image.lineage->get_rank(image.slot);
    const ImageRank other_rank =
        image.lineage->get_rank(catalog_.get_image({id.pair_id, other_id}).slot);
    std::uint64_t row_count = 0;
    for (const Layer& layer : image.lineage->get_layers()) {
      if (layer.viewers.contains(rank) != layer.viewers.contains(other_rank))
        row_count += layer.row_count;
    }
    return row_count;
  }

  [[nodiscard]] std::uint64_t get_written_blocks(ImageId id, std::uint64_t index) const override {
    const ImageView image = catalog_.get_image(id);
    return index < kAllChunks.end ? image.lineage->find_written_blocks(image.slot, index) : 0;
  }

  [[nodiscard]] std::optional<RowIndex> find_block_row(ImageId id,
                                                       std::uint64_t offset) const override {
    const ImageView image = catalog_.get_image(id);
    const std::uint64_t index = offset / kChunkSize;
    std::optional<RowIndex> found_row;
    image.lineage->visit_rows(image.slot, index, [&](const Lineage&, RowIndex row) {
      if ((table_.get_row(row).written_mask & compute_block_mask(index, {offset, kBlockSize})) != 0)
        found_row = row;
      return !found_row;
    });
    return found_row;
  }

  [[nodiscard]] std::uint64_t get_stored_bytes(ImageId id) const override {
    return catalog_.get_image(id).get_image().counts.data_chunk_count * kChunkSize;
  }

 private:
  // A clone has one version for all of its origin's blocks, and a retained image has their own.
  [[nodiscard]] ImageView get_versioned_image(ImageId id) const {
    const CatalogEntry& replica = catalog_.get_replica(id.pair_id);
    return replica.stored.is_retained ? replica.lineage->get_origin() : catalog_.get_image(id);
  }

  // Listing only in a later turn keeps many concurrent calls from holding a page each.
  template <typename Lister>
  void list_later(ImageId id, Sequence base, ByteRange range,
                  absl::AnyInvocable<void(ChangePage)> completion, Lister list_page) {
    const Status status = catalog_.validate_listing(id, base, range);
    BULKHEAD_CHECK(status.ok(), "{}", get_message(status));
    runtime_.schedule(Duration::zero(),
                      callbacks_.wrap([=, this, completion = std::move(completion)]() mutable {
                        completion(catalog_.validate_listing(id, base, range).ok()
                                       ? list_page(catalog_.get_image(id))
                                       : ChangePage{.end_offset = range.offset});
                      }));
  }

  [[nodiscard]] Sequence get_next_sequence(PairId id) const {
    return catalog_.get_replica(id).stored.last_sequence + 1;
  }

  Status try_submit_record(Record record) {
    BULKHEAD_RETURN_IF_ERROR(catalog_.validate_record(record));
    submit_record(std::move(record));
    return {};
  }

  Status try_submit_allocation(Record record, const Reservation& current, const Reservation& next) {
    // See Catalog::get_exempt_bytes().
    const bool ends_exemption = !current.is_reserved && next.is_reserved && !next.is_overcommitted;
    const std::uint64_t provisioned_bytes = subtract_saturating(
        next.get_provisioned_bytes(), ends_exemption ? 0 : current.get_provisioned_bytes());
    const std::uint64_t physical_bytes =
        subtract_saturating(next.get_committed_bytes(), current.get_committed_bytes());
    if (pool_member_ && pool_member_->can_provision(provisioned_bytes) &&
        request_physical_bytes(physical_bytes)) {
      return make_error(StatusCode::kUnavailable,
                        "the disk's other shards have not yet released the {} bytes to allocate",
                        physical_bytes);
    }
    Status status = catalog_.validate_record(record);
    // Of two shards that want the same bytes at once, at least one sees the other's claim.
    if (status.ok() && pool_member_) pool_member_->publish_provisioned_bytes(provisioned_bytes);
    if (status.ok() && provisioned_bytes > catalog_.get_unprovisioned_bytes()) {
      status = make_error(StatusCode::kResourceExhausted,
                          "the replica needs {} more bytes, and {} are not provisioned",
                          provisioned_bytes, catalog_.get_unprovisioned_bytes());
    }
    if (status.ok()) submit_record(std::move(record));
    if (!pool_member_) return status;
    pool_member_->update_request();
    pool_member_->publish_provisioned_bytes(/*claimed_bytes=*/0);
    return status;
  }

  Status try_submit_reservation(PairId id, const Reservation& next) {
    const Reservation& current = catalog_.get_replica(id).stored;
    if (next == current) return {};
    return try_submit_allocation(make_reservation_record(id, next), current, next);
  }

  Status try_submit_creation(Record record) {
    const Reservation reservation = read_reservation(record);
    const std::uint64_t limit = state_->get_geometry().get_replica_limit();
    if (catalog_.get_replicas().size() < limit) {
      const PairId id = record.pair_id;
      BULKHEAD_RETURN_IF_ERROR(try_submit_allocation(std::move(record), {}, reservation));
      creation_batches_[id] = state_->log_end.batch_number - 1;
      return {};
    }
    return make_error(StatusCode::kResourceExhausted, "the store holds its limit of {} replicas",
                      limit);
  }

  [[nodiscard]] bool is_disk_full() const override { return discarder_.is_disk_full(); }

  void submit_collection(Record record, const ReadResult& content) override {
    if (!record.has_blocks()) return submit_record(std::move(record));
    submit_blocks(std::move(record), content.data, content.bad_blocks);
  }

  void submit_record(Record record) {
    generations_.make_room_for_record(record.metadata.size());
    append_record(std::move(record));
  }

  // Returns the number of the record's batch.
  std::uint64_t append_record(Record record) {
    BULKHEAD_CHECK(!is_read_only_);
    const Status status = catalog_.validate_record(record);
    BULKHEAD_CHECK(status.ok(), "{}", get_message(status));
    checksum_upgrader_.observe_record(record);
    const std::uint64_t batch_number = log_.append_record(record);
    record.batch_number = batch_number;
    table_.set_abandonment(discarder_.decide_abandonment(record));
    const std::uint64_t pinned_bytes = get_pinned_bytes();
    catalog_.apply_record(std::move(record));
    if (pool_member_ && get_pinned_bytes() > pinned_bytes)
      pool_member_->publish_provisioned_bytes(/*claimed_bytes=*/0);
    generations_.request_checkpoint();
    collector_.schedule_step();
    return batch_number;
  }

  void submit_blocks(Record record, const Buffer& data, std::span<const std::uint64_t> bad_blocks) {
    BULKHEAD_CHECK(data.size() <= kMaxIoSize, "size={}", data.size());
    generations_.count_request();
    if (record.may_write_directly())
      make_room_for_rows({record.pair_id, record.snapshot_id}, record.range);
    if (record.type == RecordType::kRepairBlocks) collect_unlinked_rows(record.range);
    block_writer_.write_blocks(std::move(record), data, bad_blocks, [this](Record completed) {
      return append_record(std::move(completed));
    });
  }

  // Without unreserved replicas, admission guarantees a row for every chunk.
  void make_room_for_rows(ImageId id, ByteRange range, bool is_trim = false) {
    const auto lacks_rows = [&] {
      if (get_unused_bytes() >= count_chunks(range) * kChunkSize) return false;
      const ImageView image = catalog_.get_image(id);
      return get_unused_bytes() <
             image.lineage->count_created_rows(image.slot, find_chunks(range), is_trim) *
                 kChunkSize;
    };
    while (lacks_rows() && catalog_.has_unreserved_replica()) {
      const std::size_t replica_count = catalog_.get_replicas().size();
      evict_replica_();
      BULKHEAD_CHECK(catalog_.get_replicas().size() < replica_count, "no replica was evicted");
    }
    collect_unlinked_rows(range);
  }

  // A full table frees such rows by itself, also during replay. A pool's quota is lower, and replay
  // does not know it, so these steps are logged.
  void collect_unlinked_rows(ByteRange range) {
    while (pool_member_ &&
           table_.get_used_row_count() + count_chunks(range) > table_.get_row_limit()) {
      Lineage* lineage = catalog_.get_lineages().find_collectable_lineage();
      if (lineage == nullptr) return;
      const std::uint64_t offset = lineage->find_unviewed_chunk() * kChunkSize;
      submit_record({.type = RecordType::kCollectRows,
                     .pair_id = PairId(lineage->get_id()),
                     .range = {offset, std::min(kForcedCollectionSize, kMaxVolumeSize - offset)}});
    }
  }

  void end_generation() override { generations_.end_generation(); }
  void end_generation_early() override { generations_.end_generation_early(); }

  void finish_checkpoint() {
    metadata_scrubber_.finish_checkpoint();
    if (pool_member_) pool_member_->finish_checkpoint();
    log_.schedule_write();
    try_checkpoint();
    collector_.schedule_step();
    generations_.finish_checkpoint();
  }

  void try_checkpoint() {
    if (!discarder_.delays_checkpoints()) checkpointer_.try_start(log_.get_durable_batch());
  }

  Runtime& runtime_;
  bool is_read_only_;
  std::unique_ptr<StoreState> state_;
  Catalog& catalog_;
  ChunkTable& table_;
  FailStopDisk disk_;
  ChecksumCache checksums_;
  LogWriter log_;
  GenerationScheduler generations_;
  BlockWriter block_writer_;
  Checkpointer checkpointer_;
  BlockReader reader_;
  RowCollector collector_;
  ChecksumUpgrader checksum_upgrader_{*this};
  Callback evict_replica_ = [] {};
  std::optional<PoolMember> pool_member_;
  Discarder discarder_;
  MetadataScrubber metadata_scrubber_;
  // The batch that created each replica, if that was since the start.
  absl::flat_hash_map<PairId, std::uint64_t> creation_batches_;
  std::uint64_t set_aside_bytes_ = 0;
  CallbackScope callbacks_;
};

using OpenCompletion = absl::AnyInvocable<void(Result<std::unique_ptr<Store>>)>;

void wait_for_all_shards(Runtime& runtime, const SpacePool& pool, Callback completion) {
  if (pool.has_all_shards()) return completion();
  runtime.schedule(kPoolJoinPollInterval,
                   [&runtime, &pool, completion = std::move(completion)]() mutable {
                     wait_for_all_shards(runtime, pool, std::move(completion));
                   });
}

void start_store(Runtime& runtime, Disk& disk, StoreOptions options,
                 std::unique_ptr<StoreState> state, OpenCompletion completion) {
  const std::shared_ptr<SpacePool> pool = options.pool;
  if (!pool) {
    if (state->superblock.pool_shard_count != 0 && !options.is_read_only &&
        options.pool_shard_count == 0) {
      return completion(absl::FailedPreconditionError("the shard was opened without its pool"));
    }
    return completion(
        std::make_unique<DiskStore>(runtime, disk, std::move(options), std::move(state)));
  }
  const Result<std::size_t> index = pool->add_shard(
      state->get_geometry(), PoolMember::compute_min_quota(*state), state->table.get_extents());
  if (!index.ok()) return completion(index.status());
  wait_for_all_shards(runtime, *pool,
                      [&runtime, &disk, index = *index, options = std::move(options),
                       state = std::move(state), completion = std::move(completion)]() mutable {
                        completion(std::make_unique<DiskStore>(runtime, disk, std::move(options),
                                                               std::move(state), index));
                      });
}

}  // namespace
}  // namespace storage

std::uint64_t Store::compute_disk_size(std::uint64_t capacity) {
  return storage::Geometry::compute(capacity).get_disk_size();
}

void Store::open(Runtime& runtime, Disk& disk, StoreOptions options,
                 absl::AnyInvocable<void(Result<std::unique_ptr<Store>>)> completion) {
  const StoreOptions recovery_options{.capacity = options.capacity,
                                      .is_read_only = options.is_read_only,
                                      .salvage_losses = options.salvage_losses,
                                      .log_size_limit = options.log_size_limit,
                                      .prewrites_log = options.prewrites_log,
                                      .pool_shard_count = options.pool_shard_count};
  storage::recover_state(
      runtime, disk, recovery_options,
      [&runtime, &disk, options = std::move(options), completion = std::move(completion)](
          Result<std::unique_ptr<storage::StoreState>> state) mutable {
        if (!state.ok()) return completion(state.status());
        storage::start_store(runtime, disk, std::move(options), *std::move(state),
                             std::move(completion));
      });
}

}  // namespace bulkhead

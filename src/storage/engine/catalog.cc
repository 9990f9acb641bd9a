#include "storage/engine/catalog.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "common/check.h"
#include "common/volume_id.h"

namespace bulkhead::storage {
namespace {

constexpr std::size_t kMaxScrubStateSize = 256;
// A manifest has one word for a Reservation: these flags, and the size. A thin replica has its
// size in blocks and its head limit in chunks instead.
constexpr std::uint64_t kUnreservedFlag = 1;
constexpr std::uint64_t kRetainedFlag = 2;
constexpr std::uint64_t kOvercommittedFlag = 4;
constexpr std::uint64_t kThinFlag = 8;
constexpr unsigned kFlagBitCount = 4;
constexpr unsigned kHeadLimitShift = kFlagBitCount + std::bit_width(kMaxVolumeSize / kBlockSize);
static_assert(kHeadLimitShift + std::bit_width(kMaxVolumeSize / kChunkSize) <= 64);

std::uint64_t encode_reservation(const Reservation& reservation) {
  const std::uint64_t flags = (reservation.is_reserved ? 0 : kUnreservedFlag) |
                              (reservation.is_retained ? kRetainedFlag : 0) |
                              (reservation.is_overcommitted ? kOvercommittedFlag : 0);
  if (reservation.head_limit == 0) return reservation.size | flags;
  return reservation.head_limit / kChunkSize << kHeadLimitShift |
         reservation.size / kBlockSize << kFlagBitCount | kThinFlag | flags;
}

Reservation decode_reservation(std::uint64_t word) {
  Reservation reservation{.size = word >> kFlagBitCount << kFlagBitCount,
                          .is_reserved = (word & kUnreservedFlag) == 0,
                          .is_retained = (word & kRetainedFlag) != 0,
                          .is_overcommitted = (word & kOvercommittedFlag) != 0};
  if ((word & kThinFlag) == 0) return reservation;
  reservation.size = (word % (std::uint64_t{1} << kHeadLimitShift) >> kFlagBitCount) * kBlockSize;
  reservation.head_limit = (word >> kHeadLimitShift) * kChunkSize;
  return reservation;
}

void append_write(StoredReplica& replica, ByteRange range, bool is_trim = false) {
  replica.uncommitted_writes.push_back({++replica.last_sequence, range, is_trim});
}

void commit_writes(StoredReplica& replica, Sequence sequence) {
  for (; replica.committed_sequence < sequence; ++replica.committed_sequence) {
    replica.uncommitted_writes.pop_front();
  }
}

// The bytes that a manifest spends on a block index or a block count of `replica`.
std::size_t get_block_index_size(const StoredReplica& replica) {
  return std::bit_width(replica.size / kBlockSize) / 8 + 1;
}

// The highest bit of a block count of `index_size` bytes, which no count needs, marks a trim.
std::uint64_t get_trim_flag(std::size_t index_size) {
  return std::uint64_t{1} << (8 * index_size - 1);
}

Status validate_range(const StoredReplica& replica, ByteRange range) {
  if (range.offset % kBlockSize == 0 && range.length % kBlockSize == 0 &&
      range.offset <= replica.size && range.length <= replica.size - range.offset) {
    return {};
  }
  return make_error(StatusCode::kOutOfRange,
                    "offset {} and length {} are not whole blocks of a replica of {} bytes",
                    range.offset, range.length, replica.size);
}

Status validate_sequence(const StoredReplica& replica, Sequence sequence, bool is_valid) {
  if (is_valid) return {};
  return make_error(StatusCode::kOutOfRange, "sequence {} is invalid when last_sequence is {}",
                    sequence, replica.last_sequence);
}

Status validate_next_sequence(const StoredReplica& replica, Sequence sequence) {
  return validate_sequence(
      replica, sequence, sequence > replica.last_sequence && sequence - 1 == replica.last_sequence);
}

Status make_image_error(ImageId id) {
  return make_error(StatusCode::kNotFound, "volume {} has no replica with snapshot {}",
                    format_volume_id(id.pair_id), id.snapshot_id);
}

// Deleting an unreserved replica must free all rows of its head, and a snapshot may have clones.
Status make_unreserved_error(PairId id) {
  return make_error(StatusCode::kFailedPrecondition,
                    "the replica of volume {} cannot both be unreserved and have snapshots",
                    format_volume_id(id));
}

// It only holds a cut for future clones. The snapshots of a volume have a sequence number.
bool is_staged_origin(const Lineage& lineage) {
  return std::ranges::all_of(lineage.get_images(), [](const auto& entry) {
    const Image& image = entry.second;
    return entry.first == kHeadSlot ? image.counts.row_chunk_count == 0
                                    : image.snapshot.sequence == 0;
  });
}

// The bytes that the record changes in its image.
ByteRange get_changed_range(const Record& record) {
  if (record.type != RecordType::kFreeChunk) return record.range;
  return {round_down(record.range.offset, kChunkSize), kChunkSize};
}

// Calls `function(update)` for each chunk of a record with blocks.
template <typename Function>
void visit_updates(Record& record, const Function& function) {
  const auto* extent = record.extents.begin();
  std::span<Buffer> blocks = record.logged_blocks;
  for (const ChunkSpan& span : split_into_chunks(record.range)) {
    const auto checksums = std::span(record.checksums).subspan(span.range_block, span.block_count);
    const std::size_t count = *extent == kNoExtent ? std::ranges::count_if(checksums, has_data) : 0;
    function(BlockUpdate{span.chunk_index, span.first_block, checksums, blocks.first(count),
                         *extent++, record.batch_number});
    blocks = blocks.subspan(count);
  }
}

StoredSnapshot make_snapshot(const StoredReplica& replica, const Record& record) {
  if (record.type == RecordType::kCreateSnapshot) {
    return {record.snapshot_id, record.sequence, replica.oldest_listable_sequence, replica.size,
            record.metadata};
  }
  Decoder decoder(record.metadata);
  StoredSnapshot snapshot;
  return decode_snapshot(decoder, snapshot) ? snapshot : StoredSnapshot();
}

void mark_bad_blocks(CatalogEntry& replica, const Record& record) {
  MarkGroup group;
  if (!Decoder(record.metadata).read_value(group)) return;
  if (group.get_origin() != kConflictOrigin)
    group.block_mask &= replica.lineage->find_written_blocks(kHeadSlot, group.chunk_index);
  replica.bad_blocks.add_group(group);
}

}  // namespace

const CatalogEntry* Catalog::find_replica(PairId id) const {
  const auto entry = replicas_.find(id);
  return entry == replicas_.end() ? nullptr : &entry->second;
}

const CatalogEntry& Catalog::get_replica(PairId id) const {
  const CatalogEntry* replica = find_replica(id);
  BULKHEAD_CHECK(replica != nullptr, "volume {} has no replica", format_volume_id(id));
  return *replica;
}

ImageView Catalog::find_image(ImageId id) const {
  const CatalogEntry* replica = find_replica(id.pair_id);
  return replica == nullptr ? ImageView() : replica->lineage->find_image(id.snapshot_id);
}

ImageView Catalog::get_image(ImageId id) const {
  const ImageView image = find_image(id);
  BULKHEAD_CHECK(image.lineage != nullptr, "{}", get_message(make_image_error(id)));
  return image;
}

std::uint64_t Catalog::compute_newly_pinned_bytes(ImageId id, ByteRange range) const {
  const ImageView image = get_image(id);
  return image.lineage->count_newly_pinned_rows(image.slot, find_chunks(range)) * kChunkSize;
}

std::uint64_t Catalog::compute_uncredited_bytes(PairId id, ByteRange range, bool is_trim) const {
  const CatalogEntry& replica = get_replica(id);
  if (replica.stored.head_limit == 0) return 0;
  const std::uint64_t credit_bytes = replica.stored.head_limit - replica.get_head_row_bytes();
  const ChunkRange chunks = find_chunks(range);
  std::uint64_t byte_count = (chunks.end - chunks.first) * kChunkSize;
  if (byte_count <= credit_bytes) return 0;
  if (is_trim) {
    byte_count = 0;
    replica.lineage->visit_origin_chunks(chunks, [&](std::uint64_t) { byte_count += kChunkSize; });
  } else {
    replica.lineage->visit_head_rows(chunks, [&](std::uint64_t) { byte_count -= kChunkSize; });
  }
  return byte_count - std::min(byte_count, credit_bytes);
}

std::uint64_t Catalog::compute_revert_pinned_bytes(ImageId id) const {
  const ImageView image = get_image(id);
  return image.lineage->count_revert_pinned_rows(image.slot) * kChunkSize;
}

// The rows of a snapshot are pinned, so one with a blank head occupies nobody's space.
bool Catalog::has_unreserved_replica() const {
  return std::ranges::any_of(unreserved_ids_, [this](PairId id) {
    return get_replica(id).lineage->get_images().size() == 1;
  });
}

std::uint64_t CatalogEntry::get_used_size() const {
  const Lineage::RowMap& rows = lineage->get_rows();
  std::uint64_t size = rows.empty() ? 0 : (rows.rbegin()->first.chunk_index + 1) * kChunkSize;
  for (const auto& [slot, image] : lineage->get_images()) {
    size = std::max(size, round_up(image.snapshot.size, kChunkSize));
  }
  if (const ImageView origin = lineage->get_origin(); origin.lineage != nullptr) {
    size = std::max(size, round_up(origin.get_image().snapshot.size, kChunkSize));
  }
  for (const UncommittedWrite& write : stored.uncommitted_writes) {
    size = std::max(size, round_up(write.range.get_end(), kChunkSize));
  }
  return size;
}

Status Catalog::validate_record(const Record& record) const {
  const std::size_t size_limit =
      record.type == RecordType::kSetScrubState ? kMaxScrubStateSize : kMaxMetadataSize;
  if (record.metadata.size() > size_limit) {
    return make_error(StatusCode::kInvalidArgument, "metadata of {} bytes exceeds the limit of {}",
                      record.metadata.size(), size_limit);
  }
  if (record.is_for_lineage()) return validate_lineage_record(record);
  if (!record.is_for_replica()) return {};
  if (record.is_creation()) return validate_creation(record);
  const CatalogEntry* replica = find_replica(record.pair_id);
  if (replica == nullptr) {
    return make_error(StatusCode::kNotFound, "volume {} has no replica",
                      format_volume_id(record.pair_id));
  }
  const StoredReplica& stored = replica->stored;
  if (stored.is_retained && record.type != RecordType::kSetReplicaMetadata &&
      record.type != RecordType::kResetSequence && record.type != RecordType::kUnlinkReplica) {
    return make_error(StatusCode::kFailedPrecondition, "the retained image {:016x} is read-only",
                      record.pair_id);
  }
  switch (record.type) {
    case RecordType::kGrowReplica: {
      const Reservation next = read_reservation(record);
      if (!next.is_reserved && replica->lineage->get_images().size() > 1 &&
          !is_staged_origin(*replica->lineage)) {
        return make_unreserved_error(record.pair_id);
      }
      if (next.head_limit != 0 && next.head_limit < replica->get_head_row_bytes()) {
        return make_error(StatusCode::kInvalidArgument, "head_limit={} is below the {} in use",
                          next.head_limit, replica->get_head_row_bytes());
      }
      return validate_reservation(stored, next);
    }
    case RecordType::kShrinkReplica:
      if (record.range.length % kChunkSize == 0 && record.range.length < stored.size &&
          record.range.length >= replica->get_used_size()) {
        return {};
      }
      return make_error(StatusCode::kInvalidArgument, "a replica of {} bytes cannot shrink to {}",
                        stored.size, record.range.length);
    case RecordType::kCommit:
      return validate_sequence(stored, record.sequence, record.sequence <= stored.last_sequence);
    case RecordType::kFreeTrimmedRows:
      BULKHEAD_RETURN_IF_ERROR(validate_range(stored, record.range));
      return validate_sequence(stored, record.sequence,
                               record.sequence <= stored.committed_sequence);
    case RecordType::kCreateSnapshot:
      BULKHEAD_RETURN_IF_ERROR(validate_next_sequence(stored, record.sequence));
      return validate_new_snapshot(record.pair_id, make_snapshot(stored, record));
    case RecordType::kWrite:
    case RecordType::kWriteZeros:
    case RecordType::kRevertReplica:
      BULKHEAD_RETURN_IF_ERROR(validate_next_sequence(stored, record.sequence));
      [[fallthrough]];
    default:
      BULKHEAD_RETURN_IF_ERROR(validate_range(stored, record.range));
      return validate_image_record(record);
  }
}

Status Catalog::validate_creation(const Record& record) const {
  if (find_replica(record.pair_id) != nullptr) {
    return make_error(StatusCode::kAlreadyExists, "volume {} already has a replica",
                      format_volume_id(record.pair_id));
  }
  const Reservation reservation = read_reservation(record);
  if (record.type == RecordType::kCreateReplica) return validate_reservation({}, reservation);
  const ImageId origin_id(PairId(std::uint64_t{record.sequence}), record.snapshot_id);
  const ImageView origin = find_image(origin_id);
  if (record.type == RecordType::kRetainImage) {
    if (origin.lineage == nullptr || origin_id.snapshot_id == kOriginSnapshotId)
      return make_image_error(origin_id);
    const StoredReplica& source = get_replica(origin_id.pair_id).stored;
    if (!source.is_reserved) return make_unreserved_error(origin_id.pair_id);
    return validate_space(
        get_provisioned_size(source.size, /*is_reserved=*/false),
        Geometry::compute_replica_entry_size(source.size) + Geometry::kSnapshotEntrySize);
  }
  if (origin.slot == kHeadSlot) return make_image_error(origin_id);
  if (origin.lineage->compute_clone_depth() >= kMaxCloneDepth) {
    return make_error(StatusCode::kResourceExhausted,
                      "volume {} ends a chain of {} clones, which is the limit",
                      format_volume_id(origin_id.pair_id), kMaxCloneDepth);
  }
  if (const std::uint64_t size = origin.get_image().snapshot.size; record.range.length < size) {
    return make_error(StatusCode::kInvalidArgument, "size {} is below the snapshot's {}",
                      record.range.length, size);
  }
  return validate_reservation({}, reservation);
}

Status Catalog::validate_image_record(const Record& record) const {
  const ImageId id(record.pair_id, record.snapshot_id);
  const ImageView image = find_image(id);
  if (image.lineage == nullptr) return make_image_error(id);
  if (record.type == RecordType::kRepairBlocks) return {};
  if (id.snapshot_id == kOriginSnapshotId) return make_image_error(id);
  const StoredReplica& stored = get_replica(id.pair_id).stored;
  if (!stored.is_reserved && image.lineage->get_images().size() > 1 &&
      (record.type == RecordType::kRevertReplica ||
       (image.slot == kHeadSlot && record.has_blocks()))) {
    return make_unreserved_error(id.pair_id);
  }
  switch (record.type) {
    case RecordType::kAddSnapshot:
      return validate_new_snapshot(id.pair_id, make_snapshot(stored, record));
    case RecordType::kSetSnapshotMetadata:
      if (record.metadata.size() > kMaxSnapshotMetadataSize) {
        return make_error(StatusCode::kInvalidArgument, "snapshot metadata exceeds {} bytes",
                          kMaxSnapshotMetadataSize);
      }
      [[fallthrough]];
    case RecordType::kDeleteSnapshot:
    case RecordType::kRevertReplica:
      if (image.slot == kHeadSlot) return make_image_error(id);
      return validate_space(
          record.type == RecordType::kRevertReplica ? compute_revert_pinned_bytes(id) : 0, 0);
    case RecordType::kFreeChunk:
    case RecordType::kInstallBlocks:
      if (image.get_image().clone_count > 0) {
        return make_error(StatusCode::kFailedPrecondition, "snapshot {} has clones",
                          id.snapshot_id);
      }
      return validate_block_space(record);
    default:
      if (image.slot != kHeadSlot) return make_image_error(id);
      if (record.type != RecordType::kWrite && record.type != RecordType::kWriteZeros) return {};
      return validate_block_space(record);
  }
}

Status Catalog::validate_block_space(const Record& record) const {
  const ByteRange range = get_changed_range(record);
  // Counting takes a search, which a store with room for the worst case can skip.
  if (range.length + 2 * kChunkSize <= get_physical_free_bytes()) return {};
  std::uint64_t byte_count =
      compute_newly_pinned_bytes({record.pair_id, record.snapshot_id}, range);
  if (record.snapshot_id == 0) {
    byte_count +=
        compute_uncredited_bytes(record.pair_id, range, record.type == RecordType::kWriteZeros);
  }
  return validate_space(byte_count, 0);
}

Status Catalog::validate_new_snapshot(PairId id, const StoredSnapshot& snapshot) const {
  const CatalogEntry& replica = get_replica(id);
  if (!replica.stored.is_reserved) return make_unreserved_error(id);
  if (snapshot.id == 0 || snapshot.id == kOriginSnapshotId || snapshot.size > replica.stored.size ||
      snapshot.metadata.size() > kMaxSnapshotMetadataSize) {
    return make_error(StatusCode::kInvalidArgument,
                      "snapshot {} has an invalid id, size ({}) or metadata size ({})", snapshot.id,
                      snapshot.size, snapshot.metadata.size());
  }
  if (replica.lineage->find_image(snapshot.id).lineage != nullptr) {
    return make_error(StatusCode::kAlreadyExists, "volume {} already has snapshot {}",
                      format_volume_id(id), snapshot.id);
  }
  if (replica.lineage->get_live_slots().size() > kMaxSnapshotCount) {
    return make_error(StatusCode::kOutOfRange, "volume {} has its limit of {} snapshots",
                      format_volume_id(id), kMaxSnapshotCount);
  }
  return validate_space(0, Geometry::kSnapshotEntrySize);
}

Status Catalog::validate_lineage_record(const Record& record) const {
  const Lineage* lineage = lineages_.find_lineage(record.pair_id);
  if (lineage != nullptr && record.range.get_end() <= kMaxVolumeSize) {
    if (record.type == RecordType::kCollectRows) return {};
    const auto fold = lineage->find_fold(find_chunks(record.range).first);
    if (fold && (lineage->get_folded_blocks(*fold, record.type == RecordType::kFoldUp) &
                 ~compute_block_mask(fold->chunk_index, record.range)) == 0) {
      return {};
    }
  }
  return make_error(StatusCode::kNotFound, "lineage {} has no such rows at offset {}",
                    record.pair_id, record.range.offset);
}

Status Catalog::validate_reservation(const Reservation& current, const Reservation& next) const {
  const std::uint64_t old_size = current.size;
  const std::uint64_t new_size = next.size;
  if (new_size < old_size || new_size > kMaxVolumeSize || new_size % kBlockSize != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "size {} is not a multiple of {} between {} and {}", new_size, kBlockSize,
                      old_size, kMaxVolumeSize);
  }
  if (next.head_limit % kChunkSize != 0 || (next.head_limit != 0 && !next.is_reserved)) {
    return make_error(StatusCode::kInvalidArgument, "head_limit={} is invalid with is_reserved={}",
                      next.head_limit, next.is_reserved);
  }
  const std::uint64_t old_bytes = current.get_committed_bytes();
  return validate_space(std::max(next.get_committed_bytes(), old_bytes) - old_bytes,
                        Geometry::compute_replica_entry_size(new_size) -
                            Geometry::compute_replica_entry_size(old_size));
}

// Without snapshots, the entries of the replicas that the capacity admits always fit.
Status Catalog::validate_space(std::uint64_t size, std::uint64_t entry_size) const {
  if (size > get_physical_free_bytes()) {
    return make_error(StatusCode::kResourceExhausted,
                      "the replica needs {} more bytes, and {} of the capacity of {} are free",
                      size, get_physical_free_bytes(), capacity_);
  }
  const std::uint64_t snapshot_count = lineages_.get_snapshot_count();
  if (entry_size == 0 || snapshot_count == 0 ||
      replica_entry_bytes_ + snapshot_count * Geometry::kSnapshotEntrySize + entry_size <=
          geometry_.get_catalog_size()) {
    return {};
  }
  return make_error(StatusCode::kResourceExhausted,
                    "the manifest is full with {} replicas and {} snapshots; delete some snapshots",
                    replicas_.size(), snapshot_count);
}

void Catalog::apply_record(Record record) {
  table_.record_peak(get_committed_bytes() / kChunkSize);
  if (record.is_for_lineage()) return apply_lineage_record(record);
  if (!record.is_for_replica()) return apply_node_record(std::move(record));
  if (record.type == RecordType::kRetainImage) return retain_image(std::move(record));
  if (record.is_creation()) return create_replica(std::move(record));
  if (record.type == RecordType::kDeleteReplica || record.type == RecordType::kUnlinkReplica)
    return delete_replica(record);
  CatalogEntry& replica = replicas_.at(record.pair_id);
  apply_replica_record(replica, record);
  count_unreserved_rows(replica);
}

void Catalog::count_unreserved_rows(CatalogEntry& replica) {
  const std::uint64_t byte_count =
      replica.stored.is_reserved
          ? 0
          : subtract_saturating(replica.get_head_row_bytes(), replica.stored.get_committed_bytes());
  unreserved_row_bytes_ += byte_count - std::exchange(replica.unreserved_row_bytes, byte_count);
}

void Catalog::apply_replica_record(CatalogEntry& replica, Record& record) {
  StoredReplica& stored = replica.stored;
  switch (record.type) {
    case RecordType::kCommit:
      return commit_writes(stored, record.sequence);
    case RecordType::kResetSequence:
      stored.last_sequence = stored.committed_sequence = record.sequence;
      // A record of format 2 has no metadata, and its copy has no trims.
      if (!Decoder(record.metadata).read_value(stored.oldest_listable_sequence)) {
        stored.oldest_listable_sequence = record.sequence;
      }
      stored.uncommitted_writes.clear();
      if (stored.revert_sequence > record.sequence) {
        stored.revert_sequence = Sequence();
        stored.revert_snapshot_id = SnapshotId();
      }
      return replica.lineage->lower_version_floor(record.sequence);
    case RecordType::kSetReplicaMetadata:
      stored.metadata = std::move(record.metadata);
      return;
    case RecordType::kGrowReplica:
      return set_reservation(record.pair_id, stored, read_reservation(record));
    case RecordType::kShrinkReplica:
      return resize_replica(record.pair_id, stored, record.range.length);
    case RecordType::kDeleteSnapshot:
      return lineages_.delete_image(get_image({record.pair_id, record.snapshot_id}));
    case RecordType::kMarkBadBlocks:
      return mark_bad_blocks(replica, record);
    case RecordType::kFreeTrimmedRows:
      return lineages_.change_lineage(*replica.lineage, [&] {
        stored.oldest_listable_sequence = std::max(
            stored.oldest_listable_sequence,
            replica.lineage->free_trimmed_rows(find_chunks(record.range), record.sequence));
      });
    default:
      lineages_.change_lineage(*replica.lineage, [&] { apply_image_record(replica, record); });
      return cover_head_rows(record.pair_id, replica);
  }
}

void Catalog::cover_head_rows(PairId id, CatalogEntry& replica) {
  if (replica.stored.head_limit == 0 || replica.get_head_row_bytes() <= replica.stored.head_limit)
    return;
  Reservation next = replica.stored;
  next.head_limit = replica.get_head_row_bytes();
  set_reservation(id, replica.stored, next);
}

void Catalog::create_replica(Record record) {
  const ImageView origin =
      record.type == RecordType::kCloneReplica
          ? get_image({PairId(std::uint64_t{record.sequence}), record.snapshot_id})
          : ImageView();
  CatalogEntry& replica = replicas_[record.pair_id];
  replica.lineage = &lineages_.create_lineage(origin);
  set_reservation(record.pair_id, replica.stored, read_reservation(record));
  replica.stored.metadata = std::move(record.metadata);
  if (origin.lineage == nullptr) return;
  replica.stored.last_sequence = replica.stored.committed_sequence = kOriginVersion;
}

// The image is a clone of a snapshot that is deleted at once, so only the image keeps it.
void Catalog::retain_image(Record record) {
  CatalogEntry& source = replicas_.at(PairId(std::uint64_t{record.sequence}));
  Lineage& lineage = *source.lineage;
  const ImageSlot source_slot = lineage.find_image(record.snapshot_id).slot;
  // No live snapshot has this id, and a sequence number of 0 would denote a staged origin.
  lineages_.change_lineage(lineage, [&] {
    lineage.add_snapshot(
        source_slot,
        {.id = kOriginSnapshotId, .sequence = kOriginVersion, .size = source.stored.size});
  });
  const ImageView origin{&lineage, lineage.get_live_slots().at(kOriginSnapshotId)};
  CatalogEntry& image = replicas_[record.pair_id];
  image.lineage = &lineages_.create_lineage(origin);
  lineages_.delete_image(origin);
  if (source_slot == kHeadSlot) {
    image.stored = source.stored;
    static_cast<Reservation&>(image.stored) = {};
    image.stored.bad_block_counts.clear();
    image.bad_blocks.add_marks(source.bad_blocks);
  }
  image.stored.metadata = std::move(record.metadata);
  set_reservation(record.pair_id, image.stored, read_reservation(record));
}

void Catalog::delete_replica(const Record& record) {
  auto entry = replicas_.extract(record.pair_id);
  Lineage& lineage = *entry.mapped().lineage;
  const LineageId id = lineage.get_id();
  set_reservation(record.pair_id, entry.mapped().stored, {});
  unreserved_row_bytes_ -= entry.mapped().unreserved_row_bytes;
  std::vector<ImageSlot> slots;
  for (const auto& [slot, image] : lineage.get_images()) {
    if (!image.is_deleted) slots.push_back(slot);
  }
  for (const ImageSlot slot : slots) lineages_.delete_image({&lineage, slot});
  if (record.type == RecordType::kDeleteReplica && lineages_.find_lineage(id) != nullptr) {
    lineages_.change_lineage(lineage, [&] { lineage.collect_rows(kAllChunks); });
  }
}

void Catalog::apply_image_record(CatalogEntry& replica, Record& record) {
  StoredReplica& stored = replica.stored;
  Lineage& lineage = *replica.lineage;
  if (record.type == RecordType::kCreateSnapshot) {
    append_write(stored, {});
    return lineage.add_snapshot(kHeadSlot, make_snapshot(stored, record));
  }
  const ImageView image = lineage.find_image(record.snapshot_id);
  const ByteRange range = get_changed_range(record);
  if (record.snapshot_id == 0) replica.bad_blocks.erase_marks(range);
  switch (record.type) {
    case RecordType::kWrite:
    case RecordType::kInstallBlocks:
      if (record.type == RecordType::kWrite) append_write(stored, range);
      return visit_updates(record, [&](const BlockUpdate& update) {
        if (record.type != RecordType::kWrite) lineage.watched_chunks.erase(update.chunk_index);
        lineage.store_blocks(image.slot, update, record.sequence);
      });
    case RecordType::kWriteZeros:
      append_write(stored, range, /*is_trim=*/true);
      return lineage.store_zeros(range, stored.size, record.sequence);
    case RecordType::kFreeChunk:
      if (range.offset >= stored.size) return;
      lineage.watched_chunks.erase(find_chunks(range).first);
      return lineage.free_chunk(image.slot, find_chunks(range).first, record.sequence);
    case RecordType::kRepairBlocks:
      return visit_updates(record, [&](const BlockUpdate& update) {
        image.lineage->repair_blocks(image.slot, update);
      });
    case RecordType::kAddSnapshot:
      return lineage.add_snapshot(image.slot, make_snapshot(stored, record));
    case RecordType::kSetSnapshotMetadata:
      image.get_image().snapshot.metadata = std::move(record.metadata);
      return;
    case RecordType::kRevertReplica:
      append_write(stored, {0, stored.size});
      stored.oldest_listable_sequence = stored.revert_sequence = record.sequence;
      stored.revert_snapshot_id = record.snapshot_id;
      replica.bad_blocks.erase_marks({0, stored.size});
      return lineage.revert_head(image.slot, record.sequence);
    default:
      return;
  }
}

void Catalog::apply_lineage_record(Record& record) {
  Lineage& lineage = *lineages_.find_lineage(record.pair_id);
  lineages_.change_lineage(lineage, [&] {
    if (!record.has_blocks()) return lineage.collect_rows(find_chunks(record.range));
    visit_updates(record, [&](const BlockUpdate& update) {
      lineage.fold_rows(*lineage.find_fold(update.chunk_index), record.type == RecordType::kFoldUp,
                        update);
    });
  });
}

void Catalog::apply_node_record(Record record) {
  if (record.type == RecordType::kSetNodeMetadata)
    node_metadata_ = std::move(record.metadata);
  else if (record.type == RecordType::kSetScrubState)
    scrub_state_ = std::move(record.metadata);
  else if (record.type == RecordType::kAddLogDamage)
    add_log_damage(record);
  else if (record.type == RecordType::kClearLogDamage)
    log_damage_.reset();
}

void Catalog::add_log_damage(const Record& record) {
  LogDamage& damage = log_damage_ ? *log_damage_ : log_damage_.emplace();
  Decoder decoder(record.metadata);
  for (PairId id; decoder.read_value(id);) {
    if (!damage.affects(id))
      damage.pair_ids.insert(std::ranges::lower_bound(damage.pair_ids, id), id);
  }
  if (record.sequence != 0 || damage.pair_ids.size() > kMaxDamagedPairCount) {
    damage = {.affects_all_replicas = true};
  }
}

void Catalog::set_reservation(PairId id, Reservation& current, const Reservation& next) {
  provisioned_bytes_ += next.get_provisioned_bytes() - current.get_provisioned_bytes();
  head_bytes_ += next.get_committed_bytes() - current.get_committed_bytes();
  if (unreserved_ids_.erase(id) != 0) exempt_bytes_ -= current.get_provisioned_bytes();
  if (!next.is_reserved && !next.is_retained) {
    unreserved_ids_.insert(id);
    exempt_bytes_ += next.get_provisioned_bytes();
  }
  overcommitted_bytes_ += next.get_overcommitted_bytes() - current.get_overcommitted_bytes();
  replica_entry_bytes_ += Geometry::compute_replica_entry_size(next.size) -
                          Geometry::compute_replica_entry_size(current.size);
  current = next;
}

void Catalog::resize_replica(PairId id, Reservation& reservation, std::uint64_t size) {
  Reservation next = reservation;
  next.size = size;
  set_reservation(id, reservation, next);
}

Status Catalog::validate_listing(ImageId id, Sequence base, ByteRange range) const {
  const ImageView image = find_image(id);
  if (image.lineage == nullptr) return make_image_error(id);
  const StoredReplica& stored = get_replica(id.pair_id).stored;
  const Sequence oldest_sequence = image.slot == kHeadSlot
                                       ? stored.oldest_listable_sequence
                                       : image.get_image().snapshot.oldest_listable_sequence;
  if (range.length == 0 || (base != 0 && base < oldest_sequence)) {
    return make_error(StatusCode::kOutOfRange, "volume {} cannot list {} bytes from sequence {}",
                      format_volume_id(id.pair_id), range.length, base);
  }
  return validate_range(stored, range);
}

EncodedCatalog Catalog::encode() const {
  std::string tail;
  append_array(tail, scrub_state_);
  const LogDamage damage = log_damage_.value_or(LogDamage());
  append_value(tail, static_cast<std::uint8_t>(log_damage_.has_value()));
  append_value(tail, static_cast<std::uint8_t>(damage.affects_all_replicas));
  append_array(tail, damage.pair_ids);
  std::string lineages;
  lineages_.encode(lineages);
  std::string output;
  append_array(output, node_metadata_);
  append_value(output, static_cast<std::uint32_t>(replicas_.size()));
  for (const auto& [id, replica] : replicas_) {
    append_value(output, id);
    append_value(output, encode_reservation(replica.stored));
    append_value(output, replica.stored.committed_sequence);
    append_array(output, replica.stored.metadata);
    append_value(output, static_cast<std::uint32_t>(replica.stored.uncommitted_writes.size()));
    const std::size_t index_size = get_block_index_size(replica.stored);
    for (const UncommittedWrite& write : replica.stored.uncommitted_writes) {
      append_integer(output, write.range.offset / kBlockSize, index_size);
      const std::uint64_t flag = write.is_trim ? get_trim_flag(index_size) : 0;
      append_integer(output, write.range.length / kBlockSize | flag, index_size);
    }
    append_value(tail, replica.stored.oldest_listable_sequence);
    replica.bad_blocks.encode(tail);
    append_value(lineages, replica.lineage->get_id());
    append_value(lineages, replica.stored.revert_sequence);
    append_value(lineages, replica.stored.revert_snapshot_id);
  }
  return {std::move(output), std::move(tail), std::move(lineages)};
}

bool Catalog::decode_head(Decoder& decoder) {
  std::uint32_t replica_count = 0;
  if (!decoder.read_array(node_metadata_) || !decoder.read_value(replica_count)) return false;
  for (std::uint32_t i = 0; i < replica_count; ++i) {
    PairId id;
    std::uint64_t word = 0;
    if (!decoder.read_value(id) || !decoder.read_value(word) || replicas_.contains(id))
      return false;
    const Reservation reservation = decode_reservation(word);
    if (!validate_reservation({}, reservation).ok()) return false;
    StoredReplica& stored = replicas_[id].stored;
    set_reservation(id, stored, reservation);
    std::uint32_t write_count = 0;
    if (!decoder.read_value(stored.committed_sequence) || !decoder.read_array(stored.metadata) ||
        !decoder.read_value(write_count)) {
      return false;
    }
    stored.last_sequence = stored.committed_sequence;
    const std::size_t index_size = get_block_index_size(stored);
    for (; write_count > 0; --write_count) {
      std::uint64_t first_block = 0;
      std::uint64_t block_count = 0;
      if (!decoder.read_integer(first_block, index_size) ||
          !decoder.read_integer(block_count, index_size)) {
        return false;
      }
      const std::uint64_t flag = block_count & get_trim_flag(index_size);
      append_write(stored, {first_block * kBlockSize, (block_count - flag) * kBlockSize},
                   /*is_trim=*/flag != 0);
    }
    stored.oldest_listable_sequence = stored.last_sequence;  // Format 2 kept no trims.
  }
  return true;
}

bool Catalog::decode_tail(Decoder& decoder) {
  if (decoder.is_at_end()) return true;
  std::uint8_t has_damage = 0;
  std::uint8_t affects_all_replicas = 0;
  std::vector<PairId> damaged_ids;
  if (!decoder.read_array(scrub_state_) || !decoder.read_value(has_damage) ||
      !decoder.read_value(affects_all_replicas) || !decoder.read_array(damaged_ids)) {
    return false;
  }
  if (has_damage != 0) log_damage_ = {affects_all_replicas != 0, std::move(damaged_ids)};
  for (auto& [id, replica] : replicas_) {
    if (!decoder.read_value(replica.stored.oldest_listable_sequence) ||
        !replica.bad_blocks.decode(decoder)) {
      return false;
    }
  }
  return true;
}

bool Catalog::decode_lineages(Decoder& decoder) {
  if (decoder.is_at_end()) {
    for (auto& [id, replica] : replicas_) replica.lineage = &lineages_.add_format2_lineage(id);
    return true;
  }
  if (!lineages_.decode(decoder)) return false;
  for (auto& [id, replica] : replicas_) {
    LineageId lineage_id = 0;
    if (!decoder.read_value(lineage_id) || !decoder.read_value(replica.stored.revert_sequence) ||
        !decoder.read_value(replica.stored.revert_snapshot_id)) {
      return false;
    }
    replica.lineage = lineages_.find_lineage(lineage_id);
    if (replica.lineage == nullptr || !replica.lineage->get_images().contains(kHeadSlot)) {
      return false;
    }
    count_unreserved_rows(replica);
  }
  return true;
}

}  // namespace bulkhead::storage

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
// The rows that one call of list_changes() visits.
constexpr std::size_t kMaxListedRowCount = 16384;

void append_write(StoredReplica& replica, ByteRange range) {
  replica.uncommitted_writes.push_back({++replica.last_sequence, range});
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

std::uint64_t CatalogEntry::get_used_size() const {
  std::uint64_t size = 0;
  for (const Rows* map : {&rows, &trimmed_rows}) {
    if (!map->empty())
      size = std::max(size, (map->rbegin()->first + std::uint64_t{1}) * kChunkSize);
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
  if (!record.is_for_replica()) return {};
  const CatalogEntry* replica = find_replica(record.pair_id);
  if (record.type == RecordType::kCreateReplica) {
    if (replica == nullptr) return validate_size(0, record.range.length);
    return make_error(StatusCode::kAlreadyExists, "volume {} already has a replica",
                      format_volume_id(record.pair_id));
  }
  if (replica == nullptr) {
    return make_error(StatusCode::kNotFound, "volume {} has no replica",
                      format_volume_id(record.pair_id));
  }
  const StoredReplica& stored = replica->stored;
  switch (record.type) {
    case RecordType::kGrowReplica:
      return validate_size(stored.size, record.range.length);
    case RecordType::kShrinkReplica:
      if (record.range.length % kChunkSize == 0 && record.range.length < stored.size &&
          record.range.length >= replica->get_used_size()) {
        return {};
      }
      return make_error(StatusCode::kInvalidArgument, "a replica of {} bytes cannot shrink to {}",
                        stored.size, record.range.length);
    case RecordType::kCommit:
      return validate_sequence(stored, record.sequence, record.sequence <= stored.last_sequence);
    case RecordType::kWrite:
    case RecordType::kWriteZeros:
      BULKHEAD_RETURN_IF_ERROR(validate_range(stored, record.range));
      return validate_sequence(
          stored, record.sequence,
          record.sequence > stored.last_sequence && record.sequence - 1 == stored.last_sequence);
    default:
      return validate_range(stored, record.range);
  }
}

Status Catalog::validate_size(std::uint64_t old_size, std::uint64_t new_size) const {
  if (new_size < old_size || new_size > kMaxVolumeSize || new_size % kBlockSize != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "size {} is not a multiple of {} between {} and {}", new_size, kBlockSize,
                      old_size, kMaxVolumeSize);
  }
  const std::uint64_t growth = round_up(new_size, kChunkSize) - round_up(old_size, kChunkSize);
  if (growth <= capacity_ - provisioned_bytes_) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the replica needs {} more bytes, and {} of the capacity of {} are free",
                    growth, capacity_ - provisioned_bytes_, capacity_);
}

void Catalog::apply_record(Record record) {
  if (!record.is_for_replica()) return apply_node_record(std::move(record));
  CatalogEntry& replica = replicas_[record.pair_id];
  StoredReplica& stored = replica.stored;
  switch (record.type) {
    case RecordType::kWrite:
      append_write(stored, record.range);
      store_blocks(replica, record);
      break;
    case RecordType::kWriteZeros:
      append_write(stored, record.range);
      store_zeros(replica, record.range, record.sequence);
      break;
    case RecordType::kCommit:
      commit_writes(stored, record.sequence);
      break;
    case RecordType::kInstallBlocks:
      store_blocks(replica, record);
      break;
    case RecordType::kFreeChunk:
      free_chunk(replica, record.range.offset / kChunkSize);
      if (record.sequence != 0) add_trimmed_row(replica, record);
      break;
    case RecordType::kResetSequence:
      stored.last_sequence = stored.committed_sequence = record.sequence;
      // A record of format 2 has no metadata, and its copy has no trims.
      if (!Decoder(record.metadata).read_value(stored.oldest_listable_sequence)) {
        stored.oldest_listable_sequence = record.sequence;
      }
      stored.uncommitted_writes.clear();
      break;
    case RecordType::kCreateReplica:
      // On the disk, a row names only its pair.
      unlinked_rows_.purge_rows(record.pair_id, kMaxVolumeSize);
      resize_replica(stored, record.range.length);
      [[fallthrough]];
    case RecordType::kSetReplicaMetadata:
      stored.metadata = std::move(record.metadata);
      break;
    case RecordType::kGrowReplica:
    case RecordType::kShrinkReplica:
      resize_replica(stored, record.range.length);
      break;
    case RecordType::kDeleteReplica:
    case RecordType::kUnlinkReplica:
      unlinked_rows_.add_replica(record.pair_id, std::move(replica.rows),
                                 std::move(replica.trimmed_rows));
      if (record.type == RecordType::kDeleteReplica) {
        unlinked_rows_.purge_rows(record.pair_id, kMaxVolumeSize);
      }
      resize_replica(stored, 0);
      replicas_.erase(record.pair_id);
      break;
    case RecordType::kMarkBadBlocks:
      mark_bad_blocks(replica, record);
      break;
    default:
      break;
  }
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
  else if (record.type == RecordType::kPurgeRows)
    unlinked_rows_.purge_rows(record.pair_id, record.range.get_end());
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

void Catalog::mark_bad_blocks(CatalogEntry& replica, const Record& record) {
  MarkGroup group;
  if (!Decoder(record.metadata).read_value(group)) return;
  const auto entry = replica.rows.find(group.chunk_index);
  if (entry == replica.rows.end()) return;
  group.block_mask &= table_.get_row(entry->second).written_mask;
  replica.bad_blocks.add_group(group);
}

void Catalog::free_chunk(CatalogEntry& replica, std::uint64_t index) {
  replica.bad_blocks.erase_marks({index * kChunkSize, kChunkSize});
  for (CatalogEntry::Rows* rows : {&replica.rows, &replica.trimmed_rows}) {
    if (const auto entry = rows->extract(static_cast<std::uint32_t>(index))) {
      table_.free_row(entry.mapped());
    }
  }
}

void Catalog::add_trimmed_row(CatalogEntry& replica, const Record& record) {
  if (record.range.offset >= replica.stored.size) return;
  const auto index = static_cast<std::uint32_t>(record.range.offset / kChunkSize);
  const RowIndex row = create_row(record.pair_id, index);
  table_.set_version(row, record.sequence);
  replica.trimmed_rows.emplace(index, row);
}

RowIndex Catalog::create_row(PairId id, std::uint32_t chunk_index) {
  unlinked_rows_.make_room_for_row();
  return table_.create_row(id, chunk_index);
}

void Catalog::resize_replica(StoredReplica& replica, std::uint64_t size) {
  provisioned_bytes_ += round_up(size, kChunkSize) - round_up(replica.size, kChunkSize);
  replica.size = size;
}

void Catalog::store_blocks(CatalogEntry& replica, Record& record) {
  replica.bad_blocks.erase_marks(record.range);
  const auto* extent = record.extents.begin();
  auto* logged_block = record.logged_blocks.begin();
  for (const ChunkSpan& span : split_into_chunks(record.range)) {
    const auto [entry, is_new] = replica.rows.try_emplace(span.chunk_index);
    if (is_new) {
      const auto trimmed = replica.trimmed_rows.extract(span.chunk_index);
      if (trimmed) table_.reuse_row(trimmed.mapped());
      entry->second = trimmed ? trimmed.mapped() : create_row(record.pair_id, span.chunk_index);
    }
    const RowIndex row = entry->second;
    table_.set_version(row, record.sequence);

    const auto checksums = std::span(record.checksums).subspan(span.range_block, span.block_count);
    if (const ExtentIndex direct_extent = *extent++; direct_extent != kNoExtent) {
      table_.set_extent(row, direct_extent, checksums);
      continue;
    }
    std::uint32_t block = span.first_block;
    for (const Checksum checksum : checksums) {
      if (checksum == kZeroBlock) {
        table_.clear_blocks(row, block, 1);
      } else {
        table_.set_block(
            row, {block, checksum, has_data(checksum) ? std::move(*logged_block++) : Buffer(),
                  record.batch_number});
      }
      ++block;
    }
  }
}

void Catalog::store_zeros(CatalogEntry& replica, ByteRange range, Sequence version) {
  if (range.length == 0) return;
  replica.bad_blocks.erase_marks(range);
  auto entry = replica.rows.lower_bound(static_cast<std::uint32_t>(range.offset / kChunkSize));
  while (entry != replica.rows.end() && entry->first * kChunkSize < range.get_end()) {
    const std::uint64_t chunk_start = entry->first * kChunkSize;
    const std::uint64_t chunk_end = std::min(chunk_start + kChunkSize, replica.stored.size);
    const std::uint64_t start = std::max(chunk_start, range.offset);
    const std::uint64_t end = std::min(chunk_end, range.get_end());
    // A restart loads an empty row as trimmed, so it keeps its version as a trimmed one does.
    if (table_.get_row(entry->second).written_mask != 0) table_.set_version(entry->second, version);
    table_.clear_blocks(entry->second,
                        static_cast<std::uint32_t>((start - chunk_start) / kBlockSize),
                        static_cast<std::uint32_t>((end - start) / kBlockSize));
    if (start == chunk_start && end == chunk_end) {
      replica.trimmed_rows.insert(*entry);
      entry = replica.rows.erase(entry);
    } else {
      ++entry;
    }
  }
}

Status Catalog::validate_listing(PairId id, Sequence base, ByteRange range) const {
  const CatalogEntry* replica = find_replica(id);
  if (replica == nullptr || range.length == 0 ||
      (base != 0 && base < replica->stored.oldest_listable_sequence)) {
    return make_error(StatusCode::kOutOfRange, "volume {} cannot list {} bytes from sequence {}",
                      format_volume_id(id), range.length, base);
  }
  return validate_range(replica->stored, range);
}

ChangePage Catalog::list_changes(PairId id, Sequence base, ByteRange range) const {
  const CatalogEntry& replica = get_replica(id);
  const auto first_index = static_cast<std::uint32_t>(range.offset / kChunkSize);
  auto next_data = replica.rows.lower_bound(first_index);
  auto next_trimmed = replica.trimmed_rows.lower_bound(first_index);
  ChangePage page{.end_offset = range.get_end()};
  for (std::size_t count = 0;
       next_data != replica.rows.end() || next_trimmed != replica.trimmed_rows.end(); ++count) {
    const bool is_zero =
        next_data == replica.rows.end() ||
        (next_trimmed != replica.trimmed_rows.end() && next_trimmed->first < next_data->first);
    const auto [index, row] = *(is_zero ? next_trimmed : next_data)++;
    const std::uint64_t start = std::max(index * kChunkSize, range.offset);
    if (start >= range.get_end() || count == kMaxListedRowCount) {
      page.end_offset = std::min(start, range.get_end());
      break;
    }
    const Sequence version = table_.get_row(row).version;
    if (base != 0 && version <= base) continue;
    std::vector<Change>& changes = page.changes;
    if (changes.empty() || changes.back().range.get_end() != start ||
        changes.back().version != version || changes.back().is_zero != is_zero) {
      changes.push_back({{start, 0}, version, is_zero});
    }
    changes.back().range.length += std::min((index + 1) * kChunkSize, range.get_end()) - start;
  }
  return page;
}

EncodedCatalog Catalog::encode() const {
  std::string tail;
  append_array(tail, scrub_state_);
  const LogDamage damage = log_damage_.value_or(LogDamage());
  append_value(tail, static_cast<std::uint8_t>(log_damage_.has_value()));
  append_value(tail, static_cast<std::uint8_t>(damage.affects_all_replicas));
  append_array(tail, damage.pair_ids);
  std::string output;
  append_array(output, node_metadata_);
  append_value(output, static_cast<std::uint32_t>(replicas_.size()));
  for (const auto& [id, replica] : replicas_) {
    append_value(output, id);
    append_value(output, replica.stored.size);
    append_value(output, replica.stored.committed_sequence);
    append_array(output, replica.stored.metadata);
    append_value(output, static_cast<std::uint32_t>(replica.stored.uncommitted_writes.size()));
    const std::size_t index_size = get_block_index_size(replica.stored);
    for (const UncommittedWrite& write : replica.stored.uncommitted_writes) {
      append_integer(output, write.range.offset / kBlockSize, index_size);
      append_integer(output, write.range.length / kBlockSize, index_size);
    }
    append_value(tail, replica.stored.oldest_listable_sequence);
    replica.bad_blocks.encode(tail);
  }
  return {std::move(output), std::move(tail), unlinked_rows_.encode()};
}

bool Catalog::decode_head(Decoder& decoder) {
  std::uint32_t replica_count = 0;
  if (!decoder.read_array(node_metadata_) || !decoder.read_value(replica_count)) return false;
  for (std::uint32_t i = 0; i < replica_count; ++i) {
    PairId id;
    std::uint64_t size = 0;
    if (!decoder.read_value(id) || !decoder.read_value(size) || replicas_.contains(id) ||
        !validate_size(0, size).ok()) {
      return false;
    }
    StoredReplica& stored = replicas_[id].stored;
    resize_replica(stored, size);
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
      append_write(stored, {first_block * kBlockSize, block_count * kBlockSize});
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

bool Catalog::load_row(RowIndex index, const Row& row) {
  const auto entry = replicas_.find(row.pair_id);
  if (entry == replicas_.end()) return unlinked_rows_.load_row(index, row);
  CatalogEntry& replica = entry->second;
  const bool is_trimmed = row.written_mask == 0;
  return row.chunk_index * kChunkSize < replica.stored.size &&
         !(is_trimmed ? replica.rows : replica.trimmed_rows).contains(row.chunk_index) &&
         (is_trimmed ? replica.trimmed_rows : replica.rows).emplace(row.chunk_index, index).second;
}

}  // namespace bulkhead::storage

#include "storage/engine/catalog.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "common/check.h"
#include "common/volume_id.h"

namespace bulkhead::storage {
namespace {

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

Status Catalog::validate_record(const Record& record) const {
  if (record.metadata.size() > kMaxMetadataSize) {
    return make_error(StatusCode::kInvalidArgument, "metadata of {} bytes exceeds the limit of {}",
                      record.metadata.size(), kMaxMetadataSize);
  }
  if (record.type == RecordType::kSetNodeMetadata || record.type == RecordType::kEndGeneration) {
    return {};
  }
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
  if (record.type == RecordType::kEndGeneration) return;
  if (record.type == RecordType::kSetNodeMetadata) {
    node_metadata_ = std::move(record.metadata);
    return;
  }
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
      store_zeros(replica, {round_down(record.range.offset, kChunkSize), kChunkSize}, Sequence());
      break;
    case RecordType::kResetSequence:
      stored.last_sequence = stored.committed_sequence = record.sequence;
      stored.uncommitted_writes.clear();
      break;
    case RecordType::kCreateReplica:
      resize_replica(stored, record.range.length);
      [[fallthrough]];
    case RecordType::kSetReplicaMetadata:
      stored.metadata = std::move(record.metadata);
      break;
    case RecordType::kGrowReplica:
      resize_replica(stored, record.range.length);
      break;
    case RecordType::kDeleteReplica:
      for (const auto& [chunk_index, row] : replica.rows) table_.free_row(row);
      resize_replica(stored, 0);
      replicas_.erase(record.pair_id);
      break;
    case RecordType::kSetNodeMetadata:
    case RecordType::kEndGeneration:
      break;
  }
}

void Catalog::resize_replica(StoredReplica& replica, std::uint64_t size) {
  provisioned_bytes_ += round_up(size, kChunkSize) - round_up(replica.size, kChunkSize);
  replica.size = size;
}

void Catalog::store_blocks(CatalogEntry& replica, Record& record) {
  const auto* extent = record.extents.begin();
  auto* logged_block = record.logged_blocks.begin();
  for (const ChunkSpan& span : split_into_chunks(record.range)) {
    const auto [entry, is_new] = replica.rows.try_emplace(span.chunk_index);
    if (is_new) entry->second = table_.create_row(record.pair_id, span.chunk_index);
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
  auto entry = replica.rows.lower_bound(static_cast<std::uint32_t>(range.offset / kChunkSize));
  while (entry != replica.rows.end() && entry->first * kChunkSize < range.get_end()) {
    const std::uint64_t chunk_start = entry->first * kChunkSize;
    const std::uint64_t chunk_end = std::min(chunk_start + kChunkSize, replica.stored.size);
    const std::uint64_t start = std::max(chunk_start, range.offset);
    const std::uint64_t end = std::min(chunk_end, range.get_end());
    if (start == chunk_start && end == chunk_end) {
      table_.free_row(entry->second);
      entry = replica.rows.erase(entry);
      continue;
    }
    table_.clear_blocks(entry->second,
                        static_cast<std::uint32_t>((start - chunk_start) / kBlockSize),
                        static_cast<std::uint32_t>((end - start) / kBlockSize));
    table_.set_version(entry->second, version);
    ++entry;
  }
}

std::string Catalog::encode() const {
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
  }
  return output;
}

bool Catalog::decode(Decoder& decoder) {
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
  }
  return true;
}

bool Catalog::load_row(RowIndex index, const Row& row) {
  const auto entry = replicas_.find(row.pair_id);
  return entry != replicas_.end() && row.chunk_index * kChunkSize < entry->second.stored.size &&
         entry->second.rows.emplace(row.chunk_index, index).second;
}

}  // namespace bulkhead::storage

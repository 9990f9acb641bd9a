#include "storage/engine/record.h"

#include <span>

namespace bulkhead::storage {
namespace {

// In a record's type: a snapshot id follows.
constexpr std::uint8_t kSnapshotFlag = 0x80;
// The `sequence` of a kGrowReplica.
constexpr Sequence kUnreserved(1);
constexpr Sequence kOvercommitted(2);

bool has_consistent_blocks(const Record& record) {
  if (record.range.length > kMaxIoSize ||
      record.checksums.size() != record.range.length / kBlockSize) {
    return false;
  }
  const auto spans = split_into_chunks(record.range);
  if (record.extents.size() != spans.size()) return false;
  for (std::size_t i = 0; i < spans.size(); ++i) {
    if (record.extents[i] != kNoExtent &&
        (spans[i].block_count != kBlocksPerChunk || !record.may_write_directly())) {
      return false;
    }
  }
  return record.may_write_directly() || spans.size() == 1;
}

}  // namespace

absl::InlinedVector<ChunkSpan, 2> split_into_chunks(ByteRange range) {
  absl::InlinedVector<ChunkSpan, 2> spans;
  for (std::uint64_t offset = range.offset; offset < range.get_end();) {
    const std::uint64_t end = std::min(range.get_end(), round_up(offset + 1, kChunkSize));
    spans.push_back({static_cast<std::uint32_t>(offset / kChunkSize),
                     static_cast<std::uint32_t>(offset % kChunkSize / kBlockSize),
                     static_cast<std::uint32_t>((end - offset) / kBlockSize),
                     static_cast<std::uint32_t>((offset - range.offset) / kBlockSize)});
    offset = end;
  }
  return spans;
}

Record make_reservation_record(PairId id, const Reservation& reservation) {
  const Sequence kind = reservation.is_overcommitted ? kOvercommitted : Sequence();
  return {.type = RecordType::kGrowReplica,
          .pair_id = id,
          .range = {reservation.head_limit, reservation.size},
          .sequence = reservation.is_reserved ? kind : kUnreserved};
}

Reservation read_reservation(const Record& record) {
  if (record.type == RecordType::kRetainImage)
    return {.size = record.range.length, .is_reserved = false, .is_retained = true};
  const Sequence kind = record.type == RecordType::kGrowReplica ? record.sequence : Sequence();
  return {.size = record.range.length,
          .is_reserved = kind != kUnreserved,
          .is_overcommitted = kind == kOvercommitted,
          .head_limit = record.range.offset};
}

void encode_record(const Record& record, std::string& output) {
  const std::uint8_t flag = record.snapshot_id == 0 ? 0 : kSnapshotFlag;
  append_value(output, static_cast<std::uint8_t>(static_cast<std::uint8_t>(record.type) | flag));
  if (flag != 0) append_value(output, record.snapshot_id);
  append_value(output, record.pair_id);
  append_value(output, record.range);
  append_value(output, record.sequence);
  if (record.has_blocks()) {
    append_array(output, record.checksums);
    append_array(output, record.extents);
  } else {
    append_array(output, record.metadata);
  }
}

std::optional<Record> decode_record(Decoder& decoder) {
  Record record;
  std::uint8_t type = 0;
  if (!decoder.read_value(type) ||
      ((type & kSnapshotFlag) != 0 && !decoder.read_value(record.snapshot_id)) ||
      !decoder.read_value(record.pair_id) || !decoder.read_value(record.range) ||
      !decoder.read_value(record.sequence)) {
    return std::nullopt;
  }
  record.type = static_cast<RecordType>(type & ~kSnapshotFlag);
  if (record.type < RecordType::kWrite || record.type > RecordType::kLast ||
      record.range.offset > kMaxVolumeSize || record.range.length > kMaxVolumeSize ||
      record.range.offset % kBlockSize != 0 || record.range.length % kBlockSize != 0) {
    return std::nullopt;
  }
  const bool is_valid = record.has_blocks() ? decoder.read_array(record.checksums) &&
                                                  decoder.read_array(record.extents) &&
                                                  has_consistent_blocks(record)
                                            : decoder.read_array(record.metadata);
  if (!is_valid) return std::nullopt;
  return record;
}

std::vector<std::size_t> list_logged_indexes(const Record& record) {
  std::vector<std::size_t> indexes;
  if (!record.has_blocks()) return indexes;
  const auto spans = split_into_chunks(record.range);
  for (std::size_t i = 0; i < spans.size(); ++i) {
    if (record.extents[i] != kNoExtent) continue;
    for (std::size_t index = spans[i].range_block;
         index < spans[i].range_block + spans[i].block_count; ++index) {
      if (has_data(record.checksums[index])) indexes.push_back(index);
    }
  }
  return indexes;
}

void encode_snapshot(const StoredSnapshot& snapshot, std::string& output) {
  append_value(output, snapshot.id);
  append_value(output, snapshot.sequence);
  append_value(output, snapshot.oldest_listable_sequence);
  append_value(output, snapshot.size);
  append_array(output, snapshot.metadata);
}

bool decode_snapshot(Decoder& decoder, StoredSnapshot& snapshot) {
  return decoder.read_value(snapshot.id) && decoder.read_value(snapshot.sequence) &&
         decoder.read_value(snapshot.oldest_listable_sequence) &&
         decoder.read_value(snapshot.size) && decoder.read_array(snapshot.metadata);
}

}  // namespace bulkhead::storage

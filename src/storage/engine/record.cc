#include "storage/engine/record.h"

#include <span>

namespace bulkhead::storage {
namespace {

bool has_consistent_blocks(const Record& record) {
  if (record.range.length > kMaxIoSize ||
      record.checksums.size() != record.range.length / kBlockSize) {
    return false;
  }
  const auto spans = split_into_chunks(record.range);
  if (record.extents.size() != spans.size()) return false;
  for (std::size_t i = 0; i < spans.size(); ++i) {
    if (record.extents[i] != kNoExtent && spans[i].block_count != kBlocksPerChunk) return false;
  }
  return true;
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

void encode_record(const Record& record, std::string& output) {
  append_value(output, record.type);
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
  if (!decoder.read_value(record.type) || !decoder.read_value(record.pair_id) ||
      !decoder.read_value(record.range) || !decoder.read_value(record.sequence)) {
    return std::nullopt;
  }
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

std::vector<Checksum> list_logged_checksums(const Record& record) {
  std::vector<Checksum> checksums;
  if (!record.has_blocks()) return checksums;
  const auto spans = split_into_chunks(record.range);
  for (std::size_t i = 0; i < spans.size(); ++i) {
    if (record.extents[i] != kNoExtent) continue;
    std::ranges::copy_if(
        std::span(record.checksums).subspan(spans[i].range_block, spans[i].block_count),
        std::back_inserter(checksums), has_data);
  }
  return checksums;
}

}  // namespace bulkhead::storage

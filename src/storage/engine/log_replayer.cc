#include "storage/engine/log_replayer.h"

#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {
namespace {

// Returns nothing unless the whole batch at the start of `bytes` is intact.
std::optional<std::vector<Record>> decode_batch(const BatchHeader& header, std::string_view bytes) {
  if (compute_batch_size(header.records_size, header.block_count) > bytes.size()) {
    return std::nullopt;
  }
  const std::string_view encoded = bytes.substr(sizeof(header), header.records_size);
  if (encoded.empty() || compute_checksum(encoded) != header.records_checksum) return std::nullopt;
  std::string_view blocks =
      bytes.substr(compute_batch_size(header.records_size, 0), header.block_count * kBlockSize);

  std::vector<Record> records;
  for (Decoder decoder(encoded); !decoder.is_at_end();) {
    std::optional<Record> record = decode_record(decoder);
    if (!record) return std::nullopt;
    for (const Checksum checksum : list_logged_checksums(*record)) {
      const std::string_view block = blocks.substr(0, kBlockSize);
      if (block.empty() || compute_checksum(block) != checksum) return std::nullopt;
      record->logged_blocks.push_back(Buffer::copy_from(block));
      blocks.remove_prefix(kBlockSize);
    }
    records.push_back(*std::move(record));
  }
  return records;
}

Status make_batch_error(std::uint64_t batch_number, std::string_view cause) {
  return make_error(StatusCode::kDataLoss, "log batch {} is corrupt: {}", batch_number, cause);
}

}  // namespace

Status LogReplayer::replay_log_area(std::uint64_t generation, std::string_view log_area) {
  const LogPosition& end = state_.log_end;
  while (end.generation == generation) {
    const std::string_view bytes = log_area.substr(end.log_area_offset);
    const auto header = decode_batch_header(bytes, state_.superblock.log_salt);
    if (!header || header->number != end.batch_number) break;
    auto records = decode_batch(*header, bytes);
    if (!records) break;
    BULKHEAD_RETURN_IF_ERROR(apply_batch(
        *std::move(records), compute_batch_size(header->records_size, header->block_count)));
  }
  if (end.generation > generation || is_bug_injected("treat_corruption_as_torn_tail")) return {};
  return check_for_later_batches(generation, log_area);
}

Status LogReplayer::apply_batch(std::vector<Record> records, std::uint64_t batch_size) {
  LogPosition& end = state_.log_end;
  const std::uint64_t number = end.batch_number++;
  const bool ends_generation = records.back().type == RecordType::kEndGeneration;
  for (Record& record : records) {
    if (const Status status = state_.catalog.validate_record(record); !status.ok()) {
      return make_batch_error(number, get_message(status));
    }
    for (const ExtentIndex extent : record.extents) {
      if (extent != kNoExtent && !state_.table.claim_direct_extent(extent)) {
        return make_batch_error(number, fmt::format("extent {} is not free", extent));
      }
    }
    record.batch_number = number;
    state_.catalog.apply_record(std::move(record));
  }
  end.log_area_offset += batch_size;
  if (!ends_generation) {
    if (end.log_area_offset < state_.get_geometry().log_area_size) return {};
    return make_batch_error(number, "it fills its log area without ending the generation");
  }
  ++end.generation;
  end.log_area_offset = 0;
  state_.table.seal_generation(state_.catalog.encode(), number);
  // The oldest generation's checkpoint may have begun, and later batches may use what it released.
  state_.table.release_extents();
  return {};
}

// A batch is written only once its predecessor is durable. Any trace of a later batch therefore
// proves that the first invalid one was complete, and may have been acknowledged.
Status LogReplayer::check_for_later_batches(std::uint64_t generation, std::string_view log_area) {
  const LogPosition& end = state_.log_end;
  for (std::uint64_t offset = 0; offset < log_area.size(); offset += kBlockSize) {
    const auto header = decode_batch_header(log_area.substr(offset), state_.superblock.log_salt);
    if (!header || header->number < end.batch_number) continue;
    if (header->number != end.batch_number || generation != end.generation ||
        offset != end.log_area_offset) {
      return make_batch_error(end.batch_number,
                              fmt::format("batch {} was written after it", header->number));
    }
    torn_batch_offset_ = state_.get_geometry().get_log_area_offset(generation) + offset;
  }
  return {};
}

}  // namespace bulkhead::storage

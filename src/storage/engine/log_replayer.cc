#include "storage/engine/log_replayer.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <cstring>
#include <utility>

#include "common/check.h"
#include "common/injected_bug.h"
#include "storage/engine/bit_correction.h"
#include "storage/engine/error_marker.h"

namespace bulkhead::storage {
namespace {

// The number in the header that replaces a torn batch's.
constexpr std::uint64_t kErasedBatchNumber = 0;
// Other data comes this close to the 64 random bits of the salt with a probability below 1e-9.
constexpr int kMaxSaltDistance = 8;

// Returns nothing unless the records of the batch at the start of `bytes` are intact.
std::optional<std::vector<Record>> decode_records(const BatchHeader& header,
                                                  std::string_view bytes) {
  const std::string_view encoded = bytes.substr(sizeof(header), header.records_size);
  if (encoded.empty() || compute_checksum(encoded) != header.records_checksum) return std::nullopt;
  std::vector<Record> records;
  for (Decoder decoder(encoded); !decoder.is_at_end();) {
    std::optional<Record> record = decode_record(decoder);
    if (!record) return std::nullopt;
    records.push_back(*std::move(record));
  }
  return records;
}

// A batch is written only once its predecessor is durable.
bool is_followed_by_batch(const BatchHeader& header, std::string_view bytes) {
  const auto next = decode_batch_header(
      bytes.substr(compute_batch_size(header.records_size, header.block_count)), header.log_salt);
  return next && next->number == header.number + 1;
}

// Returns false if a data block is invalid and the batch may be torn. In a batch that was once
// complete, it becomes a bad block.
bool load_blocks(const BatchHeader& header, std::string_view bytes, std::vector<Record>& records) {
  std::string_view blocks =
      bytes.substr(compute_batch_size(header.records_size, 0), header.block_count * kBlockSize);
  for (Record& record : records) {
    for (const std::size_t index : list_logged_indexes(record)) {
      const std::string_view block = blocks.substr(0, kBlockSize);
      if (block.empty()) return false;
      if (is_stored_block(block, record.checksums[index])) {
        record.logged_blocks.push_back(Buffer::copy_from(block));
      } else if (is_followed_by_batch(header, bytes)) {
        spdlog::warn("a data block of log batch {} is damaged, and is now a bad block",
                     header.number);
        Buffer placeholder = make_placeholder(record.checksums[index]);
        record.checksums[index] = decode_placeholder(placeholder.as_string_view());
        if (has_data(record.checksums[index]))
          record.logged_blocks.push_back(std::move(placeholder));
      } else {
        return false;
      }
      blocks.remove_prefix(kBlockSize);
    }
  }
  return true;
}

// Derives the trailer of a damaged batch from its records, if at most one bit of them is flipped.
std::optional<BatchTrailer> derive_trailer(std::string_view bytes, std::uint64_t log_salt,
                                           const LogPosition& position) {
  const std::optional<std::string> head = correct_batch_head(bytes, log_salt);
  const auto header = head ? decode_batch_header(*head, log_salt) : std::nullopt;
  if (!header || header->number != position.batch_number) return std::nullopt;
  const auto records = decode_records(*header, *head);
  if (!records) return std::nullopt;
  BatchTrailer trailer{.batch_number = header->number,
                       .next_sector_checksum = find_next_sector_checksum(*header, *head)};
  if (records->back().type != RecordType::kEndGeneration) {
    trailer.next_batch_offset =
        position.log_area_offset + compute_batch_size(header->records_size, header->block_count);
  }
  for (const Record& record : *records) add_affected_replica(trailer.affected, record);
  return trailer;
}

// Without the header, only the first block counts. Every attempt to write the batch replaces that
// one, whereas a later block may still have the trailer of a torn attempt with other records.
std::optional<BatchTrailer> read_trailer(const std::optional<BatchHeader>& header,
                                         std::string_view bytes, std::uint64_t log_salt) {
  const std::uint64_t head_size = header ? compute_batch_size(header->records_size, 0) : kBlockSize;
  if (head_size > bytes.size()) return std::nullopt;
  return decode_batch_trailer(bytes.substr(head_size - kBlockSize), log_salt);
}

Status make_batch_error(std::uint64_t batch_number, std::string_view cause) {
  return make_error(StatusCode::kDataLoss, "log batch {} is corrupt: {}", batch_number, cause);
}

}  // namespace

Status LogReplayer::replay_log_area(std::uint64_t generation, std::string_view log_area,
                                    std::span<const std::uint64_t> unreadable_offsets) {
  has_unreadable_block_ |= !unreadable_offsets.empty();
  state_.log_sectors.load_sectors({.generation = generation}, log_area);
  const LogPosition& end = state_.log_end;
  while (end.generation == generation) {
    const std::string_view bytes = log_area.substr(end.log_area_offset);
    const auto header = decode_batch_header(bytes, state_.superblock.log_salt);
    if (!header || header->number != end.batch_number) break;
    if (compute_batch_size(header->records_size, header->block_count) > bytes.size()) break;
    auto records = decode_records(*header, bytes);
    if (!records || !load_blocks(*header, bytes, *records)) break;
    next_sector_checksum_ = find_next_sector_checksum(*header, bytes);
    BULKHEAD_RETURN_IF_ERROR(apply_batch(
        *std::move(records), compute_batch_size(header->records_size, header->block_count)));
  }
  if (end.generation == generation) {
    is_tail_unreadable_ = std::ranges::binary_search(unreadable_offsets, end.log_area_offset);
    examine_tail(log_area.substr(end.log_area_offset));
  }
  return {};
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
  if (end.generation > generation || is_bug_injected("treat_corruption_as_torn_tail")) return {};
  for (std::uint64_t offset = 0; offset < log_area.size(); offset += kBlockSize) {
    const auto trailer = decode_batch_trailer(log_area.substr(offset), state_.superblock.log_salt);
    has_later_trailer_ |= trailer && trailer->batch_number > end.batch_number;
    const auto header = decode_batch_header(log_area.substr(offset), state_.superblock.log_salt);
    if (!header || header->number == kErasedBatchNumber) continue;
    // The last valid batch may belong to the checkpoint, and so was not replayed.
    if (header->number + 1 == end.batch_number) {
      next_sector_checksum_ = find_next_sector_checksum(*header, log_area.substr(offset));
    }
    if (header->number < end.batch_number) continue;
    if (header->number != end.batch_number || generation != end.generation ||
        offset != end.log_area_offset) {
      return make_batch_error(end.batch_number,
                              fmt::format("batch {} was written after it", header->number));
    }
  }
  return {};
}

void LogReplayer::examine_tail(std::string_view tail) {
  tail_block_ = Buffer::copy_from(tail.substr(0, kBlockSize));
  auto header = decode_batch_header(tail, state_.superblock.log_salt);
  if (header && header->number != state_.log_end.batch_number) header.reset();
  is_tail_torn_ = header && (has_unwritten_sector(*header, tail) ||
                             is_bug_injected("treat_damage_as_torn_write"));
  if (is_tail_torn_ || is_bug_injected("treat_damage_as_torn_write")) return;
  tail_trailer_ = derive_trailer(tail, state_.superblock.log_salt, state_.log_end);
  is_tail_batch_present_ = header || tail_trailer_;
  if (!tail_trailer_) tail_trailer_ = read_trailer(header, tail, state_.superblock.log_salt);
  if (tail_trailer_ && tail_trailer_->batch_number != state_.log_end.batch_number)
    tail_trailer_.reset();
}

// The tail does not begin with the next batch's header. It must then be as the last batch found it.
bool LogReplayer::is_tail_header_damaged() const {
  if (is_tail_unreadable_) return true;
  const std::uint64_t salt = state_.superblock.log_salt;
  const std::string_view sector = tail_block_.as_string_view().substr(0, kSectorSize);
  const auto header = decode_batch_header(sector, salt);
  if ((header && header->number == kErasedBatchNumber) ||
      is_bug_injected("treat_damage_as_torn_write")) {
    return false;
  }
  if (next_sector_checksum_) return compute_checksum(sector) != *next_sector_checksum_;
  BatchHeader invalid;
  return !header && Decoder(sector).read_value(invalid) &&
         std::popcount(invalid.log_salt ^ salt) <= kMaxSaltDistance;
}

// The damage may have destroyed a later batch too, unless the sector in which that one would begin
// still has its old content. An unreadable sector has random content.
LogDamage LogReplayer::derive_tail_damage() const {
  if (!tail_trailer_ || has_later_trailer_ ||
      tail_trailer_->next_batch_offset >= state_.get_geometry().log_area_size) {
    return {.affects_all_replicas = true};
  }
  const LogPosition next = get_next_position(state_.log_end, tail_trailer_->next_batch_offset);
  const std::optional<Checksum> old_checksum = tail_trailer_->next_sector_checksum;
  const bool is_last_batch = old_checksum ? state_.log_sectors.get_checksum(next) == *old_checksum
                                          : !has_unreadable_block_;
  return is_last_batch ? tail_trailer_->affected : LogDamage{.affects_all_replicas = true};
}

// An invalid batch must not stay, or a second torn write of the same data could complete it.
Result<std::optional<LogPatch>> LogReplayer::finish_replay() {
  if (tail_block_.empty()) return std::nullopt;
  if (!is_tail_torn_ && !is_tail_batch_present_ && !is_tail_header_damaged()) return std::nullopt;
  const LogPosition position = state_.log_end;
  BULKHEAD_ASSIGN_OR_RETURN(
      head, is_tail_torn_ ? encode_batch(state_.superblock.log_salt, kErasedBatchNumber, {}, 0)
                          : apply_damage_batch(derive_tail_damage()));
  std::memcpy(tail_block_.data(), head.data(), kSectorSize);
  state_.log_sectors.load_sectors(position, tail_block_.as_string_view());
  return LogPatch{
      state_.get_geometry().get_log_area_offset(position.generation) + position.log_area_offset,
      tail_block_};
}

// It ends the generation, because the log area may have room for only this one block.
Result<Buffer> LogReplayer::apply_damage_batch(const LogDamage& damage) {
  spdlog::warn("log batch {} is damaged and was dropped; {} replicas may have lost writes",
               state_.log_end.batch_number,
               damage.affects_all_replicas ? "all" : std::to_string(damage.pair_ids.size()));
  std::vector<Record> records{{.type = RecordType::kAddLogDamage,
                               .sequence = Sequence(damage.affects_all_replicas ? 1 : 0)},
                              {.type = RecordType::kEndGeneration}};
  for (const PairId id : damage.pair_ids) append_value(records.front().metadata, id);
  std::string encoded;
  for (const Record& record : records) encode_record(record, encoded);
  Buffer head = state_.log_sectors.encode_head(state_.log_end, encoded, {}, true);
  BULKHEAD_CHECK(is_all_zeros(head.as_string_view().substr(kSectorSize)), "size={}",
                 encoded.size());
  BULKHEAD_RETURN_IF_ERROR(apply_batch(std::move(records), head.size()));
  return head;
}

}  // namespace bulkhead::storage

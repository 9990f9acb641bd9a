#include "storage/engine/log_sectors.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>

#include "common/check.h"
#include "storage/engine/catalog.h"

namespace bulkhead::storage {
namespace {

constexpr std::uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr std::uint64_t kTableBytesPerBlock = kSectorsPerBlock * sizeof(Checksum);
// The table is the metadata of the batch's first record.
constexpr std::uint64_t kTableOffset = sizeof(BatchHeader) + kMetadataRecordOverhead;
// The entry of a sector whose old content would prove nothing. No checksum has this value.
constexpr Checksum kNoEntry = 0;
constexpr std::uint64_t kTrailerOffset = kBlockSize - kSectorSize;

// The table is padded so that the records end with a sector. Checksums then cover all of each
// sector that has an entry, and so a batch that they accept has no unwritten sector. The records
// never end with a block, whose last sector is the trailer's.
std::uint64_t compute_table_size(std::uint64_t records_size, std::uint64_t block_count) {
  const std::uint64_t other_size = kTableOffset + records_size;
  const std::uint64_t room_per_block = kBlockSize - kTableBytesPerBlock;
  const std::uint64_t head_block_count =
      round_up(other_size + block_count * kTableBytesPerBlock, room_per_block) / room_per_block;
  const std::uint64_t end =
      round_up(other_size + (head_block_count + block_count) * kTableBytesPerBlock, kSectorSize);
  return end + (end % kBlockSize == 0 ? kSectorSize : 0) - other_size;
}

Checksum get_zero_sector_checksum() {
  static const Checksum kChecksum = compute_checksum(std::string(kSectorSize, '\0'));
  return kChecksum;
}

// Whether at most one flipped bit turns a sector with one checksum into a sector with the other.
// A CRC is linear, so the difference of two checksums depends only on the difference of the data.
bool differ_by_at_most_one_bit(Checksum left, Checksum right) {
  static const absl::flat_hash_set<Checksum> kDifferences = [] {
    absl::flat_hash_set<Checksum> differences{0};
    for (std::size_t bit = 0; bit < 8 * kSectorSize; ++bit) {
      std::string sector(kSectorSize, '\0');
      sector[bit / 8] = static_cast<char>(1U << bit % 8);
      differences.insert(compute_checksum(sector) ^ get_zero_sector_checksum());
    }
    return differences;
  }();
  return kDifferences.contains(left ^ right);
}

std::optional<Checksum> find_entry(const BatchHeader& header, std::string_view batch,
                                   std::uint64_t sector) {
  const std::uint64_t offset = kTableOffset + sector * sizeof(Checksum);
  Checksum entry = kNoEntry;
  if (offset >= std::min(sizeof(header) + header.records_size, batch.size()) ||
      static_cast<RecordType>(batch[sizeof(header)]) != RecordType::kSectorTable ||
      !Decoder(batch.substr(offset)).read_value(entry) || entry == kNoEntry) {
    return std::nullopt;
  }
  return entry;
}

std::string encode_batch_trailer(std::uint64_t log_salt, const BatchTrailer& trailer) {
  std::string sector(sizeof(Checksum), '\0');
  append_value(sector, log_salt);
  append_value(sector, trailer.batch_number);
  append_value(sector, trailer.next_batch_offset);
  append_value(sector, trailer.next_sector_checksum.value_or(kNoEntry));
  append_array(sector, trailer.affected.pair_ids);
  BULKHEAD_CHECK(sector.size() <= kSectorSize, "pair_count={}", trailer.affected.pair_ids.size());
  sector.resize(kSectorSize);
  const Checksum checksum = compute_checksum(std::string_view(sector).substr(sizeof(Checksum)));
  std::memcpy(sector.data(), &checksum, sizeof(checksum));
  return sector;
}

}  // namespace

std::uint64_t LogSectors::compute_size(std::uint64_t records_size, std::uint64_t block_count) {
  return compute_batch_size(
      kMetadataRecordOverhead + compute_table_size(records_size, block_count) + records_size,
      block_count);
}

std::size_t LogSectors::get_index(std::uint64_t generation, std::uint64_t offset) const {
  return (geometry_.get_log_area_offset(generation) - kSuperblockAreaSize + offset) / kSectorSize;
}

void LogSectors::load_sectors(const LogPosition& position, std::string_view bytes) {
  checksums_.resize(kLogAreaCount * geometry_.log_area_size / kSectorSize);
  std::size_t index = get_index(position.generation, position.log_area_offset);
  for (; !bytes.empty(); bytes.remove_prefix(kSectorSize)) {
    checksums_.at(index++) = compute_checksum(bytes.substr(0, kSectorSize));
  }
}

Buffer LogSectors::encode_head(const LogPosition& position, std::string_view records,
                               std::span<const Buffer> blocks, bool ends_generation,
                               const LogDamage& affected) {
  const std::uint64_t size = compute_size(records.size(), blocks.size());
  const std::uint64_t end_offset = position.log_area_offset + size;
  BULKHEAD_CHECK(!checksums_.empty() &&
                     end_offset + (ends_generation ? 0 : kBlockSize) <= geometry_.log_area_size,
                 "batch {} ends at offset {}", position.batch_number, end_offset);
  std::string head(sizeof(BatchHeader), '\0');
  encode_record({.type = RecordType::kSectorTable,
                 .metadata = std::string(compute_table_size(records.size(), blocks.size()), '\0')},
                head);
  head.append(records);
  const auto set_entry = [&head](std::uint64_t sector, Checksum entry) {
    std::memcpy(&head[kTableOffset + sector * sizeof(entry)], &entry, sizeof(entry));
  };

  // An entry lies in an earlier sector than the one that it describes, so in this order each sector
  // is final when its checksum is computed.
  const std::size_t first_index = get_index(position.generation, position.log_area_offset);
  const std::uint64_t head_size = size - blocks.size() * kBlockSize;
  for (std::uint64_t sector = size / kSectorSize - 1; sector > 0; --sector) {
    const std::uint64_t offset = sector * kSectorSize;
    Checksum& checksum = checksums_[first_index + sector];
    if (offset >= head.size() && offset < head_size) {
      checksum = get_zero_sector_checksum();
      continue;
    }
    const std::string_view block =
        offset < head_size ? std::string_view(head).substr(round_down(offset, kBlockSize))
                           : blocks[(offset - head_size) / kBlockSize].as_string_view();
    const Checksum previous =
        std::exchange(checksum, compute_checksum(block.substr(offset % kBlockSize, kSectorSize)));
    if (!differ_by_at_most_one_bit(previous, checksum)) set_entry(sector, previous);
  }
  // The first sector needs no entry of its own, so it has that of the next batch's first sector.
  const LogPosition next = get_next_position(position, ends_generation ? 0 : end_offset);
  set_entry(0, get_checksum(next));

  Buffer encoded = encode_batch(log_salt_, position.batch_number,
                                std::string_view(head).substr(sizeof(BatchHeader)), blocks.size());
  checksums_[first_index] = compute_checksum(encoded.as_string_view().substr(0, kSectorSize));
  if (!affected.affects_all_replicas) {
    const std::string trailer = encode_batch_trailer(
        log_salt_, {position.batch_number, next.log_area_offset, get_checksum(next), affected});
    std::memcpy(encoded.data() + head_size - kSectorSize, trailer.data(), kSectorSize);
    checksums_[first_index + head_size / kSectorSize - 1] = compute_checksum(trailer);
  }
  return encoded;
}

void add_affected_replica(LogDamage& damage, const Record& record) {
  // Nothing is acknowledged on the strength of a durable commit.
  if (!record.is_for_replica() || record.type == RecordType::kCommit ||
      damage.affects(record.pair_id)) {
    return;
  }
  damage.pair_ids.insert(std::ranges::lower_bound(damage.pair_ids, record.pair_id), record.pair_id);
  if (damage.pair_ids.size() > kMaxDamagedPairCount) damage = {.affects_all_replicas = true};
}

std::optional<BatchTrailer> decode_batch_trailer(std::string_view block, std::uint64_t log_salt) {
  const std::string_view sector = block.substr(kTrailerOffset, kSectorSize);
  Decoder decoder(sector);
  Checksum checksum = 0;
  std::uint64_t salt = 0;
  BatchTrailer trailer;
  if (!decoder.read_value(checksum) || !decoder.read_value(salt) || salt != log_salt ||
      checksum != compute_checksum(sector.substr(sizeof(checksum))) ||
      !decoder.read_value(trailer.batch_number) || !decoder.read_value(trailer.next_batch_offset) ||
      !decoder.read_value(trailer.next_sector_checksum.emplace()) ||
      !decoder.read_array(trailer.affected.pair_ids) ||
      trailer.affected.pair_ids.size() > kMaxDamagedPairCount) {
    return std::nullopt;
  }
  return trailer;
}

// The entry of the first unwritten sector lies in an earlier, and therefore written, sector.
bool has_unwritten_sector(const BatchHeader& header, std::string_view batch) {
  const std::uint64_t size = compute_batch_size(header.records_size, header.block_count);
  for (std::uint64_t offset = 0; offset < std::min(size, batch.size()); offset += kBlockSize) {
    bool has_old_sector = false;
    bool has_other_sector = false;
    for (std::uint64_t sector = std::max<std::uint64_t>(offset / kSectorSize, 1);
         sector < (offset + kBlockSize) / kSectorSize; ++sector) {
      const std::optional<Checksum> entry = find_entry(header, batch, sector);
      if (!entry) continue;
      const bool is_old =
          entry == compute_checksum(batch.substr(sector * kSectorSize, kSectorSize));
      (is_old ? has_old_sector : has_other_sector) = true;
    }
    // A disk that loses a block often returns zeros, and much of the old log is zero padding. A
    // block of zeros is therefore old only if all of it was zeros.
    const bool is_zeroed = has_other_sector && is_all_zeros(batch.substr(offset, kBlockSize));
    if (has_old_sector && !is_zeroed) return true;
  }
  return false;
}

std::optional<Checksum> find_next_sector_checksum(const BatchHeader& header,
                                                  std::string_view batch) {
  return find_entry(header, batch, 0);
}

}  // namespace bulkhead::storage

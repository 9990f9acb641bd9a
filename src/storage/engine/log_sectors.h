#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/engine/format.h"
#include "storage/engine/record.h"

namespace bulkhead::storage {

// A power loss leaves each sector with either its old or its new content.
inline constexpr std::uint64_t kSectorSize = 512;

// Where a log batch begins.
struct LogPosition {
  std::uint64_t batch_number = 0;
  std::uint64_t generation = 0;
  std::uint64_t log_area_offset = 0;
};

// Where the batch after one at `position` begins, if that is at `offset` of the same log area, or
// at offset 0 of the next.
constexpr LogPosition get_next_position(const LogPosition& position, std::uint64_t offset) {
  return {position.batch_number + 1, position.generation + (offset == 0 ? 1 : 0), offset};
}

// The checksum of each sector of the log. A batch begins with a sector table, which lists the
// checksums of the sectors that it overwrites. One of them that is still on the disk proves that
// the batch was never complete ("Recovery" in docs/internals/disk-format.md).
class LogSectors {
 public:
  // The size of a batch with its sector table. `records_size` does not include that table.
  static std::uint64_t compute_size(std::uint64_t records_size, std::uint64_t block_count);

  explicit LogSectors(const Superblock& superblock)
      : geometry_(superblock.geometry), log_salt_(superblock.log_salt) {}

  // Call it for each whole log area before encode_head(), and for writes that bypass that.
  void load_sectors(const LogPosition& position, std::string_view bytes);
  [[nodiscard]] Checksum get_checksum(const LogPosition& position) const {
    return checksums_.at(get_index(position.generation, position.log_area_offset));
  }
  // Returns the part of a batch that precedes `blocks`. Batches are written in call order.
  // `affected` names the replicas that the records change, for the batch's trailer.
  Buffer encode_head(const LogPosition& position, std::string_view records,
                     std::span<const Buffer> blocks, bool ends_generation,
                     const LogDamage& affected = {.affects_all_replicas = true});

 private:
  [[nodiscard]] std::size_t get_index(std::uint64_t generation, std::uint64_t offset) const;

  Geometry geometry_;
  std::uint64_t log_salt_;
  std::vector<Checksum> checksums_;
};

// Adds the replica, if there is one, to which the loss of `record` may cost an acknowledged write.
void add_affected_replica(LogDamage& damage, const Record& record);

// What the loss of a batch costs. A trailer stores it a second time, in the last sector before the
// batch's data blocks, for the case that the header or the records are damaged.
struct BatchTrailer {
  std::uint64_t batch_number = 0;
  std::uint64_t next_batch_offset = 0;  // In the log area. 0 if the batch ends its generation.
  // Of the sector that the next batch's header overwrites. Format 2 has none.
  std::optional<Checksum> next_sector_checksum;
  LogDamage affected;
};
// Decodes the last sector of `block`.
std::optional<BatchTrailer> decode_batch_trailer(std::string_view block, std::uint64_t log_salt);

// For both, `batch` begins with a valid header and extends to the end of its log area.
// Whether a sector still holds what the batch was to overwrite.
bool has_unwritten_sector(const BatchHeader& header, std::string_view batch);
// The checksum of the sector that the next batch's header overwrites. Format 2 has none.
std::optional<Checksum> find_next_sector_checksum(const BatchHeader& header,
                                                  std::string_view batch);

}  // namespace bulkhead::storage

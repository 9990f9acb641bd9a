#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "storage/engine/encoding.h"
#include "storage/engine/format.h"
#include "storage/store.h"

namespace bulkhead::storage {

enum class RecordType : std::uint8_t {
  kWrite = 1,
  kWriteZeros = 2,
  kCommit = 3,
  kInstallBlocks = 4,
  kFreeChunk = 5,
  kResetSequence = 6,
  kCreateReplica = 7,
  kGrowReplica = 8,  // Sets any Reservation; see make_reservation_record().
  kDeleteReplica = 9,
  kSetReplicaMetadata = 10,
  kSetNodeMetadata = 11,
  kEndGeneration = 12,
  kSectorTable = 13,   // See LogSectors.
  kAddLogDamage = 14,  // The metadata lists the affected pairs; `sequence` is 1 if all are.
  kClearLogDamage = 15,
  kSetScrubState = 16,
  kMarkBadBlocks = 17,  // The metadata is a MarkGroup.
  kShrinkReplica = 18,
  // Like kDeleteReplica, but the rows stay until kCollectRows frees them.
  kUnlinkReplica = 19,
  kRepairBlocks = 20,
  kCreateSnapshot = 21,
  kAddSnapshot = 22,  // The image is the base, and the metadata is the encoded snapshot.
  kSetSnapshotMetadata = 23,
  kDeleteSnapshot = 24,
  kRevertReplica = 25,
  kCloneReplica = 26,  // `sequence` and `snapshot_id` are the origin's pair and snapshot.
  // For these three, `pair_id` is the id of a lineage.
  kCollectRows = 27,
  kFoldUp = 28,  // The first fold of the chunk. The blocks include those that it moves.
  kFoldDown = 29,
  kRetainImage = 30,      // Its fields are those of kCloneReplica.
  kFreeTrimmedRows = 31,  // `sequence` is the highest version to free.
  kLast = kFreeTrimmedRows,
};

// The encoded size of a record without blocks, besides its metadata.
inline constexpr std::uint64_t kMetadataRecordOverhead = sizeof(RecordType) + sizeof(PairId) +
                                                         sizeof(ByteRange) + sizeof(Sequence) +
                                                         sizeof(std::uint32_t);

// One mutation, as it is logged and applied.
struct Record {
  RecordType type = RecordType::kEndGeneration;
  PairId pair_id;
  ByteRange range;    // For a record that sets a replica's size, the length is that size.
  Sequence sequence;  // For kInstallBlocks, the chunk's version.
  std::string metadata;
  SnapshotId snapshot_id;  // Encoded only if it is not 0.

  // The rest is for records with blocks. One checksum for each block of `range`.
  absl::InlinedVector<Checksum, 4> checksums;
  // For each chunk that `range` touches, the fresh extent that was written directly, or kNoExtent.
  absl::InlinedVector<ExtentIndex, 2> extents;
  // The blocks that have data and were not written directly. They follow the batch's records.
  absl::InlinedVector<Buffer, 1> logged_blocks;
  std::uint64_t batch_number = 0;  // Not encoded. Set once the record is in a batch.

  [[nodiscard]] bool is_for_replica() const {
    return type < RecordType::kSetNodeMetadata ||
           (type >= RecordType::kMarkBadBlocks && !is_for_lineage());
  }
  [[nodiscard]] bool is_for_lineage() const {
    return type >= RecordType::kCollectRows && type <= RecordType::kFoldDown;
  }
  [[nodiscard]] bool is_creation() const {
    return type == RecordType::kCreateReplica || type == RecordType::kCloneReplica ||
           type == RecordType::kRetainImage;
  }
  [[nodiscard]] bool may_write_directly() const {
    return type == RecordType::kWrite || type == RecordType::kInstallBlocks;
  }
  [[nodiscard]] bool has_blocks() const {
    return may_write_directly() || type == RecordType::kRepairBlocks ||
           type == RecordType::kFoldUp || type == RecordType::kFoldDown;
  }
};

// The part of a byte range that lies in one chunk.
struct ChunkSpan {
  std::uint32_t chunk_index = 0;
  std::uint32_t first_block = 0;  // In the chunk.
  std::uint32_t block_count = 0;
  std::uint32_t range_block = 0;  // The index of the span's first block in the range.
};
absl::InlinedVector<ChunkSpan, 2> split_into_chunks(ByteRange range);

Record make_reservation_record(PairId id, const Reservation& reservation);
// Also of a creation, whose `range.offset` is the head limit too.
Reservation read_reservation(const Record& record);

// Appends all of `record` except its logged blocks.
void encode_record(const Record& record, std::string& output);
// Returns nothing if the input is truncated or the record contradicts itself.
std::optional<Record> decode_record(Decoder& decoder);
// The indexes in `checksums` of the record's logged blocks.
std::vector<std::size_t> list_logged_indexes(const Record& record);

void encode_snapshot(const StoredSnapshot& snapshot, std::string& output);
[[nodiscard]] bool decode_snapshot(Decoder& decoder, StoredSnapshot& snapshot);

}  // namespace bulkhead::storage

#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "storage/engine/bad_block_marks.h"
#include "storage/engine/chunk_table.h"
#include "storage/engine/record.h"
#include "storage/engine/unlinked_rows.h"
#include "storage/store.h"

namespace bulkhead::storage {

// A LogDamage that would name more pairs affects all, so that its record fits one sector.
inline constexpr std::size_t kMaxDamagedPairCount = 40;

struct CatalogEntry {
  using Rows = RowMap;

  StoredReplica stored;
  Rows rows;
  // These have no extent and no written block, and keep the version of the trim.
  Rows trimmed_rows;
  BadBlockMarks bad_blocks{stored.bad_block_counts};

  // The end of the last chunk that has been written or trimmed.
  [[nodiscard]] std::uint64_t get_used_size() const;
};

// The replicas and the node's metadata. Live mutations and log replay both go through
// apply_record, so they cannot disagree.
class Catalog {
 public:
  Catalog(std::uint64_t capacity, ChunkTable& table)
      : capacity_(capacity), table_(table), unlinked_rows_(table) {}

  [[nodiscard]] const std::map<PairId, CatalogEntry>& get_replicas() const { return replicas_; }
  [[nodiscard]] const CatalogEntry* find_replica(PairId id) const;
  [[nodiscard]] const CatalogEntry& get_replica(PairId id) const;
  [[nodiscard]] const std::string& get_node_metadata() const { return node_metadata_; }
  [[nodiscard]] std::uint64_t get_provisioned_bytes() const { return provisioned_bytes_; }
  [[nodiscard]] const std::string& get_scrub_state() const { return scrub_state_; }
  [[nodiscard]] const std::optional<LogDamage>& get_log_damage() const { return log_damage_; }
  [[nodiscard]] const UnlinkedRows& get_unlinked_rows() const { return unlinked_rows_; }
  [[nodiscard]] Status validate_listing(PairId id, Sequence base, ByteRange range) const;
  [[nodiscard]] ChangePage list_changes(PairId id, Sequence base, ByteRange range) const;

  [[nodiscard]] Status validate_record(const Record& record) const;
  // Requires that `record` is valid, and that its extents are allocated.
  void apply_record(Record record);

  [[nodiscard]] EncodedCatalog encode() const;
  // These four restore a checkpoint, and return false if it is inconsistent.
  [[nodiscard]] bool decode_head(Decoder& decoder);
  [[nodiscard]] bool decode_tail(Decoder& decoder);
  [[nodiscard]] bool decode_unlinked_ids(Decoder& decoder) {
    return unlinked_rows_.decode(decoder);
  }
  [[nodiscard]] bool load_row(RowIndex index, const Row& row);

 private:
  [[nodiscard]] Status validate_size(std::uint64_t old_size, std::uint64_t new_size) const;
  RowIndex create_row(PairId id, std::uint32_t chunk_index);
  void resize_replica(StoredReplica& replica, std::uint64_t size);
  void store_blocks(CatalogEntry& replica, Record& record);
  void store_zeros(CatalogEntry& replica, ByteRange range, Sequence version);
  void free_chunk(CatalogEntry& replica, std::uint64_t index);
  void add_trimmed_row(CatalogEntry& replica, const Record& record);
  void mark_bad_blocks(CatalogEntry& replica, const Record& record);
  void apply_node_record(Record record);
  void add_log_damage(const Record& record);

  std::uint64_t capacity_;
  ChunkTable& table_;
  std::map<PairId, CatalogEntry> replicas_;
  UnlinkedRows unlinked_rows_;
  std::string node_metadata_;
  std::string scrub_state_;
  std::optional<LogDamage> log_damage_;
  std::uint64_t provisioned_bytes_ = 0;
};

}  // namespace bulkhead::storage

#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <string>

#include "storage/engine/chunk_table.h"
#include "storage/engine/record.h"
#include "storage/store.h"

namespace bulkhead::storage {

struct CatalogEntry {
  StoredReplica stored;
  absl::btree_map<std::uint32_t, RowIndex> rows;  // By chunk index.
};

// The replicas and the node's metadata. Live mutations and log replay both go through
// apply_record, so they cannot disagree.
class Catalog {
 public:
  Catalog(std::uint64_t capacity, ChunkTable& table) : capacity_(capacity), table_(table) {}

  [[nodiscard]] const std::map<PairId, CatalogEntry>& get_replicas() const { return replicas_; }
  [[nodiscard]] const CatalogEntry* find_replica(PairId id) const;
  [[nodiscard]] const CatalogEntry& get_replica(PairId id) const;
  [[nodiscard]] const std::string& get_node_metadata() const { return node_metadata_; }
  [[nodiscard]] std::uint64_t get_provisioned_bytes() const { return provisioned_bytes_; }

  [[nodiscard]] Status validate_record(const Record& record) const;
  // Requires that `record` is valid, and that its extents are allocated.
  void apply_record(Record record);

  [[nodiscard]] std::string encode() const;
  // These two restore a checkpoint, and return false if it is inconsistent.
  [[nodiscard]] bool decode(Decoder& decoder);
  [[nodiscard]] bool load_row(RowIndex index, const Row& row);

 private:
  [[nodiscard]] Status validate_size(std::uint64_t old_size, std::uint64_t new_size) const;
  void resize_replica(StoredReplica& replica, std::uint64_t size);
  void store_blocks(CatalogEntry& replica, Record& record);
  void store_zeros(CatalogEntry& replica, ByteRange range, Sequence version);

  std::uint64_t capacity_;
  ChunkTable& table_;
  std::map<PairId, CatalogEntry> replicas_;
  std::string node_metadata_;
  std::uint64_t provisioned_bytes_ = 0;
};

}  // namespace bulkhead::storage

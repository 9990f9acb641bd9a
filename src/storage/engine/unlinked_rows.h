#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "storage/engine/chunk_table.h"
#include "storage/engine/record.h"

namespace bulkhead::storage {

using RowMap = absl::btree_map<std::uint32_t, RowIndex>;  // By chunk index.

// The rows of deleted replicas that were too large to free in one turn of the event loop. Rows are
// freed in the order of pair and chunk, so that log replay frees the same extents.
class UnlinkedRows {
 public:
  explicit UnlinkedRows(ChunkTable& table) : table_(table) {}

  [[nodiscard]] bool is_empty() const { return replicas_.empty(); }
  // Returns the record that frees up to `row_limit` rows. Requires that there is a row.
  [[nodiscard]] Record make_purge_record(std::uint64_t row_limit) const;

  void add_replica(PairId id, RowMap rows, RowMap trimmed_rows);
  // Frees the rows of `id`, if it has any, that begin before `end_offset`.
  void purge_rows(PairId id, std::uint64_t end_offset);
  // Frees a row if the table has no free one. Admission counts the unlinked rows as free.
  void make_room_for_row();

  [[nodiscard]] std::string encode() const;
  [[nodiscard]] bool decode(Decoder& decoder);
  // Returns false unless `row` belongs to an unlinked replica.
  [[nodiscard]] bool load_row(RowIndex index, const Row& row);

 private:
  ChunkTable& table_;
  // Two maps, because joining a replica's would take as long as freeing them.
  std::map<PairId, std::array<RowMap, 2>> replicas_;
};

}  // namespace bulkhead::storage

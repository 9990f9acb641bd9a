#include "storage/engine/unlinked_rows.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace bulkhead::storage {

Record UnlinkedRows::make_purge_record(std::uint64_t row_limit) const {
  const auto& [id, maps] = *replicas_.begin();
  std::uint64_t end_offset = kMaxVolumeSize;
  for (const RowMap& rows : maps) {
    if (rows.empty()) continue;
    end_offset = std::min(end_offset, (rows.begin()->first + row_limit) * kChunkSize);
  }
  return {.type = RecordType::kPurgeRows, .pair_id = id, .range = {0, end_offset}};
}

void UnlinkedRows::add_replica(PairId id, RowMap rows, RowMap trimmed_rows) {
  if (rows.empty() && trimmed_rows.empty()) return;
  replicas_[id] = {std::move(rows), std::move(trimmed_rows)};
}

void UnlinkedRows::purge_rows(PairId id, std::uint64_t end_offset) {
  const auto replica = replicas_.find(id);
  if (replica == replicas_.end()) return;
  for (RowMap& rows : replica->second) {
    auto end = rows.begin();
    for (; end != rows.end() && end->first * kChunkSize < end_offset; ++end) {
      table_.free_row(end->second);
    }
    rows.erase(rows.begin(), end);
  }
  if (replica->second[0].empty() && replica->second[1].empty()) replicas_.erase(replica);
}

void UnlinkedRows::make_room_for_row() {
  while (!table_.has_free_row() && !is_empty()) {
    const Record record = make_purge_record(1);
    purge_rows(record.pair_id, record.range.get_end());
  }
}

std::string UnlinkedRows::encode() const {
  std::vector<PairId> ids;
  ids.reserve(replicas_.size());
  for (const auto& [id, maps] : replicas_) ids.push_back(id);
  std::string output;
  append_array(output, ids);
  return output;
}

bool UnlinkedRows::decode(Decoder& decoder) {
  std::vector<PairId> ids;
  if (!decoder.is_at_end() && !decoder.read_array(ids)) return false;  // Format 2 has none.
  for (const PairId id : ids) replicas_.try_emplace(id);
  return true;
}

bool UnlinkedRows::load_row(RowIndex index, const Row& row) {
  const auto replica = replicas_.find(row.pair_id);
  return replica != replicas_.end() && row.chunk_index * kChunkSize < kMaxVolumeSize &&
         replica->second[0].emplace(row.chunk_index, index).second;
}

}  // namespace bulkhead::storage

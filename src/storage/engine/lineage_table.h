#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "storage/engine/lineage.h"

namespace bulkhead::storage {

// All lineages of a store, and the space that they pin.
class LineageTable {
 public:
  explicit LineageTable(ChunkTable& table) : table_(table) {}
  LineageTable(const LineageTable&) = delete;
  LineageTable& operator=(const LineageTable&) = delete;

  [[nodiscard]] Lineage* find_lineage(LineageId id) const;
  [[nodiscard]] const BlockVersions& get_block_versions() const { return versions_; }
  [[nodiscard]] std::uint64_t get_pinned_bytes() const { return pinned_row_count_ * kChunkSize; }
  // Without the rows that make_room_for_row() can free.
  [[nodiscard]] std::uint64_t get_live_row_count() const { return live_row_count_; }
  // With the deleted ones that clones keep.
  [[nodiscard]] std::uint64_t get_snapshot_count() const { return snapshot_count_; }

  // Calls `function()`, which changes `lineage`, and updates the totals. A lineage that is left
  // without images and rows is destroyed.
  template <typename Function>
  void change_lineage(Lineage& lineage, const Function& function) {
    add_to_totals(lineage, -1);
    function();
    add_to_totals(lineage, 1);
    if (lineage.get_images().empty()) retire_lineage(lineage);
  }
  Lineage& create_lineage(ImageView origin);
  // The image stays, hidden, while it has clones.
  void delete_image(ImageView view);

  // A lower bound on the rows by which get_pinned_bytes() would fall if the replicas of `lineages`
  // were deleted. It is negative if clones would pin rows that the heads' sizes cover now.
  [[nodiscard]] static std::int64_t count_unpinned_rows(std::span<const Lineage* const> lineages);

  // A lineage with a row that no image views, or null. Those without images come first.
  [[nodiscard]] Lineage* find_collectable_lineage() const {
    const auto& ids = unlinked_ids_.empty() ? unviewed_ids_ : unlinked_ids_;
    return ids.empty() ? nullptr : find_lineage(*ids.begin());
  }

  // For Lineage. An id is for a lineage or a layer.
  std::uint64_t allocate_id();
  // Frees a row that no image views if the table has no free one.
  void make_room_for_row();
  void request_scan(LineageId id) { unscanned_ids_.insert(id); }

  [[nodiscard]] bool has_unscanned_lineage() const { return !unscanned_ids_.empty(); }
  // Removes the first such lineage after `previous_id`, cyclically, from the set and returns its
  // id.
  LineageId take_unscanned_id(LineageId previous_id);

  void encode(std::string& output) const;
  // These restore a checkpoint, and return false if it is inconsistent.
  [[nodiscard]] bool decode(Decoder& decoder);
  Lineage& add_format2_lineage(PairId id);
  [[nodiscard]] bool load_row(RowIndex index, const Row& row);
  [[nodiscard]] bool finish_loading();

 private:
  Lineage& add_lineage(LineageId id);
  void add_to_totals(const Lineage& lineage, int sign);
  void retire_lineage(const Lineage& lineage);
  void index_layers(Lineage& lineage);

  ChunkTable& table_;
  BlockVersions versions_;
  std::map<LineageId, std::unique_ptr<Lineage>> lineages_;
  absl::btree_set<LineageId> unlinked_ids_;  // Those without images.
  absl::btree_set<LineageId> unviewed_ids_;  // The others that have a row without a viewer.
  absl::btree_set<LineageId> unscanned_ids_;
  std::uint64_t next_id_ = 1;
  std::uint64_t pinned_row_count_ = 0;
  std::uint64_t live_row_count_ = 0;
  std::uint64_t snapshot_count_ = 0;
  // While loading: the lineage and the number of each layer id.
  absl::flat_hash_map<std::uint64_t, std::pair<Lineage*, std::uint32_t>> loaded_layers_;
};

}  // namespace bulkhead::storage

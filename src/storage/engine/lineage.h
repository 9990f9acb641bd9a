#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/engine/block_versions.h"
#include "storage/engine/chunk_table.h"
#include "storage/engine/encoding.h"
#include "storage/engine/image_set.h"

namespace bulkhead::storage {

class LineageTable;

using LineageId = std::uint64_t;
// Identifies an image in its lineage. Unlike its rank, it never changes.
using ImageSlot = std::uint32_t;
inline constexpr ImageSlot kHeadSlot = 0;
// The version of all that a clone has from its origin.
inline constexpr Sequence kOriginVersion(1);

struct ImageCounts {
  Sequence version_floor;             // The last revert, which counts as a write of every chunk.
  std::uint32_t row_chunk_count = 0;  // The chunks for which it has a row in its own lineage.
  std::uint32_t data_chunk_count = 0;
};

struct Image {
  StoredSnapshot snapshot;  // Unused for the head.
  ImageCounts counts;
  std::uint32_t clone_count = 0;
  bool is_deleted = false;  // Only its clones keep it.
};

// Rows that the same images see. Among the layers of one image, a higher number is newer, hides the
// older ones, and has a subset of their viewers.
struct Layer {
  std::uint64_t id = 0;  // Unique in the store.
  std::uint32_t number = 0;
  std::uint32_t row_count = 0;
  ImageRange viewers;
};

struct ChunkRange {
  std::uint32_t first = 0;
  std::uint32_t end = 0;

  [[nodiscard]] bool is_empty() const { return first >= end; }
};
inline constexpr ChunkRange kAllChunks{0, kMaxVolumeSize / kChunkSize};

inline ChunkRange find_chunks(ByteRange range) {
  if (range.length == 0) return {};
  return {static_cast<std::uint32_t>(range.offset / kChunkSize),
          static_cast<std::uint32_t>(round_up(range.get_end(), kChunkSize) / kChunkSize)};
}

// Two rows of a chunk that the same images read, the upper through to the lower. Moving the blocks
// of either to the other frees a row.
struct Fold {
  std::uint32_t chunk_index = 0;
  RowIndex upper = 0;
  RowIndex lower = 0;

  bool operator==(const Fold&) const = default;
};

// The new content of consecutive blocks of one chunk.
struct BlockUpdate {
  std::uint32_t chunk_index = 0;
  std::uint32_t first_block = 0;
  std::span<const Checksum> checksums;
  std::span<Buffer> logged_blocks;        // One for each checksum that has data,
  ExtentIndex direct_extent = kNoExtent;  // unless the whole chunk was written to this extent.
  std::uint64_t batch_number = kNoBatch;

  [[nodiscard]] std::uint64_t get_mask() const {
    return kAllBlocks >> (kBlocksPerChunk - checksums.size()) << first_block;
  }
};

// The rows of one replica's head and snapshots ("Snapshots and clones" in
// docs/internals/disk-format.md). It outlives the replica while it has rows or clones. Every change
// is a function of the durable state and a log record, so replay frees the same extents.
class Lineage {
 public:
  struct RowKey {
    std::uint32_t chunk_index = 0;
    std::uint32_t layer_number = ~std::uint32_t{0};

    // The newest row of a chunk comes first.
    bool operator<(const RowKey& other) const {
      return chunk_index != other.chunk_index ? chunk_index < other.chunk_index
                                              : layer_number > other.layer_number;
    }
  };
  using RowMap = absl::btree_map<RowKey, RowIndex>;

  struct View {
    Lineage* lineage = nullptr;
    ImageSlot slot = kHeadSlot;

    [[nodiscard]] Image& get_image() const { return lineage->images_.at(slot); }
    bool operator==(const View&) const = default;
  };

  // What a scan of some chunks has found.
  struct Garbage {
    std::uint32_t end_chunk = 0;
    bool needs_collection = false;
    std::vector<Fold> folds;
  };

  Lineage(LineageId id, LineageTable& owner, ChunkTable& table, BlockVersions& versions)
      : id_(id), owner_(owner), table_(table), versions_(versions) {}

  [[nodiscard]] LineageId get_id() const { return id_; }
  [[nodiscard]] const RowMap& get_rows() const { return rows_; }
  [[nodiscard]] const std::map<ImageSlot, Image>& get_images() const { return images_; }
  [[nodiscard]] const std::vector<Layer>& get_layers() const { return layers_; }
  [[nodiscard]] const Layer& get_layer(std::uint32_t number) const;
  [[nodiscard]] ImageRank get_rank(ImageSlot slot) const { return ranks_[slot]; }
  [[nodiscard]] bool is_viewer(ImageSlot slot, std::uint32_t layer_number) const {
    return get_layer(layer_number).viewers.contains(ranks_[slot]);
  }
  // By snapshot id, the images that are not deleted. The head has id 0.
  [[nodiscard]] const auto& get_live_slots() const { return live_slots_; }
  // The snapshot of which this is a clone. Its lineage is null if there is none.
  [[nodiscard]] const View& get_origin() const { return origin_; }
  [[nodiscard]] std::size_t compute_clone_depth() const {
    return origin_.lineage == nullptr ? 0 : 1 + origin_.lineage->compute_clone_depth();
  }
  // Its lineage is null if there is no such image.
  [[nodiscard]] View find_image(SnapshotId id);
  // Those of layers without a viewer. They count as free, like the rows of a deleted replica.
  [[nodiscard]] std::uint64_t get_unviewed_row_count() const { return unviewed_row_count_; }
  // The lowest chunk with such a row, of which there must be one.
  std::uint32_t find_unviewed_chunk();
  void free_unviewed_row();
  // The rows with a viewer that the head's provisioned size does not cover.
  [[nodiscard]] std::uint64_t count_pinned_rows() const;
  // The rows that would have no viewer left without these images.
  [[nodiscard]] std::uint64_t count_exclusive_rows(std::vector<ImageRank> ranks) const;
  [[nodiscard]] SnapshotSizes compute_snapshot_sizes() const;
  // A lower bound on the rows that free_trimmed_rows() can free.
  [[nodiscard]] std::uint64_t count_trimmed_rows() const;
  // What a revert to `source` adds to the pinned rows.
  [[nodiscard]] std::uint64_t count_revert_pinned_rows(ImageSlot source) const;
  // An upper bound on what writing or trimming `chunks` adds to them.
  [[nodiscard]] std::uint64_t count_newly_pinned_rows(ImageSlot slot, ChunkRange chunks) const;
  // The rows that writing `chunks` creates, or with `is_trim`, that zeroing them in the head does.
  [[nodiscard]] std::uint64_t count_created_rows(ImageSlot slot, ChunkRange chunks, bool is_trim);

  // Calls `function(chunk_index)` for each of `chunks` in which the head has a row.
  void visit_head_rows(ChunkRange chunks, absl::FunctionRef<void(std::uint64_t)> function) const;
  // Likewise for those in which it has none, and the origin has data.
  void visit_origin_chunks(ChunkRange chunks, absl::FunctionRef<void(std::uint64_t)> function);

  // Calls `function(lineage, row_index)` for the rows from which the image reads the chunk, newest
  // first, until it returns false.
  template <typename Function>
  void visit_rows(ImageSlot slot, std::uint32_t chunk_index, const Function& function) {
    for (View view{this, slot}; view.lineage != nullptr; view = view.lineage->origin_) {
      Lineage& lineage = *view.lineage;
      for (auto entry = lineage.rows_.lower_bound({chunk_index});
           entry != lineage.rows_.end() && entry->first.chunk_index == chunk_index; ++entry) {
        if (!lineage.is_viewer(view.slot, entry->first.layer_number)) continue;
        if (!function(lineage, entry->second) || !table_.get_row(entry->second).inherits) return;
      }
    }
  }
  // Calls `function(row_index, mask)` for each row that supplies blocks of the chunk in `range`.
  template <typename Function>
  void visit_blocks(ImageSlot slot, std::uint32_t chunk_index, ByteRange range,
                    const Function& function) {
    std::uint64_t rest = compute_block_mask(chunk_index, range);
    visit_rows(slot, chunk_index, [&](const Lineage&, RowIndex row) {
      const std::uint64_t mask = rest & table_.get_row(row).written_mask;
      if (mask != 0) function(row, mask);
      rest &= ~mask;
      return rest != 0;
    });
  }
  [[nodiscard]] std::uint64_t find_written_blocks(ImageSlot slot, std::uint32_t chunk_index);
  // 0 if the chunk holds no data.
  [[nodiscard]] Sequence find_version(ImageSlot slot, std::uint32_t chunk_index);
  // An upper bound on the version of the block at `offset`.
  [[nodiscard]] Sequence find_block_version(ImageSlot slot, std::uint64_t offset);

  void add_head(View origin);
  // Adds an image that shares everything with `source`.
  void add_snapshot(ImageSlot source, StoredSnapshot snapshot);
  void revert_head(ImageSlot source, Sequence version);
  void mark_deleted(ImageSlot slot);
  // Requires that the image is marked as deleted.
  void remove_image(ImageSlot slot);
  void lower_version_floor(Sequence limit);

  void store_blocks(ImageSlot slot, const BlockUpdate& update, Sequence version);
  void store_zeros(ByteRange range, std::uint64_t head_size, Sequence version);
  void free_chunk(ImageSlot slot, std::uint32_t chunk_index, Sequence version);
  // See Store::free_trimmed_rows(). Returns the highest version that the head no longer lists.
  Sequence free_trimmed_rows(ChunkRange chunks, Sequence max_version);
  // Replaces blocks in the rows that hold them, and so for all images that share them.
  void repair_blocks(ImageSlot slot, const BlockUpdate& update);

  // Visits about `row_limit` rows from the start of `chunks`, and finds up to `fold_limit` folds.
  // It also updates their part of compute_snapshot_sizes().
  [[nodiscard]] Garbage scan_chunks(ChunkRange chunks, std::size_t row_limit,
                                    std::size_t fold_limit);
  void add_unscanned_chunks(ChunkRange chunks);
  // Frees the rows that no image reads, and moves rows between layers with the same viewers.
  void collect_rows(ChunkRange chunks);
  [[nodiscard]] std::optional<Fold> find_fold(std::uint32_t chunk_index) const;
  // The blocks that the fold moves to the upper row, or else to the lower one.
  [[nodiscard]] std::uint64_t get_folded_blocks(const Fold& fold, bool moves_up) const;
  void fold_rows(const Fold& fold, bool moves_up, const BlockUpdate& update);

  // The chunks that may have rows to collect or fold. Like the next, it is not durable.
  ChunkRange unscanned_chunks;
  // A chunk leaves this set when its content changes without a new version.
  absl::flat_hash_set<std::uint32_t> watched_chunks;

  void encode(std::string& output) const;
  // These restore a checkpoint, and return false if it is inconsistent.
  [[nodiscard]] bool decode(Decoder& decoder);
  void adopt_format2_rows();
  [[nodiscard]] bool load_row(std::uint32_t layer_number, RowIndex index, const Row& row);
  [[nodiscard]] bool finish_loading();

 private:
  // A row of one chunk.
  struct ChunkRow {
    RowKey key;
    RowIndex index = 0;
    std::uint32_t reader_count = 0;  // The viewers from which no newer row hides it.
  };
  using ChunkRows = absl::InlinedVector<ChunkRow, 2>;
  struct LoadedRow {
    std::uint32_t chunk_index = 0;
    std::uint32_t layer_number = 0;
    RowIndex index = 0;
  };
  struct TopRow {
    std::optional<RowIndex> index;
    bool is_own = false;        // It is not the origin's.
    bool is_exclusive = false;  // No other image reads it.
    bool has_data = false;
  };

  Layer& access_layer(std::uint32_t number);
  // Gives `slot`, which has no rank, the one after that of `source`, and so the same layers.
  void insert_rank(ImageSlot slot, ImageSlot source);
  void erase_rank(ImageSlot slot);
  [[nodiscard]] bool decode_images(Decoder& decoder, bool has_ranks);
  // For format 3, whose layers have one bit for each slot.
  [[nodiscard]] bool decode_format3_layers_and_images(Decoder& decoder);
  [[nodiscard]] bool has_valid_ranks() const;
  // Advances `entry` to the next chunk.
  [[nodiscard]] ChunkRows take_chunk_rows(RowMap::const_iterator& entry) const;
  [[nodiscard]] ChunkRows list_chunk_rows(std::uint32_t chunk_index) const;
  [[nodiscard]] std::optional<Fold> find_fold(const ChunkRows& rows) const;
  // The largest layer with these viewers, which takes the rows of the others.
  [[nodiscard]] const Layer* find_main_layer(ImageRange viewers) const;
  // The number of that layer, for each layer that is not it.
  [[nodiscard]] absl::btree_map<std::uint32_t, std::uint32_t> map_redundant_layers() const;
  TopRow find_top_row(ImageSlot slot, std::uint32_t chunk_index);
  // Calls `function(chunk_index, top_row)`, which may change that chunk, where the head has data.
  void visit_data_chunks(ChunkRange chunks,
                         absl::FunctionRef<void(std::uint32_t, const TopRow&)> function);
  Sequence free_empty_rows(std::uint32_t chunk_index, Sequence max_version);
  // Returns a row that only this image reads, after recording the change of `mask` in it.
  RowIndex begin_change(ImageSlot slot, std::uint32_t chunk_index, const TopRow& top,
                        std::uint64_t mask, Sequence version);
  void finish_change(ImageSlot slot, RowIndex index, const TopRow& top);
  void clear_row(RowIndex index);
  // Stores the blocks of `update` that are in `mask`. With `marks_zeros`, zeros count as written.
  void set_blocks(RowIndex index, const BlockUpdate& update, std::uint64_t mask, bool marks_zeros);
  void move_row(const ChunkRow& row, std::uint32_t layer_number);
  void free_unread_rows(std::uint32_t chunk_index);
  void free_row(std::uint32_t chunk_index, RowIndex index);
  void release_layer_row(std::uint32_t number);
  void count_unviewed_rows();
  RowMap::const_iterator find_unviewed_row();
  // The head and the deleted snapshots.
  [[nodiscard]] ImageSet list_all_but_live_snapshots() const;
  // Adds `sign` to its layer's count of rows without data, if the row is one.
  void count_empty_row(const Row& row, int sign);
  void count_covered_rows(std::uint32_t chunk_index, const ChunkRows& rows, const ImageSet& others);
  void count_covered_rows(std::uint32_t chunk_index);

  LineageId id_;
  LineageTable& owner_;
  ChunkTable& table_;
  BlockVersions& versions_;
  RowMap rows_;
  std::vector<LoadedRow> loaded_rows_;  // Until finish_loading().
  std::vector<Layer> layers_;           // By number. None is empty.
  std::map<ImageSlot, Image> images_;
  absl::InlinedVector<ImageRank, 2> ranks_;  // By slot. A free one has kNoRank.
  absl::btree_map<SnapshotId, ImageSlot> live_slots_;
  // The indexes in `layers_`, by first viewer. It is built on demand, and emptied by any change.
  mutable std::vector<std::uint32_t> layer_order_;
  View origin_;
  std::uint64_t unviewed_row_count_ = 0;
  std::uint32_t first_unviewed_chunk_ = 0;  // No earlier chunk has such a row.
  absl::flat_hash_map<std::uint64_t, std::uint32_t> empty_row_counts_;  // By layer id.
  // By chunk, the rows with data that a live snapshot views, and that are the top row of none. A
  // fetch leaves them. After a change of the images, the scan corrects these counts.
  absl::btree_map<std::uint32_t, std::uint32_t> covered_row_counts_;
  std::uint64_t covered_row_count_ = 0;
  bool is_of_format2_ = false;  // While loading: the counts are not known in advance.
};

using ImageView = Lineage::View;

}  // namespace bulkhead::storage

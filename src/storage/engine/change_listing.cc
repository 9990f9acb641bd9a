#include "storage/engine/change_listing.h"

#include <algorithm>
#include <bit>

namespace bulkhead::storage {
namespace {

// A page ends once it has visited this many rows, or has this many changes.
constexpr std::size_t kMaxListedRowCount = 16384;

// The rows from which an image reads one chunk.
struct VisibleChunk {
  absl::InlinedVector<RowIndex, 4> rows;  // Newest first.
  std::uint64_t written_mask = 0;
  Sequence version;  // 0 if the chunk was never written or trimmed.
};

// Goes through the chunks of an image in order, without a search for each.
class ChunkWalker {
 public:
  ChunkWalker(const ChunkTable& table, ImageView image, ByteRange range, bool includes_origin)
      : table_(table), version_floor_(image.get_image().counts.version_floor) {
    const auto first_index = static_cast<std::uint32_t>(range.offset / kChunkSize);
    do {
      cursors_.push_back({image, image.lineage->get_rows().lower_bound({first_index})});
      image = image.lineage->get_origin();
    } while (includes_origin && image.lineage != nullptr);
  }

  [[nodiscard]] std::size_t get_visited_row_count() const { return visited_row_count_; }

  // The next chunk that has any row, or kAllChunks.end.
  [[nodiscard]] std::uint32_t get_next_index() const {
    std::uint32_t index = kAllChunks.end;
    for (const Cursor& cursor : cursors_) index = std::min(index, cursor.get_chunk_index());
    return index;
  }

  // Requires that `index` is at most get_next_index().
  VisibleChunk take_chunk(std::uint32_t index) {
    VisibleChunk chunk;
    bool inherits = true;
    for (Cursor& cursor : cursors_) {
      for (; cursor.get_chunk_index() == index; ++cursor.entry, ++visited_row_count_) {
        const auto [key, row_index] = *cursor.entry;
        if (!inherits || !cursor.image.lineage->is_viewer(cursor.image.slot, key.layer_number)) {
          continue;
        }
        const Row& row = table_.get_row(row_index);
        if (chunk.rows.empty()) {
          chunk.version =
              std::max(&cursor == cursors_.data() ? row.version : kOriginVersion, version_floor_);
        }
        chunk.rows.push_back(row_index);
        chunk.written_mask |= row.written_mask;
        inherits = row.inherits;
      }
    }
    return chunk;
  }

 private:
  struct Cursor {
    ImageView image;
    Lineage::RowMap::const_iterator entry;

    [[nodiscard]] std::uint32_t get_chunk_index() const {
      return entry == image.lineage->get_rows().end() ? kAllChunks.end : entry->first.chunk_index;
    }
  };

  const ChunkTable& table_;
  Sequence version_floor_;
  absl::InlinedVector<Cursor, 2> cursors_;
  std::size_t visited_row_count_ = 0;
};

// Returns false, after setting its end, if `page` takes neither chunk `index` nor a later one.
bool can_add_chunk(ChangePage& page, ByteRange range, std::uint64_t index, std::size_t row_count) {
  page.end_offset = std::clamp(index * kChunkSize, range.offset, range.get_end());
  return page.end_offset < range.get_end() &&
         std::max(row_count, page.changes.size()) < kMaxListedRowCount;
}

void add_changes(ChangePage& page, ByteRange range, std::uint64_t index, const VisibleChunk& chunk,
                 std::uint64_t mask) {
  const bool is_zero = chunk.written_mask == 0;
  if (is_zero && mask != 0) mask = kAllBlocks;
  std::vector<Change>& changes = page.changes;
  for (mask &= compute_block_mask(index, range); mask != 0;) {
    const int first_block = std::countr_zero(mask);
    const ByteRange span{index * kChunkSize + first_block * kBlockSize,
                         std::countr_one(mask >> first_block) * kBlockSize};
    mask &= ~compute_block_mask(index, span);
    if (changes.empty() || changes.back().range.get_end() != span.offset ||
        changes.back().version != chunk.version || changes.back().is_zero != is_zero) {
      changes.push_back({{span.offset, 0}, chunk.version, is_zero});
    }
    changes.back().range.length += span.length;
  }
}

// The blocks that `chunk` may read from rows that `other` lacks.
std::uint64_t find_unshared_blocks(const ChunkTable& table, const VisibleChunk& chunk,
                                   const VisibleChunk& other) {
  // Two images that share a row also share the older ones.
  const auto shared =
      std::mismatch(chunk.rows.rbegin(), chunk.rows.rend(), other.rows.rbegin(), other.rows.rend());
  std::uint64_t mask = 0;
  for (auto index = shared.first; index != chunk.rows.rend(); ++index) {
    mask |= table.get_row(*index).written_mask;
  }
  return mask;
}

}  // namespace

ChangePage list_image_changes(const ChunkTable& table, const BlockVersions& versions,
                              ImageView image, Sequence base, ByteRange range) {
  ChunkWalker walker(table, image, range, base < kOriginVersion);
  const bool is_reverted = base < image.get_image().counts.version_floor;
  ChangePage page;
  for (std::uint32_t index = walker.get_next_index();
       can_add_chunk(page, range, index, walker.get_visited_row_count());
       index = walker.get_next_index()) {
    const VisibleChunk chunk = walker.take_chunk(index);
    if (chunk.rows.empty()) continue;
    if (chunk.version <= base && (base != 0 || chunk.written_mask == 0)) continue;
    add_changes(page, range, index, chunk,
                base == 0 || is_reverted ? kAllBlocks
                                         : versions.find_changed_blocks(chunk.rows.front(), base));
  }
  return page;
}

ChangePage list_image_differences(const ChunkTable& table, ImageView image, ImageView other,
                                  ByteRange range) {
  ChunkWalker walker(table, image, range, true);
  ChunkWalker other_walker(table, other, range, true);
  ChangePage page;
  while (true) {
    const std::uint32_t index = std::min(walker.get_next_index(), other_walker.get_next_index());
    if (!can_add_chunk(page, range, index,
                       walker.get_visited_row_count() + other_walker.get_visited_row_count())) {
      return page;
    }
    const VisibleChunk chunk = walker.take_chunk(index);
    const VisibleChunk other_chunk = other_walker.take_chunk(index);
    add_changes(page, range, index, chunk,
                find_unshared_blocks(table, chunk, other_chunk) |
                    find_unshared_blocks(table, other_chunk, chunk));
  }
}

}  // namespace bulkhead::storage

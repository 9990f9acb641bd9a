#include "storage/engine/lineage.h"

#include <algorithm>
#include <array>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <numeric>
#include <utility>

#include "common/check.h"
#include "common/injected_bug.h"
#include "storage/engine/lineage_table.h"
#include "storage/engine/record.h"

namespace bulkhead::storage {
namespace {

// Precedes the layers in a manifest. In format 3 their count is there, which cannot be this.
constexpr std::uint32_t kRankedLayersMarker = ~std::uint32_t{0};
// No manifest has room for more images.
constexpr ImageSlot kMaxSlotCount = 4 * kGiB / Geometry::kSnapshotEntrySize;

constexpr ImageSlot kFormat3SlotCount = 256;
struct Format3Layer {
  std::uint64_t id = 0;
  std::uint32_t number = 0;
  std::uint32_t row_count = 0;
  std::array<std::uint8_t, kFormat3SlotCount / 8> viewer_bits{};

  [[nodiscard]] bool has_viewer(ImageSlot slot) const {
    return (viewer_bits[slot / 8] >> slot % 8 & 1U) != 0;
  }
};

}  // namespace

const Layer& Lineage::get_layer(std::uint32_t number) const {
  return *std::ranges::lower_bound(layers_, number, {}, &Layer::number);
}

Layer& Lineage::access_layer(std::uint32_t number) {
  return *std::ranges::lower_bound(layers_, number, {}, &Layer::number);
}

ImageView Lineage::find_image(SnapshotId id) {
  if (id == kOriginSnapshotId) return origin_;
  const auto entry = live_slots_.find(id);
  return entry == live_slots_.end() ? View() : View{this, entry->second};
}

// Admission counts the rows of a lineage without images as free.
std::uint64_t Lineage::count_pinned_rows() const {
  if (images_.empty()) return 0;
  const auto& [slot, image] = *images_.begin();
  return rows_.size() - unviewed_row_count_ -
         (slot == kHeadSlot ? image.counts.row_chunk_count : 0);
}

// Each space report asks this for the origin of every clone, so it must not visit all layers.
std::uint64_t Lineage::count_exclusive_rows(std::vector<ImageRank> ranks) const {
  const auto get_first_viewer = [this](std::uint32_t index) {
    return layers_[index].viewers.first;
  };
  if (layer_order_.empty()) {
    layer_order_.resize(layers_.size());
    std::iota(layer_order_.begin(), layer_order_.end(), 0);
    std::ranges::sort(layer_order_, {}, get_first_viewer);
  }
  std::ranges::sort(ranks);
  ImageSet images;
  for (const ImageRank rank : ranks) images.add_range(ImageRange::make_single(rank));
  std::uint64_t row_count = 0;
  for (const ImageRange range : images.get_ranges()) {
    for (auto index = std::ranges::lower_bound(layer_order_, range.first, {}, get_first_viewer);
         index != layer_order_.end() && get_first_viewer(*index) < range.end; ++index) {
      const Layer& layer = layers_[*index];
      if (!layer.viewers.is_empty() && layer.viewers.end <= range.end) row_count += layer.row_count;
    }
  }
  return row_count;
}

std::uint64_t Lineage::count_revert_pinned_rows(ImageSlot source) const {
  std::uint64_t released_count = images_.at(source).counts.row_chunk_count;
  const ImageRange head = ImageRange::make_single(ranks_[kHeadSlot]);
  for (const Layer& layer : layers_) released_count += layer.viewers == head ? layer.row_count : 0;
  const std::uint64_t count = images_.at(kHeadSlot).counts.row_chunk_count;
  return count - std::min(count, released_count);
}

void Lineage::count_unviewed_rows() {
  unviewed_row_count_ = first_unviewed_chunk_ = 0;
  for (const Layer& layer : layers_)
    unviewed_row_count_ += layer.viewers.is_empty() ? layer.row_count : 0;
}

Lineage::RowMap::const_iterator Lineage::find_unviewed_row() {
  BULKHEAD_CHECK(unviewed_row_count_ > 0, "lineage {} has no unviewed row", id_);
  auto entry = rows_.lower_bound({first_unviewed_chunk_});
  while (!get_layer(entry->first.layer_number).viewers.is_empty()) ++entry;
  first_unviewed_chunk_ = entry->first.chunk_index;
  return entry;
}

std::uint32_t Lineage::find_unviewed_chunk() { return find_unviewed_row()->first.chunk_index; }

void Lineage::free_unviewed_row() {
  const auto [key, index] = *find_unviewed_row();
  free_row(key.chunk_index, index);
}

ImageSet Lineage::list_all_but_live_snapshots() const {
  std::vector<ImageRank> snapshot_ranks;
  for (const auto& [id, slot] : live_slots_) {
    if (slot != kHeadSlot) snapshot_ranks.push_back(ranks_[slot]);
  }
  return ImageSet::make_complement(std::move(snapshot_ranks));
}

void Lineage::count_empty_row(const Row& row, int sign) {
  if (row.written_mask == 0 && (empty_row_counts_[row.layer_id] += sign) == 0)
    empty_row_counts_.erase(row.layer_id);
}

void Lineage::count_covered_rows(std::uint32_t chunk_index) {
  count_covered_rows(chunk_index, list_chunk_rows(chunk_index), list_all_but_live_snapshots());
}

void Lineage::count_covered_rows(std::uint32_t chunk_index, const ChunkRows& rows,
                                 const ImageSet& others) {
  std::uint32_t count = 0;
  ImageSet covered = others;
  for (const ChunkRow& row : rows) {
    const ImageRange viewers = get_layer(row.key.layer_number).viewers;
    if (others.count_missing(viewers) > 0 && covered.count_missing(viewers) == 0 &&
        table_.get_row(row.index).written_mask != 0) {
      ++count;
    }
    covered.add_range(viewers);
  }
  if (const auto previous = covered_row_counts_.extract(chunk_index))
    covered_row_count_ -= previous.mapped();
  if (count > 0) covered_row_counts_[chunk_index] = count;
  covered_row_count_ += count;
}

SnapshotSizes Lineage::compute_snapshot_sizes() const {
  const ImageSet others = list_all_but_live_snapshots();
  std::uint64_t held_count = 0;
  std::uint64_t unshared_count = 0;
  for (const Layer& layer : layers_) {
    const auto empty = empty_row_counts_.find(layer.id);
    const std::uint64_t count =
        layer.row_count - (empty != empty_row_counts_.end() ? empty->second : 0);
    if (others.count_missing(layer.viewers) > 0) {
      held_count += count;
    } else if (layer.viewers.contains(ranks_[kHeadSlot])) {
      unshared_count += count;
    }
  }
  const std::uint64_t covered_count = std::min(held_count, covered_row_count_);
  // A copy also stores the origin's chunks that a snapshot reads and the head has replaced.
  std::uint64_t replaced_count = 0;
  for (const auto& [id, slot] : live_slots_) {
    if (slot == kHeadSlot || origin_.lineage == nullptr) continue;
    const Image& image = images_.at(slot);
    const std::uint32_t head_count = images_.at(kHeadSlot).counts.row_chunk_count;
    replaced_count = std::max<std::uint64_t>(
        replaced_count, std::min(head_count - std::min(head_count, image.counts.row_chunk_count),
                                 origin_.get_image().counts.data_chunk_count));
  }
  return {.held_bytes = (held_count - covered_count) * kChunkSize,
          .unshared_bytes = (unshared_count + covered_count) * kChunkSize,
          .copy_pinned_bytes = (count_pinned_rows() + replaced_count) * kChunkSize};
}

// Each older row with data may keep one empty row of a layer, which hides it.
std::uint64_t Lineage::count_trimmed_rows() const {
  if (empty_row_counts_.empty()) return 0;
  std::uint64_t data_count =
      origin_.lineage == nullptr ? 0 : origin_.get_image().counts.data_chunk_count;
  std::uint64_t trimmed_count = 0;
  for (const Layer& layer : layers_) {
    if (layer.viewers.is_empty()) continue;
    const auto empty = empty_row_counts_.find(layer.id);
    const std::uint64_t empty_count = empty != empty_row_counts_.end() ? empty->second : 0;
    trimmed_count += empty_count - std::min(empty_count, data_count);
    data_count += layer.row_count - empty_count;
  }
  return trimmed_count;
}

std::uint64_t Lineage::count_newly_pinned_rows(ImageSlot slot, ChunkRange chunks) const {
  if (slot == kHeadSlot && images_.size() == 1) return 0;
  std::uint64_t shared_count = 0;
  std::uint64_t exclusive_count = 0;
  for (auto entry = rows_.lower_bound({chunks.first});
       entry != rows_.end() && entry->first.chunk_index < chunks.end;) {
    // Every write asks, and a chunk may have a row for each snapshot, so this stops at the top one.
    const std::uint32_t chunk_index = entry->first.chunk_index;
    const auto is_in_chunk = [&] {
      return entry != rows_.end() && entry->first.chunk_index == chunk_index;
    };
    for (ImageSet hidden; is_in_chunk(); ++entry) {
      const ImageRange viewers = get_layer(entry->first.layer_number).viewers;
      if (viewers.contains(ranks_[slot])) {
        ++(hidden.count_missing(viewers) == 1 ? exclusive_count : shared_count);
        break;
      }
      if (!table_.get_row(entry->second).inherits) hidden.add_range(viewers);
    }
    if (chunk_index + 1 == chunks.end) break;
    if (is_in_chunk()) ++entry;
    if (is_in_chunk()) entry = rows_.lower_bound({chunk_index + 1});
  }
  return slot == kHeadSlot ? shared_count : chunks.end - chunks.first - exclusive_count;
}

std::uint64_t Lineage::count_created_rows(ImageSlot slot, ChunkRange chunks, bool is_trim) {
  std::uint64_t count = 0;
  const auto count_row = [&](std::uint32_t, const TopRow& top) {
    count += top.is_exclusive ? 0 : 1;
  };
  if (is_trim) {
    visit_data_chunks(chunks, count_row);
    return count;
  }
  for (std::uint32_t index = chunks.first; index < chunks.end; ++index)
    count_row(index, find_top_row(slot, index));
  return count;
}

void Lineage::visit_head_rows(ChunkRange chunks,
                              absl::FunctionRef<void(std::uint64_t)> function) const {
  for (auto entry = rows_.lower_bound({chunks.first});
       entry != rows_.end() && entry->first.chunk_index < chunks.end; ++entry) {
    const RowKey key = entry->first;
    if (key.chunk_index < chunks.first || !is_viewer(kHeadSlot, key.layer_number)) continue;
    function(key.chunk_index);
    chunks.first = key.chunk_index + 1;
  }
}

void Lineage::visit_data_chunks(ChunkRange chunks,
                                absl::FunctionRef<void(std::uint32_t, const TopRow&)> function) {
  while (true) {
    std::uint32_t chunk_index = chunks.end;
    for (const Lineage* lineage = this; lineage != nullptr; lineage = lineage->origin_.lineage) {
      const auto entry = lineage->rows_.lower_bound({chunks.first});
      if (entry != lineage->rows_.end())
        chunk_index = std::min(chunk_index, entry->first.chunk_index);
    }
    if (chunk_index == chunks.end) return;
    chunks.first = chunk_index + 1;
    const TopRow top = find_top_row(kHeadSlot, chunk_index);
    if (top.has_data) function(chunk_index, top);
  }
}

void Lineage::visit_origin_chunks(ChunkRange chunks,
                                  absl::FunctionRef<void(std::uint64_t)> function) {
  if (origin_.lineage == nullptr) return;
  visit_data_chunks(chunks, [&](std::uint32_t chunk_index, const TopRow& top) {
    if (!top.is_own) function(chunk_index);
  });
}

std::uint64_t Lineage::find_written_blocks(ImageSlot slot, std::uint32_t chunk_index) {
  std::uint64_t mask = 0;
  visit_rows(slot, chunk_index, [&](const Lineage&, RowIndex index) {
    mask |= table_.get_row(index).written_mask;
    return true;
  });
  return mask;
}

Sequence Lineage::find_version(ImageSlot slot, std::uint32_t chunk_index) {
  const TopRow top = find_top_row(slot, chunk_index);
  if (!top.has_data) return {};
  return std::max(top.is_own ? table_.get_row(*top.index).version : kOriginVersion,
                  images_.at(slot).counts.version_floor);
}

Sequence Lineage::find_block_version(ImageSlot slot, std::uint64_t offset) {
  const auto chunk_index = static_cast<std::uint32_t>(offset / kChunkSize);
  const TopRow top = find_top_row(slot, chunk_index);
  const std::optional<Sequence> version =
      top.is_own ? versions_.find_version(*top.index, offset % kChunkSize / kBlockSize)
                 : std::nullopt;
  return version ? std::max(*version, images_.at(slot).counts.version_floor)
                 : find_version(slot, chunk_index);
}

void Lineage::add_head(View origin) {
  Image& head = images_[kHeadSlot];
  ranks_ = {0};
  live_slots_[SnapshotId()] = kHeadSlot;
  origin_ = origin;
  if (origin.lineage == nullptr) return;
  ++origin.get_image().clone_count;
  head.counts.data_chunk_count = origin.get_image().counts.data_chunk_count;
}

void Lineage::insert_rank(ImageSlot slot, ImageSlot source) {
  const ImageRank source_rank = ranks_[source];
  for (ImageRank& rank : ranks_) rank += rank != kNoRank && rank > source_rank ? 1 : 0;
  for (Layer& layer : layers_) layer.viewers.insert_rank_after(source_rank);
  ranks_[slot] = source_rank + 1;
  layer_order_.clear();
}

void Lineage::erase_rank(ImageSlot slot) {
  const ImageRank erased_rank = std::exchange(ranks_[slot], kNoRank);
  for (ImageRank& rank : ranks_) rank -= rank != kNoRank && rank > erased_rank ? 1 : 0;
  for (Layer& layer : layers_) layer.viewers.erase_rank(erased_rank);
  layer_order_.clear();
}

void Lineage::add_snapshot(ImageSlot source, StoredSnapshot snapshot) {
  const auto slot = static_cast<ImageSlot>(std::ranges::find(ranks_, kNoRank) - ranks_.begin());
  if (slot == ranks_.size()) ranks_.push_back(kNoRank);
  insert_rank(slot, source);
  live_slots_[snapshot.id] = slot;
  images_[slot] = {.snapshot = std::move(snapshot), .counts = images_.at(source).counts};
  if (source == kHeadSlot && covered_row_count_ > 0) add_unscanned_chunks(kAllChunks);
}

void Lineage::revert_head(ImageSlot source, Sequence version) {
  ImageCounts& counts = images_.at(kHeadSlot).counts;
  counts = images_.at(source).counts;
  counts.version_floor = version;
  erase_rank(kHeadSlot);
  insert_rank(kHeadSlot, source);
  count_unviewed_rows();
  add_unscanned_chunks(kAllChunks);
}

void Lineage::mark_deleted(ImageSlot slot) {
  Image& image = images_.at(slot);
  image.is_deleted = true;
  live_slots_.erase(image.snapshot.id);
  add_unscanned_chunks(kAllChunks);
}

void Lineage::remove_image(ImageSlot slot) {
  images_.erase(slot);
  erase_rank(slot);
  while (!ranks_.empty() && ranks_.back() == kNoRank) ranks_.pop_back();
  if (images_.empty()) origin_ = {};
  count_unviewed_rows();
  add_unscanned_chunks(kAllChunks);
}

void Lineage::lower_version_floor(Sequence limit) {
  Sequence& floor = images_.at(kHeadSlot).counts.version_floor;
  floor = std::min(floor, limit);
  watched_chunks.clear();
}

void Lineage::store_blocks(ImageSlot slot, const BlockUpdate& update, Sequence version) {
  const TopRow top = find_top_row(slot, update.chunk_index);
  const RowIndex index = begin_change(slot, update.chunk_index, top, update.get_mask(), version);
  if (update.get_mask() == kAllBlocks) table_.set_inherits(index, false);
  if (update.direct_extent != kNoExtent) {
    table_.set_extent(index, update.direct_extent, update.checksums);
  } else {
    set_blocks(index, update, kAllBlocks, table_.get_row(index).inherits);
  }
  finish_change(slot, index, top);
}

void Lineage::store_zeros(ByteRange range, std::uint64_t head_size, Sequence version) {
  const ImageSlot slot = kHeadSlot;
  static const std::vector<Checksum> kZeroChecksums(kBlocksPerChunk, kZeroBlock);
  visit_data_chunks(find_chunks(range), [&](std::uint32_t chunk_index, const TopRow& top) {
    std::uint64_t mask = compute_block_mask(chunk_index, range);
    if (mask == compute_block_mask(chunk_index, {0, head_size})) mask = kAllBlocks;
    const bool keeps_data =
        mask != kAllBlocks && (find_written_blocks(slot, chunk_index) & ~mask) != 0;
    const RowIndex index = begin_change(slot, chunk_index, top, mask, version);
    if (keeps_data) {
      set_blocks(index, {.checksums = kZeroChecksums}, mask, table_.get_row(index).inherits);
    } else {
      clear_row(index);
    }
    finish_change(slot, index, top);
  });
}

void Lineage::free_chunk(ImageSlot slot, std::uint32_t chunk_index, Sequence version) {
  const TopRow top = find_top_row(slot, chunk_index);
  if (!top.index && version == 0) return;
  const RowIndex index = begin_change(slot, chunk_index, top, kAllBlocks, version);
  clear_row(index);
  finish_change(slot, index, top);
  // Without a version, the row is needed only to hide others.
  if (version != 0 || origin_.lineage != nullptr || list_chunk_rows(chunk_index).size() > 1) return;
  free_row(chunk_index, index);
  --images_.at(slot).counts.row_chunk_count;
}

Sequence Lineage::free_trimmed_rows(ChunkRange chunks, Sequence max_version) {
  Sequence highest_version;
  while (true) {
    const auto entry = rows_.lower_bound({chunks.first});
    if (entry == rows_.end() || entry->first.chunk_index >= chunks.end) return highest_version;
    const std::uint32_t chunk_index = entry->first.chunk_index;
    chunks.first = chunk_index + 1;
    highest_version = std::max(highest_version, free_empty_rows(chunk_index, max_version));
  }
}

// An empty row that is the oldest for its viewers reads like no row, however many they are.
Sequence Lineage::free_empty_rows(std::uint32_t chunk_index, Sequence max_version) {
  if (origin_.lineage != nullptr &&
      origin_.lineage->find_top_row(origin_.slot, chunk_index).has_data) {
    return {};
  }
  ImageSet kept_viewers;
  const auto has_kept_row = [&](ImageRank rank) {
    return kept_viewers.count_missing(ImageRange::make_single(rank)) == 0;
  };
  std::vector<std::pair<ImageRange, Sequence>> freed_rows;
  ChunkRows rows = list_chunk_rows(chunk_index);
  std::ranges::reverse(rows);
  for (const ChunkRow& row : rows) {
    const ImageRange viewers = get_layer(row.key.layer_number).viewers;
    const Row& content = table_.get_row(row.index);
    if (viewers.is_empty()) continue;
    if (content.written_mask != 0 || content.version > max_version || has_kept_row(viewers.first)) {
      kept_viewers.add_range(viewers);
      continue;
    }
    freed_rows.emplace_back(viewers, content.version);
    free_row(chunk_index, row.index);
  }
  Sequence head_version;
  if (freed_rows.empty()) return head_version;
  watched_chunks.erase(chunk_index);
  for (auto& [slot, image] : images_) {
    const ImageRank rank = ranks_[slot];
    const auto top = std::find_if(freed_rows.rbegin(), freed_rows.rend(),
                                  [&](const auto& row) { return row.first.contains(rank); });
    if (top == freed_rows.rend() || has_kept_row(rank)) continue;
    --image.counts.row_chunk_count;
    Sequence& version = slot == kHeadSlot ? head_version : image.snapshot.oldest_listable_sequence;
    version = std::max(version, top->second);
  }
  return head_version;
}

void Lineage::repair_blocks(ImageSlot slot, const BlockUpdate& update) {
  std::uint64_t rest = update.get_mask();
  visit_rows(slot, update.chunk_index, [&](Lineage& lineage, RowIndex index) {
    const std::uint64_t mask = rest & table_.get_row(index).written_mask;
    set_blocks(index, update, mask, true);
    lineage.watched_chunks.erase(update.chunk_index);
    rest &= ~mask;
    return rest != 0;
  });
}

Lineage::TopRow Lineage::find_top_row(ImageSlot slot, std::uint32_t chunk_index) {
  TopRow top;
  ImageSet hidden;
  for (auto entry = rows_.lower_bound({chunk_index});
       entry != rows_.end() && entry->first.chunk_index == chunk_index; ++entry) {
    const ImageRange viewers = get_layer(entry->first.layer_number).viewers;
    if (viewers.contains(ranks_[slot])) {
      top = {entry->second, true, hidden.count_missing(viewers) == 1};
      break;
    }
    if (!table_.get_row(entry->second).inherits) hidden.add_range(viewers);
  }
  if (!top.index && origin_.lineage != nullptr) {
    top.index = origin_.lineage->find_top_row(origin_.slot, chunk_index).index;
  }
  // A row that inherits has a written block.
  top.has_data = top.index && table_.get_row(*top.index).written_mask != 0;
  return top;
}

RowIndex Lineage::begin_change(ImageSlot slot, std::uint32_t chunk_index, const TopRow& top,
                               std::uint64_t mask, Sequence version) {
  const Sequence old_version = top.is_own  ? table_.get_row(*top.index).version
                               : top.index ? kOriginVersion
                                           : Sequence();
  RowIndex index = 0;
  if (top.is_exclusive || (top.is_own && is_bug_injected("write_shared_row"))) {
    index = *top.index;
    count_empty_row(table_.get_row(index), -1);
    if (!top.has_data) table_.reuse_row(index);
  } else {
    owner_.make_room_for_row();
    const ImageRange viewers = ImageRange::make_single(ranks_[slot]);
    const Layer* main_layer = find_main_layer(viewers);
    if (main_layer == nullptr) layer_order_.clear();
    Layer& layer = main_layer != nullptr
                       ? access_layer(main_layer->number)
                       : layers_.emplace_back(Layer{owner_.allocate_id(),
                                                    layers_.empty() ? 0 : layers_.back().number + 1,
                                                    0, viewers});
    index = table_.create_row(layer.id, chunk_index, top.has_data);
    ++layer.row_count;
    rows_.emplace(RowKey{chunk_index, layer.number}, index);
    if (top.is_own) {
      versions_.copy_row(*top.index, index);
    } else {
      ++images_.at(slot).counts.row_chunk_count;
    }
  }
  versions_.record_change(index, old_version, mask, version);
  table_.set_version(index, version);
  return index;
}

void Lineage::finish_change(ImageSlot slot, RowIndex index, const TopRow& top) {
  if (table_.get_row(index).written_mask == kAllBlocks) table_.set_inherits(index, false);
  const Row& row = table_.get_row(index);
  count_empty_row(row, 1);
  if (slot != kHeadSlot || covered_row_counts_.contains(row.chunk_index) ||
      (top.is_exclusive && !top.has_data && images_.size() > 1)) {
    count_covered_rows(row.chunk_index);
  }
  if (const bool has_data = row.written_mask != 0; has_data != top.has_data) {
    images_.at(slot).counts.data_chunk_count += has_data ? 1 : -1;
  }
  if (layers_.size() == 1 || row.inherits) return;
  // The rows that it hides have lost a reader.
  const std::uint32_t chunk_index = row.chunk_index;
  free_unread_rows(chunk_index);
  if (find_fold(chunk_index)) add_unscanned_chunks({chunk_index, chunk_index + 1});
}

void Lineage::clear_row(RowIndex index) {
  table_.set_inherits(index, false);
  table_.clear_blocks(index, kAllBlocks);
}

void Lineage::set_blocks(RowIndex index, const BlockUpdate& update, std::uint64_t mask,
                         bool marks_zeros) {
  auto logged_block = update.logged_blocks.begin();
  std::uint32_t block = update.first_block;
  for (const Checksum checksum : update.checksums) {
    const bool is_selected = (mask >> block & 1U) != 0;
    if (is_selected && checksum == kZeroBlock && !marks_zeros) {
      table_.clear_blocks(index, 1ULL << block);
    } else if (is_selected) {
      table_.set_block(index,
                       {block, checksum, has_data(checksum) ? std::move(*logged_block) : Buffer(),
                        update.batch_number});
    }
    if (has_data(checksum)) ++logged_block;
    ++block;
  }
}

Lineage::ChunkRows Lineage::take_chunk_rows(RowMap::const_iterator& entry) const {
  ChunkRows rows;
  ImageSet hidden;
  for (const std::uint32_t chunk_index = entry->first.chunk_index;
       entry != rows_.end() && entry->first.chunk_index == chunk_index; ++entry) {
    const ImageRange viewers = get_layer(entry->first.layer_number).viewers;
    rows.push_back({entry->first, entry->second, hidden.count_missing(viewers)});
    if (!table_.get_row(entry->second).inherits) hidden.add_range(viewers);
  }
  return rows;
}

Lineage::ChunkRows Lineage::list_chunk_rows(std::uint32_t chunk_index) const {
  auto entry = rows_.lower_bound({chunk_index});
  if (entry == rows_.end() || entry->first.chunk_index != chunk_index) return {};
  return take_chunk_rows(entry);
}

std::optional<Fold> Lineage::find_fold(std::uint32_t chunk_index) const {
  return find_fold(list_chunk_rows(chunk_index));
}

// The readers of a row that inherits also read the next row that its viewers see, so the two rows
// have the same readers if they have equally many. Returns the fold with the newest upper row.
std::optional<Fold> Lineage::find_fold(const ChunkRows& rows) const {
  if (rows.size() < 2) return std::nullopt;
  // By their first viewer, the rows that inherit and whose next row has not come yet.
  absl::btree_map<ImageRank, const ChunkRow*> uppers;
  std::optional<Fold> fold;
  const ChunkRow* newest_upper = rows.end();
  for (const ChunkRow& row : rows) {
    const ImageRange viewers = get_layer(row.key.layer_number).viewers;
    for (auto entry = uppers.lower_bound(viewers.first);
         entry != uppers.end() && entry->first < viewers.end; entry = uppers.erase(entry)) {
      const ChunkRow* upper = entry->second;
      if (upper < newest_upper &&
          (upper->reader_count == row.reader_count || is_bug_injected("fold_shared_row"))) {
        newest_upper = upper;
        fold = {row.key.chunk_index, upper->index, row.index};
      }
    }
    if (row.reader_count > 0 && table_.get_row(row.index).inherits) uppers[viewers.first] = &row;
  }
  return fold;
}

std::uint64_t Lineage::get_folded_blocks(const Fold& fold, bool moves_up) const {
  const std::uint64_t upper_mask = table_.get_row(fold.upper).written_mask;
  return moves_up ? table_.get_row(fold.lower).written_mask & ~upper_mask : upper_mask;
}

// Zeros stay written blocks, so that no image's count of chunks with data changes.
void Lineage::fold_rows(const Fold& fold, bool moves_up, const BlockUpdate& update) {
  const RowIndex target = moves_up ? fold.upper : fold.lower;
  const bool inherits = table_.get_row(fold.lower).inherits;
  count_empty_row(table_.get_row(target), -1);
  if (table_.get_row(target).written_mask == 0) table_.reuse_row(target);
  set_blocks(target, update, get_folded_blocks(fold, moves_up), true);
  count_empty_row(table_.get_row(target), 1);
  table_.set_inherits(target, inherits && table_.get_row(target).written_mask != kAllBlocks);
  table_.set_version(target, table_.get_row(fold.upper).version);
  versions_.copy_row(fold.upper, target);
  free_row(fold.chunk_index, moves_up ? fold.lower : fold.upper);
  free_unread_rows(fold.chunk_index);
}

const Layer* Lineage::find_main_layer(ImageRange viewers) const {
  const Layer* main_layer = nullptr;
  for (const Layer& layer : layers_) {
    if (layer.viewers == viewers &&
        (main_layer == nullptr || layer.row_count > main_layer->row_count)) {
      main_layer = &layer;
    }
  }
  return main_layer;
}

absl::btree_map<std::uint32_t, std::uint32_t> Lineage::map_redundant_layers() const {
  absl::flat_hash_map<std::pair<ImageRank, ImageRank>, const Layer*> main_layers(layers_.size());
  for (const Layer& layer : layers_) {
    const Layer*& main_layer = main_layers[{layer.viewers.first, layer.viewers.end}];
    if (main_layer == nullptr || layer.row_count > main_layer->row_count) main_layer = &layer;
  }
  absl::btree_map<std::uint32_t, std::uint32_t> numbers;
  for (const Layer& layer : layers_) {
    const Layer* main_layer = main_layers.at({layer.viewers.first, layer.viewers.end});
    if (main_layer != &layer) numbers[layer.number] = main_layer->number;
  }
  return numbers;
}

Lineage::Garbage Lineage::scan_chunks(ChunkRange chunks, std::size_t row_limit,
                                      std::size_t fold_limit) {
  const ImageSet others = list_all_but_live_snapshots();
  const auto redundant_layers = map_redundant_layers();
  Garbage garbage{.end_chunk = chunks.end};
  std::size_t row_count = 0;
  for (auto entry = std::as_const(rows_).lower_bound({chunks.first});
       entry != rows_.end() && entry->first.chunk_index < chunks.end;) {
    if (row_count >= row_limit || garbage.folds.size() == fold_limit) {
      garbage.end_chunk = entry->first.chunk_index;
      break;
    }
    const ChunkRows rows = take_chunk_rows(entry);
    row_count += rows.size();
    count_covered_rows(rows.front().key.chunk_index, rows, others);
    const std::optional<Fold> fold = find_fold(rows);
    if (fold) garbage.folds.push_back(*fold);
    for (const ChunkRow& row : rows) {
      garbage.needs_collection |=
          row.reader_count == 0 || (!fold && redundant_layers.contains(row.key.layer_number));
    }
  }
  return garbage;
}

void Lineage::collect_rows(ChunkRange chunks) {
  const auto redundant_layers = map_redundant_layers();
  while (true) {
    const auto entry = rows_.lower_bound({chunks.first});
    if (entry == rows_.end() || entry->first.chunk_index >= chunks.end) return;
    const std::uint32_t chunk_index = entry->first.chunk_index;
    chunks.first = chunk_index + 1;
    free_unread_rows(chunk_index);
    // A row must not pass another one with the same viewers, so it waits for their fold.
    if (redundant_layers.empty() || find_fold(chunk_index)) continue;
    for (const ChunkRow& row : list_chunk_rows(chunk_index)) {
      const auto main_number = redundant_layers.find(row.key.layer_number);
      if (main_number != redundant_layers.end()) move_row(row, main_number->second);
    }
  }
}

void Lineage::move_row(const ChunkRow& row, std::uint32_t layer_number) {
  const auto layer = std::ranges::lower_bound(layers_, layer_number, {}, &Layer::number);
  // The layer may have lost its last row in this step.
  if (layer == layers_.end() || layer->number != layer_number) {
    return add_unscanned_chunks({row.key.chunk_index, row.key.chunk_index + 1});
  }
  ++layer->row_count;
  count_empty_row(table_.get_row(row.index), -1);
  table_.set_layer(row.index, layer->id);
  count_empty_row(table_.get_row(row.index), 1);
  rows_.erase(row.key);
  BULKHEAD_CHECK(rows_.emplace(RowKey{row.key.chunk_index, layer_number}, row.index).second);
  release_layer_row(row.key.layer_number);
}

void Lineage::free_unread_rows(std::uint32_t chunk_index) {
  for (const ChunkRow& row : list_chunk_rows(chunk_index)) {
    if (row.reader_count == 0) free_row(chunk_index, row.index);
  }
}

void Lineage::free_row(std::uint32_t chunk_index, RowIndex index) {
  auto entry = rows_.lower_bound({chunk_index});
  while (entry->second != index) ++entry;
  release_layer_row(entry->first.layer_number);
  rows_.erase(entry);
  versions_.clear_row(index);
  count_empty_row(table_.get_row(index), -1);
  table_.free_row(index);
  if (covered_row_counts_.contains(chunk_index)) count_covered_rows(chunk_index);
}

void Lineage::release_layer_row(std::uint32_t number) {
  Layer& layer = access_layer(number);
  if (layer.viewers.is_empty()) --unviewed_row_count_;
  if (--layer.row_count > 0) return;
  layers_.erase(layers_.begin() + (&layer - layers_.data()));
  layer_order_.clear();
}

void Lineage::add_unscanned_chunks(ChunkRange chunks) {
  if (!unscanned_chunks.is_empty()) {
    chunks = {std::min(chunks.first, unscanned_chunks.first),
              std::max(chunks.end, unscanned_chunks.end)};
  }
  unscanned_chunks = chunks;
  owner_.request_scan(id_);
}

void Lineage::encode(std::string& output) const {
  append_value(output, origin_.lineage == nullptr ? LineageId() : origin_.lineage->id_);
  append_value(output, origin_.slot);
  append_value(output, kRankedLayersMarker);
  append_array(output, layers_);
  append_value(output, static_cast<std::uint32_t>(images_.size()));
  for (const auto& [slot, image] : images_) {
    append_value(output, slot);
    append_value(output, ranks_[slot]);
    append_value(output, image.counts);
    if (slot == kHeadSlot) continue;
    append_value(output, static_cast<std::uint8_t>(image.is_deleted));
    encode_snapshot(image.snapshot, output);
  }
}

bool Lineage::decode_images(Decoder& decoder, bool has_ranks) {
  std::uint32_t image_count = 0;
  if (!decoder.read_value(image_count)) return false;
  for (; image_count > 0; --image_count) {
    ImageSlot slot = 0;
    if (!decoder.read_value(slot) || slot < ranks_.size() ||
        slot >= (has_ranks ? kMaxSlotCount : kFormat3SlotCount)) {
      return false;
    }
    ranks_.resize(slot + 1, kNoRank);
    if (has_ranks && !decoder.read_value(ranks_[slot])) return false;
    Image& image = images_[slot];
    std::uint8_t is_deleted = 0;
    if (!decoder.read_value(image.counts) ||
        (slot != kHeadSlot &&
         !(decoder.read_value(is_deleted) && decode_snapshot(decoder, image.snapshot)))) {
      return false;
    }
    image.is_deleted = is_deleted != 0;
    if (!image.is_deleted && !live_slots_.emplace(image.snapshot.id, slot).second) return false;
  }
  return true;
}

// The viewers of a layer see the same older layers, so sorting the images by the layers that they
// see, oldest first, makes them consecutive.
bool Lineage::decode_format3_layers_and_images(Decoder& decoder) {
  std::vector<Format3Layer> layers;
  if (!decoder.read_array(layers) || !decode_images(decoder, /*has_ranks=*/false)) return false;
  std::vector<ImageSlot> slots;
  for (const auto& [slot, image] : images_) slots.push_back(slot);
  std::ranges::stable_sort(slots, [&](ImageSlot left, ImageSlot right) {
    const auto layer = std::ranges::find_if(layers, [&](const Format3Layer& other) {
      return other.has_viewer(left) != other.has_viewer(right);
    });
    return layer != layers.end() && layer->has_viewer(right);
  });
  for (ImageRank rank = 0; rank < slots.size(); ++rank) ranks_[slots[rank]] = rank;
  for (const Format3Layer& layer : layers) {
    ImageRange viewers;
    for (ImageRank rank = 0; rank < slots.size(); ++rank) {
      if (!layer.has_viewer(slots[rank])) continue;
      if (viewers.is_empty()) viewers = {rank, rank};
      if (viewers.end++ != rank) return false;
    }
    layers_.push_back({layer.id, layer.number, layer.row_count, viewers});
  }
  return true;
}

bool Lineage::has_valid_ranks() const {
  std::vector<bool> is_used(images_.size());
  for (const auto& [slot, image] : images_) {
    const ImageRank rank = ranks_[slot];
    if (rank >= is_used.size() || is_used[rank]) return false;
    is_used[rank] = true;
  }
  return std::ranges::all_of(layers_, [&](const Layer& layer) {
    return layer.viewers == ImageRange() ||
           (layer.viewers.first < layer.viewers.end && layer.viewers.end <= images_.size());
  });
}

bool Lineage::decode(Decoder& decoder) {
  LineageId origin_id = 0;
  if (!decoder.read_value(origin_id) || !decoder.read_value(origin_.slot)) return false;
  const bool is_decoded =
      decoder.skip_value(kRankedLayersMarker)
          ? decoder.read_array(layers_) && decode_images(decoder, /*has_ranks=*/true)
          : decode_format3_layers_and_images(decoder);
  if (!is_decoded || !has_valid_ranks() ||
      !std::ranges::is_sorted(layers_, std::less_equal(), &Layer::number)) {
    return false;
  }
  // No clone has a head as its origin.
  if (origin_.slot == kHeadSlot) return true;
  origin_.lineage = owner_.find_lineage(origin_id);
  if (origin_.lineage == nullptr || origin_.lineage == this ||
      !origin_.lineage->images_.contains(origin_.slot)) {
    return false;
  }
  ++origin_.get_image().clone_count;
  return true;
}

// A row of format 2 names its pair, whose id is also that of the lineage.
void Lineage::adopt_format2_rows() {
  is_of_format2_ = true;
  add_head({});
  layers_.push_back({.id = id_, .viewers = ImageRange::make_single(ranks_[kHeadSlot])});
}

bool Lineage::load_row(std::uint32_t layer_number, RowIndex index, const Row& row) {
  if (is_of_format2_) {
    ImageCounts& counts = images_.at(kHeadSlot).counts;
    layers_.front().row_count = ++counts.row_chunk_count;
    counts.data_chunk_count += row.written_mask != 0 ? 1 : 0;
  }
  count_empty_row(row, 1);
  loaded_rows_.push_back({row.chunk_index, layer_number, index});
  return row.chunk_index < kAllChunks.end && (row.written_mask != 0 || !row.inherits);
}

// Appending sorted rows is ten times as fast as inserting scattered ones, and fills the nodes.
bool Lineage::finish_loading() {
  auto loaded_rows = std::exchange(loaded_rows_, {});
  boost::sort::spreadsort::integer_sort(
      loaded_rows.begin(), loaded_rows.end(),
      [](const auto& row, unsigned shift) { return row.chunk_index >> shift; },
      [](const auto& left, const auto& right) { return left.chunk_index < right.chunk_index; });
  for (const LoadedRow& row : loaded_rows) {
    rows_.insert(rows_.end(), {{row.chunk_index, row.layer_number}, row.index});
  }
  if (std::exchange(is_of_format2_, false) && rows_.empty()) layers_.clear();
  count_unviewed_rows();
  std::uint64_t row_count = 0;
  for (const Layer& layer : layers_) row_count += layer.row_count;
  if (layers_.size() > 1 || (!layers_.empty() && layers_.front().viewers.is_empty())) {
    add_unscanned_chunks(kAllChunks);
  }
  return row_count == rows_.size() && row_count == loaded_rows.size();
}

}  // namespace bulkhead::storage

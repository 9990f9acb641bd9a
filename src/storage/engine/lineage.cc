#include "storage/engine/lineage.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <utility>

#include "common/check.h"
#include "common/injected_bug.h"
#include "storage/engine/lineage_table.h"
#include "storage/engine/record.h"

namespace bulkhead::storage {

const Layer& Lineage::get_layer(std::uint32_t number) const {
  return *std::ranges::lower_bound(layers_, number, {}, &Layer::number);
}

Layer& Lineage::access_layer(std::uint32_t number) {
  return *std::ranges::lower_bound(layers_, number, {}, &Layer::number);
}

ImageView Lineage::find_image(SnapshotId id) {
  if (id == kOriginSnapshotId) return origin_;
  for (const auto& [slot, image] : images_) {
    if (image.snapshot.id == id && !image.is_deleted) return {this, slot};
  }
  return {};
}

// Admission counts the rows of a lineage without images as free.
std::uint64_t Lineage::count_pinned_rows() const {
  if (images_.empty()) return 0;
  const auto& [slot, image] = *images_.begin();
  return rows_.size() - unviewed_row_count_ -
         (slot == kHeadSlot ? image.counts.row_chunk_count : 0);
}

std::uint64_t Lineage::count_revert_pinned_rows(ImageSlot source) const {
  std::uint64_t released_count = images_.at(source).counts.row_chunk_count;
  for (const Layer& layer : layers_)
    released_count += layer.viewers == ImageSet().set(kHeadSlot) ? layer.row_count : 0;
  const std::uint64_t count = images_.at(kHeadSlot).counts.row_chunk_count;
  return count - std::min(count, released_count);
}

void Lineage::count_unviewed_rows() {
  unviewed_row_count_ = first_unviewed_chunk_ = 0;
  for (const Layer& layer : layers_)
    unviewed_row_count_ += layer.viewers.none() ? layer.row_count : 0;
}

Lineage::RowMap::const_iterator Lineage::find_unviewed_row() {
  auto entry = rows_.lower_bound({first_unviewed_chunk_});
  while (get_layer(entry->first.layer_number).viewers.any()) ++entry;
  first_unviewed_chunk_ = entry->first.chunk_index;
  return entry;
}

std::uint32_t Lineage::find_unviewed_chunk() { return find_unviewed_row()->first.chunk_index; }

void Lineage::free_unviewed_row() {
  const auto [key, index] = *find_unviewed_row();
  free_row(key.chunk_index, index);
}

ImageSet Lineage::list_live_snapshots() const {
  ImageSet snapshots;
  for (const auto& [slot, image] : images_)
    snapshots[slot] = slot != kHeadSlot && !image.is_deleted;
  return snapshots;
}

void Lineage::count_empty_row(const Row& row, int sign) {
  if (row.written_mask == 0 && (empty_row_counts_[row.layer_id] += sign) == 0)
    empty_row_counts_.erase(row.layer_id);
}

void Lineage::count_covered_rows(std::uint32_t chunk_index) {
  count_covered_rows(chunk_index, list_chunk_rows(chunk_index), list_live_snapshots());
}

void Lineage::count_covered_rows(std::uint32_t chunk_index, const ChunkRows& rows,
                                 const ImageSet& snapshots) {
  std::uint32_t count = 0;
  ImageSet covered;
  for (const ChunkRow& row : rows) {
    const ImageSet viewers = get_layer(row.key.layer_number).viewers & snapshots;
    if (viewers.any() && (viewers & ~covered).none() && table_.get_row(row.index).written_mask != 0)
      ++count;
    covered |= viewers;
  }
  if (const auto previous = covered_row_counts_.extract(chunk_index))
    covered_row_count_ -= previous.mapped();
  if (count > 0) covered_row_counts_[chunk_index] = count;
  covered_row_count_ += count;
}

SnapshotSizes Lineage::compute_snapshot_sizes() const {
  const ImageSet snapshots = list_live_snapshots();
  std::uint64_t held_count = 0;
  std::uint64_t unshared_count = 0;
  for (const Layer& layer : layers_) {
    const auto empty = empty_row_counts_.find(layer.id);
    const std::uint64_t count =
        layer.row_count - (empty != empty_row_counts_.end() ? empty->second : 0);
    if ((layer.viewers & snapshots).any()) {
      held_count += count;
    } else if (layer.viewers[kHeadSlot]) {
      unshared_count += count;
    }
  }
  const std::uint64_t covered_count = std::min(held_count, covered_row_count_);
  // A copy also stores the origin's chunks that a snapshot reads and the head has replaced.
  std::uint64_t replaced_count = 0;
  for (const auto& [slot, image] : images_) {
    if (!snapshots[slot] || origin_.lineage == nullptr) continue;
    const std::uint32_t head_count = images_.at(kHeadSlot).counts.row_chunk_count;
    replaced_count = std::max<std::uint64_t>(
        replaced_count, std::min(head_count - std::min(head_count, image.counts.row_chunk_count),
                                 origin_.get_image().counts.data_chunk_count));
  }
  return {.held_bytes = (held_count - covered_count) * kChunkSize,
          .unshared_bytes = (unshared_count + covered_count) * kChunkSize,
          .copy_pinned_bytes = (count_pinned_rows() + replaced_count) * kChunkSize};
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
      const ImageSet& viewers = get_layer(entry->first.layer_number).viewers;
      if (viewers[slot]) {
        ++((viewers & ~hidden).reset(slot).none() ? exclusive_count : shared_count);
        break;
      }
      if (!table_.get_row(entry->second).inherits) hidden |= viewers;
    }
    if (chunk_index + 1 == chunks.end) break;
    if (is_in_chunk()) ++entry;
    if (is_in_chunk()) entry = rows_.lower_bound({chunk_index + 1});
  }
  return slot == kHeadSlot ? shared_count : chunks.end - chunks.first - exclusive_count;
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
  origin_ = origin;
  if (origin.lineage == nullptr) return;
  ++origin.get_image().clone_count;
  head.counts.data_chunk_count = origin.get_image().counts.data_chunk_count;
}

void Lineage::add_snapshot(ImageSlot source, StoredSnapshot snapshot) {
  ImageSlot slot = kHeadSlot + 1;
  while (images_.contains(slot)) ++slot;
  images_[slot] = {.snapshot = std::move(snapshot), .counts = images_.at(source).counts};
  for (Layer& layer : layers_) layer.viewers.set(slot, layer.viewers[source]);
  if (source == kHeadSlot && covered_row_count_ > 0) add_unscanned_chunks(kAllChunks);
}

void Lineage::revert_head(ImageSlot source, Sequence version) {
  ImageCounts& counts = images_.at(kHeadSlot).counts;
  counts = images_.at(source).counts;
  counts.version_floor = version;
  for (Layer& layer : layers_) layer.viewers.set(kHeadSlot, layer.viewers[source]);
  count_unviewed_rows();
  add_unscanned_chunks(kAllChunks);
}

void Lineage::remove_image(ImageSlot slot) {
  images_.erase(slot);
  for (Layer& layer : layers_) layer.viewers.reset(slot);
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
  for (std::uint64_t next = range.offset / kChunkSize; range.length > 0;) {
    std::uint32_t chunk_index = kAllChunks.end;
    for (const Lineage* lineage = this; lineage != nullptr; lineage = lineage->origin_.lineage) {
      const auto entry = lineage->rows_.lower_bound({static_cast<std::uint32_t>(next)});
      if (entry != lineage->rows_.end()) {
        chunk_index = std::min(chunk_index, entry->first.chunk_index);
      }
    }
    if (chunk_index * kChunkSize >= range.get_end()) return;
    next = chunk_index + 1;
    const TopRow top = find_top_row(slot, chunk_index);
    if (!top.has_data) continue;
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
  }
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
    const ImageSet& viewers = get_layer(entry->first.layer_number).viewers;
    if (viewers[slot]) {
      top = {entry->second, true, (viewers & ~hidden).reset(slot).none()};
      break;
    }
    if (!table_.get_row(entry->second).inherits) hidden |= viewers;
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
    const ImageSet viewers = ImageSet().set(slot);
    const Layer* main_layer = find_main_layer(viewers);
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
    const ImageSet& viewers = get_layer(entry->first.layer_number).viewers;
    rows.push_back({entry->first, entry->second, viewers & ~hidden});
    if (!table_.get_row(entry->second).inherits) hidden |= viewers;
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

// The readers of a row that inherits also read the next row that any of them reads.
std::optional<Fold> Lineage::find_fold(const ChunkRows& rows) const {
  for (const auto* upper = rows.begin(); upper != rows.end(); ++upper) {
    if (!table_.get_row(upper->index).inherits) continue;
    const auto* lower = std::find_if(upper + 1, rows.end(), [&](const ChunkRow& row) {
      return (row.readers & upper->readers).any();
    });
    if (lower != rows.end() &&
        (lower->readers == upper->readers || is_bug_injected("fold_shared_row"))) {
      return Fold{upper->key.chunk_index, upper->index, lower->index};
    }
  }
  return std::nullopt;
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

const Layer* Lineage::find_main_layer(const ImageSet& viewers) const {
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
  absl::btree_map<std::uint32_t, std::uint32_t> numbers;
  for (const Layer& layer : layers_) {
    const Layer* main_layer = find_main_layer(layer.viewers);
    if (main_layer != &layer) numbers[layer.number] = main_layer->number;
  }
  return numbers;
}

Lineage::Garbage Lineage::scan_chunks(ChunkRange chunks, std::size_t row_limit,
                                      std::size_t fold_limit) {
  const ImageSet snapshots = list_live_snapshots();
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
    count_covered_rows(rows.front().key.chunk_index, rows, snapshots);
    const std::optional<Fold> fold = find_fold(rows);
    if (fold) garbage.folds.push_back(*fold);
    for (const ChunkRow& row : rows) {
      garbage.needs_collection |=
          row.readers.none() || (!fold && redundant_layers.contains(row.key.layer_number));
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
    if (row.readers.none()) free_row(chunk_index, row.index);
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
  if (layer.viewers.none()) --unviewed_row_count_;
  if (--layer.row_count == 0) layers_.erase(layers_.begin() + (&layer - layers_.data()));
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
  append_array(output, layers_);
  append_value(output, static_cast<std::uint32_t>(images_.size()));
  for (const auto& [slot, image] : images_) {
    append_value(output, slot);
    append_value(output, image.counts);
    if (slot == kHeadSlot) continue;
    append_value(output, static_cast<std::uint8_t>(image.is_deleted));
    encode_snapshot(image.snapshot, output);
  }
}

bool Lineage::decode(Decoder& decoder) {
  LineageId origin_id = 0;
  std::uint32_t image_count = 0;
  if (!decoder.read_value(origin_id) || !decoder.read_value(origin_.slot) ||
      !decoder.read_array(layers_) || !decoder.read_value(image_count) ||
      !std::ranges::is_sorted(layers_, std::less_equal(), &Layer::number)) {
    return false;
  }
  for (; image_count > 0; --image_count) {
    ImageSlot slot = 0;
    if (!decoder.read_value(slot) || slot > kMaxSnapshotCount) return false;
    Image& image = images_[slot];
    std::uint8_t is_deleted = 0;
    if (!decoder.read_value(image.counts) ||
        (slot != kHeadSlot &&
         !(decoder.read_value(is_deleted) && decode_snapshot(decoder, image.snapshot)))) {
      return false;
    }
    image.is_deleted = is_deleted != 0;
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
  layers_.push_back({.id = id_, .viewers = ImageSet().set(kHeadSlot)});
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
  if (layers_.size() > 1 || (!layers_.empty() && layers_.front().viewers.none())) {
    add_unscanned_chunks(kAllChunks);
  }
  return row_count == rows_.size() && row_count == loaded_rows.size();
}

}  // namespace bulkhead::storage

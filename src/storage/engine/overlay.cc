#include "storage/engine/overlay.h"

#include <algorithm>
#include <utility>

#include "common/injected_bug.h"

namespace bulkhead::storage {

const OverlayPage* Overlay::find_page(std::uint32_t page) const {
  const auto found = pages_.find(page);
  return found == pages_.end() ? nullptr : &found->second;
}

const RowEntries* Overlay::find_row(RowIndex index) const {
  const OverlayPage* page = find_page(index / kRowsPerTablePage);
  return page == nullptr ? nullptr : &(*page->rows)[index % kRowsPerTablePage];
}

std::uint64_t Overlay::get_disk_offset(const OverlayEntry& entry) const {
  return geometry_.get_extent_offset(slots_[entry.location / kBlocksPerChunk].extent) +
         entry.location % kBlocksPerChunk * kBlockSize;
}

std::uint64_t Overlay::count_oldest_pages() const {
  if (summaries_.empty()) return 0;
  const std::uint64_t last = std::next(summaries_.begin(), std::ssize(summaries_) / 8)->first;
  std::uint64_t count = 0;
  for (const auto& [generation, page_count] : page_counts_) {
    if (generation > last) break;
    count += page_count;
  }
  return count;
}

std::size_t Overlay::begin_read() {
  ++read_counts_[get_read_epoch()];
  return get_read_epoch();
}

bool Overlay::end_read(std::size_t epoch) {
  return --read_counts_[epoch] == 0 && epoch != get_read_epoch();
}

bool Overlay::try_release_extents() {
  if (read_counts_[1 - get_read_epoch()] > 0 && !is_bug_injected("release_run_during_read")) {
    return false;
  }
  for (const ExtentIndex extent : std::exchange(retired_extents_, {})) {
    table_.release_overlay_extent(extent);
  }
  std::ranges::copy(std::exchange(retired_slots_, {}), std::back_inserter(free_slots_));
  return true;
}

void Overlay::start_merge(std::uint32_t page) {
  OverlayPage& merged = pages_.at(page);
  BULKHEAD_CHECK(!merged.is_merging, "page={}", page);
  merged.is_merging = true;
  merging_pages_.push_back(page);
  entry_count_ -= merged.entry_count;
  first_generations_.set_value<std::uint64_t>(page, 0);
  for (const RowEntries& row : *merged.rows) {
    for (const OverlayEntry& entry : row.entries) release_location(entry.location);
  }
  if (--page_counts_.at(merged.first_generation) == 0) page_counts_.erase(merged.first_generation);
  while (!summaries_.empty() &&
         (page_counts_.empty() || summaries_.begin()->first < page_counts_.begin()->first)) {
    const SummaryLocation& summary = summaries_.begin()->second;
    for (const ExtentIndex extent : summary.extents) retire_extent(extent);
    summary_extent_count_ -= summary.extents.size();
    summary_weight_ -= summary.weight;
    summaries_.erase(summaries_.begin());
  }
}

void Overlay::update_page(std::uint32_t page, std::uint64_t generation,
                          std::shared_ptr<const TablePage> content) {
  if (!pages_.contains(page)) {
    add_page(page, generation);
    first_generations_.set_value(page, generation);
  }
  pages_.at(page).content = std::move(content);
}

void Overlay::add_page(std::uint32_t page, std::uint64_t first_generation) {
  pages_[page].first_generation = first_generation;
  ++page_counts_[first_generation];
}

std::uint32_t Overlay::add_run_extent(ExtentIndex extent) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {.extent = extent};
  ++extent_count_;
  return slot * kBlocksPerChunk;
}

void Overlay::set_entry(RowIndex index, std::uint32_t block, OverlayEntry entry) {
  OverlayPage& page = pages_.at(index / kRowsPerTablePage);
  RowEntries& row = (*page.rows)[index % kRowsPerTablePage];
  if (entry.location != OverlayEntry::kInPlace) {
    ++slots_[entry.location / kBlocksPerChunk].reference_count;
  }
  auto* position = row.entries.begin() + row.get_rank(block);
  if (row.find_entry(block) != nullptr) {
    return release_location(std::exchange(*position, entry).location);
  }
  row.entries.insert(position, entry);
  row.mask |= 1ULL << block;
  ++page.entry_count;
  ++entry_count_;
}

void Overlay::add_summary(std::uint64_t generation, SummaryLocation summary) {
  extent_count_ += summary.extents.size();
  summary_extent_count_ += summary.extents.size();
  summary_weight_ += summary.weight;
  summaries_[generation] = std::move(summary);
}

void Overlay::finish_checkpoint() {
  for (const std::uint32_t page : std::exchange(merging_pages_, {})) pages_.erase(page);
  ++checkpoint_count_;
  if (!pages_.empty()) return;
  slots_ = std::vector<Slot>();
  free_slots_ = std::vector<std::uint32_t>();
  retired_slots_ = std::vector<std::uint32_t>();
}

void Overlay::release_location(std::uint32_t location) {
  if (location == OverlayEntry::kInPlace) return;
  Slot& slot = slots_[location / kBlocksPerChunk];
  if (--slot.reference_count > 0) return;
  retire_extent(slot.extent);
  retired_slots_.push_back(location / kBlocksPerChunk);
}

void Overlay::retire_extent(ExtentIndex extent) {
  --extent_count_;
  if (is_bug_injected("release_run_early")) return table_.release_overlay_extent(extent);
  retired_extents_.push_back(extent);
}

void Overlay::encode(std::string& output) const {
  first_generations_.encode(output);
  append_value(output, static_cast<std::uint32_t>(summaries_.size()));
  for (const auto& [generation, summary] : summaries_) {
    append_value(output, generation);
    append_value(output, summary.size);
    append_value(output, summary.checksum);
    append_value(output, summary.weight);
    append_array(output, summary.extents);
  }
}

void Overlay::load_pages() {
  for (std::uint32_t page = 0; page < first_generations_.count_values<std::uint64_t>(); ++page) {
    const auto generation = first_generations_.get_value<std::uint64_t>(page);
    if (generation != 0) add_page(page, generation);
  }
}

bool Overlay::decode(Decoder& decoder) {
  if (decoder.is_at_end()) return true;  // Format 2 has no overlay.
  std::uint32_t count = 0;
  if (!decoder.skip_value(ManifestArray::kMarker) || !first_generations_.decode(decoder) ||
      !decoder.read_value(count)) {
    return false;
  }
  for (; count > 0; --count) {
    std::uint64_t generation = 0;
    SummaryLocation summary;
    if (!decoder.read_value(generation) || !decoder.read_value(summary.size) ||
        !decoder.read_value(summary.checksum) || !decoder.read_value(summary.weight) ||
        !decoder.read_array(summary.extents) || summary.size == 0 ||
        summary.extents.size() != SummaryLocation::compute_extent_count(summary.size) ||
        std::ranges::max(summary.extents) >= geometry_.get_extent_count()) {
      return false;
    }
    add_summary(generation, std::move(summary));
  }
  return true;
}

// The summaries also name extents that were released and may have other uses by now.
bool Overlay::claim_extents() {
  retired_extents_.clear();
  retired_slots_.clear();
  extent_count_ = 0;
  const auto claim_extent = [this](ExtentIndex extent) {
    ++extent_count_;
    return table_.claim_overlay_extent(extent);
  };
  for (std::uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].reference_count == 0) {
      free_slots_.push_back(index);
    } else if (!claim_extent(slots_[index].extent)) {
      return false;
    }
  }
  return std::ranges::all_of(summaries_, [&](const auto& entry) {
    return std::ranges::all_of(entry.second.extents, claim_extent);
  });
}

}  // namespace bulkhead::storage

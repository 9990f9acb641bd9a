#include "storage/engine/lineage_table.h"

#include <algorithm>
#include <vector>

namespace bulkhead::storage {

Lineage* LineageTable::find_lineage(LineageId id) const {
  const auto entry = lineages_.find(id);
  return entry == lineages_.end() ? nullptr : entry->second.get();
}

Lineage& LineageTable::add_lineage(LineageId id) {
  return *(lineages_[id] = std::make_unique<Lineage>(id, *this, table_, versions_));
}

Lineage& LineageTable::create_lineage(ImageView origin) {
  Lineage& lineage = add_lineage(allocate_id());
  lineage.add_head(origin);
  return lineage;
}

void LineageTable::delete_image(ImageView view) {
  view.lineage->mark_deleted(view.slot);
  while (view.get_image().is_deleted && view.get_image().clone_count == 0) {
    const ImageView origin = view.lineage->get_origin();
    const bool is_last = view.lineage->get_images().size() == 1;
    change_lineage(*view.lineage, [&] { view.lineage->remove_image(view.slot); });
    if (!is_last || origin.lineage == nullptr) return;
    --origin.get_image().clone_count;
    view = origin;
  }
}

std::int64_t LineageTable::count_unpinned_rows(std::span<const Lineage* const> lineages) {
  struct Deletion {
    const Lineage* lineage = nullptr;
    bool deletes_replica = false;
    std::map<ImageSlot, std::uint32_t> deleted_clone_counts;
  };
  // Clones come before their origins.
  std::map<std::pair<std::size_t, LineageId>, Deletion, std::greater<>> deletions;
  const auto add_deletion = [&](const Lineage& lineage) -> Deletion& {
    const std::pair key(lineage.compute_clone_depth(), lineage.get_id());
    return deletions.try_emplace(key, Deletion{&lineage}).first->second;
  };
  for (const Lineage* lineage : lineages) {
    if (lineage->get_images().size() > 1 || lineage->get_origin().lineage != nullptr)
      add_deletion(*lineage).deletes_replica = true;
  }
  std::int64_t row_count = 0;
  for (auto& [key, deletion] : deletions) {
    const Lineage& lineage = *deletion.lineage;
    const auto& images = lineage.get_images();
    std::vector<ImageRank> removed_ranks;
    for (const auto& [slot, clone_count] : deletion.deleted_clone_counts) {
      const Image& image = images.at(slot);
      if (image.clone_count == clone_count && (image.is_deleted || deletion.deletes_replica))
        removed_ranks.push_back(lineage.get_rank(slot));
    }
    if (deletion.deletes_replica) {
      for (const auto& [id, slot] : lineage.get_live_slots()) {
        if (images.at(slot).clone_count == 0) removed_ranks.push_back(lineage.get_rank(slot));
      }
      // The head's provisioned size no longer covers its rows.
      row_count -=
          static_cast<std::int64_t>(lineage.get_rows().size() - lineage.get_unviewed_row_count() -
                                    lineage.count_pinned_rows());
    }
    row_count += static_cast<std::int64_t>(lineage.count_exclusive_rows(removed_ranks));
    if (const ImageView& origin = lineage.get_origin();
        removed_ranks.size() == images.size() && origin.lineage != nullptr)
      ++add_deletion(*origin.lineage).deleted_clone_counts[origin.slot];
  }
  return row_count;
}

// The lineages of format 2 have the ids of their pairs.
std::uint64_t LineageTable::allocate_id() {
  while (lineages_.contains(next_id_)) ++next_id_;
  return next_id_++;
}

void LineageTable::make_room_for_row() {
  if (table_.has_free_row()) return;
  // The caller's change may have freed the last such row of its lineage, at an earlier chunk.
  while (!unviewed_ids_.empty() &&
         find_lineage(*unviewed_ids_.begin())->get_unviewed_row_count() == 0) {
    unviewed_ids_.erase(unviewed_ids_.begin());
  }
  if (find_collectable_lineage() == nullptr) return;
  Lineage& lineage = *find_collectable_lineage();
  // The caller may be changing this lineage. The totals do not include the row.
  if (!lineage.get_images().empty()) {
    lineage.free_unviewed_row();
    if (lineage.get_unviewed_row_count() == 0) unviewed_ids_.erase(lineage.get_id());
    return;
  }
  const std::uint32_t chunk_index = lineage.get_rows().begin()->first.chunk_index;
  change_lineage(lineage, [&] { lineage.collect_rows({chunk_index, chunk_index + 1}); });
}

LineageId LineageTable::take_unscanned_id(LineageId previous_id) {
  const auto next = unscanned_ids_.upper_bound(previous_id);
  return unscanned_ids_.extract(next == unscanned_ids_.end() ? unscanned_ids_.begin() : next)
      .value();
}

void LineageTable::add_to_totals(const Lineage& lineage, int sign) {
  const auto& images = lineage.get_images();
  const bool has_head = !images.empty() && images.begin()->first == kHeadSlot;
  pinned_row_count_ += sign * lineage.count_pinned_rows();
  live_row_count_ += sign * (lineage.get_rows().size() - lineage.get_unviewed_row_count());
  if (sign > 0 && !images.empty() && lineage.get_unviewed_row_count() > 0) {
    unviewed_ids_.insert(lineage.get_id());
  } else if (sign > 0) {
    unviewed_ids_.erase(lineage.get_id());
  }
  snapshot_count_ += sign * (images.size() - (has_head ? 1 : 0));
}

void LineageTable::retire_lineage(const Lineage& lineage) {
  const LineageId id = lineage.get_id();
  if (!lineage.get_rows().empty()) return static_cast<void>(unlinked_ids_.insert(id));
  unlinked_ids_.erase(id);
  unscanned_ids_.erase(id);
  lineages_.erase(id);
}

// A clone follows its origin.
void LineageTable::encode(std::string& output) const {
  append_value(output, next_id_);
  append_value(output, static_cast<std::uint32_t>(lineages_.size()));
  std::vector<std::string> levels;
  for (const auto& [id, lineage] : lineages_) {
    const std::size_t depth = lineage->compute_clone_depth();
    if (depth >= levels.size()) levels.resize(depth + 1);
    append_value(levels[depth], id);
    lineage->encode(levels[depth]);
  }
  for (const std::string& level : levels) output += level;
}

bool LineageTable::decode(Decoder& decoder) {
  std::uint32_t count = 0;
  if (!decoder.read_value(next_id_) || !decoder.read_value(count)) return false;
  for (; count > 0; --count) {
    LineageId id = 0;
    if (!decoder.read_value(id) || lineages_.contains(id)) return false;
    Lineage& lineage = add_lineage(id);
    if (!lineage.decode(decoder)) return false;
    index_layers(lineage);
  }
  return true;
}

Lineage& LineageTable::add_format2_lineage(PairId id) {
  Lineage& lineage = add_lineage(id);
  lineage.adopt_format2_rows();
  index_layers(lineage);
  return lineage;
}

void LineageTable::index_layers(Lineage& lineage) {
  for (const Layer& layer : lineage.get_layers()) {
    loaded_layers_[layer.id] = {&lineage, layer.number};
  }
}

bool LineageTable::load_row(RowIndex index, const Row& row) {
  const auto layer = loaded_layers_.find(row.layer_id);
  return layer != loaded_layers_.end() &&
         layer->second.first->load_row(layer->second.second, index, row);
}

bool LineageTable::finish_loading() {
  loaded_layers_ = {};
  bool has_all_rows = true;
  for (const auto& [id, lineage] : lineages_) {
    has_all_rows &= lineage->finish_loading();
    add_to_totals(*lineage, 1);
    if (lineage->get_images().empty()) unlinked_ids_.insert(id);
  }
  return has_all_rows;
}

}  // namespace bulkhead::storage

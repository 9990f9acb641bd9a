#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <vector>

#include "common/types.h"

namespace bulkhead::placement {

using RemovedIds = google::protobuf::RepeatedField<std::uint64_t>;

// Applies one list of a report to `items`, which is sorted by pair id. `updates` is the whole list
// if `removed_ids` is null, and otherwise has the items that changed.
//
// Calls `on_change(previous, current)` for each item that is updated, added or removed.
// Either may be null, and the callback may modify `current`.
template <typename Item, typename OnChange>
void apply_list(std::vector<Item>& items, std::vector<Item> updates, const RemovedIds* removed_ids,
                OnChange on_change) {
  if (!std::ranges::is_sorted(updates, {}, &Item::pair_id))
    std::ranges::stable_sort(updates, {}, &Item::pair_id);
  // Of two entries for one pair, the later counts.
  const auto has_same_id = [](const Item& first, const Item& second) {
    return first.pair_id == second.pair_id;
  };
  updates.erase(updates.begin(), std::unique(updates.rbegin(), updates.rend(), has_same_id).base());
  const auto find_item = [](std::vector<Item>& list, PairId pair_id) -> Item* {
    const auto found = std::ranges::lower_bound(list, pair_id, {}, &Item::pair_id);
    return found != list.end() && found->pair_id == pair_id ? &*found : nullptr;
  };

  std::vector<PairId> dropped_ids;
  if (removed_ids == nullptr) {
    for (const Item& item : items) dropped_ids.push_back(item.pair_id);
  } else {
    for (const std::uint64_t id : *removed_ids) dropped_ids.emplace_back(id);
    std::ranges::sort(dropped_ids);
    dropped_ids.erase(std::unique(dropped_ids.begin(), dropped_ids.end()), dropped_ids.end());
  }
  std::erase_if(dropped_ids, [&](PairId pair_id) {
    return find_item(updates, pair_id) != nullptr || find_item(items, pair_id) == nullptr;
  });
  for (const PairId pair_id : dropped_ids) on_change(find_item(items, pair_id), nullptr);

  std::vector<Item> added;
  for (Item& update : updates) {
    Item* previous = find_item(items, update.pair_id);
    on_change(previous, &update);
    previous != nullptr ? void(*previous = std::move(update)) : added.push_back(std::move(update));
  }
  if (!dropped_ids.empty()) {
    auto dropped_id = dropped_ids.begin();
    std::erase_if(items, [&](const Item& item) {
      const bool is_dropped = dropped_id != dropped_ids.end() && *dropped_id == item.pair_id;
      if (is_dropped) ++dropped_id;
      return is_dropped;
    });
  }
  if (added.empty()) return;
  const auto middle = items.insert(items.end(), std::make_move_iterator(added.begin()),
                                   std::make_move_iterator(added.end()));
  std::ranges::inplace_merge(items, middle, {}, &Item::pair_id);
}

}  // namespace bulkhead::placement

#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <list>
#include <map>
#include <optional>

namespace bulkhead {

// A FIFO queue for each owner, served in turn.
template <typename Owner, typename Item>
class RoundRobinQueue {
 public:
  void push(const Owner& owner, Item item) {
    std::deque<Item>& items = items_[owner];
    if (items.empty()) owners_.push_back(owner);
    items.push_back(std::move(item));
  }

  // Owners that are not eligible keep their position.
  std::optional<Item> pop(absl::FunctionRef<bool(const Owner&)> is_eligible) {
    const auto owner = std::ranges::find_if(owners_, is_eligible);
    if (owner == owners_.end()) return std::nullopt;
    const auto entry = items_.find(*owner);
    Item item = std::move(entry->second.front());
    entry->second.pop_front();
    if (entry->second.empty()) {
      items_.erase(entry);
      owners_.erase(owner);
    } else {
      owners_.splice(owners_.end(), owners_, owner);
    }
    return item;
  }

 private:
  std::list<Owner> owners_;
  std::map<Owner, std::deque<Item>> items_;
};

}  // namespace bulkhead

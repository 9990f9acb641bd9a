#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

namespace bulkhead {

// Values addressed by nonzero ids, with constant-time operations. An id holds a slot's index and
// its generation, so a stale id does not match the slot's next value.
template <typename Value>
class SlotTable {
 public:
  using Id = std::uint64_t;

  Id insert(Value value) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const std::uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    Slot& slot = slots_[index];
    slot.value.emplace(std::move(value));
    slot.id = (++generation_ << kIndexBits) | (index + 1);
    return slot.id;
  }

  std::optional<Value> take(Id id) {
    const Id index = (id & ((Id{1} << kIndexBits) - 1)) - 1;
    if (index >= slots_.size() || slots_[index].id != id) return std::nullopt;
    slots_[index].id = 0;
    free_indexes_.push_back(index);
    return std::exchange(slots_[index].value, std::nullopt);
  }

  // The destructor of a value may use the table.
  void clear() {
    while (!empty()) {
      for (std::size_t index = 0; index < slots_.size(); ++index) take(slots_[index].id);
    }
  }

  [[nodiscard]] bool empty() const { return free_indexes_.size() == slots_.size(); }

 private:
  static constexpr int kIndexBits = 26;

  struct Slot {
    Id id = 0;
    std::optional<Value> value;
  };

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_indexes_;
  Id generation_ = 0;
};

}  // namespace bulkhead

#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "io/runtime.h"

namespace bulkhead {

// Of a copy's volume. The copies of later ones are evicted later.
enum class VolumeHealth : std::uint8_t { kHealthy, kDegraded, kUnknown, kUnavailable };

// What a node has heard of the volumes of its copies ("Cached copies" in docs/internals/copies.md).
// It is not stored, and a volume without an entry is not confirmed.
class VolumeHealthTable {
 public:
  using QueryHandler = absl::AnyInvocable<void(const std::vector<PairId>&)>;

  explicit VolumeHealthTable(Runtime& runtime) : runtime_(runtime) {}

  // The handler asks for the health of volumes. Each answer leads to set_health().
  void set_query_handler(QueryHandler handler) { query_handler_ = std::move(handler); }
  void set_health(PairId id, VolumeHealth health);
  void forget_volume(PairId id);
  // Skips the volumes with a recent query or answer.
  void request_confirmations(std::span<const PairId> ids);

  // The last answer, or kUnknown while the next one is overdue. It only orders evictions.
  [[nodiscard]] VolumeHealth get_health(PairId id) const;
  // Whether the volume has just had a usable member.
  [[nodiscard]] bool is_confirmed(PairId id) const;
  [[nodiscard]] bool has_open_query(PairId id) const;
  // Whether it has an open query that is not overdue.
  [[nodiscard]] bool is_awaiting_answer(PairId id) const;
  [[nodiscard]] const absl::btree_set<PairId>& get_unavailable_ids() const {
    return unavailable_ids_;
  }

 private:
  struct Entry {
    VolumeHealth health = VolumeHealth::kHealthy;
    Time answered_at = Time::min();
    Time next_query_at = Time::min();
    std::optional<Time> unanswered_since;
  };

  [[nodiscard]] Entry get_entry(PairId id) const;

  Runtime& runtime_;
  QueryHandler query_handler_ = [](const std::vector<PairId>&) {};
  absl::flat_hash_map<PairId, Entry> entries_;
  absl::btree_set<PairId> unavailable_ids_;
};

}  // namespace bulkhead

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "io/runtime.h"
#include "protocol/activity.pb.h"
#include "protocol/controller_record.pb.h"
#include "protocol/timing.h"

namespace bulkhead {

// The stored bytes and the I/O rates that primaries have reported to this leader.
class ActivityTable {
 public:
  struct TenantTotals {
    std::uint64_t stored_bytes = 0;
    std::uint64_t pair_count = 0;  // That have reported.
  };
  struct ActivePair {
    VolumeId volume_id;
    pb::IoRates rates;
    Time reported_at;
  };

  explicit ActivityTable(Runtime& runtime) : runtime_(runtime) {}

  // Returns how often nodes should report in a zone of `pair_count` pairs.
  Duration update_report_interval(std::size_t pair_count);
  void apply_report(const pb::VolumeRecord& pair, const pb::PairActivity& report);
  // Call when the pair's record has changed. A soft-deleted pair counts nowhere, but keeps its
  // stored bytes for an undelete, because an idle primary does not report them again.
  void update_pair(const pb::VolumeRecord& pair);

  [[nodiscard]] std::optional<std::uint64_t> find_stored_bytes(VolumeId pair_id) const;
  [[nodiscard]] TenantTotals get_tenant_totals(const std::string& tenant) const;
  // Null for a pair that is idle, or whose primary has stopped reporting.
  [[nodiscard]] const ActivePair* find_active_pair(VolumeId pair_id) const;
  // In no particular order.
  void visit_active_pairs(absl::FunctionRef<void(const ActivePair&)> visit) const;

 private:
  void erase_pair(const pb::VolumeRecord& pair);
  [[nodiscard]] Time get_oldest_current_time() const {
    return runtime_.get_time() - 3 * report_interval_;
  }

  Runtime& runtime_;
  Duration report_interval_ = kActivityInterval;
  absl::flat_hash_map<VolumeId, std::uint64_t> stored_bytes_;
  absl::flat_hash_map<VolumeId, std::uint64_t> soft_deleted_bytes_;
  absl::flat_hash_map<VolumeId, ActivePair> active_pairs_;
  absl::flat_hash_map<std::string, TenantTotals> tenants_;
};

}  // namespace bulkhead

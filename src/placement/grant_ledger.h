#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "placement/policy.h"
#include "placement/rates.h"
#include "placement/standby_slice.h"
#include "protocol/recovery.pb.h"

namespace bulkhead::placement {

struct BandwidthLimits {
  std::uint64_t zone_peak_rate = 0;  // For the sum of the copies' peak rates.
  // By NodeIndex, for the copies of all nodes of its server, in each direction.
  std::vector<std::uint64_t> node_caps;
  // For the sum of the peak rates of copies and rejoins.
  std::uint64_t total_peak_rate = std::numeric_limits<std::uint64_t>::max();
  // By NodeIndex: the first node of its server, which stands for the link that they share.
  std::vector<NodeIndex> links;

  [[nodiscard]] NodeIndex get_link(NodeIndex node) const {
    return node < links.size() ? links[node] : node;
  }
};

struct Grant {
  PairId pair_id;
  NodeIndex source = 0;
  NodeIndex target = 0;
  NodeIndex replaced = 0;
  pb::CopyGrant::Purpose purpose = pb::CopyGrant::REMIRROR;
  std::uint64_t rate = 0;
  // In a plan: the part of `rate` that comes before any other grant's remainder.
  std::uint64_t base_rate = 0;
  // For all rejoins and repairs of `source`, and not for a copy.
  bool is_for_rejoin = false;
  bool is_for_snapshots = false;  // With `is_for_rejoin`: for the snapshots that it sends instead.
  bool is_background = false;
  bool may_overcommit = false;

  [[nodiscard]] bool is_standby() const {
    return is_background && purpose == pb::CopyGrant::STANDBY;
  }
};

// Enforces the budget (P4), whatever the plan says. It accounts for every rate that a node may be
// sending at: a lowered rate stays held until the node confirms the change or the grant expires,
// and a rate rises only into what is free.
class GrantLedger {
 public:
  struct Entry {
    Grant grant;
    std::uint64_t first_number = 0;  // Of the first message that has the grant.
    std::uint64_t plan_number = 0;   // Of the last plan that has it.
    NodeIndex source_link = 0;
    NodeIndex target_link = 0;
  };

  // Message numbers start after `number_base`, which must be far from those of other leaders.
  explicit GrantLedger(std::uint64_t number_base) : number_base_(number_base) {}

  // Lowers the grants that exceed `plan`, which is in order of priority. One that is not in the
  // plan is removed, unless `should_pause` keeps it with a rate of 0, or the plan does not cover
  // it: a plan covers the standbys of `slice`, and without one no background grant. Returns the
  // number of grants that it examined.
  std::size_t set_plan(std::vector<Grant> plan, absl::FunctionRef<bool(const Grant&)> should_pause,
                       std::optional<StandbySlice> slice = StandbySlice());
  // Raises grants toward the plan as far as `limits` allow.
  void raise_rates(const BandwidthLimits& limits);

  // Records that the source's grants are being sent, and returns the message's number.
  std::uint64_t issue_grants(NodeIndex source, Time expires_at);
  // Frees the rates that were lowered in messages up to `applied_number`.
  void confirm_grants(NodeIndex source, std::uint64_t applied_number);
  // Frees the lowered rates whose grants have expired.
  void expire_grants(Time now);
  // The sources whose grants have changed since the previous call.
  std::vector<NodeIndex> take_changed_sources();

  [[nodiscard]] std::span<const Entry> get_entries(NodeIndex source) const;
  // Changes whenever the source's grants do.
  [[nodiscard]] std::uint64_t get_version(NodeIndex source) const {
    return source < accounts_.size() ? accounts_[source].version : 0;
  }
  [[nodiscard]] std::uint64_t get_rate(NodeIndex source, PairId pair_id) const;
  [[nodiscard]] bool is_applied(const Entry& entry) const {
    return accounts_[entry.grant.source].applied_number >= entry.first_number;
  }
  // Whether the source has applied all of its current grants.
  [[nodiscard]] bool is_version_applied(NodeIndex source) const {
    return accounts_[source].applied_number >= accounts_[source].version_number;
  }
  // The grants of the last plan that are below their planned rates.
  [[nodiscard]] std::size_t get_pending_raise_count() const { return pending_raises_.size(); }
  [[nodiscard]] std::uint64_t get_granted_rate() const { return granted_rate_; }
  [[nodiscard]] std::uint64_t get_inbound_rate(NodeIndex link) const {
    return link < accounts_.size() ? accounts_[link].inbound_rate : 0;
  }

 private:
  // A lowering that the source may not have applied.
  struct Release {
    NodeIndex source_link;
    NodeIndex target_link;
    bool is_for_rejoin;
    std::uint64_t rate;
    std::uint64_t peak_rate;
    std::uint64_t number;  // Of the first message without the rate.
    Time expires_at;
  };
  struct Account {
    std::vector<Entry> entries;  // By pair id.
    std::vector<Release> releases;
    // Of the link that the node stands for. Both include releases.
    std::uint64_t outbound_rate = 0;
    std::uint64_t inbound_rate = 0;
    std::uint64_t issued_number = 0;
    std::uint64_t applied_number = 0;
    Time expires_at;
    std::uint64_t version = 0;
    std::uint64_t version_number = 0;  // Of the first message that has `version`.
    bool is_changed = false;
    bool has_only_standbys = true;  // Most do, and plans of other slices then pass over them.
  };

  void add_accounts(NodeIndex last_node);
  static PairId get_entry_pair_id(const Entry& entry) { return entry.grant.pair_id; }
  Entry* find_entry(const Grant& grant);
  void lower_rate(Entry& entry, std::uint64_t rate);
  // Returns whether the grant has reached its planned rate.
  bool raise_rate(const Grant& planned, const BandwidthLimits& limits);
  template <typename Predicate>
  void free_releases(Account& account, Predicate is_over);
  void mark_changed(NodeIndex source);

  std::uint64_t number_base_;
  std::vector<Account> accounts_;  // By NodeIndex.
  std::vector<Grant> pending_raises_;
  std::vector<NodeIndex> changed_sources_;
  std::uint64_t plan_number_ = 0;
  std::uint64_t held_peak_rate_ = 0;
  std::uint64_t held_copy_peak_rate_ = 0;
  std::uint64_t granted_rate_ = 0;
  std::size_t release_count_ = 0;
  bool can_raise_ = false;
};

}  // namespace bulkhead::placement

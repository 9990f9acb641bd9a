#include "placement/grant_ledger.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/saturating.h"

namespace bulkhead::placement {

std::size_t GrantLedger::set_plan(std::vector<Grant> plan,
                                  absl::FunctionRef<bool(const Grant&)> should_pause,
                                  std::optional<StandbySlice> slice) {
  ++plan_number_;
  std::erase_if(plan, [this](const Grant& planned) {
    add_accounts(std::max(planned.source, planned.target));
    Entry* entry = find_entry(planned);
    if (entry == nullptr) return false;
    entry->plan_number = plan_number_;
    entry->grant.is_background = planned.is_background;
    accounts_[planned.source].has_only_standbys &= planned.is_standby();
    if (entry->grant.purpose != planned.purpose ||
        entry->grant.may_overcommit != planned.may_overcommit) {
      entry->grant.may_overcommit = planned.may_overcommit;
      entry->grant.purpose = planned.purpose;
      mark_changed(planned.source);
    }
    if (planned.rate < entry->grant.rate) lower_rate(*entry, planned.rate);
    return planned.rate == entry->grant.rate;
  });
  const auto is_kept = [&](const Entry& entry) {
    return entry.plan_number == plan_number_ ||
           (slice ? entry.grant.is_standby() && !slice->contains(entry.source_link)
                  : entry.grant.is_background);
  };
  std::size_t examined_count = 0;
  for (Account& account : accounts_) {
    if (account.entries.empty() ||
        (account.has_only_standbys &&
         !(slice && slice->contains(account.entries.front().source_link))))
      continue;
    examined_count += account.entries.size();
    account.has_only_standbys =
        std::ranges::all_of(account.entries, &Grant::is_standby, &Entry::grant);
    if (std::ranges::all_of(account.entries, is_kept)) continue;
    for (Entry& entry : account.entries) {
      if (!is_kept(entry) && entry.grant.rate > 0) lower_rate(entry, 0);
    }
    std::erase_if(account.entries, [&](const Entry& entry) {
      if (is_kept(entry) || should_pause(entry.grant)) return false;
      mark_changed(entry.grant.source);
      return true;
    });
  }
  pending_raises_ = std::move(plan);
  can_raise_ = true;
  return examined_count;
}

void GrantLedger::lower_rate(Entry& entry, std::uint64_t rate) {
  Grant& grant = entry.grant;
  BULKHEAD_CHECK(rate < grant.rate, "rate {} does not lower {}", rate, grant.rate);
  Account& account = accounts_[grant.source];
  account.releases.push_back({.source_link = entry.source_link,
                              .target_link = entry.target_link,
                              .is_for_rejoin = grant.is_for_rejoin,
                              .rate = grant.rate - rate,
                              .peak_rate = get_peak_rate(grant.rate) - get_peak_rate(rate),
                              .number = account.issued_number + 1,
                              .expires_at = account.expires_at});
  ++release_count_;
  granted_rate_ -= grant.rate - rate;
  grant.rate = rate;
  mark_changed(grant.source);
}

void GrantLedger::raise_rates(const BandwidthLimits& limits) {
  if (!std::exchange(can_raise_, false)) return;
  // While lowered rates are still held, the first grant would otherwise take all that is free.
  for (Grant& planned : pending_raises_) {
    if (planned.base_rate == 0) continue;
    Grant base = planned;
    base.rate = base.base_rate;
    if (!raise_rate(base, limits)) continue;
    // Looking a grant up is what costs, and each confirmed release repeats this pass.
    planned.base_rate = 0;
    if (planned.rate == base.rate) planned.rate = 0;
  }
  std::erase_if(pending_raises_, [&](const Grant& planned) {
    return planned.rate == 0 || raise_rate(planned, limits);
  });
}

bool GrantLedger::raise_rate(const Grant& planned, const BandwidthLimits& limits) {
  Entry* entry = find_entry(planned);
  const NodeIndex source_link =
      entry != nullptr ? entry->source_link : limits.get_link(planned.source);
  const NodeIndex target_link =
      entry != nullptr ? entry->target_link : limits.get_link(planned.target);
  Account& source = accounts_[source_link];
  Account& target = accounts_[target_link];
  const std::uint64_t old_rate = entry == nullptr ? 0 : entry->grant.rate;
  if (old_rate >= planned.rate) return true;
  const std::uint64_t old_peak_rate = get_peak_rate(old_rate);
  const auto find_rate_within = [&](std::uint64_t limit, std::uint64_t held_peak_rate) {
    return get_rate_within(subtract_saturating(limit, held_peak_rate - old_peak_rate));
  };
  std::uint64_t rate =
      std::min(planned.rate, find_rate_within(limits.total_peak_rate, held_peak_rate_));
  if (!planned.is_for_rejoin) {
    rate = std::min(
        {rate, find_rate_within(limits.zone_peak_rate, held_copy_peak_rate_),
         old_rate + subtract_saturating(limits.node_caps[planned.source], source.outbound_rate),
         old_rate + subtract_saturating(limits.node_caps[planned.target], target.inbound_rate)});
  }
  if (rate < std::min(planned.rate, old_rate + kMinimumRate)) return false;

  if (entry == nullptr) {
    Account& account = accounts_[planned.source];
    account.has_only_standbys &= planned.is_standby();
    entry = &*account.entries.insert(
        std::ranges::upper_bound(account.entries, planned.pair_id, {}, get_entry_pair_id),
        Entry{planned, account.issued_number + 1, plan_number_, source_link, target_link});
  }
  entry->grant.rate = rate;
  held_peak_rate_ += get_peak_rate(rate) - old_peak_rate;
  granted_rate_ += rate - old_rate;
  BULKHEAD_CHECK(held_peak_rate_ <= limits.total_peak_rate, "grants of {} exceed the limit of {}",
                 held_peak_rate_, limits.total_peak_rate);
  if (!planned.is_for_rejoin) {
    held_copy_peak_rate_ += get_peak_rate(rate) - old_peak_rate;
    source.outbound_rate += rate - old_rate;
    target.inbound_rate += rate - old_rate;
  }
  mark_changed(planned.source);
  return rate == planned.rate;
}

std::uint64_t GrantLedger::issue_grants(NodeIndex source, Time expires_at) {
  add_accounts(source);
  Account& account = accounts_[source];
  account.expires_at = std::max(account.expires_at, expires_at);
  return ++account.issued_number;
}

template <typename Predicate>
void GrantLedger::free_releases(Account& account, Predicate is_over) {
  std::erase_if(account.releases, [&](const Release& release) {
    if (!is_over(release)) return false;
    BULKHEAD_CHECK(release.peak_rate <= held_peak_rate_, "releasing {} of a held peak rate of {}",
                   release.peak_rate, held_peak_rate_);
    held_peak_rate_ -= release.peak_rate;
    if (!release.is_for_rejoin) {
      held_copy_peak_rate_ -= release.peak_rate;
      accounts_[release.source_link].outbound_rate -= release.rate;
      accounts_[release.target_link].inbound_rate -= release.rate;
    }
    --release_count_;
    can_raise_ = true;
    return true;
  });
}

void GrantLedger::confirm_grants(NodeIndex source, std::uint64_t applied_number) {
  add_accounts(source);
  Account& account = accounts_[source];
  // A number outside the issued range comes from another leader, or from a restarted node.
  account.applied_number = applied_number <= account.issued_number ? applied_number : 0;
  free_releases(account,
                [&](const Release& release) { return release.number <= account.applied_number; });
}

void GrantLedger::expire_grants(Time now) {
  if (release_count_ == 0) return;
  for (Account& account : accounts_) {
    free_releases(account, [&](const Release& release) { return release.expires_at <= now; });
  }
}

std::vector<NodeIndex> GrantLedger::take_changed_sources() {
  for (const NodeIndex source : changed_sources_) accounts_[source].is_changed = false;
  return std::exchange(changed_sources_, {});
}

std::span<const GrantLedger::Entry> GrantLedger::get_entries(NodeIndex source) const {
  if (source >= accounts_.size()) return {};
  return accounts_[source].entries;
}

std::uint64_t GrantLedger::get_rate(NodeIndex source, PairId pair_id) const {
  const std::span<const Entry> entries = get_entries(source);
  const auto entry = std::ranges::lower_bound(entries, pair_id, {}, get_entry_pair_id);
  return entry != entries.end() && entry->grant.pair_id == pair_id ? entry->grant.rate : 0;
}

void GrantLedger::add_accounts(NodeIndex last_node) {
  if (last_node >= accounts_.size())
    accounts_.resize(last_node + 1, {.issued_number = number_base_});
}

GrantLedger::Entry* GrantLedger::find_entry(const Grant& grant) {
  std::vector<Entry>& entries = accounts_[grant.source].entries;
  for (auto entry = std::ranges::lower_bound(entries, grant.pair_id, {}, get_entry_pair_id);
       entry != entries.end() && entry->grant.pair_id == grant.pair_id; ++entry) {
    if (entry->grant.target == grant.target && entry->grant.replaced == grant.replaced &&
        entry->grant.is_for_rejoin == grant.is_for_rejoin &&
        entry->grant.is_for_snapshots == grant.is_for_snapshots) {
      return &*entry;
    }
  }
  return nullptr;
}

void GrantLedger::mark_changed(NodeIndex source) {
  Account& account = accounts_[source];
  ++account.version;
  account.version_number = account.issued_number + 1;
  if (!std::exchange(account.is_changed, true)) changed_sources_.push_back(source);
}

}  // namespace bulkhead::placement

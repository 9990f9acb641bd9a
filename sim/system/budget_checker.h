#pragma once

#include <deque>

#include "protocol/timing.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// P4: the bytes that enter all recovery connections, in every window of one second, fit the budget.
// So do the grants that are in force together, which volumes this small seldom use in full.
class BudgetChecker {
 public:
  BudgetChecker(World& world, Verdict& verdict, Zone& zone)
      : world_(world),
        verdict_(verdict),
        zone_(zone),
        budget_bytes_(zone.get_options().budget_bytes_per_second) {
    zone.add_frame_observer([this](const SentFrame& frame) {
      if (is_recovery_frame(frame)) {
        if (!is_from_expired_grant(frame))
          add_bytes(frame.frame.message.size() + frame.frame.payload.size());
      } else if (frame.sender.role == Role::kServer && (frame.receiver.role == Role::kPlacement ||
                                                        frame.receiver.role == Role::kController)) {
        check_grants();
      }
    });
  }

 private:
  struct Sample {
    Duration time;
    std::uint64_t byte_count;
  };

  // The one exception in docs/concepts/guarantees.md: a server whose clock has stood still may use
  // the rest of a grant.
  static bool may_hold_expired_grant(ServerHost& server) {
    Process* process = server.get_process();
    return process != nullptr && process->get_time() <= process->get_frozen_time() + kGrantTerm;
  }

  bool is_from_expired_grant(const SentFrame& frame) {
    return std::ranges::any_of(zone_.get_servers(), [&](const auto& server) {
      return server->get_name() == frame.sender.name && may_hold_expired_grant(*server);
    });
  }

  void add_bytes(std::uint64_t byte_count) {
    const Duration now = world_.get_time();
    samples_.push_back({now, byte_count});
    window_bytes_ += byte_count;
    for (; samples_.front().time <= now - std::chrono::seconds(1); samples_.pop_front()) {
      window_bytes_ -= samples_.front().byte_count;
    }
    if (window_bytes_ > budget_bytes_) {
      verdict_.report("budget_exceeded", "{} bytes in one second; the budget is {}", window_bytes_,
                      budget_bytes_);
    }
  }

  void check_grants() {
    std::uint64_t rate = 0;
    for (const auto& server : zone_.get_servers()) {
      if (may_hold_expired_grant(*server)) continue;
      for (const Shard* shard : server->list_shards())
        rate += shard->get_node()->get_copies().sum_granted_rates();
    }
    if (rate > budget_bytes_) {
      verdict_.report("budget_overcommitted", "grants of {} bytes per second; the budget is {}",
                      rate, budget_bytes_);
    }
  }

  World& world_;
  Verdict& verdict_;
  Zone& zone_;
  std::uint64_t budget_bytes_;
  std::deque<Sample> samples_;
  std::uint64_t window_bytes_ = 0;
};

}  // namespace bulkhead::sim

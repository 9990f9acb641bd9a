#pragma once

#include <optional>

#include "io/runtime.h"
#include "protocol/recovery.pb.h"
#include "recovery/pacer.h"
#include "storage/store.h"

namespace bulkhead {

// The node's bandwidth for rejoins, repairs and relays: a standing rate, which outlasts placement
// and this process, plus what placement grants while they wait. See placement/rejoin_planner.h.
class RejoinAllowance {
 public:
  struct Handlers {
    Callback request_report;
    absl::AnyInvocable<void(std::uint64_t)> save_standing_rate;  // In the store's NodeState.
  };

  RejoinAllowance(Runtime& runtime, const Store& store, std::uint64_t bandwidth_bytes_per_second,
                  std::uint64_t mtu, Handlers handlers);

  [[nodiscard]] Pacer& get_pacer() { return pacer_; }
  [[nodiscard]] std::uint64_t get_standing_rate() const { return standing_rate_; }
  void apply_grants(const pb::Grants& grants, Time expires_at);
  // Withholds `rate` from the pacer, for bytes that were charged earlier and may be sent late.
  void set_reserved_rate(std::uint64_t rate);
  void fill_report(pb::NodeReport& report) const;

 private:
  void set_granted_rate(std::uint64_t rate);
  void update_pacer();
  void record_wait();
  [[nodiscard]] bool is_waiting() const;

  Runtime& runtime_;
  Handlers handlers_;
  const std::uint64_t whole_share_;
  std::uint64_t standing_rate_;
  std::uint64_t granted_rate_ = 0;
  std::uint64_t reserved_rate_ = 0;
  std::optional<Time> waited_at_;
  Pacer pacer_;
  Timer expiry_timer_;
};

}  // namespace bulkhead

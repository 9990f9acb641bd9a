#pragma once

#include <array>
#include <deque>

#include "io/runtime.h"
#include "recovery/pacer.h"
#include "transport/relay_scheduler.h"

namespace bulkhead {

// Charges relayed bytes to the node's allowance, twice, and estimates the rate that they need.
class RelayPacer final : public RelayScheduler {
 public:
  struct Handlers {
    absl::AnyInvocable<std::uint64_t()> get_backlog;  // In bytes.
    Callback on_demand_raised;
  };

  RelayPacer(Runtime& runtime, Pacer& pacer, Handlers handlers)
      : runtime_(runtime),
        pacer_(pacer),
        handlers_(std::move(handlers)),
        turn_timer_(runtime),
        sample_timer_(runtime) {}

  void request_turn(Turn turn) override;
  void charge_message(std::size_t size) override;

  // In bytes per second on the wire, with room to grow. It is 0 or a power of two, so that it
  // seldom changes.
  [[nodiscard]] std::uint64_t get_demand() const { return demand_; }
  // Payload bytes of both hops, since the start.
  [[nodiscard]] std::uint64_t get_relayed_bytes() const { return relayed_bytes_; }

 private:
  void run_turns();
  void sample_demand();

  Runtime& runtime_;
  Pacer& pacer_;
  Handlers handlers_;
  std::deque<Turn> turns_;
  std::uint64_t relayed_bytes_ = 0;
  std::uint64_t sampled_wire_bytes_ = 0;  // Since the last sample.
  std::array<std::uint64_t, 5> samples_{};
  std::size_t sample_index_ = 0;
  std::uint64_t demand_ = 0;
  Timer turn_timer_;
  Timer sample_timer_;
};

}  // namespace bulkhead

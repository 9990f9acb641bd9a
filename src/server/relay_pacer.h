#pragma once

#include <array>
#include <deque>

#include "io/runtime.h"
#include "recovery/pacer.h"
#include "transport/relay_scheduler.h"

namespace bulkhead {

// Charges relayed bytes to the node's allowance, twice, and estimates the rate that they need.
// A stalled link or client delivers its pieces late and all at once, in a second for which they
// were not charged. So the allowance is reduced by the most that was in flight in the last second.
// No more is in flight than the standing rate covers, because a grant may end during the stall.
class RelayPacer final : public RelayScheduler {
 public:
  struct Handlers {
    absl::AnyInvocable<std::uint64_t()> get_backlog;  // In bytes.
    Callback on_demand_raised;
    absl::AnyInvocable<std::uint64_t() const> get_standing_rate;
    absl::AnyInvocable<void(std::uint64_t)> set_reserved_rate;  // See RejoinAllowance.
  };

  RelayPacer(Runtime& runtime, Pacer& pacer, Handlers handlers)
      : runtime_(runtime),
        pacer_(pacer),
        handlers_(std::move(handlers)),
        turn_timer_(runtime),
        sample_timer_(runtime),
        expiry_timer_(runtime) {}

  void request_turn(Turn turn) override;
  void begin_piece(std::size_t size) override;
  void end_piece(std::size_t size) override;
  void abandon_piece(std::size_t size) override;
  [[nodiscard]] std::uint64_t get_window_size() const override;
  // Charges one message with a payload of `size` bytes, on both hops.
  void charge_message(std::size_t size);

  // In bytes per second on the wire, with room to grow. It is 0 or a power of two, so that it
  // seldom changes.
  [[nodiscard]] std::uint64_t get_demand() const { return demand_; }
  // All that has been charged since the start.
  [[nodiscard]] std::uint64_t get_relayed_bytes() const { return relayed_bytes_; }

 private:
  struct AbandonedPiece {
    Time expires_at;
    std::size_t size = 0;
  };

  // The largest payload that may be put in flight, or 0 if that is too little for a piece.
  [[nodiscard]] std::uint64_t compute_free_size() const;
  void schedule_turns();
  void run_turns();
  void expire_pieces();
  void sample_demand();
  void update_reserved_rate();

  Runtime& runtime_;
  Pacer& pacer_;
  Handlers handlers_;
  std::deque<Turn> turns_;
  std::uint64_t relayed_bytes_ = 0;
  std::uint64_t sampled_wire_bytes_ = 0;  // Since the last sample.
  std::array<std::uint64_t, 5> samples_{};
  std::size_t sample_index_ = 0;
  std::uint64_t demand_ = 0;
  std::uint64_t in_flight_wire_bytes_ = 0;
  // The maximum of in_flight_wire_bytes_ in each sample interval, newest first. The complete
  // intervals cover more than one second, also on a fast clock.
  std::array<std::uint64_t, 12> in_flight_peaks_{};
  std::uint64_t reserved_rate_ = 0;
  std::deque<AbandonedPiece> abandoned_pieces_;
  Timer turn_timer_;
  Timer sample_timer_;
  Timer expiry_timer_;
};

}  // namespace bulkhead

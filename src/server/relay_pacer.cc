#include "server/relay_pacer.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/injected_bug.h"
#include "protocol/relay_timing.h"

namespace bulkhead {
namespace {

// From the sender to the client, and from the client to the receiver.
constexpr std::uint64_t kHopCount = 2;
constexpr std::uint64_t kSamplesPerSecond = 10;
constexpr Duration kDemandSampleInterval = Duration(std::chrono::seconds(1)) / kSamplesPerSecond;
// Streams take turns, so this bounds a small write's wait behind another stream's large ones.
constexpr std::uint64_t kMaxRelayPieceSize = 128 * kKiB;
constexpr std::uint64_t kMinRelayPieceSize = 512;
// On the wire. A node with a lower standing rate reports the difference to placement.
constexpr std::uint64_t kMinInFlightLimit = 8 * kKiB;
// A stream's window lasts this long at the unreserved rate, so a stalled stream reserves only a
// fifth of the allowance.
constexpr Duration kWindowDuration = std::chrono::milliseconds(250);

}  // namespace

void RelayPacer::request_turn(Turn turn) {
  turns_.push_back(std::move(turn));
  schedule_turns();
  if (!sample_timer_.is_pending()) {
    sample_timer_.start(kDemandSampleInterval, [this] { sample_demand(); });
  }
}

void RelayPacer::schedule_turns() {
  if (turns_.empty() || turn_timer_.is_pending()) return;
  turn_timer_.start(Duration::zero(), [this] { run_turns(); });
}

std::uint64_t RelayPacer::compute_free_size() const {
  if (is_bug_injected("relay_window_exceeds_standing_rate")) return kGiB;
  const std::uint64_t limit = std::max(kMinInFlightLimit, handlers_.get_standing_rate());
  const std::uint64_t wire_size = (limit - std::min(limit, in_flight_wire_bytes_)) / kHopCount;
  const std::uint64_t overhead = pacer_.compute_wire_size(wire_size) - wire_size;
  return wire_size >= overhead + kMinRelayPieceSize ? wire_size - overhead : 0;
}

// A turn that is requested meanwhile starts the timer, so one call does bounded work.
void RelayPacer::run_turns() {
  for (std::size_t count = turns_.size(); count > 0; --count) {
    const std::uint64_t free_size = compute_free_size();
    if (free_size == 0) return;
    const Duration delay = pacer_.get_delay(runtime_.get_time());
    if (delay > Duration::zero() && !is_bug_injected("relay_ignores_budget")) {
      return turn_timer_.start(std::min(delay, kDemandSampleInterval), [this] { run_turns(); });
    }
    Turn turn = std::move(turns_.front());
    turns_.pop_front();
    turn(std::min({kMaxRelayPieceSize, pacer_.get_piece_size() / kHopCount,
                   std::max(kMinRelayPieceSize, free_size / 2)}));
  }
}

void RelayPacer::begin_piece(std::size_t size) {
  charge_message(size);
  in_flight_wire_bytes_ += kHopCount * pacer_.compute_wire_size(size);
  in_flight_peaks_.front() = std::max(in_flight_peaks_.front(), in_flight_wire_bytes_);
  update_reserved_rate();
}

void RelayPacer::end_piece(std::size_t size) {
  in_flight_wire_bytes_ -= kHopCount * pacer_.compute_wire_size(size);
  schedule_turns();
}

void RelayPacer::abandon_piece(std::size_t size) {
  if (is_bug_injected("relay_forgets_closed_stream")) return end_piece(size);
  abandoned_pieces_.push_back({runtime_.get_time() + kRelayPieceLifetime, size});
  if (!expiry_timer_.is_pending()) expire_pieces();
}

void RelayPacer::expire_pieces() {
  const Time now = runtime_.get_time();
  for (; !abandoned_pieces_.empty(); abandoned_pieces_.pop_front()) {
    const auto [expires_at, size] = abandoned_pieces_.front();
    if (expires_at > now) return expiry_timer_.start(expires_at - now, [this] { expire_pieces(); });
    end_piece(size);
  }
}

// A stream that stalls leaves the others a part of what was free.
std::uint64_t RelayPacer::get_window_size() const {
  return std::min(pacer_.get_bytes_per(kWindowDuration) / kHopCount, 2 * compute_free_size());
}

void RelayPacer::update_reserved_rate() {
  const std::uint64_t rate = std::ranges::max(in_flight_peaks_);
  if (std::exchange(reserved_rate_, rate) != rate) handlers_.set_reserved_rate(rate);
}

void RelayPacer::charge_message(std::size_t size) {
  const Time now = runtime_.get_time();
  for (std::uint64_t hop = 0; hop < kHopCount; ++hop) pacer_.charge_message(size, now);
  relayed_bytes_ += kHopCount * pacer_.compute_wire_size(size);
  sampled_wire_bytes_ += kHopCount * pacer_.compute_wire_size(size);
}

// A writer that the pacer limits shows no more demand than its rate. Asking for half as much again,
// rounded up, doubles that rate with each sample. A burst counts in full only while it waits: if
// every node kept its peak, a tight budget would give the next burst only an equal share.
void RelayPacer::sample_demand() {
  std::shift_right(in_flight_peaks_.begin(), in_flight_peaks_.end(), 1);
  in_flight_peaks_.front() = in_flight_wire_bytes_;
  update_reserved_rate();
  schedule_turns();  // The standing rate may have risen.
  sample_index_ = (sample_index_ + 1) % samples_.size();
  const std::uint64_t latest = samples_.at(sample_index_) = std::exchange(sampled_wire_bytes_, 0);
  const std::uint64_t mean = std::reduce(samples_.begin(), samples_.end()) / samples_.size();
  const std::uint64_t backlog = handlers_.get_backlog();
  const std::uint64_t bytes =
      std::max(mean, backlog > 0 ? latest : 0) * 3 / 2 + kHopCount * backlog;
  const std::uint64_t rate = bytes * kSamplesPerSecond + reserved_rate_;
  const std::uint64_t demand = rate == 0 ? 0 : std::bit_ceil(rate);
  if (std::exchange(demand_, demand) < demand) handlers_.on_demand_raised();
  if (demand_ > 0 || !turns_.empty()) {
    sample_timer_.start(kDemandSampleInterval, [this] { sample_demand(); });
  }
}

}  // namespace bulkhead

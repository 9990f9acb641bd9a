#pragma once

#include <algorithm>
#include <functional>

#include "common/token_bucket.h"
#include "common/types.h"
#include "scheduling/bandwidth_account.h"

namespace bulkhead {

inline constexpr std::uint64_t kMaxCopyWindowSize = 16 * kMiB;

// The unacknowledged bytes of a copy. Bounds the burst of a healed link, and the target's memory.
constexpr std::uint64_t compute_copy_window(std::uint64_t bytes_per_second) {
  return std::clamp(bytes_per_second / 20, 16 * kKiB, kMaxCopyWindowSize);
}

// Paces recovery messages by what they cost on the wire, in both directions.
class Pacer {
 public:
  static constexpr Duration kBurst = std::chrono::milliseconds(10);

  // `on_wait` is for a rate that rises on demand. It runs whenever a message has to wait.
  explicit Pacer(std::uint64_t mtu, std::function<void()> on_wait = {})
      : segment_size_(mtu - kIpAndTcpHeaderSize), on_wait_(std::move(on_wait)) {}

  // Messages are then also charged to `account`, and do not wait for it.
  void set_account(BandwidthAccount& account) { account_ = &account; }

  void set_rate(std::uint64_t bytes_per_second, Time now) {
    const auto rate = static_cast<double>(bytes_per_second);
    bucket_.set_rate(rate, rate * to_seconds(kBurst), now);
  }

  [[nodiscard]] std::uint64_t get_bytes_per(Duration interval) const {
    return static_cast<std::uint64_t>(bucket_.get_rate() * to_seconds(interval));
  }
  // The largest payload that does not make the traffic bursty at the present rate.
  [[nodiscard]] std::uint64_t get_piece_size() const {
    return std::clamp(round_down(get_bytes_per(kPieceDuration), kBlockSize), kBlockSize,
                      kMaxIoSize);
  }
  // Zero if a message may be sent now, and otherwise the time until the caller should ask again:
  // Duration::max() if the rate is zero and does not rise on demand.
  [[nodiscard]] Duration get_delay(Time now) const {
    const Duration delay = bucket_.get_delay(now);
    if (!on_wait_ || delay == Duration::zero()) return delay;
    on_wait_();
    return std::min(delay, kPieceDuration);
  }

  // Unlike get_delay(), it asks for no higher rate.
  [[nodiscard]] bool is_ready(Time now) const { return bucket_.get_delay(now) == Duration::zero(); }

  void charge_message(std::uint64_t size, Time now) {
    bucket_.consume(static_cast<double>(compute_wire_size(size)), now);
    if (account_ != nullptr) account_->reserve_bytes(compute_wire_size(size), now);
  }

  // For a message that was charged as `charged_size` bytes, and has had only `size`.
  void refund_message(std::uint64_t charged_size, std::uint64_t size, Time now) {
    bucket_.consume(static_cast<double>(compute_wire_size(size)) -
                        static_cast<double>(compute_wire_size(charged_size)),
                    now);
  }

  [[nodiscard]] std::uint64_t compute_wire_size(std::uint64_t size) const {
    const std::uint64_t stream_bytes = size + kFramingSize + size / kTlsOverheadDivisor;
    const std::uint64_t segment_count = (stream_bytes + segment_size_ - 1) / segment_size_;
    // TCP acknowledges every second segment, and the reply and its acknowledgement are two more.
    const std::uint64_t packet_count = segment_count + (segment_count + 1) / 2 + 2;
    return stream_bytes + packet_count * kPacketHeaderSize;
  }

 private:
  static constexpr Duration kPieceDuration = std::chrono::milliseconds(20);
  static constexpr std::uint64_t kIpAndTcpHeaderSize = 52;
  static constexpr std::uint64_t kPacketHeaderSize = kIpAndTcpHeaderSize + 14;
  static constexpr std::uint64_t kFramingSize = 128;         // Headers of a message and its reply.
  static constexpr std::uint64_t kTlsOverheadDivisor = 700;  // 22 bytes per 16 KiB record.

  std::uint64_t segment_size_;
  std::function<void()> on_wait_;
  TokenBucket bucket_;
  BandwidthAccount* account_ = nullptr;
};

}  // namespace bulkhead

#include "recovery/delay_prober.h"

namespace bulkhead {
namespace {

constexpr Duration kDelayProbeInterval = std::chrono::milliseconds(10);
constexpr Duration kIdleTimeout = std::chrono::milliseconds(100);
// A slower copy is not worth a connection.
constexpr std::uint64_t kMinShareDivisor = 16;

}  // namespace

void DelayProber::note_traffic(const pb::Member& target, std::uint64_t bytes_per_second) {
  if (bytes_per_second < account_.get_bandwidth() / kMinShareDivisor) return;
  Target& entry = targets_[NodeId(target.node_id())];
  if (!entry.link) entry.link = links_.acquire_link(target);
  entry.used_at = runtime_.get_time();
  if (!timer_.is_pending()) send_probes();
}

void DelayProber::send_probes() {
  const Time now = runtime_.get_time();
  std::erase_if(targets_,
                [&](const auto& entry) { return now - entry.second.used_at > kIdleTimeout; });
  pb::PeerMessage message;
  message.set_delay_probe_ns(std::chrono::nanoseconds(now.time_since_epoch()).count());
  for (const auto& [node_id, target] : targets_) target.link->send(message);
  if (!targets_.empty()) timer_.start(kDelayProbeInterval, [this] { send_probes(); });
}

void DelayProber::handle_echo(NodeId sender, std::int64_t sent_at_ns) {
  const auto found = targets_.find(sender);
  const Time now = runtime_.get_time();
  const std::chrono::nanoseconds sent_at(sent_at_ns);
  if (found == targets_.end() || sent_at_ns < 0 || sent_at > now.time_since_epoch()) return;
  const Duration round_trip = now.time_since_epoch() - sent_at;
  Duration& min_round_trip = found->second.min_round_trip;
  min_round_trip = std::min(min_round_trip, round_trip);
  account_.record_queueing_delay(round_trip - min_round_trip, now);
}

}  // namespace bulkhead

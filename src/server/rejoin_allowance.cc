#include "server/rejoin_allowance.h"

#include "protocol/node_state.pb.h"
#include "protocol/timing.h"

namespace bulkhead {

RejoinAllowance::RejoinAllowance(Runtime& runtime, const Store& store,
                                 std::uint64_t bandwidth_bytes_per_second, std::uint64_t mtu,
                                 Handlers handlers)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      whole_share_(std::max<std::uint64_t>(
          1, static_cast<std::uint64_t>(static_cast<double>(bandwidth_bytes_per_second) *
                                        kRejoinShare))),
      standing_rate_(whole_share_),
      pacer_(mtu, [this] { record_wait(); }),
      expiry_timer_(runtime) {
  pb::NodeState state;
  if (state.ParseFromString(store.get_node_metadata()) && state.has_standing_rejoin_rate()) {
    standing_rate_ = std::min(whole_share_, state.standing_rejoin_rate());
  }
  set_granted_rate(0);
}

void RejoinAllowance::apply_grants(const pb::Grants& grants, Time expires_at) {
  const std::uint64_t standing_rate = grants.has_standing_rejoin_rate()
                                          ? std::min(whole_share_, grants.standing_rejoin_rate())
                                          : whole_share_;
  const Time now = runtime_.get_time();
  const std::uint64_t granted_rate = now < expires_at ? grants.granted_rejoin_rate() : 0;
  // Placement reuses a rate that it has taken back only once the node confirms.
  if (standing_rate < standing_rate_ || granted_rate < granted_rate_) handlers_.request_report();
  if (std::exchange(standing_rate_, standing_rate) != standing_rate) {
    handlers_.save_standing_rate(standing_rate);
  }
  set_granted_rate(granted_rate);
  if (granted_rate > 0) expiry_timer_.start(expires_at - now, [this] { set_granted_rate(0); });
}

void RejoinAllowance::fill_report(pb::NodeReport& report) const {
  // A lowered rate is confirmed only once it covers the bytes that may be sent late.
  report.set_standing_rejoin_rate(std::max(standing_rate_, reserved_rate_));
  report.set_is_rejoin_waiting(is_waiting());
}

void RejoinAllowance::set_granted_rate(std::uint64_t rate) {
  granted_rate_ = rate;
  update_pacer();
}

void RejoinAllowance::set_reserved_rate(std::uint64_t rate) {
  reserved_rate_ = rate;
  update_pacer();
}

void RejoinAllowance::update_pacer() {
  const std::uint64_t rate = standing_rate_ + granted_rate_;
  pacer_.set_rate(rate - std::min(rate, reserved_rate_), runtime_.get_time());
}

void RejoinAllowance::record_wait() {
  const bool was_waiting = is_waiting();
  waited_at_ = runtime_.get_time();
  if (!was_waiting && is_waiting()) handlers_.request_report();
}

bool RejoinAllowance::is_waiting() const {
  return standing_rate_ < whole_share_ && waited_at_ &&
         runtime_.get_time() - *waited_at_ < kReportInterval;
}

}  // namespace bulkhead

#include "scheduling/io_scheduler.h"

#include <algorithm>

namespace bulkhead {
namespace {

// Not zero, so that the event loop reads its sockets between requests that need no disk.
constexpr Duration kDispatchDelay{1};
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(10);
constexpr int kStallLatencyFactor = 4;

// What an account may have running whatever the others do. A deep queue gains a third in copy rate
// and doubles the tenants' latency, so only urgent copies get one (journal/write-stall.md).
std::uint64_t get_guaranteed_cost(IoClass io_class, IoKind kind) {
  if (io_class == IoClass::kUrgentCopy) return kind == IoKind::kRead ? 4 * kMiB : 2 * kMiB;
  return io_class == IoClass::kBackgroundCopy ? 512 * kKiB : IoScheduler::kMinWindow;
}

}  // namespace

IoTicket& IoTicket::operator=(IoTicket&& other) noexcept {
  release();
  flow_ = std::move(other.flow_);
  charge_ = other.charge_;
  return *this;
}

void IoTicket::finish(Time now) {
  if (flow_) flow_->record_completion(charge_, now);
  release();
}

void IoTicket::release() {
  if (flow_) std::exchange(flow_, nullptr)->release_charge(charge_);
}

std::shared_ptr<IoFlow> IoScheduler::open_flow(IoClass io_class, const std::string& tenant) {
  return std::make_shared<IoFlow>(
      shared_from_this(),
      accounts_.try_emplace({io_class, tenant}, Account{.io_class = io_class}).first);
}

void IoScheduler::dispatch(Time now) {
  dispatch_state_ = DispatchState::kIdle;
  const bool is_check_due = now >= next_stall_check_at_;
  if (is_check_due) next_stall_check_at_ = now + kStallCheckInterval;
  for (const IoKind kind : {IoKind::kRead, IoKind::kWrite}) {
    if (is_check_due) exclude_stalled_flows(kind, now);
    while (give_turn(kind, now)) {
    }
    if (!lanes_.get(kind).waiting_accounts.empty()) schedule_dispatch(DispatchState::kDelayed);
  }
}

bool IoScheduler::has_light_flow(const IoFlow* excluded_flow, Time now) const {
  for (const IoFlow* flow : light_flows_) {
    if (flow != excluded_flow) return now < flow->light_until_;
  }
  return false;
}

bool IoScheduler::is_constrained(const Account& account, Time now) const {
  return account.io_class != IoClass::kTenant || now < account.constrained_until ||
         has_light_flow(nullptr, now);
}

// A tenant's light volumes come on top, or they could starve its hot ones.
bool IoScheduler::is_within_guarantee(const Account& account, IoKind kind, Time now) {
  return account.shares.get(kind).admitted_cost <
         get_guaranteed_cost(account.io_class, kind) +
             (account.may_have_light_flows(now) ? account.light_demand : 0);
}

bool IoScheduler::has_room(const Account& account, IoKind kind, Time now) const {
  const Lane& lane = lanes_.get(kind);
  return is_within_guarantee(account, kind, now) ||
         lane.running_cost < (is_constrained(account, now) ? lane.window.get_size() : kBulkWindow);
}

// Writes that wait for one volume's mirror must not keep the window from the others.
void IoScheduler::exclude_stalled_flows(IoKind kind, Time now) {
  Lane& lane = lanes_.get(kind);
  if (lane.waiting_accounts.empty()) return;
  const Duration timeout =
      std::max(kMinStallTimeout, kStallLatencyFactor * lane.window.get_base_latency());
  for (IoFlow* flow : std::vector(lane.running_flows.begin(), lane.running_flows.end())) {
    const IoFlow::LaneState& state = flow->lanes_.get(kind);
    if (now - state.progressed_at < timeout) continue;
    if (state.is_waiting) flow->leave_queue(kind);
    flow->set_admitted_cost(kind, state.admitted_cost, /*is_stalled=*/true);
  }
}

// The turn goes to the account with the least cost running, and to its flows in rotation.
bool IoScheduler::give_turn(IoKind kind, Time now) {
  Lane& lane = lanes_.get(kind);
  Share* next = nullptr;
  for (Account* account : lane.waiting_accounts) {
    Share& share = account->shares.get(kind);
    if ((next == nullptr || share.get_cost() < next->get_cost()) && has_room(*account, kind, now)) {
      next = &share;
    }
  }
  if (next == nullptr) return false;
  const std::shared_ptr<IoFlow> flow = next->waiting_flows.front()->shared_from_this();
  flow->leave_queue(kind);
  flow->lanes_.get(kind).is_waiting = false;
  lane.turn_flow = flow.get();
  lane.turn_cost = 0;
  if (flow->on_ready_) flow->on_ready_(now);
  lane.turn_flow = nullptr;
  return true;
}

void IoScheduler::schedule_dispatch(DispatchState state) {
  if (state <= dispatch_state_) return;
  dispatch_state_ = state;
  request_dispatch_(state == DispatchState::kDue ? kDispatchDelay : kStallCheckInterval);
}

void IoScheduler::add_tenant_cost(std::uint64_t cost, Time now) {
  standby_pacer_.record_tenant_request(cost, tenant_cost_, now);
  tenant_cost_ += cost;
}

IoFlow::IoFlow(std::shared_ptr<IoScheduler> scheduler, IoScheduler::Accounts::iterator account)
    : scheduler_(std::move(scheduler)),
      account_(account),
      light_entry_(scheduler_->light_flows_.end()) {
  ++get_account().flow_count;
}

IoFlow::~IoFlow() {
  leave_light_flows();
  for (const IoKind kind : {IoKind::kRead, IoKind::kWrite}) {
    if (lanes_.get(kind).is_waiting) leave_queue(kind);
  }
  get_account().light_demand -= light_demand_;
  if (--get_account().flow_count == 0) scheduler_->accounts_.erase(account_);
}

void IoFlow::set_limits(std::uint64_t iops, std::uint64_t bytes_per_second, Duration burst,
                        Time now) {
  const auto set_rate = [&](TokenBucket& bucket, double rate) {
    bucket.set_rate(rate, rate * to_seconds(burst), now);
  };
  set_rate(operation_bucket_, static_cast<double>(iops));
  set_rate(byte_bucket_, static_cast<double>(bytes_per_second));
}

Duration IoFlow::charge_limits(std::uint64_t size, Time now) {
  const auto get_delay = [now](const TokenBucket& bucket) {
    return bucket.get_rate() > 0 ? bucket.get_delay(now) : Duration::zero();
  };
  const Duration delay = std::max(get_delay(operation_bucket_), get_delay(byte_bucket_));
  if (delay > Duration::zero()) return delay;
  if (operation_bucket_.get_rate() > 0) operation_bucket_.consume(1, now);
  if (byte_bucket_.get_rate() > 0) byte_bucket_.consume(static_cast<double>(size), now);
  return delay;
}

void IoFlow::set_demand(std::size_t request_count, std::uint64_t byte_count, Time now) {
  const std::uint64_t earlier_demand =
      std::exchange(demand_, request_count * IoScheduler::kRequestCost + byte_count);
  if (std::max(demand_, earlier_demand) > IoScheduler::kMaxLightCost) mark_hot(now);
  IoScheduler::Account& account = get_account();
  account.light_demand -= std::exchange(light_demand_, now < hot_until_ ? 0 : demand_);
  account.light_demand += light_demand_;
  // Otherwise a flood would only have to be spread over enough volumes.
  if (account.light_demand > IoScheduler::kMaxTenantLightCost) {
    if (now >= account.hot_until) {
      for (IoFlow* flow : std::list(scheduler_->light_flows_)) {
        if (flow->account_ == account_) flow->leave_light_flows();
      }
    }
    account.hot_until = now + IoScheduler::kActivityTimeout;
  }
  if (demand_ > earlier_demand && is_light(now)) mark_light(now);
}

bool IoFlow::is_light(Time now) const {
  return now >= hot_until_ && demand_ <= IoScheduler::kMaxLightCost &&
         get_account().may_have_light_flows(now);
}

bool IoFlow::is_constrained(Time now) const {
  return !is_light(now) && scheduler_->is_constrained(get_account(), now);
}

void IoFlow::mark_hot(Time now) {
  hot_until_ = now + IoScheduler::kActivityTimeout;
  leave_light_flows();
}

void IoFlow::mark_light(Time now) {
  light_until_ = now + IoScheduler::kActivityTimeout;
  std::list<IoFlow*>& flows = scheduler_->light_flows_;
  if (light_entry_ == flows.end()) light_entry_ = flows.insert(flows.begin(), this);
  flows.splice(flows.begin(), flows, light_entry_);
}

void IoFlow::leave_light_flows() {
  std::list<IoFlow*>& flows = scheduler_->light_flows_;
  if (light_entry_ != flows.end()) flows.erase(std::exchange(light_entry_, flows.end()));
}

IoTicket IoFlow::try_start(IoKind kind, std::uint64_t size, Time now) {
  IoScheduler::Lane& lane = scheduler_->lanes_.get(kind);
  LaneState& state = lanes_.get(kind);
  if (!can_start(kind, now)) {
    lane.window.record_wait();
    if (!std::exchange(state.is_waiting, true) && !state.is_stalled) {
      enter_queue(kind);
      scheduler_->schedule_dispatch(lane.turn_flow == nullptr &&
                                            scheduler_->has_room(get_account(), kind, now)
                                        ? IoScheduler::DispatchState::kDue
                                        : IoScheduler::DispatchState::kDelayed);
    }
    return {};
  }
  const bool is_deep = lane.running_cost >= IoScheduler::kMinWindow && !is_light(now) &&
                       !IoScheduler::is_within_guarantee(get_account(), kind, now);
  const IoTicket::Charge charge{.kind = kind,
                                .cost = IoScheduler::kRequestCost + size,
                                .number = lane.window.record_start(is_deep),
                                .started_at = now};
  if (get_account().io_class == IoClass::kTenant) scheduler_->add_tenant_cost(charge.cost, now);
  if (lane.turn_flow == this) lane.turn_cost += charge.cost;
  if (state.admitted_cost == 0) state.progressed_at = now;
  set_admitted_cost(kind, state.admitted_cost + charge.cost, state.is_stalled);
  return {shared_from_this(), charge};
}

bool IoFlow::can_start(IoKind kind, Time now) const {
  if (is_light(now)) return true;
  if (lanes_.get(kind).is_stalled) return false;
  const IoScheduler::Lane& lane = scheduler_->lanes_.get(kind);
  if (lane.turn_flow == this && lane.turn_cost == 0) return true;
  const IoScheduler::Account& account = get_account();
  const IoScheduler::Share& share = account.shares.get(kind);
  const bool is_next =
      lane.waiting_accounts.empty() ||
      (lane.turn_flow == this && lane.turn_cost < IoScheduler::kMinWindow) ||
      (share.waiting_flows.empty() && IoScheduler::is_within_guarantee(account, kind, now));
  return is_next && scheduler_->has_room(account, kind, now);
}

void IoFlow::enter_queue(IoKind kind) {
  std::deque<IoFlow*>& flows = get_account().shares.get(kind).waiting_flows;
  if (flows.empty()) scheduler_->lanes_.get(kind).waiting_accounts.push_back(&get_account());
  flows.push_back(this);
}

void IoFlow::leave_queue(IoKind kind) {
  std::deque<IoFlow*>& flows = get_account().shares.get(kind).waiting_flows;
  flows.erase(std::ranges::find(flows, this));
  if (flows.empty()) std::erase(scheduler_->lanes_.get(kind).waiting_accounts, &get_account());
}

void IoFlow::set_admitted_cost(IoKind kind, std::uint64_t cost, bool is_stalled) {
  IoScheduler::Lane& lane = scheduler_->lanes_.get(kind);
  IoScheduler::Share& share = get_account().shares.get(kind);
  LaneState& state = lanes_.get(kind);
  const std::uint64_t earlier_cost = state.is_stalled ? 0 : state.admitted_cost;
  const std::uint64_t counted_cost = is_stalled ? 0 : cost;
  lane.running_cost = lane.running_cost - earlier_cost + counted_cost;
  share.admitted_cost = share.admitted_cost - earlier_cost + counted_cost;
  if (earlier_cost == 0 && counted_cost > 0) lane.running_flows.insert(this);
  if (earlier_cost > 0 && counted_cost == 0) lane.running_flows.erase(this);
  state.admitted_cost = cost;
  state.is_stalled = is_stalled;
}

void IoFlow::record_completion(const IoTicket::Charge& charge, Time now) {
  if (get_account().io_class == IoClass::kTenant) {
    using enum StandbyPacer::RequestKind;
    const auto kind = charge.kind == IoKind::kRead ? kRead : kWrite;
    scheduler_->standby_pacer_.record_tenant_latency(charge.is_mirrored ? kMirroredWrite : kind,
                                                     now - charge.started_at, now);
  }
  if (charge.is_mirrored) return;
  lanes_.get(charge.kind).progressed_at = now;
  scheduler_->lanes_.get(charge.kind)
      .window.record_finish(charge.number, charge.cost, now - charge.started_at, now);
}

void IoFlow::release_charge(const IoTicket::Charge& charge) {
  IoScheduler::Lane& lane = scheduler_->lanes_.get(charge.kind);
  if (get_account().io_class == IoClass::kTenant) scheduler_->tenant_cost_ -= charge.cost;
  if (charge.is_mirrored) {
    mirrored_cost_ -= charge.cost;
    get_account().shares.get(charge.kind).mirrored_cost -= charge.cost;
    lane.running_cost -= charge.cost;
  } else {
    const LaneState& state = lanes_.get(charge.kind);
    if (state.is_stalled && state.is_waiting) enter_queue(charge.kind);
    set_admitted_cost(charge.kind, state.admitted_cost - charge.cost, /*is_stalled=*/false);
  }
  if (!lane.waiting_accounts.empty()) {
    scheduler_->schedule_dispatch(IoScheduler::DispatchState::kDue);
  }
}

IoTicket IoFlow::start_mirrored_write(std::uint64_t size, bool is_hot, Time now) {
  IoScheduler::Lane& lane = scheduler_->lanes_.get(IoKind::kWrite);
  const std::uint64_t cost = IoScheduler::kRequestCost + size;
  mirrored_cost_ += cost;
  scheduler_->add_tenant_cost(cost, now);
  get_account().shares.get(IoKind::kWrite).mirrored_cost += cost;
  lane.running_cost += cost;
  if (is_hot || mirrored_cost_ > IoScheduler::kMaxLightCost) mark_hot(now);
  if (is_light(now)) mark_light(now);
  return {shared_from_this(),
          {.kind = IoKind::kWrite, .cost = cost, .is_mirrored = true, .started_at = now}};
}

bool IoFlow::should_constrain_primary(Time now) const {
  const std::uint64_t total_cost = scheduler_->lanes_.get(IoKind::kWrite).running_cost;
  const std::uint64_t tenant_cost = get_account().shares.get(IoKind::kWrite).get_cost();
  return scheduler_->has_light_flow(this, now) ||
         (tenant_cost > IoScheduler::kBulkWindow && total_cost > tenant_cost);
}

void IoFlow::constrain_tenant(Time now) {
  get_account().constrained_until = now + IoScheduler::kActivityTimeout;
}

}  // namespace bulkhead

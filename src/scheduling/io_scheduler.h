#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/token_bucket.h"
#include "common/types.h"
#include "scheduling/latency_window.h"
#include "scheduling/standby_pacer.h"

namespace bulkhead {

// Reads and writes have separate windows, because their latencies are unrelated.
enum class IoKind { kRead, kWrite };
// An urgent copy is one for which a writer may be waiting.
enum class IoClass { kTenant, kUrgentCopy, kBackgroundCopy, kScrub };

class IoFlow;

// The charge of one started request. Destroying it releases the charge without a latency sample.
class IoTicket {
 public:
  IoTicket() = default;
  IoTicket(IoTicket&&) noexcept = default;
  IoTicket& operator=(IoTicket&& other) noexcept;
  ~IoTicket() { release(); }

  explicit operator bool() const { return flow_ != nullptr; }
  // Starts no other request inside the call.
  void finish(Time now);

 private:
  friend class IoFlow;

  struct Charge {
    IoKind kind = IoKind::kRead;
    std::uint64_t cost = 0;
    bool is_mirrored = false;
    std::uint64_t number = 0;
    Time started_at;
  };

  IoTicket(std::shared_ptr<IoFlow> flow, const Charge& charge)
      : flow_(std::move(flow)), charge_(charge) {}
  void release();

  std::shared_ptr<IoFlow> flow_;
  Charge charge_;
};

// Decides when the requests of one shard enter its log, its disk and its links to the mirrors.
// Those are first-in, first-out queues, so the rest wait with their owners. It does no I/O and has
// no clock. docs/internals/scheduling.md states the rules. It must be owned by a shared_ptr.
class IoScheduler : public std::enable_shared_from_this<IoScheduler> {
 public:
  // A request takes a disk about as long as transferring this many more bytes.
  static constexpr std::uint64_t kRequestCost = 16 * kKiB;
  static constexpr std::uint64_t kSmallRequestCost = kRequestCost + kBlockSize;
  // The outstanding requests of a light volume, and of all light volumes of one tenant.
  static constexpr std::uint64_t kMaxLightCost = 4 * (kRequestCost + 8 * kKiB);
  static constexpr std::uint64_t kMaxTenantLightCost = 4 * kMaxLightCost;
  // Also what each tenant may always have running.
  static constexpr std::uint64_t kMinWindow = 8 * kSmallRequestCost;
  // The largest window, and the one that applies while no light volume is active.
  static constexpr std::uint64_t kBulkWindow = 8 * kMiB;
  // How long one request makes a volume count as light or hot.
  static constexpr Duration kActivityTimeout = std::chrono::milliseconds(100);
  static constexpr Duration kMinStallTimeout = std::chrono::milliseconds(50);

  // `request_dispatch` asks for a call of dispatch() after a delay, in place of any earlier one.
  explicit IoScheduler(absl::AnyInvocable<void(Duration)> request_dispatch)
      : request_dispatch_(std::move(request_dispatch)) {}

  // The flows of one class and `tenant` share their part of the window.
  std::shared_ptr<IoFlow> open_flow(IoClass io_class, const std::string& tenant = "");
  // Calls the ready handlers of the flows whose turn it is.
  void dispatch(Time now);
  // For a read or write of a standby that yields. Returns the time until which it has to pause.
  [[nodiscard]] Time charge_standby(std::uint64_t size, Time now) {
    return standby_pacer_.charge_standby(kRequestCost + size, now);
  }

 private:
  friend class IoFlow;

  template <typename Value>
  struct ByKind : std::array<Value, 2> {
    Value& get(IoKind kind) { return (*this)[static_cast<std::size_t>(kind)]; }
    [[nodiscard]] const Value& get(IoKind kind) const {
      return (*this)[static_cast<std::size_t>(kind)];
    }
  };

  // An account's part of a lane.
  struct Share {
    std::uint64_t admitted_cost = 0;
    std::uint64_t mirrored_cost = 0;
    std::deque<IoFlow*> waiting_flows;

    [[nodiscard]] std::uint64_t get_cost() const { return admitted_cost + mirrored_cost; }
  };

  // A tenant, or a class of background work.
  struct Account {
    IoClass io_class = IoClass::kTenant;
    std::size_t flow_count = 0;
    std::uint64_t light_demand = 0;
    Time hot_until;
    Time constrained_until;  // At a mirror's request.
    ByKind<Share> shares;

    [[nodiscard]] bool may_have_light_flows(Time now) const {
      return io_class == IoClass::kTenant && now >= hot_until &&
             light_demand <= kMaxTenantLightCost;
    }
  };
  using Accounts = std::map<std::pair<IoClass, std::string>, Account>;

  struct Lane {
    std::uint64_t running_cost = 0;
    LatencyWindow window{kMinWindow, kBulkWindow};
    std::vector<Account*> waiting_accounts;
    absl::flat_hash_set<IoFlow*> running_flows;
    // The flow whose ready handler is running, and the cost that it has started there.
    IoFlow* turn_flow = nullptr;
    std::uint64_t turn_cost = 0;
  };

  enum class DispatchState { kIdle, kDelayed, kDue };

  [[nodiscard]] bool has_light_flow(const IoFlow* excluded_flow, Time now) const;
  [[nodiscard]] bool is_constrained(const Account& account, Time now) const;
  [[nodiscard]] static bool is_within_guarantee(const Account& account, IoKind kind, Time now);
  [[nodiscard]] bool has_room(const Account& account, IoKind kind, Time now) const;
  void exclude_stalled_flows(IoKind kind, Time now);
  bool give_turn(IoKind kind, Time now);
  void schedule_dispatch(DispatchState state);
  void add_tenant_cost(std::uint64_t cost, Time now);

  absl::AnyInvocable<void(Duration)> request_dispatch_;
  DispatchState dispatch_state_ = DispatchState::kIdle;
  Time next_stall_check_at_;
  Accounts accounts_;
  ByKind<Lane> lanes_;
  StandbyPacer standby_pacer_;
  std::uint64_t tenant_cost_ = 0;   // Of the running requests, reads and writes.
  std::list<IoFlow*> light_flows_;  // The most recently active comes first.
};

// The requests of one volume, or of one kind of background work. Its owner queues them.
class IoFlow : public std::enable_shared_from_this<IoFlow> {
 public:
  // Use IoScheduler::open_flow().
  IoFlow(std::shared_ptr<IoScheduler> scheduler, IoScheduler::Accounts::iterator account);
  IoFlow(const IoFlow&) = delete;
  IoFlow& operator=(const IoFlow&) = delete;
  ~IoFlow();

  // 0 means no limit. An idle flow saves up `burst` of each.
  void set_limits(std::uint64_t iops, std::uint64_t bytes_per_second, Duration burst, Time now);
  // Charges one request to the limits and returns zero, or returns the time until it can.
  [[nodiscard]] Duration charge_limits(std::uint64_t size, Time now);

  // The requests of a tenant's flow that have no reply yet. Call it whenever they change.
  void set_demand(std::size_t request_count, std::uint64_t byte_count, Time now);
  // A light flow never waits.
  [[nodiscard]] bool is_light(Time now) const;
  // Whether the flow is held to the small window, and should therefore split large requests.
  [[nodiscard]] bool is_constrained(Time now) const;

  void set_ready_handler(absl::AnyInvocable<void(Time)> on_ready) {
    on_ready_ = std::move(on_ready);
  }
  // If the ticket is empty, the ready handler is called when it is time to try again.
  [[nodiscard]] IoTicket try_start(IoKind kind, std::uint64_t size, Time now);

  // A mirror cannot hold back a write, because other volumes' writes follow it on the link. It
  // charges the write, and asks the primary to constrain the tenant instead.
  [[nodiscard]] IoTicket start_mirrored_write(std::uint64_t size, bool is_hot, Time now);
  [[nodiscard]] bool should_constrain_primary(Time now) const;
  void constrain_tenant(Time now);

 private:
  friend class IoScheduler;
  friend class IoTicket;

  struct LaneState {
    std::uint64_t admitted_cost = 0;
    Time progressed_at;
    bool is_waiting = false;
    // A stalled flow counts in neither its share nor its lane, and is in no queue.
    bool is_stalled = false;
  };

  [[nodiscard]] IoScheduler::Account& get_account() const { return account_->second; }
  void mark_hot(Time now);
  void mark_light(Time now);
  void leave_light_flows();
  [[nodiscard]] bool can_start(IoKind kind, Time now) const;
  void enter_queue(IoKind kind);
  void leave_queue(IoKind kind);
  void set_admitted_cost(IoKind kind, std::uint64_t cost, bool is_stalled);
  void record_completion(const IoTicket::Charge& charge, Time now);
  void release_charge(const IoTicket::Charge& charge);

  std::shared_ptr<IoScheduler> scheduler_;
  IoScheduler::Accounts::iterator account_;
  absl::AnyInvocable<void(Time)> on_ready_;
  TokenBucket operation_bucket_;
  TokenBucket byte_bucket_;
  std::uint64_t demand_ = 0;
  std::uint64_t light_demand_ = 0;  // Its part of the account's.
  std::uint64_t mirrored_cost_ = 0;
  Time hot_until_;
  Time light_until_;
  std::list<IoFlow*>::iterator light_entry_;  // The end of the list if it has none.
  IoScheduler::ByKind<LaneState> lanes_;
};

}  // namespace bulkhead

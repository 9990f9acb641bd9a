#include "coordination/leader_election.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "common/injected_bug.h"
#include "coordination/feature_level_monitor.h"

namespace bulkhead {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);
// A request that times out closes its connection, and a saturated event loop needs longer than
// kRequestTimeout for the handshake of the next one. No renewal would then reach etcd.
constexpr Duration kLeaderRequestTimeout = std::chrono::seconds(3);
constexpr Duration kActivityTimeout = std::chrono::seconds(2);
// etcd drops the proposals that it has forwarded to a failed Raft leader, without an answer.
constexpr Duration kConfirmationResendDelay = std::chrono::milliseconds(250);
constexpr Duration kConfirmationRetryDelay = std::chrono::milliseconds(50);

constexpr std::string_view kStandInPrefix = "stand-in:";
constexpr Duration kStandInDelay =
    LeaderElection::kTakeoverDelay + 3 * LeaderElection::kPollInterval;

// A node that finds the leader at its next attempt asks a standby only once.
constexpr Duration kMinSearchDuration = std::chrono::seconds(2);
// How long a stand-in leaves a leader that some nodes reach. A burst of reconnections is shorter.
constexpr Duration kMinorityLeaderTimeout = std::chrono::seconds(15);

// A leader's lag is how late its timers fire, or how long its nodes' messages wait. One that lags
// now may lag several times as much next, and a takeover would add every node's registration.
constexpr Duration kMinLag = std::chrono::milliseconds(200);
constexpr int kExtensionPerLag = 4;
constexpr Duration kExtensionTerm = std::chrono::seconds(10);

Etcd::Entry find_entry(const Etcd::RangeReply& reply, const std::string& key) {
  const auto entry = std::ranges::find(reply.entries, key, &Etcd::Entry::key);
  return entry != reply.entries.end() ? *entry : Etcd::Entry();
}

// Empty unless the leader's last transaction wrote `key`.
std::optional<std::uint32_t> find_published_number(const Etcd::RangeReply& reply,
                                                   const std::string& key,
                                                   const Etcd::Entry& leader) {
  const Etcd::Entry entry = find_entry(reply, key);
  std::uint32_t number = 0;
  if (entry.mod_revision != leader.mod_revision || !absl::SimpleAtoi(entry.value, &number))
    return std::nullopt;
  return number;
}

// The same code also means that a member lags in applying its log.
bool is_out_of_space(const Status& status) {
  return absl::IsResourceExhausted(status) &&
         absl::StrContains(status.message(), "database space exceeded");
}

std::string draw_term_id(Runtime& runtime, const std::string& name) {
  return fmt::format("{}/{:016x}@{}", name, runtime.get_random(), to_number(kNewestFeatureLevel));
}

FeatureLevel get_supported_level(std::string_view term_id) {
  const std::size_t separator = term_id.rfind('@');
  if (separator == std::string_view::npos) return FeatureLevel::kLevel1;
  return parse_feature_level(term_id.substr(separator + 1)).value_or(FeatureLevel::kLevel1);
}

}  // namespace

LeaderElection::LeaderElection(Runtime& runtime, Etcd& etcd, std::string key_prefix,
                               std::string name, Handlers handlers)
    : runtime_(runtime),
      etcd_(etcd),
      key_prefix_(std::move(key_prefix)),
      leader_key_(key_prefix_ + "leader"),
      contact_count_key_(leader_key_ + "/contacts"),
      extension_key_(leader_key_ + "/extension"),
      name_(handlers.may_stand_in ? std::string(kStandInPrefix) + name : std::move(name)),
      handlers_(std::move(handlers)),
      term_id_(draw_term_id(runtime, name_)),
      confirmation_timer_(runtime),
      timer_(runtime) {
  timer_.start(Duration::zero(), [this] { poll_leader(); });
}

bool LeaderElection::is_active_leader() const {
  return is_leader() &&
         runtime_.get_time() - confirmed_at_ < kActivityTimeout + committed_extension_;
}

bool LeaderElection::has_etcd_contact() const {
  if (is_leader()) return is_active_leader();
  return has_polled_ && runtime_.get_time() - polled_at_ < kTakeoverDelay;
}

const Etcd::Condition& LeaderElection::get_fence() const {
  BULKHEAD_CHECK(is_leader());
  return *fence_;
}

std::string LeaderElection::get_fence_key(const std::string& term_id) const {
  return key_prefix_ + "terms/" + term_id;
}

void LeaderElection::schedule_poll() {
  timer_.start(kPollInterval, [this] { poll_leader(); });
}

void LeaderElection::poll_leader() {
  etcd_.read_range({.start_key = leader_key_, .end_key = extension_key_ + '\0'}, kRequestTimeout,
                   scope_.wrap([this](const Result<Etcd::RangeReply>& reply) {
                     if (reply.ok()) return handle_poll(*reply);
                     // The leader could not renew either.
                     unchanged_duration_ = Duration::zero();
                     schedule_poll();
                   }));
}

void LeaderElection::handle_poll(const Etcd::RangeReply& reply) {
  const Etcd::Entry leader = find_entry(reply, leader_key_);
  // A campaign that timed out has committed.
  if (leader.value == term_id_) return start_term(leader.mod_revision);

  // This process's previous incarnation has exited.
  if (!std::exchange(has_polled_, true) && leader.value.starts_with(name_ + "/")) {
    ended_term_id_ = leader.value;
  }
  // A long gap between polls is the fault of etcd or of this process, not of the leader.
  const Time now = runtime_.get_time();
  const Duration elapsed = std::min(now - std::exchange(polled_at_, now), 2 * kPollInterval);
  unchanged_duration_ += elapsed;
  if (std::exchange(observed_revision_, leader.mod_revision) != leader.mod_revision) {
    unchanged_duration_ = Duration::zero();
    is_etcd_full_ = false;
  }
  // The extensions that a leader uses add up, or one that hardly runs would keep its term for ever.
  if (std::exchange(observed_term_id_, leader.value) != leader.value ||
      now - overdue_at_ > kExtensionTerm) {
    used_extension_ = Duration::zero();
  }
  if (unchanged_duration_ > kTakeoverDelay) {
    used_extension_ += elapsed;
    overdue_at_ = now;
  }
  const Duration extension =
      used_extension_ > kMaxTakeoverExtension
          ? Duration::zero()
          : std::min<Duration>(
                std::chrono::milliseconds(
                    find_published_number(reply, extension_key_, leader).value_or(0)),
                kMaxTakeoverExtension);
  const auto leader_count = find_published_number(reply, contact_count_key_, leader);
  // A leader that lags loses its contacts to the load, and a stand-in would do less than it does.
  if (extension > Duration::zero() && leader_count > 0U) unreachable_since_.reset();
  has_replaced_unreachable_ = is_leader_unreachable(leader, leader_count);
  if (has_replaced_unreachable_ || should_campaign(leader, extension, leader_count.value_or(0)))
    return campaign(leader);
  schedule_poll();
}

bool LeaderElection::supports_zone_level() const {
  return feature_level_ ? check_zone_level(*feature_level_).ok() : !handlers_.awaits_feature_level;
}

bool LeaderElection::should_campaign(const Etcd::Entry& leader, Duration extension,
                                     std::size_t leader_count) {
  const bool is_stand_in_leading = leader.value.starts_with(kStandInPrefix);
  if (handlers_.may_stand_in) {
    return (is_stand_in_leading || unchanged_duration_ >= kStandInDelay + extension) &&
           handlers_.may_stand_in();
  }
  const bool is_vacant =
      leader.mod_revision == 0 || leader.value == ended_term_id_ ||
      (is_stand_in_leading &&
       2 * contacts_.count_nodes(polled_at_, kMinSearchDuration) >= leader_count) ||
      unchanged_duration_ >= kTakeoverDelay + extension ||
      get_supported_level(leader.value) < feature_level_;
  return is_vacant && supports_zone_level();
}

// The nodes that the old leader keeps are then the minority, so the leadership does not return. In
// a zone whose nodes are all down, none asks the standby.
bool LeaderElection::is_leader_unreachable(const Etcd::Entry& leader,
                                           std::optional<std::uint32_t> leader_count) {
  const std::size_t searching_count = contacts_.count_nodes(polled_at_, kMinSearchDuration);
  if (!leader_count || searching_count <= std::size_t{2} * *leader_count ||
      !supports_zone_level()) {
    unreachable_since_.reset();
    return false;
  }
  if (!unreachable_since_) unreachable_since_ = polled_at_;
  // The nodes always reach a stand-in, so its count and the leader's differ for a moment whenever
  // many nodes start or fail.
  const Duration delay = *leader_count == 0 ? kMinSearchDuration : kMinorityLeaderTimeout;
  if (handlers_.may_stand_in &&
      (polled_at_ - *unreachable_since_ < delay || !handlers_.may_stand_in())) {
    return false;
  }
  spdlog::warn("replacing the leader {}: {} nodes reach it, and {} keep asking {}", leader.value,
               *leader_count, searching_count, name_);
  return true;
}

Etcd::Operation LeaderElection::make_count_operation() {
  return {contact_count_key_, std::to_string(contacts_.count_nodes(runtime_.get_time()))};
}

void LeaderElection::campaign(const Etcd::Entry& leader) {
  Etcd::Transaction transaction{
      .conditions = {{leader_key_, leader.mod_revision}},
      .operations = {{leader_key_, term_id_}, {get_fence_key(term_id_), ""}}};
  if (handlers_.may_stand_in && has_replaced_unreachable_)
    transaction.operations.push_back(make_count_operation());
  if (leader.mod_revision != 0) {
    transaction.operations.push_back({.key = get_fence_key(leader.value), .is_delete = true});
  }
  etcd_.commit(std::move(transaction), kRequestTimeout,
               scope_.wrap([this](const Result<Etcd::TransactionReply>& reply) {
                 is_etcd_full_ = is_out_of_space(reply.status());
                 if (reply.ok() && reply->succeeded) return start_term(reply->revision);
                 schedule_poll();
               }));
}

void LeaderElection::start_term(std::int64_t revision) {
  spdlog::info("{} is the leader from etcd revision {}", name_, revision);
  fence_ = Etcd::Condition{get_fence_key(term_id_), revision};
  confirmed_at_ = runtime_.get_time();
  counting_since_ = confirmed_at_;
  committed_extension_ = Duration::zero();
  unreachable_since_.reset();
  schedule_renewal();
  handlers_.on_elected();
}

void LeaderElection::schedule_renewal() {
  renewal_due_at_ = runtime_.get_time() + kRenewalInterval;
  timer_.start(kRenewalInterval, [this] { renew_term(); });
}

// Renewals do not wait for each other. One is then always ahead of a standby's campaign in a slow
// etcd's log, and makes that campaign's condition fail.
void LeaderElection::renew_term() {
  const Time now = runtime_.get_time();
  const Network* network = handlers_.network;
  const Duration backlog =
      network != nullptr ? std::max(network->get_receive_delay(), network->get_handshake_delay())
                         : Duration::zero();
  update_extension(now, std::max(backlog, now - renewal_due_at_));
  schedule_renewal();
  Etcd::Transaction renewal{.conditions = {*fence_}, .operations = {{leader_key_, term_id_}}};
  // A backlog hides contacts, and the standby would have the same load.
  if (backlog >= kRenewalInterval) counting_since_ = now;
  if (handlers_.may_stand_in ? has_replaced_unreachable_
                             : now - counting_since_ >= NodeContacts::kContactTimeout) {
    renewal.operations.push_back(make_count_operation());
  }
  if (extension_ > Duration::zero())
    renewal.operations.push_back({extension_key_, std::to_string(to_milliseconds(extension_))});
  etcd_.commit(
      std::move(renewal), kLeaderRequestTimeout,
      scope_.wrap([this, extension = extension_](const Result<Etcd::TransactionReply>& reply) {
        is_etcd_full_ = is_out_of_space(reply.status());
        if (!reply.ok()) return;
        if (!reply->succeeded) return step_down();
        confirmed_at_ = runtime_.get_time();
        committed_extension_ = extension;
      }));
}

void LeaderElection::update_extension(Time now, Duration lag) {
  const Duration extension =
      lag >= kMinLag ? std::min(kExtensionPerLag * lag, kMaxTakeoverExtension) : Duration::zero();
  if (extension < extension_ && now < extension_expires_at_) return;
  extension_ = extension;
  extension_expires_at_ = now + kExtensionTerm;
}

void LeaderElection::confirm_leadership(Confirmation callback) {
  BULKHEAD_CHECK(is_leader());
  waiting_confirmations_.push_back(std::move(callback));
  if (!is_confirming_) start_confirmation();
}

void LeaderElection::start_confirmation() {
  is_confirming_ = true;
  running_confirmations_ = std::exchange(waiting_confirmations_, {});
  confirmation_deadline_ = runtime_.get_time() + kLeaderRequestTimeout;
  send_confirmation();
}

// A member that was paused can answer a read from its old state (etcd issue 20418), whereas a write
// passes through the Raft log. Deleting an absent key is a write that adds no revision.
void LeaderElection::send_confirmation() {
  if (runtime_.get_time() >= confirmation_deadline_) return finish_confirmation(false);
  confirmation_timer_.start(kConfirmationResendDelay, [this] { send_confirmation(); });
  if (is_bug_injected("confirm_leadership_by_read")) {
    return etcd_.read_range(
        {.start_key = fence_->key}, kLeaderRequestTimeout,
        confirmation_scope_.wrap([this](const Result<Etcd::RangeReply>& reply) {
          if (reply.ok()) {
            handle_confirmation(Etcd::TransactionReply{!reply->entries.empty()});
          }
        }));
  }
  etcd_.commit(
      {.conditions = {*fence_}, .operations = {{.key = key_prefix_ + "absent", .is_delete = true}}},
      kLeaderRequestTimeout,
      confirmation_scope_.wrap(std::bind_front(&LeaderElection::handle_confirmation, this)));
}

void LeaderElection::handle_confirmation(const Result<Etcd::TransactionReply>& reply) {
  if (is_out_of_space(reply.status())) return finish_confirmation(false);
  if (!reply.ok()) {
    return confirmation_timer_.start(kConfirmationRetryDelay, [this] { send_confirmation(); });
  }
  if (!reply->succeeded) return step_down();
  confirmed_at_ = runtime_.get_time();
  finish_confirmation(true);
}

void LeaderElection::finish_confirmation(bool is_confirmed) {
  confirmation_timer_.stop();
  confirmation_scope_.cancel();
  for (Confirmation& callback : std::exchange(running_confirmations_, {})) {
    callback(is_confirmed);
    if (!is_leader()) return;
  }
  is_confirming_ = false;
  if (!waiting_confirmations_.empty()) start_confirmation();
}

void LeaderElection::end_term() {
  scope_.cancel();
  timer_.stop();
  confirmation_scope_.cancel();
  confirmation_timer_.stop();
  ended_term_id_ = std::exchange(term_id_, draw_term_id(runtime_, name_));
  unchanged_duration_ = Duration::zero();
  waiting_confirmations_.clear();
  running_confirmations_.clear();
  is_confirming_ = false;
  if (!std::exchange(fence_, std::nullopt)) return;
  spdlog::info("{} is no longer the leader", name_);
  handlers_.on_deposed();
}

void LeaderElection::step_down() {
  if (!is_leader()) return;
  end_term();
  schedule_poll();
}

void LeaderElection::stop(Callback on_done) {
  const std::optional<Etcd::Condition> fence = fence_;
  end_term();
  if (!fence) return timer_.start(Duration::zero(), std::move(on_done));
  etcd_.commit({.conditions = {*fence},
                .operations = {{.key = leader_key_, .is_delete = true},
                               {.key = fence->key, .is_delete = true}}},
               kRequestTimeout,
               scope_.wrap([on_done = std::move(on_done)](const auto&) mutable { on_done(); }));
}

}  // namespace bulkhead

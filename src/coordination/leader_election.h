#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/callback_scope.h"
#include "coordination/node_contacts.h"
#include "io/etcd.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/feature_level.h"

namespace bulkhead {

// Elects one leader among the processes that use the same key prefix.
//
// The leader rewrites "<prefix>leader". A standby that sees the key unchanged for kTakeoverDelay
// replaces it by compare-and-swap, and in the same transaction replaces the old leader's fence key
// with its own. Clocks decide only when that happens: a deposed leader may still believe that it
// leads, so safety comes from get_fence() and confirm_leadership().
//
// Each renewal also publishes how many nodes reach the leader. A standby replaces a leader that
// renews if more than twice as many nodes keep asking the standby instead.
//
// A leader that runs late publishes an extension of kTakeoverDelay too, in proportion to its lag.
class LeaderElection {
 public:
  static constexpr Duration kRenewalInterval = std::chrono::milliseconds(500);
  static constexpr Duration kPollInterval = std::chrono::milliseconds(200);
  static constexpr Duration kTakeoverDelay = std::chrono::milliseconds(1600);
  static constexpr Duration kMaxTakeoverExtension = 4 * kTakeoverDelay;

  // They alternate, run from the event loop, and must not destroy the election.
  struct Handlers {
    Callback on_elected;
    Callback on_deposed;
    // Set for a stand-in, which campaigns only while this holds and after the other candidates have
    // had their turn. Any candidate replaces a stand-in at once, unless that has replaced a leader
    // that few nodes reached: half of them must then reach the candidate.
    absl::AnyInvocable<bool()> may_stand_in;
    // The network on which the nodes' messages may have a backlog. May be null.
    const Network* network = nullptr;
    bool awaits_feature_level = false;  // It does not campaign before set_feature_level().
  };
  using Confirmation = absl::AnyInvocable<void(bool is_confirmed)>;

  // Starts as a standby. `name` identifies the process across restarts.
  LeaderElection(Runtime& runtime, Etcd& etcd, std::string key_prefix, std::string name,
                 Handlers handlers);

  [[nodiscard]] bool is_leader() const { return fence_.has_value(); }
  // Whether this process leads and etcd said so recently. If not, callers should try the standby.
  [[nodiscard]] bool is_active_leader() const;
  // Whether etcd has answered recently, as leader or as standby.
  [[nodiscard]] bool has_etcd_contact() const;
  // Whether etcd refused this process's last renewal or campaign for lack of space.
  [[nodiscard]] bool is_etcd_full() const { return is_etcd_full_; }
  // How much longer than kTakeoverDelay a standby waits, as of the last committed renewal.
  [[nodiscard]] Duration get_takeover_extension() const { return committed_extension_; }
  // Holds exactly as long as this term lasts. Add it to every transaction. Leader only.
  [[nodiscard]] const Etcd::Condition& get_fence() const;

  // Reports true if a fenced transaction that began after this call has committed, and false if
  // etcd did not answer. Concurrent calls share transactions and complete in order. The callback is
  // dropped if the term ends first. Leader only.
  void confirm_leadership(Confirmation callback);

  // Only a program that supports the zone's level campaigns, and it replaces at once a leader that
  // does not. Such a leader refuses to serve, and would otherwise keep its term.
  void set_feature_level(FeatureLevel level) { feature_level_ = level; }

  // Call for each message of a node, as leader or as standby.
  void record_node_contact(NodeId id) { contacts_.record_contact(id, runtime_.get_time()); }

  // Ends the term, if there is one, and campaigns again.
  void step_down();
  // Ends the term and stops campaigning. `on_done` runs once the standby is free to take over, or
  // etcd has failed to answer.
  void stop(Callback on_done);

 private:
  void poll_leader();
  void handle_poll(const Etcd::RangeReply& reply);
  [[nodiscard]] bool supports_zone_level() const;
  [[nodiscard]] bool should_campaign(const Etcd::Entry& leader, Duration extension,
                                     std::size_t leader_count);
  [[nodiscard]] bool is_leader_unreachable(const Etcd::Entry& leader,
                                           std::optional<std::uint32_t> leader_count);
  void campaign(const Etcd::Entry& leader);
  void start_term(std::int64_t revision);
  void end_term();
  void schedule_renewal();
  void renew_term();
  void update_extension(Time now, Duration lag);
  [[nodiscard]] Etcd::Operation make_count_operation();
  void start_confirmation();
  void send_confirmation();
  void handle_confirmation(const Result<Etcd::TransactionReply>& reply);
  void finish_confirmation(bool is_confirmed);
  void schedule_poll();
  [[nodiscard]] std::string get_fence_key(const std::string& term_id) const;

  Runtime& runtime_;
  Etcd& etcd_;
  const std::string key_prefix_;
  const std::string leader_key_;
  const std::string contact_count_key_;
  const std::string extension_key_;
  const std::string name_;
  Handlers handlers_;
  std::optional<FeatureLevel> feature_level_;

  // Names the current or next term of this process. Never reused, even after an etcd restore.
  std::string term_id_;
  // A term that is known to be over, so that its successor need not wait.
  std::string ended_term_id_;
  bool has_polled_ = false;
  std::int64_t observed_revision_ = 0;
  std::string observed_term_id_;
  Duration unchanged_duration_{};
  Time polled_at_;
  Time overdue_at_;            // The last poll that came after kTakeoverDelay without a renewal.
  Duration used_extension_{};  // The sum of the time beyond that delay, in the observed term.
  NodeContacts contacts_;
  std::optional<Time> unreachable_since_;  // Since when the polls have found the leader so.
  bool has_replaced_unreachable_ = false;  // In the last campaign.

  std::optional<Etcd::Condition> fence_;
  Time counting_since_;  // Since when the nodes could have reached this leader.
  Time confirmed_at_;
  Time renewal_due_at_;
  Duration extension_{};
  Time extension_expires_at_;
  Duration committed_extension_{};
  std::vector<Confirmation> waiting_confirmations_;
  std::vector<Confirmation> running_confirmations_;
  bool is_confirming_ = false;
  Time confirmation_deadline_;
  Timer confirmation_timer_;
  CallbackScope confirmation_scope_;
  bool is_etcd_full_ = false;

  Timer timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead

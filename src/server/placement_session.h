#pragma once

#include <map>
#include <vector>

#include "protocol/feature_level.h"
#include "protocol/grant_decoder.h"
#include "protocol/leader_link.h"
#include "protocol/report_encoder.h"
#include "replication/replica_table.h"
#include "server/client_service.h"
#include "server/periodic_sender.h"

namespace bulkhead {

// The node's side of recovery.proto: reports its recovery state, and receives grants.
class PlacementSession {
 public:
  struct Handlers {
    // Adds what the node's other services know: peers and counters.
    absl::AnyInvocable<void(pb::NodeReport&)> fill_report;
    // Sets the pair's copy and candidate.
    absl::AnyInvocable<void(PairId, PairEntries&) const> describe_copies;
    absl::AnyInvocable<FeatureLevel() const> get_feature_level;
    // The Grants list all copies.
    absl::AnyInvocable<void(const pb::Grants&, Time expires_at)> on_grants;
    // Sends a serialized NodeToPlacement, or returns false without a controller session.
    absl::AnyInvocable<bool(std::string)> send_to_controller;
    absl::AnyInvocable<bool(PairId) const> is_relay_possible;
  };

  PlacementSession(Runtime& runtime, Network& network, LeaderOptions leader, Store& store,
                   ReplicaTable& replicas, const ClientService& clients,
                   pb::NodeDescription description, Handlers handlers);

  // Call after each registration with the controller too.
  void start();
  void stop();
  // A serialized PlacementToNode from a controller that stands in for placement.
  void handle_controller_message(const std::string& serialized);
  void update_replica(PairId id);
  void apply_update(const pb::ConfigUpdate& update);
  void schedule_report() { reports_.schedule_send(); }
  // What reports say of the pair at present.
  void describe_pair(PairId id, ReportEncoder::Section section, PairEntries& entries) const;

 private:
  // What placement reacts to in a degraded replica's report.
  struct Urgency {
    Epoch epoch;
    bool has_waiting_writer = false;
    bool is_peer_unusable = false;
    bool is_relay_possible = false;
    std::uint64_t size_bytes = 0;
    bool operator==(const Urgency&) const = default;
  };

  void send_probe();
  void begin_session();
  void record_initial_sequences();
  // Whether the inventory has an entry for the member.
  [[nodiscard]] bool is_listed(const Replica& replica) const;
  void update_member_size(PairId id, const Replica* replica);
  void send_report(std::uint64_t number);
  [[nodiscard]] pb::KeptCopyReport::Content classify_kept_copy(const Replica& replica) const;
  void describe_inventory(const Replica& replica, PairEntries& entries) const;
  [[nodiscard]] pb::ReplicaReport describe_replica(const Replica& replica) const;
  [[nodiscard]] std::optional<pb::ReplicaReport> describe_degraded_replica(const Replica& replica,
                                                                           Time now) const;
  void handle_frame(const Frame& frame);
  // Returns false if the session must end.
  bool apply_grants(const pb::Grants& grants);

  Runtime& runtime_;
  Store& store_;
  ReplicaTable& replicas_;
  const ClientService& clients_;
  pb::NodeDescription description_;
  Handlers handlers_;

  std::map<PairId, Urgency> degraded_replicas_;
  absl::flat_hash_map<PairId, std::uint64_t> member_sizes_;
  std::map<PairId, std::uint64_t> grown_sizes_;  // Since the last report.
  // The session is with the controller, which hears only of the members that are being written.
  bool is_with_controller_ = false;
  absl::flat_hash_map<PairId, Sequence> initial_sequences_;  // When that session began.
  bool is_first_report_ = true;
  bool has_leader_answered_ = false;
  std::optional<Duration> round_trip_;
  std::uint64_t applied_grants_number_ = 0;
  ReportEncoder encoder_;
  GrantDecoder grants_;
  PeriodicSender reports_;
  LeaderLink link_;
};

}  // namespace bulkhead

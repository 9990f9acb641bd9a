#pragma once

#include <memory>
#include <string>
#include <vector>

#include "controller/leader_term.h"
#include "coordination/feature_level_monitor.h"
#include "coordination/fresh_etcd.h"
#include "placement/fallback_issuer.h"

namespace bulkhead {

struct ControllerOptions {
  std::string name;
  std::string zone;
  std::string address;
  std::vector<std::string> placement_addresses;
  // Reconfigurations are committed as deferred batches while this many are uncommitted. It is more
  // than the primaries of one server; the simulator's zones need less.
  std::size_t backlog_queue_size = 2 * RecordWriter::kBatchSize;
  // Of one snapshot, before it is fetched by further nodes. At 24, a fetch serves 12 clones
  // (journal/clone-spreading.md). The simulator's tenants have fewer.
  std::uint64_t max_clones_per_holder = 24;
  pb::ZoneIdentity zone_identity;
};

// A zone's controller, leader or standby. It owns membership, volume configs, attachments and read
// leases; see docs/internals/controller.md.
class Controller {
 public:
  Controller(Runtime& runtime, Network& network, Etcd& etcd, ControllerOptions options);

  // Starts listening and campaigning.
  Status start();
  // Hands the leadership to the standby.
  void stop(Callback on_stopped);
  // See NoticeList. A standby drops it.
  void post_notice(const std::string& subject, std::string text) {
    if (term_ != nullptr) term_->get_notices().post_notice(subject, std::move(text));
  }

  // Whether it answers calls.
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] bool has_etcd_contact() const { return election_->has_etcd_contact(); }
  // Null on a standby.
  [[nodiscard]] const LeaderTerm* get_term() const { return term_.get(); }
  [[nodiscard]] std::uint64_t get_shed_count() const { return admin_server_.get_shed_count(); }

 private:
  void start_fallback_issuer();
  void accept(std::unique_ptr<Connection> connection);
  void handle_call(const AdminCallPointer& call);
  void start_term();
  void end_term();

  Runtime& runtime_;
  Network& network_;
  FreshEtcd etcd_;
  const ControllerOptions options_;
  AdminServer admin_server_;
  NodeListener node_listener_;
  std::unique_ptr<LeaderElection> election_;
  std::optional<FeatureLevelMonitor> feature_level_monitor_;
  std::optional<FallbackIssuer> fallback_issuer_;
  // A standby has a follower, and a leader a term.
  std::unique_ptr<VolumeFollower> follower_;
  std::unique_ptr<LeaderTerm> term_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace bulkhead

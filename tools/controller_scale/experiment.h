#pragma once

#include <nlohmann/json.hpp>

#include "protocol/admin.pb.h"
#include "protocol/rpc_client.h"
#include "tools/controller_scale/fleet.h"

namespace bulkhead {

struct ExperimentOptions {
  std::filesystem::path program;
  std::filesystem::path directory;
  std::int64_t server_count = 6000;
  std::int64_t volume_count = 1'400'000;
  std::int64_t segment_count = 1;  // Of every kSegmentedVolumeInterval-th volume.
  std::int64_t create_count = 40'000;
  std::int64_t failover_count = 40'000;
  std::int64_t start_rate = 500;  // Servers per second.
  std::size_t thread_count = 8;
  std::vector<std::string> stages = {
      "create", "idle", "failover", "takeover", "placement_takeover", "link_cut"};
};

// Measures the control plane of a running local cluster whose own servers are stopped.
class Experiment {
 public:
  Experiment(ExperimentOptions options, const Supervisor& cluster, Fleet& fleet,
             BorrowedIdentity api);

  // Prints each stage's result as a line of JSON.
  Status run();
  static std::vector<std::string> list_stage_names();

 private:
  using Json = nlohmann::ordered_json;

  using Stage = std::pair<std::string, Result<Json> (Experiment::*)()>;

  static const std::vector<Stage>& get_optional_stages();
  // The fleet's counters, less `first_counts`.
  [[nodiscard]] Json read_counts(const Json& first_counts = Json::object()) const;
  Status run_stage(const Stage& stage);
  Result<Json> seed_volumes();
  Result<Json> start_controllers();
  Result<Json> connect_servers();
  Result<Json> start_placement();
  Result<Json> wait_for_standbys();
  Result<Json> create_volumes();
  Result<Json> measure_load();
  Result<Json> cut_links();
  Result<Json> fail_servers();
  Result<Json> lose_domain() { return measure_domain_loss({}); }
  Result<Json> lose_domain_and_leaders();
  Result<Json> restart_servers();
  Result<Json> kill_leader();
  Result<Json> kill_placement_leader();

  Result<pb::ControllerReply> call_leader(const pb::ControllerRequest& request);
  // `victims` lose their power together with the domain.
  Result<Json> measure_domain_loss(const ProcessList& victims);
  // Real servers notice at different times within `duration`, and do not share threads.
  void spread_link_fault(const LinkFault& fault, Duration duration);
  // For each phase, when half, 90% and all of the pairs had reached it since `start`.
  Json take_phase_times(Time start);
  Result<const ProcessSpec*> find_controller_leader();
  Result<const ProcessSpec*> find_placement_leader();
  void start_servers();
  Status wait_until_connected();
  Status wait_until_healthy();
  Status start_process(const ProcessSpec& process);
  // Kills `leader`, times the return of all servers' sessions, and starts the other role's standby.
  Result<Json> measure_takeover(const ProcessSpec& leader,
                                const std::atomic<std::int64_t>& started_session_count,
                                const std::atomic<std::int64_t>& session_count);
  template <typename Request, typename Reply>
  Result<const ProcessSpec*> find_leader(Role role, const Request& request);
  [[nodiscard]] double get_seconds_since(Time start) const;

  const ExperimentOptions options_;
  const Supervisor& cluster_;
  Fleet& fleet_;
  FleetCounters& counters_;
  BorrowedIdentity api_;
  RpcClient<pb::ControllerRequest, pb::ControllerReply> client_;
  // Null, unless the fleet lacks descriptors. The standbys of the controller and of placement then
  // run in turn.
  const ProcessSpec* stopped_standby_ = nullptr;
  std::int64_t created_count_ = 0;
  std::size_t next_domain_index_ = 0;
  std::size_t next_victim_index_ = 0;
};

}  // namespace bulkhead

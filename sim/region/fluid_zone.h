#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <random>
#include <vector>

#include "placement/scheduler.h"
#include "protocol/grant_decoder.h"
#include "protocol/report_encoder.h"
#include "recovery/usable_rate.h"
#include "sim/region/traffic_meter.h"

namespace bulkhead::region {

struct ZoneOptions {
  std::size_t server_count = 12;
  std::size_t servers_per_rack = 1;
  std::size_t domain_count = 0;  // The racks go to the domains in turn.
  std::uint64_t server_capacity = 64 * kGiB;
  std::uint64_t server_bandwidth = 1'250'000'000;
  std::uint64_t seed = 1;
  std::size_t nodes_per_server = 1;  // `server_count` and the two figures above are then of nodes.
  // Whether the servers say that a relay may serve their writers. None ever does in this model.
  bool is_relay_possible = false;
  // Feature level 4: members hold only their data instead of their size, and standbys are streamed.
  bool is_thin = false;
  bool has_snapshots = false;  // A nearly full server then reports low space.
  // The controller commits this many failovers and cutovers a second, in turn. 0 is no limit.
  double commits_per_second = 0;
  // Unless 0, the median over the servers of the wire rate that their hardware can copy at. The
  // rates are log-normal with this sigma.
  double hardware_rate = 0;
  double hardware_sigma = 0;
  // A copy sends nothing while it connects and compares chunks.
  Duration copy_setup_time = std::chrono::milliseconds(3);
  placement::Policy policy;
  placement::Settings settings;
};

// A volume of the default layout, or one segment.
struct FluidVolume {
  std::uint64_t size_bytes = 0;
  std::uint32_t tenant = 0;
  double writes_per_second = 0;
  std::uint64_t stored_bytes = size_bytes;
  pb::PlacementRules rules;
  bool is_clone = false;
  std::uint64_t pinned_bytes = 0;  // By snapshots. A new member has them from its cutover on.

  std::array<std::size_t, 2> members{};  // The primary, then the mirror.
  Epoch epoch = Epoch(1);
  std::optional<Time> degraded_at;
  std::optional<Time> writer_at;  // When the first write after degraded_at arrives.
  bool is_unavailable = false;    // Both members are down.
  bool was_unavailable = false;
  double tail_bytes = 0;  // Written to the primary alone. A rejoin sends them.
  std::uint32_t cutover_count = 0;
  std::optional<Duration> longest_stall;  // Of those that have ended.
  // Of the last degradation that has ended.
  Duration last_stall{};
  Time recovered_at;
};

// A zone of servers that move data as a fluid at their granted rates, under the production
// Scheduler. It models what placement can affect: reports, grants, latencies, space, and the race
// between rejoin and copy. It does not model disks or tenant traffic, and of the controller only
// its rate of commits.
class FluidZone {
 public:
  static constexpr Duration kDetectionTime = std::chrono::seconds(1);
  static constexpr double kMeanWriteBytes = 13 * kKiB;  // As in bulkhead-load.
  // The data in a copy's wire bytes.
  static constexpr double kWireEfficiency = 0.95;

  struct Copy {
    std::size_t target = 0;
    std::size_t replaced = 0;
    pb::CopyGrant::Purpose purpose = pb::CopyGrant::REMIRROR;
    pb::CopyReport::State state = pb::CopyReport::COPYING;
    bool has_begun = false;
    bool may_overcommit = false;
    std::uint64_t granted_rate = 0;
    // A standby that has caught up once. The streams of a server share their grants.
    bool is_streaming = false;
    bool is_caught_up = false;
    double stream_rate = 0;
    double wire_rate = 0;
    UsableRateEstimator usable_rate;
    Time updated_at;
    std::uint64_t event_id = 0;  // Only the latest event of a copy is valid.
  };
  struct Candidate {
    double missing_bytes = 0;  // Never copied, or written since.
    double stored_bytes = 0;
    // The part of missing_bytes that is whole chunks, and so does not grow when the copy resumes.
    double missing_chunk_bytes = 0;
    bool is_standby = false;
    bool is_reserved = true;  // It counts in its server's provisioned_bytes.
    std::optional<Time> abandoned_at;
  };
  struct Server {
    bool is_up = true;
    bool is_link_up = true;  // The link to other servers; placement stays reachable.
    bool is_slow = false;
    // Its outbound copies share this, and no inbound copy exceeds it.
    double hardware_rate = HUGE_VAL;
    double outbound_use = 1;  // The part of its granted rates that this permits.
    double wire_bytes = 0;
    std::optional<Time> restarted_at;
    std::uint64_t provisioned_bytes = 0;  // Of members and reserved candidates.
    std::uint64_t stored_bytes = 0;       // Likewise, once the candidates are complete.
    absl::btree_set<PairId> pair_ids;
    absl::btree_set<PairId> degraded_volume_ids;
    std::map<PairId, Copy> copies;
    std::map<PairId, Candidate> candidates;
    // Former members: since when each has missed the volume's writes. The model never evicts one.
    std::map<PairId, Time> cached_copies;

    placement::NodeIndex index = 0;
    pb::NodeReport report;  // Without the encoder's lists.
    ReportEncoder encoder{/*stream_id=*/1};
    GrantDecoder grants;
    std::vector<PairId> marked_inventory_ids;
    bool are_peers_outdated = false;
    bool is_inventory_outdated = true;
    bool is_report_scheduled = false;
    std::deque<Time> report_times;
    Time inventory_at;
    Time rejoins_end_at;
    std::optional<Time> confirmed_report_at;
    Time grants_expire_at;
    int granted_count = 0;
  };

  explicit FluidZone(ZoneOptions options);

  // `capacity` defaults to ZoneOptions::server_capacity.
  void add_server(std::optional<std::uint64_t> capacity = {});
  // As if the server had restarted with this label. An empty `domain` removes it.
  void set_domain(std::size_t server, const std::string& domain);
  Result<PairId> create_volume(const FluidVolume& volume);
  void set_server_up(std::size_t server, bool is_up);
  // As if it were down, but without a restart.
  void set_server_reachable(std::size_t server, bool is_reachable);
  void set_link_up(std::size_t server, bool is_up);
  // Its peers report a slow server, and it reports all of them.
  void set_server_slow(std::size_t server, bool is_slow);
  void set_hardware_rate(std::size_t server, double rate) { servers_[server].hardware_rate = rate; }
  void set_settings(const placement::Settings& settings);
  // A new leader, with no state, takes over at once. The old one's grants run until they expire.
  void replace_leader();
  // While placement is down, reports are lost and grants expire. It returns as a new leader.
  void set_placement_up(bool is_up);
  // It commits nothing for this long. Needs ZoneOptions::commits_per_second.
  void pause_controller(Duration duration) { commits_end_at_ = now_ + duration; }
  void set_stored_bytes(PairId id, std::uint64_t stored_bytes);
  // While set, a new copy is complete at once. A new zone otherwise takes an hour to settle.
  void set_copies_instant(bool is_instant) { are_copies_instant_ = is_instant; }
  // Fills every planned standby at once, whether or not it has a grant.
  void complete_standbys();
  void clear_cached_copies(std::size_t server) { servers_[server].cached_copies.clear(); }

  void run_for(Duration duration);
  // Returns whether `condition` held before `timeout` passed.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  [[nodiscard]] Time get_time() const { return now_; }
  [[nodiscard]] const placement::Scheduler& get_scheduler() const { return *scheduler_; }
  [[nodiscard]] const std::deque<Server>& get_servers() const { return servers_; }
  [[nodiscard]] const pb::NodeDescription& get_description(std::size_t server) const {
    return descriptions_[server];
  }
  [[nodiscard]] const std::vector<FluidVolume>& get_volumes() const { return volumes_; }
  [[nodiscard]] const FluidVolume& get_volume(PairId id) const { return volumes_[id - 1]; }
  [[nodiscard]] VolumeId get_owner_id(PairId id) const {
    return placement::PairRules::decode("", get_volume(id).rules).get_volume_id(id);
  }
  [[nodiscard]] const ZoneOptions& get_options() const { return options_; }
  [[nodiscard]] const TrafficMeter& get_meter() const { return meter_; }  // Of copies.
  [[nodiscard]] const TrafficMeter& get_rejoin_meter() const { return rejoin_meter_; }
  [[nodiscard]] std::size_t get_degraded_count() const { return degraded_count_; }
  // Volume-seconds with one live copy.
  [[nodiscard]] double get_exposure_seconds() const { return exposure_seconds_; }
  // The processor time that the scheduler has taken.
  [[nodiscard]] Duration get_scheduler_time() const { return scheduler_time_; }
  [[nodiscard]] Duration get_longest_scheduler_call() const { return longest_scheduler_call_; }
  // The volume's longest write stall, counting one that has not ended.
  [[nodiscard]] std::optional<Duration> get_longest_stall(const FluidVolume& volume) const;
  [[nodiscard]] static std::string get_server_name(std::size_t server);

 private:
  struct Event {
    Time time;
    std::uint64_t id;
    std::function<void()> action;
    bool operator>(const Event& other) const {
      return std::tie(time, id) > std::tie(other.time, other.id);
    }
  };

  // fluid_zone.cc: the event loop, faults and pairs.
  std::uint64_t schedule_event(Duration delay, std::function<void()> action);
  void advance_clock(Time time);
  static Duration read_processor_time();
  void run_scheduler(Time time);
  void handle_fault(std::size_t server, Duration detection_time);
  void update_pair(PairId id);
  void send_log_tail(const FluidVolume& volume);
  void end_degradation(PairId id);
  // Queues one record at the controller, and returns the time until it is committed.
  Duration queue_commit();
  void report_pair(std::size_t server, PairId id);
  void mark_changed(std::size_t server);
  void mark_inventory_changed(std::size_t server);
  [[nodiscard]] bool are_connected(std::size_t first, std::size_t second) const;

  // fluid_reports.cc
  void report_periodically(std::size_t server);
  void request_report(std::size_t server);
  void send_report(std::size_t server);
  void mark_changed_pairs(std::size_t server);
  void describe_pair(std::size_t server, PairId id, ReportEncoder::Section section,
                     PairEntries& entries);
  void describe_replica(std::size_t server, PairId id, pb::ReplicaReport& report) const;
  void describe_degradation(std::size_t server, PairId id, pb::ReplicaReport& report) const;
  void describe_peers(std::size_t server);
  void send_grants(std::size_t server);
  void receive_grants(std::size_t server, const pb::Grants& grants, Time report_at);

  // fluid_copies.cc
  void apply_grants(std::size_t server, const pb::Grants& grants, Time expires_at);
  void begin_copy(std::size_t source, PairId id);
  void fail_copy(std::size_t source, PairId id);
  // Accounts for the time since the last update, then sets the rate and the next event.
  void update_copy(std::size_t source, PairId id);
  void progress_copy(std::size_t source, PairId id, Copy& copy);
  void share_hardware(std::size_t source);
  void share_stream_grants(std::size_t source);
  void evict_standbys(std::size_t server);
  void end_copy(std::size_t source, PairId id);
  void commit_cutover(std::size_t source, PairId id);
  // Returns false if the server lacks the space.
  bool prepare_candidate(std::size_t server, PairId id, bool is_standby,
                         bool may_overcommit = false);
  // Adds the volume to the server's provisioned and stored bytes, or takes it off them.
  void charge_space(std::size_t server, PairId id);
  void refund_space(std::size_t server, PairId id);
  [[nodiscard]] std::uint64_t get_thin_room(std::size_t server) const;
  void remove_candidate(std::size_t server, PairId id);
  void schedule_copy_event(std::size_t source, PairId id, Duration delay,
                           void (FluidZone::*handler)(std::size_t, PairId));
  [[nodiscard]] bool is_grant_void(std::size_t source, PairId id, const Copy& copy) const;
  // Counts the writes up to `time`, from 1.
  [[nodiscard]] std::uint64_t get_sequence(PairId id, Time time) const;
  [[nodiscard]] double count_writes_after_watermark(PairId id, const Candidate& candidate) const;
  [[nodiscard]] double get_dirty_rate(PairId id) const;

  ZoneOptions options_;
  std::mt19937_64 random_;
  Time now_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::uint64_t last_event_id_ = 0;
  std::unique_ptr<placement::Scheduler> scheduler_;
  bool is_placement_up_ = true;
  bool are_copies_instant_ = false;
  Time scheduler_due_at_;
  Time commits_end_at_;
  Duration scheduler_time_{};
  Duration longest_scheduler_call_{};

  std::deque<Server> servers_;
  std::vector<pb::NodeDescription> descriptions_;
  std::vector<FluidVolume> volumes_;
  TrafficMeter meter_;
  TrafficMeter rejoin_meter_;
  std::size_t degraded_count_ = 0;
  std::size_t unavailable_count_ = 0;  // They are degraded too.
  double exposure_seconds_ = 0;
};

// One way, between any two processes.
inline constexpr Duration kMessageLatency = std::chrono::microseconds(500);

}  // namespace bulkhead::region

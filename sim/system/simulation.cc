#include "sim/system/simulation.h"

#include <algorithm>

#include "sim/system/budget_checker.h"
#include "sim/system/convergence.h"
#include "sim/system/fault_injector.h"
#include "sim/system/gray_failure.h"
#include "sim/system/group_snapshotter.h"
#include "sim/system/last_pass_race.h"
#include "sim/system/lost_block_checker.h"
#include "sim/system/primary_checker.h"
#include "sim/system/report_checker.h"
#include "sim/system/restored_member.h"
#include "sim/system/space_checker.h"
#include "sim/system/standby_checker.h"
#include "sim/system/standby_promotion.h"
#include "sim/system/tracer.h"
#include "sim/system/turn_checker.h"
#include "sim/system/zone_filler.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRecoveryTimeout = 10min;
constexpr double kGrayFailureProbability = 0.2;
constexpr double kLastPassRaceProbability = 0.5;
constexpr Duration kGrayFailureTimeout = 2min;
// Long enough for the servers to delete what they take for obsolete.
constexpr Duration kCleanupTime = 30s;
// Until placement has the reports of all servers of a new zone.
constexpr Duration kRegistrationTime = 3s;
// Far above any run that makes progress.
constexpr std::uint64_t kMaxEventCount = 20'000'000;

template <typename Value>
Value draw_choice(Random& random, std::initializer_list<Value> choices) {
  return random.draw_element(choices);
}

struct Scale {
  const char* name;
  std::uint64_t weight;  // Low where a run is expensive.
  std::uint64_t server_capacity;
  std::uint64_t max_created_size;
  std::uint64_t max_volume_size;
  std::uint64_t initial_write_count = 0;
  std::uint64_t segment_size = 0;
  std::size_t shard_count = 1;
  bool is_prefilled = false;
  bool is_fully_provisioned = false;
  std::uint64_t overcommit_ratio = 1;
};

constexpr std::array kScales{
    Scale{"tiny", 35, 8 * kMiB, 960 * kKiB, 1280 * kKiB},
    Scale{"small", 35, 32 * kMiB, 960 * kKiB, 1280 * kKiB},
    Scale{"full_servers", 18, 2 * kMiB, 1 * kMiB, 2560 * kKiB},
    Scale{"sparse", 6, 512 * kMiB, 32 * kMiB, 64 * kMiB},
    // More chunks than a copy lists, or marks as bad, in one message.
    Scale{"many_chunks", 2, 2 * kGiB, 192 * kMiB, 256 * kMiB, 500},
    // Offsets beyond 32 bits.
    Scale{"huge", 4, 32 * kGiB, 5 * kGiB, 6 * kGiB},
    Scale{"segments", 8, 32 * kMiB, 960 * kKiB, 1280 * kKiB, 0, 320 * kKiB},
    Scale{"full_segments", 4, 2 * kMiB, 1 * kMiB, 2560 * kKiB, 0, 512 * kKiB},
    Scale{"pools", 10, 32 * kMiB, 960 * kKiB, 1280 * kKiB, 0, 320 * kKiB, 2},
    Scale{"small_pools", 5, 2 * kMiB, 1 * kMiB, 2560 * kKiB, 0, 0, 2},
    Scale{"aged_pools", 1, 512 * kMiB, 960 * kKiB, 1280 * kKiB, 0, 512 * kKiB, 2, true},
    // Members hold credits, which are below the size only for volumes above 2 MiB.
    Scale{"thin", 6, 64 * kMiB, 6 * kMiB, 8 * kMiB},
    // Standbys are promoted on disks that lack room for their size, and the guests fill those.
    Scale{.name = "overcommitted",
          .weight = 4,
          .server_capacity = 14 * kMiB,
          .max_created_size = 6 * kMiB,
          .max_volume_size = 7 * kMiB,
          .is_fully_provisioned = true},
    Scale{"overcommitted_pools", 3, 14 * kMiB, 6 * kMiB, 7 * kMiB, 0, 0, 2, false, true},
    // The volumes' sizes exceed the zone's capacity without any failure.
    Scale{"thin_provisioned", 3, 14 * kMiB, 6 * kMiB, 7 * kMiB, 0, 0, 1, false, true, 2},
    Scale{"thin_provisioned_pools", 2, 14 * kMiB, 6 * kMiB, 7 * kMiB, 0, 0, 2, false, true, 2},
};

const Scale& draw_scale(Random& random, const SimulationOptions& options) {
  std::vector<std::uint64_t> weights;
  for (const Scale& scale : kScales) {
    const bool is_selected = options.scale_name.empty() || options.scale_name == scale.name;
    weights.push_back(is_selected ? scale.weight : 0);
  }
  return kScales[random.draw_weighted_index(weights)];
}

ZoneOptions draw_zone_options(Random& random, const Scale& scale) {
  ZoneOptions options;
  options.server_count = random.draw_between(3, 5);
  // Without any one server there are still two racks, so a replica can always be replaced.
  options.rack_count = random.draw_between(options.server_count > 3 ? 2 : 3, options.server_count);
  options.server_capacity = scale.server_capacity;
  options.shard_count = scale.shard_count;
  options.is_prefilled = scale.is_prefilled;
  options.overcommit_ratio = scale.overcommit_ratio;
  // So that each rack's volumes have room for their peers in the others.
  if (scale.is_prefilled) options.rack_count = options.server_count;
  options.is_nearly_full =
      scale.server_capacity < scale.max_volume_size || scale.is_fully_provisioned;
  options.server_bytes_per_second = draw_choice<std::uint64_t>(random, {8 * kMiB, 64 * kMiB});
  const double budget_fraction = draw_choice(random, {0.03, 0.2, 0.2});
  options.budget_bytes_per_second = static_cast<std::uint64_t>(
      budget_fraction *
      static_cast<double>(options.server_count * options.server_bytes_per_second));
  // The smaller servers also pause their connections often.
  if (options.server_capacity <= 8 * kMiB) options.pending_write_limit = 256 * kKiB;
  options.scrub.interval = draw_choice<Duration>(random, {5s, 24h});
  if (random.draw_chance(0.5)) {
    // Copies start sooner and more often than in production, so that more of them race.
    options.policy.isolated_hold_down = 200ms;
    options.policy.correlated_hold_down = 1s;
    options.policy.long_hold_down = 1s;
    options.policy.reconnect_timeout = {};
  }
  // Streams then overflow often.
  if (random.draw_chance(0.3)) options.stream_memory_limit = kChunkSize;
  if (random.draw_chance(0.3)) options.policy.rebalance_delay = 1s;
  if (random.draw_chance(0.3)) options.backlog_queue_size = 0;
  options.trusts_lease_clock = random.draw_chance(0.15);
  options.domain_count = draw_choice<std::size_t>(random, {0, 2, 3});
  return options;
}

IoProfile draw_io_profile(Random& random, const Scale& scale) {
  return {.queue_depth = draw_choice<std::size_t>(random, {1, 4, 16}),
          .max_think_time = draw_choice<Duration>(random, {60ms, 200ms, 200ms, 600ms}),
          .write_probability = draw_choice(random, {0.1, 0.5, 0.5, 0.9}),
          .large_io_probability =
              scale.is_fully_provisioned ? 0.2 : draw_choice(random, {0.0, 0.02, 0.1}),
          .partial_block_probability = draw_choice(random, {0.0, 0.3}),
          .zeros_probability = draw_choice(random, {0.0, 0.05, 0.2}),
          .hot_block_count = draw_choice<std::uint64_t>(random, {1, 4, 32}),
          .initial_write_count = scale.initial_write_count};
}

TenantProfile draw_tenant_profile(Random& random, const Scale& scale) {
  const auto draw_weight = [&] { return draw_choice<std::uint64_t>(random, {0, 0, 1, 4}); };
  return {
      .min_created_size = scale.is_fully_provisioned ? scale.max_created_size * 2 / 3 : kBlockSize,
      .max_created_size = scale.max_created_size,
      .max_size = scale.max_volume_size,
      .segment_size = scale.segment_size,
      .max_action_interval = draw_choice<Duration>(random, {2s, 8s}),
      .detach_weight = draw_weight(),
      .force_detach_weight = draw_weight(),
      .reopen_weight = draw_weight(),
      .resize_weight = draw_weight(),
      .delete_weight = draw_weight() / 2,
      .second_attach_weight = draw_weight() / 2,
      .late_evacuation_weight = draw_weight() / 2,
      .client_exit_weight = draw_weight(),
      .migration_weight = draw_weight(),
      // On smaller servers, snapshots could rightly make a write wait for space for good.
      .snapshot_probability =
          scale.server_capacity >= 32 * kMiB ? draw_choice(random, {0.0, 0.5}) : 0,
      .clone_probability = scale.server_capacity >= 8 * scale.max_volume_size ? 0.4 : 0};
}

class Simulation {
 public:
  Simulation(std::uint64_t seed, const SimulationOptions& options)
      : world_(seed),
        random_(world_.get_random()),
        scale_(draw_scale(random_, options)),
        gray_disk_latency_(std::chrono::milliseconds(options.gray_disk_milliseconds)),
        verdict_(options.only_check),
        zone_(world_, verdict_, draw_zone_options(random_, scale_)),
        tracer_(world_, zone_, options.log_level),
        durability_(world_, verdict_, zone_),
        budget_(world_, verdict_, zone_),
        primaries_(verdict_, zone_),
        space_(verdict_, zone_),
        workload_{world_,
                  verdict_,
                  zone_,
                  durability_,
                  draw_io_profile(random_, scale_),
                  draw_tenant_profile(random_, scale_)},
        faults_(workload_, options.fault_kinds),
        script_(options.is_scripted ? options.fault_kinds : std::vector<std::string>()) {}

  SimulationResult run() {
    start();
    run_faults();
    check_recovery();
    std::optional<Violation> violation = check_lost_blocks();
    if (!violation) violation = check_third_copy();
    return {std::move(violation), world_.get_digest(), collect_statistics()};
  }

 private:
  void start() {
    spdlog::debug("SCALE {}", scale_.name);
    world_.get_fabric().get_options().latency.maximum =
        draw_choice<Duration>(random_, {200us, 5ms});
    const auto flush_time = draw_choice<Duration>(random_, {500us, 10ms});
    for (const auto& server : zone_.get_servers()) {
      server->get_medium().get_options().flush_latency.maximum = flush_time;
      server->get_medium().get_options().latency.maximum = flush_time / 2;
    }
    start_turn_checks(world_, verdict_, zone_);
    zone_.start();
    if (scale_.is_prefilled) fill_zone();
    if (scale_.overcommit_ratio > 1) faults_.get_operator().keep_overcommit_ratio();
    for (const char* name : {"agent-0", "agent-1"}) {
      workload_.agents.push_back(std::make_shared<Agent>(world_, name));
    }
    const std::uint64_t tenant_count =
        scale_.is_fully_provisioned
            ? zone_.get_options().server_count * (1 + scale_.overcommit_ratio) / 2
            : random_.draw_between(1, 4);
    TenantProfile& profile = workload_.tenant_profile;
    profile.has_groups =
        tenant_count > 1 && profile.snapshot_probability > 0 && random_.draw_chance(0.6);
    if (profile.has_groups) groups_.emplace(workload_, tenants_);
    for (std::uint64_t count = tenant_count; count > 0; --count) {
      tenants_.push_back(std::make_unique<Tenant>(workload_, fmt::format("tenant-{}", count)));
    }
  }

  void fill_zone() {
    wait_until_clear([this]() -> std::optional<Violation> {
      if (world_.get_time() >= kRegistrationTime && !filler_) filler_.emplace(workload_);
      if (filler_ && filler_->is_complete()) return std::nullopt;
      return Violation{"stuck_tenant", "the zone is not filled"};
    });
  }

  void run_faults() {
    // The first standbys take two sweeps of placement.
    run_for(random_.draw_duration(1s, scale_.is_fully_provisioned ? 14s : 6s));
    if (script_.empty()) faults_.start();
    if (script_.empty() && scale_.is_fully_provisioned && random_.draw_chance(0.5))
      fill_disks_during_outage();
    for (const std::string& kind_name : script_) {
      faults_.inject_named_fault(kind_name);
      run_for(random_.draw_duration(2s, 6s));
    }
    for (int index = 0; index < 2; ++index) {
      run_for(random_.draw_duration(5s, 15s));
      ServerHost& server = *random_.draw_element(zone_.get_servers());
      if (!server.is_damaged()) durability_.audit_server(server);
      check_standbys();
    }
    faults_.stop();
  }

  // The promoted standbys need more than the survivors have, and those crash while they are full.
  void fill_disks_during_outage() {
    faults_.inject_named_fault("domain_power_loss");
    run_for(random_.draw_duration(1s, 3s));
    for (const auto& tenant : tenants_) tenant->write_every_chunk();
    run_for(random_.draw_duration(1s, 5s));
    faults_.inject_named_fault("pair_crash");
  }

  void check_recovery() {
    for (const auto& tenant : tenants_) tenant->begin_drain();
    if (groups_) groups_->begin_drain();
    // The audits of the members imply that of the last copies, unless they are off.
    if (verdict_.is_only_check("deleted_last_copy")) {
      run_for(kCleanupTime);
      return durability_.audit_last_copies();
    }
    if (!wait_for_recovery()) return;
    if ((gray_disk_latency_ > 0ms || random_.draw_chance(kGrayFailureProbability)) &&
        GrayFailure::is_tolerable(workload_, faults_.get_damager())) {
      run_gray_failure();
      if (!wait_for_recovery()) return;
    }
    if (run_restored_member() && !wait_for_recovery()) return;
    if (run_standby_promotion() && !wait_for_recovery()) return;
    if (run_last_pass_race() && !wait_for_recovery()) return;
    // The audits read all snapshots from the stores at once, past the servers' limits on reads.
    verdict_.suspend_checks({"long_turn"});
    for (const auto& tenant : tenants_) {
      tenant->get_snapshots().audit_copies();
      // The only holder of a block may still be starting.
      const auto audit_until_readable = [&] {
        std::optional<Violation> violation = tenant->get_snapshots().find_lost_block();
        if (violation) tenant->get_snapshots().audit_copies();
        return violation;
      };
      if (!wait_until_clear(audit_until_readable)) return;
    }
    verdict_.resume_checks({"long_turn"});
    read_all_volumes();
    wait_until_clear([this] { return find_health_mismatch(); });
    check_discards();
    wait_until_clear([this] { return find_marked_block(zone_); });
    for (const auto& server : zone_.get_servers()) {
      if (!server->is_damaged()) durability_.audit_server(*server);
    }
    check_standbys();
  }

  void check_standbys() { standby_chunk_count_ += check_standby_prefixes(world_, verdict_, zone_); }

  // Returns the run's violation. A lost block takes the place of one that is only its symptom.
  std::optional<Violation> check_lost_blocks() {
    static const std::set<std::string> kSymptoms{"io_error", "leaked_space", "lost_block",
                                                 "stuck_tenant", "unhealthy_volume"};
    const std::optional<Violation>& violation = verdict_.get_violation();
    if (!verdict_.is_checked("lost_block") || !(violation ? kSymptoms.contains(violation->check)
                                                          : find_marked_block(zone_).has_value())) {
      return violation;
    }
    std::optional<Violation> lost_block = find_lost_block(world_, zone_, durability_);
    if (!lost_block) return violation;
    if (violation)
      lost_block->details += fmt::format("; {}: {}", violation->check, violation->details);
    return lost_block;
  }

  bool wait_for_recovery() {
    return wait_until_clear([this] { return find_waiting_tenant(); }) &&
           wait_until_clear([this] { return find_unconverged_state(zone_, durability_); }) &&
           wait_until_clear([this] { return find_outdated_report(zone_); }) &&
           wait_until_clear([this] { return find_outdated_standby(zone_); }) &&
           std::ranges::all_of(tenants_, [this](const auto& tenant) {
             return wait_until_clear([&] { return tenant->get_snapshots().find_missing_copy(); });
           });
  }

  std::vector<Guest*> list_drained_guests() {
    std::vector<Guest*> guests;
    for (const auto& tenant : tenants_) {
      if (tenant->is_drained()) guests.push_back(&tenant->get_guest());
    }
    return guests;
  }

  // Returns whether it has injected a fault.
  bool run_restored_member() {
    RestoredMember member(zone_, faults_.get_damager().get_victim());
    if (!GrayFailure::is_tolerable(workload_, faults_.get_damager()) || !member.choose_peer())
      return false;
    const std::vector<Guest*> guests = list_drained_guests();
    const auto run_guests = [&](Duration duration) {
      for (Guest* guest : guests) guest->set_active(true);
      run_for(duration);
      for (Guest* guest : guests) guest->set_active(false);
      run_for(2s);
    };
    faults_.get_operator().set_witness_timeout(1s);
    run_guests(2s);
    // The image then names no writer, so the next one's reads would not wait for a copy.
    for (Guest* guest : guests) guest->replace_client();
    if (!wait_for_recovery()) return true;
    run_for(1s);
    member.take_image();
    run_guests(2s);
    member.power_off_members();
    run_for(random_.draw_duration(0s, 3s));
    member.restart_victim(/*evicts_standbys=*/random_.draw_chance(0.3));
    for (const auto& restart_agent : workload_.agent_restarters) restart_agent();
    run_guests(10s);
    zone_.start();
    return true;
  }

  // Returns whether it has injected a fault.
  bool run_standby_promotion() {
    StandbyPromotion promotion(zone_);
    if (!GrayFailure::is_tolerable(workload_, faults_.get_damager()) || !promotion.kill_members()) {
      return false;
    }
    // After 15 s, the standby has become a cached copy.
    run_for(random_.draw_duration(0s, 20s));
    const auto crash_holder = [&] {
      if (!random_.draw_chance(0.3)) return;
      promotion.get_holder().power_off();
      promotion.get_holder().start();
    };
    crash_holder();
    if (random_.draw_chance(0.3) &&
        world_.run_until([&] { return promotion.get_holder().are_all_shards_open(); }, 10s)) {
      if (const auto violation = promotion.request_eviction()) verdict_.report(*violation);
    }
    if (random_.draw_chance(0.3)) lose_etcd_during_promotion(promotion);
    if (wait_until_clear([&] { return promotion.promote_standby(); })) crash_holder();
    standby_promotion_count_ += promotion.is_committed() ? 1 : 0;
    run_for(random_.draw_duration(0s, 5s));
    zone_.start();
    return true;
  }

  // Returns whether it has begun a race.
  bool run_last_pass_race() {
    if (zone_.get_options().is_nearly_full || scale_.is_prefilled ||
        faults_.get_damager().has_damaged_share() ||
        std::ranges::any_of(zone_.get_servers(), &ServerHost::is_damaged) ||
        (scale_.max_created_size <= kMaxIoSize && !random_.draw_chance(kLastPassRaceProbability))) {
      return false;
    }
    LastPassRace race(workload_, [this](absl::FunctionRef<bool()> condition, Duration timeout) {
      return world_.run_until([&] { return is_over() || condition(); }, timeout) && !is_over();
    });
    // A standby that the faults have cost returns only with a sweep of placement.
    for (int attempt = 0; !race.choose_volume(list_drained_guests()); ++attempt) {
      if (attempt == 5 || is_over()) return false;
      run_for(3s);
    }
    // Few runs have a volume that is large enough for a long trim.
    for (int count = race.allows_long_trim() ? 6 : 1; count > 0 && !is_over(); --count) {
      race.run_race();
      run_for(1s);  // The check sees only what is durable.
      check_standbys();
    }
    return true;
  }

  // The holder hears of its promotion only from the rebuilt record.
  void lose_etcd_during_promotion(StandbyPromotion& promotion) {
    promotion.promote_standby();
    promotion.get_holder().power_off();
    run_for(5s);
    if (promotion.is_committed() && faults_.get_restorer().take_backup() &&
        faults_.get_restorer().restore_backup()) {
      zone_.start();
    }
    promotion.get_holder().start();
  }

  void run_gray_failure() {
    GrayFailure failure(workload_, list_drained_guests(), gray_disk_latency_);
    run_for(random_.draw_duration(2s, 10s));
    failure.fail_server();
    wait_until_clear([&] { return failure.find_stall(); }, kGrayFailureTimeout);
  }

  // It comes last, so that no discard ends a wait or frees space that the other checks would find.
  void check_discards() {
    const auto discard_copies = [this]() -> std::optional<Violation> {
      const std::size_t copy_count = faults_.get_operator().discard_kept_copies();
      if (copy_count == 0) return std::nullopt;
      return Violation{"stuck_operator", fmt::format("{} copies outlast a discard", copy_count)};
    };
    if (is_over() || !discard_copies() || !wait_until_clear(discard_copies) ||
        !wait_until_clear([this] { return find_unconverged_state(zone_, durability_); })) {
      return;
    }
    read_all_volumes();
  }

  // Both members lose a block that a standby or a cached copy has. Nothing guarantees such a copy
  // while faults go on, nor to the clones that share the block.
  std::optional<Violation> check_third_copy() {
    if (!verdict_.is_checked("lost_block") || workload_.counters.clone_count > 0 ||
        zone_.get_options().is_nearly_full || scale_.is_prefilled) {
      return std::nullopt;
    }
    const auto copy = faults_.get_damager().damage_block_with_third_copy(durability_);
    if (!copy) return std::nullopt;
    // Placement may evict such a copy at any time. That excuses a loss only if a repair could not
    // have found the copy by then.
    const auto is_evicted = [this, copy = *copy] {
      const Shard* shard = zone_.get_server(copy.node_id).find_shard(copy.node_id);
      if (shard == nullptr) return false;
      const Replica* replica = shard->get_node()->get_replicas().find_replica(copy.pair_id);
      return replica == nullptr || replica->get_instance() != copy.instance;
    };
    const auto was_evicted_early = std::make_shared<std::optional<bool>>();
    world_.schedule(std::chrono::seconds(10), [=] { *was_evicted_early = is_evicted(); });
    read_all_volumes();
    wait_until_clear([this] { return find_marked_block(zone_); });
    std::optional<Violation> violation = check_lost_blocks();
    const bool is_excused =
        violation && violation->check == "lost_block" && was_evicted_early->value_or(is_evicted());
    return is_excused ? std::nullopt : violation;
  }

  void read_all_volumes() {
    for (const auto& tenant : tenants_) {
      if (tenant->is_drained()) tenant->get_guest().read_whole_volume();
    }
    wait_until_clear([this] { return find_waiting_tenant(); });
  }

  [[nodiscard]] std::optional<Violation> find_waiting_tenant() const {
    for (const auto& tenant : tenants_) {
      if (!tenant->is_drained()) return Violation{"stuck_tenant", tenant->describe_state()};
    }
    if (!faults_.is_stopped()) return Violation{"stuck_operator", "placement does not answer"};
    return std::nullopt;
  }

  std::optional<Violation> find_health_mismatch() {
    pb::ControllerRequest request;
    request.set_is_operator(true);
    request.mutable_list_nodes();
    zone_.get_controller_client().call(request, 5s, [this](const auto& reply) {
      if (reply.ok()) healthy_count_ = reply->zone_status().healthy_count();
    });
    const std::uint64_t volume_count = tenants_.size() + (filler_ ? filler_->get_live_count() : 0);
    if (healthy_count_ == volume_count) return std::nullopt;
    return Violation{"unhealthy_volume", fmt::format("the controller reports {} of {} as healthy",
                                                     healthy_count_, volume_count)};
  }

  [[nodiscard]] bool is_over() const {
    return verdict_.get_violation() || world_.get_event_count() > kMaxEventCount;
  }

  void run_for(Duration duration) {
    const auto check_space = [this] {
      space_.check_servers(world_.get_time());
      return is_over();
    };
    std::ignore = world_.run_until(check_space, duration);
    if (is_over()) verdict_.report("livelock", "too many events");
  }

  // Reports what `find_violation` still returns after `timeout`.
  bool wait_until_clear(absl::FunctionRef<std::optional<Violation>()> find_violation,
                        Duration timeout = kRecoveryTimeout) {
    const Duration deadline = world_.get_time() + timeout;
    for (; !is_over(); run_for(kPollInterval)) {
      const std::optional<Violation> violation = find_violation();
      if (!violation) return true;
      if (world_.get_time() < deadline) continue;
      log_recovery_status();
      verdict_.report(*violation);
      break;
    }
    return false;
  }

  void log_recovery_status() {
    pb::PlacementRequest request;
    request.mutable_get_recovery_status()->set_entry_limit(100);
    zone_.get_placement_client().call(request, 1s, [](const auto& reply) {
      if (reply.ok()) spdlog::debug("RECOVERY {}", reply->recovery_status().ShortDebugString());
    });
    run_for(1s);
  }

  [[nodiscard]] Statistics collect_statistics() {
    Statistics statistics{
        .event_count = world_.get_event_count(),
        .simulated_milliseconds = static_cast<std::uint64_t>(to_milliseconds(world_.get_time())),
        .fault_count = faults_.get_fault_count(),
        .read_count = workload_.counters.read_count,
        .write_count = workload_.counters.write_count,
        .revert_count = workload_.counters.revert_count,
        .clone_count = workload_.counters.clone_count,
        .group_count = workload_.counters.group_count,
        .group_revert_count = workload_.counters.group_revert_count,
        .overcommitted_run_count = space_.has_seen_overcommitment() ? 1U : 0U,
        .full_disk_run_count = space_.has_seen_full_disk() ? 1U : 0U,
        .standby_chunk_count = standby_chunk_count_,
        .standby_promotion_count = standby_promotion_count_,
        .audit_count = durability_.get_audit_count(),
        .restore_count = zone_.get_etcd().get_erase_count()};
    for (const auto& [id, history] : zone_.get_volumes()) {
      for (std::size_t index = 1; index < history.size(); ++index) {
        const NodeId mirror_id(history[index].mirror_node_id());
        if (mirror_id == history[index - 1].mirror_node_id()) continue;
        ++(mirror_id == history[index - 1].primary_node_id() ? statistics.failover_count
                                                             : statistics.cutover_count);
      }
    }
    return statistics;
  }

  World world_;
  Random& random_;
  const Scale& scale_;
  const Duration gray_disk_latency_;
  Verdict verdict_;
  Zone zone_;
  Tracer tracer_;
  DurabilityChecker durability_;
  BudgetChecker budget_;
  PrimaryChecker primaries_;
  SpaceChecker space_;
  Workload workload_;
  FaultInjector faults_;
  std::vector<std::string> script_;
  std::optional<ZoneFiller> filler_;
  std::uint64_t standby_chunk_count_ = 0;
  std::uint64_t standby_promotion_count_ = 0;
  std::vector<std::unique_ptr<Tenant>> tenants_;
  std::optional<GroupSnapshotter> groups_;
  std::uint64_t healthy_count_ = 0;
};

}  // namespace

Statistics& Statistics::operator+=(const Statistics& other) {
  event_count += other.event_count;
  simulated_milliseconds += other.simulated_milliseconds;
  fault_count += other.fault_count;
  read_count += other.read_count;
  write_count += other.write_count;
  failover_count += other.failover_count;
  cutover_count += other.cutover_count;
  revert_count += other.revert_count;
  clone_count += other.clone_count;
  group_count += other.group_count;
  group_revert_count += other.group_revert_count;
  overcommitted_run_count += other.overcommitted_run_count;
  full_disk_run_count += other.full_disk_run_count;
  standby_chunk_count += other.standby_chunk_count;
  standby_promotion_count += other.standby_promotion_count;
  audit_count += other.audit_count;
  restore_count += other.restore_count;
  return *this;
}

std::vector<std::string> list_scale_names() {
  std::vector<std::string> names;
  names.reserve(kScales.size());
  for (const Scale& scale : kScales) names.emplace_back(scale.name);
  return names;
}

SimulationResult run_simulation(std::uint64_t seed, const SimulationOptions& options) {
  return Simulation(seed, options).run();
}

}  // namespace bulkhead::sim

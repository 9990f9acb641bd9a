#include "sim/region/fluid_zone.h"

#include <ctime>

#include "common/check.h"
#include "protocol/timing.h"

namespace bulkhead::region {
namespace {

constexpr Duration kRejoinTime = std::chrono::milliseconds(200);
// A primary logs writes until it suspects its link (peer_link.cc).
constexpr Duration kLoneLoggingTime = std::chrono::milliseconds(500);

}  // namespace

FluidZone::FluidZone(ZoneOptions options) : options_(std::move(options)), random_(options_.seed) {
  replace_leader();
  for (std::size_t i = 0; i < options_.server_count; ++i) add_server();
  run_for(2 * kGrantTerm);
}

std::string FluidZone::get_server_name(std::size_t server) {
  return fmt::format("server-{}", server);
}

void FluidZone::add_server(std::optional<std::uint64_t> capacity) {
  const std::size_t server = servers_.size();
  pb::NodeDescription& description = descriptions_.emplace_back();
  description.mutable_member()->set_node_id(server + 1);
  description.mutable_member()->set_server_name(
      get_server_name(server / options_.nodes_per_server));
  const std::size_t rack = server / options_.servers_per_rack;
  description.set_rack(fmt::format("rack-{}", rack));
  if (options_.domain_count > 0) {
    description.set_domain(fmt::format("domain-{}", rack % options_.domain_count));
  }
  description.set_capacity_bytes(capacity.value_or(options_.server_capacity));
  description.set_bandwidth_bytes_per_second(options_.server_bandwidth);
  servers_.emplace_back().index = scheduler_->add_node(description);
  servers_.back().encoder.enable_changes();
  if (options_.hardware_rate > 0) {
    servers_.back().hardware_rate =
        options_.hardware_rate *
        std::exp(options_.hardware_sigma * std::normal_distribution()(random_));
  }
  if (servers_.size() >= options_.server_count) scheduler_->set_registered_nodes(descriptions_);
  schedule_event(Duration(random_() % kReportInterval.count()),
                 [this, server] { report_periodically(server); });
}

void FluidZone::set_domain(std::size_t server, const std::string& domain) {
  descriptions_[server].set_domain(domain);
  scheduler_->add_node(descriptions_[server]);
  scheduler_due_at_ = now_;
}

void FluidZone::replace_leader() {
  scheduler_ = std::make_unique<placement::Scheduler>(options_.policy, random_(), now_);
  scheduler_->set_settings(options_.settings, now_);
  scheduler_->set_registered_nodes(descriptions_);
  scheduler_due_at_ = now_;
  for (std::size_t server = 0; server < servers_.size(); ++server) {
    servers_[server].index = scheduler_->add_node(descriptions_[server]);
    servers_[server].confirmed_report_at.reset();
    servers_[server].inventory_at = {};
    mark_inventory_changed(server);
  }
}

void FluidZone::set_placement_up(bool is_up) {
  is_placement_up_ = is_up;
  if (is_up) replace_leader();
}

void FluidZone::set_stored_bytes(PairId id, std::uint64_t stored_bytes) {
  const std::uint64_t previous_bytes = std::exchange(volumes_[id - 1].stored_bytes, stored_bytes);
  for (Server& server : servers_) {
    const auto candidate = server.candidates.find(id);
    if (server.pair_ids.contains(id) ||
        (candidate != server.candidates.end() && candidate->second.is_reserved)) {
      server.stored_bytes += stored_bytes - previous_bytes;
    }
  }
  for (const std::size_t member : get_volume(id).members) mark_inventory_changed(member);
}

void FluidZone::set_settings(const placement::Settings& settings) {
  options_.settings = settings;
  scheduler_->set_settings(settings, now_);
  scheduler_due_at_ = now_;
}

Result<PairId> FluidZone::create_volume(const FluidVolume& volume) {
  pb::PlaceVolume request;
  request.set_volume_id(volumes_.size() + 1);
  request.set_size_bytes(volume.size_bytes + volume.pinned_bytes);
  request.set_tenant(std::to_string(volume.tenant));
  *request.mutable_placement_rules() = volume.rules;
  BULKHEAD_ASSIGN_OR_RETURN(placed, scheduler_->place_volume(request, now_));
  scheduler_due_at_ = now_;
  volumes_.push_back(volume);
  volumes_.back().members = {placed.primary_node_id() - 1, placed.mirror_node_id() - 1};
  for (const std::size_t member : volumes_.back().members) {
    servers_[member].pair_ids.insert(PairId(request.volume_id()));
    charge_space(member, PairId(request.volume_id()));
    servers_[member].provisioned_bytes += volume.pinned_bytes;
    servers_[member].is_inventory_outdated = true;
  }
  return PairId(request.volume_id());
}

void FluidZone::set_server_up(std::size_t server, bool is_up) {
  if (is_up) servers_[server].restarted_at = now_;
  set_server_reachable(server, is_up);
}

void FluidZone::set_server_reachable(std::size_t server, bool is_reachable) {
  servers_[server].is_up = is_reachable;
  // A grant that answers a report from before the outage would schedule an event in the past.
  servers_[server].confirmed_report_at.reset();
  while (!is_reachable && !servers_[server].copies.empty()) {
    end_copy(server, servers_[server].copies.begin()->first);
  }
  for (const PairId id : servers_[server].degraded_volume_ids) report_pair(server, id);
  mark_inventory_changed(server);
  handle_fault(server, is_reachable ? kRejoinTime : kDetectionTime);
}

void FluidZone::set_link_up(std::size_t server, bool is_up) {
  servers_[server].is_link_up = is_up;
  handle_fault(server, is_up ? kRejoinTime : kDetectionTime);
}

void FluidZone::set_server_slow(std::size_t server, bool is_slow) {
  servers_[server].is_slow = is_slow;
  for (std::size_t other = 0; other < servers_.size(); ++other) mark_changed(other);
}

// Writes stall and copies stop at once; the members notice after `detection_time`.
void FluidZone::handle_fault(std::size_t server, Duration detection_time) {
  for (const PairId id : servers_[server].pair_ids) {
    FluidVolume& volume = volumes_[id - 1];
    const auto [primary, mirror] = volume.members;
    unavailable_count_ -= volume.is_unavailable ? 1 : 0;
    volume.is_unavailable = !servers_[primary].is_up && !servers_[mirror].is_up;
    unavailable_count_ += volume.is_unavailable ? 1 : 0;
    volume.was_unavailable |= volume.is_unavailable;
    if (volume.degraded_at || are_connected(primary, mirror)) continue;
    for (const std::size_t member : volume.members) {
      if (servers_[member].copies.contains(id)) update_copy(member, id);
    }
    volume.degraded_at = now_;
    ++degraded_count_;
    volume.tail_bytes = volume.writes_per_second * to_seconds(kLoneLoggingTime) * kMeanWriteBytes;
    if (volume.writes_per_second == 0) continue;
    const double delay = std::exponential_distribution(volume.writes_per_second)(random_);
    volume.writer_at = now_ + from_seconds(delay);
    if (*volume.writer_at <= now_ + detection_time) continue;
    schedule_event(*volume.writer_at - now_, [this, id] {
      for (const std::size_t member : get_volume(id).members) report_pair(member, id);
    });
  }
  std::vector<std::pair<std::size_t, PairId>> copies;
  for (std::size_t source = 0; source < servers_.size(); ++source) {
    for (const auto& [id, copy] : servers_[source].copies) {
      if (source == server || copy.target == server) copies.emplace_back(source, id);
    }
  }
  for (const auto& [source, id] : copies) update_copy(source, id);
  schedule_event(detection_time, [this, server] {
    for (const PairId id : servers_[server].pair_ids) {
      const auto [primary, mirror] = get_volume(id).members;
      const bool needs_failover =
          primary == server && !servers_[primary].is_up && servers_[mirror].is_up;
      if (needs_failover && options_.commits_per_second > 0) {
        schedule_event(queue_commit(), [this, id] { update_pair(id); });
      } else {
        update_pair(id);
      }
    }
  });
}

Duration FluidZone::queue_commit() {
  if (options_.commits_per_second == 0) return {};
  commits_end_at_ = std::max(commits_end_at_, now_) + from_seconds(1 / options_.commits_per_second);
  return commits_end_at_ - now_;
}

void FluidZone::update_pair(PairId id) {
  FluidVolume& volume = volumes_[id - 1];
  if (!volume.degraded_at) return;
  if (are_connected(volume.members[0], volume.members[1])) {
    const bool is_sealed = std::ranges::any_of(volume.members, [&](std::size_t member) {
      const auto copy = servers_[member].copies.find(id);
      return copy != servers_[member].copies.end() &&
             copy->second.state == pb::CopyReport::CUTTING_OVER;
    });
    if (is_sealed) return;
    send_log_tail(volume);
    end_degradation(id);
    for (const std::size_t member : volume.members) {
      if (servers_[member].copies.contains(id)) update_copy(member, id);
    }
    return;
  }
  if (!servers_[volume.members[0]].is_up) volume.tail_bytes = 0;
  if (!servers_[volume.members[0]].is_up && servers_[volume.members[1]].is_up) {
    std::swap(volume.members[0], volume.members[1]);
    ++volume.epoch;
    mark_inventory_changed(volume.members[0]);
  }
  for (const std::size_t member : volume.members) {
    servers_[member].degraded_volume_ids.insert(id);
    report_pair(member, id);
    mark_changed(member);
  }
}

// A server sends its tails in turn, at its rejoin share. The stall leaves this time out.
void FluidZone::send_log_tail(const FluidVolume& volume) {
  if (volume.tail_bytes == 0) return;
  const double rate = kRejoinShare * static_cast<double>(options_.server_bandwidth);
  Time& ends_at = servers_[volume.members[0]].rejoins_end_at;
  const Time starts_at = std::max(ends_at, now_);
  ends_at = starts_at + from_seconds(volume.tail_bytes / kWireEfficiency / rate);
  rejoin_meter_.add_transfer(rate, starts_at, ends_at);
}

void FluidZone::end_degradation(PairId id) {
  FluidVolume& volume = volumes_[id - 1];
  if (!volume.degraded_at) return;
  volume.longest_stall = get_longest_stall(volume);
  volume.last_stall = now_ - std::min(now_, volume.writer_at.value_or(now_));
  volume.recovered_at = now_;
  volume.degraded_at.reset();
  volume.writer_at.reset();
  --degraded_count_;
  if (std::exchange(volume.is_unavailable, false)) --unavailable_count_;
  for (const std::size_t member : volume.members) {
    servers_[member].degraded_volume_ids.erase(id);
    report_pair(member, id);
    mark_changed(member);
  }
}

std::optional<Duration> FluidZone::get_longest_stall(const FluidVolume& volume) const {
  if (!volume.writer_at) return volume.longest_stall;
  return std::max({volume.longest_stall.value_or(Duration()), now_ - *volume.writer_at});
}

void FluidZone::report_pair(std::size_t server, PairId id) {
  servers_[server].encoder.mark_recovery_changed(id);
  request_report(server);
}

void FluidZone::mark_changed(std::size_t server) {
  servers_[server].are_peers_outdated = true;
  request_report(server);
}

void FluidZone::mark_inventory_changed(std::size_t server) {
  servers_[server].is_inventory_outdated = true;
  mark_changed(server);
}

bool FluidZone::are_connected(std::size_t first, std::size_t second) const {
  return servers_[first].is_up && servers_[first].is_link_up && servers_[second].is_up &&
         servers_[second].is_link_up;
}

std::uint64_t FluidZone::schedule_event(Duration delay, std::function<void()> action) {
  events_.push({now_ + delay, ++last_event_id_, std::move(action)});
  return last_event_id_;
}

void FluidZone::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (true) {
    const Time event_time = events_.empty() ? Time::max() : events_.top().time;
    if (std::min(event_time, scheduler_due_at_) > end) break;
    if (scheduler_due_at_ < event_time) {
      run_scheduler(scheduler_due_at_);
      continue;
    }
    const Event event = events_.top();
    events_.pop();
    advance_clock(event.time);
    event.action();
  }
  advance_clock(end);
  meter_.advance(end);
}

bool FluidZone::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Time deadline = now_ + timeout;
  while (!condition()) {
    if (now_ >= deadline) return false;
    run_for(std::chrono::milliseconds(10));
  }
  return true;
}

void FluidZone::advance_clock(Time time) {
  BULKHEAD_CHECK(time >= now_, "the clock would go back by {} s", to_seconds(now_ - time));
  exposure_seconds_ +=
      static_cast<double>(degraded_count_ - unavailable_count_) * to_seconds(time - now_);
  now_ = time;
}

Duration FluidZone::read_processor_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void FluidZone::run_scheduler(Time time) {
  advance_clock(time);
  scheduler_due_at_ = Time::max();
  if (!is_placement_up_) return;
  const Duration started_at = read_processor_time();
  scheduler_due_at_ = std::max(scheduler_->advance(now_), now_ + Duration(1000));
  const Duration elapsed = read_processor_time() - started_at;
  scheduler_time_ += elapsed;
  longest_scheduler_call_ = std::max(longest_scheduler_call_, elapsed);
  for (const placement::NodeIndex index : scheduler_->take_changed_nodes()) {
    send_grants(scheduler_->get_zone().get_node(index).id - 1);
  }
}

}  // namespace bulkhead::region

#include "sim/system/fault_injector.h"

#include <algorithm>

#include "protocol/peer.pb.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::array<Duration, 4> kMaxFaultIntervals{500ms, 1500ms, 3s, 6s};
constexpr std::array kTriggerProbabilities{0.0, 0.05, 0.2, 0.5};
constexpr std::array kKindProbabilities{0.1, 0.25, 0.5};
// The share of mixed seeds with a FaultSequence, and of those that have no other faults.
constexpr double kSequenceProbability = 0.3;
constexpr double kQuietSequenceProbability = 0.6;

const std::vector<FaultKind>& list_kinds() {
  static const std::vector<FaultKind> kKinds = [] {
    std::vector<FaultKind> kinds;
    for (const auto list_faults :
         {list_crash_faults, list_pause_faults, list_clock_faults, list_partition_faults,
          list_relay_faults, list_connection_faults, list_etcd_request_faults,
          list_etcd_loss_faults, list_disk_io_faults, list_disk_damage_faults,
          list_disk_replacement_faults, list_operator_faults}) {
      std::ranges::copy(list_faults(), std::back_inserter(kinds));
    }
    return kinds;
  }();
  return kKinds;
}

}  // namespace

std::vector<std::string> FaultInjector::list_kind_names() {
  std::vector<std::string> names;
  for (const FaultKind& kind : list_kinds()) names.emplace_back(kind.name);
  return names;
}

FaultInjector::FaultInjector(Workload& workload, const std::vector<std::string>& kind_names)
    : context_(workload),
      zone_(workload.zone),
      random_(context_.random),
      max_fault_interval_(random_.draw_element(kMaxFaultIntervals)),
      trigger_probability_(random_.draw_element(kTriggerProbabilities)) {
  const double kind_probability = random_.draw_element(kKindProbabilities);
  while (std::ranges::all_of(weights_, std::logical_not())) {
    weights_.clear();
    for (const FaultKind& kind : list_kinds()) {
      const bool is_enabled = kind_names.empty()
                                  ? random_.draw_chance(kind_probability * kind.frequency)
                                  : std::ranges::count(kind_names, kind.name) > 0;
      weights_.push_back(is_enabled ? random_.draw_between(1, 4) : 0);
    }
  }
  const bool allows_victim_faults = !exclude_victim_faults();
  if (kind_names.empty() && random_.draw_chance(kSequenceProbability)) {
    std::vector<FaultKind> kinds = list_kinds();
    std::erase_if(kinds, [&](const FaultKind& kind) {
      return kind.data_loss == DataLoss::kOnVictim && !allows_victim_faults;
    });
    sequence_.emplace(context_, std::move(kinds),
                      std::bind_front(&FaultInjector::inject_fault, this));
    has_random_faults_ = !random_.draw_chance(kQuietSequenceProbability);
  }
  for (Host* host : zone_.list_hosts()) {
    host->set_clock_drift(static_cast<double>(random_.draw_below(3)) - 1);
  }
  zone_.add_frame_observer(std::bind_front(&FaultInjector::handle_frame, this));
  zone_.add_record_observer([this](const Zone::RecordHistory& history) {
    const auto members = zone_.get_members(history.back());
    schedule_triggered_fault(random_.draw_chance(0.7)
                                 ? random_.draw_element(members)->get_name()
                                 : random_.draw_element(zone_.get_control_hosts())->get_name());
  });
}

bool FaultInjector::exclude_victim_faults() {
  const std::vector<FaultKind>& kinds = list_kinds();
  const auto scattered = std::ranges::find(kinds, DataLoss::kScattered, &FaultKind::data_loss);
  if (weights_[scattered - kinds.begin()] == 0) return false;
  for (std::size_t index = 0; index < kinds.size(); ++index) {
    if (kinds[index].data_loss == DataLoss::kOnVictim) weights_[index] = 0;
  }
  return true;
}

void FaultInjector::start() {
  is_active_ = has_random_faults_;
  context_.restorer.take_backup();
  if (sequence_) sequence_->start();
  schedule_random_fault();
}

void FaultInjector::stop() {
  spdlog::debug("FAULTS STOP");
  is_active_ = false;
  if (sequence_) sequence_->stop();
  context_.stop();
  zone_.start();
  context_.zone_operator.begin_cleanup();
}

void FaultInjector::schedule_random_fault() {
  context_.world.schedule(random_.draw_duration({}, max_fault_interval_), [this] {
    if (!is_active_) return;
    context_.damager.take_image();
    // A backup would keep a server's temporary mode.
    if (!context_.zone_operator.is_changing_mode() && random_.draw_chance(0.1)) {
      context_.restorer.take_backup();
    }
    inject_fault(draw_kind(), nullptr);
    schedule_random_fault();
  });
}

void FaultInjector::handle_frame(const SentFrame& frame) {
  pb::PeerMessage message;
  if (!is_active_ || !is_recovery_frame(frame) || !frame.frame.parse_into(message)) return;
  if (message.has_begin_copy() || message.has_finish_copy() || message.has_copy_completed() ||
      message.catch_up().is_last_write() || message.has_fetched_block()) {
    schedule_triggered_fault(random_.draw_chance(0.5) ? frame.sender.name : frame.receiver.name);
  }
}

void FaultInjector::schedule_triggered_fault(const std::string& host_name) {
  if (!is_active_ || !random_.draw_chance(trigger_probability_)) return;
  const std::vector<Host*> hosts = zone_.list_hosts();
  Host* target = *std::ranges::find(hosts, host_name, &Host::get_name);
  context_.world.schedule(random_.draw_duration({}, 3ms), [this, target] {
    if (is_active_) inject_fault(draw_kind(), target);
  });
}

void FaultInjector::inject_named_fault(const std::string& kind_name) {
  const std::vector<ServerHost*> members = context_.draw_members();
  inject_fault(*std::ranges::find(list_kinds(), kind_name, &FaultKind::name),
               members.empty() ? nullptr : members.front());
}

const FaultKind& FaultInjector::draw_kind() {
  return list_kinds()[random_.draw_weighted_index(weights_)];
}

void FaultInjector::inject_fault(const FaultKind& kind, Host* target) {
  if (target == nullptr && random_.draw_chance(0.3)) {
    target = random_.draw_element(zone_.get_control_hosts()).get();
  }
  if (target == nullptr || (kind.needs_server && dynamic_cast<ServerHost*>(target) == nullptr)) {
    target = random_.draw_element(zone_.get_servers()).get();
  }
  ++fault_count_;
  spdlog::debug("FAULT {} {} (victim {})", kind.name, target->get_name(),
                context_.damager.get_victim().get_name());
  kind.inject(context_, *target);
}

}  // namespace bulkhead::sim

#include "sim/system/zone.h"

#include <algorithm>

#include "common/check.h"
#include "controller/state/etcd_keys.h"
#include "placement/placement_service.h"
#include "protocol/segment_layout.h"
#include "sim/null_cipher.h"

namespace bulkhead::sim {
namespace {

constexpr std::string_view kRecoveryPortSuffix = "2";
constexpr std::array kControllerNames{"controller-0", "controller-1"};
constexpr std::array kPlacementNames{"placement-0", "placement-1"};

std::string get_address(std::string_view host_name) { return fmt::format("{}:1", host_name); }

std::vector<std::string> list_placement_addresses() {
  return {get_address(kPlacementNames[0]), get_address(kPlacementNames[1])};
}

// Runs a Controller or a PlacementService.
template <typename Service, typename Options>
class ControlHost final : public Host {
 public:
  ControlHost(World& world, EtcdCluster& etcd, Role role, Options options)
      : Host(world, {role, options.zone, options.name}),
        etcd_(etcd),
        options_(std::move(options)) {}

  // Null while the host is down.
  [[nodiscard]] const Service* find_service() const {
    const auto* program = static_cast<const ControlProgram*>(get_program());
    return program == nullptr ? nullptr : &program->service;
  }

 private:
  struct ControlProgram final : Program {
    ControlProgram(Process& process, EtcdCluster& cluster, const Options& options)
        : etcd(process, cluster), service(process, process, etcd, options) {
      BULKHEAD_CHECK(service.start().ok());
    }
    void stop(Callback on_stopped) override { service.stop(std::move(on_stopped)); }

    SimEtcd etcd;
    Service service;
  };

  std::unique_ptr<Program> create_program(Process& process) override {
    return std::make_unique<ControlProgram>(process, etcd_, options_);
  }

  EtcdCluster& etcd_;
  Options options_;
};

NodeOptions make_node_options(const ZoneOptions& zone, std::size_t index) {
  const std::string name = fmt::format("server-{}", index);
  return {
      .zone = kZoneName,
      .server_name = name,
      .rack = fmt::format("rack-{}", index < zone.server_count ? index % zone.rack_count : index),
      .domain = index < zone.server_count && zone.domain_count > 0
                    ? fmt::format("domain-{}", index % zone.rack_count % zone.domain_count)
                    : "",
      .address = get_address(name),
      .recovery_address = fmt::format("{}:{}", name, kRecoveryPortSuffix),
      .bandwidth_bytes_per_second = zone.server_bytes_per_second,
      .log_size_limit = kLogSizeLimit,
      .pending_write_limit = zone.pending_write_limit,
      .stream_memory_limit = zone.stream_memory_limit,
      .trusts_lease_clock = zone.trusts_lease_clock,
      .compresses_copies = index % 3 == 2,
      .controllers = Zone::list_controller_addresses(),
      .placements = list_placement_addresses(),
      .scrub = zone.scrub,
      .create_relay_cipher = NullCipher::create};
}

}  // namespace

Zone::Zone(World& world, Verdict& verdict, const ZoneOptions& options)
    : world_(world),
      verdict_(verdict),
      options_(options),
      etcd_(world, kEtcdHostName),
      api_process_(world, {Role::kApi, "", "api"}),
      controller_client_(api_process_, api_process_,
                         {list_controller_addresses(), Role::kController, kZoneName}),
      placement_client_(api_process_, api_process_,
                        {list_placement_addresses(), Role::kPlacement, kZoneName}) {
  for (std::size_t index = 0; index < options.server_count; ++index) {
    servers_.push_back(std::make_unique<ServerHost>(
        world, verdict, DiskLayout(options.server_capacity, options.shard_count),
        make_node_options(options, index)));
  }
  for (const char* name : kControllerNames) {
    control_hosts_.push_back(std::make_unique<ControlHost<Controller, ControllerOptions>>(
        world, etcd_, Role::kController,
        ControllerOptions{name, kZoneName, get_address(name), list_placement_addresses(),
                          options.backlog_queue_size, /*max_clones_per_holder=*/1}));
  }
  for (const char* name : kPlacementNames) {
    const std::string budget = fmt::format("{}B/s", options.budget_bytes_per_second);
    control_hosts_.push_back(std::make_unique<ControlHost<PlacementService, PlacementOptions>>(
        world, etcd_, Role::kPlacement,
        PlacementOptions{name, kZoneName, get_address(name), budget, options.policy}));
  }
  etcd_.set_observer([this](const Etcd::Transaction& transaction) {
    for (const Etcd::Operation& operation : transaction.operations) record_commit(operation);
  });
  world.get_fabric().set_observer([this](const SentFrame& frame) {
    for (const auto& observer : frame_observers_) observer(frame);
  });
  world.get_fabric().set_delivery_observer([this](const SentFrame& frame, Duration delay) {
    for (const auto& observer : delivery_observers_) observer(frame, delay);
  });
}

void Zone::start() {
  for (Host* host : list_hosts()) host->start();
}

void Zone::add_server(std::uint64_t capacity) {
  servers_.push_back(std::make_unique<ServerHost>(world_, verdict_,
                                                  DiskLayout(capacity, options_.shard_count),
                                                  make_node_options(options_, servers_.size())));
  servers_.back()->start();
}

const placement::Scheduler* Zone::find_scheduler() const {
  for (const auto& host : control_hosts_) {
    const auto* placement =
        dynamic_cast<const ControlHost<PlacementService, PlacementOptions>*>(host.get());
    const PlacementService* service = placement == nullptr ? nullptr : placement->find_service();
    if (service != nullptr && service->find_scheduler() != nullptr)
      return service->find_scheduler();
  }
  return nullptr;
}

std::vector<Host*> Zone::list_hosts() const {
  std::vector<Host*> hosts;
  hosts.reserve(servers_.size() + control_hosts_.size());
  for (const auto& server : servers_) hosts.push_back(server.get());
  for (const auto& host : control_hosts_) hosts.push_back(host.get());
  return hosts;
}

std::vector<std::string> Zone::list_controller_addresses() {
  return {get_address(kControllerNames[0]), get_address(kControllerNames[1])};
}

void Zone::call_until_answered(const pb::ControllerRequest& request) {
  controller_client_.call(request, std::chrono::seconds(5), [this, request](const auto& reply) {
    if (!is_transient(reply.status())) return;
    world_.schedule(std::chrono::milliseconds(500),
                    [this, request] { call_until_answered(request); });
  });
}

void Zone::abandon_pair(VolumeId id) {
  RecordHistory& history = volumes_.at(id);
  if (history.back().is_deleted()) return;
  pb::VolumeRecord tombstone = history.back();
  tombstone.set_is_deleted(true);
  history.push_back(std::move(tombstone));
}

void Zone::forget_lost_segments() {
  for (const VolumeId id : std::exchange(unrebuilt_ids_, {})) {
    const pb::VolumeRecord& record = volumes_.at(id).back();
    const pb::VolumeRecord& volume = volumes_.at(get_owner_id(record)).back();
    if (volume.has_layout() && get_segment_index(record) >= count_segments(volume.layout()))
      volumes_.erase(id);
  }
}

void Zone::restore_etcd(const std::vector<Etcd::Operation>& operations) {
  for (const auto& [id, history] : volumes_) {
    (history.back().is_deleted() ? deleted_before_restore_ids_ : unrebuilt_ids_).insert(id);
  }
  for (auto& [id, node] : nodes_) node.clear_mark();
  etcd_.erase();
  is_restoring_ = true;
  for (const Etcd::Operation& operation : operations) {
    BULKHEAD_CHECK(etcd_.commit({.operations = {operation}}).ok());
  }
  is_restoring_ = false;
  for (const auto& observer : restore_observers_) observer();
}

bool Zone::is_rebuilding() {
  return !etcd_.read_range({kRebuildKey})->entries.empty() ||
         !etcd_.read_range({kUnacceptedKey})->entries.empty() ||
         std::ranges::any_of(nodes_, [](const auto& node) { return node.second.is_unreported(); });
}

const pb::NodeRecord* Zone::find_node_record(NodeId id) const {
  const auto entry = nodes_.find(id);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

ServerHost& Zone::get_server(NodeId id) const {
  const std::string& name = nodes_.at(id).description().member().server_name();
  return **std::ranges::find(servers_, name, &ServerHost::get_name);
}

std::vector<Shard*> Zone::list_shards() const {
  std::vector<Shard*> shards;
  for (const auto& server : servers_)
    std::ranges::copy(server->list_shards(), std::back_inserter(shards));
  return shards;
}

std::array<ServerHost*, 2> Zone::get_members(const pb::VolumeRecord& record) const {
  return {&get_server(NodeId(record.primary_node_id())),
          &get_server(NodeId(record.mirror_node_id()))};
}

void Zone::add_record_observer(std::function<void(const RecordHistory&)> observer) {
  record_observers_.push_back(std::move(observer));
}

void Zone::add_frame_observer(std::function<void(const SentFrame&)> observer) {
  frame_observers_.push_back(std::move(observer));
}

void Zone::add_delivery_observer(std::function<void(const SentFrame&, Duration)> observer) {
  delivery_observers_.push_back(std::move(observer));
}

void Zone::record_commit(const Etcd::Operation& operation) {
  if (operation.is_delete) return;
  if (operation.key.starts_with(kNodePrefix)) {
    pb::NodeRecord record;
    BULKHEAD_CHECK(record.ParseFromString(operation.value));
    nodes_[NodeId(record.description().member().node_id())] = record;
  } else if (operation.key.starts_with(kVolumePrefix) && !is_restoring_) {
    pb::VolumeRecord record;
    BULKHEAD_CHECK(record.ParseFromString(operation.value));
    record_volume(std::move(record));
  } else if (operation.key.starts_with(kDeferredPrefix)) {
    auto records = parse_deferred_batch(operation.key, operation.value);
    BULKHEAD_CHECK(records.ok());
    for (pb::VolumeRecord& record : *records) record_volume(std::move(record));
  }
}

void Zone::record_volume(pb::VolumeRecord record) {
  if (record.is_unconfirmed()) return;  // It is a note of the rebuild, not a config.
  if (was_deleted_before_restore(VolumeId(record.volume_id()))) {
    if (!record.is_deleted()) resurrection_observer_(record);
    return;
  }
  unrebuilt_ids_.erase(VolumeId(record.volume_id()));
  RecordHistory& history = volumes_[VolumeId(record.volume_id())];
  // A deferred record is later written again, to its own key.
  if (!history.empty() && history.back().SerializeAsString() == record.SerializeAsString() &&
      etcd_.read_range({kRebuildKey})->entries.empty()) {
    return;
  }
  history.push_back(std::move(record));
  for (const auto& observer : record_observers_) observer(history);
}

std::array<NodeId, 2> get_member_ids(const pb::VolumeRecord& record) {
  return {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())};
}

bool is_cutover(const pb::VolumeRecord& previous, const pb::VolumeRecord& record) {
  return record.mirror_node_id() != previous.mirror_node_id() &&
         record.mirror_node_id() != previous.primary_node_id();
}

int count_cutovers(const Zone::RecordHistory& history) {
  int count = 0;
  for (std::size_t index = 1; index < history.size(); ++index) {
    count += is_cutover(history[index - 1], history[index]) ? 1 : 0;
  }
  return count;
}

bool is_transient(const Status& status) {
  return absl::IsDeadlineExceeded(status) || absl::IsUnavailable(status) ||
         absl::IsResourceExhausted(status);
}

bool is_recovery_frame(const SentFrame& frame) {
  return frame.listen_address.starts_with("server-") &&
         frame.listen_address.ends_with(kRecoveryPortSuffix);
}

}  // namespace bulkhead::sim

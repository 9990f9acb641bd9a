#include "server/disk_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <thread>

#include "common/units.h"
#include "io/address.h"
#include "storage/device/space_pool.h"

namespace bulkhead {
namespace {

constexpr Duration kFirstOpeningPollInterval = std::chrono::microseconds(500);
constexpr Duration kMaxOpeningPollInterval = std::chrono::milliseconds(100);
constexpr Duration kReopenInterval = std::chrono::seconds(2);

// The thread is detached, because a disk may hang for ever.
template <typename Function>
auto run_detached(Function function) {
  std::promise<decltype(function())> promise;
  auto future = promise.get_future();
  std::thread([promise = std::move(promise), function = std::move(function)]() mutable {
    promise.set_value(function());
  }).detach();
  return future;
}

Result<std::string> derive_shard_address(const std::string& address, std::uint32_t shard_index) {
  BULKHEAD_ASSIGN_OR_RETURN(endpoint, parse_host_port(address));
  if (endpoint.port + shard_index > std::numeric_limits<std::uint16_t>::max()) {
    return make_error(StatusCode::kInvalidArgument, "address {} leaves no port for shard {}",
                      address, shard_index);
  }
  endpoint.port += shard_index;
  return format_host_port(endpoint);
}

void warn_of_ignored_capacity(const ServerDisk& disk, const DiskSpec& spec) {
  if (disk.shard_capacity == spec.shard_capacity) return;
  spdlog::warn(
      "each shard of {} was formatted with {}, and keeps that instead of the configured {}; "
      "changing capacity takes a blank disk",
      spec.path.string(), format_size(disk.shard_capacity), format_size(spec.shard_capacity));
}

// A failure or an exit leaves a label that the next start accepts, and that start tries again.
void migrate_label(const ServerDisk& disk) {
  const Status status = write_disk_label(*disk.file, disk.label);
  if (!status.ok()) return spdlog::error("{}", get_message(status));
  spdlog::info("the label of {} now names its zone", disk.file->path.string());
}

}  // namespace

DiskSupervisor::DiskSupervisor(Daemon& daemon, ServerOptions options)
    : daemon_(daemon), node_options_(std::move(options.node)) {
  node_options_.bandwidth_account =
      std::make_shared<BandwidthAccount>(node_options_.bandwidth_bytes_per_second);
  for (DiskSpec& spec : options.disks) {
    Slot& slot = slots_.emplace_back();
    slot.first_shard_index = std::exchange(shard_count_, shard_count_ + spec.shard_count);
    slot.spec = std::move(spec);
    slot.timer.emplace(daemon.get_loop());
    start_opening(slot);
  }
  daemon.get_metrics().add_source(daemon.get_loop(),
                                  std::bind_front(&DiskSupervisor::collect_metrics, this));
}

void DiskSupervisor::request_stop() {
  is_stopping_ = true;
  for (Slot& slot : slots_) {
    slot.timer->stop();
    for (const auto& thread : slot.threads) thread->request_stop();
  }
  stop_loop_if_finished();
}

void DiskSupervisor::start_opening(Slot& slot) {
  slot.opening = run_detached([spec = slot.spec] { return open_server_disk(spec); });
  slot.timer->start(kFirstOpeningPollInterval,
                    [this, &slot] { wait_for_opening(slot, kFirstOpeningPollInterval); });
}

void DiskSupervisor::wait_for_opening(Slot& slot, Duration poll_interval) {
  if (slot.opening.wait_for(Duration::zero()) != std::future_status::ready) {
    return slot.timer->start(poll_interval, [this, &slot, poll_interval] {
      wait_for_opening(slot, std::min(poll_interval * 5 / 4, kMaxOpeningPollInterval));
    });
  }
  const Result<ServerDisk> disk = slot.opening.get();
  if (!disk.ok()) {
    record_error(slot, disk.status());
  } else if (disk->label.node_ids != slot.node_ids) {
    if (const Status status = start_shards(slot, *disk); !status.ok()) record_error(slot, status);
  }
  if (slot.threads.empty()) finish_attempt(slot);
}

Status DiskSupervisor::start_shards(Slot& slot, const ServerDisk& disk) {
  warn_of_ignored_capacity(disk, slot.spec);
  if (!std::exchange(slot.error, {}).ok())
    spdlog::info("starting disk {}", slot.spec.path.string());
  slot.node_ids = disk.label.node_ids;
  if (disk.needs_new_label) slot.unlabeled_disk = disk;
  const auto pool = disk.has_pool ? std::make_shared<SpacePool>(slot.node_ids.size()) : nullptr;
  for (const std::vector<ByteRange>& ranges : disk.shard_ranges) {
    BULKHEAD_ASSIGN_OR_RETURN(options,
                              derive_node_options(slot.first_shard_index + slot.threads.size()));
    options.pool = pool;
    if (disk.label.is_zone_forced) options.forced_zone_identity = disk.label.zone;
    if (pool) options.pool_node_ids = slot.node_ids;
    BULKHEAD_ASSIGN_OR_RETURN(io, daemon_.create_io_context());
    ShardThread::Handlers handlers{
        .on_accepted =
            [&slot] {
              if (!slot.unlabeled_disk) return;
              std::thread(migrate_label, *std::exchange(slot.unlabeled_disk, std::nullopt))
                  .detach();
            },
        .on_failure = [this, &slot](const Status& status) { record_error(slot, status); },
        .on_exit =
            [this, &slot] {
              if (--slot.running_thread_count == 0) finish_attempt(slot);
            }};
    slot.threads.push_back(std::make_unique<ShardThread>(daemon_, std::move(io), disk.file, ranges,
                                                         std::move(options), std::move(handlers)));
    ++slot.running_thread_count;
  }
  return {};
}

Result<NodeOptions> DiskSupervisor::derive_node_options(std::uint32_t shard_index) const {
  NodeOptions node = node_options_;
  BULKHEAD_ASSIGN_OR_RETURN(address, derive_shard_address(node.address, shard_index));
  BULKHEAD_ASSIGN_OR_RETURN(recovery_address,
                            derive_shard_address(node.recovery_address, shard_index));
  node.address = address;
  node.recovery_address = recovery_address;
  node.shard_index = shard_index;
  // Placement adds up the shards, and lets one copy use the sum.
  node.bandwidth_bytes_per_second /= shard_count_;
  // The id 0 stands for a node on a disk that has not been opened.
  node.server_node_ids.resize(shard_count_);
  for (const Slot& slot : slots_) {
    std::ranges::copy(slot.node_ids, node.server_node_ids.begin() + slot.first_shard_index);
  }
  return node;
}

// All of the disk's shards stop, so that the `disk` and `volume export` commands can lock it.
void DiskSupervisor::record_error(Slot& slot, const Status& error) {
  // While its shards stop, the first error is the cause.
  if (error == slot.error || (!slot.error.ok() && !slot.threads.empty())) return;
  slot.error = error;
  if (slots_.size() > 1) {
    spdlog::error("disk {} is out of service: {}", slot.spec.path.string(), get_message(error));
  }
  for (const auto& thread : slot.threads) thread->request_stop();
}

void DiskSupervisor::finish_attempt(Slot& slot) {
  slot.threads.clear();
  slot.unlabeled_disk.reset();
  if (!is_stopping_) slot.timer->start(kReopenInterval, [this, &slot] { start_opening(slot); });
  stop_loop_if_finished();
}

void DiskSupervisor::stop_loop_if_finished() {
  const auto is_finished = [this](const Slot& slot) {
    return slot.threads.empty() && (is_stopping_ || !slot.error.ok());
  };
  if (!std::ranges::all_of(slots_, is_finished)) return;
  if (!is_stopping_) result_ = slots_.front().error;
  daemon_.get_loop().stop();
}

void DiskSupervisor::collect_metrics(MetricSet& metrics) const {
  std::size_t running_count = 0;
  for (const Slot& slot : slots_) {
    if (slot.error.ok() && !slot.threads.empty()) {
      ++running_count;
      continue;
    }
    const std::string cause = slot.error.ok() ? "it is being opened" : get_message(slot.error);
    metrics.add_problem(fmt::format("disk {} is out of service: {}", slot.spec.path.string(),
                                    cause.substr(0, cause.find('\n'))));
  }
  for (const auto& [state, count] : {std::pair{"in_service", running_count},
                                     {"out_of_service", slots_.size() - running_count}}) {
    metrics.add_gauge("server_disks", "The entries of data_path.", count, {{"state", state}});
  }
}

}  // namespace bulkhead

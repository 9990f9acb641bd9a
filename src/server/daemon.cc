#include "server/daemon.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <limits>
#include <thread>

#include "common/units.h"
#include "daemon/daemon.h"
#include "io/address.h"
#include "server/metrics.h"
#include "server/server_config.h"

namespace bulkhead {
namespace {

constexpr Duration kAcceptancePollInterval = std::chrono::milliseconds(100);

Result<std::string> derive_shard_address(const std::string& address, std::uint32_t shard_index) {
  BULKHEAD_ASSIGN_OR_RETURN(endpoint, parse_host_port(address));
  if (endpoint.port + shard_index > std::numeric_limits<std::uint16_t>::max()) {
    return make_error(StatusCode::kInvalidArgument, "address {} leaves no port for shard {}",
                      address, shard_index);
  }
  endpoint.port += shard_index;
  return format_host_port(endpoint);
}

Result<NodeOptions> derive_node_options(const ServerOptions& server, std::uint32_t shard_index) {
  NodeOptions node = server.node;
  BULKHEAD_ASSIGN_OR_RETURN(address, derive_shard_address(node.address, shard_index));
  BULKHEAD_ASSIGN_OR_RETURN(recovery_address,
                            derive_shard_address(node.recovery_address, shard_index));
  node.address = address;
  node.recovery_address = recovery_address;
  node.shard_index = shard_index;
  // Placement adds up the shards, and lets one copy use the sum.
  node.bandwidth_bytes_per_second /= server.disk.shard_count;
  return node;
}

void warn_of_ignored_capacity(const ServerDisk& disk, const DiskSpec& spec) {
  if (disk.shard_capacity == spec.shard_capacity) return;
  spdlog::warn(
      "each shard was formatted with {}, and keeps that instead of the configured {}; changing "
      "capacity takes a blank disk",
      format_size(disk.shard_capacity), format_size(spec.shard_capacity));
}

// A failure leaves a label that the next start accepts, and that start tries again.
void migrate_label(const ServerDisk& disk) {
  const Status status = write_disk_label(*disk.file, disk.label);
  if (!status.ok()) return spdlog::error("{}", get_message(status));
  spdlog::info("the label of {} now names its zone", disk.file->path.string());
}

// Runs one shard on its own thread, which creates and destroys everything that uses the loop.
class ShardThread {
 public:
  // Both run on the shard's thread.
  struct Handlers {
    Callback on_accepted;  // The controller has granted a lease.
    absl::AnyInvocable<void(Status)> on_exit;
  };

  ShardThread(IoContext io, const std::shared_ptr<const DiskFile>& file, ByteRange region,
              const NodeOptions& options, Handlers handlers)
      : io_(std::move(io)), handlers_(std::move(handlers)), thread_([=, this] {
          handlers_.on_exit(run_shard(create_file_disk(*io_.loop, file, region), options));
        }) {}

  void register_metrics(MetricsEndpoint& endpoint) {
    endpoint.add_source(*io_.loop, [this](MetricSet& metrics) {
      collect_shard_metrics(*shard_, io_.loop->get_time(), metrics);
    });
  }

  void request_stop() {
    io_.loop->post([this] { shard_->stop([this] { io_.loop->stop(); }); });
  }

 private:
  Status run_shard(std::unique_ptr<Disk> disk, NodeOptions options) {
    Status result;
    shard_.emplace(*io_.loop, *io_.network, *disk, Shard::kNeverFormat, std::move(options),
                   [&](const Status& status) {
                     result = status;
                     io_.loop->stop();
                   });
    Timer acceptance_timer(*io_.loop);
    wait_for_acceptance(acceptance_timer);
    io_.loop->run();
    shard_.reset();
    return result;
  }

  void wait_for_acceptance(Timer& timer) {
    const Node* node = shard_->get_node();
    if (node != nullptr && node->get_lease().is_valid(io_.loop->get_time())) {
      return handlers_.on_accepted();
    }
    timer.start(kAcceptancePollInterval, [this, &timer] { wait_for_acceptance(timer); });
  }

  IoContext io_;
  Handlers handlers_;
  std::optional<Shard> shard_;
  std::jthread thread_;
};

}  // namespace

Status run_server(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  ServerOptions options = read_server_options(config);
  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kServer, options.node.zone));
  options.node.server_name = daemon->get_name();
  options.node.create_relay_cipher = create_tls_cipher_factory(daemon->get_tls());
  options.disk.zone = daemon->get_zone_identity();
  BULKHEAD_ASSIGN_OR_RETURN(disk, open_server_disk(options.disk));
  warn_of_ignored_capacity(disk, options.disk);
  options.node.bandwidth_account =
      std::make_shared<BandwidthAccount>(options.node.bandwidth_bytes_per_second);
  options.node.server_node_ids = disk.label.node_ids;
  const std::vector<ByteRange> regions = disk.label.list_regions();

  std::vector<std::pair<NodeOptions, IoContext>> shards;
  for (std::uint32_t index = 0; index < regions.size(); ++index) {
    BULKHEAD_ASSIGN_OR_RETURN(node, derive_node_options(options, index));
    BULKHEAD_ASSIGN_OR_RETURN(io, daemon->create_io_context());
    shards.emplace_back(std::move(node), std::move(io));
  }

  std::future<void> label_migration;
  std::atomic<bool> needs_new_label = disk.needs_new_label;
  const auto handle_acceptance = [&] {
    if (needs_new_label.exchange(false)) {
      label_migration = std::async(std::launch::async, migrate_label, std::cref(disk));
    }
  };

  Status result;
  std::vector<std::unique_ptr<ShardThread>> threads;
  std::size_t exited_count = 0;
  bool is_stopping = false;
  const auto stop_shards = [&] {
    if (std::exchange(is_stopping, true)) return;
    for (const auto& thread : threads) thread->request_stop();
  };
  const auto handle_exit = [&](const Status& status) {
    result.Update(status);
    stop_shards();
    if (++exited_count == threads.size()) daemon->get_loop().stop();
  };
  for (auto& [node, io] : shards) {
    threads.push_back(std::make_unique<ShardThread>(
        std::move(io), disk.file, regions[node.shard_index], node,
        ShardThread::Handlers{.on_accepted = handle_acceptance, .on_exit = [&](Status status) {
                                daemon->get_loop().post(
                                    [&, status = std::move(status)] { handle_exit(status); });
                              }}));
    threads.back()->register_metrics(daemon->get_metrics());
  }
  daemon->run(stop_shards);
  return result;
}

}  // namespace bulkhead

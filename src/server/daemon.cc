#include "server/daemon.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <thread>

#include "daemon/daemon.h"
#include "io/address.h"
#include "io/config_values.h"
#include "server/disk_label.h"
#include "server/metrics.h"

namespace bulkhead {
namespace {

struct ServerOptions {
  NodeOptions node;  // With the whole server's bandwidth and the first shard's addresses.
  std::filesystem::path data_path;
  std::uint64_t capacity = 0;
  std::uint32_t shard_count = 1;
  bool preallocate = true;
};

ServerOptions read_server_options(ConfigReader& config) {
  ServerOptions options;
  options.data_path = config.get_path("data_path");
  options.capacity = config.get_size("capacity");
  options.shard_count = config.get_integer("shard_count", 1, kMaxShardCount, 1);
  options.preallocate = config.get_bool("preallocate", true);
  NodeOptions& node = options.node;
  node.zone = config.get_string("zone");
  node.rack = config.get_string("rack");
  node.address = read_address(config, "address");
  node.recovery_address = read_address(config, "recovery_address");
  node.bandwidth_bytes_per_second = config.get_rate("bandwidth");
  node.mtu = read_mtu(config, "mtu", static_cast<std::int64_t>(node.mtu));
  node.log_size_limit = config.get_size("log_size_limit", node.log_size_limit);
  node.prewrites_log = options.preallocate;
  node.controllers = read_addresses(config, "controllers");
  node.placements = read_addresses(config, "placements");
  node.scrub.interval = config.get_duration("scrub_interval", node.scrub.interval);
  node.scrub.bytes_per_second = config.get_rate("scrub_rate", node.scrub.bytes_per_second);

  const auto require = [&config](bool condition, std::string_view key, std::string_view reason) {
    if (!condition) config.reject_value(key, reason);
  };
  require(options.capacity >= options.shard_count * kMiB, "capacity", "is below 1MiB per shard");
  require(node.bandwidth_bytes_per_second > 0, "bandwidth", "must be positive");
  require(node.scrub.bytes_per_second > 0, "scrub_rate", "must be positive");
  require(node.scrub.interval > Duration::zero(), "scrub_interval", "must be positive");
  return options;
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

Result<NodeOptions> derive_node_options(const ServerOptions& server, std::uint32_t shard_index) {
  NodeOptions node = server.node;
  BULKHEAD_ASSIGN_OR_RETURN(address, derive_shard_address(node.address, shard_index));
  BULKHEAD_ASSIGN_OR_RETURN(recovery_address,
                            derive_shard_address(node.recovery_address, shard_index));
  node.address = address;
  node.recovery_address = recovery_address;
  node.shard_index = shard_index;
  node.bandwidth_bytes_per_second /= server.shard_count;
  return node;
}

// Runs one shard on its own thread, which creates and destroys everything that uses the loop.
class ShardThread {
 public:
  ShardThread(IoContext io, const std::shared_ptr<const DiskFile>& file, ByteRange region,
              std::uint64_t capacity, const NodeOptions& options,
              absl::AnyInvocable<void(Status)> on_exit)
      : io_(std::move(io)), thread_([=, this, on_exit = std::move(on_exit)]() mutable {
          on_exit(run_shard(create_file_disk(*io_.loop, file, region), capacity, options));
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
  Status run_shard(std::unique_ptr<Disk> disk, std::uint64_t capacity, NodeOptions options) {
    Status result;
    shard_.emplace(*io_.loop, *io_.network, *disk, capacity, std::move(options),
                   [&](const Status& status) {
                     result = status;
                     io_.loop->stop();
                   });
    io_.loop->run();
    shard_.reset();
    return result;
  }

  IoContext io_;
  std::optional<Shard> shard_;
  std::jthread thread_;
};

}  // namespace

Status run_server(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  ServerOptions options = read_server_options(config);
  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kServer, options.node.zone));
  options.node.server_name = daemon->get_name();

  std::vector<std::pair<NodeOptions, IoContext>> shards;
  for (std::uint32_t index = 0; index < options.shard_count; ++index) {
    BULKHEAD_ASSIGN_OR_RETURN(node, derive_node_options(options, index));
    BULKHEAD_ASSIGN_OR_RETURN(io, daemon->create_io_context());
    shards.emplace_back(std::move(node), std::move(io));
  }
  const std::uint64_t shard_capacity = round_down(options.capacity / options.shard_count, kMiB);
  const std::uint64_t disk_size =
      kDiskLabelSize + options.shard_count * Store::compute_disk_size(shard_capacity);
  BULKHEAD_ASSIGN_OR_RETURN(file, open_disk_file({.path = options.data_path,
                                                  .creation_size = disk_size,
                                                  .preallocate = options.preallocate}));
  BULKHEAD_ASSIGN_OR_RETURN(regions, prepare_shard_regions(*file, options.shard_count));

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
        std::move(io), file, regions[node.shard_index], shard_capacity, node, [&](Status status) {
          daemon->get_loop().post([&, status = std::move(status)] { handle_exit(status); });
        }));
    threads.back()->register_metrics(daemon->get_metrics());
  }
  daemon->run(stop_shards);
  return result;
}

}  // namespace bulkhead

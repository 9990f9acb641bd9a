#include "server/shard.h"

#include <algorithm>

namespace bulkhead {
namespace {

// The file system is polled before writes at this rate could have filled it.
constexpr double kMaxFillBytesPerSecond = 4e9;
constexpr Duration kMinFileSystemPollInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxFileSystemPollInterval = std::chrono::seconds(5);

// Leaves a malformed state to the node, which refuses it.
void replace_zone_identity(Store& store, const ZoneIdentity& identity) {
  pb::NodeState state;
  if (!state.ParseFromString(store.get_node_metadata())) return;
  state.mutable_zone_identity()->set_region_id(identity.region_id);
  state.mutable_zone_identity()->set_zone_id(identity.zone_id);
  if (std::string bytes = state.SerializeAsString(); bytes != store.get_node_metadata())
    store.set_node_metadata(std::move(bytes));
}

}  // namespace

Shard::Shard(Runtime& runtime, Network& network, Disk& disk, std::uint64_t capacity,
             NodeOptions options, absl::AnyInvocable<void(const Status&)> on_failure)
    : disk_(runtime, disk), on_failure_(std::move(on_failure)), file_system_timer_(runtime) {
  const std::uint64_t log_size_limit = options.log_size_limit;
  const std::shared_ptr<SpacePool> pool = options.pool;
  Store::open(runtime, disk_,
              {.capacity = capacity,
               .on_failure =
                   [this](const Status& status) {
                     if (!node_) return on_failure_(status);
                     node_->stop_after_disk_failure([this, status] { on_failure_(status); });
                   },
               .log_size_limit = log_size_limit,
               .pool = pool},
              [this, &runtime, &network,
               options = std::move(options)](Result<std::unique_ptr<Store>> store) mutable {
                if (!store.ok()) return on_failure_(store.status());
                store_ = *std::move(store);
                if (options.forced_zone_identity)
                  replace_zone_identity(*store_, *options.forced_zone_identity);
                node_ = std::make_unique<Node>(runtime, network, *store_, std::move(options),
                                               [this] { return disk_.check_health(); });
                if (const Status status = node_->start(); !status.ok()) return on_failure_(status);
                poll_file_system();
              });
}

void Shard::poll_file_system() {
  disk_.read_free_bytes([this](std::uint64_t byte_count) {
    node_->get_replicas().get_space().set_file_system_free_bytes(byte_count);
    const Duration interval =
        from_seconds(static_cast<double>(byte_count) / kMaxFillBytesPerSecond);
    file_system_timer_.start(
        std::clamp(interval, kMinFileSystemPollInterval, kMaxFileSystemPollInterval),
        [this] { poll_file_system(); });
  });
}

void Shard::stop(Callback on_stopped) {
  if (node_) return node_->stop(std::move(on_stopped));
  on_stopped();
}

}  // namespace bulkhead

#include "server/shard.h"

namespace bulkhead {

Shard::Shard(Runtime& runtime, Network& network, Disk& disk, std::uint64_t capacity,
             NodeOptions options, absl::AnyInvocable<void(const Status&)> on_failure)
    : disk_(runtime, disk), on_failure_(std::move(on_failure)) {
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
                node_ = std::make_unique<Node>(runtime, network, *store_, std::move(options),
                                               [this] { return disk_.check_slowness(); });
                if (const Status status = node_->start(); !status.ok()) on_failure_(status);
              });
}

void Shard::stop(Callback on_stopped) {
  if (node_) return node_->stop(std::move(on_stopped));
  on_stopped();
}

}  // namespace bulkhead

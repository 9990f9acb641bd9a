#include "sim/system/server_host.h"

#include <absl/strings/match.h>

#include <cstring>

#include "controller/state/completion_counter.h"
#include "sim/system/tracked_disk.h"
#include "storage/device/space_pool.h"

namespace bulkhead::sim {
namespace {

constexpr Duration kRestartDelay = std::chrono::milliseconds(300);

struct ServerProgram final : Program {
  void stop(Callback on_stopped) override {
    CompletionCounter stops(std::move(on_stopped));
    for (const auto& shard : shards) shard->stop(stops.add_callback());
    stops.finish();
  }

  WriteTracker write_tracker;
  std::vector<std::unique_ptr<Disk>> disks;
  std::vector<std::unique_ptr<Shard>> shards;
};

}  // namespace

ServerHost::ServerHost(World& world, Verdict& verdict, DiskLayout layout, NodeOptions options)
    : Host(world, {Role::kServer, options.zone, options.server_name}),
      verdict_(verdict),
      layout_(layout),
      options_(std::move(options)),
      medium_(world, layout.get_size()) {
  medium_.set_observer([this](const Medium::Block& block) {
    for (std::size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
      std::uint64_t word = 0;
      std::memcpy(&word, &block[offset], sizeof(word));
      stored_words_.insert(word);
    }
  });
}

void ServerHost::power_off() {
  Host::power_off();
  medium_.lose_power();
}

void ServerHost::roll_back(Medium::Image blocks) {
  mark_damaged();
  count_rollback();
  medium_.restore(std::move(blocks));
}

std::vector<Shard*> ServerHost::list_shards() const {
  std::vector<Shard*> shards;
  if (const auto* program = static_cast<const ServerProgram*>(get_program())) {
    for (const auto& shard : program->shards) {
      if (shard->get_node() != nullptr) shards.push_back(shard.get());
    }
  }
  return shards;
}

Shard* ServerHost::find_shard(NodeId id) const {
  for (Shard* shard : list_shards()) {
    if (shard->get_store()->get_node_id() == id) return shard;
  }
  return nullptr;
}

std::unique_ptr<Program> ServerHost::create_program(Process& process) {
  if (std::exchange(needs_new_disk_, false)) medium_.restore({});
  const std::size_t shard_count = layout_.get_shard_count();
  std::shared_ptr<SpacePool> pool;
  std::shared_ptr<BandwidthAccount> bandwidth_account;
  std::vector<NodeId> node_ids;
  if (shard_count > 1) {
    if (medium_.get_image().empty()) layout_.format_pool(medium_, process.get_random());
    pool = std::make_shared<SpacePool>(shard_count);
    bandwidth_account = std::make_shared<BandwidthAccount>(options_.bandwidth_bytes_per_second);
    // A shard without a superblock fails to open, and no other serves until then.
    for (std::size_t index = 0; index < shard_count; ++index) {
      const Result<storage::Superblock> superblock = layout_.read_superblock(medium_, index);
      node_ids.push_back(superblock.ok() ? superblock->node_id : NodeId());
      shard_indexes_[node_ids.back()] = index;
    }
  }
  auto program = std::make_unique<ServerProgram>();
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    NodeOptions options = derive_shard_options(index);
    options.pool = pool;
    options.bandwidth_account = bandwidth_account;
    options.pool_node_ids = options.server_node_ids = node_ids;
    std::unique_ptr<Disk>& disk =
        program->disks.emplace_back(layout_.open_shard_disk(process, medium_, index));
    if (pool)
      disk = std::make_unique<TrackedDisk>(process, std::move(disk), program->write_tracker);
    program->shards.push_back(
        std::make_unique<Shard>(process, process, *disk, layout_.get_capacity(), std::move(options),
                                std::bind_front(&ServerHost::handle_failure, this, index)));
  }
  return program;
}

// Ports 1 and 2, 11 and 12, and so on.
NodeOptions ServerHost::derive_shard_options(std::uint32_t shard_index) const {
  NodeOptions options = options_;
  options.shard_index = shard_index;
  options.bandwidth_bytes_per_second /= layout_.get_shard_count();
  if (shard_index == 0) return options;
  for (std::string* address : {&options.address, &options.recovery_address})
    address->insert(address->size() - 1, std::to_string(shard_index));
  return options;
}

void ServerHost::handle_failure(std::size_t shard_index, const Status& status) {
  spdlog::debug("the store has failed: {}", get_message(status));
  if (is_damaged_) {
    const auto* program = static_cast<const ServerProgram*>(get_program());
    needs_new_disk_ = program->shards[shard_index]->get_store() == nullptr;
  } else if (!absl::StrContains(status.message(), "Input/output error")) {
    verdict_.report("store_failure", "{}: {}", get_name(), get_message(status));
  }
  exit_process(kRestartDelay);
}

}  // namespace bulkhead::sim

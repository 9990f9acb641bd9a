#include "sim/system/server_host.h"

#include <absl/strings/match.h>

#include <cstring>

#include "sim/sim_disk.h"

namespace bulkhead::sim {
namespace {

constexpr Duration kRestartDelay = std::chrono::milliseconds(300);

struct ServerProgram final : Program {
  ServerProgram(Process& process, Medium& medium, std::uint64_t capacity, NodeOptions options,
                absl::AnyInvocable<void(const Status&)> on_failure)
      : disk(process, medium),
        shard(process, process, disk, capacity, std::move(options), std::move(on_failure)) {}

  void stop(Callback on_stopped) override { shard.stop(std::move(on_stopped)); }

  SimDisk disk;
  Shard shard;
};

}  // namespace

ServerHost::ServerHost(World& world, Verdict& verdict, std::uint64_t capacity, NodeOptions options)
    : Host(world, {Role::kServer, options.zone, options.server_name}),
      verdict_(verdict),
      capacity_(capacity),
      options_(std::move(options)),
      medium_(world, Store::compute_disk_size(capacity)) {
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

Store* ServerHost::get_store() const {
  const auto* program = static_cast<const ServerProgram*>(get_program());
  return program != nullptr ? program->shard.get_store() : nullptr;
}

Node* ServerHost::get_node() const {
  const auto* program = static_cast<const ServerProgram*>(get_program());
  return program != nullptr ? program->shard.get_node() : nullptr;
}

std::unique_ptr<Program> ServerHost::create_program(Process& process) {
  if (std::exchange(needs_new_disk_, false)) medium_.restore({});
  return std::make_unique<ServerProgram>(process, medium_, capacity_, options_,
                                         std::bind_front(&ServerHost::handle_failure, this));
}

void ServerHost::handle_failure(const Status& status) {
  spdlog::debug("the store has failed: {}", get_message(status));
  if (is_damaged_) {
    needs_new_disk_ = get_store() == nullptr;
  } else if (!absl::StrContains(status.message(), "Input/output error")) {
    verdict_.report("store_failure", "{}: {}", get_name(), get_message(status));
  }
  exit_process(kRestartDelay);
}

}  // namespace bulkhead::sim

#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/shard.h"
#include "sim/medium.h"
#include "sim/system/disk_layout.h"
#include "sim/system/host.h"
#include "sim/system/verdict.h"

namespace bulkhead::sim {

// A storage server with one disk. Several shards share it through the product's SpacePool.
class ServerHost final : public Host {
 public:
  // `options` are those of the first shard, with the whole server's bandwidth.
  ServerHost(World& world, Verdict& verdict, DiskLayout layout, NodeOptions options);
  ~ServerHost() override { kill(); }

  void power_off() override;

  Medium& get_medium() { return medium_; }
  [[nodiscard]] const NodeOptions& get_options() const { return options_; }
  [[nodiscard]] const DiskLayout& get_layout() const { return layout_; }
  // Those whose stores are open, in the order of their indexes.
  [[nodiscard]] std::vector<Shard*> list_shards() const;
  [[nodiscard]] bool are_all_shards_open() const {
    return list_shards().size() == layout_.get_shard_count();
  }
  // Also for a node of an earlier disk.
  [[nodiscard]] std::size_t get_shard_index(NodeId id) const {
    return layout_.get_shard_count() > 1 ? shard_indexes_.at(id) : 0;
  }
  // Null unless its store is open.
  [[nodiscard]] Shard* find_shard(NodeId id) const;

  // A damaged disk may lose data, and is replaced if the store refuses it.
  void mark_damaged() { is_damaged_ = true; }
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }
  // Replaces the disk's content by an earlier one. Requires that the host is off.
  void roll_back(Medium::Image blocks);
  void count_rollback() {
    ++rollback_count_;
    rollback_observer_();
  }
  void set_rollback_observer(std::function<void()> observer) {
    rollback_observer_ = std::move(observer);
  }
  [[nodiscard]] std::uint64_t get_rollback_count() const { return rollback_count_; }
  // Whether a sector that starts with `word` has ever been durable on this server.
  [[nodiscard]] bool has_stored_word(std::uint64_t word) const {
    return stored_words_.contains(word);
  }

 private:
  std::unique_ptr<Program> create_program(Process& process) override;
  [[nodiscard]] NodeOptions derive_shard_options(std::uint32_t shard_index) const;
  void handle_failure(std::size_t shard_index, const Status& status);

  Verdict& verdict_;
  DiskLayout layout_;
  NodeOptions options_;
  Medium medium_;
  std::map<NodeId, std::size_t> shard_indexes_;
  absl::flat_hash_set<std::uint64_t> stored_words_;
  std::uint64_t rollback_count_ = 0;
  std::function<void()> rollback_observer_ = [] {};
  bool is_damaged_ = false;
  bool needs_new_disk_ = false;
};

}  // namespace bulkhead::sim

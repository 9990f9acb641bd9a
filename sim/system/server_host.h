#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/shard.h"
#include "sim/medium.h"
#include "sim/system/host.h"
#include "sim/system/verdict.h"

namespace bulkhead::sim {

// A storage server with one shard.
class ServerHost final : public Host {
 public:
  ServerHost(World& world, Verdict& verdict, std::uint64_t capacity, NodeOptions options);
  ~ServerHost() override { kill(); }

  void power_off() override;

  Medium& get_medium() { return medium_; }
  [[nodiscard]] const NodeOptions& get_options() const { return options_; }
  // Null unless the store is open.
  [[nodiscard]] Store* get_store() const;
  [[nodiscard]] Node* get_node() const;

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
  void handle_failure(const Status& status);

  Verdict& verdict_;
  std::uint64_t capacity_;
  NodeOptions options_;
  Medium medium_;
  absl::flat_hash_set<std::uint64_t> stored_words_;
  std::uint64_t rollback_count_ = 0;
  std::function<void()> rollback_observer_ = [] {};
  bool is_damaged_ = false;
  bool needs_new_disk_ = false;
};

}  // namespace bulkhead::sim

#pragma once

#include <functional>
#include <vector>

#include "sim/system/disk_damager.h"
#include "sim/system/tenant.h"

namespace bulkhead::sim {

// The zone's human operator: drains and removes servers, and applies the documented remedies.
class ZoneOperator {
 public:
  ZoneOperator(Workload& workload, DiskDamager& damager);

  // Passes the action that ends `mode` to `on_done`. Does nothing until the previous mode has
  // ended, so that the last call that was sent decides the mode.
  void take_out_of_service(const Host& server, pb::SetServerMode::Mode mode,
                           std::function<void(Callback undo)> on_done);
  [[nodiscard]] bool is_changing_mode() const { return is_changing_mode_; }

  // The victim stays away for good.
  void lose_victim();
  // Forces the victim's removal. The controller refuses that while the victim runs.
  void remove_victim();
  // Promotes each restarted member that waits for the victim as its witness.
  void promote_survivors();
  // These state that no disk is an old image, and do nothing in a run in which one may be, without
  // a controller's mark to show it. The calls are not repeated.
  void set_witness_timeout(Duration timeout);
  void release_awaited();
  [[nodiscard]] bool has_denied_old_disks() const { return has_denied_old_disks_; }
  void expect_unmarked_old_disk() { may_have_unmarked_old_disk_ = true; }

  // Sets it again and again, because a loss of etcd resets it. The cleanup may lower it to 1.
  void keep_overcommit_ratio();

  // Call it when the faults have stopped.
  void begin_cleanup();
  // Call it once the volumes are healthy. Asks to discard the copies that only an operator may
  // delete, and returns how many there are.
  std::size_t discard_kept_copies();

 private:
  using Survivor = std::pair<const ServerHost*, const Replica*>;

  [[nodiscard]] std::vector<Survivor> list_waiting_survivors() const;
  void set_server_mode(const Host& server, pb::SetServerMode::Mode mode,
                       std::function<void()> on_done);
  void promote_replica(const ServerHost& server, const Replica& replica);
  void repeat_lost_promotions();
  void promote_unwritten_volumes();
  void remove_lost_victim();
  void remove_awaited_victim();
  void discard_blocking_copy();
  void add_capacity();
  void deny_old_disks(const pb::WitnessRequest& statement);
  void discard_copy(const ServerHost& server, const Replica& copy);

  World& world_;
  Zone& zone_;
  const DurabilityChecker& durability_;
  DiskDamager& damager_;
  std::vector<const Host*> drained_servers_;
  std::uint64_t overcommit_ratio_ = zone_.get_options().overcommit_ratio;
  bool is_changing_mode_ = false;
  bool is_victim_lost_ = false;
  bool has_denied_old_disks_ = false;
  bool may_have_unmarked_old_disk_ = false;
};

}  // namespace bulkhead::sim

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
  void remove_lost_victim();
  void remove_awaited_victim();
  void add_capacity();
  void discard_copy(const ServerHost& server, PairId id, Sequence last_sequence);

  World& world_;
  Zone& zone_;
  DiskDamager& damager_;
  std::vector<const Host*> drained_servers_;
  bool is_changing_mode_ = false;
  bool is_victim_lost_ = false;
};

}  // namespace bulkhead::sim

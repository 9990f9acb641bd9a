#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/system/disk_damager.h"
#include "sim/system/etcd_restorer.h"

namespace bulkhead::sim {

// Injects faults at random times, and right after the protocol's critical messages. Each run
// enables its own subset of the kinds (swarm testing), so that no kind hides another.
class FaultInjector {
 public:
  // Uses the kinds in `kind_names`, or a random subset if it is empty.
  FaultInjector(Workload& workload, const std::vector<std::string>& kind_names);

  static std::vector<std::string> list_kind_names();

  void start();
  // Undoes every fault, except that the victim may stay away for good.
  void stop();

  [[nodiscard]] std::uint64_t get_fault_count() const { return fault_count_; }
  // Whether the operator's changes of server modes have been undone too.
  [[nodiscard]] bool is_stopped() const { return pending_call_count_ == 0; }

 private:
  struct Kind {
    const char* name;
    void (FaultInjector::*inject)(Host& target);
    bool needs_server;
  };
  static const std::vector<Kind>& list_kinds();

  void force_removal();
  void schedule_random_fault();
  void schedule_triggered_fault(const std::string& host_name);
  void inject_fault(Host* target);
  void handle_frame(const SentFrame& frame);
  // Runs `undo` after a random duration, or at stop().
  void undo_later(Callback undo);
  void start_later(Host& host);
  std::string draw_host_name();
  // In one direction, the other, or both.
  void block_links(const std::vector<std::string>& sources,
                   const std::vector<std::string>& destinations);
  void set_server_mode(const Host& server, pb::SetServerMode::Mode mode,
                       std::function<void()> on_done);

  void kill_process(Host& target);
  void cut_power(Host& target);
  void cut_zone_power(Host& target);
  void restart_process(Host& target);
  void hand_over_leadership(Host& target);
  void pause_process(Host& target);
  void pause_agent(Host& target);
  void isolate_host(Host& target);
  void block_random_link(Host& target);
  void split_network(Host& target);
  void cut_off_control_plane(Host& target);
  void reset_connections(Host& target);
  void delay_network(Host& target);
  void duplicate_requests(Host& target);
  void step_wall_clock(Host& target);
  void stop_etcd(Host& target);
  void disturb_etcd(Host& target);
  void lose_etcd(Host& target);
  void slow_disk(Host& target);
  void hang_disk(Host& target);
  void hang_flushes(Host& target);
  void fail_disk_writes(Host& target);
  void drain_server(Host& target);
  void remove_server(Host& target);
  void install_empty_disk(Host& target);
  void install_old_disk(Host& target);
  void damage_blocks(Host& target);
  void misdirect_writes(Host& target);

  Workload& workload_;
  World& world_;
  Zone& zone_;
  Fabric& fabric_;
  Random random_;
  DiskDamager damager_;
  EtcdRestorer restorer_;
  std::vector<std::uint64_t> weights_;
  Duration max_fault_interval_;
  double trigger_probability_;
  std::map<std::uint64_t, Callback> undo_callbacks_;
  std::uint64_t undo_count_ = 0;
  std::uint64_t fault_count_ = 0;
  std::size_t pending_call_count_ = 0;
  std::vector<const Host*> drained_servers_;
  bool is_victim_lost_ = false;
  bool is_active_ = false;
};

}  // namespace bulkhead::sim

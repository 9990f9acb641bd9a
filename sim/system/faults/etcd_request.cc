#include "sim/system/faults/fault_kind.h"

namespace bulkhead::sim {
namespace {

using namespace std::chrono_literals;

void stop_etcd(FaultContext& context, Host& /*target*/) {
  EtcdCluster::Options& options = context.zone.get_etcd().get_options();
  options.is_available = false;
  context.undo_later([&options] { options.is_available = true; });
}

void disturb_etcd(FaultContext& context, Host& /*target*/) {
  Random& random = context.random;
  context.zone.get_etcd().compact();
  EtcdCluster::Options& options = context.zone.get_etcd().get_options();
  options.lost_request_probability = random.draw_fraction() * 0.1;
  options.lost_reply_probability = random.draw_fraction() * 0.2;
  options.late_request_probability = random.draw_fraction() * 0.2;
  options.latency.spike_probability = random.draw_fraction() * 0.3;
  options.latency.max_spike = 800ms;
  context.undo_later([&options] { options = {}; });
}

// One control host talks to an etcd member that was paused, and answers range reads from its state
// at that time (etcd issue 20418). The host's transactions may be lost meanwhile.
void serve_stale_reads(FaultContext& context, Host& /*target*/) {
  EtcdCluster& etcd = context.zone.get_etcd();
  const Host& client = *context.random.draw_element(context.zone.get_control_hosts());
  etcd.get_options().stale_member = {.client = context.fabric.get_host(client.get_name()),
                                     .revision = etcd.get_revision(),
                                     .loses_transactions = context.random.draw_chance(0.5)};
  context.undo_later([&etcd] { etcd.get_options().stale_member.reset(); });
}

}  // namespace

std::vector<FaultKind> list_etcd_request_faults() {
  return {{"etcd_outage", stop_etcd},
          {"etcd_timeouts", disturb_etcd},
          {"stale_etcd_reads", serve_stale_reads}};
}

}  // namespace bulkhead::sim

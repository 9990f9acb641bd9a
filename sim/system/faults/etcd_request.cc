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
// at that time (etcd issue 20418). That member may be in a minority partition: the host's
// transactions then fail, and each server reaches either the host or the other control hosts.
void serve_stale_reads(FaultContext& context, Host& /*target*/) {
  EtcdCluster& etcd = context.zone.get_etcd();
  if (etcd.get_options().stale_member) return;
  const auto& control_hosts = context.zone.get_control_hosts();
  const Host& client = *context.random.draw_element(control_hosts);
  const bool is_minority = context.random.draw_chance(0.6);
  etcd.get_options().stale_member = {.client = context.fabric.get_host(client.get_name()),
                                     .revision = etcd.get_revision(),
                                     .loses_transactions = is_minority};
  std::vector<std::pair<std::string, std::string>> links;
  for (const auto& server : context.zone.get_servers()) {
    const bool is_with_client = context.random.draw_chance(0.5);
    for (const auto& host : control_hosts) {
      if (!is_minority || (host.get() == &client) == is_with_client) continue;
      links.emplace_back(server->get_name(), host->get_name());
      context.fabric.block_link(server->get_name(), host->get_name());
    }
  }
  // Long enough for an election and a failover.
  context.undo_after(context.random.draw_duration({}, 10s),
                     [&etcd, &fabric = context.fabric, links] {
                       etcd.get_options().stale_member.reset();
                       for (const auto& [source, destination] : links)
                         fabric.unblock_link(source, destination);
                     });
}

}  // namespace

std::vector<FaultKind> list_etcd_request_faults() {
  return {{"etcd_outage", stop_etcd},
          {"etcd_timeouts", disturb_etcd},
          {"stale_etcd_reads", serve_stale_reads}};
}

}  // namespace bulkhead::sim

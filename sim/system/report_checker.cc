#include "sim/system/report_checker.h"

#include "placement/scheduler.h"

namespace bulkhead::sim {
namespace {

// The name of the first list whose entry differs, or null.
const char* find_differing_list(const placement::Scheduler& scheduler, const placement::Node& node,
                                PairId id, const PairEntries& expected) {
  const placement::ReportedReplica* replica = node.find_replica(id);
  if ((replica != nullptr) != expected.replica.has_value() ||
      (replica != nullptr &&
       (replica->epoch != expected.replica->epoch() ||
        replica->size_bytes != expected.replica->size_bytes() ||
        replica->is_primary != expected.replica->is_primary() ||
        scheduler.get_zone().get_node(replica->peer).id != expected.replica->peer_node_id()))) {
    return "replicas";
  }
  const auto differs = [](const auto* entry, const auto& expected_entry) {
    return (entry != nullptr) != expected_entry.has_value();
  };
  const placement::TaskTracker& tracker = scheduler.get_tracker();
  if (differs(tracker.find_degraded_replica(node.index, id), expected.degraded_replica))
    return "degraded_replicas";
  if (differs(tracker.find_copy(node.index, id), expected.copy)) return "copies";
  if (differs(node.find_candidate(id), expected.candidate)) return "candidates";
  if (differs(find_by_pair_id(node.cached_copies, id), expected.cached_copy))
    return "cached_copies";
  if (differs(find_by_pair_id(node.kept_copies, id), expected.kept_copy)) return "kept_copies";
  return nullptr;
}

}  // namespace

std::optional<Violation> find_outdated_report(const Zone& zone) {
  const placement::Scheduler* scheduler = zone.find_scheduler();
  if (scheduler == nullptr) return Violation{"outdated_report", "no placement service leads"};
  for (const placement::Node& node : scheduler->get_zone().get_nodes()) {
    if (!node.is_reporting) continue;
    // A node with a new disk may report before etcd has its record.
    const auto shards = zone.list_shards();
    const auto found = std::ranges::find(
        shards, node.id, [](const Shard* each) { return each->get_store()->get_node_id(); });
    if (found == shards.end()) continue;
    const Shard* shard = *found;
    for (const auto& [volume_id, history] : zone.get_volumes()) {
      const PairId id(history.back().volume_id());
      PairEntries expected;
      for (const auto section :
           {ReportEncoder::Section::kRecovery, ReportEncoder::Section::kInventory}) {
        shard->get_node()->get_placement_session().describe_pair(id, section, expected);
      }
      if (const char* list = find_differing_list(*scheduler, node, id, expected)) {
        return Violation{"outdated_report",
                         fmt::format("placement's {} of {} differ from the server's in volume {}",
                                     list, node.get_server_name(), id)};
      }
    }
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim

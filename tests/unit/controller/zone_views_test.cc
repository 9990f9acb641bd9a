#include "controller/status/zone_views.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "sim/process.h"
#include "sim/sim_etcd.h"

namespace bulkhead {
namespace {

constexpr NodeId kViewedNodeCount(5);
constexpr VolumeId kViewedVolumeCount(30);

// Includes conditions of volumes of which the node is not a member, or that have no record.
void generate_node(NodeState& node) {
  using Condition = pb::ReplicaCondition;
  node.liveness = *rc::gen::weightedElement<Liveness>({{6, Liveness::kUp},
                                                       {1, Liveness::kUnknown},
                                                       {1, Liveness::kSuspected},
                                                       {1, Liveness::kDown}});
  for (VolumeId id = VolumeId(1); id <= kViewedVolumeCount + 1; ++id) {
    const auto state = static_cast<Condition::State>(
        *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, Condition::State_ARRAYSIZE)));
    if (state != Condition::PAIRED) node.conditions[id] = state;
  }
}

pb::VolumeRecord generate_record(VolumeId id) {
  const auto draw_below = [](std::uint64_t limit) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::uint64_t>(0, limit));
  };
  const std::uint64_t primary_index = draw_below(kViewedNodeCount);
  pb::VolumeRecord record;
  record.set_volume_id(id);
  record.set_name(std::to_string(id));
  record.set_primary_node_id(1 + primary_index);
  record.set_mirror_node_id(1 + (primary_index + 1 + draw_below(kViewedNodeCount - 1)) %
                                    kViewedNodeCount);
  record.set_is_deleted(draw_below(8) == 0);
  record.set_is_unconfirmed(!record.is_deleted() && draw_below(8) == 0);
  return record;
}

// describe_zone() derives its counts from the nodes, and describe_volume() its health from a
// record.
RC_GTEST_PROP(ZoneViewsProperty, ZoneCountsAgreeWithTheHealthOfEachVolume, ()) {
  sim::World world;
  sim::EtcdCluster cluster(world);
  sim::Process process(world, {Role::kController, "a", "controller"});
  sim::SimEtcd etcd(process, cluster);
  ZoneState zone(process, etcd, {}, [] {});
  for (NodeId id = NodeId(1); id <= kViewedNodeCount; ++id) generate_node(zone.nodes.get_node(id));
  std::map<pb::Volume::Health, std::uint64_t> expected_counts;
  for (VolumeId id = VolumeId(1); id <= kViewedVolumeCount; ++id) {
    const pb::VolumeRecord& record = zone.volumes.publish(generate_record(id));
    if (!record.is_deleted())
      ++expected_counts[describe_volume(zone, record, ClientRole::kNone).health()];
  }
  const pb::ZoneStatus status = describe_zone(zone);
  RC_ASSERT(status.healthy_count() == expected_counts[pb::Volume::HEALTHY]);
  RC_ASSERT(status.degraded_count() == expected_counts[pb::Volume::DEGRADED]);
  RC_ASSERT(status.unavailable_count() == expected_counts[pb::Volume::UNAVAILABLE]);
}

}  // namespace
}  // namespace bulkhead

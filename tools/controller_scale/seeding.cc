#include "tools/controller_scale/seeding.h"

#include <random>

#include "controller/state/etcd_keys.h"
#include "etcd_admin/blocking_etcd.h"
#include "protocol/controller_record.pb.h"
#include "protocol/node_record.pb.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

struct Placement {
  VolumeId volume_id;
  NodeId primary_id;
  NodeId mirror_id;
  std::int64_t pair_count = 1;  // Of its volume.
};

// `Pair` is a VolumeRecord or a VolumeConfig.
template <typename Pair>
void add_layout(const Placement& placement, Pair& pair) {
  if (placement.pair_count == 1) return;
  pair.mutable_layout()->set_segment_size_bytes(kVolumeSize);
  pair.mutable_layout()->set_volume_size_bytes(kVolumeSize * placement.pair_count);
  pair.mutable_placement_rules()->set_segmented_volume_id(get_owner_id(pair));
}

pb::VolumeRecord make_record(const Placement& placement, std::int64_t index) {
  pb::VolumeRecord record;
  record.set_volume_id(placement.volume_id);
  record.set_version(1);
  record.set_epoch(1);
  record.set_primary_node_id(placement.primary_id);
  record.set_mirror_node_id(placement.mirror_id);
  record.set_size_bytes(kVolumeSize);
  record.set_created_size_bytes(kVolumeSize);
  record.set_tenant(fmt::format("tenant-{}", index % kTenantCount));
  record.set_name(fmt::format("seeded-volume-{}", index));
  record.set_attachment_number(1);
  add_layout(placement, record);
  record.set_attachment_secret(fmt::format("{:016x}", get_owner_id(record)));
  record.set_attached_host(fmt::format("compute-{}", index / 20));
  if (get_segment_index(record) != 0) return record;
  record.set_create_fingerprint(placement.volume_id);
  record.add_request_fingerprints(~placement.volume_id);
  return record;
}

pb::VolumeConfig make_config(const Placement& placement) {
  pb::VolumeConfig config;
  config.set_volume_id(placement.volume_id);
  config.set_version(1);
  config.set_epoch(1);
  config.set_size_bytes(kVolumeSize);
  config.mutable_primary()->set_node_id(placement.primary_id);
  config.mutable_mirror()->set_node_id(placement.mirror_id);
  add_layout(placement, config);
  return config;
}

}  // namespace

Status seed_zone(const Supervisor& cluster, Fleet& fleet, std::size_t server_count,
                 std::int64_t volume_count, std::int64_t segment_count) {
  std::vector<Etcd::Operation> operations(server_count);
  std::vector<std::vector<Placement>> placements_by_server(server_count);
  std::mt19937_64 random(std::random_device{}());
  std::vector<std::vector<VolumeId>> standby_ids_by_server(server_count);
  const std::size_t row_count = server_count / kDomainCount;  // A row has one of each domain.
  // With both directions and both other domains, a server has 64 peers, as placement would give it.
  constexpr std::size_t kRowOffsetCount = 16;
  const auto draw_server = [&](std::size_t other, std::size_t domain_offset) {
    const std::size_t row = (other / kDomainCount + 1 + random() % kRowOffsetCount) % row_count;
    return row * kDomainCount + (other + domain_offset) % kDomainCount;
  };
  std::size_t primary = 0;
  for (std::int64_t index = 0; index < volume_count; ++index) {
    const std::int64_t pair_count = count_pairs(index, segment_count);
    const VolumeId id = pair_count == 1 ? VolumeId(random()) : get_segmented_volume_id(random());
    for (std::uint64_t offset = 0; std::cmp_less(offset, pair_count); ++offset) {
      primary = (primary + 1) % server_count;
      const std::size_t domain_offset = 1 + random() % 2;
      const std::size_t mirror = draw_server(primary, domain_offset);
      standby_ids_by_server[draw_server(primary, kDomainCount - domain_offset)].push_back(id +
                                                                                          offset);
      const Placement placement{id + offset, kFirstNodeId + primary, kFirstNodeId + mirror,
                                pair_count};
      placements_by_server[primary].push_back(placement);
      placements_by_server[mirror].push_back(placement);
      operations.push_back(
          {get_volume_key(placement.volume_id), make_record(placement, index).SerializeAsString()});
    }
  }
  fleet.visit_servers(0, server_count, [&](SyntheticServer& server) {
    const NodeId id = server.get_node_id();
    for (const Placement& placement : placements_by_server[id - kFirstNodeId]) {
      server.apply_config(make_config(placement));
    }
    for (const VolumeId volume_id : standby_ids_by_server[id - kFirstNodeId]) {
      server.add_standby(get_pair_id(volume_id), kVolumeSize);
    }
    pb::NodeRecord record;
    *record.mutable_description() = server.get_description();
    record.set_issued_incarnation(1);
    operations[id - kFirstNodeId] = {get_node_key(id), record.SerializeAsString()};
  });

  const RegionSpec& region = cluster.get_layout().region;
  BULKHEAD_ASSIGN_OR_RETURN(
      etcd,
      BlockingEtcd::open(region.list_addresses(Role::kEtcd, "a"),
                         get_tls_files(cluster, *region.list_processes(Role::kController)[0])));
  std::ranges::sort(operations, {}, &Etcd::Operation::key);
  return etcd.commit_in_batches({}, std::move(operations));
}

}  // namespace bulkhead

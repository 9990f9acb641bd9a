#include "tools/controller_scale/seeding.h"

#include <random>

#include "controller/etcd_keys.h"
#include "etcd_admin/blocking_etcd.h"
#include "protocol/controller_record.pb.h"
#include "protocol/node_record.pb.h"

namespace bulkhead {
namespace {

struct Placement {
  VolumeId volume_id;
  NodeId primary_id;
  NodeId mirror_id;
};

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
  record.set_attachment_secret(fmt::format("{:016x}", placement.volume_id));
  record.set_attached_host(fmt::format("compute-{}", index / 20));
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
  return config;
}

}  // namespace

Status seed_zone(const Supervisor& cluster, Fleet& fleet, std::size_t server_count,
                 std::int64_t volume_count) {
  std::vector<Etcd::Operation> operations(server_count);
  std::vector<std::vector<Placement>> placements_by_server(server_count);
  std::mt19937_64 random(std::random_device{}());
  for (std::int64_t index = 0; index < volume_count; ++index) {
    const std::size_t primary = index % server_count;
    // In another rack.
    const std::size_t mirror =
        (primary + kServersPerRack + random() % (server_count - 2 * kServersPerRack + 1)) %
        server_count;
    const Placement placement{VolumeId(random()), kFirstNodeId + primary, kFirstNodeId + mirror};
    placements_by_server[primary].push_back(placement);
    placements_by_server[mirror].push_back(placement);
    operations.push_back(
        {get_volume_key(placement.volume_id), make_record(placement, index).SerializeAsString()});
  }
  fleet.visit_servers(0, server_count, [&](SyntheticServer& server) {
    const NodeId id(server.get_description().member().node_id());
    for (const Placement& placement : placements_by_server[id - kFirstNodeId]) {
      server.apply_config(make_config(placement));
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

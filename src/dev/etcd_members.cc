#include "dev/etcd_members.h"

#include <absl/strings/escaping.h>

#include <set>

#include "common/files.h"
#include "deployment/provisioner.h"
#include "dev/namespaces.h"
#include "dev/polling.h"
#include "etcd_admin/member_replacement.h"
#include "etcd_admin/migration.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReplacementTimeout = std::chrono::seconds(30);
constexpr Duration kLeaderContactTimeout = std::chrono::seconds(3);
constexpr Duration kMembershipRetryInterval = std::chrono::milliseconds(200);

// Each launch writes the same random marker inside and outside the data directory.
fs::path get_inner_marker_path(const Supervisor& supervisor, const ProcessSpec& member) {
  return supervisor.get_data_directory(member) / "launch-marker";
}

bool has_lost_data(const Supervisor& supervisor, const ProcessSpec& member) {
  const auto expected = read_file(supervisor.get_run_path(member, "marker"));
  return expected.ok() && read_file(get_inner_marker_path(supervisor, member)) != expected;
}

Status launch_member(const Supervisor& supervisor, const ProcessSpec& member) {
  const std::string marker = absl::BytesToHexString(generate_random_bytes(8));
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(supervisor.get_data_directory(member)));
  BULKHEAD_RETURN_IF_ERROR(
      write_file_atomically(get_inner_marker_path(supervisor, member), marker));
  BULKHEAD_RETURN_IF_ERROR(
      write_file_atomically(supervisor.get_run_path(member, "marker"), marker));
  return supervisor.launch_process(member);
}

// The other members of the zone that are running with their data intact.
ProcessList list_intact_peers(const Supervisor& supervisor, const ProcessSpec& member) {
  ProcessList peers = supervisor.get_layout().region.list_processes(Role::kEtcd, member.zone);
  std::erase_if(peers, [&](const ProcessSpec* peer) {
    return peer == &member || !supervisor.find_pid(*peer) || has_lost_data(supervisor, *peer);
  });
  return peers;
}

Status replace_member(const Supervisor& supervisor, const ProcessSpec& member,
                      const ProcessList& peers) {
  const auto scope = NamespaceScope::enter(supervisor.get_layout().get_namespace(member));
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  std::vector<std::string> endpoints;
  for (const ProcessSpec* peer : peers) endpoints.push_back(peer->get_address());
  BULKHEAD_ASSIGN_OR_RETURN(
      replacement,
      MemberReplacement::open(get_config_path(supervisor.get_directory(), member), endpoints));
  Status status;
  // The peers may have just started, and have no leader yet.
  wait_until(
      kReplacementTimeout, [&] { return (status = replacement.add_learner()).ok(); },
      kMembershipRetryInterval);
  BULKHEAD_RETURN_IF_ERROR(status);
  BULKHEAD_RETURN_IF_ERROR(launch_member(supervisor, member));
  wait_until(
      kReplacementTimeout, [&] { return (status = replacement.promote_learner()).ok(); },
      kMembershipRetryInterval);
  BULKHEAD_RETURN_IF_ERROR(supervisor.check_running(member));
  return status;
}

TlsFiles get_tls_files(const Supervisor& supervisor, const ProcessSpec& process) {
  const fs::path directory = supervisor.get_directory() / process.config_directory;
  return {directory / "ca.pem", directory / "certificate.pem", directory / "key.pem"};
}

Status migrate_zone_of(const Supervisor& supervisor, const ProcessSpec& controller) {
  const auto scope = NamespaceScope::enter(supervisor.get_layout().get_namespace(controller));
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  std::vector<std::string> endpoints;
  for (const ProcessSpec* member :
       supervisor.get_layout().region.list_processes(Role::kEtcd, controller.zone)) {
    endpoints.push_back(member->get_address());
  }
  const TlsFiles files = get_tls_files(supervisor, controller);
  BULKHEAD_ASSIGN_OR_RETURN(identity, load_zone_identity(files));
  BULKHEAD_ASSIGN_OR_RETURN(etcd, BlockingEtcd::open(endpoints, files));
  Status status;
  // The members may have just started, and have no leader yet.
  const auto try_migration = [&, &etcd = etcd, &identity = identity] {
    status = migrate_zone(etcd, identity).status();
    return !absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status);
  };
  wait_until(kReplacementTimeout, try_migration, kMembershipRetryInterval);
  return status;
}

// The marker misses a copy that was made during the member's last run. etcd exits when the leader
// finds that its log has become shorter.
bool is_rejected_by_leader(const Supervisor& supervisor, const ProcessSpec& member) {
  const auto scope = NamespaceScope::enter(supervisor.get_layout().get_namespace(member));
  auto etcd = BlockingEtcd::open({member.get_address()}, get_tls_files(supervisor, member));
  // A member learns of a leader only from a message that has passed the check.
  const auto has_leader = [&] {
    const auto status = etcd->fetch_member_status();
    return status.ok() && status->has_leader;
  };
  wait_until(kLeaderContactTimeout,
             [&] { return !supervisor.find_pid(member) || !etcd.ok() || has_leader(); });
  return !supervisor.find_pid(member);
}

}  // namespace

Status launch_etcd_members(const Supervisor& supervisor, const ProcessList& members) {
  ProcessList outdated_members;
  ProcessList rejoining_members;
  for (const ProcessSpec* member : members) {
    if (has_lost_data(supervisor, *member)) {
      outdated_members.push_back(member);
    } else if (list_intact_peers(supervisor, *member).size() == 2) {
      rejoining_members.push_back(member);
    }
  }
  for (const ProcessSpec* member : members) {
    if (!has_lost_data(supervisor, *member)) {
      BULKHEAD_RETURN_IF_ERROR(launch_member(supervisor, *member));
    }
  }
  for (const ProcessSpec* member : rejoining_members) {
    if (is_rejected_by_leader(supervisor, *member)) outdated_members.push_back(member);
  }
  // Quorums are counted first, since launching a member makes it count as intact.
  std::vector<ProcessList> intact_peers;
  for (const ProcessSpec* member : outdated_members) {
    intact_peers.push_back(list_intact_peers(supervisor, *member));
  }
  for (std::size_t index = 0; index < outdated_members.size(); ++index) {
    const ProcessSpec& member = *outdated_members[index];
    const ProcessList& peers = intact_peers[index];
    BULKHEAD_RETURN_IF_ERROR(peers.size() == 2 ? replace_member(supervisor, member, peers)
                                               : launch_member(supervisor, member));
  }
  return {};
}

Status migrate_zones(const Supervisor& supervisor) {
  std::set<std::string> zones;
  for (const ProcessSpec* controller :
       supervisor.get_layout().region.list_processes(Role::kController)) {
    if (zones.insert(controller->zone).second)
      BULKHEAD_RETURN_IF_ERROR(migrate_zone_of(supervisor, *controller));
  }
  return {};
}

}  // namespace bulkhead

#include "sim/system/standby_checker.h"

#include "sim/system/recovered_disk.h"

namespace bulkhead::sim {
namespace {

struct Holder {
  ServerHost& server;
  std::size_t shard_index;
  const Replica& replica;
};

std::vector<Holder> list_holders(const Zone& zone) {
  std::vector<Holder> holders;
  for (const auto& server : zone.get_servers()) {
    if (server->is_damaged()) continue;
    for (const Shard* shard : server->list_shards()) {
      const std::size_t index = server->get_shard_index(shard->get_store()->get_node_id());
      for (const auto& [id, replica] : shard->get_node()->get_replicas().get_replicas())
        holders.push_back({*server, index, replica});
    }
  }
  return holders;
}

bool is_same_pair(const pb::ReplicaRecord& left, const pb::ReplicaRecord& right) {
  return left.history().SerializeAsString() == right.history().SerializeAsString() &&
         left.cutover_epoch() == right.cutover_epoch();
}

// Only the chunks that the member has not changed since the prefix say what it must hold.
std::uint64_t compare_prefix(World& world, Verdict& verdict, const Holder& standby,
                             const Holder& member) {
  const PairId id = standby.replica.get_id();
  RecoveredDisk standby_disk(world, standby.server, standby.shard_index);
  RecoveredDisk member_disk(world, member.server, member.shard_index);
  const auto record = standby_disk.read_record(id);
  const auto member_record = member_disk.read_record(id);
  if (!record || !record->copy_progress().has_prefix() || !member_record ||
      !is_same_pair(*record, *member_record)) {
    return 0;
  }
  const pb::ConsistentPrefix& prefix = record->copy_progress().prefix();
  const StoredReplica& stored = *member_disk.find_store()->find_replica(id);
  const std::uint64_t size =
      std::min(stored.size, standby_disk.find_store()->find_replica(id)->size);
  const auto report = [&](std::uint64_t offset, std::string_view problem) {
    verdict.report("wrong_standby", "volume {} on {} with the prefix {} to {}: offset {} {}", id,
                   standby.server.get_name(), prefix.sequence(), prefix.max_sequence(), offset,
                   problem);
  };
  if (prefix.max_sequence() > stored.last_sequence) report(0, "has an uncommitted write");
  std::uint64_t count = 0;
  for (std::uint64_t start = 0; start < size; start += kChunkSize) {
    const Sequence own_version =
        standby_disk.find_store()->get_chunk_version(id, start / kChunkSize);
    if (own_version > prefix.max_sequence() && own_version != kUnknownVersion)
      report(start, "has a later write");
    const Sequence version = member_disk.find_store()->get_chunk_version(id, start / kChunkSize);
    if ((version == 0 ? stored.last_sequence : version) > prefix.sequence() ||
        (version == 0 && own_version == 0))
      continue;
    const ByteRange range{start, std::min(kChunkSize, size - start)};
    const ReadResult actual = standby_disk.read(id, range);
    const ReadResult expected = member_disk.read(id, range);
    if (!actual.bad_blocks.empty() || !expected.bad_blocks.empty()) continue;
    if (actual.data.as_string_view() != expected.data.as_string_view())
      report(start, "differs from " + member.server.get_name());
    ++count;
  }
  return count;
}

}  // namespace

std::uint64_t check_standby_prefixes(World& world, Verdict& verdict, const Zone& zone) {
  if (!verdict.is_checked("wrong_standby")) return 0;
  const std::vector<Holder> holders = list_holders(zone);
  std::uint64_t count = 0;
  for (const Holder& standby : holders) {
    if (!standby.replica.get_consistent_prefix()) continue;
    const auto member = std::ranges::find_if(holders, [&](const Holder& holder) {
      return holder.replica.get_id() == standby.replica.get_id() && holder.replica.is_paired();
    });
    if (member != holders.end()) count += compare_prefix(world, verdict, standby, *member);
  }
  return count;
}

std::optional<Violation> find_outdated_standby(const Zone& zone) {
  const std::vector<Holder> holders = list_holders(zone);
  for (const Holder& standby : holders) {
    if (!standby.replica.get_consistent_prefix()) continue;
    for (const Holder& member : holders) {
      const std::uint64_t version = member.replica.get_config().version();
      if (member.replica.get_id() != standby.replica.get_id() || !member.replica.is_paired() ||
          standby.replica.get_durable_version() >= version) {
        continue;
      }
      return Violation{"outdated_standby",
                       fmt::format("the standby of volume {} on {} lacks the config's version {}",
                                   standby.replica.get_id(), standby.server.get_name(), version)};
    }
  }
  return std::nullopt;
}

}  // namespace bulkhead::sim

#include "sim/system/durability_checker.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "protocol/membership.pb.h"
#include "protocol/segment_layout.h"

namespace bulkhead::sim {
namespace {

std::array<NodeId, 2> get_member_node_ids(const pb::VolumeRecord& record) {
  return {NodeId(record.primary_node_id()), NodeId(record.mirror_node_id())};
}

ByteRange get_volume_range(const pb::VolumeRecord& pair) {
  return {get_segment_offset(pair), pair.size_bytes()};
}

// `range` and the offsets of the bad blocks count from the start of the volume.
ReadResult read_volume_range(RecoveredDisk& disk, const pb::VolumeRecord& pair, ByteRange range) {
  ReadResult content =
      disk.read(PairId(pair.volume_id()), {range.offset - get_segment_offset(pair), range.length});
  for (std::uint64_t& offset : content.bad_blocks) offset += get_segment_offset(pair);
  return content;
}

std::optional<Violation> check_readable_blocks(const VolumeModel& model, ByteRange range,
                                               const ReadResult& content) {
  const auto data = content.data.as_span();
  if (content.bad_blocks.empty()) return model.check_content(range, data);
  for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kBlockSize) {
    if (std::ranges::count(content.bad_blocks, offset) > 0) continue;
    if (auto violation = model.check_content({offset, kBlockSize},
                                             data.subspan(offset - range.offset, kBlockSize))) {
      return violation;
    }
  }
  return std::nullopt;
}

std::optional<Violation> check_acknowledged_writes(const VolumeModel& model, ByteRange range,
                                                   const ReadResult& content) {
  for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kSectorSize) {
    const auto sector = content.data.as_span().subspan(offset - range.offset);
    if (std::ranges::count(content.bad_blocks, round_down(offset, kBlockSize)) == 0 &&
        !model.holds_acknowledged_write(offset, sector)) {
      return Violation{"stale_read", fmt::format("offset {} lacks an acknowledged write", offset)};
    }
  }
  return std::nullopt;
}

// Whether the member on `server` will not serve before it has met its peer, whose seal a rebuild
// has lifted. See LiftedSeals.
bool is_awaiting_source(const Zone& zone, const ServerHost& server, const pb::VolumeRecord& pair) {
  auto [node_id, peer_id] = get_member_node_ids(pair);
  if (&zone.get_server(node_id) != &server) std::swap(node_id, peer_id);
  if (std::ranges::count(pair.lifted_seals().node_ids(), peer_id) == 0) return false;
  const Shard* shard = server.find_shard(node_id);
  if (shard == nullptr) return true;
  const Replica* replica = shard->get_node()->get_replicas().find_replica(PairId(pair.volume_id()));
  return replica != nullptr &&
         (replica->get_epoch() < pair.lifted_seals().epoch() || replica->needs_witness());
}

// Whether the last cutover in the replica's history lost against a failover. An old disk that holds
// its complete copy cannot tell it from a later cutover that named the same server.
bool has_uncommitted_cutover(const pb::ReplicaRecord& replica, const Zone::RecordHistory& history) {
  const Epoch epoch(replica.cutover_epoch());
  return std::ranges::adjacent_find(history, [&](const auto& previous, const auto& record) {
           return previous.epoch() == epoch && record.epoch() == epoch + 1 &&
                  !is_cutover(previous, record);
         }) != history.end();
}

}  // namespace

DurabilityChecker::DurabilityChecker(World& world, Verdict& verdict, Zone& zone)
    : world_(world), verdict_(verdict), zone_(zone) {
  zone.add_record_observer(std::bind_front(&DurabilityChecker::handle_record, this));
  zone.add_delivery_observer([this](const SentFrame& frame, Duration) { handle_frame(frame); });
}

VolumeModel& DurabilityChecker::add_volume(VolumeId id) {
  return models_.try_emplace(id, id).first->second;
}

void DurabilityChecker::add_clone(VolumeId id, const VolumeModel& snapshot) {
  models_.try_emplace(id, snapshot.make_clone(id, models_.size()));
}

std::set<VolumeId> DurabilityChecker::list_served_volumes(const ServerHost& server) const {
  std::set<VolumeId> ids;
  for (const auto& [id, history] : zone_.get_volumes()) {
    if (std::ranges::any_of(history, [&](const pb::VolumeRecord& record) {
          return std::ranges::count(zone_.get_members(record), &server) > 0;
        })) {
      ids.insert({id, get_owner_id(history.back())});
    }
  }
  return ids;
}

void DurabilityChecker::record_rollback(const ServerHost& server) {
  rolled_back_servers_.insert(server.get_name());
  for (const VolumeId id : list_served_volumes(server)) forkable_ids_.insert(id);
}

bool DurabilityChecker::may_keep_copy(NodeId node_id, const pb::ReplicaRecord& record,
                                      bool has_later_writes) const {
  const VolumeId id(record.config().volume_id());
  if (forkable_ids_.contains(id)) return true;
  if (has_later_writes) return unproven_removals_.contains({id, node_id});
  const Zone::RecordHistory& history = zone_.get_volumes().at(id);
  return count_cutovers(history) > PairHistory::kMaxCutoverCount ||
         (rolled_back_servers_.contains(zone_.get_server(node_id).get_name()) &&
          has_uncommitted_cutover(record, history));
}

void DurabilityChecker::audit_last_copies() {
  std::deque<RecoveredDisk> disks;
  for (const auto& server : zone_.get_servers()) {
    for (std::size_t index = 0; index < server->get_layout().get_shard_count(); ++index)
      disks.emplace_back(world_, *server, index);
  }
  for (const auto& [id, history] : zone_.get_volumes()) {
    const pb::VolumeRecord& record = history.back();
    if (record.is_deleted() || !models_.contains(get_owner_id(record))) continue;
    const VolumeModel& model = models_.at(get_owner_id(record));
    if (model.is_reverting()) continue;
    for (const ByteRange range : model.list_checked_ranges(get_volume_range(record))) {
      std::vector<Buffer> copies;
      copies.reserve(disks.size());
      for (RecoveredDisk& disk : disks)
        copies.push_back(read_volume_range(disk, record, range).data);
      for (std::uint64_t position = 0; position < range.length; position += kSectorSize) {
        const std::uint64_t offset = range.offset + position;
        if (std::ranges::none_of(copies, [&](const Buffer& copy) {
              return model.holds_acknowledged_write(offset, copy.as_span().subspan(position));
            })) {
          return verdict_.report("deleted_last_copy",
                                 "volume {}: no disk has the acknowledged write at offset {}", id,
                                 offset);
        }
      }
    }
  }
}

void DurabilityChecker::check_acknowledgement(const pb::VolumeConfig& volume,
                                              const VolumeModel::Write& write,
                                              Duration start_time) {
  const VolumeId id(volume.volume_id());
  const auto find_pair = [&](std::uint64_t offset) {
    return volume.has_layout() ? id + offset / volume.layout().segment_size_bytes() : id;
  };
  for (VolumeId pair_id = find_pair(write.range.offset);
       pair_id <= find_pair(write.range.get_end() - 1); ++pair_id) {
    acknowledgement_observer_(pair_id);
    paired_times_[pair_id] = std::max(paired_times_[pair_id], start_time);
  }
  const auto is_on_two_members = [&](VolumeId pair_id, std::uint64_t word) {
    const Zone::RecordHistory& history = zone_.get_volumes().at(pair_id);
    return std::any_of(history.rbegin(), history.rend(), [&](const pb::VolumeRecord& record) {
      const auto [primary, mirror] = zone_.get_members(record);
      return primary->has_stored_word(word) && mirror->has_stored_word(word);
    });
  };
  for (std::uint64_t offset = write.range.offset; offset < write.range.get_end();
       offset = round_down(offset + kBlockSize, kBlockSize)) {
    if (!models_.at(id).is_write_stored(write, offset,
                                        std::bind_front(is_on_two_members, find_pair(offset)))) {
      verdict_.report("early_acknowledgement",
                      "volume {}: write #{} at offset {} is not durable on two members", id,
                      write.order.write_number, offset);
    }
  }
}

// A server that is down or damaged may have stored it.
void DurabilityChecker::check_fence(const pb::VolumeConfig& volume,
                                    std::uint64_t attachment_number) {
  // No client knows the further segments of a resize that has not completed.
  const std::uint64_t pair_count = volume.has_layout() ? count_segments(volume.layout()) : 1;
  for (std::uint64_t index = 0; index < pair_count; ++index) {
    const VolumeId pair_id(volume.volume_id() + index);
    const Zone::RecordHistory& history = zone_.get_volumes().at(pair_id);
    const auto has_fence = [&](const Shard* shard) {
      const Replica* replica = shard->get_node()->get_replicas().find_replica(PairId(pair_id));
      return replica != nullptr && replica->get_config().attachment_number() > attachment_number;
    };
    const auto may_have_stored_fence = [&](const auto& server) {
      return !server->are_all_shards_open() || server->is_damaged() ||
             std::ranges::any_of(server->list_shards(), has_fence);
    };
    const auto has_replica = [&](const ServerHost* server) {
      return std::ranges::any_of(server->list_shards(), [&](const Shard* shard) {
        return shard->get_store()->find_replica(PairId(pair_id)) != nullptr;
      });
    };
    if (std::ranges::none_of(zone_.get_servers(), may_have_stored_fence) &&
        std::ranges::any_of(zone_.get_members(history.back()), has_replica)) {
      verdict_.report("unstored_fence", "volume {}: no server has the end of attachment {}",
                      pair_id, attachment_number);
    }
  }
}

// A store must refuse a damaged log, because a rollback is safe only while it has a witness.
void DurabilityChecker::handle_frame(const SentFrame& frame) {
  pb::ControllerToNode message;
  if (frame.sender.role != Role::kController || frame.receiver.role != Role::kServer ||
      !frame.frame.parse_into(message) || !message.registered().is_rolled_back()) {
    return;
  }
  const auto server =
      std::ranges::find(zone_.get_servers(), frame.receiver.name, &ServerHost::get_name);
  if ((*server)->get_rollback_count() == 0) {
    verdict_.report("truncated_log", "{} has gone back without an old disk", frame.receiver.name);
  }
}

void DurabilityChecker::handle_record(const Zone::RecordHistory& history) {
  const pb::VolumeRecord& record = history.back();
  if (record.is_deleted()) return;
  const auto members = zone_.get_members(record);
  if (members[0]->get_options().rack == members[1]->get_options().rack) {
    verdict_.report("shared_rack", "volume {} epoch {}", record.volume_id(), record.epoch());
  }
  if (history.size() < 2) {
    restore_counts_[VolumeId(record.volume_id())] = zone_.get_etcd().get_erase_count();
    return;
  }
  const pb::VolumeRecord& previous = history[history.size() - 2];
  if (record.history_id() != previous.history_id()) forkable_ids_.emplace(record.volume_id());
  const std::uint64_t restore_count = zone_.get_etcd().get_erase_count();
  if (std::exchange(restore_counts_[VolumeId(record.volume_id())], restore_count) !=
      restore_count) {
    check_rebuilt_record(record, previous);
  } else if (record.version() < previous.version() || record.epoch() < previous.epoch() ||
             previous.is_deleted()) {
    verdict_.report("record_regressed", "volume {}: version {} follows version {}",
                    record.volume_id(), record.version(), previous.version());
  } else {
    check_seal(record, previous);
  }
  // A cutover can replace a member with another node of the same server.
  if (std::ranges::is_permutation(get_member_node_ids(record), get_member_node_ids(previous)))
    return;
  record_removal(history);
  for (ServerHost* server : members) {
    if (!server->is_damaged()) audit_server(*server);
  }
}

// Otherwise a restarted source could take writes that its candidate lacks, just before the commit.
void DurabilityChecker::check_seal(const pb::VolumeRecord& record,
                                   const pb::VolumeRecord& previous) {
  ServerHost& source = *zone_.get_members(record)[0];
  if (!is_cutover(previous, record) || source.is_damaged()) return;
  const auto stored =
      RecoveredDisk(world_, source, zone_.get_shard_index(NodeId(record.primary_node_id())))
          .read_record(PairId(record.volume_id()));
  if (!stored || stored->sealed_epoch() != previous.epoch()) {
    verdict_.report("unsealed_cutover", "volume {}: the disk of {} has no seal of epoch {}",
                    record.volume_id(), source.get_name(), previous.epoch());
  }
}

// A copy inherits its source's lack of proof, so a restart of any earlier member counts.
void DurabilityChecker::record_removal(const Zone::RecordHistory& history) {
  const VolumeId id(history.back().volume_id());
  const auto member_ids = get_member_node_ids(history.back());
  for (const NodeId removed_id : get_member_node_ids(history[history.size() - 2])) {
    const ServerHost* removed = &zone_.get_server(removed_id);
    const auto has_restarted = [&](const ServerHost* server) {
      return server != removed && server->get_start_time() > paired_times_[id];
    };
    if (std::ranges::count(member_ids, removed_id) == 0 &&
        std::ranges::any_of(history, [&](const pb::VolumeRecord& record) {
          return std::ranges::any_of(zone_.get_members(record), has_restarted);
        })) {
      unproven_removals_.emplace(id, removed_id);
    }
  }
}

// The rebuild may drop a config that no server has, or that only the victim had.
void DurabilityChecker::check_rebuilt_record(const pb::VolumeRecord& record,
                                             const pb::VolumeRecord& previous) {
  for (const Shard* shard : zone_.list_shards()) {
    const Replica* replica =
        shard->get_node()->get_replicas().find_replica(PairId(record.volume_id()));
    if (replica != nullptr && (replica->get_config().version() >= record.version() ||
                               replica->get_epoch() >= record.epoch())) {
      verdict_.report("record_regressed",
                      "volume {}: rebuilt with version {}, and node {:016x} has {}",
                      record.volume_id(), record.version(), shard->get_store()->get_node_id(),
                      replica->get_config().version());
    }
  }
  const auto previous_members = zone_.get_members(previous);
  if (!std::ranges::is_permutation(zone_.get_members(record), previous_members)) {
    forkable_ids_.emplace(record.volume_id());
  }
  if (std::ranges::none_of(previous_members, &ServerHost::is_damaged)) return;
  for (ServerHost* server : zone_.get_members(record)) {
    if (std::ranges::count(previous_members, server) == 0) {
      reinstated_members_.emplace(record.volume_id(), server->get_name());
    }
  }
}

void DurabilityChecker::audit_server(ServerHost& server) {
  ++audit_count_;
  for (std::size_t index = 0; index < server.get_layout().get_shard_count(); ++index)
    audit_shard(server, index);
}

void DurabilityChecker::audit_shard(ServerHost& server, std::size_t shard_index) {
  const auto is_on_shard = [&](NodeId id) {
    return &zone_.get_server(id) == &server && zone_.get_shard_index(id) == shard_index;
  };
  RecoveredDisk disk(world_, server, shard_index);
  const Status status = disk.get_status();
  if (!status.ok() && !absl::IsNotFound(status)) {
    return verdict_.report("unrecoverable_disk", "{}: {}", server.get_name(), get_message(status));
  }
  for (const auto& [id, history] : zone_.get_volumes()) {
    const pb::VolumeRecord& record = history.back();
    if (!record.is_deleted() && models_.contains(get_owner_id(record)) &&
        std::ranges::any_of(get_member_ids(record), is_on_shard)) {
      audit_replica(disk, server, record);
    }
  }
}

void DurabilityChecker::audit_replica(RecoveredDisk& disk, const ServerHost& server,
                                      const pb::VolumeRecord& record) {
  const VolumeModel& model = models_.at(get_owner_id(record));
  if (model.is_reverting()) return;
  const PairId pair_id(record.volume_id());
  const auto stored = disk.read_record(pair_id);
  const bool is_reinstated =
      reinstated_members_.contains({VolumeId(record.volume_id()), server.get_name()});
  if (is_reinstated && (!stored || stored->is_suspect() || stored->is_stale())) return;
  // Its rejoin delivers the unacknowledged writes that the lost pair's reads have returned.
  const auto check_blocks = is_reinstated && is_awaiting_source(zone_, server, record)
                                ? check_acknowledged_writes
                                : check_readable_blocks;
  // etcd lost this cutover before its candidate heard of it, and an old disk may have lost the
  // seal, so the former pair may go on. The audits resume with the config that the rebuild commits.
  if (stored && stored->is_candidate() && stored->completed_epoch() != 0 &&
      std::ranges::any_of(zone_.get_members(record), &ServerHost::get_rollback_count) &&
      restore_counts_.at(VolumeId(record.volume_id())) != zone_.get_etcd().get_erase_count()) {
    return;
  }
  // A copy from a damaged disk has error markers until it is repaired.
  const bool may_have_markers =
      may_have_bad_blocks_ || std::ranges::any_of(zone_.get_servers(), &ServerHost::is_damaged);
  for (const ByteRange range : model.list_checked_ranges(get_volume_range(record))) {
    const ReadResult content = read_volume_range(disk, record, range);
    std::optional<Violation> violation = check_blocks(model, range, content);
    if (!content.bad_blocks.empty() && !may_have_markers) {
      violation = {"bad_block", fmt::format("volume {} offset {}", record.volume_id(),
                                            content.bad_blocks.front())};
    }
    if (violation) {
      return verdict_.report("lost_write", "on the disk of {} in epoch {}: {}: {}",
                             server.get_name(), record.epoch(), violation->check,
                             violation->details);
    }
  }
}

}  // namespace bulkhead::sim

#include "sim/system/primary_checker.h"

#include "protocol/timing.h"

namespace bulkhead::sim {

PrimaryChecker::PrimaryChecker(Verdict& verdict, Zone& zone) : verdict_(verdict), zone_(zone) {
  zone.add_delivery_observer([this](const SentFrame& frame, Duration) {
    if (frame.sender.role == Role::kAgent && frame.receiver.role == Role::kServer) {
      handle_request(frame);
    }
  });
  zone.add_frame_observer([this](const SentFrame& frame) {
    if (frame.sender.role == Role::kServer && frame.receiver.role == Role::kAgent) {
      handle_reply(frame);
    } else if (frame.sender.role == Role::kAgent && frame.receiver.role == Role::kServer) {
      handle_sent_read(frame);
    }
  });
}

std::map<Epoch, PrimaryChecker::Primary> PrimaryChecker::list_primaries(VolumeId id) const {
  std::map<Epoch, Primary> primaries;
  for (const auto& server : zone_.get_servers()) {
    for (const Shard* shard : server->list_shards()) {
      const Replica* replica = shard->get_node()->get_replicas().find_replica(get_pair_id(id));
      if (replica != nullptr && replica->is_primary())
        primaries[replica->get_epoch()] = {server.get(), shard->get_node()};
    }
  }
  return primaries;
}

void PrimaryChecker::handle_request(const SentFrame& frame) {
  pb::ClientMessage request;
  if (!frame.frame.parse_into(request) || !request.has_io()) return;
  check_leases(VolumeId(request.volume_id()));
  const RequestKey key{frame.connection_id, request.volume_id(), request.session_id(),
                       request.request_id()};
  const auto primaries = list_primaries(VolumeId(request.volume_id()));
  if (request.io().kind() == pb::IoRequest::READ && !primaries.empty() &&
      primaries.rbegin()->second.server->get_name() != frame.receiver.name) {
    superseded_reads_[key] = primaries.rbegin()->first;
  }
}

// The mirror may answer before the read reaches the primary, so such a read begins when it is sent.
void PrimaryChecker::handle_sent_read(const SentFrame& frame) {
  pb::ClientMessage request;
  if (!frame.frame.parse_into(request) || request.io().pairing_id() == 0) return;
  const std::tuple key(frame.sender.name, VolumeId(request.volume_id()), request.request_id());
  const auto primaries = list_primaries(VolumeId(request.volume_id()));
  superseded_answer_counts_.erase(key);
  if (!primaries.empty() && primaries.rbegin()->second.server->get_name() != frame.receiver.name)
    superseded_answer_counts_[key] = 0;
}

void PrimaryChecker::count_partial_proof(const SentFrame& frame, const pb::ServerMessage& reply) {
  const auto found = superseded_answer_counts_.find(
      {frame.receiver.name, VolumeId(reply.volume_id()), reply.request_id()});
  if (found == superseded_answer_counts_.end() || ++found->second < 2) return;
  verdict_.report("superseded_read", "volume {}: both members of a replaced pair have answered",
                  reply.volume_id());
}

void PrimaryChecker::handle_reply(const SentFrame& frame) {
  pb::ServerMessage reply;
  if (!frame.frame.parse_into(reply)) return;
  if (reply.has_opened()) check_leases(VolumeId(reply.volume_id()));
  const auto read = superseded_reads_.extract(
      {frame.connection_id, VolumeId(reply.volume_id()), reply.session_id(), reply.request_id()});
  if (reply.io().is_unproven() || reply.is_pairing_current())
    return count_partial_proof(frame, reply);
  if (!read || !reply.has_io()) return;
  // The role may have returned to this server since.
  for (const auto& [epoch, primary] : list_primaries(VolumeId(reply.volume_id()))) {
    if (epoch >= read.mapped() && primary.server->get_name() == frame.sender.name) return;
  }
  verdict_.report("superseded_read", "volume {}: {} has answered after epoch {} replaced it",
                  reply.volume_id(), frame.sender.name, read.mapped());
}

void PrimaryChecker::check_leases(VolumeId id) {
  const auto primaries = list_primaries(id);
  for (const auto& [epoch, primary] : primaries) {
    const auto& [server, node] = primary;
    const auto& [latest_epoch, latest] = *primaries.rbegin();
    const Lease& lease = node->get_lease();
    Process& process = *server->get_process();
    // No server relies on a lease during which its clock has stood still. See handle_reply().
    const bool spans_freeze = lease.expires_at <= process.get_frozen_time() + kLeaseTerm;
    if (epoch != latest_epoch && !spans_freeze &&
        lease.covers_volume(get_pair_id(id), process.get_time())) {
      verdict_.report("two_primaries", "volume {}: {} has a lease in epoch {}, and {} is in {}", id,
                      server->get_name(), epoch, latest.server->get_name(), latest_epoch);
    }
  }
}

}  // namespace bulkhead::sim

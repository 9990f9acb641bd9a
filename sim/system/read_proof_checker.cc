#include "sim/system/read_proof_checker.h"

#include "protocol/segment_layout.h"

namespace bulkhead::sim {

ReadProofChecker::ReadProofChecker(World& world, Verdict& verdict, Zone& zone)
    : world_(world), verdict_(verdict), zone_(zone) {
  zone.add_delivery_observer([this](const SentFrame& frame, Duration) {
    if (frame.sender.role == Role::kServer && frame.receiver.role == Role::kAgent)
      record_reply(frame);
  });
}

void ReadProofChecker::check_read(const std::string& host_name, VolumeId id, Duration start_time) {
  if (proof_times_[{host_name, id}] >= start_time) return;
  verdict_.report("unproven_read", "volume {}: {} has completed a read without a proof", id,
                  host_name);
}

void ReadProofChecker::record_reply(const SentFrame& frame) {
  pb::ServerMessage reply;
  if (!frame.frame.parse_into(reply)) return;
  const bool is_read_reply = reply.has_io() && !frame.frame.payload.empty();
  if (!is_read_reply && !reply.is_pairing_current()) return;
  const VolumeId pair_id(reply.volume_id());
  if (!is_read_reply || reply.io().is_unproven()) {
    PartialProof& proof = partial_proofs_[{frame.receiver.name, pair_id, reply.request_id()}];
    (is_read_reply ? proof.has_reply : proof.has_confirmation) = true;
    if (!proof.has_reply || !proof.has_confirmation) return;
  }
  const auto history = zone_.get_volumes().find(pair_id);
  if (history != zone_.get_volumes().end())
    proof_times_[{frame.receiver.name, get_owner_id(history->second.back())}] = world_.get_time();
}

}  // namespace bulkhead::sim

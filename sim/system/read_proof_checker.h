#pragma once

#include <map>
#include <tuple>

#include "protocol/data.pb.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// The client's part of P2: a read completes only after its host has received a reply that the
// primary has proven, or both an unproven reply and the mirror's confirmation.
class ReadProofChecker {
 public:
  ReadProofChecker(World& world, Verdict& verdict, Zone& zone);

  // For a read of volume `id` that began at `start_time` and has just succeeded.
  void check_read(const std::string& host_name, VolumeId id, Duration start_time);

 private:
  struct PartialProof {
    bool has_reply = false;
    bool has_confirmation = false;
  };
  // The host, the pair and the request.
  using ReadKey = std::tuple<std::string, VolumeId, std::uint64_t>;

  void record_reply(const SentFrame& frame);

  World& world_;
  Verdict& verdict_;
  Zone& zone_;
  // Entries stay, because two processes of one host may use the same request id.
  std::map<ReadKey, PartialProof> partial_proofs_;
  // By host and volume: when the last proof became complete.
  std::map<std::pair<std::string, VolumeId>, Duration> proof_times_;
};

}  // namespace bulkhead::sim

#pragma once

#include <map>
#include <tuple>

#include "protocol/data.pb.h"
#include "sim/system/zone.h"

namespace bulkhead::sim {

// P2: at most one primary serves a volume at any moment. A guest talks to one primary at a time, so
// its reads rarely expose a second one; this check looks at the servers instead.
class PrimaryChecker {
 public:
  PrimaryChecker(Verdict& verdict, Zone& zone);

 private:
  struct Primary {
    ServerHost* server = nullptr;
    Node* node = nullptr;
  };

  // The connection, the volume, the session and the request. Each client numbers the last two
  // from 1, so they repeat on other connections.
  using RequestKey = std::tuple<std::uint64_t, VolumeId, std::uint64_t, std::uint64_t>;
  // The running servers that take themselves for a volume's primary, by epoch.
  [[nodiscard]] std::map<Epoch, Primary> list_primaries(VolumeId id) const;

  void handle_request(const SentFrame& frame);
  void handle_sent_read(const SentFrame& frame);
  void count_partial_proof(const SentFrame& frame, const pb::ServerMessage& reply);
  void handle_reply(const SentFrame& frame);
  void check_leases(VolumeId id);

  Verdict& verdict_;
  Zone& zone_;
  // Reads that reached a server when another was the primary of a later epoch, and that epoch.
  std::map<RequestKey, Epoch> superseded_reads_;
  // Reads whose clients ask the mirror, and that were sent when another server was the primary of a
  // later epoch: by agent, volume and request, how many of the two answers have been sent.
  std::map<std::tuple<std::string, VolumeId, std::uint64_t>, int> superseded_answer_counts_;
};

}  // namespace bulkhead::sim

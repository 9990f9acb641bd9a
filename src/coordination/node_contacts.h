#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/types.h"

namespace bulkhead {

// The nodes that have recently sent a message to one candidate of an election.
class NodeContacts {
 public:
  // Longer than a node takes to try all candidates, if the leader does not answer.
  static constexpr Duration kContactTimeout = std::chrono::seconds(4);

  void record_contact(NodeId id, Time now);
  // Counts the nodes whose contacts have gone on for at least `minimum_duration`.
  [[nodiscard]] std::size_t count_nodes(Time now, Duration minimum_duration = {});

 private:
  struct Period {
    Time first_contact_at;
    Time last_contact_at;
  };

  absl::flat_hash_map<NodeId, Period> periods_;
};

}  // namespace bulkhead

#pragma once

#include <utility>

#include "io/network.h"

namespace bulkhead {

// Tells a reply that waits behind other data from a peer that is silent. The host of a paused
// process acknowledges data too, so of the sent bytes only those ahead of the request count.
class TransferMonitor {
 public:
  // Call just before sending the request.
  void start(const Connection& connection) {
    counts_ = connection.read_transfer_counts();
    request_offset_ = counts_.queued_bytes;
  }

  // Whether the request or its reply has advanced since the last call of either method.
  bool check_progress(const Connection& connection) {
    const TransferCounts previous = std::exchange(counts_, connection.read_transfer_counts());
    return counts_.received_bytes > previous.received_bytes ||
           (previous.delivered_bytes < request_offset_ &&
            counts_.delivered_bytes > previous.delivered_bytes);
  }

 private:
  TransferCounts counts_;
  std::uint64_t request_offset_ = 0;
};

}  // namespace bulkhead

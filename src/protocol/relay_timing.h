#pragma once

#include "common/types.h"

namespace bulkhead {

// These timeouts bound how late a relayed piece can cross either hop ("Budget" in
// docs/internals/relay.md).

// A connection is reset if a ping or a close that follows the pieces has no answer after this long.
inline constexpr Duration kRelayDeliveryTimeout = std::chrono::milliseconds(1500);
// How often a client checks that the pieces which it has forwarded are acknowledged.
inline constexpr Duration kRelayDeliveryCheckInterval = std::chrono::milliseconds(500);
// A client that has not run for this long forwards nothing that it has received meanwhile.
inline constexpr Duration kRelayPauseLimit = std::chrono::seconds(2);
// After the end of its stream: the first hop, a pause, two checks and the second hop.
inline constexpr Duration kRelayPieceLifetime =
    2 * kRelayDeliveryTimeout + kRelayPauseLimit + 2 * kRelayDeliveryCheckInterval;

}  // namespace bulkhead

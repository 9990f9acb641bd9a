#pragma once

#include "sim/system/zone.h"

namespace bulkhead::sim {

// No event of a running server does more than kMaxTurnWork. A server that is still opening its
// disk has no heartbeat or request to delay.
inline void start_turn_checks(World& world, Verdict& verdict, Zone& zone) {
  world.set_long_turn_handler([&verdict, &zone](const std::string& name, std::uint64_t work) {
    for (const auto& server : zone.get_servers()) {
      if (server->get_name() != name || !server->are_all_shards_open()) continue;
      verdict.report("long_turn", "{} did {} units of work in one event", name, work);
    }
  });
}

}  // namespace bulkhead::sim

#include "coordination/node_contacts.h"

#include <algorithm>

namespace bulkhead {

void NodeContacts::record_contact(NodeId id, Time now) {
  Period& period = periods_.try_emplace(id, Period{now, now}).first->second;
  if (now - std::exchange(period.last_contact_at, now) > kContactTimeout)
    period.first_contact_at = now;
}

std::size_t NodeContacts::count_nodes(Time now, Duration minimum_duration) {
  absl::erase_if(periods_, [now](const auto& entry) {
    return now - entry.second.last_contact_at > kContactTimeout;
  });
  return std::ranges::count_if(periods_, [minimum_duration](const auto& entry) {
    return entry.second.last_contact_at - entry.second.first_contact_at >= minimum_duration;
  });
}

}  // namespace bulkhead

#include "client/client_context.h"

namespace bulkhead {

std::shared_ptr<NodeLink> ClientContext::get_link(const std::string& zone, const pb::Member& member,
                                                  LinkPurpose purpose) {
  const std::string& address =
      purpose == LinkPurpose::kRelay ? member.recovery_address() : member.address();
  std::weak_ptr<NodeLink>& entry = links[{zone, address, purpose}];
  std::shared_ptr<NodeLink> link = entry.lock();
  if (link == nullptr) {
    link = std::make_shared<NodeLink>(runtime, network, congested_at, *host_window, zone, address,
                                      member.address());
    entry = link;
  }
  return link;
}

VolumeLocator& ClientContext::get_locator(const std::string& zone,
                                          const std::vector<std::string>& controllers) {
  return locators.try_emplace({zone, controllers}, runtime, network, zone, controllers)
      .first->second;
}

}  // namespace bulkhead

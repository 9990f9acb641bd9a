#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "client/connection_pool.h"
#include "client/group_cut_table.h"
#include "client/node_link.h"
#include "client/volume_locator.h"

namespace bulkhead {

class SnapshotChannel;
class VolumeSession;

// What the volumes of one BlockClient share.
struct ClientContext {
  ClientContext(Runtime& runtime, Network& network, std::uint64_t lock_id,
                GroupCutTable& group_cuts)
      : runtime(runtime), network(network), lock_id(lock_id), group_cuts(group_cuts) {}

  // A relay never shares a link with requests, even if a node's two ports have been exchanged.
  enum class LinkPurpose { kRequests, kRelay };

  std::shared_ptr<NodeLink> get_link(const std::string& zone, const pb::Member& member,
                                     LinkPurpose purpose);
  VolumeLocator& get_locator(const std::string& zone, const std::vector<std::string>& controllers);

  Runtime& runtime;
  Network& network;
  std::uint64_t lock_id;  // See Open.lock_id.
  GroupCutTable& group_cuts;
  // Ids are never reused, so a late message matches nothing.
  std::uint64_t last_request_id = 0;
  Time congested_at = Time::min();  // See NodeLink.
  std::shared_ptr<HostLinkWindow> host_window = std::make_shared<HostLinkWindow>();
  pb::ClientMessage io_message;  // Reused, to save an allocation for each request.
  std::map<std::pair<std::string, VolumeId>, VolumeSession*> sessions;
  std::map<std::tuple<std::string, std::string, LinkPurpose>, std::weak_ptr<NodeLink>> links;
  std::map<std::pair<std::string, std::vector<std::string>>, VolumeLocator> locators;
  std::list<SnapshotChannel*> snapshot_channels;
  ConnectionPool snapshot_connections{runtime, network};
};

}  // namespace bulkhead

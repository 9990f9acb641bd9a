#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "api/call_gate.h"
#include "protocol/admin.pb.h"
#include "protocol/placement.pb.h"
#include "protocol/rpc_client.h"

namespace bulkhead {

struct ZoneAddresses {
  std::string name;
  std::vector<std::string> controllers;
  std::vector<std::string> placements;
};

using ControllerClient = RpcClient<pb::ControllerRequest, pb::ControllerReply>;
using PlacementClient = RpcClient<pb::PlacementRequest, pb::PlacementReply>;

// The calls of one API instance to one zone. Calls that fail for different reasons have separate
// bulkheads and connections, so that creates waiting for placement cannot hold up a detach.
class ZoneClient {
 public:
  // `shared_gate`, if set, replaces all the bulkheads. It is the control for their tests.
  ZoneClient(Runtime& runtime, Network& network, ZoneAddresses addresses,
             const std::shared_ptr<CallGate>& shared_gate);

  // The completion may run before the call returns.
  void call_controller(pb::ControllerRequest request, const CallTicket& ticket,
                       ControllerClient::Completion completion);
  void call_placement(pb::PlacementRequest request, const CallTicket& ticket,
                      PlacementClient::Completion completion);

  [[nodiscard]] const std::string& get_name() const { return addresses_.name; }
  [[nodiscard]] const ZoneAddresses& get_addresses() const { return addresses_; }
  // Passes no bulkhead, so the caller bounds its calls.
  [[nodiscard]] ControllerClient& get_unguarded_controller() { return volume_lane_.client; }
  [[nodiscard]] std::map<std::string_view, const CallGate*> list_gates() const;

 private:
  template <typename Client>
  struct Lane {
    std::shared_ptr<CallGate> gate;
    Client client;
  };

  template <typename Client, typename Request>
  void call_lane(Lane<Client>& lane, Request request, const CallTicket& ticket,
                 typename Client::Completion completion);

  ZoneAddresses addresses_;
  Lane<ControllerClient> allocation_lane_;  // Create and resize, which need placement.
  Lane<ControllerClient> listing_lane_;     // Calls with large replies.
  Lane<ControllerClient> volume_lane_;      // All other calls to the controller.
  Lane<PlacementClient> recovery_lane_;
};

using ZoneClients = std::map<std::string, ZoneClient, std::less<>>;

}  // namespace bulkhead

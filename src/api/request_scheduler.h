#pragma once

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "api/fair_queue.h"
#include "api/zone_client.h"
#include "http/server.h"

namespace bulkhead {

// The bulkhead for processor time. The zones take turns in the loop's background work, and so do
// the tenants of each zone, so even parsing or rejecting a flood delays nobody else. The connection
// limit bounds the queues. It must not be destroyed while the loop can still run.
class RequestScheduler {
 public:
  // Returns an empty name for a request without a valid token. It must not read the body.
  using TenantResolver = absl::AnyInvocable<std::string(const HttpRequest&)>;

  RequestScheduler(EventLoop& loop, const ZoneClients& zones, TenantResolver resolve_tenant,
                   HttpHandler handler);

  void submit_request(HttpRequest request, HttpResponder responder);

 private:
  void schedule_turn();

  EventLoop& loop_;
  TenantResolver resolve_tenant_;
  HttpHandler handler_;
  CallId last_call_id_ = 0;
  std::map<CallId, std::pair<HttpRequest, HttpResponder>> requests_;
  std::map<std::string, FairQueue, std::less<>> queue_by_zone_;
  FairQueue regional_queue_;
  std::deque<FairQueue*> turn_order_;  // The queues that are not empty.
};

}  // namespace bulkhead

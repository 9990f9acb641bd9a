#pragma once

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "api/zone_client.h"
#include "http/server.h"

namespace bulkhead {

// The bulkhead for processor time. Requests wait in one queue per zone, and the queues take turns
// in the loop's background work, so even rejecting a flood for one zone delays no other. The
// connection limit bounds the queues. It must not be destroyed while the loop can still run.
class RequestScheduler {
 public:
  RequestScheduler(EventLoop& loop, const ZoneClients& zones, HttpHandler handler);

  void submit_request(HttpRequest request, HttpResponder responder);

 private:
  using Queue = std::deque<std::pair<HttpRequest, HttpResponder>>;

  void schedule_turn();

  EventLoop& loop_;
  HttpHandler handler_;
  std::map<std::string, Queue, std::less<>> queue_by_zone_;
  Queue regional_queue_;
  std::deque<Queue*> turn_order_;  // The queues that are not empty.
};

}  // namespace bulkhead

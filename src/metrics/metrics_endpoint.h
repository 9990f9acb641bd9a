#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "http/server.h"
#include "metrics/metric_set.h"

namespace bulkhead {

using MetricsCollector = absl::AnyInvocable<void(MetricSet&)>;

// Serves /metrics and /healthz to clients with a monitor's certificate. A request visits each
// source on the thread that owns its data, so the I/O paths keep plain counters, and a thread that
// hangs makes the request time out. It must outlive the threads of its sources.
class MetricsEndpoint {
 public:
  using SourceId = std::uint64_t;

  explicit MetricsEndpoint(EventLoop& loop) : loop_(loop) {}

  Status listen(const std::string& address, std::shared_ptr<TlsContext> tls);
  // `collect` runs on `loop`. Call both on the endpoint's own thread.
  SourceId add_source(EventLoop& loop, MetricsCollector collect);
  // The source's loop must still run what has been posted to it.
  void remove_source(SourceId id) { sources_.erase(id); }

 private:
  struct Source {
    EventLoop& loop;
    MetricsCollector collect;
  };
  struct Scrape {
    bool is_health_check = false;
    HttpResponder responder;
    MetricSet metrics;
    SourceId next_source_id = 0;
  };

  void handle_request(const HttpRequest& request, HttpResponder responder);
  void visit_next_source(Scrape scrape);

  EventLoop& loop_;
  std::map<SourceId, std::shared_ptr<Source>> sources_;
  SourceId next_source_id_ = 0;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace bulkhead

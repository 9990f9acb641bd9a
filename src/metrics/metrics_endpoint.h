#pragma once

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
  explicit MetricsEndpoint(EventLoop& loop) : loop_(loop) {}

  Status listen(const std::string& address, std::shared_ptr<TlsContext> tls);
  // `collect` runs on `loop`. Call it before the endpoint's own loop runs.
  void add_source(EventLoop& loop, MetricsCollector collect);

 private:
  struct Source {
    EventLoop& loop;
    MetricsCollector collect;
  };
  struct Scrape {
    bool is_health_check = false;
    HttpResponder responder;
    MetricSet metrics;
    std::size_t next_source_index = 0;
  };

  void handle_request(const HttpRequest& request, HttpResponder responder);
  void visit_next_source(Scrape scrape);

  EventLoop& loop_;
  std::vector<Source> sources_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace bulkhead

#include "metrics/metrics_endpoint.h"

#include <fmt/format.h>

namespace bulkhead {
namespace {

constexpr std::size_t kMaxConnectionCount = 32;

HttpResponse make_text_response(int status, std::string text) {
  return {status, {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}}, std::move(text)};
}

HttpResponse make_health_response(const std::vector<std::string>& problems) {
  if (problems.empty()) return make_text_response(200, "ok\n");
  return make_text_response(503, fmt::format("{}\n", fmt::join(problems, "\n")));
}

}  // namespace

Status MetricsEndpoint::listen(const std::string& address, std::shared_ptr<TlsContext> tls) {
  BULKHEAD_ASSIGN_OR_RETURN(
      server, HttpServer::listen(loop_,
                                 {.address = address,
                                  .tls = std::move(tls),
                                  .max_connection_count = kMaxConnectionCount,
                                  .max_handshake_count = kMaxConnectionCount,
                                  .max_body_size = kKiB,
                                  .require_client_certificate = true},
                                 std::bind_front(&MetricsEndpoint::handle_request, this)));
  server_ = std::move(server);
  return {};
}

MetricsEndpoint::SourceId MetricsEndpoint::add_source(EventLoop& loop, MetricsCollector collect) {
  sources_.emplace(next_source_id_, std::make_shared<Source>(Source{loop, std::move(collect)}));
  return next_source_id_++;
}

void MetricsEndpoint::handle_request(const HttpRequest& request, HttpResponder responder) {
  if (request.peer_role != Role::kMonitor) {
    return responder(make_text_response(403, "use a certificate with the role monitor\n"));
  }
  if (request.target != "/metrics" && request.target != "/healthz") {
    return responder(make_text_response(404, "the paths are /metrics and /healthz\n"));
  }
  visit_next_source(
      {.is_health_check = request.target == "/healthz", .responder = std::move(responder)});
}

void MetricsEndpoint::visit_next_source(Scrape scrape) {
  const auto entry = sources_.lower_bound(scrape.next_source_id);
  if (entry == sources_.end()) {
    MetricSet& metrics = scrape.metrics;
    if (scrape.is_health_check) {
      return scrape.responder(make_health_response(metrics.get_problems()));
    }
    metrics.add_gauge("healthy", "Whether /healthz returns 200.", metrics.get_problems().empty());
    return scrape.responder(make_text_response(200, metrics.format_text()));
  }
  scrape.next_source_id = entry->first + 1;
  entry->second->loop.post([this, source = entry->second, scrape = std::move(scrape)]() mutable {
    source->collect(scrape.metrics);
    scrape.metrics.raise_gauge("longest_loop_turn_seconds",
                               "The longest turn of any event loop in the last one to two minutes.",
                               to_seconds(source->loop.get_longest_turn()));
    loop_.post(
        [this, scrape = std::move(scrape)]() mutable { visit_next_source(std::move(scrape)); });
  });
}

}  // namespace bulkhead

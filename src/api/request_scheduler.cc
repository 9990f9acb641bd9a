#include "api/request_scheduler.h"

#include "common/volume_id.h"

namespace bulkhead {
namespace {

// Cheaper than routing, and a wrong result only selects another queue.
std::string guess_zone(std::string_view target) {
  const auto get_segment_after = [target](std::string_view prefix) {
    if (!target.starts_with(prefix)) return std::string_view();
    return target.substr(prefix.size(), target.find('/', prefix.size()) - prefix.size());
  };
  if (const std::string_view id = get_segment_after("/v1/volumes/"); !id.empty()) {
    return parse_volume_id(id).value_or(RegionalVolumeId()).zone;
  }
  return std::string(get_segment_after("/v1/zones/"));
}

}  // namespace

RequestScheduler::RequestScheduler(EventLoop& loop, const ZoneClients& zones,
                                   TenantResolver resolve_tenant, HttpHandler handler)
    : loop_(loop), resolve_tenant_(std::move(resolve_tenant)), handler_(std::move(handler)) {
  for (const auto& [name, client] : zones) queue_by_zone_.try_emplace(name);
}

void RequestScheduler::submit_request(HttpRequest request, HttpResponder responder) {
  const auto entry = queue_by_zone_.find(guess_zone(request.target));
  FairQueue& queue = entry == queue_by_zone_.end() ? regional_queue_ : entry->second;
  queue.push(++last_call_id_, resolve_tenant_(request), CallPriority::kNormal);
  requests_[last_call_id_] = {std::move(request), std::move(responder)};
  if (queue.size() > 1) return;
  turn_order_.push_back(&queue);
  if (turn_order_.size() == 1) schedule_turn();
}

void RequestScheduler::schedule_turn() {
  loop_.schedule_background([this] {
    FairQueue& queue = *turn_order_.front();
    turn_order_.pop_front();
    auto [request, responder] = std::move(requests_.extract(queue.pop_next()).mapped());
    if (queue.size() > 0) turn_order_.push_back(&queue);
    if (!turn_order_.empty()) schedule_turn();
    handler_(std::move(request), std::move(responder));
  });
}

}  // namespace bulkhead

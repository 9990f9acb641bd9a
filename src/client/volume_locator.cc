#include "client/volume_locator.h"

#include <algorithm>

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

constexpr double kFruitlessCallsPerSecond = 20;
constexpr double kCallBurst = 64;
constexpr Duration kCallTimeout = std::chrono::seconds(2);
// Stalled volumes repeat their urgent queries, so the other priorities get a share of the calls.
constexpr std::array<std::size_t, 8> kPreferredQueueIndexes{0, 0, 1, 0, 0, 1, 0, 2};

}  // namespace

VolumeLocator::VolumeLocator(Runtime& runtime, Network& network, std::string zone,
                             std::vector<std::string> controllers)
    : runtime_(runtime),
      controller_(runtime, network,
                  {.addresses = std::move(controllers),
                   .role = Role::kController,
                   .zone = std::move(zone)}),
      timer_(runtime) {
  budget_.set_rate(kFruitlessCallsPerSecond, kCallBurst, runtime.get_time());
  budget_.consume(-kCallBurst, runtime.get_time());
}

void VolumeLocator::locate(const std::shared_ptr<Query>& query, Priority priority) {
  queues_[static_cast<std::size_t>(priority)].push_back(query);
  if (!timer_.is_pending()) send_queries();
}

// Null if there is none.
VolumeLocator::Queue* VolumeLocator::select_queue() {
  for (Queue& queue : queues_) {
    while (!queue.empty() && queue.front().expired()) queue.pop_front();
  }
  Queue& preferred = queues_[kPreferredQueueIndexes[sent_count_ % kPreferredQueueIndexes.size()]];
  if (!preferred.empty()) return &preferred;
  const auto found = std::ranges::find_if_not(queues_, &Queue::empty);
  return found != queues_.end() ? &*found : nullptr;
}

void VolumeLocator::send_queries() {
  const Time now = runtime_.get_time();
  while (Queue* queue = select_queue()) {
    const Duration delay = budget_.get_delay(now);
    if (delay > Duration::zero() && !is_bug_injected("naive_recovery")) {
      return timer_.start(delay, [this] { send_queries(); });
    }
    budget_.consume(1, now);
    ++sent_count_;
    const auto query = queue->front().lock();
    queue->pop_front();
    send_query(query);
  }
}

void VolumeLocator::send_query(const std::shared_ptr<Query>& query) {
  query->is_sent = true;
  pb::ControllerRequest request;
  request.mutable_volume()->set_volume_id(query->volume_id);
  *request.mutable_locate_volume() = query->credentials;
  controller_.call(std::move(request), kCallTimeout,
                   [this, weak_query = std::weak_ptr(query), known_version = query->known_version](
                       const Result<pb::ControllerReply>& reply) {
                     if (reply.ok() && reply->volume().config().version() > known_version) {
                       budget_.consume(-1, runtime_.get_time());
                       timer_.start(Duration::zero(), [this] { send_queries(); });
                     }
                     const auto answered = weak_query.lock();
                     if (answered == nullptr) return;
                     if (!reply.ok()) return answered->on_done(reply.status());
                     answered->is_volume_available =
                         reply->volume().health() != pb::Volume::UNAVAILABLE;
                     answered->on_done(reply->volume().config());
                   });
}

}  // namespace bulkhead

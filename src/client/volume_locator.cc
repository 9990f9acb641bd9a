#include "client/volume_locator.h"

#include <algorithm>

#include "common/injected_bug.h"

namespace bulkhead {
namespace {

constexpr double kFruitlessCallsPerSecond = 20;
constexpr double kCallBurst = 64;
// A priority that has waited this long goes first. That is a time, not a share of the calls, so
// fruitless queries of a low priority do not pace the fruitful ones of a higher priority.
constexpr Duration kMaxTurnInterval = std::chrono::milliseconds(250);
constexpr Duration kCallTimeout = std::chrono::seconds(2);

// A request for the write access is repeated until it is granted, whatever the config's version.
bool is_fruitful(const pb::VolumeConfig& config, const pb::LocateVolume& credentials,
                 std::uint64_t known_version) {
  if (!credentials.requests_write_access()) return config.version() > known_version;
  return !config.attachment().is_read_only() &&
         config.attachment_number() >= credentials.attachment_number();
}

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

void VolumeLocator::Queue::push_query(const std::shared_ptr<Query>& query) {
  auto& queries = queries_by_owner[query->owner_id];
  if (queries.empty()) owner_ids.push_back(query->owner_id);
  queries.push_back(query);
}

bool VolumeLocator::Queue::skip_cancelled_queries() {
  for (; !owner_ids.empty(); owner_ids.pop_front()) {
    auto& queries = queries_by_owner.at(owner_ids.front());
    while (!queries.empty() && queries.front().expired()) queries.pop_front();
    if (!queries.empty()) return true;
    queries_by_owner.erase(owner_ids.front());
  }
  return false;
}

std::shared_ptr<VolumeLocator::Query> VolumeLocator::Queue::pop_query() {
  const VolumeId owner_id = owner_ids.front();
  owner_ids.pop_front();
  auto& queries = queries_by_owner.at(owner_id);
  auto query = queries.front().lock();
  queries.pop_front();
  if (queries.empty()) {
    queries_by_owner.erase(owner_id);
  } else {
    owner_ids.push_back(owner_id);
  }
  return query;
}

void VolumeLocator::locate(const std::shared_ptr<Query>& query, Priority priority) {
  Queue& queue = queues_[static_cast<std::size_t>(priority)];
  if (queue.owner_ids.empty()) queue.waiting_since = runtime_.get_time();
  queue.push_query(query);
  send_queries();
}

// Routine queries never end, so beyond their minimum rate they leave half of the burst to others.
Duration VolumeLocator::get_reserve_delay(const Queue& queue, Time now) const {
  if (&queue != &queues_[static_cast<std::size_t>(Priority::kRoutine)]) return Duration::zero();
  TokenBucket unreserved = budget_;
  unreserved.consume(kCallBurst / 2, now);
  return std::min(unreserved.get_delay(now), queue.waiting_since + kMaxTurnInterval - now);
}

VolumeLocator::Queue* VolumeLocator::select_queue(Time now) {
  Queue* selected = nullptr;
  for (Queue& queue : queues_) {
    if (!queue.skip_cancelled_queries()) continue;
    if (selected == nullptr ||
        queue.waiting_since < std::min(selected->waiting_since, now - kMaxTurnInterval)) {
      selected = &queue;
    }
  }
  return selected;
}

void VolumeLocator::send_queries() {
  const Time now = runtime_.get_time();
  while (Queue* queue = select_queue(now)) {
    const Duration delay = std::max(budget_.get_delay(now), get_reserve_delay(*queue, now));
    if (delay > Duration::zero() && !is_bug_injected("naive_recovery")) {
      return timer_.start(delay, [this] { send_queries(); });
    }
    budget_.consume(1, now);
    queue->waiting_since = now;
    send_query(queue->pop_query());
  }
}

void VolumeLocator::send_query(const std::shared_ptr<Query>& query) {
  query->is_sent = true;
  pb::ControllerRequest request;
  request.mutable_volume()->set_volume_id(query->volume_id);
  *request.mutable_locate_volume() = query->credentials;
  controller_.call(
      std::move(request), kCallTimeout,
      [this, weak_query = std::weak_ptr(query), known_version = query->known_version,
       credentials = query->credentials,
       is_end_of_stall = query->is_end_of_stall](const Result<pb::ControllerReply>& reply) {
        if (reply.ok() && (is_end_of_stall ||
                           is_fruitful(reply->volume().config(), credentials, known_version))) {
          budget_.consume(-1, runtime_.get_time());
          timer_.start(Duration::zero(), [this] { send_queries(); });
        }
        const auto answered = weak_query.lock();
        if (answered == nullptr) return;
        if (!reply.ok()) return answered->on_done(reply.status());
        answered->is_volume_available = reply->volume().health() != pb::Volume::UNAVAILABLE;
        answered->on_done(reply->volume().config());
      });
}

}  // namespace bulkhead

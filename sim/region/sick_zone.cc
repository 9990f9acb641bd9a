#include "sim/region/sick_zone.h"

#include <deque>

#include "api/service.h"
#include "common/check.h"
#include "sim/process.h"

namespace bulkhead::region {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kServersPerApiInstance = 600;
constexpr double kCallsPerSecondPerServer = 1000.0 / kServersPerApiInstance;
constexpr double kCallersPerServer = 10'000.0 / kServersPerApiInstance;
constexpr std::size_t kCallerTenantCount = 100;
constexpr double kPromisedLatencySeconds = 0.2;
// A real controller completes about 6,000 creates a second (docs/reference/methods/scale.md).
constexpr Duration kCallServiceTime = 160us;
constexpr Duration kCommitLatency = 10ms;

// Serves calls in order at a fixed rate, and accepts them all.
class ModeledController {
 public:
  ModeledController(sim::World& world, const std::string& zone)
      : process(world, {Role::kController, zone, zone}) {
    listener_ = *process.listen(zone + ":1", [this](std::unique_ptr<Connection> connection) {
      connection->set_handlers(
          {.on_frame = [this, &peer = *connection](const Frame& frame) { serve_call(peer, frame); },
           .on_closed = [](const Status&) {}});
      connections_.push_back(std::move(connection));
    });
  }

  sim::Process process;
  Duration latency = kCommitLatency;

 private:
  void serve_call(Connection& peer, const Frame& frame) {
    pb::ControllerRequest request;
    BULKHEAD_CHECK(frame.parse_into(request));
    const Time now = process.get_time();
    busy_until_ = std::max(busy_until_, now) + kCallServiceTime;
    process.schedule(busy_until_ - now + latency, [&peer, id = request.request_id()] {
      pb::ControllerReply reply;
      reply.set_request_id(id);
      reply.mutable_revocation_list()->set_digest(1);  // An instance waits for its first list.
      peer.send(reply);
    });
  }

  Time busy_until_ = Time::min();
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Connection>> connections_;
};

class SickZoneScenario {
 public:
  explicit SickZoneScenario(const ScenarioOptions& options)
      : server_count_(options.zone.server_count),
        outage_(options.outage.value_or(35s)),
        world_(options.zone.seed) {
    std::vector<ZoneAddresses> zones;
    for (const std::string zone : {"a", "b", "c"}) {
      controllers_.emplace_back(world_, zone);
      zones.push_back({zone, {zone + ":1"}, {zone + ":2"}});
    }
    const TokenKeys keys = *TokenKeys::parse(std::string(64, 'a'));
    for (std::size_t index = 0; index < kCallerTenantCount; ++index) {
      const std::string tenant = fmt::format("tenant-{}", index);
      tokens_.push_back(
          keys.issue_token({tenant, tenant, false, WallTime(std::chrono::years(200))}));
    }
    while (instances_.size() * kServersPerApiInstance < server_count_) {
      sim::Process& process = processes_.emplace_back(
          world_, Identity{Role::kApi, "", fmt::format("api-{}", instances_.size())});
      instances_.emplace_back(process, process, keys, ApiOptions{.zones = zones});
    }
  }

  ScenarioResult run() {
    world_.run_for(1s);
    call_healthy_zones();
    ModeledController& sick = controllers_.front();
    run_phase("hung",
              [&](bool is_sick) { is_sick ? sick.process.pause() : sick.process.resume(); });
    run_phase("slow", [&](bool is_sick) { sick.latency = is_sick ? 30s : kCommitLatency; });
    run_phase("cut_off", [&](bool is_sick) { world_.get_fabric().set_isolated("a", is_sick); });
    return result_;
  }

 private:
  using ResponseHandler = std::function<void(const HttpResponse&, double seconds)>;

  void run_phase(const std::string& name, const std::function<void(bool)>& set_sick) {
    healthy_latencies_.clear();
    rejection_latencies_.clear();
    set_sick(true);
    waiting_caller_count_ = std::lround(kCallersPerServer * static_cast<double>(server_count_));
    for (std::size_t caller = 0; caller < waiting_caller_count_; ++caller) call_sick_zone(caller);
    world_.run_for(outage_);
    set_sick(false);
    const Duration healed_at = world_.get_time();
    if (!world_.run_until([&] { return waiting_caller_count_ == 0; }, 120s)) {
      add_violation(fmt::format("{}: {} callers were never served", name, waiting_caller_count_));
    }
    result_.figures[name + "_drain_seconds"] = to_seconds(world_.get_time() - healed_at);
    world_.run_for(ApiService::kDefaultTimeout);
    result_.figures[name + "_rejection_p99"] = find_p99(rejection_latencies_);
    const double p99 = result_.figures[name + "_healthy_p99"] = find_p99(healthy_latencies_);
    if (p99 > kPromisedLatencySeconds) {
      add_violation(fmt::format("P5: {}: the healthy zones' p99 is {:.3f} s", name, p99));
    }
    if (const std::size_t count = std::exchange(invalid_rejection_count_, 0); count > 0) {
      add_violation(fmt::format("{}: {} errors lack Retry-After", name, count));
    }
  }

  // Open-loop. An error counts as the whole timeout.
  void call_healthy_zones() {
    std::exponential_distribution<double> draw_gap(kCallsPerSecondPerServer *
                                                   static_cast<double>(server_count_));
    processes_.front().schedule(from_seconds(draw_gap(random_)), [this] { call_healthy_zones(); });
    send_call(random_() % 2 == 0 ? "b" : "c", random_(),
              [this](const HttpResponse& response, double seconds) {
                healthy_latencies_.push_back(
                    response.status < 300 ? seconds : to_seconds(ApiService::kDefaultTimeout));
              });
  }

  // The caller ignores Retry-After, and repeats its call until it succeeds.
  void call_sick_zone(std::size_t caller) {
    send_call("a", caller, [this, caller](const HttpResponse& response, double seconds) {
      if (response.status < 300) return void(--waiting_caller_count_);
      rejection_latencies_.push_back(seconds);
      if (!find_header(response.headers, "Retry-After")) ++invalid_rejection_count_;
      processes_.front().schedule(1ms, [this, caller] { call_sick_zone(caller); });
    });
  }

  // `caller` chooses the instance, the tenant, and between a create and an attach.
  void send_call(const std::string& zone, std::size_t caller, ResponseHandler on_response) {
    const std::size_t index = caller / instances_.size();
    const bool is_create = index % 2 == 0;
    instances_[caller % instances_.size()].handle_request(
        {"POST",
         fmt::format("/v1/zones/{}/volumes{}", zone, is_create ? "" : "/v/attach"),
         {{"Authorization", "Bearer " + tokens_[index / 2 % tokens_.size()]}},
         is_create ? R"({"name":"v","size_bytes":4096})" : R"({"host":"h"})"},
        [this, sent_at = world_.get_time(),
         on_response = std::move(on_response)](const HttpResponse& response) {
          on_response(response, to_seconds(world_.get_time() - sent_at));
        });
  }

  void add_violation(std::string text) { result_.violations.push_back(std::move(text)); }

  static double find_p99(std::vector<double>& values) {
    if (values.empty()) return 0;
    const auto position = values.begin() + std::ssize(values) * 99 / 100;
    std::ranges::nth_element(values, position);
    return *position;
  }

  const std::size_t server_count_;
  const Duration outage_;
  sim::World world_;
  std::mt19937_64 random_{world_.get_random().draw()};
  std::deque<ModeledController> controllers_;
  std::deque<sim::Process> processes_;
  std::deque<ApiService> instances_;
  std::vector<std::string> tokens_;
  std::size_t waiting_caller_count_ = 0;
  std::size_t invalid_rejection_count_ = 0;
  std::vector<double> healthy_latencies_;
  std::vector<double> rejection_latencies_;
  ScenarioResult result_;
};

}  // namespace

ScenarioResult run_sick_zone(const ScenarioOptions& options) {
  return SickZoneScenario(options).run();
}

}  // namespace bulkhead::region

#include "api/service.h"

#include <gmock/gmock.h>

#include <list>

#include "common/injected_bug.h"
#include "protocol/revocation_limits.h"
#include "sim/process.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// Stores revocations, has two volumes to list, and accepts every other call.
class FakeController {
 public:
  FakeController(sim::World& world, const std::string& zone)
      : process(world, {Role::kController, zone, zone}) {
    listener_ = *process.listen(zone + ":1", [this](std::unique_ptr<Connection> connection) {
      connection->set_handlers({.on_frame = [this, peer = connection.get()](
                                                const Frame& frame) { handle_frame(*peer, frame); },
                                .on_closed = [](const Status&) {}});
      connections_.push_back(std::move(connection));
    });
  }

  sim::Process process;
  bool ignores_creates = false;
  Status error;  // The answer to calls about one volume.
  std::set<std::string> revoked_ids;
  pb::ControllerRequest last_request;

 private:
  void synchronize_revocations(const pb::SyncRevocations& request, pb::ControllerReply& reply) {
    std::set<std::string> new_ids;
    for (const auto& added : request.added()) {
      if (!revoked_ids.contains(added.token_id())) new_ids.insert(added.token_id());
    }
    if (revoked_ids.size() + new_ids.size() > kMaxRevocationCount) {
      *reply.mutable_error() = to_wire_error(absl::ResourceExhaustedError("too many revocations"));
      return;
    }
    revoked_ids.merge(new_ids);
    pb::RevocationList& list = *reply.mutable_revocation_list();
    list.set_digest(1 + revoked_ids.size());
    if (list.digest() == request.known_digest()) return;
    for (const std::string& id : revoked_ids) list.add_revocations()->set_token_id(id);
  }

  void handle_frame(Connection& peer, const Frame& frame) {
    pb::ControllerRequest request;
    ASSERT_TRUE(frame.parse_into(request));
    if (ignores_creates && request.has_create_volume()) return;
    pb::ControllerReply reply;
    reply.set_request_id(request.request_id());
    if (request.has_sync_revocations()) {
      synchronize_revocations(request.sync_revocations(), reply);
    } else if (request.has_list_volumes()) {
      const bool is_first = request.list_volumes().page_token().empty();
      reply.mutable_page()->add_volumes()->set_name(is_first ? "first" : "second");
      reply.mutable_page()->set_next_page_token(is_first ? "next" : "");
    } else {
      last_request = request;
      *reply.mutable_error() = to_wire_error(error);
      reply.mutable_volume()->mutable_config()->set_volume_id(1);
    }
    peer.send(reply);
  }

  std::unique_ptr<Listener> listener_;
  std::list<std::unique_ptr<Connection>> connections_;
};

void fill_revocations(FakeController& controller, const std::string& prefix) {
  while (controller.revoked_ids.size() < kMaxRevocationCount)
    controller.revoked_ids.insert(prefix + std::to_string(controller.revoked_ids.size()));
}

class ApiServiceTest : public testing::Test {
 protected:
  struct Instance {
    Instance(sim::World& world, const std::string& name) : process(world, {Role::kApi, "", name}) {}
    sim::Process process;
    std::unique_ptr<ApiService> service;
  };
  struct Outcome {
    HttpResponse response;
    json body;
    Duration latency{};
  };

  ApiServiceTest() {
    for (const std::string zone : {"a", "b", "c"}) controllers_.try_emplace(zone, world_, zone);
    start_instance();
  }
  ~ApiServiceTest() override { set_injected_bugs(""); }

  // Later calls go to the new instance.
  void start_instance() {
    Instance& instance = instances_.emplace_back(world_, fmt::format("api-{}", instances_.size()));
    ApiOptions options{
        .write_audit_record = [this](const std::string& line) { audit_log_ += line; }};
    for (const std::string zone : {"a", "b", "c"}) {
      options.zones.push_back({zone, {zone + ":1"}, {zone + ":2"}});
    }
    instance.service =
        std::make_unique<ApiService>(instance.process, instance.process, keys_, std::move(options));
    world_.run_for(100ms);
  }

  HttpRequest make_request(std::string method, std::string target, std::string body = "",
                           const std::string& token = "") {
    return {std::move(method),
            std::move(target),
            {{"Authorization", "Bearer " + (token.empty() ? operator_token_ : token)}},
            std::move(body)};
  }
  HttpRequest make_create(const std::string& zone) {
    return make_request("POST", "/v1/zones/" + zone + "/volumes",
                        R"({"name":"v","size_bytes":4096})");
  }

  Outcome send_request(HttpRequest request) {
    std::optional<HttpResponse> response;
    const auto sent_at = world_.get_time();
    instances_.back().service->handle_request(
        std::move(request), [&](HttpResponse result) { response = std::move(result); });
    EXPECT_TRUE(world_.run_until([&] { return response.has_value(); }));
    return {response.value(), json::parse(response.value().body), world_.get_time() - sent_at};
  }

  // The caller ignores Retry-After.
  void repeat_request(const HttpRequest& request) {
    Instance& instance = instances_.back();
    instance.service->handle_request(request, [=, this, &instance](const HttpResponse& response) {
      if (response.status == 201) return;
      ++rejection_count_;
      retry_after_values_.emplace(find_header(response.headers, "Retry-After").value_or("none"));
      instance.process.schedule(1ms, [=, this] { repeat_request(request); });
    });
  }

  // Returns the worst latency of creates in zone a, while 2,000 callers retry against hung zone c.
  Duration measure_healthy_zone() {
    controllers_.at("c").process.pause();
    for (int index = 0; index < 2000; ++index) repeat_request(make_create("c"));
    Duration worst_latency{};
    for (int index = 0; index < 20; ++index) {
      const Outcome outcome = send_request(make_create("a"));
      worst_latency = std::max(worst_latency,
                               outcome.response.status == 201 ? outcome.latency : Duration::max());
      world_.run_for(500ms);
      if (worst_latency > 1s) break;
    }
    return worst_latency;
  }

  sim::World world_;
  std::map<std::string, FakeController> controllers_;
  TokenKeys keys_ = *TokenKeys::parse(std::string(64, 'a'));
  std::string operator_token_ =
      keys_.issue_token({"operator-id", "operator", true, WallTime(std::chrono::years(200))});
  std::string audit_log_;
  std::size_t rejection_count_ = 0;
  std::set<std::string> retry_after_values_;
  std::list<Instance> instances_;
};

TEST_F(ApiServiceTest, ThrottledCallGetsTheControllersDelayAndLeavesTheZoneOpen) {
  Status& error = controllers_.at("a").error;
  error = add_retry_after(add_reason(absl::OutOfRangeError("wait"), pb::Error::THROTTLED), 20);
  for (int index = 0; index < 50; ++index) {
    const Outcome outcome = send_request(make_create("a"));
    ASSERT_EQ(outcome.response.status, 429);
    EXPECT_EQ(outcome.body["error"]["code"], "throttled");
    EXPECT_THAT(find_header(outcome.response.headers, "Retry-After").value_or(""),
                testing::AnyOf("20", "21", "22", "23"));
  }
  error = Status();
  EXPECT_EQ(send_request(make_create("a")).response.status, 201);
}

TEST_F(ApiServiceTest, HungZoneCostsOtherZonesNothingAndRecoversByItself) {
  EXPECT_LT(measure_healthy_zone(), 50ms);
  EXPECT_THAT(retry_after_values_, ElementsAre("1", "2", "3", "4"));
  EXPECT_LT(rejection_count_, 100'000)
      << "unpaced, the callers would make 2,000,000 calls a second";

  controllers_.at("c").process.resume();
  world_.run_for(5s);
  EXPECT_EQ(send_request(make_create("c")).response.status, 201);
}

TEST_F(ApiServiceTest, SharedWorkerPoolFailsTheSameCheck) {
  set_injected_bugs("shared_worker_pool");
  start_instance();
  EXPECT_GT(measure_healthy_zone(), 200ms);
}

TEST_F(ApiServiceTest, HungCreatesDoNotDelayDetachInTheSameZone) {
  controllers_.at("a").ignores_creates = true;
  for (int index = 0; index < 2000; ++index) repeat_request(make_create("a"));
  for (int index = 0; index < 4; ++index) {
    world_.run_for(2s);
    const Outcome outcome =
        send_request(make_request("POST", "/v1/zones/a/volumes/v/detach", R"({"host":"h"})"));
    EXPECT_EQ(outcome.response.status, 200);
    EXPECT_LT(outcome.latency, 50ms);
  }
}

TEST_F(ApiServiceTest, TenantHasAQuotaUnlessItIsLifted) {
  const auto issue_quota = [&](const std::string& body) {
    return send_request(make_request("POST", "/v1/tokens", body)).body["claims"]["quota"];
  };
  EXPECT_EQ(issue_quota(R"({"tenant": "t"})")["volume_count"], 5000);
  EXPECT_EQ(issue_quota(R"({"tenant": "t", "quota": {"volume_count": 0}})")["volume_count"], 0);
  EXPECT_EQ(issue_quota(R"({"tenant": "t", "quota": {"volume_count": 0}})")["size_bytes"],
            32 * kTiB);
  EXPECT_EQ(issue_quota(R"({"tenant": "t", "role": "operator"})")["size_bytes"], 0);
}

TEST_F(ApiServiceTest, RepeatedTokenIssueHasOneRevocableId) {
  const auto issue_token = [&](const std::string& key, const std::string& body) {
    HttpRequest request = make_request("POST", "/v1/tokens", body);
    request.headers.emplace_back("Idempotency-Key", key);
    return send_request(request).body;
  };
  const json first = issue_token("key-1", R"({"tenant": "acme"})");
  instances_.clear();
  start_instance();
  const std::string id = issue_token("key-1", R"({"tenant":"acme"})")["claims"]["id"];
  EXPECT_NE(issue_token("key-2", R"({"tenant": "acme"})")["claims"]["id"], id);
  EXPECT_NE(issue_token("key-1", R"({"tenant": "other"})")["claims"]["id"], id);

  const HttpRequest use_token = make_request("GET", "/v1/tokens/self", "", first["token"]);
  EXPECT_EQ(send_request(use_token).response.status, 200);
  send_request(make_request("DELETE", "/v1/tokens/" + id));
  EXPECT_EQ(send_request(use_token).response.status, 401);
}

TEST_F(ApiServiceTest, PassesDeadlineKeyAndQuotaToTheZone) {
  const Outcome issued = send_request(
      make_request("POST", "/v1/tokens", R"({"tenant": "acme", "quota": {"volume_count": 7}})"));
  HttpRequest request = make_request("DELETE", "/v1/zones/b/volumes/v", "", issued.body["token"]);
  request.headers.emplace_back("Bulkhead-Timeout-Ms", "700");
  request.headers.emplace_back("Idempotency-Key", "key-1");
  EXPECT_EQ(send_request(request).response.status, 200);

  const pb::ControllerRequest& received = controllers_.at("b").last_request;
  EXPECT_EQ(received.tenant(), "acme");
  EXPECT_FALSE(received.is_operator());
  EXPECT_EQ(received.quota().volume_count(), 7);
  EXPECT_EQ(received.idempotency_key(), "key-1");
  EXPECT_NEAR(received.timeout_ms(), 690, 10);
  EXPECT_THAT(audit_log_, HasSubstr(R"("target":"/v1/zones/b/volumes/v")"));
  EXPECT_THAT(audit_log_, Not(HasSubstr(issued.body["token"])));
}

TEST_F(ApiServiceTest, TimeoutRunsFromTheKernelsReceiptOfTheRequest) {
  HttpRequest request = make_create("a");
  request.headers.emplace_back("Bulkhead-Timeout-Ms", "700");
  request.received_at = instances_.back().process.get_time() - 500ms;
  EXPECT_EQ(send_request(request).response.status, 201);
  EXPECT_NEAR(controllers_.at("a").last_request.timeout_ms(), 190, 10);

  controllers_.at("a").last_request.Clear();
  world_.run_for(200ms);
  EXPECT_EQ(send_request(request).body["error"]["code"], "timeout");
  EXPECT_FALSE(controllers_.at("a").last_request.has_create_volume());
}

TEST_F(ApiServiceTest, TenantCannotHaveTheOperatorsName) {
  EXPECT_EQ(
      send_request(make_request("POST", "/v1/tokens", R"({"tenant": "operator"})")).response.status,
      400);
  const std::string earlier_token =
      keys_.issue_token({"id", "operator", false, WallTime(std::chrono::years(200))});
  EXPECT_EQ(send_request(make_request("DELETE", "/v1/zones/a/volumes/v", "", earlier_token))
                .response.status,
            401);
}

TEST_F(ApiServiceTest, HungZoneIsKnownWithinASecond) {
  world_.run_for(2s);
  controllers_.at("a").process.pause();
  world_.run_for(1100ms);
  EXPECT_FALSE(instances_.front().service->get_revocations().is_zone_answering("a"));
  EXPECT_TRUE(instances_.front().service->get_revocations().is_zone_answering("b"));
}

TEST_F(ApiServiceTest, PendingOperationsDoNotOpenTheCircuit) {
  controllers_.at("a").error =
      add_reason(absl::UnavailableError("no member is up"), pb::Error::OPERATION_PENDING);
  for (int index = 0; index < 20; ++index) {
    const Outcome outcome =
        send_request(make_request("POST", "/v1/zones/a/volumes/v/detach", R"({"force":true})"));
    EXPECT_EQ(outcome.body["error"]["code"], "pending");
  }
}

TEST_F(ApiServiceTest, ListingSkipsAndNamesAHungZone) {
  controllers_.at("b").process.pause();
  std::vector<std::string> entries;
  json page_token = "";
  while (!page_token.is_null()) {
    const json page =
        send_request(make_request("GET", "/v1/volumes?page_token=" + page_token.get<std::string>()))
            .body;
    for (const json& volume : page["volumes"]) {
      entries.push_back(volume["zone"].get<std::string>() + "/" +
                        volume["name"].get<std::string>());
    }
    for (const json& zone : page["unreachable_zones"]) entries.push_back(zone);
    page_token = page["next_page_token"];
  }
  EXPECT_THAT(entries, ElementsAre("a/first", "a/second", "c/first", "b", "c/second"));
}

TEST_F(ApiServiceTest, RevocationReachesOtherInstancesAndAZoneThatMissedIt) {
  const json issued =
      send_request(make_request("POST", "/v1/tokens", R"({"tenant": "acme"})")).body;
  const std::string token_id = issued["claims"]["id"];
  const HttpRequest use_token = make_request("GET", "/v1/zones/a/volumes/v", "", issued["token"]);
  EXPECT_EQ(send_request(use_token).response.status, 200);

  controllers_.erase("c");
  const Outcome revoked = send_request(make_request("DELETE", "/v1/tokens/" + token_id));
  EXPECT_EQ(revoked.body["pending_zones"], json({"c"}));
  instances_.clear();
  start_instance();
  EXPECT_EQ(send_request(use_token).response.status, 401);

  const FakeController& returned = controllers_.try_emplace("c", world_, "c").first->second;
  world_.run_for(3s);
  EXPECT_THAT(returned.revoked_ids, ElementsAre(token_id));
}

TEST_F(ApiServiceTest, RevocationBeyondTheLimitNamesTheLimit) {
  const json issued =
      send_request(make_request("POST", "/v1/tokens", R"({"tenant": "acme"})")).body;
  for (auto& [zone, controller] : controllers_) fill_revocations(controller, "old");
  const std::string token_id = issued["claims"]["id"];
  const Outcome refused = send_request(make_request("DELETE", "/v1/tokens/" + token_id));
  EXPECT_EQ(refused.response.status, 409);
  EXPECT_THAT(refused.response.body, HasSubstr("rotate the token key"));
  EXPECT_EQ(
      send_request(make_request("GET", "/v1/tokens/self", "", issued["token"])).response.status,
      401);
}

TEST_F(ApiServiceTest, NewInstanceServesAZoneThatHasNoRoomForItsRevocations) {
  instances_.clear();
  fill_revocations(controllers_.at("a"), "old");
  controllers_.at("b").revoked_ids = {"new"};
  controllers_.at("c").revoked_ids = {"new"};
  world_.get_fabric().set_isolated("a", true);
  start_instance();
  world_.run_for(5s);
  world_.get_fabric().heal();
  EXPECT_TRUE(world_.run_until(
      [&] { return instances_.back().service->get_revocations().has_read_zone("a"); }, 5s));
  EXPECT_EQ(send_request(make_create("a")).response.status, 201);
}

TEST_F(ApiServiceTest, NewInstanceIssuesNoTokenUntilItHasReadMostZones) {
  controllers_.at("b").process.pause();
  controllers_.at("c").process.pause();
  start_instance();
  EXPECT_EQ(send_request(make_request("POST", "/v1/tokens", R"({"tenant": "t"})")).response.status,
            503);
  EXPECT_EQ(send_request(make_create("a")).response.status, 201);
}

TEST_F(ApiServiceTest, RefusesATargetThatIsNotUtf8) {
  for (const char* target :
       {"/v1/volumes?search=caf%E9", "/v1/volumes?host=%ED%A0%80",
        "/v1/zones/a/usage?page_token=%C3", "/v1/zones/a/servers/%FF/stop-forecast"}) {
    const Outcome outcome = send_request(make_request("GET", target));
    EXPECT_EQ(outcome.response.status, 400) << target;
    EXPECT_THAT(outcome.response.body, HasSubstr("UTF-8"));
  }
  EXPECT_EQ(send_request(make_request("GET", "/v1/volumes?search=caf%C3%A9")).response.status, 200);
}

}  // namespace
}  // namespace bulkhead

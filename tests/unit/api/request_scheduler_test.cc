#include "api/request_scheduler.h"

#include <gtest/gtest.h>

#include "common/volume_id.h"
#include "sim/process.h"

namespace bulkhead {
namespace {

// A request's body is a letter for the order of service, and its peer address is its tenant.
class RequestSchedulerTest : public testing::Test {
 protected:
  RequestSchedulerTest() {
    for (const std::string name : {"a", "c"}) {
      zones_.try_emplace(name, process_, process_, ZoneAddresses{name, {"host:1"}, {"host:2"}},
                         nullptr);
    }
    scheduler_.emplace(*loop_, zones_, std::mem_fn(&HttpRequest::peer_address),
                       [this](const HttpRequest& request, const HttpResponder&) {
                         order_ += request.body;
                         if (order_.size() == request_count_) loop_->stop();
                       });
  }

  void submit_request(std::string target, std::string letter, std::string tenant = "") {
    HttpRequest request{.target = std::move(target), .body = std::move(letter)};
    request.peer_address = std::move(tenant);
    ++request_count_;
    scheduler_->submit_request(std::move(request), nullptr);
  }

  sim::World world_;
  sim::Process process_{world_, {Role::kApi, "", "api"}};
  ZoneClients zones_;
  std::unique_ptr<EventLoop> loop_ = *EventLoop::create();
  std::optional<RequestScheduler> scheduler_;
  std::size_t request_count_ = 0;
  std::string order_;
};

TEST_F(RequestSchedulerTest, FloodForOneZoneDelaysOthersByOneRequest) {
  for (int index = 0; index < 50; ++index) {
    submit_request("/v1/zones/c/volumes", "c");
    submit_request("/v1/volumes/" + format_volume_id("c", VolumeId(1)) + "/attach", "c");
  }
  submit_request("/v1/zones/a/volumes/v", "a");
  submit_request("/healthz", "r");
  loop_->run();
  EXPECT_EQ(order_, "car" + std::string(99, 'c'));
}

TEST_F(RequestSchedulerTest, FloodOfOneTenantDelaysOthersInItsZoneByOneRequest) {
  for (int index = 0; index < 100; ++index) submit_request("/v1/zones/a/volumes", "f", "flood");
  submit_request("/v1/zones/a/volumes/v", "q", "quiet");
  loop_->run();
  EXPECT_EQ(order_, "fq" + std::string(99, 'f'));
}

}  // namespace
}  // namespace bulkhead

// Requests that are repeated, late, or from another agent than the attached one.

#include "common/injected_bug.h"
#include "controller/volumes/volume_rules.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

class RequestOrderTest : public ZoneTest {
 protected:
  RequestOrderTest() { create_volume("v"); }

  StatusCode change_volume(const std::string& fields) {
    return get_code("volume {name: 'v'} " + fields);
  }
  bool is_outdated(std::uint64_t revision, const std::string& fields) {
    const auto reply = call(fmt::format("volume {{name: 'v'}} revision: {} {}", revision, fields));
    return get_reason(reply.status()) == pb::Error::REVISION_MISMATCH;
  }
};

TEST_F(RequestOrderTest, AttachmentBelongsToTheAgentsId) {
  const std::string attach = "volume {name: 'v'} attach_volume {host: 'h' agent_id: '1'}";
  const pb::Volume volume = call_for_volume(attach);
  EXPECT_EQ(volume.agent_id(), "1");
  replace_leader();
  EXPECT_EQ(call_for_volume(attach).config().attachment_secret(),
            volume.config().attachment_secret());
  for (const char* body :
       {"attach_volume {host: 'h' agent_id: '2'}", "attach_volume {host: 'h'}",
        "attach_volume {host: 'clone' agent_id: '1'}", "detach_volume {host: 'h' agent_id: '2'}",
        "detach_volume {agent_id: '2' is_forced: true}"}) {
    EXPECT_EQ(change_volume(body), StatusCode::kFailedPrecondition) << body;
  }
  EXPECT_EQ(change_volume("detach_volume {host: 'renamed' agent_id: '1'}"), StatusCode::kOk);
}

TEST_F(RequestOrderTest, HostNameAloneNeverGetsAnExistingAttachment) {
  EXPECT_EQ(change_volume("attach_volume {host: 'h'}"), StatusCode::kOk);
  EXPECT_EQ(change_volume("attach_volume {host: 'h'}"), StatusCode::kFailedPrecondition);
  EXPECT_EQ(change_volume("attach_volume {host: 'h' agent_id: '1'}"),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(change_volume("detach_volume {host: 'h' agent_id: '1'}"), StatusCode::kOk);
}

TEST_F(RequestOrderTest, ControlThatComparesHostNamesAttachesTwoAgents) {
  set_injected_bugs("attach_by_host_name");
  EXPECT_EQ(change_volume("attach_volume {host: 'h' agent_id: '1'}"), StatusCode::kOk);
  EXPECT_EQ(change_volume("attach_volume {host: 'h' agent_id: '2'}"), StatusCode::kOk);
}

TEST(VolumeRulesTest, AgentIdThatAnEarlierReleaseLeftInTheRecordIsVoid) {
  pb::VolumeRecord record;
  record.mutable_attachment()->set_number(1);
  record.mutable_attachment()->set_agent_id("1");
  record.set_attachment_number(3);
  EXPECT_EQ(get_agent_id(record), "");
}

TEST_F(RequestOrderTest, ForcedDetachFencesOnlyTheHostThatItNames) {
  change_volume("attach_volume {host: 'new'}");
  EXPECT_EQ(change_volume("detach_volume {host: 'old' is_forced: true}"),
            StatusCode::kFailedPrecondition);
  EXPECT_TRUE(get_volume("v").is_attached());
  EXPECT_EQ(change_volume("detach_volume {host: 'new' is_forced: true}"), StatusCode::kOk);
}

TEST_F(RequestOrderTest, KeyIsBoundToItsRequest) {
  for (const auto& [first, second] : {
           std::pair{"update_volume {size_bytes: 8192}", "update_volume {size_bytes: 16384}"},
           {"attach_volume {host: 'h' agent_id: '1'}", "attach_volume {host: 'h' agent_id: '2'}"},
           {"detach_volume {host: 'h'}", "detach_volume {is_forced: true}"},
           {"create_volume {name: 'w' size_bytes: 4096}",
            "create_volume {name: 'w' size_bytes: 4096 limits {iops: 1}}"},
       }) {
    const std::string key = "idempotency_key: 'k' ";
    EXPECT_EQ(change_volume(key + first), StatusCode::kOk) << first;
    EXPECT_EQ(change_volume(key + second), StatusCode::kAlreadyExists) << second;
    EXPECT_EQ(change_volume(key + first), StatusCode::kOk) << first;
  }
}

TEST_F(RequestOrderTest, KeyOfAnEndedAttachmentDoesNotGetTheHostsNextOne) {
  const std::string attach = "idempotency_key: 'a' attach_volume {host: 'h'}";
  change_volume(attach);
  change_volume("detach_volume {is_forced: true}");
  change_volume("attach_volume {host: 'h'}");
  EXPECT_EQ(change_volume(attach), StatusCode::kAborted);
}

TEST_F(RequestOrderTest, RecordRemembersABoundedNumberOfRequests) {
  pb::ControllerRequest request;
  request.mutable_update_volume()->mutable_limits();
  pb::VolumeRecord record;
  for (int index = 0; index < 3 * kRememberedRequestCount; ++index) {
    request.set_idempotency_key(std::to_string(index));
    record = plan_change(record, request, "")->value_or(pb::VolumeRecord());
  }
  EXPECT_EQ(record.applied_requests_size(), kRememberedRequestCount);
}

TEST_F(RequestOrderTest, GeneratedKeysDisplaceNoKeyOfACaller) {
  pb::ControllerRequest request;
  request.mutable_update_volume()->mutable_limits();
  request.set_idempotency_key("caller");
  const std::uint64_t fingerprint = compute_request_fingerprint(request);
  pb::VolumeRecord record = plan_change({}, request, "")->value_or(pb::VolumeRecord());
  request.set_is_key_generated(true);
  for (int index = 0; index < 3 * kRememberedRequestCount; ++index) {
    request.set_idempotency_key(std::to_string(index));
    record = plan_change(record, request, "")->value_or(pb::VolumeRecord());
  }
  EXPECT_TRUE(has_applied_request(record, fingerprint));
  EXPECT_EQ(record.applied_requests_size(), kRememberedRequestCount + 1);
}

TEST_F(RequestOrderTest, CallersKeyFindsItsVolumeAfterARenameWithAGeneratedKey) {
  constexpr char kDetach[] =
      "idempotency_key: 'caller' volume {name: 'v'} detach_volume {is_forced: true}";
  call_for_volume(kDetach);
  for (int index = 0; index <= kRememberedRequestCount; ++index) {
    call_for_volume(
        fmt::format("idempotency_key: '{}' is_key_generated: true volume {{name: '{}'}} "
                    "update_volume {{name: 'w'}}",
                    index, index == 0 ? "v" : "w"));
  }
  create_volume("v");
  call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}");
  EXPECT_EQ(call_for_volume(kDetach).name(), "w");
  EXPECT_TRUE(get_volume("v").is_attached());
}

TEST_F(RequestOrderTest, DetachWithoutEffectVoidsAnAttachInTransit) {
  const std::uint64_t revision = get_volume("v").revision();
  EXPECT_FALSE(is_outdated(revision, "detach_volume {host: 'h'}"));
  EXPECT_TRUE(is_outdated(revision, "attach_volume {host: 'h'}"));
  EXPECT_FALSE(get_volume("v").is_attached());
}

TEST_F(RequestOrderTest, RevisionSurvivesAFailoverButNotAReuseOfTheName) {
  const std::uint64_t revision = get_volume("v").revision();
  get_node(NodeId(1)).process.crash();
  world_.run_for(3s);
  EXPECT_FALSE(is_outdated(revision, "idempotency_key: 'x' delete_volume {}"));
  create_volume("v");
  EXPECT_FALSE(is_outdated(revision, "idempotency_key: 'x' delete_volume {}"));
  EXPECT_TRUE(is_outdated(revision, "delete_volume {}"));
  get_volume("v");
}

TEST_F(RequestOrderTest, RequestThatExpiresWhileTheControllerIsPausedIsDropped) {
  sim::Process& leader = get_leader().process;
  leader.pause();
  const PendingReply attach = start_call("volume {name: 'v'} attach_volume {host: 'h'}", 200ms);
  world_.run_for(500ms);
  leader.resume();
  EXPECT_EQ(wait_for_reply(attach).status().code(), StatusCode::kDeadlineExceeded);
  world_.run_for(1s);
  EXPECT_FALSE(get_volume("v").is_attached());
}

TEST_F(RequestOrderTest, DeleteWaitsForACreateOfItsName) {
  is_placement_silent_ = true;
  const PendingReply create = start_call("create_volume {name: 'w' size_bytes: 4096}", 1s);
  world_.run_for(100ms);
  const PendingReply deletion = start_call("volume {name: 'w'} delete_volume {}");
  world_.run_for(100ms);
  EXPECT_FALSE(deletion->has_value());
  EXPECT_EQ(wait_for_reply(deletion).status().code(), StatusCode::kNotFound);
}

TEST_F(ZoneTest, KeyThatDeletedTwoVolumesReachesNoLaterVolumeOfEitherName) {
  const auto delete_volume = [&](const char* name) {
    return get_code(
        fmt::format("volume {{name: '{}'}} idempotency_key: 'k' delete_volume {{}}", name));
  };
  for (const char* name : {"db", "log"}) {
    create_volume(name);
    EXPECT_EQ(delete_volume(name), StatusCode::kOk);
  }
  for (const char* name : {"db", "log"}) {
    const VolumeId later_id = create_volume(name);
    EXPECT_EQ(delete_volume(name), StatusCode::kOk);
    EXPECT_EQ(get_volume(name).config().volume_id(), later_id);
  }
}

TEST_F(ZoneTest, ConcurrentCreatesWithOneKeyCreateOneVolume) {
  const auto start_create = [&](const char* name) {
    return start_call(
        fmt::format("idempotency_key: 'k' create_volume {{name: '{}' size_bytes: 4096}}", name));
  };
  const PendingReply first = start_create("db");
  const PendingReply second = start_create("log");
  EXPECT_EQ(wait_for_reply(first).status().code(), StatusCode::kOk);
  EXPECT_EQ(wait_for_reply(second).status().code(), StatusCode::kAlreadyExists);
}

TEST_F(ZoneTest, RequestThatCannotBeParsedFailsAlone) {
  const PendingReply invalid = start_call(R"(list_volumes {filter {search: 'caf\351'}})");
  EXPECT_EQ(get_code("list_volumes {}"), StatusCode::kOk);
  EXPECT_EQ(wait_for_reply(invalid).status().code(), StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace bulkhead

#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr char kCreate[] = "idempotency_key: 'c' create_volume {name: 'v' size_bytes: 4096}";
constexpr char kAttach[] = "volume {name: 'v'} idempotency_key: 'a' attach_volume {host: 'h'}";
constexpr char kDetach[] = "volume {name: 'v'} idempotency_key: 'd' detach_volume {host: 'h'}";
constexpr char kDelete[] = "volume {name: 'v'} idempotency_key: 'x' delete_volume {}";

class AdminTest : public ZoneTest {
 protected:
  bool can_primary_serve_after_detach() {
    create_volume("v");
    call_for_volume(kAttach);
    get_node(NodeId(1)).process.pause();
    const PendingReply first = start_call(kDetach);
    call_for_volume(kDetach);
    return get_node(NodeId(1)).has_lease();
  }
};

TEST_F(AdminTest, RepeatedCreateReturnsTheSameVolume) {
  const PendingReply concurrent = start_call(kCreate);
  const pb::Volume volume = call_for_volume(kCreate);
  EXPECT_EQ(volume.health(), pb::Volume::HEALTHY);
  const VolumeId id(volume.config().volume_id());
  EXPECT_EQ(wait_for_reply(concurrent)->volume().config().volume_id(), id);
  replace_leader();
  EXPECT_EQ(call_for_volume(kCreate).config().volume_id(), id);
  EXPECT_EQ(placement_requests_.size(), 1);

  EXPECT_EQ(get_code("create_volume {name: 'v' size_bytes: 4096}"), StatusCode::kAlreadyExists);
  EXPECT_EQ(get_code("idempotency_key: 'c' create_volume {name: 'v' size_bytes: 8192}"),
            StatusCode::kAlreadyExists);
  call_for_volume(kDelete);
  EXPECT_EQ(get_code(kCreate), StatusCode::kAborted);
}

TEST_F(AdminTest, RejectsInvalidNamesAndSizes) {
  for (const char* fields : {"name: '' size_bytes: 4096", "name: 'a/b' size_bytes: 4096",
                             "name: '-a' size_bytes: 4096", "name: 'v' size_bytes: 0",
                             "name: 'v' size_bytes: 512", "name: 'v' size_bytes: 35184372088832"}) {
    EXPECT_EQ(get_code(fmt::format("create_volume {{{}}}", fields)), StatusCode::kInvalidArgument)
        << fields;
  }
}

TEST_F(AdminTest, RepeatedDeleteSparesANewerVolume) {
  create_volume("v");
  call_for_volume(kDelete);
  const VolumeId id = create_volume("v");
  replace_leader();
  call_for_volume(kDelete);
  EXPECT_EQ(get_volume("v").config().volume_id(), id);
  EXPECT_EQ(get_node(NodeId(1)).configs.size(), 1);
}

TEST_F(AdminTest, RepeatedAttachAndDetachSpareLaterState) {
  create_volume("v");
  const std::string secret = call_for_volume(kAttach).config().attachment_secret();
  EXPECT_EQ(call_for_volume(kAttach).config().attachment_secret(), secret);
  call_for_volume(kDetach);
  EXPECT_EQ(get_code(kAttach), StatusCode::kAborted);
  EXPECT_NE(
      call_for_volume("volume {name: 'v'} attach_volume {host: 'h'}").config().attachment_secret(),
      secret);
  EXPECT_EQ(get_code(kDetach), StatusCode::kAborted);
  EXPECT_TRUE(get_volume("v").is_attached());
  EXPECT_EQ(get_volume("v").config().attachment_secret(), "");
}

TEST_F(AdminTest, AttachmentIsExclusiveAndBlocksDelete) {
  create_volume("v");
  call_for_volume(kAttach);
  for (const char* body :
       {"attach_volume {host: 'g'}", "detach_volume {host: 'g'}", "delete_volume {}"}) {
    EXPECT_EQ(get_code(fmt::format("volume {{name: 'v'}} {}", body)),
              StatusCode::kFailedPrecondition);
  }
  EXPECT_FALSE(call_for_volume("volume {name: 'v'} detach_volume {is_forced: true}").is_attached());
  EXPECT_EQ(get_node(NodeId(1)).configs.begin()->second.attachment_secret(), "");
  EXPECT_EQ(get_node(NodeId(1)).configs.begin()->second.forced_detach_number(), 2);
}

TEST_F(AdminTest, DetachWaitsForASilentPrimarysLease) {
  EXPECT_FALSE(can_primary_serve_after_detach());
}

TEST_F(AdminTest, ControlWithoutDetachFencingLeavesThePrimaryServing) {
  set_injected_bugs("skip_detach_fencing");
  EXPECT_TRUE(can_primary_serve_after_detach());
}

TEST_F(AdminTest, OtherTenantsVolumeIsNotFound) {
  const VolumeId id = create_volume("v");
  for (const char* body : {"get_volume {}", "attach_volume {host: 'h'}", "delete_volume {}",
                           "detach_volume {is_forced: true}", "update_volume {size_bytes: 8192}"}) {
    EXPECT_EQ(get_code(fmt::format("tenant: 'bob' volume {{volume_id: {}}} {}", id, body)),
              StatusCode::kNotFound);
  }
  EXPECT_EQ(call("tenant: 'aa' list_volumes {page_token: 'v:alice'}")->page().volumes_size(), 0);
  EXPECT_EQ(get_code("tenant: 'bob' list_nodes {}"), StatusCode::kPermissionDenied);
  call_for_volume("tenant: 'bob' create_volume {name: 'v' size_bytes: 4096}");
  call_for_volume(
      fmt::format("tenant: 'bob' is_operator: true volume {{volume_id: {}}} get_volume {{}}", id));
}

TEST_F(AdminTest, OversizedRequestOfAnAgentClosesItsConnection) {
  sim::Process process(world_, {Role::kAgent, "", "agent"});
  const auto connection =
      process.connect({.address = "controller-1:1", .role = Role::kController, .zone = "a"});
  bool is_closed = false;
  connection->set_handlers({.on_frame = [](const Frame&) { ADD_FAILURE() << "it was parsed"; },
                            .on_closed = [&](const Status&) { is_closed = true; }});
  pb::ControllerRequest request;
  for (int index = 0; index < 10'000; ++index) request.mutable_sync_revocations()->add_added();
  connection->send(request);
  wait_until([&] { return is_closed; });
}

TEST_F(AdminTest, AgentCanOnlyLocateItsCurrentAttachment) {
  create_volume("v");
  const pb::VolumeConfig config = call_for_volume(kAttach).config();
  sim::Process process(world_, {Role::kAgent, "", "agent"});
  Client agent(process, process, get_controller_options());
  const auto call_as_agent = [&](const pb::ControllerRequest& request) {
    std::optional<StatusCode> code;
    agent.call(request, 5s, [&](const auto& reply) { code = reply.status().code(); });
    wait_until([&] { return code.has_value(); });
    return code;
  };
  pb::ControllerRequest request;
  request.set_tenant("alice");
  request.mutable_volume()->set_volume_id(config.volume_id());
  request.mutable_get_volume();
  EXPECT_EQ(call_as_agent(request), StatusCode::kPermissionDenied);
  request.mutable_locate_volume()->set_attachment_number(config.attachment_number());
  EXPECT_EQ(call_as_agent(request), StatusCode::kPermissionDenied);
  request.mutable_locate_volume()->set_attachment_secret(config.attachment_secret());
  EXPECT_EQ(call_as_agent(request), StatusCode::kOk);
  call_for_volume(kDetach);
  EXPECT_EQ(call_as_agent(request), StatusCode::kPermissionDenied);

  // An attachment that etcd may have lost is not reported as ended.
  request.mutable_locate_volume()->set_attachment_number(config.attachment_number() + 2);
  EXPECT_NE(call_as_agent(request), StatusCode::kPermissionDenied);
  request.mutable_volume()->set_volume_id(config.volume_id() + 1);
  EXPECT_EQ(call_as_agent(request), StatusCode::kPermissionDenied);
  for (const NodeId id : {NodeId(1), NodeId(2), NodeId(3), NodeId(4)}) get_node(id).process.crash();
  world_.run_for(5s);
  EXPECT_NE(call_as_agent(request), StatusCode::kPermissionDenied);
}

TEST_F(AdminTest, QuotaCountsConcurrentCreatesAndGrowth) {
  const std::string quota = "quota {volume_count: 2 size_bytes: 12288} ";
  const PendingReply first = start_call(quota + "create_volume {name: 'a' size_bytes: 4096}");
  const PendingReply second = start_call(quota + "create_volume {name: 'b' size_bytes: 4096}");
  EXPECT_EQ(get_code(quota + "create_volume {name: 'c' size_bytes: 4096}"),
            StatusCode::kOutOfRange);
  EXPECT_TRUE(wait_for_reply(first).ok() && wait_for_reply(second).ok());
  call_for_volume(quota + "volume {name: 'a'} update_volume {size_bytes: 8192}");
  EXPECT_EQ(get_code(quota + "volume {name: 'b'} update_volume {size_bytes: 8192}"),
            StatusCode::kOutOfRange);
}

TEST_F(AdminTest, VolumeGrowsOnlyIntoReservedSpace) {
  create_volume("v");
  placement_status_ = absl::ResourceExhaustedError("full");
  EXPECT_EQ(get_code("volume {name: 'v'} update_volume {size_bytes: 16384}"),
            StatusCode::kResourceExhausted);
  placement_status_ = Status();
  call_for_volume("volume {name: 'v'} update_volume {size_bytes: 16384}");
  EXPECT_EQ(placement_requests_.back().reserve_growth().added_bytes(), 12288);
  EXPECT_EQ(get_code("volume {name: 'v'} update_volume {size_bytes: 8192}"),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(get_volume("v").config().size_bytes(), 16384);
}

TEST_F(AdminTest, PagesCoverEveryVolumeOnce) {
  std::vector<std::string> expected;
  for (const char* tenant : {"alice", "bob:x"}) {
    for (const char* name : {"a", "b", "c"}) {
      call_for_volume(
          fmt::format("tenant: '{}' create_volume {{name: '{}' size_bytes: 4096}}", tenant, name));
      expected.push_back(std::string(tenant) + name);
    }
  }
  std::vector<std::string> listed;
  std::string token;
  do {
    const pb::VolumePage page =
        call(fmt::format("is_operator: true list_volumes {{page_size: 2 page_token: '{}'}}", token))
            ->page();
    for (const pb::Volume& volume : page.volumes()) {
      listed.push_back(volume.config().tenant() + volume.name());
    }
    token = page.next_page_token();
  } while (!token.empty());
  EXPECT_EQ(listed, expected);
}

TEST_F(AdminTest, RenamesBetweenPagesNeitherHideNorRepeatAVolume) {
  std::vector<std::uint64_t> expected_ids;
  for (const char* name : {"b", "c", "d", "e"}) expected_ids.push_back(create_volume(name));
  const auto rename_volume = [this](const char* name, const char* new_name) {
    call_for_volume(
        fmt::format("volume {{name: '{}'}} update_volume {{name: '{}'}}", name, new_name));
  };
  std::vector<std::uint64_t> listed_ids;
  std::string token;
  const auto list_page = [&] {
    const pb::VolumePage page =
        call(fmt::format("list_volumes {{page_size: 1 page_token: '{}'}}", token))->page();
    for (const pb::Volume& volume : page.volumes())
      listed_ids.push_back(volume.config().volume_id());
    token = page.next_page_token();
  };
  list_page();
  rename_volume("e", "a");
  rename_volume("b", "e");
  list_page();
  replace_leader();
  world_.run_for(3s);
  rename_volume("c", "f");
  rename_volume("d", "b");
  rename_volume("b", "d");
  while (!token.empty()) list_page();
  EXPECT_EQ(listed_ids, expected_ids);
}

TEST_F(AdminTest, FilterByHostListsBothHostsOfAMigration) {
  create_volume("v");
  call_for_volume("volume {name: 'v'} attach_volume {host: 's' agent_id: 'a'}");
  call_for_volume("volume {name: 'v'} attach_volume {host: 'd' agent_id: 'b' is_migration: true}");
  const auto count_volumes = [this](const char* host) {
    return call(fmt::format("list_volumes {{filter {{host: '{}'}}}}", host))->page().volumes_size();
  };
  EXPECT_EQ(count_volumes("s"), 1);
  EXPECT_EQ(count_volumes("d"), 1);
  call_for_volume("volume {name: 'v'} detach_volume {host: 'd' agent_id: 'b'}");
  EXPECT_EQ(count_volumes("d"), 0);
}

TEST_F(AdminTest, FloodOfCreatesIsShedAndDelaysNothingElse) {
  const VolumeId id = create_volume("v");
  is_placement_silent_ = true;
  PendingReply last;
  for (std::size_t index = 0; index <= AdminServer::kMaxCreateCount; ++index) {
    last = start_call(fmt::format("create_volume {{name: 'f{}' size_bytes: 4096}}", index));
  }
  EXPECT_LT(wait_until([&] { return last->has_value(); }), 50ms);
  EXPECT_EQ(wait_for_reply(last).status().code(), StatusCode::kUnavailable);
  call_for_volume(kAttach);
  get_node(NodeId(1)).process.crash();
  EXPECT_LT(wait_until([&] { return get_node(NodeId(2)).is_primary(id); }), 1100ms);
}

TEST_F(AdminTest, TombstoneStaysWhileAMemberIsAway) {
  const VolumeId id = create_volume("v");
  const auto has_record = [&] {
    return !etcd_.read_range({.start_key = get_volume_key(id)})->entries.empty();
  };
  get_node(NodeId(2)).process.pause();
  call_for_volume(kDelete);
  world_.run_for(TombstoneCollector::kRetention + 1min);
  EXPECT_TRUE(has_record());
  get_node(NodeId(2)).process.resume();
  world_.run_for(1min);
  EXPECT_TRUE(get_node(NodeId(2)).configs.empty());
  EXPECT_FALSE(has_record());
}

TEST_F(AdminTest, RemovesOnlyAStoppedServerWithoutReplicas) {
  create_volume("v");
  const auto remove_server = [&](const char* fields) {
    return get_code(fmt::format("is_operator: true remove_server {{{}}}", fields));
  };
  EXPECT_EQ(remove_server("server_name: 'server-3' is_forced: true"),
            StatusCode::kFailedPrecondition);
  get_node(NodeId(2)).process.crash();
  get_node(NodeId(3)).process.crash();
  world_.run_for(2s);
  EXPECT_EQ(remove_server("server_name: 'server-2'"), StatusCode::kFailedPrecondition);
  EXPECT_EQ(remove_server("server_name: 'server-3'"), StatusCode::kOk);
  EXPECT_EQ(remove_server("server_name: 'server-3'"), StatusCode::kNotFound);
  replace_leader();
  EXPECT_EQ(call("is_operator: true list_nodes {}")->zone_status().nodes_size(), 3);
}

TEST_F(AdminTest, RevocationsOutliveTheLeader) {
  const pb::RevocationList list =
      call("sync_revocations {added {token_id: 't'} added {token_id: 't'}}")->revocation_list();
  ASSERT_EQ(list.revocations_size(), 1);
  replace_leader();
  EXPECT_EQ(call("sync_revocations {}")->revocation_list().revocations(0).token_id(), "t");
  EXPECT_EQ(call(fmt::format("sync_revocations {{known_digest: {}}}", list.digest()))
                ->revocation_list()
                .revocations_size(),
            0);
}

TEST_F(AdminTest, UnknownFormatVersionIsNotServed) {
  ASSERT_TRUE(etcd_.commit({.operations = {{kFormatKey, "999"}}}).ok());
  replace_leader();
  EXPECT_EQ(get_code(kCreate), StatusCode::kDeadlineExceeded);
}

TEST_F(AdminTest, LabelsThatTheReplicasCannotStoreAreRefused) {
  std::string labels;
  for (int index = 10; index < 26; ++index) {
    labels += fmt::format("entries {{key: '{}{}' value: '{}'}} ", std::string(61, 'k'), index,
                          std::string(128, 'v'));
  }
  const auto create = [&](std::uint64_t size) {
    return get_code(
        fmt::format("create_volume {{name: 'w' size_bytes: {} labels {{{}}}}}", size, labels));
  };
  EXPECT_EQ(create(256 * kKiB), StatusCode::kOutOfRange);
  EXPECT_EQ(create(kMiB), StatusCode::kOk);
  call_for_volume(kCreate);
  EXPECT_EQ(get_code(fmt::format("volume {{name: 'v'}} update_volume {{labels {{{}}}}}", labels)),
            StatusCode::kOutOfRange);
}

}  // namespace
}  // namespace bulkhead

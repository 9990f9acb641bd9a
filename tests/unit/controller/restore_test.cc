#include "controller/state/etcd_keys.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;

constexpr char kRestoreAttach[] =
    "volume {name: 'v'} attach_volume {host: 'h' agent_id: 'one' restoring_from: 'bak-1'}";
constexpr char kUserAttach[] = "volume {name: 'v'} attach_volume {host: 'h' agent_id: 'one'}";
constexpr char kCompleteRestore[] =
    "volume {name: 'v'} detach_volume {host: 'h' agent_id: 'one' completes_restore: true}";

class RestoreTest : public ZoneTest {
 protected:
  void create_restoring_volume() {
    call_for_volume("create_volume {name: 'v' size_bytes: 4096 restoring_from: 'bak-1'}");
  }
};

TEST_F(RestoreTest, OnlyTheHolderOfTheRestoreReleasesTheVolume) {
  create_restoring_volume();
  for (const char* request :
       {kUserAttach, kCompleteRestore, "volume {name: 'v'} change_snapshot {name: 's'}",
        "volume {name: 'v'} attach_volume {host: 'h' restoring_from: 'bak-2'}"}) {
    EXPECT_EQ(get_code(request), StatusCode::kFailedPrecondition) << request;
  }
  call_for_volume(kRestoreAttach);
  EXPECT_EQ(get_code(kUserAttach), StatusCode::kFailedPrecondition);
  call_for_volume("volume {name: 'v'} detach_volume {is_forced: true}");
  EXPECT_EQ(get_code(kCompleteRestore), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_code(kUserAttach), StatusCode::kFailedPrecondition);

  call_for_volume(kRestoreAttach);
  EXPECT_FALSE(call_for_volume(kCompleteRestore).is_attached());
  EXPECT_EQ(get_code(kRestoreAttach), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_code(kUserAttach), StatusCode::kOk);
}

TEST_F(RestoreTest, RebuildOfEtcdKeepsTheVolumeFromUsers) {
  create_restoring_volume();
  roll_back_etcd({{kRebuildKey, ""}});
  world_.run_for(20s);
  get_code("is_operator: true control_rebuild {action: ACCEPT}");
  world_.run_for(20s);
  EXPECT_EQ(get_code(kUserAttach), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_code(kRestoreAttach), StatusCode::kOk);
}

}  // namespace
}  // namespace bulkhead

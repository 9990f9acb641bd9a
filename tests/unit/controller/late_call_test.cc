// A delayed or repeated call neither undoes a later one, nor reports an effect that has ended.

#include <gmock/gmock.h>

#include "controller/volumes/volume_rules.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class LateCallTest : public ZoneTest {
 protected:
  std::string format_operator_call(const std::string& body) {
    return fmt::format("is_operator: true revision: {} {}", get_zone_status().revision(), body);
  }
  void expect_outdated_revision(const std::string& text) {
    EXPECT_THAT(get_message(call(text).status()), HasSubstr("zone a has revision")) << text;
  }
};

TEST_F(LateCallTest, SettingDoesNotUndoALaterOne) {
  for (const char* body :
       {"set_zone_encryption {}", "set_default_layout {}", "witness {timeout_ms: 1000}"}) {
    const std::string delayed = format_operator_call(body);
    EXPECT_EQ(call(format_operator_call(body)).status(), Status());
    expect_outdated_revision(delayed);
  }
}

TEST_F(LateCallTest, StatementDoesNotApplyToALaterIncident) {
  const std::array bodies{"witness {release_awaited: true}", "control_rebuild {action: ACCEPT}",
                          "remove_server {server_name: 'server-3' is_forced: true}"};
  for (const char* body : bodies) {
    const std::string delayed = format_operator_call(body);
    get_node(NodeId(3)).reconnect();
    world_.run_for(3s);
    expect_outdated_revision(delayed);
  }
  const std::string prefix = format_operator_call("");
  replace_leader();
  for (const char* body : bodies) expect_outdated_revision(prefix + body);
}

TEST_F(LateCallTest, RepeatedUpdateFailsOnceAnotherHasReplacedIt) {
  const VolumeId id = create_volume("v");
  for (const auto& [first, second] :
       {std::pair("name: 'x'", "name: 'y'"), std::pair("is_protected: true", "is_protected: false"),
        std::pair("limits {iops: 100}", "limits {iops: 200}"),
        std::pair("labels {entries {key: 'k' value: 'v'}}", "labels {}")}) {
    const auto update_volume = [&](const char* fields) {
      return get_code(fmt::format(
          R"(idempotency_key: "{0}" volume {{volume_id: {1}}} update_volume {{{0}}})", fields, id));
    };
    EXPECT_EQ(update_volume(first), StatusCode::kOk);
    EXPECT_EQ(update_volume(first), StatusCode::kOk);
    EXPECT_EQ(update_volume(second), StatusCode::kOk);
    EXPECT_EQ(update_volume(first), StatusCode::kAborted) << first;
  }
}

TEST(RepeatedRevertTest, PromotionCountsAsNoAttachment) {
  pb::VolumeRecord record;
  record.set_name("v");
  record.set_size_bytes(kMiB);
  record.mutable_snapshots()->add_entries()->mutable_label()->set_name("s");
  pb::ControllerRequest revert;
  revert.set_idempotency_key("r");
  revert.mutable_change_snapshot()->set_action(pb::ChangeSnapshot::REVERT);
  revert.mutable_change_snapshot()->set_name("s");
  pb::ControllerRequest promotion;
  promotion.mutable_promote_copy();
  for (const pb::ControllerRequest& request : {revert, promotion, promotion})
    record = plan_change(record, request, "").value().value();
  EXPECT_EQ(plan_change(record, revert, "").status(), Status());
}

}  // namespace
}  // namespace bulkhead

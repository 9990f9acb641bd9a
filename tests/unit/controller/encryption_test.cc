#include "protocol/error.h"
#include "tests/unit/controller/test_zone.h"

namespace bulkhead {
namespace {

class EncryptionTest : public ZoneTest {
 protected:
  static std::string make_create(const char* ciphertext) {
    return fmt::format(
        "idempotency_key: 'k' create_volume {{name: 'v' size_bytes: 4096 requires_encryption: true "
        "wrapped_key {{data_key_id: 7 ciphertext: '{}'}}}}",
        ciphertext);
  }
  std::string get_ciphertext() { return get_volume("v").config().wrapped_key().ciphertext(); }
  bool is_key_required(const std::string& text) {
    return get_reason(call(text).status()) == pb::Error::KEY_REQUIRED;
  }
};

TEST_F(EncryptionTest, RepeatedCreateKeepsTheFirstKey) {
  call_for_volume(make_create("first"));
  call_for_volume(make_create("second"));
  EXPECT_EQ(get_ciphertext(), "first");
}

TEST_F(EncryptionTest, OnlyACallerWithTheKeyGetsASecret) {
  call_for_volume(make_create("first"));
  EXPECT_TRUE(is_key_required("volume {name: 'v'} attach_volume {host: 'h'}"));
  EXPECT_TRUE(is_key_required("volume {name: 'v'} list_snapshots: true"));
  EXPECT_EQ(get_code("volume {name: 'v'} attach_volume {host: 'h' data_key_id: 9}"),
            StatusCode::kAborted);
  EXPECT_FALSE(get_volume("v").is_attached());
  call_for_volume(
      "idempotency_key: 'a' volume {name: 'v'} attach_volume {host: 'h' data_key_id: 7}");
  EXPECT_TRUE(is_key_required("idempotency_key: 'a' volume {name: 'v'} attach_volume {host: 'h'}"));
}

TEST_F(EncryptionTest, RewrapKeepsTheDataKeyAndOutlivesEtcd) {
  call_for_volume(make_create("first"));
  create_volume("plain");
  const auto rewrap = [this](const char* name, int data_key_id, const std::string& ciphertext) {
    return get_code(fmt::format(
        "volume {{name: '{}'}} update_volume {{wrapped_key {{data_key_id: {} ciphertext: '{}'}}}}",
        name, data_key_id, ciphertext));
  };
  EXPECT_EQ(rewrap("plain", 7, "other"), StatusCode::kFailedPrecondition);
  EXPECT_EQ(rewrap("v", 9, "other"), StatusCode::kFailedPrecondition);
  EXPECT_EQ(rewrap("v", 7, std::string(93, 'x')), StatusCode::kInvalidArgument);
  EXPECT_EQ(rewrap("v", 7, "second"), StatusCode::kOk);
  lose_etcd();
  EXPECT_EQ(control_rebuild("ACCEPT"), StatusCode::kOk);
  EXPECT_EQ(get_ciphertext(), "second");
}

TEST_F(EncryptionTest, DefaultOutlastsTheLeaderAndRefusesPlaintext) {
  EXPECT_EQ(get_code("set_zone_encryption {is_default: true}"), StatusCode::kPermissionDenied);
  EXPECT_EQ(get_code("is_operator: true set_zone_encryption {is_default: true}"), StatusCode::kOk);
  replace_leader();
  EXPECT_TRUE(is_key_required("create_volume {name: 'v' size_bytes: 4096}"));
}

}  // namespace
}  // namespace bulkhead

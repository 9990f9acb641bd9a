#include "csi/request_rules.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "common/names.h"
#include "csi/config.h"
#include "csi/identifiers.h"

namespace bulkhead::csi {
namespace {

RC_GTEST_PROP(CsiIdentifiersTest, NodeIdRoundTrips, (const std::string& host)) {
  const NodeIdentity node{host + "x", "5be1c0a94f27d318", std::string(64, 'a')};
  RC_ASSERT(parse_node_id(format_node_id(node)).value() == node);
  RC_ASSERT(absl::IsNotFound(parse_node_id(format_node_id(node) + "a").status()));
}

RC_GTEST_PROP(CsiIdentifiersTest, DerivedNamesAreValidAndDistinct,
              (const std::string& first, const std::string& second)) {
  RC_ASSERT(check_name("name", derive_name("clone-csi-", first)).ok());
  RC_ASSERT((derive_name("", first) == derive_name("", second)) == (first == second));
}

RC_GTEST_PROP(CsiIdentifiersTest, AcceptedIdsNeedNoEscaping, (const std::string& text)) {
  const auto snapshot = parse_snapshot_id(fmt::format("vol-a{0}-0-00000000000000ff@s{0}", text));
  if (snapshot.ok()) RC_ASSERT(is_plain_name(snapshot->volume_id) && is_plain_name(snapshot->name));
  RC_ASSERT(!text.empty() || snapshot.ok());
}

RC_GTEST_PROP(CsiSizeTest, ChoosesASizeInTheRangeWheneverOneExists, ()) {
  spec::CapacityRange range;
  range.set_required_bytes(*rc::gen::inRange(0, 40000));
  range.set_limit_bytes(*rc::gen::inRange(0, 40000));
  const std::uint64_t minimum_size = *rc::gen::inRange(1, 5) * kBlockSize;
  bool has_solution = false;
  for (std::uint64_t size = minimum_size; size < 50000; size += kBlockSize)
    has_solution |= is_in_range(range, size);
  const Result<std::uint64_t> size = choose_size(range, minimum_size, kGiB);
  RC_ASSERT(size.ok() == has_solution);
  if (size.ok())
    RC_ASSERT(is_in_range(range, *size) && *size >= minimum_size && *size % kBlockSize == 0);
}

Result<PluginConfig> parse_plugin_config(const std::string& text, const char* endpoint) {
  return read_plugin_config(ConfigReader::parse(text, "/etc/csi.toml").value(), endpoint);
}

TEST(CsiConfigTest, HasSafeDefaultsAndNamesWhatIsWrong) {
  const auto config = parse_plugin_config("[node]\r\nzone = 'a'\r\n", "unix:///csi/csi.sock");
  ASSERT_EQ(config.status(), Status());
  EXPECT_EQ(config->socket, "/csi/csi.sock");
  EXPECT_EQ(config->node->protocol, DeviceProtocol::kUblk);
  EXPECT_FALSE(config->client_config);
  for (const auto& [text, cause] :
       {std::pair{"", "[controller], [node] or both"},
        {"[node]", "node.zone"},
        {"[node]\nzone = 'a'\nprotocol = 'iscsi'", "node.protocol"},
        {"[node]\nzone = 'a'\ntoken = 'x'", "node.token"},
        {"endpoint = 'tcp://host:1'\n[node]\nzone = 'a'", "absolute path"}}) {
    EXPECT_THAT(get_message(parse_plugin_config(text, "/csi.sock").status()),
                ::testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace bulkhead::csi

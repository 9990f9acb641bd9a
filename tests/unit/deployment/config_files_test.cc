#include "deployment/config_files.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <toml++/toml.h>

namespace bulkhead {
namespace {

TEST(ConfigFilesTest, GivesSettingsTheirTomlTypesAndNamesOnlyTheOwnZone) {
  const RegionSpec region{{
      {.name = "s",
       .zone = "a",
       .settings = {{"capacity", "1GiB"}, {"shard_count", "2"}, {"tls.encryption", "always"}}},
      {.role = Role::kController, .zone = "a", .host = "first", .port = 1},
      {.role = Role::kController, .zone = "b", .host = "second", .port = 2},
  }};
  const toml::table config = toml::parse(render_config(region, region.processes.front()));
  EXPECT_TRUE(config["capacity"] == "1GiB");
  EXPECT_TRUE(config["shard_count"] == 2);
  EXPECT_TRUE(config["tls"]["encryption"] == "always");
  EXPECT_TRUE(config["tls"]["key"] == "key.pem");
  EXPECT_TRUE(config["controllers"] == toml::array{"first:1"});
}

RC_GTEST_PROP(ConfigFilesTest, KeepsAnyPathAsText, ()) {
  const auto path = *rc::gen::container<std::string>(rc::gen::inRange<char>(1, 127));
  const toml::table config = toml::parse(render_client_config({.ca = path}));
  RC_ASSERT(config["ca"].value_or(std::string("absent")) == path);
}

}  // namespace
}  // namespace bulkhead

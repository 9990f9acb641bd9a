#include "dev/layout.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace bulkhead {
namespace {

bool is_port_available(const std::string& /*host*/, std::uint16_t port) { return port % 97 != 0; }

// Returns false if two listeners share an address, or one has a port that is not available.
bool are_listeners_valid(const ClusterLayout& layout) {
  std::set<std::pair<std::string, int>> listeners;
  for (const ProcessSpec& process : layout.region.processes) {
    const int shard_count = process.role == Role::kServer ? layout.options.shard_count : 1;
    std::vector<int> ports{process.metrics_port};
    for (int index = 0; index < shard_count; ++index) {
      ports.insert(ports.end(), {process.port + index, process.secondary_port + index});
    }
    std::erase(ports, 0);
    for (const int port : ports) {
      if (!listeners.emplace(process.host, port).second || port >= 32768) return false;
      if (!layout.options.has_namespaces && !is_port_available(process.host, port)) return false;
    }
  }
  return true;
}

RC_GTEST_PROP(LayoutTest, KeepsAddressesDistinctAndStableAsServersAreAdded,
              (std::uint32_t id, bool has_namespaces, bool has_metrics)) {
  ClusterLayout layout{.id = id,
                       .options = {.server_counts = {*rc::gen::inRange(2, 300), 3},
                                   .shard_count = *rc::gen::inRange(1, 8),
                                   .has_namespaces = has_namespaces,
                                   .has_metrics = has_metrics}};
  RC_ASSERT(add_missing_processes(layout, "/cluster", is_port_available).ok());
  ClusterLayout grown = *parse_layout(serialize_layout(layout));
  grown.options.server_counts[0] += 5;
  RC_ASSERT(add_missing_processes(grown, "/cluster", is_port_available).ok());

  RC_ASSERT(grown.region.processes.size() == layout.region.processes.size() + 5);
  RC_ASSERT(are_listeners_valid(grown));
  for (const ProcessSpec& process : layout.region.processes) {
    RC_ASSERT(grown.region.find_process(process.name)->get_address() == process.get_address());
  }
}

TEST(LayoutTest, GivesSmallZonesOneServerPerRackAndLargeOnesTwenty) {
  ClusterLayout layout{.options = {.server_counts = {1000, 4}}};
  ASSERT_EQ(add_missing_processes(layout, "/cluster", is_port_available), Status());
  std::map<std::string, int> counts_by_rack;
  for (const ProcessSpec* server : layout.region.list_processes(Role::kServer)) {
    ++counts_by_rack[server->rack];
  }
  for (const auto& [rack, count] : counts_by_rack) EXPECT_EQ(count, rack[0] == 'a' ? 20 : 1);
}

TEST(LayoutTest, RefusesTooManyPortsAndAnUnknownFormatVersion) {
  ClusterLayout layout{.options = {.server_counts = {6000, 6000}}};
  EXPECT_EQ(add_missing_processes(layout, "/cluster", is_port_available).code(),
            StatusCode::kResourceExhausted);
  EXPECT_THAT(get_message(parse_layout(R"({"format_version": 2})").status()),
              ::testing::HasSubstr("format version is 2"));
}

}  // namespace
}  // namespace bulkhead

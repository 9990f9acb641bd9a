#include "api/router.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace bulkhead {
namespace {

bool is_parameter(std::string_view segment) { return segment.starts_with('{'); }

bool matches_segment(const std::string& pattern, const std::string& segment) {
  return is_parameter(pattern) || pattern == segment;
}

}  // namespace

void Router::add_route(Route route) {
  std::vector<std::string> segments = absl::StrSplit(route.path, '/', absl::SkipEmpty());
  entries_.push_back({std::move(route), std::move(segments)});
}

Router::Match Router::match_request(std::string_view method,
                                    const std::vector<std::string>& segments) const {
  Match match;
  for (const Entry& entry : entries_) {
    if (!std::ranges::equal(entry.segments, segments, matches_segment)) continue;
    if (entry.route.method != method) {
      match.other_methods.push_back(entry.route.method);
      continue;
    }
    match.route = &entry.route;
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const std::string& pattern = entry.segments[index];
      if (!is_parameter(pattern)) continue;
      match.path_parameters.emplace(pattern.substr(1, pattern.size() - 2), segments[index]);
    }
    break;
  }
  return match;
}

std::vector<const Route*> Router::list_routes() const {
  std::vector<const Route*> routes;
  routes.reserve(entries_.size());
  for (const Entry& entry : entries_) routes.push_back(&entry.route);
  return routes;
}

Router create_api_router() {
  Router router;
  add_volume_routes(router);
  add_deletion_routes(router);
  add_listing_routes(router);
  add_snapshot_routes(router);
  add_snapshot_group_routes(router);
  add_schedule_routes(router);
  add_backup_routes(router);
  add_event_routes(router);
  add_zone_routes(router);
  add_maintenance_routes(router);
  add_layout_routes(router);
  add_encryption_routes(router);
  add_rebuild_routes(router);
  add_witness_routes(router);
  add_token_routes(router);
  add_page_routes(router);
  return router;
}

}  // namespace bulkhead

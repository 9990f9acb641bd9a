#include "api/router.h"

#include <gmock/gmock.h>

namespace bulkhead {
namespace {

// A new route needs a revision, or a reason here why a delayed call cannot undo a later one.
TEST(RouterTest, EveryChangeAcceptsARevisionOrHasAReasonNotTo) {
  std::vector<std::string> unordered_routes;
  const Router router = create_api_router();
  for (const Route* route : router.list_routes()) {
    const auto is_revision = [](std::string_view key) { return key.ends_with("revision"); };
    // The path by name repeats each call of the path by id.
    if (route->method != "GET" && std::ranges::none_of(route->query_keys, is_revision) &&
        !route->path.starts_with("/v1/zones/{zone}/volumes/{name}")) {
      unordered_routes.push_back(fmt::format("{} {}", route->method, route->path));
    }
  }
  EXPECT_THAT(
      unordered_routes,
      testing::UnorderedElementsAre(
          // They add something, and replace nothing.
          "POST /v1/zones/{zone}/volumes", "POST /v1/zones/{zone}/snapshot-groups",
          "POST /v1/zones/{zone}/schedules", "POST /v1/tokens",
          "POST /v1/backup-stores/{store}/backups",
          "POST /v1/backup-stores/{store}/backups/{backup_id}/restore",
          // They end something whose id is never used again.
          "DELETE /v1/snapshot-groups/{group_id}", "DELETE /v1/tokens/{token_id}",
          "DELETE /v1/backup-stores/{store}/backups/{backup_id}", "DELETE /v1/backup-jobs/{job_id}",
          // The body names the copy's epoch and sequence number.
          "POST /v1/volumes/{volume_id}/discard-copy",
          // They change no content and no setting.
          "POST /v1/volumes/{volume_id}/move",
          "POST /v1/volumes/{volume_id}/snapshots/{snapshot}/attach",
          "POST /v1/backup-stores/{store}/backups/{backup_id}/verify"));
}

}  // namespace
}  // namespace bulkhead

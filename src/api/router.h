#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "api/call.h"

namespace bulkhead {

enum class Access { kPublic, kTenant, kOperator };

struct Route {
  std::string_view method;
  std::string path;  // A segment in braces is a parameter.
  Access access = Access::kOperator;
  // Either returns an error or finishes the call, now or later.
  Status (*handle)(const CallPointer& call) = nullptr;
  std::vector<std::string_view> query_keys;
};

class Router {
 public:
  struct Match {
    const Route* route = nullptr;  // Null if the path or the method is unknown.
    RoutedCall::Parameters path_parameters;
    std::vector<std::string_view> other_methods;  // Of the path, if `route` is null.
  };

  void add_route(Route route);
  [[nodiscard]] Match match_request(std::string_view method,
                                    const std::vector<std::string>& segments) const;
  [[nodiscard]] std::vector<const Route*> list_routes() const;

 private:
  struct Entry {
    Route route;
    std::vector<std::string> segments;
  };
  std::vector<Entry> entries_;
};

Router create_api_router();

void add_volume_routes(Router& router);
void add_deletion_routes(Router& router);
void add_listing_routes(Router& router);
void add_snapshot_routes(Router& router);
void add_snapshot_group_routes(Router& router);
void add_schedule_routes(Router& router);
void add_backup_routes(Router& router);
void add_event_routes(Router& router);
void add_zone_routes(Router& router);
void add_maintenance_routes(Router& router);
void add_layout_routes(Router& router);
void add_encryption_routes(Router& router);
void add_rebuild_routes(Router& router);
void add_witness_routes(Router& router);
void add_token_routes(Router& router);
void add_page_routes(Router& router);

}  // namespace bulkhead

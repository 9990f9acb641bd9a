#pragma once

#include <functional>

#include "etcd/member_status.h"
#include "etcd_admin/blocking_etcd.h"

namespace bulkhead {

struct EtcdMemberReport {
  std::string endpoint;
  Result<EtcdMemberStatus> status;
};

// Asks each of `endpoints` by itself.
std::vector<EtcdMemberReport> survey_members(const std::vector<std::string>& endpoints,
                                             const TlsFiles& files);

// Discards old revisions, shrinks each member's file, and clears the space alarms. A member does
// not answer while it is defragmented, so all must be up. `on_start` gets each endpoint in turn.
Status defragment_members(const std::vector<std::string>& endpoints, const TlsFiles& files,
                          const std::function<void(const std::string&)>& on_start);

}  // namespace bulkhead

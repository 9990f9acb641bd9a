#pragma once

#include <cstdint>
#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace bulkhead {

// A member whose database file passes this size raises an alarm, and etcd refuses writes.
inline constexpr std::uint64_t kEtcdQuotaBytes = 8 * kGiB;
inline constexpr const char* kEtcdStatusPath = "/v3/maintenance/status";

struct EtcdMemberStatus {
  std::uint64_t database_bytes = 0;  // The file's size, which only defragmenting reduces.
  std::uint64_t used_bytes = 0;
  std::int64_t revision = 0;
  std::int64_t raft_index = 0;  // The last committed one.
  bool has_leader = false;
  bool is_leader = false;
  bool is_learner = false;
  bool has_space_alarm = false;  // Of any member.
};

// `body` is the gateway's reply to kEtcdStatusPath.
Result<EtcdMemberStatus> decode_member_status(std::string_view body);

}  // namespace bulkhead

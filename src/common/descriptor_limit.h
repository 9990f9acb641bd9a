#pragma once

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "common/check.h"

namespace bulkhead {

// Raises the soft limit on open files to the hard limit, which needs no privilege.
inline void raise_descriptor_limit() {
  rlimit limit{};
  BULKHEAD_CHECK(::getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) == 0) return;
  spdlog::warn("cannot raise RLIMIT_NOFILE to {}; check that fs.nr_open allows it", limit.rlim_max);
}

}  // namespace bulkhead

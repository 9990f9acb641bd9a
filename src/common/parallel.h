#pragma once

#include <algorithm>
#include <future>
#include <vector>

#include "common/status.h"

namespace bulkhead {

// Calls `visit_item` for each of `items` on at most `max_thread_count` threads, and returns one of
// its errors, if any. A thread skips the rest of its share after an error. For commands that may
// block, not for an event loop.
template <typename Item, typename Function>
Status visit_in_parallel(const std::vector<Item>& items, std::size_t max_thread_count,
                         const Function& visit_item) {
  const std::size_t thread_count = std::min(max_thread_count, items.size());
  const auto visit_stride = [&](std::size_t first_index) -> Status {
    for (std::size_t index = first_index; index < items.size(); index += thread_count) {
      BULKHEAD_RETURN_IF_ERROR(visit_item(items[index]));
    }
    return {};
  };
  std::vector<std::future<Status>> results;
  for (std::size_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, visit_stride, index));
  }
  Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

}  // namespace bulkhead

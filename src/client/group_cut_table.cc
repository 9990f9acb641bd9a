#include "client/group_cut_table.h"

#include "common/injected_bug.h"

namespace bulkhead {

GroupCutTable& GroupCutTable::get_process_table() {
  static GroupCutTable table;
  return table;
}

// A volume that is opened again may write before it joins, so it never joins a complete attempt.
std::shared_ptr<GroupCutTable::Attempt> GroupCutTable::join_attempt(std::uint64_t attempt_id,
                                                                    std::size_t volume_count,
                                                                    VolumeId volume_id,
                                                                    std::uint64_t client_id) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(incomplete_attempts_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Attempt> attempt = incomplete_attempts_[attempt_id].lock();
  if (attempt == nullptr) incomplete_attempts_[attempt_id] = attempt = std::make_shared<Attempt>();
  attempt->volume_ids.insert(volume_id);
  if (is_bug_injected("cut_group_in_turn")) {
    attempt->client_id = attempt_id;
  } else if (attempt->volume_ids.size() >= volume_count) {
    attempt->client_id = client_id;
    incomplete_attempts_.erase(attempt_id);
  }
  return attempt;
}

}  // namespace bulkhead

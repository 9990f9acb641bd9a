#include "io/write_tracker.h"

namespace bulkhead {

Result<WriteTracker::OperationId> WriteTracker::begin_operation() {
  const std::scoped_lock lock(mutex_);
  if (!status_.ok()) return Status(status_);
  running_ids_.insert(++last_id_);
  return last_id_;
}

void WriteTracker::end_operation(OperationId id, const Status& status) {
  const std::scoped_lock lock(mutex_);
  running_ids_.erase(id);
  status_.Update(status);
  const OperationId first_running_id =
      running_ids_.empty() || !status_.ok() ? last_id_ + 1 : *running_ids_.begin();
  for (; !waiters_.empty() && waiters_.front().last_id < first_running_id; waiters_.pop_front()) {
    waiters_.front().on_ended();
  }
}

Status WriteTracker::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

bool WriteTracker::wait_for_operations(Callback on_ended) {
  const std::scoped_lock lock(mutex_);
  if (running_ids_.empty() || !status_.ok()) return false;
  waiters_.push_back({last_id_, std::move(on_ended)});
  return true;
}

}  // namespace bulkhead

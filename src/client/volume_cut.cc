#include "client/volume_cut.h"

#include <algorithm>

#include "protocol/segment_layout.h"
#include "protocol/volume_operation.h"

namespace bulkhead {
namespace {

// Only the markers of an idle volume wait for a poll. The interval grows with the wait.
constexpr Duration kMinAttemptPollInterval = std::chrono::microseconds(500);
constexpr int kAttemptPollDivisor = 4;
// Above the controller's longest wait for a client.
constexpr Duration kGroupAttemptTimeout = std::chrono::seconds(20);

}  // namespace

void VolumeCut::apply_config(const pb::VolumeConfig& config, GroupCutTable& groups) {
  const pb::VolumeOperation* operation = find_operation(config, pb::VolumeOperation::kSnapshot);
  if (operation == nullptr) return;
  const pb::VolumeOperation::Snapshot& snapshot = operation->snapshot();
  if (!snapshot.is_cut_by_client() || snapshot.snapshot_id() <= announced_id_) return;
  announced_id_ = snapshot.snapshot_id();
  // Any attachment number can be added without an overflow to 0.
  const std::uint64_t random_id = runtime_.get_random() / 2 + 1;
  if (snapshot.group_attempt_id() != 0) {
    attempt_ = groups.join_attempt(snapshot.group_attempt_id(), snapshot.attached_volume_count(),
                                   get_owner_id(config), random_id);
    joined_at_ = runtime_.get_time();
    return poll_attempt();
  }
  attempt_.reset();
  poll_timer_.stop();
  snapshot_id_ = announced_id_;
  client_id_ = random_id;
  is_group_cut_ = false;
  // A marker is a write, so a client that has only read leaves the cuts to the servers.
  if (handlers_.is_writer()) handlers_.push_markers();
}

// Another host may have written between two attachment numbers. The numbers of a group's volumes
// differ, so the controller checks that those have not changed.
std::uint64_t VolumeCut::get_client_id(std::uint64_t attachment_number) const {
  return is_group_cut_ ? client_id_ : client_id_ + attachment_number;
}

void VolumeCut::adopt_group_cut() {
  const std::uint64_t client_id = attempt_->client_id;
  if (client_id == 0) return;
  snapshot_id_ = announced_id_;
  client_id_ = client_id;
  is_group_cut_ = true;
}

// A volume that gives up never names the snapshot, so the attempt fails.
void VolumeCut::poll_attempt() {
  if (handlers_.is_writer()) attempt_->has_writer = true;
  const bool is_due = poll_snapshot_id() == announced_id_ && attempt_->has_writer;
  const Duration wait = runtime_.get_time() - joined_at_;
  if (!is_due && wait < kGroupAttemptTimeout) {
    return poll_timer_.start(std::max(kMinAttemptPollInterval, wait / kAttemptPollDivisor),
                             [this] { poll_attempt(); });
  }
  attempt_.reset();
  poll_timer_.stop();
  if (is_due) handlers_.push_markers();
}

}  // namespace bulkhead

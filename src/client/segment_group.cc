#include "client/segment_group.h"

#include <algorithm>

#include "client/volume_session.h"

namespace bulkhead {

void SegmentGroup::add_session(VolumeSession& session) {
  sessions_.push_back(&session);
  config_check_.add_session(session);
  if (!end_status_.ok()) session.end_attachment(end_status_);
}

void SegmentGroup::add_end_handler(std::function<void(const Status&)> handler) {
  end_handlers_.push_back(std::move(handler));
}

void SegmentGroup::end_sessions(const Status& status) {
  if (!end_status_.ok()) return;
  end_status_ = status;
  for (VolumeSession* session : sessions_) session->end_attachment(status);
  for (const auto& handler : end_handlers_) handler(status);
}

bool SegmentGroup::has_claimed_segment() const {
  return std::ranges::any_of(sessions_, &VolumeSession::is_claimed);
}

void SegmentGroup::push_snapshot_markers() {
  if (!std::ranges::all_of(sessions_, &VolumeSession::is_claimed)) claim_.start();
  for (VolumeSession* session : sessions_) {
    session->push_snapshot_marker();
    session->advance();
  }
}

void SegmentGroup::grant_write_access(std::uint64_t attachment_number) {
  for (VolumeSession* session : sessions_) session->grant_write_access(attachment_number);
}

bool SegmentGroup::withdraw_other_writes(const VolumeSession& caller, std::uint64_t number,
                                         bool is_read_only) {
  const auto has_outdated_write = [number](const VolumeSession* session) {
    return session->has_outdated_write(number);
  };
  if (std::ranges::none_of(sessions_, has_outdated_write)) return false;
  for (VolumeSession* session : sessions_) {
    if (session != &caller) session->withdraw_with_other_segment(number, is_read_only);
  }
  return true;
}

void SegmentGroup::finish_withdrawals() {
  for (VolumeSession* session : sessions_) session->finish_withdrawal();
}

pb::SavedVolume SegmentGroup::suspend_sessions(PayloadWriter& payloads) {
  pb::SavedVolume saved;
  for (VolumeSession* session : sessions_) saved.MergeFrom(session->suspend(payloads));
  return saved;
}

}  // namespace bulkhead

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

void SegmentGroup::finish_withdrawals() {
  for (VolumeSession* session : sessions_) session->finish_withdrawal();
}

pb::SavedVolume SegmentGroup::suspend_sessions(PayloadWriter& payloads) {
  pb::SavedVolume saved;
  for (VolumeSession* session : sessions_) saved.MergeFrom(session->suspend(payloads));
  return saved;
}

}  // namespace bulkhead

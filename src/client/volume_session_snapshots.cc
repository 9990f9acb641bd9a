// VolumeSession's part in a snapshot that the client cuts.
#include "client/volume_session.h"
#include "common/injected_bug.h"

namespace bulkhead {

VolumeCut::Handlers VolumeSession::make_cut_handlers() {
  return {.is_writer = [this] { return writer_number_ != 0; },
          .push_markers =
              [this] {
                push_snapshot_marker();
                advance();
              }};
}

void VolumeSession::add_snapshot_id(IoQueue::Request& request) {
  const bool is_marker = request.kind == pb::IoRequest::SNAPSHOT_MARKER;
  if (is_marker && !can_write()) {  // A live migration has taken the write access.
    request = make_probe_request();
  } else if (is_marker || !is_bug_injected("cut_only_at_markers")) {
    request.snapshot_id = get_cut().poll_snapshot_id();
    request.snapshot_client_id = get_cut().get_client_id(attachment_.config.attachment_number());
  }
}

void VolumeSession::push_snapshot_marker() {
  const std::uint64_t snapshot_id = get_cut().poll_snapshot_id();
  if (!end_status_.ok() || !can_write() || !is_claimed() || has_marker_ ||
      passed_snapshot_id_ == snapshot_id) {
    return;
  }
  has_marker_ = true;
  queue_.push_snapshot_marker(
      [this, snapshot_id](const Status& status, const pb::IoReply&, const Buffer&) {
        has_marker_ = false;
        if (!status.ok()) return;
        ++answered_marker_count_;
        passed_snapshot_id_ = snapshot_id;
        push_snapshot_marker();
      });
}

}  // namespace bulkhead

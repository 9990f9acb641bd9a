#include "client/host_link_share.h"

namespace bulkhead {
namespace {

// A volume needs no grant for this many bytes in flight, so that small requests do not wait.
constexpr std::uint64_t kExemptPayloadSize = 64 * kKiB;
// Another thread may free the window. Polling spares the threads a channel for rare notifications.
constexpr Duration kGrantPollInterval = std::chrono::milliseconds(20);

}  // namespace

HostLinkShare::~HostLinkShare() {
  close_grant();
  if (queued_id_) window_.cancel_grant(*queued_id_);
  for (const Grant& grant : used_grants_) window_.cancel_grant(grant.id);
}

void HostLinkShare::release_finished_grants() {
  std::erase_if(used_grants_, [this](const Grant& grant) {
    if (queue_.is_in_flight(grant.last_request_id)) return false;
    window_.finish_grant(grant.id, runtime_.get_time());
    return true;
  });
}

bool HostLinkShare::admit_request(NodeLink& link, bool may_write) {
  if (!link.was_recently_congested() || !window_.is_active(runtime_.get_time())) return true;
  const std::uint64_t payload_size = queue_.get_next_payload_size(may_write);
  if (open_grant_ && open_grant_->used_size + payload_size <= HostLinkWindow::kGrantSize)
    return true;
  close_grant();
  if (payload_size == 0 || queue_.get_in_flight_payload_size() + payload_size <= kExemptPayloadSize)
    return true;
  if (!queued_id_) queued_id_ = window_.request_grant();
  is_waiting_ = !window_.poll_grant(*queued_id_, runtime_.get_time());
  if (!is_waiting_) open_grant_ = Grant{.id = *std::exchange(queued_id_, std::nullopt)};
  return !is_waiting_;
}

void HostLinkShare::charge_request(std::uint64_t request_id, const IoQueue::Request& request) {
  if (!open_grant_) return;
  open_grant_->used_size +=
      request.kind == pb::IoRequest::READ ? request.range.length : request.payload.size();
  open_grant_->last_request_id = request_id;
}

void HostLinkShare::finish_sending() {
  close_grant();
  if (std::exchange(is_waiting_, false)) {
    if (!poll_timer_.is_pending()) poll_timer_.start(kGrantPollInterval, [this] { on_poll_(); });
  } else if (queued_id_ && !queue_.can_start_next(/*may_write=*/true)) {
    // A request that waits for its I/O limits keeps its position, or the two waits could starve it.
    window_.cancel_grant(*std::exchange(queued_id_, std::nullopt));
  }
}

void HostLinkShare::close_grant() {
  if (!open_grant_) return;
  window_.shrink_grant(open_grant_->id, open_grant_->used_size);
  used_grants_.push_back(*open_grant_);
  open_grant_.reset();
}

}  // namespace bulkhead

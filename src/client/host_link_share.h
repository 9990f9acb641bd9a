#pragma once

#include <optional>
#include <vector>

#include "client/host_link_window.h"
#include "client/io_queue.h"
#include "client/node_link.h"

namespace bulkhead {

// One volume's grants of the HostLinkWindow.
class HostLinkShare {
 public:
  // `on_poll` runs while a request waits for a grant, and must call admit_request() again.
  HostLinkShare(Runtime& runtime, HostLinkWindow& window, const IoQueue& queue, Callback on_poll)
      : runtime_(runtime), window_(window), queue_(queue), on_poll_(std::move(on_poll)) {}
  HostLinkShare(const HostLinkShare&) = delete;
  HostLinkShare& operator=(const HostLinkShare&) = delete;
  ~HostLinkShare();

  // Releases the grants whose last request is no longer in flight.
  void release_finished_grants();
  // Whether the queue may start its next request on `link`.
  bool admit_request(NodeLink& link, bool may_write);
  // Call after sending a request that admit_request() has admitted.
  void charge_request(std::uint64_t request_id, const IoQueue::Request& request);
  // Call when the volume has sent all that it can.
  void finish_sending();

 private:
  struct Grant {
    HostLinkWindow::GrantId id = 0;
    std::uint64_t used_size = 0;
    std::uint64_t last_request_id = 0;
  };

  void close_grant();

  Runtime& runtime_;
  HostLinkWindow& window_;
  const IoQueue& queue_;
  Callback on_poll_;
  Timer poll_timer_{runtime_};
  std::optional<HostLinkWindow::GrantId> queued_id_;
  bool is_waiting_ = false;  // admit_request() has refused since the last finish_sending().
  std::optional<Grant> open_grant_;
  std::vector<Grant> used_grants_;
};

}  // namespace bulkhead

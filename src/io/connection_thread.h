#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "io/frame_connection.h"

namespace bulkhead {

// A thread that accepts connections and does their I/O on behalf of an owner loop, which sees them
// as proxies. The two exchange batches of callbacks. The proxies share ownership of this object.
class ConnectionThread : public std::enable_shared_from_this<ConnectionThread> {
 public:
  ConnectionThread(EventLoop& owner_loop, std::unique_ptr<EventLoop> loop);
  ~ConnectionThread();

  // Starts the thread. `on_accept` runs on the owner loop.
  Status start_listening(const StreamListenOptions& options, Encryption encryption,
                         Network::AcceptCallback on_accept);
  void stop_listening();
  // The owner loop has handled all frames that reached the thread's sockets before this time.
  [[nodiscard]] Time get_delivered_until() const { return delivered_until_; }
  // See Network::get_handshake_delay(). It is as of get_delivered_until().
  [[nodiscard]] Duration get_handshake_delay() const { return handshake_delay_; }

 private:
  class Proxy;
  using ConnectionId = std::uint64_t;

  // On the owner loop.
  void run_on_thread(Callback callback);
  template <typename Function>
  void run_on_connection(ConnectionId id, Function function);
  void dispatch_to_proxy(ConnectionId id, absl::AnyInvocable<void(Proxy&)> event);
  void handle_posted_events();

  // On the thread.
  void add_connection(std::unique_ptr<FrameConnection> connection);
  void forward_frame(ConnectionId id, const Frame& frame);
  void run_on_owner(Callback callback, std::size_t size = 0);
  void post_events();
  void schedule_watermark();

  EventLoop& owner_loop_;
  Network::AcceptCallback on_accept_;
  bool is_listening_ = false;
  absl::flat_hash_map<ConnectionId, Proxy*> proxies_;
  std::vector<Callback> commands_;
  Timer command_timer_;
  std::deque<Callback> posted_events_;
  Timer handling_timer_;
  Time delivered_until_;
  Duration handshake_delay_{};

  const std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Listener> listener_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<FrameConnection>> connections_;
  ConnectionId last_connection_id_ = 0;
  std::vector<Callback> events_;
  std::size_t event_bytes_ = 0;
  Timer event_timer_;
  Timer watermark_timer_;

  std::mutex mutex_;
  std::condition_variable batch_handled_;
  std::size_t posted_bytes_ = 0;  // Of the events that the owner loop has not handled.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace bulkhead

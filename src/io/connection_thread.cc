#include "io/connection_thread.h"

#include <algorithm>
#include <iterator>

namespace bulkhead {
namespace {

// Bounds how often the thread wakes the owner loop.
constexpr Duration kEventBatchDelay = std::chrono::milliseconds(1);
constexpr std::size_t kMaxEventBatchBytes = 256 * kKiB;
// With this much unhandled the thread blocks, and its peers meet TCP's flow control.
constexpr std::size_t kMaxPostedBytes = 4 * kMiB;
constexpr std::size_t kEventOverheadBytes = 256;
// For one thread's events in an iteration of the owner loop. In a storm all of them take seconds,
// in which a leader must renew its term.
constexpr Duration kMaxHandlingTime = std::chrono::milliseconds(20);
constexpr Duration kWatermarkInterval = std::chrono::milliseconds(10);

}  // namespace

class ConnectionThread::Proxy final : public Connection {
 public:
  using Event = absl::AnyInvocable<void(Proxy&)>;

  Proxy(std::shared_ptr<ConnectionThread> thread, ConnectionId id, Identity peer,
        std::string client_address)
      : thread_(std::move(thread)),
        id_(id),
        peer_(std::move(peer)),
        client_address_(std::move(client_address)),
        resume_timer_(thread_->owner_loop_) {
    thread_->proxies_[id_] = this;
  }
  ~Proxy() override {
    thread_->proxies_.erase(id_);
    thread_->run_on_thread([&thread = *thread_, id = id_] { thread.connections_.erase(id); });
  }

  void set_handlers(ConnectionHandlers handlers) override {
    handlers_ = std::make_shared<ConnectionHandlers>(std::move(handlers));
  }
  void send(const google::protobuf::MessageLite& message, Buffer payload) override {
    thread_->run_on_connection(
        id_, [bytes = message.SerializeAsString(), payload = std::move(payload)](
                 FrameConnection& connection) { connection.send_serialized(bytes, payload); });
  }
  void pause_reading() override {
    is_paused_ = true;
    thread_->run_on_connection(id_, std::mem_fn(&Connection::pause_reading));
  }
  void resume_reading() override {
    is_paused_ = false;
    thread_->run_on_connection(id_, std::mem_fn(&Connection::resume_reading));
    resume_timer_.start(Duration::zero(), [this] { release_held_event(); });
  }
  [[nodiscard]] std::size_t get_unsent_bytes() const override { return unsent_bytes_; }
  [[nodiscard]] const Identity& get_peer() const override { return peer_; }
  [[nodiscard]] bool has_peer_exited() const override { return has_peer_exited_; }
  [[nodiscard]] std::string get_client_address() const override { return client_address_; }

  void handle_event(Event event) {
    is_paused_ || !held_events_.empty() ? held_events_.push_back(std::move(event)) : event(*this);
  }
  void handle_frame(Frame frame, std::size_t unsent_bytes) {
    unsent_bytes_ = unsent_bytes;
    const auto handlers = handlers_;  // The callback may destroy the proxy.
    if (handlers && handlers->on_frame) handlers->on_frame(std::move(frame));
  }
  void handle_closed(const Status& status, bool has_peer_exited) {
    has_peer_exited_ = has_peer_exited;
    const auto handlers = std::move(handlers_);
    if (handlers && handlers->on_closed) handlers->on_closed(status);
  }

 private:
  void release_held_event() {
    if (is_paused_ || held_events_.empty()) return;
    resume_timer_.start(Duration::zero(), [this] { release_held_event(); });
    Event event = std::move(held_events_.front());
    held_events_.pop_front();
    event(*this);
  }

  const std::shared_ptr<ConnectionThread> thread_;
  const ConnectionId id_;
  const Identity peer_;
  const std::string client_address_;
  bool has_peer_exited_ = false;
  std::shared_ptr<ConnectionHandlers> handlers_;
  std::size_t unsent_bytes_ = 0;
  bool is_paused_ = false;
  std::deque<Event> held_events_;  // They were under way at pause_reading().
  Timer resume_timer_;
};

ConnectionThread::ConnectionThread(EventLoop& owner_loop, std::unique_ptr<EventLoop> loop)
    : owner_loop_(owner_loop),
      command_timer_(owner_loop),
      handling_timer_(owner_loop),
      delivered_until_(owner_loop.get_time()),
      loop_(std::move(loop)),
      event_timer_(*loop_),
      watermark_timer_(*loop_) {}

ConnectionThread::~ConnectionThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  batch_handled_.notify_one();
  loop_->stop();
  if (thread_.joinable()) thread_.join();
}

Status ConnectionThread::start_listening(const StreamListenOptions& options, Encryption encryption,
                                         Network::AcceptCallback on_accept) {
  BULKHEAD_ASSIGN_OR_RETURN(
      listener,
      listen_for_frame_connections(*loop_, options, encryption,
                                   std::bind_front(&ConnectionThread::add_connection, this)));
  listener_ = std::move(listener);
  on_accept_ = std::move(on_accept);
  is_listening_ = true;
  thread_ = std::thread([this] {
    schedule_watermark();
    loop_->run();
    listener_.reset();
    connections_.clear();
  });
  return {};
}

void ConnectionThread::stop_listening() {
  is_listening_ = false;
  run_on_thread([this] { listener_.reset(); });
}

void ConnectionThread::run_on_thread(Callback callback) {
  commands_.push_back(std::move(callback));
  if (command_timer_.is_pending()) return;
  command_timer_.start(Duration::zero(), [this] {
    loop_->post([commands = std::exchange(commands_, {})]() mutable {
      for (Callback& command : commands) command();
    });
  });
}

template <typename Function>
void ConnectionThread::run_on_connection(ConnectionId id, Function function) {
  run_on_thread([this, id, function = std::move(function)] { function(*connections_.at(id)); });
}

void ConnectionThread::dispatch_to_proxy(ConnectionId id, Proxy::Event event) {
  if (const auto proxy = proxies_.find(id); proxy != proxies_.end()) {
    proxy->second->handle_event(std::move(event));
  }
}

void ConnectionThread::add_connection(std::unique_ptr<FrameConnection> connection) {
  const ConnectionId id = ++last_connection_id_;
  connection->set_handlers(
      {.on_frame = [this, id](const Frame& frame) { forward_frame(id, frame); },
       .on_closed =
           [this, id](const Status& status) {
             run_on_owner([this, id, status, has_exited = connections_.at(id)->has_peer_exited()] {
               dispatch_to_proxy(id,
                                 [=](Proxy& proxy) { proxy.handle_closed(status, has_exited); });
             });
           }});
  const Connection& added = *(connections_[id] = std::move(connection));
  run_on_owner([this, id, peer = added.get_peer(), address = added.get_client_address()] {
    auto proxy = std::make_unique<Proxy>(shared_from_this(), id, peer, address);
    if (is_listening_) on_accept_(std::move(proxy));
  });
}

// The bytes are copied, because they are slices of a buffer that this thread reuses.
void ConnectionThread::forward_frame(ConnectionId id, const Frame& frame) {
  Proxy::Event event =
      [message = std::vector(frame.message.begin(), frame.message.end()),
       payload = frame.payload.empty() ? Buffer() : Buffer::copy_from(frame.payload.as_span()),
       unsent_bytes = connections_.at(id)->get_unsent_bytes()](Proxy& proxy) {
        proxy.handle_frame({message, payload}, unsent_bytes);
      };
  run_on_owner(
      [this, id, event = std::move(event)]() mutable { dispatch_to_proxy(id, std::move(event)); },
      frame.message.size() + frame.payload.size());
}

void ConnectionThread::run_on_owner(Callback callback, std::size_t size) {
  events_.push_back(std::move(callback));
  event_bytes_ += size + kEventOverheadBytes;
  if (event_bytes_ >= kMaxEventBatchBytes) return post_events();
  if (!event_timer_.is_pending()) event_timer_.start(kEventBatchDelay, [this] { post_events(); });
}

// The timer fires after the socket data that had arrived by its deadline, and events stay in order.
void ConnectionThread::schedule_watermark() {
  const Time deadline = loop_->get_time() + kWatermarkInterval;
  watermark_timer_.start(kWatermarkInterval, [this, deadline] {
    run_on_owner([this, deadline, handshake_delay = loop_->get_background_delay()] {
      delivered_until_ = deadline;
      handshake_delay_ = handshake_delay;
    });
    schedule_watermark();
  });
}

void ConnectionThread::post_events() {
  event_timer_.stop();
  const std::size_t size = std::exchange(event_bytes_, 0);
  {
    std::unique_lock lock(mutex_);
    batch_handled_.wait(lock, [this] { return posted_bytes_ < kMaxPostedBytes || is_stopping_; });
    posted_bytes_ += size;
  }
  events_.emplace_back([this, size] {
    const std::lock_guard lock(mutex_);
    posted_bytes_ -= size;
    batch_handled_.notify_one();
  });
  owner_loop_.post([weak = weak_from_this(), events = std::exchange(events_, {})]() mutable {
    const auto self = weak.lock();
    if (!self) return;
    std::ranges::move(events, std::back_inserter(self->posted_events_));
    // Through the timer, so that all batches of an iteration share kMaxHandlingTime.
    if (self->handling_timer_.is_pending()) return;
    self->handling_timer_.start(Duration::zero(),
                                [&thread = *self] { thread.handle_posted_events(); });
  });
}

void ConnectionThread::handle_posted_events() {
  const auto self = shared_from_this();  // An event may destroy the last proxy.
  const Time deadline = owner_loop_.get_time() + kMaxHandlingTime;
  while (!posted_events_.empty()) {
    Callback event = std::move(posted_events_.front());
    posted_events_.pop_front();
    event();
    if (owner_loop_.get_time() < deadline) continue;
    // Not a zero delay, which would run before the loop polls its own sockets.
    return handling_timer_.start(Duration(1), [this] { handle_posted_events(); });
  }
}

}  // namespace bulkhead

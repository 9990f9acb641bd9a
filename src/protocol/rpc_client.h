#pragma once

#include <map>
#include <optional>
#include <utility>

#include "protocol/error.h"
#include "protocol/leader_link.h"
#include "protocol/request_deadline.h"

namespace bulkhead {

// Calls the leader of a zone's service, over one connection that it opens on the first call.
// Request and Reply have the header fields of ControllerRequest and ControllerReply. A call is
// resent after a reconnection, so requests must be idempotent. The caller bounds the call count.
template <typename Request, typename Reply>
class RpcClient {
 public:
  // Receives the reply, the reply's error, or kDeadlineExceeded. Must not destroy the client.
  using Completion = absl::AnyInvocable<void(Result<Reply>)>;

  RpcClient(Runtime& runtime, Network& network, LeaderOptions options)
      : runtime_(runtime),
        link_(runtime, network, std::move(options),
              {.on_connecting = [this] { resend_calls(); },
               .on_frame = [this](const Frame& frame) { handle_reply(frame); },
               .on_disconnected = [this](const Status& status) { handle_disconnect(status); }}) {}

  void call(Request request, Duration timeout, Completion completion) {
    const std::uint64_t id = ++last_request_id_;
    Call& call = calls_.try_emplace(id, runtime_).first->second;
    call.request = std::move(request);
    call.request.set_request_id(id);
    call.deadline = runtime_.get_time() + timeout;
    call.completion = std::move(completion);
    call.timer.start(timeout, [this, id, timeout] {
      complete_call(id, make_error(StatusCode::kDeadlineExceeded, "no reply within {} ms{}",
                                   to_milliseconds(timeout), last_failure_));
    });
    link_.start();
    send_request(call);
  }

  [[nodiscard]] std::size_t get_pending_count() const { return calls_.size(); }

 private:
  struct Call {
    explicit Call(Runtime& runtime) : timer(runtime) {}
    Request request;
    Time deadline;
    Completion completion;
    Timer timer;
  };

  void send_request(Call& call) {
    const std::int64_t timeout_ms = to_milliseconds(call.deadline - runtime_.get_time());
    if (timeout_ms <= 0) return;
    call.request.set_timeout_ms(timeout_ms);
    call.request.set_deadline_ms(clock_offset_ ? to_clock_ms(call.deadline + *clock_offset_) : 0);
    link_.send(call.request);
    link_.expect_frame();
  }

  void resend_calls() {
    clock_offset_.reset();
    for (auto& [id, call] : calls_) send_request(call);
  }

  void handle_reply(const Frame& frame) {
    Reply reply;
    if (!frame.parse_into(reply)) return link_.reconnect(absl::InternalError("malformed reply"));
    if (reply.is_not_leader()) return link_.reconnect(absl::UnavailableError("not the leader"));
    link_.reset_backoff();
    last_failure_.clear();
    const std::uint64_t id = reply.request_id();
    clock_offset_ = Time(std::chrono::milliseconds(reply.clock_ms())) - runtime_.get_time();
    if (reply.is_expired()) {
      if (const auto call = calls_.find(id); call != calls_.end()) send_request(call->second);
    } else if (reply.error().code() != 0) {
      complete_call(id, to_status(reply.error()));
    } else {
      complete_call(id, std::move(reply));
    }
    if (!calls_.empty()) link_.expect_frame();
  }

  void handle_disconnect(const Status& status) {
    last_failure_ = fmt::format(" (last failure: {})", get_message(status));
    if (calls_.empty()) link_.stop();
  }

  void complete_call(std::uint64_t id, Result<Reply> result) {
    auto node = calls_.extract(id);
    if (node) node.mapped().completion(std::move(result));
  }

  Runtime& runtime_;
  std::map<std::uint64_t, Call> calls_;
  std::uint64_t last_request_id_ = 0;
  std::string last_failure_;
  // The leader's clock minus this one. The reply's delay lowers it, so no deadline is sent too
  // late.
  std::optional<Duration> clock_offset_;
  LeaderLink link_;
};

}  // namespace bulkhead

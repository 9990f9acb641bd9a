#pragma once

#include <map>
#include <memory>

#include "controller/call_scheduler.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/admin.pb.h"

namespace bulkhead {

class AdminServer;

// An admitted request. It counts against the server's limits until it is destroyed.
class AdminCall {
 public:
  AdminCall(AdminServer& server, std::uint64_t client_id, pb::ControllerRequest request,
            Time deadline);
  // A call of the controller itself. `on_reply` may never run once `deadline` has passed.
  using ReplyHandler = std::function<void(Result<pb::ControllerReply>)>;
  AdminCall(Runtime& runtime, pb::ControllerRequest request, Time deadline, ReplyHandler on_reply);
  AdminCall(const AdminCall&) = delete;
  AdminCall& operator=(const AdminCall&) = delete;
  ~AdminCall();

  [[nodiscard]] const pb::ControllerRequest& get_request() const { return request_; }
  [[nodiscard]] Duration get_remaining_time() const;
  // Whether the deadline has passed or the caller has disconnected.
  [[nodiscard]] bool is_abandoned() const;
  void send_reply(Result<pb::ControllerReply> reply) const;

 private:
  Runtime& runtime_;
  AdminServer* const server_ = nullptr;  // Null with `on_reply_`.
  const std::uint64_t client_id_ = 0;
  const ReplyHandler on_reply_;
  const pb::ControllerRequest request_;
  const Time deadline_;
};

using AdminCallPointer = std::shared_ptr<const AdminCall>;

// Owns the connections of `api` and the agents. Authorizes their requests by role, and sheds those
// past its limits. Outlives its calls.
class AdminServer {
 public:
  // Creates have their own limit, so that a flood of them sheds nothing else.
  static constexpr std::size_t kMaxCreateCount = 4096;
  static constexpr std::size_t kMaxOtherCallCount = 16384;

  struct Handlers {
    absl::AnyInvocable<bool()> is_leader;
    absl::AnyInvocable<void(AdminCallPointer)> on_call;
  };

  AdminServer(Runtime& runtime, Handlers handlers)
      : runtime_(runtime), handlers_(std::move(handlers)) {}

  void accept(std::unique_ptr<Connection> connection);
  // Makes the callers resend their open calls.
  void disconnect_clients() { clients_.clear(); }

  [[nodiscard]] std::uint64_t get_shed_count() const { return shed_count_; }

 private:
  friend class AdminCall;
  struct Client {
    explicit Client(Runtime& runtime) : idle_timer(runtime) {}
    std::unique_ptr<Connection> connection;
    bool is_recently_used = false;
    Timer idle_timer;
  };

  void watch_idleness(std::uint64_t client_id);
  void handle_frame(std::uint64_t client_id, const Frame& frame);
  void run_call(AdminCallPointer call);
  void send_reply(Client& client, const pb::ControllerRequest& request, pb::ControllerReply reply);
  std::size_t& get_call_count(const pb::ControllerRequest& request);

  Runtime& runtime_;
  Handlers handlers_;
  std::map<std::uint64_t, Client> clients_;
  std::uint64_t last_client_id_ = 0;
  std::size_t create_count_ = 0;
  std::size_t other_call_count_ = 0;
  std::uint64_t shed_count_ = 0;
  CallScheduler scheduler_{runtime_};  // Last, because its calls refer to the counts.
};

}  // namespace bulkhead

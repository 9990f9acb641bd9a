#include "controller/admin_server.h"

#include "protocol/error.h"
#include "protocol/request_deadline.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kMaxTimeoutMs = 60'000;
constexpr Duration kIdleTimeout = std::chrono::minutes(5);
constexpr std::size_t kMaxUnsentBytes = 2 * kMaxMessageSize;
constexpr std::size_t kMaxRequestSize = 4 * kKiB;

bool needs_operator(const pb::ControllerRequest& request) {
  return request.has_list_top_volumes() || (request.has_list_events() && !request.has_volume()) ||
         request.has_list_nodes() || request.has_remove_server() ||
         request.has_list_kept_copies() || request.has_promote_copy() ||
         request.has_discard_copy() || request.has_resolve_conflicts() ||
         request.has_set_default_layout() || request.has_witness() ||
         request.has_set_zone_encryption() || request.has_poll_backups();
}

Status check_request(const pb::ControllerRequest& request, std::size_t size, Role role) {
  if (role != Role::kApi && !request.has_locate_volume()) {
    return absl::PermissionDeniedError("an agent may only locate its attached volumes");
  }
  if (needs_operator(request) && !request.is_operator()) {
    return absl::PermissionDeniedError("this request needs the operator role");
  }
  if (size > kMaxRequestSize && !request.has_sync_revocations()) {
    return make_error(StatusCode::kInvalidArgument, "the request has {} bytes; the limit is {}",
                      size, kMaxRequestSize);
  }
  return {};
}

// Executing these late does no harm.
bool is_order_independent(const pb::ControllerRequest& request) {
  return request.has_get_volume() || request.has_list_snapshots() || request.has_list_volumes() ||
         request.has_locate_volume() || request.has_list_nodes() ||
         request.has_list_kept_copies() || request.has_list_events() ||
         request.has_list_top_volumes() || request.has_list_usage() ||
         request.has_list_deleted_volumes() || request.has_sync_revocations() ||
         request.has_get_zone_encryption() || request.has_poll_backups() ||
         (request.has_schedule() && request.schedule().action() <= pb::ScheduleRequest::LIST) ||
         (request.has_snapshot_group() &&
          request.snapshot_group().action() <= pb::SnapshotGroupRequest::LIST);
}

}  // namespace

AdminCall::AdminCall(AdminServer& server, std::uint64_t client_id, pb::ControllerRequest request,
                     Time deadline)
    : runtime_(server.runtime_),
      server_(&server),
      client_id_(client_id),
      request_(std::move(request)),
      deadline_(deadline) {
  ++server_->get_call_count(request_);
}

AdminCall::AdminCall(Runtime& runtime, pb::ControllerRequest request, Time deadline,
                     ReplyHandler on_reply)
    : runtime_(runtime),
      on_reply_(std::move(on_reply)),
      request_(std::move(request)),
      deadline_(deadline) {}

AdminCall::~AdminCall() {
  if (server_ != nullptr) --server_->get_call_count(request_);
}

Duration AdminCall::get_remaining_time() const { return deadline_ - runtime_.get_time(); }

bool AdminCall::is_abandoned() const {
  return get_remaining_time() <= Duration::zero() ||
         (server_ != nullptr && !server_->clients_.contains(client_id_));
}

void AdminCall::send_reply(Result<pb::ControllerReply> reply) const {
  if (server_ == nullptr) return on_reply_(std::move(reply));
  const auto client = server_->clients_.find(client_id_);
  if (client == server_->clients_.end()) return;
  pb::ControllerReply message;
  if (reply.ok()) {
    message = *std::move(reply);
  } else {
    *message.mutable_error() = to_wire_error(reply.status());
  }
  server_->send_reply(client->second, request_, std::move(message));
}

void AdminServer::accept(std::unique_ptr<Connection> connection) {
  const std::uint64_t id = ++last_client_id_;
  connection->set_handlers({.on_frame = [this, id](const Frame& frame) { handle_frame(id, frame); },
                            .on_closed = [this, id](const Status&) { clients_.erase(id); }});
  clients_.try_emplace(id, runtime_).first->second.connection = std::move(connection);
  watch_idleness(id);
}

// Bounds the idle connections, of which every agent in the region could otherwise keep one.
void AdminServer::watch_idleness(std::uint64_t client_id) {
  clients_.at(client_id).idle_timer.start(kIdleTimeout, [this, client_id] {
    if (std::exchange(clients_.at(client_id).is_recently_used, false)) {
      watch_idleness(client_id);
    } else {
      clients_.erase(client_id);
    }
  });
}

void AdminServer::handle_frame(std::uint64_t client_id, const Frame& frame) {
  Client& client = clients_.at(client_id);
  client.is_recently_used = true;
  pb::ControllerRequest request;
  // Parsing a frame of the largest size would delay the zone's leases.
  const bool is_oversized =
      client.connection->get_peer().role == Role::kAgent && frame.message.size() > kMaxRequestSize;
  const bool is_parsed = !is_oversized && frame.parse_into(request);
  // The id is the first field, so a request with invalid text has one, and fails alone.
  if ((!is_parsed && request.request_id() == 0) ||
      client.connection->get_unsent_bytes() > kMaxUnsentBytes) {
    clients_.erase(client_id);
    return;
  }
  if (!is_parsed) {
    pb::ControllerReply reply;
    *reply.mutable_error() = to_wire_error(absl::InvalidArgumentError("the request is malformed"));
    return send_reply(client, request, std::move(reply));
  }
  if (!handlers_.is_leader()) {
    pb::ControllerReply reply;
    reply.set_is_not_leader(true);
    return send_reply(client, request, std::move(reply));
  }
  const Time now = runtime_.get_time();
  if (!is_order_independent(request) && !apply_deadline(request, now)) {
    pb::ControllerReply reply;
    reply.set_is_expired(true);
    return send_reply(client, request, std::move(reply));
  }
  const std::uint64_t timeout_ms = std::min(request.timeout_ms(), kMaxTimeoutMs);

  Status status = check_request(request, frame.message.size(), client.connection->get_peer().role);
  const std::size_t limit = request.has_create_volume() ? kMaxCreateCount : kMaxOtherCallCount;
  if (status.ok() && get_call_count(request) >= limit) {
    ++shed_count_;
    status = make_error(StatusCode::kUnavailable,
                        "the zone's controller has {} such calls under way: retry later", limit);
  }
  if (status.ok() && timeout_ms == 0) {
    status = absl::DeadlineExceededError("the request expired before it arrived");
  }
  auto call = std::make_shared<const AdminCall>(*this, client_id, std::move(request),
                                                now + std::chrono::milliseconds(timeout_ms));
  if (!status.ok()) return call->send_reply(status);
  scheduler_.submit_call(call->get_request().tenant(),
                         [this, call]() mutable { run_call(std::move(call)); });
}

// The call may have waited.
void AdminServer::run_call(AdminCallPointer call) {
  if (call->is_abandoned()) return;
  if (handlers_.is_leader()) return handlers_.on_call(std::move(call));
  pb::ControllerReply reply;
  reply.set_is_not_leader(true);
  call->send_reply(std::move(reply));
}

void AdminServer::send_reply(Client& client, const pb::ControllerRequest& request,
                             pb::ControllerReply reply) {
  reply.set_request_id(request.request_id());
  reply.set_clock_ms(to_clock_ms(runtime_.get_time()));
  client.connection->send(reply);
}

std::size_t& AdminServer::get_call_count(const pb::ControllerRequest& request) {
  return request.has_create_volume() ? create_count_ : other_call_count_;
}

}  // namespace bulkhead

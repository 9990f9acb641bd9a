#include "client/snapshot_channel.h"

#include <algorithm>
#include <array>
#include <bit>

#include "client/client_log.h"
#include "client/controller_addresses.h"
#include "common/volume_id.h"
#include "protocol/error.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxSentSnapshotRequestCount = 32;
// Both double with each failure of a member in a row.
constexpr Duration kSnapshotReplyTimeout = std::chrono::seconds(1);
constexpr Duration kSnapshotRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kSnapshotRepairPollInterval = std::chrono::seconds(1);
constexpr int kMaxDoublingCount = 5;
constexpr int kMaxBaseFailureCount = 8;  // Each member is asked four times.
constexpr std::uint64_t kIdleCheckPeriod = 8;
// A wait is logged after this many failures in a row, and again whenever they have doubled.
constexpr int kFirstLoggedFailureCount = 4;

Duration double_interval(Duration interval, int failure_count) {
  return interval * (1 << std::min(failure_count, kMaxDoublingCount));
}

}  // namespace

SnapshotChannel::SnapshotChannel(ClientContext& context, VolumeAttachment attachment,
                                 VolumeHandlers handlers, RequestLimiter& limiter)
    : context_(context),
      registration_(context.snapshot_channels.insert(context.snapshot_channels.end(), this)),
      attachment_(std::move(attachment)),
      handlers_(std::move(handlers)),
      limiter_(limiter),
      primary_(context.runtime, /*is_mirror=*/false),
      mirror_(context.runtime, /*is_mirror=*/true),
      preferred_route_(context.runtime.get_random() % 2 == 0 ? &mirror_ : &primary_),
      end_timer_(context.runtime) {}

void SnapshotChannel::submit_request(pb::SnapshotRequest::Kind kind, ByteRange range,
                                     Completion completion, std::uint64_t base_snapshot_id) {
  Request& request = requests_[++last_request_id_];
  request.completion = std::move(completion);
  request.message.set_volume_id(attachment_.config.volume_id());
  request.message.set_request_id(last_request_id_);
  pb::SnapshotRequest& body = *request.message.mutable_snapshot();
  body.set_kind(kind);
  body.set_snapshot_id(attachment_.snapshot_id);
  body.set_secret(attachment_.config.attachment_secret());
  body.set_base_snapshot_id(base_snapshot_id);
  body.set_offset(range.offset);
  body.set_length(range.length);
  if (!end_status_.ok())
    return end_timer_.start(Duration::zero(), [this] { fail_requests(end_status_); });
  preferred_route_->unsent_ids.insert(last_request_id_);
  schedule_sending(*preferred_route_);
}

void SnapshotChannel::fail_requests(const Status& status) {
  end_status_.Update(status);
  query_.reset();
  repair_timer_.stop();
  for (Route* route : {&primary_, &mirror_}) {
    route->connection.reset();
    route->send_timer.stop();
    route->reply_timer.stop();
  }
  for (auto& [id, request] : std::exchange(requests_, {})) request.completion(end_status_, {}, {});
}

const pb::Member& SnapshotChannel::get_member(const Route& route) const {
  return route.is_mirror ? attachment_.config.mirror() : attachment_.config.primary();
}

bool SnapshotChannel::is_damaged(const Request& request, const Route& route) const {
  return request.damaged_node_ids.contains(NodeId(get_member(route).node_id()));
}

bool SnapshotChannel::has_answered(const Request& request, const Route& route) const {
  return request.holder_ids.contains(NodeId(get_member(route).node_id()));
}

// A timer that is pending may be the backoff after a failure.
void SnapshotChannel::schedule_sending(Route& route) {
  if (route.send_timer.is_pending()) return;
  route.send_timer.start(Duration::zero(), [this, &route] { send_requests(route); });
}

// The route with the older request goes first.
void SnapshotChannel::handle_turn() {
  if (!end_status_.ok()) return;
  std::array routes{&primary_, &mirror_};
  if (mirror_.unsent_ids < primary_.unsent_ids) std::ranges::reverse(routes);
  for (Route* route : routes) {
    if (!route->send_timer.is_pending()) send_requests(*route);
  }
}

// Only a reply carries the limits, so this makes a request that transfers no data and is not held.
void SnapshotChannel::refresh_limits() {
  if (!end_status_.ok() || requests_.contains(limits_request_id_)) return;
  submit_request(pb::SnapshotRequest::LIST_CHANGES, {0, kBlockSize},
                 [](const Status&, const pb::IoReply&, const Buffer&) {});
  limits_request_id_ = last_request_id_;
  requests_.at(limits_request_id_).is_charged = true;
}

void SnapshotChannel::send_requests(Route& route) {
  ConnectionPool& pool = context_.snapshot_connections;
  if (route.unsent_ids.empty() && route.sent_ids.empty()) {
    if (route.connection == nullptr) return;
    return pool.return_connection(attachment_.zone, route.connected_member.address(),
                                  std::move(route.connection));
  }
  // Requests are assigned to a route by its member in the config, which may have changed.
  if (route.connection != nullptr &&
      route.connected_member.node_id() != get_member(route).node_id()) {
    route.connection.reset();
    route.reply_timer.stop();
    route.unsent_ids.merge(route.sent_ids);
  }
  if (route.connection == nullptr) {
    route.connected_member = get_member(route);
    route.connection = pool.take_connection(attachment_.zone, route.connected_member.address());
    route.connection->set_handlers(
        {.on_frame = [this, &route](const Frame& frame) { handle_frame(route, frame); },
         .on_closed = [this, &route](const Status& cause) { handle_failure(route, cause); }});
  }
  while (!route.unsent_ids.empty() && route.sent_ids.size() < kMaxSentSnapshotRequestCount) {
    // A repetition does not wait for the limiter.
    const auto is_charged = [this](std::uint64_t id) { return requests_.at(id).is_charged; };
    auto next = route.unsent_ids.begin();
    if (!is_charged(*next) && !limiter_.admit_request(*this))
      next = std::ranges::find_if(route.unsent_ids, is_charged);
    if (next == route.unsent_ids.end()) break;
    Request& request =
        requests_.at(*route.sent_ids.insert(route.unsent_ids.extract(next)).position);
    if (const pb::SnapshotRequest& body = request.message.snapshot();
        !std::exchange(request.is_charged, true))
      limiter_.charge_request(body.kind() == pb::SnapshotRequest::READ ? body.length() : 0);
    route.connection->send(request.message);
  }
  if (!route.sent_ids.empty() && !route.reply_timer.is_pending()) start_reply_timer(route);
}

// The transfer is monitored only after the first quarter of the timeout, which most replies beat.
void SnapshotChannel::start_reply_timer(Route& route) {
  const Duration timeout = double_interval(kSnapshotReplyTimeout, route.failure_count);
  route.reply_timer.start(timeout / 4, [this, &route, timeout] {
    route.transfer_monitor.start(*route.connection);
    route.reply_timer.start(timeout * 3 / 4, [this, &route] {
      if (route.transfer_monitor.check_progress(*route.connection)) return start_reply_timer(route);
      handle_failure(route, absl::DeadlineExceededError("no reply"));
    });
  });
}

void SnapshotChannel::handle_frame(Route& route, const Frame& frame) {
  pb::ServerMessage message;
  if (!frame.parse_into(message))
    return handle_failure(route, absl::InternalError("malformed message"));
  const std::uint64_t id = message.request_id();
  if (!route.sent_ids.contains(id)) return;
  if (const pb::VolumeConfig& members = message.config_changed().config();
      members.epoch() > attachment_.config.epoch())
    apply_members(members);
  if (!message.has_io()) return;
  const pb::IoReply& reply = message.io();
  Request& request = requests_.at(id);
  const pb::SnapshotRequest& body = request.message.snapshot();
  const Status status = to_status(reply.error());
  if (absl::IsPermissionDenied(status) || absl::IsInvalidArgument(status))
    return end_attachment(status);
  add_controllers({reply.controllers().begin(), reply.controllers().end()});
  if (status.ok()) limiter_.set_limits(reply.limits(), reply.change_count());
  const NodeId node_id(route.connected_member.node_id());
  if (reply.has_no_lease() && node_id != NodeId(get_member(route).node_id()))
    return handle_failure(route, absl::UnavailableError("the members have changed"));

  const bool is_valid = body.kind() == pb::SnapshotRequest::READ
                            ? frame.payload.size() == body.length()
                            : reply.described_length() > 0;
  if (status.ok() && !is_valid)
    return handle_failure(route, absl::InternalError("a reply does not match its request"));
  // A member cannot tell a deleted base from one that it has yet to fetch.
  const bool is_base_missing = absl::IsUnavailable(status) && body.base_snapshot_id() != 0 &&
                               failure_count_ >= kMaxBaseFailureCount;
  const bool has_bad_block = absl::IsDataLoss(status) || absl::IsAborted(status);
  if (!status.ok() && !has_bad_block && !is_base_missing) return handle_failure(route, status);

  route.sent_ids.erase(id);
  route.failure_count = 0;
  route.reply_timer.stop();
  schedule_sending(route);
  if (!is_base_missing) request.holder_ids.insert(node_id);
  // A deletion waits for one member, so a reply without a lease counts only if the other one has
  // also had the snapshot since the request began.
  if (Route& other = get_other_route(route);
      status.ok() && reply.has_no_lease() && !has_answered(request, other)) {
    if (other.failure_count == 0) preferred_route_ = &other;
    other.unsent_ids.insert(id);
    return schedule_sending(other);
  }
  if (has_bad_block) {
    request.damaged_node_ids.insert(node_id);
    request.awaits_repair |= absl::IsAborted(status);
    for (Route* other : {&primary_, &mirror_}) {
      if (is_damaged(request, *other)) continue;
      other->unsent_ids.insert(id);
      return schedule_sending(*other);
    }
    if (request.awaits_repair) return postpone_request(id);
  }
  if (!is_base_missing) failure_count_ = 0;
  if (Route& other = get_other_route(route); other.unsent_ids.empty() && other.sent_ids.empty())
    other.failure_count = 0;
  requests_.extract(id).mapped().completion(status, reply, frame.payload);
}

// The request waits on neither route, and so holds up no other.
void SnapshotChannel::postpone_request(std::uint64_t id) {
  Request& request = requests_.at(id);
  request.damaged_node_ids.clear();
  request.awaits_repair = false;
  postponed_ids_.insert(id);
  if (repair_timer_.is_pending()) return;
  repair_timer_.start(kSnapshotRepairPollInterval, [this] {
    preferred_route_->unsent_ids.merge(postponed_ids_);
    schedule_sending(*preferred_route_);
  });
}

// Passes the requests to the other member, except those for which that member has a bad block.
void SnapshotChannel::handle_failure(Route& route, const Status& cause) {
  route.connection.reset();
  route.reply_timer.stop();
  route.unsent_ids.merge(route.sent_ids);
  if (route.unsent_ids.empty()) return;
  Route& other = get_other_route(route);
  preferred_route_ = &other;
  for (const std::uint64_t id : std::exchange(route.unsent_ids, {}))
    (is_damaged(requests_.at(id), other) ? route : other).unsent_ids.insert(id);
  schedule_sending(other);
  route.send_timer.start(double_interval(kSnapshotRetryDelay, route.failure_count++),
                         [this, &route] { send_requests(route); });
  // Neither member has served it, so the volume may have moved.
  if (++failure_count_ > 1 || !route.unsent_ids.empty()) locate_members();
  if (failure_count_ >= kFirstLoggedFailureCount &&
      std::has_single_bit(static_cast<unsigned>(failure_count_))) {
    get_client_logger().warn(
        "snapshot {} of volume {}: a request has waited through {} attempts on {} and {}; {} at "
        "{}: {}",
        attachment_.snapshot_id,
        format_volume_id(attachment_.zone, VolumeId(attachment_.config.volume_id())),
        failure_count_, get_member(primary_).server_name(), get_member(mirror_).server_name(),
        route.connected_member.server_name(), route.connected_member.address(), get_message(cause));
  }
}

std::weak_ptr<void> SnapshotChannel::check_existence() {
  const bool is_idle =
      std::exchange(last_checked_request_id_, last_request_id_) == last_request_id_;
  if (is_idle && ++check_count_ % kIdleCheckPeriod != 0) return {};
  locate_members();
  return query_;
}

void SnapshotChannel::add_controllers(std::vector<std::string> addresses) {
  if (!merge_controller_addresses(attachment_.controllers, std::move(addresses))) return;
  if (std::exchange(query_, nullptr) != nullptr) locate_members();
  if (handlers_.on_controllers_changed) handlers_.on_controllers_changed(attachment_.controllers);
}

void SnapshotChannel::locate_members() {
  const bool is_urgent = failure_count_ > 0;
  if (attachment_.controllers.empty() || !end_status_.ok()) return;
  if (query_ != nullptr && (query_->is_sent || is_query_urgent_ || !is_urgent)) return;
  is_query_urgent_ = is_urgent;
  query_ = std::make_shared<VolumeLocator::Query>();
  query_->volume_id = VolumeId(attachment_.config.volume_id());
  query_->owner_id = get_owner_id(attachment_.config);
  query_->credentials.set_snapshot_id(attachment_.snapshot_id);
  query_->credentials.set_attachment_secret(attachment_.config.attachment_secret());
  query_->known_version = attachment_.config.version();
  query_->on_done = [this](const Result<pb::VolumeConfig>& config) {
    query_.reset();
    if (absl::IsPermissionDenied(config.status())) return end_attachment(config.status());
    if (config.ok()) apply_members(*config);
  };
  using Priority = VolumeLocator::Priority;
  const Priority urgent_priority =
      failure_count_ < kFirstLoggedFailureCount ? Priority::kUrgent : Priority::kRepeated;
  context_.get_locator(attachment_.zone, attachment_.controllers)
      .locate(query_, is_urgent ? urgent_priority : Priority::kRoutine);
}

void SnapshotChannel::apply_members(const pb::VolumeConfig& config) {
  const std::string previous = attachment_.config.SerializeAsString();
  attachment_.config.set_version(config.version());
  attachment_.config.set_epoch(config.epoch());
  *attachment_.config.mutable_primary() = config.primary();
  *attachment_.config.mutable_mirror() = config.mirror();
  if (handlers_.on_config_changed && attachment_.config.SerializeAsString() != previous)
    handlers_.on_config_changed(attachment_.config);
}

void SnapshotChannel::end_attachment(const Status& reason) {
  if (!end_status_.ok()) return;
  fail_requests(absl::PermissionDeniedError(reason.message()));
  if (handlers_.on_ended) handlers_.on_ended(end_status_);
}

}  // namespace bulkhead

#include "client/snapshot_channel.h"

#include "protocol/error.h"

namespace bulkhead {
namespace {

constexpr std::size_t kMaxSentSnapshotRequestCount = 32;
// Both double with each failure in a row.
constexpr Duration kSnapshotReplyTimeout = std::chrono::seconds(1);
constexpr Duration kSnapshotRetryDelay = std::chrono::milliseconds(50);
constexpr int kMaxDoublingCount = 5;
constexpr int kMaxBaseFailureCount = 4;  // Each member is asked twice.
constexpr Duration kSnapshotLocateTimeout = std::chrono::seconds(5);

}  // namespace

SnapshotChannel::SnapshotChannel(ClientContext& context, VolumeAttachment attachment,
                                 VolumeHandlers handlers)
    : pool_(context.snapshot_connections),
      attachment_(std::move(attachment)),
      handlers_(std::move(handlers)),
      controller_(context.runtime, context.network,
                  {.addresses = attachment_.controllers,
                   .role = Role::kController,
                   .zone = attachment_.zone}),
      uses_mirror_(context.runtime.get_random() % 2 == 0),
      send_timer_(context.runtime),
      reply_timer_(context.runtime) {}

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
  if (!send_timer_.is_pending()) send_timer_.start(Duration::zero(), [this] { send_requests(); });
}

void SnapshotChannel::fail_requests(const Status& status) {
  end_status_.Update(status);
  connection_.reset();
  reply_timer_.stop();
  for (auto& [id, request] : std::exchange(requests_, {})) request.completion(end_status_, {}, {});
}

void SnapshotChannel::fail_base_requests(const Status& status) {
  std::vector<Completion> completions;
  for (auto& [id, request] : std::exchange(requests_, {})) {
    if (request.message.snapshot().base_snapshot_id() != 0) {
      completions.push_back(std::move(request.completion));
    } else {
      requests_.emplace(id, std::move(request));
    }
  }
  switch_member();
  failure_count_ = 0;
  for (Completion& completion : completions) completion(status, {}, {});
}

const pb::Member& SnapshotChannel::get_member() const {
  return uses_mirror_ ? attachment_.config.mirror() : attachment_.config.primary();
}

void SnapshotChannel::send_requests() {
  if (!end_status_.ok()) return fail_requests(end_status_);
  if (requests_.empty()) {
    if (connection_ != nullptr)
      pool_.return_connection(attachment_.zone, connected_address_, std::move(connection_));
    return;
  }
  if (connection_ == nullptr) {
    connected_address_ = get_member().address();
    connection_ = pool_.take_connection(attachment_.zone, connected_address_);
    connection_->set_handlers({.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                               .on_closed = [this](const Status&) { switch_member(); }});
  }
  for (auto entry = requests_.upper_bound(last_sent_id_);
       entry != requests_.end() && sent_count_ < kMaxSentSnapshotRequestCount; ++entry) {
    connection_->send(entry->second.message);
    last_sent_id_ = entry->first;
    ++sent_count_;
  }
  if (reply_timer_.is_pending()) return;
  reply_timer_.start(kSnapshotReplyTimeout * (1 << failure_count_), [this] { switch_member(); });
}

void SnapshotChannel::handle_frame(const Frame& frame) {
  pb::ServerMessage message;
  if (!frame.parse_into(message)) return switch_member();
  const auto entry = requests_.find(message.request_id());
  if (entry == requests_.end() || !message.has_io()) return;
  Request& request = entry->second;
  const pb::SnapshotRequest& body = request.message.snapshot();
  const Status status = to_status(message.io().error());
  if (absl::IsPermissionDenied(status) || absl::IsInvalidArgument(status))
    return end_attachment(status);
  bool is_complete = status.ok() && (body.kind() == pb::SnapshotRequest::READ
                                         ? frame.payload.size() == body.length()
                                         : message.io().described_length() > 0);
  if (absl::IsDataLoss(status)) {
    request.damaged_node_ids.emplace(get_member().node_id());
    is_complete =
        request.damaged_node_ids.contains(NodeId(attachment_.config.primary().node_id())) &&
        request.damaged_node_ids.contains(NodeId(attachment_.config.mirror().node_id()));
  }
  // A member cannot tell a deleted base from one that it has yet to fetch.
  if (absl::IsUnavailable(status) && body.base_snapshot_id() != 0 &&
      failure_count_ >= kMaxBaseFailureCount) {
    return fail_base_requests(status);
  }
  if (!is_complete) return switch_member();
  failure_count_ = 0;
  --sent_count_;
  reply_timer_.stop();
  requests_.extract(entry).mapped().completion(status, message.io(), frame.payload);
  if (!requests_.empty()) return send_requests();
  send_timer_.start(Duration::zero(), [this] { send_requests(); });
}

void SnapshotChannel::switch_member() {
  connection_.reset();
  reply_timer_.stop();
  last_sent_id_ = 0;
  sent_count_ = 0;
  uses_mirror_ = !uses_mirror_;
  if (requests_.empty()) return;
  send_timer_.start(kSnapshotRetryDelay * (1 << failure_count_), [this] { send_requests(); });
  // Neither member has served it, so the volume may have moved.
  if (failure_count_ > 0 && controller_.get_pending_count() == 0) locate_members();
  failure_count_ = std::min(failure_count_ + 1, kMaxDoublingCount);
}

void SnapshotChannel::locate_members() {
  pb::ControllerRequest request;
  request.mutable_volume()->set_volume_id(attachment_.config.volume_id());
  request.mutable_locate_volume()->set_snapshot_id(attachment_.snapshot_id);
  request.mutable_locate_volume()->set_attachment_secret(attachment_.config.attachment_secret());
  controller_.call(std::move(request), kSnapshotLocateTimeout,
                   [this](const Result<pb::ControllerReply>& reply) {
                     if (absl::IsPermissionDenied(reply.status()))
                       return end_attachment(reply.status());
                     if (!reply.ok()) return;
                     *attachment_.config.mutable_primary() = reply->volume().config().primary();
                     *attachment_.config.mutable_mirror() = reply->volume().config().mirror();
                     if (handlers_.on_config_changed)
                       handlers_.on_config_changed(attachment_.config);
                   });
}

void SnapshotChannel::end_attachment(const Status& reason) {
  if (!end_status_.ok()) return;
  fail_requests(absl::PermissionDeniedError(reason.message()));
  if (handlers_.on_ended) handlers_.on_ended(end_status_);
}

}  // namespace bulkhead

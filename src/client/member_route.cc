#include "client/member_route.h"

namespace bulkhead {
namespace {

constexpr std::size_t kTakeoverPaddingSize = 10 * kKiB;  // More than a jumbo frame.

}  // namespace

MemberRoute::MemberRoute(ClientContext& context, const std::string& zone, const pb::Member& member,
                         VolumeId volume_id, NodeLink::Subscriber& subscriber)
    : context_(context),
      link_(context.get_link(zone, member, ClientContext::LinkPurpose::kRequests)),
      node_id_(NodeId(member.node_id())),
      server_name_(member.server_name()),
      address_(member.address()),
      volume_id_(volume_id),
      backoff_(std::chrono::milliseconds(10), std::chrono::seconds(1)),
      retry_timer_(context.runtime) {
  link_->subscribe(volume_id, subscriber);
}

MemberRoute::~MemberRoute() {
  release();
  set_waiting(false);
  link_->unsubscribe(volume_id_);
}

void MemberRoute::set_waiting(bool is_waiting) {
  if (std::exchange(is_waiting_, is_waiting) == is_waiting) return;
  if (is_waiting) {
    link_->add_waiter();
  } else {
    link_->remove_waiter();
  }
}

pb::ClientMessage MemberRoute::start_exchange(State state) {
  state_ = state;
  exchange_id_ = ++context_.last_request_id;
  pb::ClientMessage message;
  message.set_volume_id(volume_id_);
  message.set_request_id(exchange_id_);
  return message;
}

void MemberRoute::send_open(pb::Open open) {
  pb::ClientMessage message = start_exchange(State::kOpening);
  *message.mutable_open() = std::move(open);
  link_->send(message);
}

void MemberRoute::send_watch(pb::Watch watch) {
  pb::ClientMessage message = start_exchange(State::kWatching);
  has_reported_writer_ = watch.has_waiting_writer();
  has_requested_takeover_ = watch.requests_takeover();
  Buffer padding =
      watch.requests_takeover() ? Buffer::allocate_zeroed(kTakeoverPaddingSize) : Buffer();
  *message.mutable_watch() = std::move(watch);
  link_->send(message, std::move(padding));
}

void MemberRoute::send_io(std::uint64_t request_id, IoQueue::Request io) {
  pb::ClientMessage& message = context_.io_message;
  message.set_volume_id(volume_id_);
  message.set_request_id(request_id);
  message.set_session_id(exchange_id_);
  pb::IoRequest& request = *message.mutable_io();
  request.set_kind(io.kind);
  request.set_offset(io.range.offset);
  request.set_length(io.range.length);
  request.set_is_base_read(io.is_base_read);
  request.set_is_probe(io.is_probe);
  request.set_claim_unix_nanoseconds(io.claim_unix_nanoseconds);
  request.set_throttled_microseconds(io.throttled_wait / std::chrono::microseconds(1));
  request.set_snapshot_id(io.snapshot_id);
  request.set_snapshot_client_id(io.snapshot_client_id);
  request.set_pairing_id(io.pairing_id);
  link_->send(message, std::move(io.payload));
}

void MemberRoute::send_pairing_check(std::uint64_t request_id, pb::PairingCheck check) {
  pb::ClientMessage message;
  message.set_volume_id(volume_id_);
  message.set_request_id(request_id);
  *message.mutable_pairing_check() = std::move(check);
  link_->send(message);
}

pb::ClientMessage MemberRoute::make_session_message() const {
  pb::ClientMessage message;
  message.set_volume_id(volume_id_);
  message.set_session_id(exchange_id_);
  return message;
}

void MemberRoute::pass_barrier_check(std::uint64_t number) {
  pb::ClientMessage message = make_session_message();
  message.set_passed_barrier_check_number(number);
  link_->send(message);
}

void MemberRoute::accept_writer_number(std::uint64_t number) {
  pb::ClientMessage message = make_session_message();
  message.set_accepted_writer_number(number);
  link_->send(message);
}

void MemberRoute::release() {
  if (std::exchange(state_, State::kIdle) == State::kIdle || !link_->is_ready()) return;
  pb::ClientMessage message = make_session_message();
  message.mutable_release();
  link_->send(message);
}

void MemberRoute::mark_refused(Callback on_retry) {
  state_ = State::kIdle;
  if (++refusal_count_ == 1) return;
  retry_timer_.start(backoff_.draw_delay(context_.runtime), std::move(on_retry));
}

void MemberRoute::reset_backoff() {
  refusal_count_ = 0;
  backoff_.reset();
  retry_timer_.stop();
}

std::string MemberRoute::describe_state() const {
  std::string state = "is reachable";
  if (link_->is_suspect() || !link_->is_ready()) {
    state = "is unreachable: " + link_->describe_failure();
  } else if (!refusal_message_.empty()) {
    state = fmt::format("refuses: {:?}", refusal_message_);
  }
  return fmt::format("{} at {} {}", server_name_, address_, state);
}

bool MemberRoute::is_about_exchange(const pb::ServerMessage& message) const {
  return state_ != State::kIdle &&
         (message.request_id() == exchange_id_ || message.session_id() == exchange_id_);
}

}  // namespace bulkhead

#include "transport/peer_link.h"

#include <algorithm>

namespace bulkhead {
namespace {

using std::chrono::milliseconds;

constexpr Duration kOverdueTimeout = milliseconds(100);
constexpr Duration kSuspectTimeout = milliseconds(500);
// Past this, TCP's retransmission backoff would delay recovery more than a new connection does.
constexpr Duration kCloseTimeout = milliseconds(1500);
constexpr Duration kConnectTimeout = milliseconds(250);
constexpr Duration kHelloTimeout = milliseconds(4000);
// Beyond this many failing links, those that no writer waits for back off longer in proportion, so
// that a node's connection attempts stay bounded and a healed network serves the writers first.
constexpr std::int64_t kPromptRetryLinkCount = 8;
// The backoff of a link that a writer waits for is most of the write stall after a heal.
constexpr std::int64_t kAwaitedBackoffDivisor = 4;
// This many failing links suggest an outage of the network and not of one peer.
constexpr std::int64_t kOutageLinkCount = 2;
// Several times the interval at which a peer repeats that its disk is slow.
constexpr Duration kDiskNoticeTerm = std::chrono::seconds(2);
constexpr Duration kSweepInterval = std::chrono::seconds(10);
// Probing all links took half of an idle server's processor time (journal/thousand-servers.md).
constexpr std::size_t kProbeCountPerSweep = 8;
// In a large zone a link carries a write or two a second, too few to show that it is slow. After a
// late reply it therefore sends pings the size of a write, until this many in a row are prompt.
constexpr int kPromptSampleCount = 10;
constexpr Duration kSampleGap = milliseconds(20);
constexpr std::size_t kLargeProbeSize = 10 * kKiB;  // More than a jumbo frame.

}  // namespace

PeerLink::PeerLink(PeerLinks& owner, const pb::Member& peer)
    : PeerChannel(NodeId(peer.node_id()), kDirectId),
      owner_(owner),
      backoff_(milliseconds(20), milliseconds(500)),
      retry_timer_(owner.runtime_),
      silence_timer_(owner.runtime_),
      sample_timer_(owner.runtime_) {
  set_addresses(peer);
  connect();
}

void PeerLink::set_addresses(const pb::Member& peer) {
  address_ = owner_.port_ == PeerPort::kRecovery ? peer.recovery_address() : peer.address();
  // Not the node id, which changes with the disk: each replaced disk would leave a session behind.
  session_key_ = peer.address();
}

std::size_t PeerLink::get_unsent_bytes() const {
  return connection_ ? connection_->get_unsent_bytes() : 0;
}

void PeerLink::send(const pb::PeerMessage& message, Buffer payload) {
  if (is_connected()) connection_->send(message, std::move(payload));
}

void PeerLink::expect_reply() {
  if (silent_since_ || !connection_) return;
  silent_since_ = owner_.runtime_.get_time();
  // A pending timer is reused, which spares the write path a timer operation.
  if (!silence_timer_.is_pending()) {
    silence_timer_.start(kOverdueTimeout, [this] { check_silence(); });
  }
}

void PeerLink::send_large_probe() {
  if (!is_connected()) return;
  send_ping(Buffer::allocate_zeroed(kLargeProbeSize));
  expect_reply();
}

bool PeerLink::is_peer_disk_slow() const {
  return owner_.runtime_.get_time() < disk_notice_expires_at_;
}

void PeerLink::mark_awaited() {
  if (get_state() == State::kUp || std::exchange(is_awaited_, true)) return;
  if (is_kept_open_) disconnect();
  if (!connection_) connect();
}

void PeerLink::connect() {
  retry_timer_.stop();
  connection_ = owner_.network_.connect({.address = address_,
                                         .role = Role::kServer,
                                         .zone = owner_.zone_,
                                         .timeout = kConnectTimeout,
                                         .session_key = session_key_});
  connection_->set_handlers({.on_frame = [this](Frame frame) { handle_frame(std::move(frame)); },
                             .on_closed = [this](const Status&) { disconnect(); }});
  pb::PeerMessage message;
  message.mutable_hello()->set_from_node_id(owner_.node_id_);
  message.mutable_hello()->set_to_node_id(get_node_id());
  message.mutable_hello()->set_is_for_recovery_port(owner_.port_ == PeerPort::kRecovery);
  connection_->send(message);
  unanswered_ping_count_ = 1;
  silent_since_ = attempted_at_ = owner_.runtime_.get_time();
  silence_timer_.start(kSuspectTimeout, [this] { check_silence(); });
}

void PeerLink::disconnect() {
  connection_.reset();
  is_kept_open_ = false;
  silent_since_.reset();
  silence_timer_.stop();
  sample_timer_.stop();
  sample_sent_at_.reset();
  is_sampling_interrupted_ |= std::exchange(remaining_sample_count_, 0) > 0;
  retry_timer_.start(draw_retry_delay(), [this] { connect(); });
  set_state(State::kDown);
}

Duration PeerLink::draw_retry_delay() {
  const Duration delay = backoff_.draw_delay(owner_.runtime_);
  if (!is_awaited_) {
    return delay * std::max<std::int64_t>(1, owner_.count_failing_links() / kPromptRetryLinkCount);
  }
  // Refusals come at once, so only the delay limits their rate. A peer that starts sends a hint.
  const bool was_refused = owner_.runtime_.get_time() - attempted_at_ < kConnectTimeout;
  if (!was_refused && owner_.recovered_at_ > attempted_at_) return Duration::zero();
  // Together these links make about 8 attempts a second, and the first success retries the others.
  const std::int64_t awaited_count = std::ranges::count_if(
      owner_.links_, [](const auto& entry) { return entry.second->is_awaited_; });
  return delay *
         std::max<std::int64_t>(2 * awaited_count - 3, was_refused ? kAwaitedBackoffDivisor : 1) /
         kAwaitedBackoffDivisor;
}

void PeerLink::limit_retransmission_wait() {
  if (is_kept_open_ && !silence_timer_.is_pending()) {
    silence_timer_.start(kCloseTimeout, [this] { disconnect(); });
  }
}

void PeerLink::handle_frame(Frame frame) {
  pb::PeerMessage message;
  if (!frame.parse_into(message)) return disconnect();
  silent_since_.reset();
  if (get_state() != State::kUp) {
    // The end of an outage says nothing about the link's speed.
    const bool was_late = is_connected() && !is_kept_open_;
    if ((std::exchange(is_sampling_interrupted_, false) || was_late) && owner_.can_sample(*this)) {
      remaining_sample_count_ = kPromptSampleCount;
    }
    silence_timer_.stop();
    backoff_.reset();
    is_awaited_ = is_kept_open_ = false;
    if (is_failing()) owner_.retry_awaited_links();
    set_state(State::kUp);
  }
  if (message.has_pong()) return handle_pong();
  if (message.has_is_disk_slow()) {
    disk_notice_expires_at_ = owner_.runtime_.get_time() + kDiskNoticeTerm;
    return;
  }
  owner_.handlers_.on_message(get_node_id(), message, std::move(frame.payload));
}

void PeerLink::handle_pong() {
  if (--unanswered_ping_count_ > 0) return;
  if (const std::optional<Time> sent_at = std::exchange(sample_sent_at_, std::nullopt)) {
    const Time now = owner_.runtime_.get_time();
    get_slowness().record_wait(*sent_at, now);
    if (now - *sent_at < kOverdueTimeout) --remaining_sample_count_;
  }
  if (remaining_sample_count_ == 0) return;
  sample_timer_.start(kSampleGap, [this] {
    sample_sent_at_ = owner_.runtime_.get_time();
    send_ping(Buffer::allocate_zeroed(kBlockSize));
    expect_reply();
  });
}

void PeerLink::check_silence() {
  if (!silent_since_) return;
  const Duration silence = owner_.runtime_.get_time() - *silent_since_;
  const auto check_again = [this](Duration delay) {
    silence_timer_.start(delay, [this] { check_silence(); });
  };
  // On a lossy link, the longest waits end with the connection and not with a reply.
  if (sample_sent_at_) get_slowness().record_wait(*sample_sent_at_, owner_.runtime_.get_time());
  switch (get_state()) {
    case State::kUp:
      if (silence < kOverdueTimeout) return check_again(kOverdueTimeout - silence);
      send_overdue_ping();
      check_again(kOverdueTimeout);
      return set_state(State::kOverdue);
    case State::kOverdue:
    case State::kSuspected:
      check_again(kOverdueTimeout);
      return check_overdue_ping();
    case State::kConnecting:
    case State::kDown:
      if (silence >= kHelloTimeout) return disconnect();
      check_again(kHelloTimeout - silence);
      return set_state(State::kDown);
  }
}

void PeerLink::send_overdue_ping() {
  stall_duration_ = kOverdueTimeout;
  transfer_monitor_.start(*connection_);
  send_ping();
}

// Counts intervals, so that a pause of this process cannot condemn a peer.
void PeerLink::check_overdue_ping() {
  if (transfer_monitor_.check_progress(*connection_)) {
    stall_duration_ = {};
    return set_state(State::kOverdue);
  }
  stall_duration_ += kOverdueTimeout;
  if (stall_duration_ >= kCloseTimeout) {
    silence_timer_.stop();
    is_kept_open_ = !is_awaited_ && owner_.should_keep_connections();
    if (!is_kept_open_) disconnect();
  } else if (stall_duration_ >= kSuspectTimeout && get_state() == State::kOverdue) {
    set_state(State::kSuspected);
    // The other links have probably failed too. Once they know, they take no further write that a
    // rejoin would have to send.
    if (owner_.is_unmetered() && owner_.count_failing_links() == kOutageLinkCount) {
      owner_.probe_links(owner_.links_.size());
    }
  }
}

void PeerLink::send_ping(Buffer padding) {
  pb::PeerMessage message;
  message.mutable_ping();
  ++unanswered_ping_count_;
  send(message, std::move(padding));
}

void PeerLink::set_state(State state) {
  if (change_state(state)) owner_.handlers_.on_state_change(*this);
}

PeerLinks::PeerLinks(Runtime& runtime, Network& network, NodeId node_id, std::string zone,
                     PeerPort port, Handlers handlers)
    : runtime_(runtime),
      network_(network),
      node_id_(node_id),
      zone_(std::move(zone)),
      port_(port),
      handlers_(std::move(handlers)),
      sweep_timer_(runtime) {}

std::shared_ptr<PeerLink> PeerLinks::acquire_link(const pb::Member& peer) {
  std::shared_ptr<PeerLink>& link = links_[NodeId(peer.node_id())];
  if (!link) link = std::make_shared<PeerLink>(*this, peer);
  // A connected link has proved its address; the caller's may be from an old config.
  if (!link->is_connected()) link->set_addresses(peer);
  if (!sweep_timer_.is_pending()) {
    sweep_timer_.start(kSweepInterval / 2 + draw_jitter(runtime_, kSweepInterval),
                       [this] { sweep_links(); });
  }
  return link;
}

void PeerLinks::send(NodeId node_id, const pb::PeerMessage& message) {
  if (const auto found = links_.find(node_id); found != links_.end()) found->second->send(message);
}

void PeerLinks::suspect_peer(NodeId node_id) {
  const auto found = links_.find(node_id);
  if (found == links_.end()) return;
  PeerLink& link = *found->second;
  if (!link.is_connected() || link.is_failing()) return;
  // Unless a reply is late already, a peer that has lost only the controller gets time to answer.
  const bool is_overdue = link.get_state() == PeerLink::State::kOverdue;
  is_overdue ? link.send_ping() : link.send_overdue_ping();
  link.stall_duration_ = kSuspectTimeout - kOverdueTimeout;
  link.expect_reply();
  link.silence_timer_.start(is_overdue ? Duration::zero() : kOverdueTimeout,
                            [&link] { link.check_silence(); });
  link.set_state(PeerLink::State::kOverdue);
}

void PeerLinks::retry_peer(NodeId node_id) {
  const auto found = links_.find(node_id);
  if (found == links_.end()) return;
  PeerLink& link = *found->second;
  if (!link.connection_) link.connect();
  link.limit_retransmission_wait();
  if (link.is_failing()) retry_awaited_links();
}

// One peer has become reachable, so the others probably have too.
void PeerLinks::retry_awaited_links() {
  recovered_at_ = runtime_.get_time();
  for (const auto& [node_id, link] : links_) {
    if (link->is_awaited_ && !link->connection_) link->connect();
  }
}

// After a wide outage, the handshakes of idle links would delay those that writers wait for. A
// connection that retransmits promptly needs no handshake, and no attempts during the outage.
bool PeerLinks::should_keep_connections() const {
  return is_unmetered() && network_.is_retransmission_prompt() &&
         count_failing_links() >= kOutageLinkCount;
}

// One link at a time: under overload every reply is late, and pings on all links would sustain it.
bool PeerLinks::can_sample(const PeerLink& link) const {
  return is_unmetered() && std::ranges::none_of(links_, [&](const auto& entry) {
           return entry.second.get() != &link && entry.second->remaining_sample_count_ > 0;
         });
}

std::int64_t PeerLinks::count_failing_links() const {
  return std::ranges::count_if(links_,
                               [](const auto& entry) { return entry.second->is_failing(); });
}

std::vector<NodeId> PeerLinks::list_failing_peers() const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, link] : links_) {
    if (link->is_failing()) node_ids.push_back(node_id);
  }
  return node_ids;
}

std::vector<NodeId> PeerLinks::list_slow_peers() const {
  const Time now = runtime_.get_time();
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, link] : links_) {
    if (link->get_slowness().is_slow(now)) node_ids.push_back(node_id);
  }
  return node_ids;
}

// Drops unused links and probes the others, which finds a cut link that carries no writes. Links
// seldom fail alone, so a few take turns until one has failed.
void PeerLinks::sweep_links() {
  std::erase_if(links_, [](const auto& entry) { return entry.second.use_count() == 1; });
  if (!should_keep_connections()) {
    for (const auto& [node_id, link] : links_) link->limit_retransmission_wait();
  }
  probe_links(count_failing_links() > 0 ? links_.size()
                                        : std::min(links_.size(), kProbeCountPerSweep));
  if (!links_.empty()) sweep_timer_.start(kSweepInterval, [this] { sweep_links(); });
}

void PeerLinks::probe_links(std::size_t probe_count) {
  for (std::size_t index = 0; index < probe_count; ++index) {
    auto next = links_.upper_bound(last_probed_id_);
    if (next == links_.end()) next = links_.begin();
    last_probed_id_ = next->first;
    PeerLink& link = *next->second;
    if (link.get_state() != PeerLink::State::kUp) continue;
    link.send_ping();
    link.expect_reply();
  }
}

}  // namespace bulkhead

#include "server/relay_manager.h"

#include <algorithm>

namespace bulkhead {
namespace {

constexpr Duration kRelayCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kRelayRequestInterval = std::chrono::milliseconds(400);
// The client's full TLS handshakes with both members, and its opens, closes and their pings, cost
// less than a message of this size. test_relay.py measures them.
constexpr std::size_t kRelaySetupSize = 4 * kKiB;
// Each client has one, and those of a client that has vanished end within 20 s.
constexpr std::size_t kMaxStreamCountPerPair = 4;
// A pair returns to a direct link that has worked for this long, and has then carried a probe.
constexpr Duration kDirectHoldTime = std::chrono::seconds(5);
constexpr Duration kProbeTime = std::chrono::milliseconds(250);
// The writes in flight get this long to commit, which spares the return a catch-up.
constexpr Duration kDrainTimeout = std::chrono::milliseconds(500);
constexpr Duration kDrainCheckInterval = std::chrono::milliseconds(2);

}  // namespace

RelayManager::RelayManager(Context context, Handlers handlers)
    : context_(std::move(context)),
      handlers_(std::move(handlers)),
      pacer_(context_.runtime, context_.allowance.get_pacer(),
             {.get_backlog = [this] { return port_.sum_backlog(); },
              .on_demand_raised =
                  [this] {
                    if (get_needed_rate() > 0) handlers_.request_report();
                  },
              .get_standing_rate = [this] { return context_.allowance.get_standing_rate(); },
              .set_reserved_rate =
                  std::bind_front(&RejoinAllowance::set_reserved_rate, &context_.allowance)}),
      port_(context_.runtime, pacer_, context_.create_cipher,
            {.authorize_stream = std::bind_front(&RelayManager::authorize_stream, this),
             .on_stream = std::bind_front(&RelayManager::add_stream, this)}),
      check_timer_(context_.runtime),
      drain_timer_(context_.runtime) {
  pb::NodeState state;
  is_stopped_ =
      state.ParseFromString(context_.store.get_node_metadata()) && state.is_relay_stopped();
}

// Replicas may hold the links for longer.
RelayManager::~RelayManager() {
  for (auto& [id, entry] : entries_) {
    for (const Stream& stream : entry.streams) stream.link->close();
  }
}

bool RelayManager::is_enabled() const { return context_.create_cipher && !is_stopped_; }

bool RelayManager::needs_relay(const Replica& replica) const {
  return replica.is_primary() && replica.get_link() != nullptr &&
         replica.get_link()->is_failing() && replica.can_pair() &&
         context_.clients.get_writer_arrival(replica) && is_relay_possible(replica.get_id());
}

bool RelayManager::is_relay_possible(PairId id) const {
  return is_enabled() && !context_.clients.list_relay_clients(id).empty();
}

void RelayManager::apply_grants(const pb::Grants& grants) {
  if (std::exchange(is_stopped_, grants.is_relay_stopped()) == grants.is_relay_stopped()) return;
  handlers_.save_stopped(is_stopped_);
  for (const auto& [id, replica] : context_.replicas.get_replicas()) {
    if (replica.is_degraded() || entries_.contains(id)) context_.replicas.notify_change(id);
  }
}

std::uint64_t RelayManager::get_needed_rate() const {
  const std::uint64_t demand = pacer_.get_demand();
  return demand > context_.allowance.get_standing_rate() ? demand : 0;
}

void RelayManager::fill_report(pb::NodeReport& report) const {
  report.set_needed_relay_rate(get_needed_rate());
}

std::optional<std::string> RelayManager::authorize_stream(PairId id, const pb::Relay& request) {
  const Replica* replica = context_.replicas.find_replica(id);
  const auto entry = entries_.find(id);
  if (!is_enabled() || replica == nullptr || !replica->is_member() ||
      !ClientService::has_access(*replica, request.open()) ||
      (entry != entries_.end() && entry->second.streams.size() >= kMaxStreamCountPerPair)) {
    return std::nullopt;
  }
  if (!request.is_initiator()) return context_.address;
  return needs_relay(*replica) ? std::optional(replica->get_peer().address()) : std::nullopt;
}

void RelayManager::add_stream(PairId id, const pb::Relay& request,
                              std::unique_ptr<RelayStream> stream) {
  auto pong = std::make_unique<pb::PeerMessage>();
  pong->mutable_pong();
  RelayLink::Options options{
      .id = ++last_link_id_,
      .pair_id = id,
      .local_node_id = context_.replicas.get_node_id(),
      .peer_node_id = NodeId(context_.replicas.find_replica(id)->get_peer().node_id()),
      .is_initiator = request.is_initiator(),
      .is_throttled = std::bind_front(&RelayStream::is_awaiting_turn, stream.get()),
      .on_message = std::ref(handlers_.on_message),
      .on_state_change = [this, id] { context_.replicas.notify_change(id); }};
  auto link = std::make_shared<RelayLink>(
      context_.runtime, context_.write_gate.wrap_connection(std::move(stream), std::move(pong)),
      std::move(options));
  acquire_entry(id).streams.push_back({std::move(link), request.open().attachment_number()});
}

RelayManager::Entry& RelayManager::acquire_entry(PairId id) {
  if (!check_timer_.is_pending()) {
    check_timer_.start(kRelayCheckInterval, [this] { check_entries(); });
  }
  return entries_[id];
}

void RelayManager::check_entries() {
  for (auto entry = entries_.begin(); entry != entries_.end();) update_replica((entry++)->first);
}

void RelayManager::update_replica(PairId id) {
  Replica* replica = context_.replicas.find_replica(id);
  if (!entries_.contains(id) && (replica == nullptr || !needs_relay(*replica))) return;
  Entry& entry = acquire_entry(id);
  const bool is_usable = replica != nullptr && replica->is_member() && is_enabled();
  for (const auto& [link, attachment_number] : entry.streams) {
    if (!is_usable || !replica->has_peer(link->get_node_id()) ||
        attachment_number != replica->get_config().attachment_number()) {
      link->close();
    }
  }
  if (replica != nullptr && replica->get_direct_link() != nullptr) choose_channel(*replica, entry);
  const auto is_down = [](const Stream& stream) {
    return stream.link->get_state() == PeerChannel::State::kDown;
  };
  if (std::erase_if(entry.streams, is_down) > 0) entry.is_setup_charged = false;
  if (replica != nullptr && needs_relay(*replica)) {
    request_relay(*replica, entry);
  } else if (entry.streams.empty()) {
    entries_.erase(id);
  }
}

// Opening a stream displaces no working one, or two clients would evict each other for ever.
void RelayManager::choose_channel(Replica& replica, Entry& entry) {
  using State = PeerChannel::State;
  const auto select_relay = [&](std::shared_ptr<PeerChannel> relay) {
    entry.direct_up_since = entry.probed_at = entry.draining_since = std::nullopt;
    // Its other end may be a process that has exited, so the pair never returns to it.
    for (const Stream& stream : entry.streams) {
      if (stream.link == replica.get_relay()) stream.link->close();
    }
    context_.pairs.select_relay(replica, std::move(relay));
  };
  if (replica.is_relayed() && replica.get_link()->get_state() == State::kDown) {
    select_relay(nullptr);
  }
  if (replica.is_primary() && replica.is_relayed()) {
    const bool is_direct_up = replica.get_direct_link()->get_state() == State::kUp;
    if (advance_return(replica, entry) || (is_direct_up && replica.get_link()->is_failing())) {
      select_relay(nullptr);
    }
  }
  for (const auto& [link, attachment_number] : entry.streams) {
    link->set_draining(replica.is_primary() && entry.draining_since.has_value());
    if (!replica.is_primary()) continue;
    if (replica.get_link()->is_failing() && link->get_state() == State::kUp) select_relay(link);
    if (!replica.is_relayed() && replica.get_link()->get_state() == State::kUp) link->close();
  }
}

bool RelayManager::advance_return(Replica& replica, Entry& entry) {
  PeerLink& direct = *replica.get_direct_link();
  const Time now = context_.runtime.get_time();
  if (!direct.is_connected() || direct.is_failing()) {
    entry.direct_up_since = entry.probed_at = entry.draining_since = std::nullopt;
    return false;
  }
  if (!entry.direct_up_since) entry.direct_up_since = now;
  if (now - *entry.direct_up_since < kDirectHoldTime) return false;
  if (!entry.probed_at) {
    entry.probed_at = now;
    direct.send_large_probe();
  }
  if (now - *entry.probed_at < kProbeTime || !direct.has_answered_pings()) return false;
  if (!entry.draining_since) entry.draining_since = now;
  if (replica.get_stored().uncommitted_writes.empty() ||
      now - *entry.draining_since >= kDrainTimeout) {
    return true;
  }
  if (!drain_timer_.is_pending()) {
    drain_timer_.start(kDrainCheckInterval, [this] { check_entries(); });
  }
  return false;
}

// A request pays in advance for what the client does about it: it opens a stream, or pings the
// links of the one that it has. Until a stream opens, later requests only keep its attempt going.
void RelayManager::request_relay(const Replica& replica, Entry& entry) {
  if (context_.runtime.get_time() < entry.next_request_at) return;
  if (entry.is_setup_charged && entry.streams.empty()) return send_request(replica.get_id(), entry);
  entry.next_request_at = Time::max();
  pacer_.request_turn(entry.scope.wrap([this, &entry, id = replica.get_id()](std::size_t) {
    pacer_.charge_message(std::exchange(entry.is_setup_charged, true) ? 0 : kRelaySetupSize);
    send_request(id, entry);
  }));
}

void RelayManager::send_request(PairId id, Entry& entry) {
  entry.next_request_at = context_.runtime.get_time() + kRelayRequestInterval;
  const Replica* replica = context_.replicas.find_replica(id);
  if (replica == nullptr || !needs_relay(*replica)) return;
  pb::ServerMessage request;
  request.set_volume_id(id);
  request.set_relay_request(true);
  for (Connection* client : context_.clients.list_relay_clients(id)) client->send(request);
}

}  // namespace bulkhead

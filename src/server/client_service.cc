#include "server/client_service.h"

#include "common/injected_bug.h"
#include "protocol/feature_level.h"
#include "protocol/timing.h"

namespace bulkhead {
namespace {

// Replies that a client does not read must not fill the server's memory.
constexpr std::size_t kMaxUnsentBytes = 512 * kMiB;
constexpr std::size_t kMaxWatchCountPerVolume = 8;
constexpr int kMaxRequestSize = 1024;
constexpr Duration kTakeoverRetryInterval = std::chrono::milliseconds(500);

pb::ServerMessage make_reply(const pb::ClientMessage& request) {
  pb::ServerMessage reply;
  reply.set_volume_id(request.volume_id());
  reply.set_request_id(request.request_id());
  return reply;
}

pb::VolumeConfig make_config_for(const Replica& replica, const std::string& secret) {
  return make_client_config(replica.get_config(), find_client_role(replica.get_config(), secret));
}

// Whether the replica may have lost acknowledged writes of a client other than that of `open`. A
// client that has only read has superseded nobody.
bool may_have_other_writer(const Replica& replica, const pb::Open& open) {
  const std::uint64_t writer_id = replica.get_record().writer_id();
  return open.writer_number() == 0 && writer_id != 0 && writer_id != get_writer_id(open);
}

// Every client since 0.4.0 sets the flag. A zone's feature level says nothing about its clients.
bool is_from_old_client(const pb::ClientMessage& request) {
  return (request.has_open() && !request.open().supports_barrier_checks()) ||
         (request.has_watch() && !request.watch().open().supports_barrier_checks());
}

// The client logs the message and retries, so its requests wait and do not fail.
void refuse_old_client(Connection& connection, const pb::ClientMessage& request) {
  pb::ServerMessage reply = make_reply(request);
  reply.mutable_closed()->set_reason(pb::Closed::INVALID);
  reply.mutable_closed()->set_message(fmt::format("this client is refused: {}", kUpgradeAdvice));
  connection.send(reply);
}

}  // namespace

void ClientService::add_connection(std::unique_ptr<Connection> connection) {
  const ClientId id = ++last_client_id_;
  connection->set_handlers(
      {.on_frame = [this, id](Frame frame) { handle_frame(id, std::move(frame)); },
       .on_closed = [this, id](const Status&) { close_connection(id); }});
  connections_[id] = std::move(connection);
}

void ClientService::handle_frame(ClientId client_id, Frame frame) {
  Connection& connection = *connections_.at(client_id);
  pb::ClientMessage request;
  if (frame.message.size() > kMaxRequestSize || !frame.parse_into(request) ||
      connection.get_unsent_bytes() > kMaxUnsentBytes) {
    return close_connection(client_id);
  }
  if (is_from_old_client(request)) return refuse_old_client(connection, request);
  switch (request.body_case()) {
    case pb::ClientMessage::kIo:
    case pb::ClientMessage::kAcceptedWriterNumber:
    case pb::ClientMessage::kPassedBarrierCheckNumber:
      return handle_session_message(client_id, request, std::move(frame.payload));
    case pb::ClientMessage::kOpen:
      return handle_open(client_id, request);
    case pb::ClientMessage::kWatch:
      return handle_watch(client_id, request);
    case pb::ClientMessage::kPairingCheck:
      return answer_pairing_check(connection, request);
    case pb::ClientMessage::kRelease:
      remove_watch(client_id, PairId(request.volume_id()));
      if (SessionMap* sessions = find_session_map(client_id, request))
        sessions->erase(PairId(request.volume_id()));
      return;
    case pb::ClientMessage::kPing: {
      pb::ServerMessage reply = make_reply(request);
      reply.mutable_pong();
      return connection.send(reply);
    }
    case pb::ClientMessage::kSnapshot:
      return snapshot_readers_
          .try_emplace(client_id, context_.runtime, context_.store, context_.replicas,
                       context_.replicator.get_scheduler(), context_.proofs.lease,
                       context_.snapshot_holders, context_.controllers, connection)
          .first->second.handle_request(request);
    case pb::ClientMessage::kRelay:
    case pb::ClientMessage::BODY_NOT_SET:
      return close_connection(client_id);
  }
}

// The same conditions as for the primary's confirmation.
void ClientService::answer_pairing_check(Connection& connection, const pb::ClientMessage& request) {
  const pb::PairingCheck& check = request.pairing_check();
  const Replica* replica =
      context_.replicas.find_pairing(PairId(request.volume_id()), check.pairing_id());
  pb::ServerMessage reply = make_reply(request);
  reply.set_is_pairing_current(
      (replica != nullptr && replica->is_paired() && !replica->is_primary() &&
       check.attachment_number() >= replica->get_config().attachment_number()) ||
      is_bug_injected("confirm_any_pairing"));
  connection.send(reply);
}

Replica* ClientService::find_member(PairId id) {
  Replica* replica = context_.replicas.find_replica(id);
  return replica != nullptr && replica->is_member() ? replica : nullptr;
}

ClientService::Access ClientService::compare_credentials(const Replica& replica,
                                                         const pb::Open& open) {
  const pb::VolumeConfig& config = replica.get_config();
  if (open.attachment_number() > config.attachment_number()) return Access::kNotYetKnown;
  const ClientRole role = find_client_role(config, open.attachment_secret());
  if (role == ClientRole::kNone) {
    return open.change_count() > config.change_count() ? Access::kNotYetKnown : Access::kFenced;
  }
  if (open.attachment_number() < config.attachment_number()) return Access::kOutdated;
  if (WriterClaim::is_superseded(replica, open.writer_number())) return Access::kSuperseded;
  return role == ClientRole::kHolder ? Access::kGranted : Access::kReadOnly;
}

// A superseded client ends for good, and an old disk may have a number that was never offered.
ClientService::Access ClientService::check_access(const Replica& replica,
                                                  const pb::Open& open) const {
  const Access access = compare_credentials(replica, open);
  const bool is_doubtful =
      access == Access::kSuperseded && !context_.replicas.get_trust().is_trusted(replica);
  return is_doubtful ? Access::kNotYetKnown : access;
}

// A degraded primary without a lease can prove nothing, so its clients should look elsewhere.
bool ClientService::can_serve(const Replica& replica) const {
  return replica.is_primary() && context_.replicas.get_trust().is_trusted(replica) &&
         (!replica.is_degraded() ||
          context_.proofs.lease.covers_volume(replica.get_id(), context_.runtime.get_time()) ||
          is_bug_injected("skip_primary_proof"));
}

bool ClientService::can_open(const Replica& replica, const pb::Open& open) const {
  return can_serve(replica) && replica.is_epoch_durable() && replica.get_epoch() >= open.epoch() &&
         replica.get_stored().last_sequence >= open.acknowledged_sequence();
}

void ClientService::weigh_evidence(Replica& replica, const pb::Open& open) {
  if (open.writer_number() != 0 && open.writer_number() == replica.get_record().writer_number())
    context_.replicator.get_writers().record_writer(replica, open.lock_id());
  // The client of a later epoch may count the writes of a pair that this node has left.
  if (open.epoch() > replica.get_epoch()) return;
  if (open.acknowledged_sequence() == 0 && !open.has_offered_sequence()) return;
  TrustEvidence evidence{.required_sequence = Sequence(open.acknowledged_sequence())};
  // While the client takes another node for the primary, it may yet get an acknowledgement there.
  const bool is_current = replica.is_primary() && open.epoch() == replica.get_epoch();
  if (is_current) evidence.writer_number = open.writer_number();
  context_.replicas.get_trust().weigh_evidence(replica, evidence);
  // A damaged batch may have held another client's id.
  if (is_current && !replica.get_record().is_unverified() && !may_have_other_writer(replica, open))
    record_last_writer(replica, open);
}

// Any write after the client's acknowledged_sequence is its own. None can follow `open` before this
// primary has paired.
void ClientService::record_last_writer(Replica& replica, const pb::Open& open) {
  const pb::ReplicaRecord& record = replica.get_record();
  const bool is_unknown = !record.has_writer_id();
  if (!replica.has_every_write() && (is_unknown || record.writer_id() == get_writer_id(open))) {
    context_.replicas.set_writer(replica, open.is_settled() ? 0 : get_writer_id(open));
  }
}

// After a handover the source has another writer id, and may only read. It still knows that its
// former id left no write outstanding, which the destination's reads on a lone primary wait for.
void ClientService::settle_former_writer(Replica& replica, const pb::Open& open) {
  const Sequence sequence(open.former_writer().acknowledged_sequence());
  if (sequence == 0 || replica.is_paired() || replica.has_every_write() ||
      replica.get_record().is_unverified() || open.epoch() != replica.get_epoch() ||
      replica.get_record().writer_id() != open.former_writer().writer_id() ||
      replica.get_stored().last_sequence < sequence) {
    return;
  }
  context_.replicas.commit_writes(replica, sequence);
  context_.replicas.set_writer(replica, 0);
  context_.replicas.notify_change(replica.get_id());
}

void ClientService::handle_open(ClientId client_id, const pb::ClientMessage& request) {
  const PairId id(request.volume_id());
  remove_watch(client_id, id);
  Replica* replica = find_member(id);
  const Access access = replica ? check_access(*replica, request.open()) : Access::kNotYetKnown;
  if (access == Access::kGranted) weigh_evidence(*replica, request.open());
  if ((access != Access::kGranted && access != Access::kReadOnly) ||
      !can_open(*replica, request.open())) {
    return refuse_request(client_id, request, replica, access);
  }
  SessionMap& sessions = access == Access::kGranted ? sessions_ : read_only_sessions_;
  end_session(sessions, id, pb::Closed::REPLACED, "a later session has opened the volume");
  context_.replicas.prove_cutovers(
      *replica, {context_.replicas.get_node_id(), Epoch(request.open().epoch()),
                 request.open().writer_number(), Sequence(request.open().acknowledged_sequence())});
  settle_former_writer(*replica, request.open());
  // In a pair, every acknowledged write is committed already.
  if (!replica->is_paired()) {
    context_.replicas.commit_writes(*replica, Sequence(request.open().acknowledged_sequence()));
  }
  Connection& connection = *connections_.at(client_id);
  sessions[id] = {client_id, std::make_unique<Session>(context_, *replica, connection,
                                                       request.request_id(), request.open())};
  if (access == Access::kReadOnly) {
    sessions[id].session->set_holder_finder([this, id]() -> Session* {
      const auto holder = sessions_.find(id);
      return holder != sessions_.end() ? holder->second.session.get() : nullptr;
    });
  }
  if (const std::uint64_t wait_ms = request.open().writer_wait_ms(); wait_ms != 0) {
    sessions[id].session->inherit_writer_wait(context_.runtime.get_time() - to_duration(wait_ms));
  }
  pb::ServerMessage reply = make_reply(request);
  reply.set_session_id(request.request_id());
  *reply.mutable_opened()->mutable_config() =
      make_config_for(*replica, request.open().attachment_secret());
  reply.mutable_opened()->mutable_controllers()->Add(context_.controllers.begin(),
                                                     context_.controllers.end());
  connection.send(reply);
  // The peer's reads may have waited for this session.
  if (access == Access::kGranted && read_only_sessions_.contains(id))
    context_.replicas.notify_change(id);
}

void ClientService::refuse_request(ClientId client_id, const pb::ClientMessage& request,
                                   const Replica* replica, Access access) {
  pb::ServerMessage reply = make_reply(request);
  pb::Closed& closed = *reply.mutable_closed();
  if (access == Access::kFenced) {
    closed.set_reason(pb::Closed::FENCED);
    closed.set_message("the attachment has ended, or its secret is wrong");
  } else if (access == Access::kSuperseded) {
    closed.set_reason(pb::Closed::FENCED);
    closed.set_message("another process has opened the same attachment and writes through it");
  } else {
    closed.set_message("this node does not serve the volume now");
  }
  closed.mutable_controllers()->Add(context_.controllers.begin(), context_.controllers.end());
  if (access == Access::kGranted || access == Access::kReadOnly || access == Access::kOutdated) {
    const pb::Open& open = request.has_watch() ? request.watch().open() : request.open();
    *closed.mutable_config() = make_config_for(*replica, open.attachment_secret());
  }
  connections_.at(client_id)->send(reply);
}

void ClientService::handle_watch(ClientId client_id, const pb::ClientMessage& request) {
  const PairId id(request.volume_id());
  remove_watch(client_id, id);
  Watch watch{.client_id = client_id, .request = request};
  if (try_answer_watch(watch)) return;
  Replica& replica = *find_member(id);
  const Access access = check_access(replica, request.watch().open());
  if (access != Access::kGranted && watches_.count(id) >= kMaxWatchCountPerVolume) {
    return refuse_request(client_id, request, &replica, access);
  }
  if (access == Access::kGranted || access == Access::kReadOnly) {
    const pb::Open& open = request.watch().open();
    if (access == Access::kGranted && request.watch().has_waiting_writer()) {
      watch.writer_arrived_at = context_.runtime.get_time() - to_duration(open.writer_wait_ms());
    }
    propose_takeover(watch);
    if (replica.get_link() != nullptr) replica.get_link()->expect_reply();
    context_.replicas.notify_change(id);
  }
  watches_.emplace(id, std::move(watch));
}

void ClientService::propose_takeover(const Watch& watch) {
  const pb::Open& open = watch.request.watch().open();
  const Replica* replica = find_member(PairId(watch.request.volume_id()));
  if (!watch.request.watch().requests_takeover() || replica == nullptr || replica->is_primary() ||
      replica->get_epoch() != open.epoch()) {
    return;
  }
  const Access access = check_access(*replica, open);
  if (access != Access::kGranted && access != Access::kReadOnly) return;
  if (!takeover_timer_.is_pending()) {
    takeover_timer_.start(kTakeoverRetryInterval, [this] { repeat_takeover_proposals(); });
  }
  if (replica->is_sealed()) return;  // Its cutover is about to make it the primary.
  pb::Proposal proposal;
  proposal.set_kind(pb::Proposal::TAKE_OVER);
  proposal.set_volume_id(replica->get_id());
  proposal.set_epoch(replica->get_epoch());
  context_.send_proposal(proposal);
}

void ClientService::repeat_takeover_proposals() {
  for (const auto& [id, watch] : watches_) propose_takeover(watch);
}

bool ClientService::try_answer_watch(const Watch& watch) {
  const pb::Open& open = watch.request.watch().open();
  Replica* replica = find_member(PairId(watch.request.volume_id()));
  const Access access = replica ? check_access(*replica, open) : Access::kNotYetKnown;
  if (replica == nullptr || access == Access::kFenced || access == Access::kSuperseded ||
      access == Access::kOutdated) {
    refuse_request(watch.client_id, watch.request, replica, access);
    return true;
  }
  if (access == Access::kNotYetKnown) return false;
  if (access == Access::kGranted) weigh_evidence(*replica, open);
  // A new primary answers once it can serve, which spares the client a refused Open.
  const bool is_becoming_ready = can_serve(*replica) && !replica->is_epoch_durable();
  if (!can_open(*replica, open) && (replica->get_epoch() <= open.epoch() || is_becoming_ready)) {
    return false;
  }
  pb::ServerMessage reply = make_reply(watch.request);
  *reply.mutable_config_changed()->mutable_config() =
      make_config_for(*replica, open.attachment_secret());
  connections_.at(watch.client_id)->send(reply);
  return true;
}

void ClientService::remove_watch(ClientId client_id, PairId id) {
  for (auto [watch, end] = watches_.equal_range(id); watch != end; ++watch) {
    if (watch->second.client_id != client_id) continue;
    watches_.erase(watch);
    return;
  }
}

ClientService::SessionMap* ClientService::find_session_map(ClientId client_id,
                                                           const pb::ClientMessage& request) {
  for (SessionMap* sessions : {&sessions_, &read_only_sessions_}) {
    const auto found = sessions->find(PairId(request.volume_id()));
    if (found == sessions->end()) continue;
    const bool is_owner = found->second.client_id == client_id &&
                          found->second.session->get_id() == request.session_id();
    if (is_owner || is_bug_injected("accept_delayed_write")) return sessions;
  }
  return nullptr;
}

// The client of an ended session has been told so, or will be by update_replica().
void ClientService::handle_session_message(ClientId client_id, const pb::ClientMessage& request,
                                           Buffer payload) {
  SessionMap* sessions = find_session_map(client_id, request);
  if (sessions == nullptr) return;
  Session* session = sessions->at(PairId(request.volume_id())).session.get();
  Replica* replica = session->find_replica();
  if (replica == nullptr) return;
  Status status;
  if (request.has_io()) {
    status =
        session->submit_request(*replica, request.request_id(), request.io(), std::move(payload));
  } else if (request.has_accepted_writer_number()) {
    status = session->accept_writer_number(*replica, request.accepted_writer_number());
  } else {
    status = session->pass_barrier_check(request.passed_barrier_check_number());
  }
  if (!status.ok())
    end_session(*sessions, replica->get_id(), pb::Closed::INVALID, get_message(status));
}

void ClientService::update_replica(PairId id) {
  WriterTable& writers = context_.replicator.get_writers();
  const Replica* member = find_member(id);
  member != nullptr ? writers.update_replica(*member) : writers.remove_replica(id);
  const bool has_holder = sessions_.contains(id);
  for (SessionMap* sessions : {&sessions_, &read_only_sessions_}) {
    const auto found = sessions->find(id);
    if (found == sessions->end()) continue;
    Session& session = *found->second.session;
    Replica* replica = session.find_replica();
    if (replica != nullptr && can_serve(*replica)) {
      session.update_config(*replica);
      session.advance(*replica);
    } else {
      end_session(*sessions, id, pb::Closed::NOT_SERVING, "this node no longer serves the volume");
    }
  }
  if (Replica* replica = has_holder ? nullptr : find_member(id);
      replica != nullptr && replica->is_primary()) {
    context_.replicator.record_writer(*replica, 0);
  }
  for (auto [watch, end] = watches_.equal_range(id); watch != end;) {
    watch = try_answer_watch(watch->second) ? watches_.erase(watch) : std::next(watch);
  }
}

void ClientService::advance_session(Replica& replica) {
  const auto found = sessions_.find(replica.get_id());
  if (found == sessions_.end()) {
    context_.replicator.record_writer(replica, 0);
  } else if (found->second.session->find_replica() != nullptr) {
    found->second.session->advance(replica);
  }
  if (const auto peer = read_only_sessions_.find(replica.get_id());
      peer != read_only_sessions_.end() && peer->second.session->find_replica() != nullptr) {
    peer->second.session->advance(replica);
  }
}

void ClientService::advance_all_sessions() {
  for (SessionMap* sessions : {&sessions_, &read_only_sessions_}) {
    for (auto& [id, active] : *sessions) {
      if (Replica* replica = active.session->find_replica()) active.session->advance(*replica);
    }
  }
}

void ClientService::end_session(SessionMap& sessions, PairId id, pb::Closed::Reason reason,
                                const std::string& message) {
  const auto node = sessions.extract(id);
  if (!node) return;
  const Session& session = *node.mapped().session;
  pb::ServerMessage notice;
  notice.set_volume_id(id);
  notice.set_session_id(session.get_id());
  pb::Closed& closed = *notice.mutable_closed();
  closed.set_reason(reason);
  closed.set_message(message);
  if (const Replica* replica = find_member(id)) {
    if (find_client_role(replica->get_config(), session.get_secret()) != ClientRole::kNone) {
      *closed.mutable_config() = make_config_for(*replica, session.get_secret());
    } else {
      closed.set_reason(pb::Closed::FENCED);
      closed.set_message("the attachment has ended");
    }
  }
  session.get_connection().send(notice);
}

std::vector<Connection*> ClientService::list_relay_clients(PairId id) const {
  std::vector<Connection*> clients;
  if (const auto found = sessions_.find(id); found != sessions_.end()) {
    clients.push_back(connections_.at(found->second.client_id).get());
  }
  for (auto [watch, end] = watches_.equal_range(id); watch != end; ++watch) {
    if (watch->second.writer_arrived_at) {
      clients.push_back(connections_.at(watch->second.client_id).get());
    }
  }
  return clients;
}

void ClientService::close_connection(ClientId client_id) {
  const auto is_owned = [client_id](const auto& entry) {
    return entry.second.client_id == client_id;
  };
  std::erase_if(sessions_, is_owned);
  std::erase_if(read_only_sessions_, is_owned);
  std::erase_if(watches_, is_owned);
  snapshot_readers_.erase(client_id);
  connections_.erase(client_id);
}

void ClientService::close_connections() {
  sessions_.clear();
  read_only_sessions_.clear();
  watches_.clear();
  snapshot_readers_.clear();
  connections_.clear();
}

std::optional<Time> ClientService::get_writer_arrival(const Replica& replica) const {
  if (const auto found = sessions_.find(replica.get_id()); found != sessions_.end()) {
    if (const auto arrival = found->second.session->get_writer_arrival(replica)) return arrival;
  }
  for (auto [watch, end] = watches_.equal_range(replica.get_id()); watch != end; ++watch) {
    if (watch->second.writer_arrived_at) return watch->second.writer_arrived_at;
  }
  return std::nullopt;
}

}  // namespace bulkhead

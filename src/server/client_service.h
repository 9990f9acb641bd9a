#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>

#include "protocol/membership.pb.h"
#include "server/session.h"
#include "server/snapshot_reader.h"

namespace bulkhead {

// Serves data.proto: authorizes clients, and opens and ends their sessions and watches.
class ClientService {
 public:
  ClientService(SessionContext context, std::function<void(const pb::Proposal&)> send_proposal)
      : context_(std::move(context)) {
    context_.send_proposal = std::move(send_proposal);
  }

  void add_connection(std::unique_ptr<Connection> connection);
  void update_replica(PairId id);
  // Call when a replica's committed sequence or confirmation has advanced.
  void advance_session(Replica& replica);
  // Call when the lease is regained.
  void advance_all_sessions();
  void close_connections();
  // The clients that support relaying and have a session, or a watch with a waiting write.
  [[nodiscard]] std::vector<Connection*> list_relay_clients(PairId id) const;

  // Whether `open` has the number and the secret of the current attachment.
  static bool has_access(const Replica& replica, const pb::Open& open) {
    return compare_credentials(replica, open) == Access::kGranted;
  }

  // Since when the client has waited for the volume to have two replicas, if it does.
  [[nodiscard]] std::optional<Time> get_writer_arrival(const Replica& replica) const;
  [[nodiscard]] const RequestStatistics& get_read_statistics() const { return context_.reads; }
  [[nodiscard]] const RequestStatistics& get_write_statistics() const { return context_.writes; }

 private:
  using ClientId = std::uint64_t;

  struct ActiveSession {
    ClientId client_id = 0;
    std::unique_ptr<Session> session;
  };
  struct Watch {
    ClientId client_id = 0;
    pb::ClientMessage request;
    std::optional<Time> writer_arrived_at;
  };
  using SessionMap = std::map<PairId, ActiveSession>;
  // The last two occur in a live migration. An outdated client has missed a change of the writer.
  enum class Access { kGranted, kNotYetKnown, kFenced, kSuperseded, kReadOnly, kOutdated };

  static Access compare_credentials(const Replica& replica, const pb::Open& open);
  [[nodiscard]] Access check_access(const Replica& replica, const pb::Open& open) const;
  [[nodiscard]] bool can_serve(const Replica& replica) const;
  [[nodiscard]] bool can_open(const Replica& replica, const pb::Open& open) const;
  Replica* find_member(PairId id);
  // Uses what a client with access knows of the acknowledged writes.
  void weigh_evidence(Replica& replica, const pb::Open& open);

  void settle_former_writer(Replica& replica, const pb::Open& open);
  void record_last_writer(Replica& replica, const pb::Open& open);
  void handle_frame(ClientId client_id, Frame frame);
  void handle_open(ClientId client_id, const pb::ClientMessage& request);
  void answer_pairing_check(Connection& connection, const pb::ClientMessage& request);
  void handle_watch(ClientId client_id, const pb::ClientMessage& request);
  void propose_takeover(const Watch& watch);
  void repeat_takeover_proposals();
  void handle_session_message(ClientId client_id, const pb::ClientMessage& request, Buffer payload);
  SessionMap* find_session_map(ClientId client_id, const pb::ClientMessage& request);
  // Returns whether the watch was answered.
  bool try_answer_watch(const Watch& watch);
  void remove_watch(ClientId client_id, PairId id);
  void end_session(SessionMap& sessions, PairId id, pb::Closed::Reason reason,
                   const std::string& message);
  void refuse_request(ClientId client_id, const pb::ClientMessage& request, const Replica* replica,
                      Access access);
  void close_connection(ClientId client_id);

  SessionContext context_;
  ClientId last_client_id_ = 0;
  absl::btree_map<ClientId, std::unique_ptr<Connection>> connections_;
  SessionMap sessions_;
  SessionMap read_only_sessions_;
  std::multimap<PairId, Watch> watches_;
  std::map<ClientId, SnapshotReader> snapshot_readers_;
  Timer takeover_timer_{context_.runtime};
};

}  // namespace bulkhead

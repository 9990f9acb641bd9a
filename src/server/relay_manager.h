#pragma once

#include <map>
#include <memory>
#include <vector>

#include "replication/pair_manager.h"
#include "server/client_service.h"
#include "server/rejoin_allowance.h"
#include "server/relay_pacer.h"
#include "server/write_gate.h"
#include "transport/relay_link.h"
#include "transport/relay_port.h"

namespace bulkhead {

// Decides when a pair replicates through its client (docs/internals/relay.md). The primary asks for
// relays and chooses the channel. The mirror uses the channel of the last sync request that it
// accepted.
class RelayManager {
 public:
  struct Context {
    Runtime& runtime;
    const Store& store;
    ReplicaTable& replicas;
    PairManager& pairs;
    ClientService& clients;
    RejoinAllowance& allowance;
    WriteGate& write_gate;
    std::string address;          // Of this node.
    CipherFactory create_cipher;  // Without one, the node never relays.
  };
  struct Handlers {
    absl::AnyInvocable<void(const std::shared_ptr<PeerChannel>&, const pb::PeerMessage&, Buffer)>
        on_message;
    Callback request_report;
    absl::AnyInvocable<void(bool)> save_stopped;  // In the store's NodeState.
  };

  RelayManager(Context context, Handlers handlers);
  ~RelayManager();

  // Takes a client's connection to the recovery port.
  void add_connection(std::unique_ptr<Connection> connection) {
    port_.add_connection(std::move(connection));
  }
  void close_connections() { port_.close_connections(); }
  void update_replica(PairId id);
  void apply_grants(const pb::Grants& grants);
  void fill_report(pb::NodeReport& report) const;

  // Whether a client of the pair could relay, if it reaches both members.
  [[nodiscard]] bool is_relay_possible(PairId id) const;
  [[nodiscard]] std::uint64_t get_relayed_bytes() const { return pacer_.get_relayed_bytes(); }

 private:
  struct Stream {
    std::shared_ptr<RelayLink> link;
    std::uint64_t attachment_number = 0;
  };
  // Exists while a pair has a stream, or its primary needs one.
  struct Entry {
    std::vector<Stream> streams;
    Time next_request_at = Time::min();
    bool is_setup_charged = false;  // Of the next stream.
    // The steps of the return to the direct link.
    std::optional<Time> direct_up_since;
    std::optional<Time> probed_at;
    std::optional<Time> draining_since;
    CallbackScope scope;
  };

  [[nodiscard]] bool is_enabled() const;
  [[nodiscard]] bool needs_relay(const Replica& replica) const;
  [[nodiscard]] std::uint64_t get_needed_rate() const;
  std::optional<std::string> authorize_stream(PairId id, const pb::Relay& request);
  void add_stream(PairId id, const pb::Relay& request, std::unique_ptr<RelayStream> stream);
  Entry& acquire_entry(PairId id);
  void check_entries();
  void choose_channel(Replica& replica, Entry& entry);
  // Returns whether the pair may leave its working relay now.
  bool advance_return(Replica& replica, Entry& entry);
  void request_relay(const Replica& replica, Entry& entry);
  void send_request(PairId id, Entry& entry);

  Context context_;
  Handlers handlers_;
  bool is_stopped_ = false;  // By a budget of 0.
  std::uint64_t last_link_id_ = PeerChannel::kDirectId;
  RelayPacer pacer_;
  RelayPort port_;
  std::map<PairId, Entry> entries_;
  Timer check_timer_;
  Timer drain_timer_;
};

}  // namespace bulkhead

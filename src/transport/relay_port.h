#pragma once

#include <map>
#include <memory>
#include <optional>

#include "transport/relay_stream.h"

namespace bulkhead {

// The clients' connections to a node's recovery port. Each carries at most one stream of a pair.
// The streams must not outlive the port. Pongs and closes are paid for with the request for a
// relay: if they were charged here, any agent could put the node's rejoins into debt.
class RelayPort {
 public:
  struct Handlers {
    // Returns the address of the accepting member (see StreamCipher), or nothing to refuse.
    absl::AnyInvocable<std::optional<std::string>(PairId, const pb::Relay&)> authorize_stream;
    absl::AnyInvocable<void(PairId, const pb::Relay&, std::unique_ptr<RelayStream>)> on_stream;
  };

  RelayPort(Runtime& runtime, RelayScheduler& scheduler, CipherFactory create_cipher,
            Handlers handlers)
      : runtime_(runtime),
        scheduler_(scheduler),
        create_cipher_(std::move(create_cipher)),
        handlers_(std::move(handlers)) {}

  void add_connection(std::unique_ptr<Connection> connection);
  void close_connections();
  // The bytes that only the scheduler holds back.
  [[nodiscard]] std::uint64_t sum_backlog() const;

 private:
  using ClientId = std::uint64_t;
  using StreamKey = std::pair<ClientId, PairId>;

  struct Entry {
    std::uint64_t stream_id = 0;
    RelayStream* stream = nullptr;
  };

  void handle_frame(ClientId client_id, Frame frame);
  void open_stream(StreamKey key, std::uint64_t stream_id, const pb::Relay& request);
  void send_message(StreamKey key, std::uint64_t stream_id, pb::Relay relay, Buffer payload);
  void send_close(StreamKey key, std::uint64_t stream_id);
  void end_stream(StreamKey key, std::uint64_t stream_id, bool has_abandoned_pieces);
  void close_connection(ClientId client_id);

  Runtime& runtime_;
  RelayScheduler& scheduler_;
  CipherFactory create_cipher_;
  Handlers handlers_;
  ClientId last_client_id_ = 0;
  std::map<ClientId, std::unique_ptr<Connection>> connections_;
  std::map<StreamKey, Entry> streams_;
  // By client and stream id. Each resets the connection, unless the client answers the close.
  std::map<std::pair<ClientId, std::uint64_t>, Timer> close_timers_;
};

}  // namespace bulkhead

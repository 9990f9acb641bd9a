#pragma once

#include <limits>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "client/block_client.h"
#include "nbd/server_connection.h"

namespace bulkhead::nbd {

// Serves one volume to its NBD connections. It bounds their memory, and keeps the writes of a
// client that has gone from applying after another client's later request.
class VolumeServer {
 public:
  using SuspendCallback = absl::AnyInvocable<void(pb::SavedExport, std::vector<FileDescriptor>)>;

  VolumeServer(Runtime& runtime, MemoryPool& pool, std::unique_ptr<ResumableVolume> volume,
               std::vector<std::string> export_names);

  void add_connection(std::unique_ptr<Stream> stream);
  [[nodiscard]] std::uint64_t get_added_count() const { return added_count_; }
  // Call when the volume's size is current. Begins the handshake of the first `count` connections
  // that were ever added.
  void start_connections(std::uint64_t count = std::numeric_limits<std::uint64_t>::max());
  // Takes no more requests. `on_drained` runs once the connections have closed and the volume is
  // settled, and must not destroy the server.
  void drain(Callback on_drained);

  // Adds the data that suspend() would add now, so that it can be stored while requests are served.
  void collect_payloads(PayloadWriter& payloads) const;
  // Ends the server's work without closing a connection, also while requests wait. `on_suspended`
  // receives the socket of each saved connection, and must not destroy the server.
  void suspend(PayloadWriter& payloads, SuspendCallback on_suspended);
  // Continues that work in a new server, with a stream for each of those sockets.
  void resume(const pb::SavedExport& saved, const PayloadReader& payloads,
              std::vector<std::unique_ptr<Stream>> streams);

  // Call before another host reads. The writes of the clients that have exited are then either
  // behind the volume's barrier, or will be dropped.
  void detect_exited_writers();
  // The connections whose client has neither exited nor asked to disconnect.
  std::size_t count_clients();
  [[nodiscard]] ResumableVolume& get_volume() const { return *volume_; }
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }

 private:
  friend class ServerConnection;

  struct Suspension {
    PayloadWriter* payloads = nullptr;
    pb::SavedExport state;
    std::vector<FileDescriptor> sockets;
    std::size_t unreleased_count = 0;
    SuspendCallback on_suspended;
  };

  void suspend_volume();
  void release_connections();
  void finish_suspension();
  // Called just before `sender` passes a request to the volume. It may close any connection.
  void order_request(ServerConnection& sender, const Request& request);
  // A connection that is not reading gets no event when its client goes.
  void schedule_peer_check();
  void schedule_cleanup();

  // The requests that volume_ holds have reservations, also after their connection has closed.
  // Writes have their own account, so that stalled ones leave room for reads.
  MemoryAccount read_memory_;
  MemoryAccount write_memory_;
  std::unique_ptr<ResumableVolume> volume_;
  std::vector<std::string> export_names_;
  std::list<ServerConnection> connections_;
  std::uint64_t added_count_ = 0;
  // A resumed connection may have a larger size than the volume knows, so a request beyond it
  // waits.
  bool is_size_doubtful_ = false;
  // The connection whose client is known to have outlived the others' latest request, or null.
  const ServerConnection* verified_sender_ = nullptr;
  Timer peer_check_timer_;
  Timer cleanup_timer_;
  Callback on_drained_;
  Suspension suspension_;
  Timer suspension_timer_;
};

}  // namespace bulkhead::nbd

#pragma once

#include <limits>
#include <list>
#include <memory>

#include "client/block_client.h"
#include "front_end/connection.h"
#include "front_end/front_end.h"
#include "front_end/request_memory.h"

namespace bulkhead {

// Serves one volume to the connections of any front end. It bounds their memory, keeps the writes
// of a client that has gone from applying after another client's later request, and passes the
// volume and the connections to the next agent process.
class VolumeServer {
 public:
  using SuspendCallback = absl::AnyInvocable<void(SuspendedExport)>;

  VolumeServer(Runtime& runtime, MemoryPool& pool, std::unique_ptr<ResumableVolume> volume);

  template <typename Protocol, typename... Arguments>
  Protocol& add_connection(Arguments&&... arguments) {
    auto connection = std::make_unique<Protocol>(*this, std::forward<Arguments>(arguments)...);
    Protocol& added = *connection;
    connections_.push_back(std::move(connection));
    ++added_count_;
    return added;
  }
  // Starts the connections that exist now, once the volume has refreshed its config.
  void start_connections_after_refresh();
  // Starts the first `count` connections that were ever added.
  void start_connections(std::uint64_t count = std::numeric_limits<std::uint64_t>::max());
  // Call when the volume has a new config.
  void detect_resize();
  // Takes no more requests. `on_drained` runs once the connections have closed and the volume is
  // settled, and must not destroy the server.
  void drain(Callback on_drained);

  // Adds the data that suspend() would add now, so that it can be stored while requests are served.
  void collect_payloads(PayloadWriter& payloads) const;
  // Ends the server's work without closing a connection, also while requests wait. `on_suspended`
  // receives `suspended` with the volume and the connections, and must not destroy the server.
  void suspend(SuspendedExport suspended, PayloadWriter& payloads, SuspendCallback on_suspended);
  // Continues that work in a new server.
  void resume(SuspendedExport suspended, FrontEnd& front_end);

  // Call before another host reads. The writes of the clients that have exited are then either
  // behind the volume's barrier, or will be dropped.
  void detect_exited_writers();
  // The connections whose client has neither exited nor asked to disconnect.
  std::size_t count_clients();

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] ResumableVolume& get_volume() const { return *volume_; }
  // Writes have their own account, so that stalled ones leave room for reads.
  MemoryAccount& get_account(bool is_write) { return is_write ? write_memory_ : read_memory_; }
  [[nodiscard]] std::uint64_t get_added_count() const { return added_count_; }
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }

 private:
  friend class FrontEndConnection;

  struct Suspension {
    PayloadWriter* payloads = nullptr;
    SuspendedExport result;
    std::size_t unsaved_count = 0;
    SuspendCallback on_suspended;
  };

  void suspend_volume();
  void save_connections();
  void count_saved_part();
  void order_request(FrontEndConnection& sender, ByteRange range, bool is_write);
  void schedule_cleanup();

  Runtime& runtime_;
  // The requests that volume_ holds have reservations, also after their connection has closed.
  MemoryAccount read_memory_;
  MemoryAccount write_memory_;
  std::unique_ptr<ResumableVolume> volume_;
  std::list<std::unique_ptr<FrontEndConnection>> connections_;
  std::uint64_t added_count_ = 0;
  std::uint64_t reported_size_;
  bool is_refreshing_ = false;
  // The connection whose client is known to have outlived the others' latest request, or null.
  const FrontEndConnection* verified_sender_ = nullptr;
  Timer cleanup_timer_;
  Callback on_drained_;
  Suspension suspension_;
  Timer suspension_timer_;
};

}  // namespace bulkhead

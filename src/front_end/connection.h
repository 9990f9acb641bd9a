#pragma once

#include <vector>

#include "client/block_client.h"
#include "common/callback_scope.h"
#include "common/file_descriptor.h"
#include "protocol/payload_file.h"

namespace bulkhead {

class VolumeServer;

// One client of a VolumeServer. A protocol implements the virtual functions, and passes its
// requests through the protected ones, which settle the writes of a client that has gone.
class FrontEndConnection {
 public:
  using SaveCallback = absl::AnyInvocable<void(pb::SavedConnection, std::vector<FileDescriptor>)>;

  explicit FrontEndConnection(VolumeServer& server);
  FrontEndConnection(const FrontEndConnection&) = delete;
  FrontEndConnection& operator=(const FrontEndConnection&) = delete;
  virtual ~FrontEndConnection() = default;

  // The volume's size now includes every resize that had succeeded before the connection was
  // added. It may be called repeatedly.
  virtual void start() = 0;
  virtual void handle_resize() {}
  // Takes no more requests, and closes after answering those that it has.
  virtual void drain() = 0;
  // False once the client has exited or asked to disconnect.
  [[nodiscard]] virtual bool has_client() const = 0;

  // For an upgrade: pause, suspend the volume, which cancels the requests, and then save.
  virtual void pause_for_suspension() = 0;
  // The connection counts as closed from this call on, and does nothing after it.
  virtual void save_state(PayloadWriter& payloads, SaveCallback on_saved) = 0;
  // Runs before the pause, while requests are served. It adds the data that save_state() would add
  // now, and may schedule cleanup tasks, for which the upgrade waits.
  virtual void prepare_suspension(PayloadWriter& /*payloads*/) const {}
  // Runs once every connection is restored. A request may detect another client's exit, which
  // withdraws the saved writes, and only a restored connection submits its writes again.
  virtual void resume_requests() = 0;

  // Drops the callbacks of the pending requests, and puts the writes behind the volume's barrier.
  // The server destroys the connection from the event loop.
  void close();
  void close_if_peer_closed();

  [[nodiscard]] std::uint64_t get_index() const { return index_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool has_pending_write() const { return pending_write_count_ > 0; }

 protected:
  // Asks the kernel, so it knows before the event loop does.
  [[nodiscard]] virtual bool has_peer_closed() const = 0;
  // Stops all work, for close().
  virtual void handle_close() = 0;

  [[nodiscard]] std::size_t get_pending_write_count() const { return pending_write_count_; }

  // Call just before passing a request to the volume. It may close any connection, and returns
  // whether this one is still open.
  [[nodiscard]] bool order_request(ByteRange range, bool is_write);

  // Empty `data` means zeros. `on_done` receives the status, and whether a suspension has
  // cancelled the write while it was repeatable. Like a callback that `scope_` wraps, it exists as
  // long as the volume holds the request, so it keeps the request's reservation.
  template <typename Function>
  void submit_write(ByteRange range, const Buffer& data, Function on_done) {
    auto on_written = track_write(range, data, /*is_repeatable=*/true, std::move(on_done));
    if (data.empty()) return volume_.write_zeros(range, std::move(on_written));
    volume_.write(range.offset, data, std::move(on_written));
  }

  // For a client that does not resend its writes after an upgrade: waits for one that the resumed
  // volume has. It is not submitted again, because a part of it may have completed and been
  // overwritten since, unless the previous process saved it with `data` as repeatable.
  template <typename Function>
  void restore_write(ByteRange range, const Buffer& data, bool is_repeatable, Function on_done) {
    volume_.wait_for_writes(range, track_write(range, data, is_repeatable, std::move(on_done)));
  }

  VolumeServer& server_;
  ResumableVolume& volume_;
  CallbackScope scope_;  // close() cancels it.

 private:
  friend class VolumeServer;

  // In a live migration, another client's exit withdraws the writes that wait for the handover.
  template <typename Function>
  AttachedVolume::WriteCallback track_write(ByteRange range, const Buffer& data, bool is_repeatable,
                                            Function on_done) {
    ++pending_write_count_;
    return scope_.wrap([this, range, data, is_repeatable,
                        on_done = std::move(on_done)](const Status& status) mutable {
      --pending_write_count_;
      if (is_repeatable && is_repeatable_write_error(status) && !volume_.is_suspended()) {
        return submit_write(range, data, std::move(on_done));
      }
      on_done(status, is_repeatable && is_repeatable_after_resume(status));
    });
  }

  const std::uint64_t index_;  // Among all that the server has had.
  std::size_t pending_write_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace bulkhead

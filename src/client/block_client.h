#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/check.h"
#include "common/status.h"
#include "common/types.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/volume.pb.h"

namespace bulkhead {
namespace pb {
class SavedVolume;
}
class PayloadReader;
class PayloadWriter;
class SealingKey;

// The result of an attach call: all that a client needs to reach the volume.
struct VolumeAttachment {
  std::string zone;
  // Asked only when no member of `config` knows where the volume is.
  std::vector<std::string> controllers;
  // Includes the attachment number and secret.
  pb::VolumeConfig config;
  // For a volume with `config.layout`. The controller is asked for any segment that is missing.
  std::vector<pb::VolumeConfig> segments{};
  // If it is not 0, `config` has the size and the secret of this snapshot, which is opened instead.
  std::uint64_t snapshot_id = 0;
  // An encrypted volume needs one of these two. Its data key, sealed to the client's SealingKey:
  std::string sealed_key{};
  // The caller moves whole blocks of ciphertext, as a backup does.
  bool is_ciphertext = false;
};

struct BlockStatus {
  // Of the first `described_length` bytes (at least one), all but `data_ranges` read as zeros.
  std::uint64_t described_length = 0;
  // Sorted and disjoint. Offsets are from the start of the volume.
  std::vector<ByteRange> data_ranges;
  std::vector<ByteRange> zero_ranges;  // Only from list_changes().
};

// I/O at any byte offset and length. A completed write is durable on two replicas, so there is no
// flush. Each 4 KiB block of a request is atomic; the request as a whole is not. Overlapping writes
// apply in the order of the calls.
//
// Requests wait through any failure, without a timeout. The only errors are:
//   OUT_OF_RANGE       the request ends past get_size()
//   DATA_LOSS          a block is unreadable on both replicas
//   PERMISSION_DENIED  the attachment has ended or the volume was deleted; final
//   ABORTED            a live migration's handover overtook the write, which may have applied
//
// Callbacks run from the event loop, never from inside a call. They may start requests, but must
// not destroy the volume. Destroying it drops the pending callbacks. Each of their writes either
// applies before the volume's next user reads or writes its blocks, or never does.
class AttachedVolume {
 public:
  using ReadCallback = absl::AnyInvocable<void(Result<Buffer>)>;
  using WriteCallback = absl::AnyInvocable<void(const Status&)>;
  using BlockStatusCallback = absl::AnyInvocable<void(Result<BlockStatus>)>;

  virtual ~AttachedVolume() = default;

  virtual void read(ByteRange range, ReadCallback on_done) = 0;
  virtual void write(std::uint64_t offset, Buffer data, WriteCallback on_done) = 0;
  // Also serves as trim: whole blocks are deallocated.
  virtual void write_zeros(ByteRange range, WriteCallback on_done) = 0;
  // `range` must not be empty.
  virtual void get_block_status(ByteRange range, BlockStatusCallback on_done) = 0;
  // Like get_block_status(), but the rest of the described bytes equals another snapshot of the
  // volume. Only for a snapshot, and a `range` within the size of both. It may also fail with
  // UNAVAILABLE, as it does once the base is deleted.
  virtual void list_changes(std::uint64_t /*base_snapshot_id*/, ByteRange /*range*/,
                            BlockStatusCallback /*on_done*/) {
    BULKHEAD_CHECK(false, "list_changes() requires a snapshot");
  }

  // The barrier for a caller that stops waiting for its writes. A later read or write of their
  // blocks completes only after them. `on_settled` runs once they have completed and the servers
  // know it, which spares the volume's next user from waiting for a second replica.
  virtual void settle_requests(Callback on_settled) = 0;

  [[nodiscard]] virtual bool overlaps_pending_write(ByteRange range) const = 0;
  // The latest size seen. An idle volume learns of a resize with its next request.
  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
  [[nodiscard]] virtual bool is_read_only() const { return false; }
};

// Whether a write has failed only because another caller's settle_requests() has withdrawn it while
// it waited for a live migration's handover. No part of it was sent, so it may be submitted again,
// unless ResumableVolume::is_suspended().
bool is_repeatable_write_error(const Status& status);
// Whether suspend() has cancelled a write that may get such an error after resume(). Otherwise a
// part of it may have applied, and the successor must not submit it again.
bool is_repeatable_after_resume(const Status& status);

// A volume that another process can continue as the same writer, also while writes wait.
class ResumableVolume : public AttachedVolume {
 public:
  // Adds the data of the unfinished writes, so that it can be stored before suspend().
  virtual void collect_payloads(PayloadWriter& payloads) const = 0;
  // Ends the use of the volume. Its pending requests complete with CANCELLED, and then `on_saved`
  // receives the unfinished writes. Destroy the BlockClient before another one resumes the volume.
  virtual void suspend(PayloadWriter& payloads,
                       absl::AnyInvocable<void(pb::SavedVolume)> on_saved) = 0;
  // Whether suspend() has saved the writes. Until then, a write that fails with a repeatable error
  // may be submitted again, and is saved with the others.
  [[nodiscard]] virtual bool is_suspended() const { return false; }
  // Continues the saved writes. It must be the first call.
  virtual void resume(const pb::SavedVolume& saved, const PayloadReader& payloads) = 0;
  // After resume(): the previous process has accepted a request that ends at `size`, which the
  // stored config may be below.
  virtual void raise_size(std::uint64_t size) = 0;
  // Completes after the unfinished writes that overlap `range`, with their first error. Fails with
  // ABORTED if there is none, because only an acknowledgement shows that a write is saved.
  virtual void wait_for_writes(ByteRange range, WriteCallback on_done) = 0;
  // Completes once get_size() and `on_config_changed` reflect every resize and every change of the
  // attachment that had succeeded before this call. Fails only if the attachment has ended.
  virtual void refresh_config(WriteCallback on_done) = 0;
  // An idle volume that has lost its session does not hear of a detach. Call this every few seconds
  // to restore the session. Otherwise it sends at most a ping, or a snapshot's query to the
  // controller.
  virtual void restore_idle_session() = 0;
  // `config` is the reply to a repeated attach call. After a live migration's hand-back, call this
  // before the next write: a volume that has missed the handover would fail that write. So would
  // its successor after a restart, so first store what this call passes to `on_config_changed`.
  virtual void refresh_attachment(const pb::VolumeConfig& config) = 0;
};

// Each is optional.
struct VolumeHandlers {
  // A later config of this attachment, or of one of its segments. A caller that keeps it with
  // store_config() restarts without the controller.
  absl::AnyInvocable<void(const pb::VolumeConfig&)> on_config_changed;
  // The zone's controllers have new addresses. A caller should store these too.
  absl::AnyInvocable<void(const std::vector<std::string>&)> on_controllers_changed;
  // The attachment has ended. Runs once, after the pending requests have failed.
  absl::AnyInvocable<void(const Status&)> on_ended;
  // In a live migration, the other host is about to read, or the write access is about to move. A
  // caller that learns late that nobody waits for a write must find out now, and call
  // settle_requests() from here.
  Callback on_barrier_check{};
};

// The volumes whose oldest request has stayed unanswered for at least 0.2 s.
struct StallSummary {
  std::size_t volume_count = 0;
  Duration longest_stall{};  // Too short by up to 0.8 s.
};

struct ClientContext;
class GroupCutTable;
class HostLinkWindow;

// The volumes of one thread, which share one connection per node. It must outlive them.
class BlockClient {
 public:
  // Clients with the same `lock_id` must never have one attachment open at the same time, for
  // example because each holds an exclusive lock. Such a client takes over from its predecessor
  // without a controller. 0 selects a random value. Only a simulated process has `group_cuts`: all
  // clients of a real one share one table, and cut a group snapshot together.
  BlockClient(Runtime& runtime, Network& network, std::uint64_t lock_id = 0,
              GroupCutTable* group_cuts = nullptr);
  ~BlockClient();

  // For the `sealed_key` of the volumes that are opened from now on.
  void set_sealing_key(const SealingKey& key);

  // Clients with one `window` divide a saturated link of their host evenly among all their volumes.
  // Call it before the first open_volume().
  void set_host_link_window(std::shared_ptr<HostLinkWindow> window);

  // Sends nothing before the first request. An attachment must be open in only one place at a
  // time, because a partial block is written by read-modify-write. If an encrypted volume's key is
  // missing or wrong, its attachment counts as ended; unseal_data_key() tells that in advance.
  std::unique_ptr<ResumableVolume> open_volume(VolumeAttachment attachment,
                                               VolumeHandlers handlers = {});

  // Makes the open volumes of `zone` try `addresses` before the controller addresses they know.
  void add_controllers(const std::string& zone, const std::vector<std::string>& addresses);

  // Visits each open volume.
  [[nodiscard]] StallSummary summarize_stalls() const;

 private:
  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<SealingKey> sealing_key_;
};

}  // namespace bulkhead

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <list>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/injected_bug.h"
#include "common/status.h"
#include "common/types.h"
#include "encryption/block_cipher.h"
#include "protocol/data.pb.h"
#include "protocol/payload_file.h"

namespace bulkhead {

// Orders one volume's operations and keeps them until they are answered. At most one write to a
// block is in flight, so a resend is idempotent and a read-modify-write is atomic. It does no I/O.
class IoQueue {
 public:
  // `reply` and `data` are meaningful only if `status` is OK. It may push further operations.
  using Completion =
      absl::AnyInvocable<void(const Status& status, const pb::IoReply& reply, const Buffer& data)>;

  struct Request {
    pb::IoRequest::Kind kind = pb::IoRequest::READ;
    ByteRange range;
    Buffer payload;
    bool is_base_read = false;
    std::uint64_t snapshot_id = 0;
    std::uint64_t snapshot_client_id = 0;
    bool is_probe = false;
    std::uint64_t claim_unix_nanoseconds = 0;
    Duration throttled_wait{};
    std::uint64_t pairing_id = 0;
  };

  // Operations hold plaintext. Only the payloads of requests and replies pass through `cipher`.
  void set_cipher(BlockCipher cipher) { cipher_ = std::move(cipher); }

  // Ranges are whole blocks, and at most kMaxIoSize for reads and writes.
  void push_read(ByteRange range, Completion completion);
  void push_block_status(ByteRange range, Completion completion);
  // A block status that the client needs for itself.
  void push_probe(Completion completion);
  void push_write_zeros(ByteRange range, Completion completion);
  // It changes no block, so it is ordered and counted like a read.
  void push_snapshot_marker(Completion completion);
  // Likewise. It makes the client the pair's writer, as a write would.
  void push_claim(Completion completion);
  // `data` is either whole blocks or a part of one block.
  void push_write(std::uint64_t offset, Buffer data, Completion completion);

  // `on_passed` runs once the writes pushed so far have completed. Until then, a later read that
  // overlaps an unfinished write is not sent. Requires has_write().
  void push_barrier(Callback on_passed);

  // Returns the next request that fits its window, which is then in flight as `request_id`. The
  // windows take turns, so that under an I/O limit no kind of request starves another.
  std::optional<Request> start_next(std::uint64_t request_id, bool may_write = true);
  // Whether start_next() would return a request.
  [[nodiscard]] bool can_start_next(bool may_write) const;
  // Of that request, before it is merged with later writes. 0 if there is none.
  [[nodiscard]] std::uint64_t get_next_payload_size(bool may_write) const;
  // Ignores a `request_id` that is not in flight. Returns false, and leaves the request in flight,
  // if the reply does not match it.
  [[nodiscard]] bool handle_reply(std::uint64_t request_id, const pb::IoReply& reply,
                                  const Buffer& payload);
  // These ignore a `request_id` that is not in flight. See ServerMessage.write_suspended.
  void suspend_write(std::uint64_t request_id);
  void requeue_request(std::uint64_t request_id);
  // The requests in flight will get no reply: queues them again, ahead of the others.
  void requeue_in_flight();
  void fail_all(const Status& status);
  // Removes the unfinished writes, none of which may be in flight. It runs no completion.
  void withdraw_writes();
  void fail_withdrawn_writes(bool is_repeatable = false);

  // Pass the unfinished writes, without their completions, to an empty queue in another process.
  void save_writes(pb::SavedSession& saved, PayloadWriter& payloads);
  void restore_writes(const pb::SavedSession& saved, const PayloadReader& payloads);
  // Adds the payloads that save_writes() would add now.
  void collect_payloads(PayloadWriter& payloads) const;
  // Gives a further completion to the last unfinished write of each block in `range`.
  void add_write_completions(ByteRange range, absl::FunctionRef<Completion()> make_completion);

  [[nodiscard]] bool is_empty() const { return operation_count_ == 0; }
  [[nodiscard]] std::ptrdiff_t get_in_flight_count() const { return std::ssize(in_flight_); }
  [[nodiscard]] std::uint64_t get_in_flight_payload_size() const;
  [[nodiscard]] bool is_in_flight(std::uint64_t request_id) const {
    return in_flight_by_id_.contains(request_id);
  }
  [[nodiscard]] std::size_t get_unsent_count() const {
    return operation_count_ - in_flight_.size();
  }
  [[nodiscard]] bool has_write() const { return !latest_writes_.empty(); }
  [[nodiscard]] bool has_barrier() const { return barriers_.size() > 1; }
  [[nodiscard]] bool overlaps_write(ByteRange range) const;
  // Whether a server may hold a write that it has not acknowledged.
  [[nodiscard]] bool has_sent_write() const { return sent_write_count_ > 0; }
  [[nodiscard]] std::uint64_t get_answered_write_count() const { return answered_write_count_; }
  // 0 if no request is in flight.
  [[nodiscard]] std::uint64_t get_oldest_request_id() const {
    return in_flight_.empty() ? 0 : in_flight_.front().request_id;
  }
  [[nodiscard]] std::uint64_t get_newest_request_id() const {
    return in_flight_.empty() ? 0 : in_flight_.back().request_id;
  }

 private:
  // A lone primary holds writes, and reads that overlap them. Separate windows leave room for the
  // reads that it can answer.
  enum WindowIndex { kWrites, kReads, kOverlappingReads, kWindowCount };

  struct Barrier;
  struct Operation;
  using OperationList = std::list<Operation>;
  using Handle = OperationList::iterator;

  struct Patch {
    std::size_t offset = 0;  // Within the block.
    Buffer data;
  };

  struct Operation {
    pb::IoRequest::Kind kind = pb::IoRequest::READ;
    ByteRange range;
    WindowIndex window_index = kReads;
    // A write's content is `data` overlaid with `patches`. Empty `data` has yet to be read.
    Buffer data;
    std::vector<Patch> patches;
    bool is_claim = false;
    bool is_probe = false;
    bool has_base_data = false;  // `data` was read in the current session.
    // Once the content has been sent it must not change, because it may have been applied.
    bool is_content_sent = false;
    std::uint64_t request_id = 0;  // 0 unless in flight.
    bool is_suspended = false;     // In flight, but outside its window.
    std::size_t blocker_count = 0;
    Barrier* next_barrier = nullptr;  // Of a write.
    std::vector<Handle> dependents;
    absl::InlinedVector<Completion, 1> completions;

    [[nodiscard]] bool needs_base_read() const {
      return kind == pb::IoRequest::WRITE && data.empty();
    }
    [[nodiscard]] bool can_merge() const {
      return kind == pb::IoRequest::WRITE && !data.empty() && patches.empty() && !is_content_sent;
    }
    [[nodiscard]] std::uint64_t get_payload_size() const;
    void apply_patches();
  };

  struct Window {
    std::size_t max_request_count = 0;
    std::uint64_t max_payload_size = 0;
    std::size_t request_count = 0;
    std::uint64_t payload_size = 0;
    OperationList ready;
  };

  struct Barrier {
    std::size_t write_count =
        0;                // The unfinished writes between the previous barrier and this one.
    OperationList reads;  // They wait for this barrier.
    Callback on_passed;
  };

  struct Interval {
    std::uint64_t end = 0;
    Handle write;
  };
  using IntervalMap = absl::btree_map<std::uint64_t, Interval>;

  Handle add_operation(pb::IoRequest::Kind kind, ByteRange range, WindowIndex window_index);
  Handle push_query(pb::IoRequest::Kind kind, ByteRange range, Completion completion);
  Handle push_contentless_query(Completion completion);
  Handle add_write(pb::IoRequest::Kind kind, ByteRange range);
  void merge_dependents(Handle write, std::uint64_t max_length);
  std::optional<Handle> find_unsent_write(ByteRange range);
  IntervalMap::iterator find_first_interval_after(std::uint64_t offset);
  [[nodiscard]] bool can_start_in_window(std::size_t index, bool may_write) const;
  void release_window(Operation& operation);
  void requeue_operation(Handle operation);
  void release_blocks(Handle write);
  void pass_barriers();

  BlockCipher cipher_;
  // The sums are the limits of a session in data.proto.
  std::array<Window, kWindowCount> windows_{{{512, 8 * kMiB}, {384, 16 * kMiB}, {128, 8 * kMiB}}};
  std::size_t next_window_index_ = kWrites;
  OperationList blocked_;
  OperationList withdrawn_writes_;
  OperationList in_flight_;  // In the order of sending.
  absl::flat_hash_map<std::uint64_t, Handle> in_flight_by_id_;
  // For each block with unfinished writes, the last of them: disjoint intervals, keyed by offset.
  IntervalMap latest_writes_;
  std::size_t operation_count_ = 0;
  std::size_t sent_write_count_ = 0;  // And not answered.
  std::uint64_t answered_write_count_ = 0;
  // The last one has not been pushed yet. It counts the writes that follow the others.
  std::list<Barrier> barriers_ = std::list<Barrier>(1);
  bool allows_overlapping_writes_ = is_bug_injected("overlapping_writes");
};

// For is_repeatable_write_error() and is_repeatable_after_resume().
Status mark_repeatable(Status status, bool is_repeatable);

// A lower bound for the pair's size, which the stored config of a resumed volume may be below.
std::uint64_t get_end_of_writes(const pb::SavedSession& saved);

}  // namespace bulkhead

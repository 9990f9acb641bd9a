#pragma once

#include <deque>
#include <functional>
#include <list>
#include <optional>

#include "protocol/client_config.h"
#include "protocol/data.pb.h"
#include "protocol/membership.pb.h"
#include "recovery/repairer.h"
#include "recovery/snapshot_holder_tracker.h"
#include "replication/replica_table.h"
#include "replication/replicator.h"
#include "replication/snapshot_sequencer.h"
#include "server/activity_reporter.h"
#include "server/request_statistics.h"
#include "server/role_prover.h"
#include "server/writer_claim.h"

namespace bulkhead {

// What the sessions of one node share.
struct SessionContext {
  Runtime& runtime;
  Store& store;
  ReplicaTable& replicas;
  Replicator& replicator;
  Repairer& repairer;
  SnapshotHolderTracker& snapshot_holders;
  RoleProver::Context proofs;
  const std::vector<std::string>& controllers;
  ActivityReporter& activity;
  // What the payloads of writes that wait for a mirror or for I/O limits may still take. The
  // clients send the others again.
  std::uint64_t free_stalled_bytes = 0;
  RequestStatistics reads;
  RequestStatistics writes;
  std::function<void(const pb::Proposal&)> send_proposal;
  std::uint64_t last_barrier_check_number = 0;
};

// A client without an id counts as one writer for its whole attachment.
inline std::uint64_t get_writer_id(const pb::Open& open) {
  return open.writer_id() != 0 ? open.writer_id() : open.attachment_number();
}

// One client's I/O on one primary replica ("Writes" and "Reads" in docs/internals/replication.md).
// Destroying it drops every request that has no reply yet.
class Session {
 public:
  Session(SessionContext& context, Replica& replica, Connection& connection,
          std::uint64_t session_id, const pb::Open& open);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // The replica, if it is still the primary, and the session's attachment and writer are current.
  [[nodiscard]] Replica* find_replica() const;
  // The client's writes have waited since `time`, in earlier sessions.
  void inherit_writer_wait(Time time) { inherited_wait_since_ = time; }
  // For the peer of a live migration. The function returns the holder's session, or null.
  void set_holder_finder(std::function<Session*()> find_holder) {
    find_holder_ = std::move(find_holder);
  }
  // Fails if the request breaks the protocol.
  Status submit_request(Replica& replica, std::uint64_t request_id, const pb::IoRequest& request,
                        Buffer payload);
  // Fails if `number` is not on offer.
  Status accept_writer_number(Replica& replica, std::uint64_t number);
  // Fails if that check is not outstanding.
  Status pass_barrier_check(std::uint64_t number);
  // Does all that the replica's present state allows.
  void advance(Replica& replica);
  // Tells the client of a new config, and applies its limits.
  void update_config(Replica& replica);

  // When the oldest request arrived that needs both replicas, if there is one.
  [[nodiscard]] std::optional<Time> get_writer_arrival(const Replica& replica) const;
  [[nodiscard]] Connection& get_connection() const { return connection_; }
  [[nodiscard]] std::uint64_t get_id() const { return id_; }
  [[nodiscard]] const std::string& get_secret() const { return secret_; }

 private:
  struct Request {
    std::uint64_t id = 0;
    pb::IoRequest::Kind kind = pb::IoRequest::READ;
    ByteRange range;
    Buffer data;
    Time arrived_at;
    Time admitted_at;  // By the volume's I/O limits.
    bool is_base_read = false;
    bool is_probe = false;
    std::uint64_t pairing_id = 0;            // Not 0 if the client obtains the proof of this read.
    std::uint64_t barrier_check_number = 0;  // The first that is sent after its arrival.
    ClientCut cut;                           // The pair passes it before this write.
    // A large write may be sequenced in pieces. The request itself is the last one, and the earlier
    // ones, which cover `split_length` bytes, get no reply.
    bool is_piece = false;
    bool is_suspended = false;  // Its payload is dropped. See ServerMessage.write_resumed.
    bool is_stalled = false;    // Its payload counts in `stalled_bytes_`.
    std::uint64_t split_length = 0;
    // The write's own sequence number, or the last uncommitted write that a read may have seen.
    Sequence sequence;
    RoleProver::Challenge challenge;
    std::optional<pb::IoReply> reply;
    IoTicket ticket;
    std::shared_ptr<Repairer::RepairedBlocks> repaired_blocks;  // Null until a read needs one.

    [[nodiscard]] bool is_write() const {
      return kind == pb::IoRequest::WRITE || kind == pb::IoRequest::WRITE_ZEROS ||
             kind == pb::IoRequest::SNAPSHOT_MARKER;
    }
    [[nodiscard]] std::uint64_t get_transfer_size() const {
      return kind == pb::IoRequest::READ || kind == pb::IoRequest::WRITE ? range.length : 0;
    }
    // What remains of a write, or the next piece of a long trim.
    [[nodiscard]] ByteRange get_next_range() const;
    // The transfer that would take as long. Listing or zeroing visits each chunk of the range.
    [[nodiscard]] std::uint64_t get_work_size() const {
      return std::max(get_transfer_size(), std::min(range.length / kChunkSize * kKiB, kMaxIoSize));
    }
  };

  void advance_if_current();
  bool has_space_for(Replica& replica, const Request& write);
  // The part of advance() that a new request or a finished read can affect.
  void start_requests(Replica& replica, Time now);
  [[nodiscard]] std::optional<Time> find_oldest_arrival(const Replica& replica) const;
  void admit_requests(Replica& replica, Time now);
  void admit_request(Replica& replica, Request request, Time now);
  void add_charged_range(ByteRange range);
  void resume_throttled_write(const Request& write, Time now);
  // Returns whether both members have recorded the client as the writer, and the client knows.
  bool establish_writer(Replica& replica);
  bool prepare_succession(Replica& replica);
  void propose_early_succession(const Replica& replica);
  void propose_current_writer(const Replica& replica);
  [[nodiscard]] bool is_succession_unrecorded(const Replica& replica, std::uint64_t number) const;
  void propose_succession(const Replica& replica, std::uint64_t number);
  void start_admitted_reads(Replica& replica, Time now);
  [[nodiscard]] bool has_committed_earlier_writes(const Replica& replica) const;
  // Returns false if the first unsequenced write must wait.
  bool try_sequence_write(Replica& replica, Time now, bool is_proven);
  void forward_writes(Replica& replica, Time now);
  void update_forwarded_writes(const Replica& replica);
  void sort_oversized_writes(const Replica& replica);
  void resume_pinning_writes(Replica& replica);
  void suspend_pinning_writes();
  void suspend_stalled_writes();
  bool try_keep_payload(Request& write);
  void suspend_write(Request& write);
  void send_resumption(const Request& write);
  void remove_outstanding(const Request& request, Time now);
  [[nodiscard]] bool may_sequence_write_to(ByteRange range, Time read_arrived_at) const;
  // Whether the holder lets the peer's `read` start. If need be, it asks its client.
  bool admit_peer_read(const Request& read);
  [[nodiscard]] bool can_start_read(const Replica& replica, const Request& request) const;
  void start_read(Replica& replica, Request request);
  void handle_content(Request request, ReadResult content);
  void repair_and_reread(Replica& replica, Request request,
                         const std::vector<std::uint64_t>& bad_blocks);
  void describe_blocks(Request request, const ChangePage& page);
  void finish_read(Replica& replica, Request request);
  bool try_reply_to_read(Replica& replica, Request& request, Time now);
  void send_reply(Request& request, Time now);
  void record_activity(const Request& request, Time now);
  [[nodiscard]] pb::ServerMessage make_message(std::uint64_t request_id) const;

  SessionContext& context_;
  Connection& connection_;
  std::uint64_t id_;
  std::uint64_t writer_id_;
  WriterClaim claim_;
  bool has_submitted_write_ = false;                     // Or a base read.
  std::optional<std::uint64_t> claim_unix_nanoseconds_;  // Present if it has submitted a claim.
  Timer succession_timer_{context_.runtime};
  Timer early_succession_timer_{context_.runtime};
  bool has_abandoned_writes_;
  std::uint64_t sent_check_number_ = 0;
  std::uint64_t passed_check_number_ = 0;
  std::function<Session*()> find_holder_;
  PairId pair_id_;
  std::uint64_t instance_;
  std::uint64_t generation_;
  std::uint64_t attachment_number_;
  std::string secret_;
  ClientRole role_;
  std::uint64_t config_version_;
  Sequence inherited_sequence_;  // The last write of the earlier sessions.
  std::uint64_t first_pairing_id_;

  std::deque<Request> throttled_requests_;
  std::deque<ByteRange> charged_ranges_;  // Of the writes that the client has yet to send.
  std::deque<Request> unstarted_reads_;
  std::deque<Request> unsequenced_writes_;
  std::deque<Request> oversized_writes_;
  std::deque<Request> pinning_writes_;  // They wait for space for snapshots, and let others pass.
  std::uint64_t stalled_bytes_ = 0;     // Taken from SessionContext::free_stalled_bytes.
  std::uint64_t space_generation_ = 0;  // In which all of those were last checked.
  std::deque<Request> sequenced_writes_;
  // The last of those are only forwarded, and their sequence numbers end with this pairing.
  std::size_t forwarded_count_ = 0;
  std::uint64_t forwarding_pairing_id_ = 0;
  std::list<Request> unproven_reads_;
  std::list<Request> deferred_reads_;
  std::size_t outstanding_count_ = 0;
  std::uint64_t outstanding_bytes_ = 0;
  std::uint64_t outstanding_work_size_ = 0;
  std::shared_ptr<IoFlow> volume_flow_;  // Has the I/O limits.
  std::shared_ptr<IoFlow> flow_;         // The same one, except for the peer of a live migration.

  std::shared_ptr<ActivityReporter::Totals> totals_;
  Time write_acknowledged_at_ = Time::min();
  // These last until a write is acknowledged.
  std::optional<pb::WriteStall::Cause> space_wait_cause_;
  std::optional<Time> inherited_wait_since_;
  NodeId awaited_peer_id_;  // It was out of sync while a request waited.
  RoleProver prover_;
  Timer throttle_timer_;
  CallbackScope scope_;
};

}  // namespace bulkhead

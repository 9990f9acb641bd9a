#pragma once

#include <memory>

#include "client/block_client.h"
#include "client/client_context.h"
#include "client/host_link_share.h"
#include "client/io_queue.h"
#include "client/member_route.h"
#include "client/progress_tracker.h"
#include "client/read_prover.h"
#include "client/relay_forwarder.h"
#include "client/segment_group.h"
#include "client/takeover_schedule.h"
#include "protocol/segment_layout.h"

namespace bulkhead {

// Delivers a volume's queue to whichever node is its primary. While requests wait it learns of a
// new config, in order of preference, from the primary, from a watch on the mirror, and from the
// controller. See docs/using/client-library.md.
class VolumeSession final : private NodeLink::Subscriber, private RequestLimiter::Waiter {
 public:
  // `group` is null unless the pair is a segment, whose config may lack its members.
  VolumeSession(ClientContext& context, VolumeAttachment attachment, VolumeHandlers handlers,
                SegmentGroup* group);
  VolumeSession(const VolumeSession&) = delete;
  VolumeSession& operator=(const VolumeSession&) = delete;
  ~VolumeSession();

  IoQueue& get_queue() { return queue_; }
  [[nodiscard]] const IoQueue& get_queue() const { return queue_; }
  // Sends whatever the current state calls for. Every event ends with it, as must a push.
  void advance();
  // Tells the primary that no write is outstanding, unless one is or the primary knows.
  void report_settled(Callback on_done);
  // A request without effect. Its reply shows that the primary has no later config.
  void push_probe(AttachedVolume::WriteCallback on_done);
  // Applies the controller's present config. Dropping the result cancels it.
  std::shared_ptr<VolumeLocator::Query> fetch_latest_config(AttachedVolume::WriteCallback on_done);
  [[nodiscard]] bool has_pending_resize() const;
  void add_controllers(std::vector<std::string> addresses);
  // Fails the pending and all later requests. Only the first call has an effect.
  void end_attachment(Status status);
  // See ResumableVolume. suspend() runs completions, so call it from the event loop.
  pb::SavedVolume suspend(PayloadWriter& payloads);
  void resume(const pb::SavedVolume& saved, const PayloadReader& payloads);
  void raise_size(std::uint64_t size);
  void restore_if_idle();
  void refresh_attachment(const pb::VolumeConfig& config);

  // In a live migration, the controller has fenced the writer before `attachment_number`.
  void grant_write_access(std::uint64_t attachment_number);
  // Fails the writes that wait while another host has the write access. That host would not wait
  // for them before it reads their blocks.
  void withdraw_held_writes();
  // Whether a write from before attachment `number` was sent or abandoned, and so has to fail.
  [[nodiscard]] bool has_outdated_write(std::uint64_t number) const;
  // Fails the waiting writes, because another segment has such a write.
  void withdraw_with_other_segment(std::uint64_t number, bool is_read_only);
  // Runs the completions of withdrawn writes now, so that suspend() saves those that are submitted
  // again. Call it from the event loop.
  void finish_withdrawal();

  // Makes the pair cut its volume's snapshot, also if it gets no write.
  void push_snapshot_marker();
  // For SegmentClaim. A segment sends no write or marker until it is claimed.
  void push_claim();
  void complete_claim() { claim_state_ = ClaimState::kComplete; }
  [[nodiscard]] SegmentClaim::State get_claim_state() const { return claim_state_; }
  [[nodiscard]] std::uint64_t get_writer_number() const { return writer_number_; }
  [[nodiscard]] bool is_claimed() const { return claim_state_ == ClaimState::kComplete; }
  [[nodiscard]] bool can_write() const {
    return attachment_.config.attachment_number() == writable_number_;
  }

  // An idle segment may not have heard that it has grown, so its volume checks the range.
  [[nodiscard]] std::uint64_t get_size() const {
    const pb::VolumeConfig& config = attachment_.config;
    return group_ != nullptr ? config.layout().segment_size_bytes() : config.size_bytes();
  }
  [[nodiscard]] VolumeId get_volume_id() const { return get_owner_id(attachment_.config); }
  [[nodiscard]] std::optional<Time> get_stall_start() const {
    return progress_.get_stalled_since();
  }

 private:
  using ClaimState = SegmentClaim::State;
  using Priority = VolumeLocator::Priority;

  void handle_message(NodeLink& link, const pb::ServerMessage& message,
                      const Buffer& payload) override;
  void handle_link_change(NodeLink& link) override;
  void handle_turn() override { advance(); }
  void handle_io_reply(const pb::ServerMessage& message, const Buffer& payload);
  void handle_control_message(MemberRoute& route, const pb::ServerMessage& message);
  void handle_relay_request();
  void handle_refusal(MemberRoute& route);
  void apply_config(const pb::VolumeConfig& config, bool is_from_controller = false);
  void detect_abandoned_writes();
  void adopt_attachment_number(std::uint64_t number, bool is_read_only);
  void restart_as_new_writer(std::uint64_t number, bool is_read_only, bool must_withdraw);
  void withdraw_unannounced_writes(const pb::VolumeConfig& config);
  void withdraw_writes(bool is_repeatable);
  void request_write_access();
  void handle_write_access(const Result<pb::VolumeConfig>& config);
  void report_config();
  void report_end();

  void prefetch_mirror_address();
  void report_request_count(std::ptrdiff_t count);
  void advance_primary();
  void announce_abandoned_writes();
  void keep_session_for_peer();
  void check_epoch_if_due();
  void send_ready_requests();
  bool admit_segment_request(bool may_write);
  void prepare_segment_request(IoQueue::Request& request);
  void send_request(IoQueue::Request request);
  MemberRoute& get_mirror_route();
  static IoQueue::Request make_probe_request() {
    return {.kind = pb::IoRequest::BLOCK_STATUS, .range = {0, kBlockSize}, .is_probe = true};
  }
  VolumeCut::Handlers make_cut_handlers();
  VolumeCut& get_cut() { return group_ != nullptr ? group_->get_cut() : own_cut_; }
  void add_snapshot_id(IoQueue::Request& request);
  void advance_mirror();
  void send_watch(MemberRoute& route, bool requests_takeover);
  bool should_request_takeover();
  void check_progress();
  [[nodiscard]] pb::LocateVolume::WaitCause find_wait_cause() const;
  void log_stall() const;
  void locate_if_due();
  void locate_members();
  void submit_location_query(bool is_urgent);
  void submit_query(const std::shared_ptr<VolumeLocator::Query>& query, Priority priority);
  [[nodiscard]] std::shared_ptr<VolumeLocator::Query> make_query() const;
  void report_end_of_stall();
  void apply_location(const Result<pb::VolumeConfig>& config);
  void handle_located(const Result<pb::VolumeConfig>& config);

  std::unique_ptr<MemberRoute> create_route(const pb::Member& member);
  MemberRoute& get_route(const NodeLink& link);
  // To the server, a marker or a claim is a write.
  [[nodiscard]] std::uint64_t count_answered_writes() const {
    return queue_.get_answered_write_count() + answered_marker_count_;
  }
  [[nodiscard]] bool is_settled() const { return settled_write_count_ == count_answered_writes(); }
  // The other host of a live migration must not read before they have completed.
  [[nodiscard]] bool has_abandoned_writes() const {
    return queue_.has_barrier() && can_write() && attachment_.config.attachment().has_peer();
  }
  [[nodiscard]] bool is_migration_peer() const {
    return attachment_.config.attachment().is_read_only();
  }
  [[nodiscard]] bool may_repeat_writes() const;
  [[nodiscard]] bool is_migration_holder() const {
    return attachment_.config.attachment().has_peer() && !is_migration_peer();
  }
  [[nodiscard]] bool needs_mirror_watch() const;
  [[nodiscard]] bool is_mirror_routable() const;
  [[nodiscard]] pb::Open make_open() const;
  [[nodiscard]] ProgressTracker::Sample sample_queue() const;

  ClientContext& context_;
  VolumeAttachment attachment_;
  VolumeHandlers handlers_;
  SegmentGroup* group_;
  IoQueue queue_;
  ReadProver read_prover_{context_.runtime, queue_, [this] { advance(); }};
  HostLinkShare link_share_{context_.runtime, *context_.host_window, queue_, [this] { advance(); }};
  std::uint64_t writer_id_;
  std::uint64_t writer_number_ = 0;
  Sequence acknowledged_sequence_;
  bool has_offered_sequence_ = false;  // See pb::Open.
  std::optional<pb::Open::SettledWriter> former_writer_;
  std::uint64_t settled_write_count_ = 0;  // The answered writes at the last report_settled().

  VolumeCut own_cut_{context_.runtime, make_cut_handlers()};  // Unused in a segment.
  std::uint64_t passed_snapshot_id_ = 0;  // The pair needs no cut up to this id.
  ClaimState claim_state_ = group_ == nullptr ? ClaimState::kComplete : ClaimState::kUnclaimed;
  Time claim_pushed_at_;
  bool is_claim_outdated_ = false;  // The pending one. A probe is sent in its place.
  bool has_marker_ = false;
  std::uint64_t answered_marker_count_ = 0;  // And claims.

  std::optional<std::uint64_t> writable_number_;  // The attachment number with write access.
  std::shared_ptr<VolumeLocator::Query> access_query_;
  Timer access_retry_timer_{context_.runtime};
  Timer withdrawal_timer_{context_.runtime};
  bool is_withdrawal_repeatable_ = false;
  Timer migration_timer_{context_.runtime};
  std::optional<std::uint64_t> barrier_check_number_;  // Unanswered, in the current session.

  // Created on first use.
  std::unique_ptr<MemberRoute> primary_;
  std::unique_ptr<MemberRoute> mirror_;
  std::unique_ptr<RelayForwarder> relay_;
  // The primary refused the last Open, so it is watched until it can serve.
  bool is_primary_refusing_ = false;
  bool has_announced_abandoned_writes_ = false;  // In the last Open.
  bool is_restored_when_idle_ = false;           // The owner calls restore_if_idle().
  std::shared_ptr<VolumeLocator::Query> idle_query_;
  Timer idle_query_timer_{context_.runtime};
  std::uint64_t idle_check_count_ = 0;  // With an open session, since the last reply.
  std::shared_ptr<VolumeLocator::Query> epoch_query_;
  bool needs_idle_session_ = false;  // Until it is open, or the link fails.

  std::ptrdiff_t reported_request_count_ = 0;

  // The requests of a segment that have waited for the group's I/O limits since `throttled_at_`.
  std::size_t throttled_count_ = 0;
  Time throttled_at_;
  Duration unreported_throttled_wait_{};

  // A deposed primary that is cut off from the zone still answers pings, so a request that stays
  // unanswered is also a reason to look for a later config.
  Timer progress_timer_;
  ProgressTracker progress_;
  std::uint64_t stalled_interval_count_ = 0;  // In this epoch.
  std::uint64_t locate_count_ = 0;            // During this stall.
  std::uint64_t last_locate_interval_ = 0;
  std::shared_ptr<VolumeLocator::Query> query_;
  bool is_query_urgent_ = false;
  bool has_reported_stall_ = false;
  std::shared_ptr<VolumeLocator::Query> end_of_stall_report_;
  TakeoverSchedule takeovers_;
  Timer takeover_timer_;

  Status end_status_;
  Timer end_timer_;
};

}  // namespace bulkhead

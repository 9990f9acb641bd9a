#pragma once

#include <list>
#include <map>
#include <set>

#include "client/block_client.h"
#include "client/client_context.h"
#include "client/request_limiter.h"
#include "io/transfer_monitor.h"
#include "protocol/data.pb.h"

namespace bulkhead {

// Sends the requests of one snapshot's reader to whichever member answers. A snapshot never
// changes, so it needs no session, and a request may be repeated anywhere.
class SnapshotChannel final : private RequestLimiter::Waiter {
 public:
  using Completion = absl::AnyInvocable<void(const Status&, const pb::IoReply&, const Buffer&)>;

  // The segments of a snapshot share `limiter`.
  SnapshotChannel(ClientContext& context, VolumeAttachment attachment, VolumeHandlers handlers,
                  RequestLimiter& limiter);
  SnapshotChannel(const SnapshotChannel&) = delete;
  SnapshotChannel& operator=(const SnapshotChannel&) = delete;
  ~SnapshotChannel() { context_.snapshot_channels.erase(registration_); }

  // Fails only with DATA_LOSS from both members, or once the snapshot is gone. With a base, it also
  // fails with UNAVAILABLE if no member serves it.
  void submit_request(pb::SnapshotRequest::Kind kind, ByteRange range, Completion completion,
                      std::uint64_t base_snapshot_id = 0);
  // Fails the pending requests now, and all later ones.
  void fail_requests(const Status& status);
  // Also runs `on_ended`. Only the first call has an effect.
  void end_attachment(const Status& reason);
  // Asks the controller whether the snapshot still exists, and where it is. Two members that are
  // cut off from the controller together cannot know. While no request is made, most calls do
  // nothing. The result expires once no such question is open.
  std::weak_ptr<void> check_existence();
  void add_controllers(std::vector<std::string> addresses);
  [[nodiscard]] const std::string& get_zone() const { return attachment_.zone; }

 private:
  struct Request {
    pb::ClientMessage message;
    Completion completion;
    std::set<NodeId> damaged_node_ids;
    std::set<NodeId> holder_ids;  // The nodes that have answered it with data or a bad block.
    bool awaits_repair = false;   // One of `damaged_node_ids` may yet get the block.
    bool is_charged = false;      // To the limiter.
  };

  // The requests for one member. A request that only the other member can answer waits there, and
  // so holds up no other.
  struct Route {
    Route(Runtime& runtime, bool is_mirror)
        : is_mirror(is_mirror), send_timer(runtime), reply_timer(runtime) {}

    const bool is_mirror;
    std::unique_ptr<Connection> connection;  // Null while no request waits.
    pb::Member connected_member;
    std::set<std::uint64_t> unsent_ids;
    std::set<std::uint64_t> sent_ids;
    int failure_count = 0;  // Since its last answer.
    Timer send_timer;
    Timer reply_timer;
    TransferMonitor transfer_monitor;
  };

  [[nodiscard]] const pb::Member& get_member(const Route& route) const;
  [[nodiscard]] bool is_damaged(const Request& request, const Route& route) const;
  Route& get_other_route(const Route& route) { return route.is_mirror ? primary_ : mirror_; }
  [[nodiscard]] bool has_answered(const Request& request, const Route& route) const;
  void schedule_sending(Route& route);
  void handle_turn() override;
  void refresh_limits() override;
  void send_requests(Route& route);
  void start_reply_timer(Route& route);
  void handle_frame(Route& route, const Frame& frame);
  void handle_failure(Route& route, const Status& cause);
  void postpone_request(std::uint64_t id);
  void locate_members();
  void apply_members(const pb::VolumeConfig& config);

  ClientContext& context_;
  std::list<SnapshotChannel*>::iterator registration_;
  VolumeAttachment attachment_;
  VolumeHandlers handlers_;
  RequestLimiter& limiter_;
  Route primary_;
  Route mirror_;
  Route* preferred_route_;
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t last_request_id_ = 0;
  std::uint64_t limits_request_id_ = 0;
  std::uint64_t last_checked_request_id_ = 0;
  std::uint64_t check_count_ = 0;
  int failure_count_ = 0;  // Since the last completion.
  std::shared_ptr<VolumeLocator::Query> query_;
  bool is_query_urgent_ = false;
  Status end_status_;
  Timer end_timer_;
  std::set<std::uint64_t> postponed_ids_;
  Timer repair_timer_{context_.runtime};
};

}  // namespace bulkhead

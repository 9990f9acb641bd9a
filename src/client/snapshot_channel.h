#pragma once

#include <map>
#include <set>

#include "client/block_client.h"
#include "client/client_context.h"
#include "protocol/admin.pb.h"
#include "protocol/data.pb.h"
#include "protocol/rpc_client.h"

namespace bulkhead {

// Sends the requests of one snapshot's reader to whichever member answers. A snapshot never
// changes, so it needs no session, and a request may be repeated anywhere.
class SnapshotChannel {
 public:
  using Completion = absl::AnyInvocable<void(const Status&, const pb::IoReply&, const Buffer&)>;

  SnapshotChannel(ClientContext& context, VolumeAttachment attachment, VolumeHandlers handlers);

  // Fails only with DATA_LOSS from both members, or once the snapshot is gone. With a base, it also
  // fails with UNAVAILABLE if no member serves it.
  void submit_request(pb::SnapshotRequest::Kind kind, ByteRange range, Completion completion,
                      std::uint64_t base_snapshot_id = 0);
  // Fails the pending requests now, and all later ones.
  void fail_requests(const Status& status);
  // Also runs `on_ended`. Only the first call has an effect.
  void end_attachment(const Status& reason);

 private:
  struct Request {
    pb::ClientMessage message;
    Completion completion;
    std::set<NodeId> damaged_node_ids;
  };

  [[nodiscard]] const pb::Member& get_member() const;
  void fail_base_requests(const Status& status);
  void send_requests();
  void handle_frame(const Frame& frame);
  void switch_member();
  void locate_members();

  ConnectionPool& pool_;
  VolumeAttachment attachment_;
  VolumeHandlers handlers_;
  RpcClient<pb::ControllerRequest, pb::ControllerReply> controller_;
  bool uses_mirror_;
  std::unique_ptr<Connection> connection_;  // Null while no request waits.
  std::string connected_address_;
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t last_request_id_ = 0;
  std::uint64_t last_sent_id_ = 0;  // On this connection, like `sent_count_`.
  std::size_t sent_count_ = 0;
  int failure_count_ = 0;  // Since the last completion.
  Status end_status_;
  Timer send_timer_;
  Timer reply_timer_;
};

}  // namespace bulkhead

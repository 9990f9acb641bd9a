#pragma once

#include <optional>

#include "client/io_queue.h"
#include "client/member_route.h"

namespace bulkhead {

// Asks the mirror for a read's proof while the primary reads the data, which saves the primary's
// round trip to it ("Reads" in docs/internals/replication.md). It proves one read at a time. The
// primary proves all others, and any read for which the mirror is late or out of reach.
class ReadProver {
 public:
  struct Reply {
    pb::ServerMessage message;
    Buffer payload;
  };

  // `advance_session` runs after a read has been queued again.
  ReadProver(Runtime& runtime, IoQueue& queue, Callback advance_session)
      : runtime_(runtime), queue_(queue), advance_session_(std::move(advance_session)) {}

  // Whether to call start_proof() for `request`, which has just left the queue.
  [[nodiscard]] bool should_prove(const IoQueue::Request& request) const;
  // Sets `request.pairing_id` if it has asked the mirror.
  void start_proof(std::uint64_t request_id, IoQueue::Request& request, MemberRoute& mirror,
                   std::uint64_t attachment_number);
  // Returns whether the primary's reply may be used now. If not, it is held or dropped.
  bool admit_reply(const pb::ServerMessage& message, const Buffer& payload);
  // Returns the held reply that the mirror's answer proves, if there is one.
  std::optional<Reply> handle_answer(const pb::ServerMessage& message);

 private:
  struct Proof {
    std::uint64_t request_id = 0;
    std::weak_ptr<NodeLink> link;
    std::optional<bool> is_confirmed;  // The mirror's answer.
    std::optional<Reply> reply;
  };

  void handle_timeout();
  void resend_read();

  Runtime& runtime_;
  IoQueue& queue_;
  Callback advance_session_;
  std::uint64_t pairing_id_ = 0;  // Of the primary's last reply to a read.
  Proof proof_;                   // It ends when its request is no longer in flight.
  Timer timer_{runtime_};
  Time paused_until_ = Time::min();
  Time next_connect_at_ = Time::min();
};

}  // namespace bulkhead

#include "recovery/repair_source.h"

namespace bulkhead {
namespace {

// By then the request has been repeated, and this reply would be ignored.
constexpr Duration kReplyLifetime = std::chrono::seconds(2);

const pb::FetchBlock& get_block_request(const pb::PeerMessage& message) {
  return message.has_fetch_block() ? message.fetch_block() : message.fetch_retained_block();
}

// Whether the replica holds every acknowledged write to the block that `message` asks for.
bool can_serve_block(ReplicaTable& replicas, NodeId sender, const pb::PeerMessage& message) {
  const Replica* replica = replicas.find_replica(PairId(message.volume_id()));
  const pb::FetchBlock& request = get_block_request(message);
  if (replica == nullptr || !replica->contains({request.offset(), kBlockSize}) ||
      replica->get_stored().last_sequence < request.committed_sequence()) {
    return false;
  }
  if (message.has_fetch_block()) {
    return replica->has_peer(sender) && replicas.is_trusted(*replica) &&
           replica->get_epoch() == request.epoch();
  }
  // A retained replica never changes. It must have been in the pair that the cutover ended,
  // though it may have missed the commit of the cutover that formed that pair.
  const pb::ReplicaRecord& record = replica->get_record();
  return replica->is_former_member() && !record.is_stale() && !record.is_suspect() &&
         (record.cutover_epoch() == request.epoch() || record.sealed_epoch() == request.epoch());
}

pb::FetchedBlock::Outcome derive_outcome(const Replica& replica, const ReadResult& content,
                                         std::uint64_t offset) {
  if (content.bad_blocks.empty()) return pb::FetchedBlock::FOUND;
  return replica.is_block_retained(offset) ? pb::FetchedBlock::RETAINED : pb::FetchedBlock::BAD;
}

}  // namespace

void RepairSource::handle_request(NodeId sender, const pb::PeerMessage& message) {
  const std::uint64_t offset = get_block_request(message).offset();
  Reply reply{.receiver = sender,
              .requested_at = runtime_.get_time(),
              .message = make_peer_message(PairId(message.volume_id()), message.exchange_id())};
  reply.message.mutable_fetched_block()->set_offset(offset);
  if (!can_serve_block(replicas_, sender, message)) return inbound_.send(sender, reply.message);
  auto queue_block = [this, message, reply = std::move(reply)](ReadResult content) mutable {
    pb::FetchedBlock& block = *reply.message.mutable_fetched_block();
    if (can_serve_block(replicas_, reply.receiver, message)) {
      block.set_outcome(derive_outcome(*replicas_.find_replica(PairId(message.volume_id())),
                                       content, block.offset()));
    }
    if (block.outcome() == pb::FetchedBlock::FOUND) reply.payload = std::move(content.data);
    store_.flush([this, reply = std::move(reply)]() mutable {
      replies_.push_back(std::move(reply));
      send_replies();
    });
  };
  store_.read(PairId(message.volume_id()), {offset, kBlockSize}, std::move(queue_block));
}

// The newest reply goes first, because a Repairer accepts only that of its latest request.
void RepairSource::send_replies() {
  const Time now = runtime_.get_time();
  while (!replies_.empty() && now - replies_.front().requested_at > kReplyLifetime) {
    replies_.pop_front();
  }
  for (; !replies_.empty(); replies_.pop_back()) {
    if (const Duration delay = pacer_.get_delay(now); delay > Duration::zero()) {
      return reply_timer_.start(delay, [this] { send_replies(); });
    }
    Reply& reply = replies_.back();
    pacer_.charge_message(reply.payload.size(), now);
    inbound_.send(reply.receiver, reply.message, std::move(reply.payload));
  }
}

}  // namespace bulkhead

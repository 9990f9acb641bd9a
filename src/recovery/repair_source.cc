#include "recovery/repair_source.h"

#include "recovery/bad_blocks.h"

namespace bulkhead {
namespace {

// Of a reply that waits for the pacer. The requester repeats what it still needs.
constexpr Duration kReplyLifetime = std::chrono::seconds(2);

const pb::FetchBlock& get_block_request(const pb::PeerMessage& message) {
  return message.has_fetch_block() ? message.fetch_block() : message.fetch_former_block();
}

// A complete copy counts its source's uncommitted writes as committed, although the source's peer
// lacks them if the cutover has failed.
bool may_hold_later_write(const Store& store, const Replica& former,
                          const pb::FetchBlock& request) {
  if (!former.get_record().is_unused_copy() || !request.has_last_sequence() ||
      former.get_stored().last_sequence <= request.last_sequence()) {
    return false;
  }
  // A chunk without data has no version, although it may have been trimmed.
  const Sequence version = store.get_block_version(former.get_id(), request.offset());
  return version == 0 || version > request.last_sequence();
}

// How the replica's block relates to the one that `message` asks for. `snapshot_id` is 0 for the
// head, or kPreservedHeadId.
BlockMatch match_request(const Store& store, ReplicaTable& replicas, NodeId sender,
                         const pb::PeerMessage& message, SnapshotId snapshot_id = SnapshotId()) {
  const Replica* replica = replicas.find_replica(PairId(message.volume_id()));
  const pb::FetchBlock& request = get_block_request(message);
  const ByteRange range{request.offset(), kBlockSize};
  if (replica == nullptr || !replica->contains(range)) return BlockMatch::kNone;
  if (snapshot_id != 0 && (!replica->is_former_member() ||
                           store.find_snapshot({replica->get_id(), snapshot_id}) == nullptr)) {
    return BlockMatch::kNone;
  }
  if (message.has_fetch_block()) {
    // A later write reaches the requester by itself, with its sequence number.
    const bool is_current = replica->has_peer(sender) &&
                            replicas.get_trust().has_no_known_loss(*replica) &&
                            replica->get_epoch() == request.epoch() &&
                            replica->get_stored().last_sequence >= request.committed_sequence();
    const bool has_later_write = request.has_last_sequence() &&
                                 replica->find_uncommitted_write(range) > request.last_sequence();
    return is_current && !has_later_write ? BlockMatch::kExact : BlockMatch::kNone;
  }
  // A program of format 2 sends no history, and asks only the member that its cutover removed.
  const PairHistory history = request.has_history()
                                  ? PairHistory(request.history(), Epoch(request.cutover_epoch()))
                                  : replica->get_history();
  const BlockOrigin origin{Epoch(request.epoch()), Sequence(request.committed_sequence()),
                           request.has_uncommitted_write()};
  if (replica->is_former_member() && (replica->get_record().is_partial() || snapshot_id != 0)) {
    return match_kept_block(store, *replica, sender, history, request.offset(), origin,
                            snapshot_id);
  }
  const BlockMatch match = match_block(*replica, history, request.offset(), origin);
  return may_hold_later_write(store, *replica, request) ? std::min(match, BlockMatch::kAcknowledged)
                                                        : match;
}

std::vector<std::uint32_t> list_checksums(const pb::FetchBlock& request) {
  std::vector<std::uint32_t> checksums{request.lost_checksum()};
  checksums.insert(checksums.end(), request.other_checksums().begin(),
                   request.other_checksums().end());
  return checksums;
}

// Another image stands in for a bad block of the head, as if the disk had returned it again.
void read_block(Store& store, const ReplicaTable& replicas, PairId id, std::uint64_t offset,
                absl::AnyInvocable<void(ReadResult)> completion) {
  store.read(id, {offset, kBlockSize},
             [&store, images = list_other_images(store, replicas, id), offset,
              completion = std::move(completion)](ReadResult content) mutable {
               if (content.bad_blocks.empty()) return completion(std::move(content));
               std::vector<std::uint32_t> checksums = content.lost_checksums;
               find_lost_content(store, std::move(images), offset, std::move(checksums),
                                 [content = std::move(content),
                                  completion = std::move(completion)](Buffer data) mutable {
                                   completion(data.empty() ? std::move(content)
                                                           : ReadResult{.data = std::move(data)});
                                 });
             });
}

// Whether `former` is the member whose removal ended the pair in which the block was found bad.
bool is_removed_member(const Store& store, const Replica& former, const pb::FetchBlock& request) {
  const pb::ReplicaRecord& record = former.get_record();
  if (record.is_unused_copy() || (record.is_partial() && !record.has_kept_blocks())) return false;
  const Epoch cutover_epoch(record.is_partial() ? record.kept_blocks().cutover_epoch()
                                                : record.cutover_epoch());
  return is_removed_from_pair(store.get_node_id(), cutover_epoch, request.history(),
                              Epoch(request.epoch()));
}

bool needs_write(const Store& store, const Replica& replica, const pb::FetchBlock& request) {
  return replica.is_former_member()
             ? !is_removed_member(store, replica, request)
             : !list_inherited_blocks(store, replica, {request.offset(), kBlockSize}).empty();
}

// Says whether a member of an earlier pair may hold the block that is bad on `replica`.
void describe_bad_block(const Store& store, const Replica& replica, const pb::FetchBlock& request,
                        pb::FetchedBlock& block) {
  const auto origin = find_block_origin(store, replica.get_id(), request.offset());
  bool may_be_elsewhere = origin && is_from_earlier_pair(replica, *origin);
  if (replica.is_former_member()) {
    if (request.epoch() >= request.cutover_epoch()) {
      may_be_elsewhere = false;
    } else if (!is_removed_member(store, replica, request)) {
      may_be_elsewhere = true;
    } else {
      // Its peer had repaired the block and lost it again, and so forgot where it came from. Or the
      // peer has lost a write to it that was never acknowledged.
      may_be_elsewhere = may_be_elsewhere && origin->cutover_epoch < request.epoch();
      if (may_be_elsewhere) *block.mutable_earlier_origin() = encode_origin(*origin);
    }
  } else if (origin) {
    *block.mutable_earlier_origin() = encode_origin(*origin);
  }
  block.set_outcome(may_be_elsewhere ? pb::FetchedBlock::INHERITED : pb::FetchedBlock::BAD);
}

}  // namespace

void RepairSource::handle_request(NodeId sender, const pb::PeerMessage& message,
                                  std::shared_ptr<PeerChannel> relay) {
  const std::uint64_t offset = get_block_request(message).offset();
  Reply reply{.receiver = sender,
              .relay = std::move(relay),
              .message = make_peer_message(PairId(message.volume_id()), message.exchange_id())};
  reply.message.mutable_fetched_block()->set_offset(offset);
  if (match_request(store_, replicas_, sender, message) == BlockMatch::kNone)
    return search_preserved_head(message, std::move(reply));
  const bool was_marked =
      find_block_origin(store_, PairId(message.volume_id()), offset).has_value();
  auto queue_block = [this, message, was_marked,
                      reply = std::move(reply)](ReadResult content) mutable {
    pb::FetchedBlock& block = *reply.message.mutable_fetched_block();
    if (const BlockMatch match = match_request(store_, replicas_, reply.receiver, message);
        match != BlockMatch::kNone) {
      Replica& replica = *replicas_.find_replica(PairId(message.volume_id()));
      block.set_is_exact(match == BlockMatch::kExact);
      if (content.bad_blocks.empty()) {
        block.set_outcome(pb::FetchedBlock::FOUND);
        reply.payload = std::move(content.data);
        if (replica.is_former_member()) replicas_.record_supplied_block(replica);
      } else {
        // A block that was marked may have been repaired since the read began.
        if (replica.is_member() && !was_marked)
          mark_bad_block(store_, replicas_, replica, block.offset());
        describe_bad_block(store_, replica, get_block_request(message), block);
        block.set_lost_checksum(content.lost_checksums.front());
      }
      block.set_needs_write(needs_write(store_, replica, get_block_request(message)));
    }
    search_preserved_head(message, std::move(reply));
  };
  read_block(store_, replicas_, PairId(message.volume_id()), offset, std::move(queue_block));
}

void RepairSource::search_preserved_head(const pb::PeerMessage& request, Reply reply) {
  if (request.has_fetch_block() || reply.has_exact_block())
    return search_images(request, std::move(reply));
  const ImageId image(PairId(request.volume_id()), kPreservedHeadId);
  if (match_request(store_, replicas_, reply.receiver, request, image.snapshot_id) ==
      BlockMatch::kNone) {
    return search_images(request, std::move(reply));
  }
  store_.read(
      image, {request.fetch_former_block().offset(), kBlockSize},
      [this, request, image, reply = std::move(reply)](ReadResult content) mutable {
        const BlockMatch match =
            match_request(store_, replicas_, reply.receiver, request, image.snapshot_id);
        if (match != BlockMatch::kNone && content.bad_blocks.empty()) {
          Replica& replica = *replicas_.find_replica(image.pair_id);
          const pb::FetchBlock& fetch = request.fetch_former_block();
          const bool is_removed = is_removed_from_pair(
              store_.get_node_id(), Epoch(replica.get_record().kept_blocks().cutover_epoch()),
              fetch.history(), Epoch(fetch.epoch()));
          reply.set_found_block(std::move(content.data), match, /*needs_write=*/!is_removed);
          replicas_.record_supplied_block(replica);
        }
        search_images(request, std::move(reply));
      });
}

void RepairSource::search_images(const pb::PeerMessage& request, Reply reply) {
  if (reply.has_exact_block()) return queue_reply(std::move(reply));
  const PairId id(request.volume_id());
  const pb::FetchBlock& fetch = get_block_request(request);
  auto add_block = [this, id, is_for_peer = request.has_fetch_block(),
                    reply = std::move(reply)](Buffer data) mutable {
    if (data.empty()) return queue_reply(std::move(reply));
    // A peer's FOUND would vouch for the block by its sequence numbers.
    if (is_for_peer) {
      reply.payload = std::move(data);
    } else {
      reply.set_found_block(std::move(data), BlockMatch::kNone, /*needs_write=*/true);
    }
    Replica* replica = replicas_.find_replica(id);
    if (replica != nullptr && replica->is_former_member())
      replicas_.record_supplied_block(*replica);
    queue_reply(std::move(reply));
  };
  find_lost_content(store_, list_images(store_, replicas_, id), fetch.offset(),
                    list_checksums(fetch), std::move(add_block));
}

bool RepairSource::Reply::has_exact_block() const {
  const pb::FetchedBlock& block = message.fetched_block();
  return block.outcome() == pb::FetchedBlock::FOUND && block.is_exact();
}

void RepairSource::Reply::set_found_block(Buffer data, BlockMatch match, bool needs_write) {
  pb::FetchedBlock& block = *message.mutable_fetched_block();
  block.set_outcome(pb::FetchedBlock::FOUND);
  block.set_is_exact(match == BlockMatch::kExact);
  block.set_needs_write(needs_write);
  block.clear_earlier_origin();
  block.clear_lost_checksum();
  payload = std::move(data);
}

void RepairSource::queue_reply(Reply reply) {
  if (reply.message.fetched_block().outcome() == pb::FetchedBlock::RETRY && reply.payload.empty()) {
    return reply.relay ? reply.relay->send(reply.message)
                       : inbound_.send(reply.receiver, reply.message);
  }
  store_.flush([this, reply = std::move(reply)]() mutable {
    if (reply.relay) return reply.relay->send(reply.message, std::move(reply.payload));
    reply.queued_at = runtime_.get_time();
    replies_.push_back(std::move(reply));
    send_replies();
  });
}

// The newest reply goes first, because its requester is the likeliest to be still waiting.
void RepairSource::send_replies() {
  const Time now = runtime_.get_time();
  while (!replies_.empty() && now - replies_.front().queued_at > kReplyLifetime) {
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

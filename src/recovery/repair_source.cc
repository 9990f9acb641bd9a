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
  if (!former.is_unused_copy() || !request.has_last_sequence() ||
      former.get_stored().last_sequence <= request.last_sequence()) {
    return false;
  }
  // A chunk without data has no version, although it may have been trimmed.
  const Sequence version = store.get_block_version(former.get_store_id(), request.offset());
  return version == 0 || version > request.last_sequence();
}

// The replicas that may answer `message` by their versions.
std::vector<Replica*> list_holders(ReplicaTable& replicas, const pb::PeerMessage& message) {
  const PairId id(message.volume_id());
  if (!message.has_fetch_block()) return replicas.list_former_replicas(id);
  Replica* replica = replicas.find_replica(id);
  return replica != nullptr ? std::vector{replica} : std::vector<Replica*>();
}

Replica* find_holder(ReplicaTable& replicas, const pb::PeerMessage& message, PairId store_id) {
  const std::vector<Replica*> holders = list_holders(replicas, message);
  const auto found = std::ranges::find(holders, store_id, &Replica::get_store_id);
  return found != holders.end() ? *found : nullptr;
}

// How the block of `replica`, which may be null, relates to the one that `message` asks for.
BlockMatch match_request(const Store& store, const ReplicaTable& replicas, const Replica* replica,
                         NodeId sender, const pb::PeerMessage& message) {
  const pb::FetchBlock& request = get_block_request(message);
  const ByteRange range{request.offset(), kBlockSize};
  if (replica == nullptr || !replica->contains(range)) return BlockMatch::kNone;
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
  const PairHistory history(request.history(), Epoch(request.cutover_epoch()));
  const BlockOrigin origin{Epoch(request.epoch()), Sequence(request.committed_sequence()),
                           request.has_uncommitted_write()};
  if (replica->is_partial())
    return match_kept_block(store, *replica, sender, history, request.offset(), origin);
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

// Another image stands in for a bad block of `holder`, as if the disk had returned it again.
void read_block(Store& store, const ReplicaTable& replicas, const Replica& holder,
                std::uint64_t offset, absl::AnyInvocable<void(ReadResult)> completion) {
  std::vector<ImageId> images = list_images(store, replicas, holder.get_id());
  std::erase(images, ImageId(holder.get_store_id()));
  store.read(holder.get_store_id(), {offset, kBlockSize},
             [&store, images = std::move(images), offset,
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
  if (former.is_unused_copy() || (former.is_partial() && !record.has_kept_blocks())) return false;
  const Epoch cutover_epoch(former.is_partial() ? record.kept_blocks().cutover_epoch()
                                                : record.cutover_epoch());
  // The node of an image may have been the source of a later cutover, with another replica.
  if (former.is_image() && cutover_epoch != request.epoch() &&
      record.sealed_epoch() != request.epoch())
    return false;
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
  const auto origin = find_block_origin(store, replica.get_store_id(), request.offset());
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

// Of several replicas' answers, the highest is sent. Short of the exact block, that is the removed
// member's.
auto rank_answer(const pb::FetchedBlock& block) {
  const bool is_found = block.outcome() == pb::FetchedBlock::FOUND;
  return std::tuple(block.outcome() != pb::FetchedBlock::RETRY, is_found && block.is_exact(),
                    !block.needs_write(), block.is_exact(), is_found);
}

}  // namespace

void RepairSource::handle_request(NodeId sender, const pb::PeerMessage& message,
                                  std::shared_ptr<PeerChannel> relay) {
  start_search(message, {.receiver = sender, .relay = std::move(relay)});
}

void RepairSource::send_block_if_found(NodeId sender, const pb::PeerMessage& message) {
  start_search(message, {.receiver = sender, .needs_payload = true});
}

void RepairSource::start_search(const pb::PeerMessage& message, Reply reply) {
  reply.message = make_peer_message(PairId(message.volume_id()), message.exchange_id());
  reply.message.mutable_fetched_block()->set_offset(get_block_request(message).offset());
  std::vector<PairId> store_ids;
  for (const Replica* holder : list_holders(replicas_, message))
    store_ids.push_back(holder->get_store_id());
  search_replicas(message, std::move(store_ids), std::move(reply));
}

void RepairSource::search_replicas(const pb::PeerMessage& request, std::vector<PairId> store_ids,
                                   Reply reply) {
  std::erase_if(store_ids, [&](PairId id) {
    return match_request(store_, replicas_, find_holder(replicas_, request, id), reply.receiver,
                         request) == BlockMatch::kNone;
  });
  if (store_ids.empty() || reply.has_exact_block()) return search_images(request, std::move(reply));
  const PairId store_id = store_ids.back();
  store_ids.pop_back();
  const std::uint64_t offset = get_block_request(request).offset();
  const bool was_marked = find_block_origin(store_, store_id, offset).has_value();
  auto add_answer = [this, request, store_id, was_marked, store_ids = std::move(store_ids),
                     reply = std::move(reply)](ReadResult content) mutable {
    Replica* holder = find_holder(replicas_, request, store_id);
    const BlockMatch match = match_request(store_, replicas_, holder, reply.receiver, request);
    if (match == BlockMatch::kNone)
      return search_replicas(request, std::move(store_ids), std::move(reply));
    const pb::FetchBlock& fetch = get_block_request(request);
    pb::FetchedBlock block;
    block.set_offset(fetch.offset());
    block.set_is_exact(match == BlockMatch::kExact);
    if (content.bad_blocks.empty()) {
      block.set_outcome(pb::FetchedBlock::FOUND);
      if (holder->is_former_member()) replicas_.record_supplied_block(*holder);
    } else {
      // A block that was marked may have been repaired since the read began.
      if (holder->is_member() && !was_marked)
        mark_bad_block(store_, replicas_, *holder, block.offset());
      describe_bad_block(store_, *holder, fetch, block);
      block.set_lost_checksum(content.lost_checksums.front());
      content.data = {};
    }
    block.set_needs_write(needs_write(store_, *holder, fetch));
    if (rank_answer(block) > rank_answer(reply.message.fetched_block())) {
      *reply.message.mutable_fetched_block() = std::move(block);
      reply.payload = std::move(content.data);
    }
    search_replicas(request, std::move(store_ids), std::move(reply));
  };
  read_block(store_, replicas_, *find_holder(replicas_, request, store_id), offset,
             std::move(add_answer));
}

void RepairSource::search_images(const pb::PeerMessage& request, Reply reply) {
  if (reply.has_exact_block()) return queue_reply(std::move(reply));
  const PairId id(request.volume_id());
  const pb::FetchBlock& fetch = get_block_request(request);
  auto add_block = [this, id, fetch, is_for_peer = request.has_fetch_block(),
                    reply = std::move(reply)](Buffer data) mutable {
    if (data.empty()) return rule_out_checksums(id, fetch, std::move(reply));
    // A peer's FOUND would vouch for the block by its sequence numbers.
    if (!is_for_peer) {
      pb::FetchedBlock& block = *reply.message.mutable_fetched_block();
      block.set_outcome(pb::FetchedBlock::FOUND);
      block.set_is_exact(false);
      block.set_needs_write(true);
      block.clear_earlier_origin();
      block.clear_lost_checksum();
    }
    reply.payload = std::move(data);
    for (Replica* former : replicas_.list_former_replicas(id))
      replicas_.record_supplied_block(*former);
    queue_reply(std::move(reply));
  };
  find_lost_content(store_, list_images(store_, replicas_, id), fetch.offset(),
                    list_checksums(fetch), std::move(add_block));
}

void RepairSource::rule_out_checksums(PairId id, const pb::FetchBlock& fetch, Reply reply) {
  find_possible_content(
      store_, list_images(store_, replicas_, id), fetch.offset(), list_checksums(fetch),
      [this, reply = std::move(reply)](const Buffer& data) mutable {
        reply.message.mutable_fetched_block()->set_rules_out_checksums(data.empty());
        queue_reply(std::move(reply));
      });
}

bool RepairSource::Reply::has_exact_block() const {
  const pb::FetchedBlock& block = message.fetched_block();
  return block.outcome() == pb::FetchedBlock::FOUND && block.is_exact();
}

void RepairSource::queue_reply(Reply reply) {
  if (reply.needs_payload && reply.payload.empty()) return;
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

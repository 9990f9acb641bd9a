#include "recovery/copy_inbox.h"

#include <set>

#include "replication/replica.h"

namespace bulkhead {

void CopyInbox::add_message(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const bool is_chunk = payload.size() == kChunkSize && message.copy_data().bad_blocks().empty();
  Slot& slot = queues_[PairId(message.volume_id())].emplace_back(
      Slot{.entry = {sender, message, std::move(payload)}, .is_ready = !is_chunk});
  if (!is_chunk) return deliver_messages(PairId(message.volume_id()));
  CopyQueue& queue = write_queues_.select_queue(message.copy_data().is_background());
  queue.submit_operation(kChunkSize, runtime_.get_time(),
                         [this, &slot](IoTicket ticket) { stage_chunk(slot, std::move(ticket)); });
}

void CopyInbox::drop_messages(NodeId sender) {
  for (auto& [id, slots] : queues_) {
    for (Slot& slot : slots) slot.is_dropped |= slot.entry.sender == sender;
  }
}

void CopyInbox::stage_chunk(Slot& slot, IoTicket ticket) {
  const auto finish_slot = [this, &slot] {
    slot.is_ready = true;
    deliver_messages(PairId(slot.entry.message.volume_id()));
  };
  auto handle_staged = [this, &slot, finish_slot,
                        ticket = std::move(ticket)](StagedChunk chunk) mutable {
    ticket.finish(runtime_.get_time());
    slot.entry.staged_chunk = std::move(chunk);
    finish_slot();
  };
  if (slot.is_dropped || !store_.stage_chunk(slot.entry.payload, std::move(handle_staged)))
    finish_slot();
}

bool CopyInbox::read_own_blocks(Slot& slot) {
  const PairId id(slot.entry.message.volume_id());
  const pb::CopyData& data = slot.entry.message.copy_data();
  if (std::exchange(slot.has_read_blocks, true) ||
      (data.bad_blocks().empty() && data.marks().empty()))
    return false;
  const StoredReplica* stored = store_.find_replica(id);
  std::set<std::uint64_t> offsets(data.bad_blocks().begin(), data.bad_blocks().end());
  for (const pb::CopiedMark& mark : data.marks()) offsets.insert(mark.offset());
  std::erase_if(offsets, [&](std::uint64_t offset) {
    return stored == nullptr || !is_block_range({offset, kBlockSize}, stored->size) ||
           !store_.find_block_row(id, offset);
  });
  if (offsets.empty()) return false;
  slot.is_ready = false;
  for (const std::uint64_t offset : offsets) {
    store_.read(id, {offset, kBlockSize},
                [this, &slot, id, offset, count = offsets.size()](ReadResult content) {
                  slot.entry.own_blocks[offset] = std::move(content);
                  slot.is_ready = slot.entry.own_blocks.size() == count;
                  if (slot.is_ready) deliver_messages(id);
                });
  }
  return true;
}

void CopyInbox::deliver_messages(PairId id) {
  std::deque<Slot>& slots = queues_.at(id);
  for (; !slots.empty() && slots.front().is_ready && !read_own_blocks(slots.front());
       slots.pop_front()) {
    Entry& entry = slots.front().entry;
    if (!slots.front().is_dropped) handle_entry_(entry);
    if (entry.staged_chunk) store_.discard_chunk(*entry.staged_chunk);
  }
  if (slots.empty()) queues_.erase(id);
}

}  // namespace bulkhead

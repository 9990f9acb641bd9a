#include "recovery/copy_inbox.h"

#include "replication/replica.h"
#include "replication/snapshot_index.h"

namespace bulkhead {

void CopyInbox::add_message(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const bool is_chunk = payload.size() == kChunkSize && message.copy_data().bad_blocks().empty();
  Slot& slot = queues_[PairId(message.volume_id())].emplace_back(
      Slot{.entry = {sender, message, std::move(payload)}, .is_ready = !is_chunk});
  if (!message.copy_data().bad_blocks().empty()) return read_preserved_head(slot);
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

void CopyInbox::read_preserved_head(Slot& slot) {
  const ImageId image(PairId(slot.entry.message.volume_id()), kPreservedHeadId);
  const ByteRange range{slot.entry.message.copy_data().offset(), slot.entry.payload.size()};
  const StoredSnapshot* snapshot = store_.find_snapshot(image);
  if (snapshot == nullptr || range.length == 0 || range.length > kChunkSize ||
      !is_block_range(range, snapshot->size)) {
    return deliver_messages(image.pair_id);
  }
  slot.is_ready = false;
  store_.read(image, range, [this, &slot, image](ReadResult content) {
    slot.entry.preserved_content = std::move(content);
    slot.is_ready = true;
    deliver_messages(image.pair_id);
  });
}

void CopyInbox::deliver_messages(PairId id) {
  std::deque<Slot>& slots = queues_.at(id);
  for (; !slots.empty() && slots.front().is_ready; slots.pop_front()) {
    Entry& entry = slots.front().entry;
    if (!slots.front().is_dropped) handle_entry_(entry);
    if (entry.staged_chunk) store_.discard_chunk(*entry.staged_chunk);
  }
  if (slots.empty()) queues_.erase(id);
}

}  // namespace bulkhead

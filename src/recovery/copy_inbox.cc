#include "recovery/copy_inbox.h"

namespace bulkhead {
namespace {

// Bounds what a tenant's request finds ahead of it in the disk's queue.
constexpr std::size_t kMaxStagingCount = 8;

}  // namespace

void CopyInbox::add_message(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  const bool is_chunk = payload.size() == kChunkSize && message.copy_data().bad_blocks().empty();
  Slot& slot = queues_[message.volume_id()].emplace_back(
      Slot{.entry = {sender, message, std::move(payload)}, .is_ready = !is_chunk});
  if (!is_chunk) return deliver_messages(message.volume_id());
  unstaged_slots_.push_back(&slot);
  stage_chunks();
}

void CopyInbox::drop_messages(NodeId sender) {
  for (auto& [id, slots] : queues_) {
    for (Slot& slot : slots) slot.is_dropped |= slot.entry.sender == sender;
  }
}

void CopyInbox::stage_chunks() {
  while (!unstaged_slots_.empty() && staging_count_ < kMaxStagingCount) {
    Slot& slot = *unstaged_slots_.front();
    unstaged_slots_.pop_front();
    const auto finish_slot = [this, &slot] {
      slot.is_ready = true;
      deliver_messages(slot.entry.message.volume_id());
    };
    const auto handle_staged = [this, &slot, finish_slot](StagedChunk chunk) {
      slot.entry.staged_chunk = std::move(chunk);
      --staging_count_;
      finish_slot();
      stage_chunks();
    };
    if (!slot.is_dropped && store_.stage_chunk(slot.entry.payload, handle_staged)) {
      ++staging_count_;
    } else {
      finish_slot();
    }
  }
}

void CopyInbox::deliver_messages(VolumeId id) {
  std::deque<Slot>& slots = queues_.at(id);
  for (; !slots.empty() && slots.front().is_ready; slots.pop_front()) {
    Entry& entry = slots.front().entry;
    if (!slots.front().is_dropped) handle_entry_(entry);
    if (entry.staged_chunk) store_.discard_chunk(*entry.staged_chunk);
  }
  if (slots.empty()) queues_.erase(id);
}

}  // namespace bulkhead

#include "recovery/copy_inbox.h"

namespace bulkhead {
namespace {

// Bounds what a tenant's request finds ahead of it in the disk's queue.
constexpr std::size_t kMaxStagingCount = 8;

}  // namespace

void CopyInbox::add_message(NodeId sender, const pb::PeerMessage& message, Buffer payload) {
  slots_.push_back({.entry = {sender, message, std::move(payload)}});
  advance_queue();
}

void CopyInbox::drop_messages(NodeId sender) {
  for (Slot& slot : slots_) slot.is_dropped |= slot.entry.sender == sender;
}

void CopyInbox::start_staging(Slot& slot) {
  const Entry& entry = slot.entry;
  if (slot.is_dropped || entry.payload.size() != kChunkSize ||
      !entry.message.copy_data().bad_blocks().empty()) {
    return;
  }
  // A deque does not move its elements, and the slot stays while it is staging.
  slot.is_staging = store_.stage_chunk(entry.payload, [this, &slot](StagedChunk chunk) {
    slot.entry.staged_chunk = std::move(chunk);
    slot.is_staging = false;
    --staging_count_;
    advance_queue();
  });
  if (slot.is_staging) ++staging_count_;
}

void CopyInbox::advance_queue() {
  while (started_count_ < slots_.size() && staging_count_ < kMaxStagingCount) {
    start_staging(slots_[started_count_++]);
  }
  while (started_count_ > 0 && !slots_.front().is_staging) {
    Slot slot = std::move(slots_.front());
    slots_.pop_front();
    --started_count_;
    if (!slot.is_dropped) handle_entry_(slot.entry);
    if (slot.entry.staged_chunk) store_.discard_chunk(*slot.entry.staged_chunk);
  }
}

}  // namespace bulkhead

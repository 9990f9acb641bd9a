#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/peer.pb.h"
#include "scheduling/copy_queue.h"
#include "storage/store.h"

namespace bulkhead {

// Delays the messages of incoming copies until their whole chunks are staged. The store's log then
// never waits for a copy's data, and so neither does a tenant's write. Only the messages of one
// volume stay in order, so that a cutover does not wait for the data of other copies.
class CopyInbox {
 public:
  struct Entry {
    NodeId sender;
    pb::PeerMessage message;
    Buffer payload;
    // Holds `payload`. The inbox discards it unless the handler takes it.
    std::optional<StagedChunk> staged_chunk;
    // What the replica holds at the offsets of the message's error markers and marks, if written.
    std::map<std::uint64_t, ReadResult> own_blocks;
  };

  CopyInbox(Runtime& runtime, Store& store, IoScheduler& scheduler,
            absl::AnyInvocable<void(Entry&)> handle_entry)
      : runtime_(runtime),
        store_(store),
        handle_entry_(std::move(handle_entry)),
        write_queues_(scheduler, IoKind::kWrite) {}

  void add_message(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  // As if they had been lost with the sender's connection.
  void drop_messages(NodeId sender);

 private:
  struct Slot {
    Entry entry;
    bool is_ready = true;
    bool is_dropped = false;
    bool has_read_blocks = false;
  };

  void stage_chunk(Slot& slot, IoTicket ticket);
  // Returns whether the slot has to wait for a read.
  bool read_own_blocks(Slot& slot);
  void deliver_messages(PairId id);

  Runtime& runtime_;
  Store& store_;
  absl::AnyInvocable<void(Entry&)> handle_entry_;
  // Bounded by the sources' windows. A deque does not move its elements.
  std::map<PairId, std::deque<Slot>> queues_;
  CopyQueues write_queues_;
};

}  // namespace bulkhead

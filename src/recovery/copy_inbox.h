#pragma once

#include <deque>
#include <optional>

#include "protocol/peer.pb.h"
#include "storage/store.h"

namespace bulkhead {

// Delays the messages of incoming copies, in order, until their whole chunks are staged. The
// store's log then never waits for a copy's data, and so neither does a tenant's write.
class CopyInbox {
 public:
  struct Entry {
    NodeId sender = 0;
    pb::PeerMessage message;
    Buffer payload;
    // Holds `payload`. The inbox discards it unless the handler takes it.
    std::optional<StagedChunk> staged_chunk;
  };

  CopyInbox(Store& store, absl::AnyInvocable<void(Entry&)> handle_entry)
      : store_(store), handle_entry_(std::move(handle_entry)) {}

  void add_message(NodeId sender, const pb::PeerMessage& message, Buffer payload);
  // As if they had been lost with the sender's connection.
  void drop_messages(NodeId sender);

 private:
  struct Slot {
    Entry entry;
    bool is_staging = false;
    bool is_dropped = false;
  };

  void start_staging(Slot& slot);
  void advance_queue();

  Store& store_;
  absl::AnyInvocable<void(Entry&)> handle_entry_;
  std::deque<Slot> slots_;         // Bounded by the sources' windows.
  std::size_t started_count_ = 0;  // The first slots, for which start_staging() has run.
  std::size_t staging_count_ = 0;
};

}  // namespace bulkhead

#pragma once

#include <deque>

#include "recovery/checksum_reader.h"
#include "recovery/pacer.h"

namespace bulkhead {

// Lets a node's background comparisons take turns, with what rejoins and repairs leave of their
// share of the recovery budget. One that waits has no timer of its own.
class ComparisonPacer {
 public:
  ComparisonPacer(Runtime& runtime, Pacer& rejoin_pacer, const ChecksumReader& reader)
      : runtime_(runtime), pacer_(rejoin_pacer), reader_(reader) {}

  // A turn may start one page, or send one message. Messages go first, so few pages are open.
  void queue_start(Callback start);
  void queue_message(Callback send);
  // For a request or a reply with `chunk_count` chunks.
  void charge_message(std::uint64_t size, std::size_t chunk_count);
  [[nodiscard]] std::uint64_t get_piece_size() const { return pacer_.get_piece_size(); }

 private:
  void schedule_turn();
  void run_turn();

  Runtime& runtime_;
  Pacer& pacer_;
  const ChecksumReader& reader_;
  std::deque<Callback> starts_;
  std::deque<Callback> messages_;
  Time next_turn_at_ = runtime_.get_time();
  Timer timer_{runtime_};
};

}  // namespace bulkhead

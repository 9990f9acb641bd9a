#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "common/callback_scope.h"
#include "io/runtime.h"
#include "storage/engine/block_reader.h"
#include "storage/engine/record.h"
#include "storage/engine/store_state.h"

namespace bulkhead::storage {

// Frees the rows that deleted images have left, in steps of bounded work. Each step is a log
// record, and a fold logs the blocks that it moves like any write.
class RowCollector {
 public:
  class Log {
   public:
    // `content` is empty unless the record has blocks.
    virtual void submit_collection(Record record, const ReadResult& content) = 0;
    virtual void end_generation() = 0;
    [[nodiscard]] virtual bool is_disk_full() const = 0;

   protected:
    ~Log() = default;
  };

  RowCollector(Runtime& runtime, StoreState& state, BlockReader& reader, Log& log);

  // Call it after each mutation and each checkpoint.
  void schedule_step();

 private:
  struct PendingFold {
    Fold fold;
    bool moves_up = false;
    Row source;  // As it was read.
    ByteRange range;
    ReadResult content;
  };

  void run_step();
  void start_fold(Lineage& lineage, const Fold& fold);
  void finish_folds();
  void finish_fold(Lineage& lineage, const PendingFold& pending);

  StoreState& state_;
  LineageTable& lineages_;
  BlockReader& reader_;
  Log& log_;
  std::uint64_t row_limit_;  // For one step.
  Timer timer_;
  // The pass over one lineage.
  LineageId lineage_id_ = 0;
  ChunkRange chunks_;
  std::vector<PendingFold> folds_;
  std::size_t read_count_ = 0;
  // By chunk: how often a fold has met a write or a bad block.
  absl::flat_hash_map<std::uint32_t, int> failure_counts_;
  bool is_retrying_ = false;
  CallbackScope callbacks_;
};

}  // namespace bulkhead::storage

#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/types.h"
#include "io/disk.h"
#include "sim/medium.h"
#include "sim/process.h"

namespace bulkhead::sim {

// A process's handle to a Medium. It aborts on a misaligned or out-of-range request. Each write in
// flight when it is destroyed reaches the medium's cache in full, in part or not at all.
class SimDisk final : public Disk {
 public:
  SimDisk(Process& process, Medium& medium)
      : process_(process), medium_(medium), random_(process.get_random()) {}
  ~SimDisk() override;

  [[nodiscard]] std::uint64_t get_size() const override { return medium_.get_size(); }
  void read(std::uint64_t offset, Buffer buffer, Completion completion) override;
  void write(std::uint64_t offset, std::vector<Buffer> buffers, Durability durability,
             Completion completion) override;
  void flush(Completion completion) override;
  [[nodiscard]] bool can_discard() const override { return medium_.get_options().can_discard; }
  void discard(std::vector<ByteRange> ranges, DiscardCompletion completion) override;
  [[nodiscard]] bool is_full() const override { return medium_.get_options().is_full; }

  [[nodiscard]] std::size_t get_pending_count() const { return operations_.size(); }

 private:
  enum class Kind { kRead, kWrite, kDurableWrite, kFlush, kDiscard };
  struct Operation {
    Kind kind = Kind::kRead;
    std::uint64_t offset = 0;
    std::vector<Buffer> buffers;
    std::uint64_t write_mark = 0;
    Completion completion;
    Scheduler::EventId event_id = 0;
    bool is_executed = false;
    std::vector<ByteRange> discarded_ranges = {};
  };

  void submit(Operation operation);
  void schedule_execution(std::uint64_t id, Duration delay);
  Status execute(const Operation& operation);
  Status execute_write(const Operation& operation);
  void write_partially(const Operation& operation);

  Process& process_;
  Medium& medium_;
  Random random_;
  std::map<std::uint64_t, Operation> operations_;
  std::uint64_t operation_count_ = 0;
};

}  // namespace bulkhead::sim

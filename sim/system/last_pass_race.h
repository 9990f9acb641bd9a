#pragma once

#include <absl/functional/function_ref.h>

#include "sim/system/tenant.h"

namespace bulkhead::sim {

// A guest trims one range repeatedly during the long last pass of a new standby. The stream that
// follows is then interrupted by an overflow of its queue or by the crash of a member. The
// interruption must come between two particular batches, which random faults rarely achieve.
class LastPassRace {
 public:
  // Runs the world until the condition holds, and returns false after a timeout or a violation.
  using Waiter = std::function<bool(absl::FunctionRef<bool()> condition, Duration timeout)>;

  LastPassRace(Workload& workload, Waiter wait_until)
      : workload_(workload), zone_(workload.zone), wait_until_(std::move(wait_until)) {}

  // Returns false if none of the idle `guests` has a large enough volume with a current standby.
  bool choose_volume(const std::vector<Guest*>& guests);
  [[nodiscard]] bool allows_long_trim() const;
  // Ends once the standby is current again. A step that times out ends the race without a verdict.
  void run_race();

 private:
  struct Standby {
    ServerHost* server = nullptr;
    Shard* shard = nullptr;
    Replica* replica = nullptr;
  };

  [[nodiscard]] Standby find_standby() const;
  [[nodiscard]] const Replica* find_primary() const;
  [[nodiscard]] bool is_standby_current() const;
  bool write_range(ByteRange range, bool is_zeros);
  bool begin_last_pass();
  bool write_during_pass(ByteRange range, bool has_first_write);
  void interrupt_stream();
  // The standby may become the source for an old disk that has the write `written_sequence_`.
  void check_listing(ByteRange range);

  Workload& workload_;
  Zone& zone_;
  Waiter wait_until_;
  Guest* guest_ = nullptr;
  PairId pair_id_;
  std::uint64_t size_ = 0;  // The part of the volume that the race uses.
  Sequence written_sequence_;
};

}  // namespace bulkhead::sim

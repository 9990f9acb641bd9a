#pragma once

#include <deque>
#include <random>
#include <vector>

#include "common/injected_bug.h"
#include "io/runtime.h"
#include "tools/load/tenant_volume.h"
#include "tools/load/workload.h"

namespace bulkhead::load {

struct DriverOptions {
  Workload workload;
  // Nonzero selects a closed loop with this many requests per volume, instead of Poisson arrivals.
  std::size_t queue_depth = 0;
  std::uint64_t prefill_request_size = kMaxIoSize;
  Duration sample_interval = std::chrono::milliseconds(500);
  Duration stall_threshold = std::chrono::milliseconds(250);
  // The prefill, the drain and the read-back each give up after this long without a completion.
  Duration progress_timeout = std::chrono::seconds(60);
  bool records_every_write = false;
  // Tests every volume with a writer at the instant of a mark, however low its request rate is.
  bool writes_at_mark = false;
  std::size_t group_count = 1;
};

// Indexed by interval, then by group.
using Timeline = std::vector<std::vector<TimelineSample>>;

// Drives one thread's volumes through the phases of a run, in the order of the methods.
class LoadDriver {
 public:
  using PhaseCallback = absl::AnyInvocable<void(bool is_complete)>;

  LoadDriver(Runtime& runtime, const DriverOptions& options, std::uint64_t seed,
             std::vector<TenantVolume> volumes);

  void prefill(PhaseCallback on_done);
  // The timeline starts at `origin`.
  void start_load(Time origin);
  void add_mark();
  // Stops submitting, and waits for the open requests. Those that stay open count as stalls.
  void drain(PhaseCallback on_done);
  // Reads all that was written, on the volumes that have no open request.
  void read_back(PhaseCallback on_done);

  [[nodiscard]] const std::vector<TenantVolume>& get_volumes() const { return volumes_; }
  [[nodiscard]] const Timeline& get_timeline() const { return timeline_; }
  // Arrivals that were dropped because this thread could not keep up with the rate.
  [[nodiscard]] std::uint64_t get_overrun_count() const { return overrun_count_; }

 private:
  struct Sweep {
    TenantVolume* volume = nullptr;
    std::vector<ByteRange> ranges;
    std::size_t sent_count = 0;
    std::size_t finished_count = 0;
  };

  void submit_due_arrivals();
  void submit_request(TenantVolume& volume, Time start, bool is_mark = false);
  void submit_write(TenantVolume& volume, ByteRange range, Time start);
  void submit_read(TenantVolume& volume, ByteRange range, TenantVolume::Waits& waits, Time start);
  [[nodiscard]] bool has_room(const TenantVolume::Waits& waits, Time now) const;
  TimelineSample& get_sample(const TenantVolume& volume, Time now);
  void end_wait(TenantVolume& volume, TenantVolume::Waits& waits, Wait wait);
  void check_status(TenantVolume& volume, const Status& status);

  void start_sweeps(bool is_writing, PhaseCallback on_done);
  void advance_sweeps(bool is_writing);
  void submit_sweep_request(Sweep& sweep, bool is_writing);
  void start_phase(PhaseCallback on_done);
  void check_phase_progress();
  void end_phase(bool is_complete);

  Runtime& runtime_;
  DriverOptions options_;
  RandomEngine random_;
  std::vector<TenantVolume> volumes_;
  std::discrete_distribution<std::size_t> volume_distribution_;
  double requests_per_second_ = 0;
  Timeline timeline_;
  Time origin_;
  bool is_loading_ = false;
  bool is_draining_ = false;
  Time next_arrival_;
  Timer arrival_timer_;
  std::size_t open_count_ = 0;
  std::size_t mark_count_ = 0;
  std::uint64_t overrun_count_ = 0;
  // The control that shows that the checker can fail.
  bool drops_writes_ = is_bug_injected("drop_acknowledged_write");

  std::deque<Sweep> sweeps_;
  std::deque<Sweep*> unsent_sweeps_;
  std::size_t sweep_request_count_ = 0;
  std::uint64_t sweep_request_size_ = 0;
  PhaseCallback on_phase_done_;
  Time last_progress_;
  Timer progress_timer_;
};

}  // namespace bulkhead::load

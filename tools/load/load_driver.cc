#include "tools/load/load_driver.h"

#include <algorithm>

namespace bulkhead::load {
namespace {

// These bound the memory of an open loop. A stalled volume's stall is set by its oldest request,
// so more requests would add nothing to the measurement.
constexpr std::size_t kMaxOpenCount = 1024;
constexpr std::size_t kMaxOpenCountWhenStalled = 4;
constexpr Duration kStalledAge = std::chrono::seconds(1);

// Beyond this the generator is at fault, and the storage must not be charged for the delay.
constexpr Duration kMaxScheduleLag = std::chrono::milliseconds(100);

constexpr std::size_t kMaxSweepRequestCount = 256;
// In requests of the largest size that the sweep uses.
constexpr std::uint64_t kSweepWindow = 16;
constexpr std::size_t kMaxViolationsPerVolume = 4;
constexpr std::uint64_t kDroppedWriteInterval = 20;

}  // namespace

LoadDriver::LoadDriver(Runtime& runtime, const DriverOptions& options, std::uint64_t seed,
                       std::vector<TenantVolume> volumes)
    : runtime_(runtime),
      options_(options),
      random_(seed),
      volumes_(std::move(volumes)),
      arrival_timer_(runtime),
      progress_timer_(runtime) {
  std::vector<double> rates;
  for (const TenantVolume& volume : volumes_) {
    rates.push_back(volume.requests_per_second);
    requests_per_second_ += volume.requests_per_second;
  }
  if (requests_per_second_ > 0) volume_distribution_ = {rates.begin(), rates.end()};
}

void LoadDriver::start_load(Time origin) {
  origin_ = origin;
  is_loading_ = true;
  next_arrival_ = runtime_.get_time();
  if (options_.queue_depth == 0) {
    if (requests_per_second_ > 0) submit_due_arrivals();
    return;
  }
  for (TenantVolume& volume : volumes_) {
    for (std::size_t index = 0; index < options_.queue_depth; ++index) {
      submit_request(volume, next_arrival_);
    }
  }
}

void LoadDriver::add_mark() {
  ++mark_count_;
  // In a closed loop, each completion would add a request for good.
  if (!options_.writes_at_mark || options_.queue_depth != 0) return;
  for (TenantVolume& volume : volumes_) {
    if (volume.requests_per_second > 0) {
      submit_request(volume, runtime_.get_time(), /*is_mark=*/true);
    }
  }
}

void LoadDriver::submit_due_arrivals() {
  const Time now = runtime_.get_time();
  std::exponential_distribution<double> gap_seconds(requests_per_second_);
  for (; next_arrival_ <= now; next_arrival_ += from_seconds(gap_seconds(random_))) {
    if (now - next_arrival_ > kMaxScheduleLag) {
      ++overrun_count_;
    } else {
      submit_request(volumes_[volume_distribution_(random_)], next_arrival_);
    }
  }
  arrival_timer_.start(next_arrival_ - now, [this] { submit_due_arrivals(); });
}

void LoadDriver::submit_request(TenantVolume& volume, Time start, bool is_mark) {
  Workload workload = options_.workload;
  if (is_mark && volume.mark_write_size != 0) workload.request_size = volume.mark_write_size;
  const ByteRange range =
      workload.draw_range(random_, volume.working_set_size, volume.previous_range);
  volume.previous_range = range;
  const bool is_write = is_mark || draw_fraction(random_) < workload.write_fraction;
  TenantVolume::Waits& waits = is_write || volume.checker.has_unacknowledged_write(range)
                                   ? volume.write_waits
                                   : volume.read_waits;
  if (!has_room(waits, start)) {
    ++volume.skipped_count;
    return;
  }
  ++open_count_;
  waits.open_starts.insert(start);
  if (is_write) {
    submit_write(volume, range, start);
  } else {
    submit_read(volume, range, waits, start);
  }
}

bool LoadDriver::has_room(const TenantVolume::Waits& waits, Time now) const {
  if (options_.queue_depth != 0 || waits.open_starts.size() < kMaxOpenCountWhenStalled) return true;
  return waits.open_starts.size() < kMaxOpenCount && now - *waits.open_starts.begin() < kStalledAge;
}

void LoadDriver::submit_write(TenantVolume& volume, ByteRange range, Time start) {
  VolumeChecker::Versions versions;
  Buffer data = volume.checker.begin_write(range, versions);
  if (drops_writes_ && random_() % kDroppedWriteInterval == 0) data = Buffer();
  volume.device->write(range.offset, std::move(data),
                       [this, &volume, range, start, versions = std::move(versions),
                        mark_count = mark_count_](const Status& status) {
                         const Wait wait{start, runtime_.get_time()};
                         check_status(volume, status);
                         if (status.ok()) {
                           volume.checker.end_write(range, versions);
                           ++volume.write_count;
                           auto& firsts = volume.first_acknowledgements;
                           if (firsts.size() < mark_count) firsts.resize(mark_count, wait.end);
                           if (options_.records_every_write)
                             volume.acknowledged_writes.push_back(wait);
                           TimelineSample& sample = get_sample(volume, wait.end);
                           sample.write_latency.add(wait.get_length());
                           sample.written_bytes += range.length;
                         }
                         end_wait(volume, volume.write_waits, wait);
                       });
}

void LoadDriver::submit_read(TenantVolume& volume, ByteRange range, TenantVolume::Waits& waits,
                             Time start) {
  volume.device->read(
      range, [this, &volume, &waits, range, start,
              versions = volume.checker.begin_read(range)](const Result<Buffer>& data) {
        const Wait wait{start, runtime_.get_time()};
        check_status(volume,
                     data.ok() ? volume.checker.end_read(range, versions, *data) : data.status());
        if (data.ok()) {
          ++volume.read_count;
          TimelineSample& sample = get_sample(volume, wait.end);
          sample.read_latency.add(wait.get_length());
          sample.read_bytes += range.length;
        }
        end_wait(volume, waits, wait);
      });
}

TimelineSample& LoadDriver::get_sample(const TenantVolume& volume, Time now) {
  const auto index = static_cast<std::size_t>((now - origin_) / options_.sample_interval);
  while (timeline_.size() <= index) timeline_.emplace_back(options_.group_count);
  return timeline_[index][volume.group_index];
}

void LoadDriver::end_wait(TenantVolume& volume, TenantVolume::Waits& waits, Wait wait) {
  waits.open_starts.erase(waits.open_starts.find(wait.start));
  waits.log.add(wait, options_.stall_threshold);
  --open_count_;
  last_progress_ = wait.end;
  if (is_loading_ && options_.queue_depth != 0 && volume.violation_count == 0) {
    submit_request(volume, wait.end);
  }
  if (is_draining_ && open_count_ == 0) end_phase(true);
}

void LoadDriver::check_status(TenantVolume& volume, const Status& status) {
  if (status.ok() || ++volume.violation_count > kMaxViolationsPerVolume) return;
  volume.violations.push_back({runtime_.get_time(), status.ToString()});
}

void LoadDriver::drain(PhaseCallback on_done) {
  is_loading_ = false;
  is_draining_ = true;
  arrival_timer_.stop();
  start_phase([this, on_done = std::move(on_done)](bool is_complete) mutable {
    is_draining_ = false;
    for (TenantVolume& volume : volumes_) {
      for (TenantVolume::Waits* waits : {&volume.write_waits, &volume.read_waits}) {
        if (waits->open_starts.empty()) continue;
        waits->log.add({*waits->open_starts.begin(), runtime_.get_time()},
                       options_.stall_threshold);
      }
    }
    on_done(is_complete);
  });
  if (open_count_ == 0) end_phase(true);
}

void LoadDriver::prefill(PhaseCallback on_done) {
  for (TenantVolume& volume : volumes_) {
    Sweep& sweep = sweeps_.emplace_back(Sweep{.volume = &volume});
    const std::uint64_t size = options_.prefill_request_size;
    for (std::uint64_t offset = 0; offset < volume.prefill_size; offset += size) {
      sweep.ranges.push_back({offset, std::min(size, volume.prefill_size - offset)});
    }
    constexpr std::uint64_t kStoreChunkSize = 256 * kKiB;
    for (std::uint64_t offset = round_up(volume.prefill_size, kStoreChunkSize);
         offset < volume.sparse_prefill_size; offset += kStoreChunkSize) {
      sweep.ranges.push_back({offset, kBlockSize});
    }
  }
  start_sweeps(/*is_writing=*/true, std::move(on_done));
}

void LoadDriver::read_back(PhaseCallback on_done) {
  sweeps_.clear();
  for (TenantVolume& volume : volumes_) {
    if (volume.get_open_count() > 0) continue;
    sweeps_.push_back({.volume = &volume, .ranges = volume.checker.list_written_ranges()});
    volume.is_read_back = sweeps_.back().ranges.empty();
  }
  start_sweeps(/*is_writing=*/false, std::move(on_done));
}

void LoadDriver::start_sweeps(bool is_writing, PhaseCallback on_done) {
  for (Sweep& sweep : sweeps_) {
    if (!sweep.ranges.empty()) unsent_sweeps_.push_back(&sweep);
  }
  start_phase(std::move(on_done));
  advance_sweeps(is_writing);
}

// Takes the volumes in turn, which spreads the requests over the servers.
void LoadDriver::advance_sweeps(bool is_writing) {
  const std::uint64_t size_limit =
      kSweepWindow * (is_writing ? options_.prefill_request_size : kMaxIoSize);
  while (!unsent_sweeps_.empty() && sweep_request_count_ < kMaxSweepRequestCount &&
         sweep_request_size_ < size_limit) {
    Sweep* sweep = unsent_sweeps_.front();
    unsent_sweeps_.pop_front();
    submit_sweep_request(*sweep, is_writing);
    if (sweep->sent_count < sweep->ranges.size()) unsent_sweeps_.push_back(sweep);
  }
  if (sweep_request_count_ == 0) end_phase(true);
}

void LoadDriver::submit_sweep_request(Sweep& sweep, bool is_writing) {
  TenantVolume& volume = *sweep.volume;
  const ByteRange range = sweep.ranges[sweep.sent_count++];
  ++sweep_request_count_;
  sweep_request_size_ += range.length;
  const auto finish = [this, &sweep, range, is_writing](const Status& status) {
    check_status(*sweep.volume, status);
    if (++sweep.finished_count == sweep.ranges.size() && !is_writing)
      sweep.volume->is_read_back = true;
    --sweep_request_count_;
    sweep_request_size_ -= range.length;
    last_progress_ = runtime_.get_time();
    advance_sweeps(is_writing);
  };
  if (is_writing && range.offset < volume.prefill_size) {
    return volume.device->write(range.offset, volume.checker.extend_fill(range.length), finish);
  }
  if (is_writing) {
    VolumeChecker::Versions versions;
    Buffer data = volume.checker.begin_write(range, versions);
    return volume.device->write(range.offset, std::move(data),
                                [&volume, range, finish, versions](const Status& status) {
                                  if (status.ok()) volume.checker.end_write(range, versions);
                                  finish(status);
                                });
  }
  volume.device->read(range, [&volume, range, finish, versions = volume.checker.begin_read(range)](
                                 const Result<Buffer>& data) {
    finish(data.ok() ? volume.checker.end_read(range, versions, *data) : data.status());
  });
}

void LoadDriver::start_phase(PhaseCallback on_done) {
  on_phase_done_ = std::move(on_done);
  last_progress_ = runtime_.get_time();
  check_phase_progress();
}

void LoadDriver::check_phase_progress() {
  const Duration remaining = last_progress_ + options_.progress_timeout - runtime_.get_time();
  if (remaining <= Duration::zero()) return end_phase(false);
  progress_timer_.start(remaining, [this] { check_phase_progress(); });
}

void LoadDriver::end_phase(bool is_complete) {
  progress_timer_.stop();
  unsent_sweeps_.clear();
  if (on_phase_done_) std::exchange(on_phase_done_, nullptr)(is_complete);
}

}  // namespace bulkhead::load

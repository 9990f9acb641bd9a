#include "tools/load/load_run.h"

#include <algorithm>
#include <csignal>
#include <cstring>
#include <future>
#include <iostream>
#include <list>
#include <thread>

#include "common/files.h"
#include "security/crypto.h"
#include "tools/load/libnbd_volume.h"
#include "tools/load/report.h"
#include "tools/load/restartable_volume.h"
#include "tools/load/vhost_user_volume.h"
#include "tools/load/volume_list.h"

namespace bulkhead::load {
namespace {

struct Worker {
  ~Worker() { stop(); }

  void stop() {
    if (!thread.joinable()) return;
    loop->stop();
    thread.join();
  }

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<Network> network;
  std::optional<BlockClient> client;
  std::optional<LoadDriver> driver;
  std::vector<RestartableVolume*> restartable_volumes;  // The driver owns them.
  std::thread thread;
};

std::uint64_t to_integer(const std::string& bytes) {
  std::uint64_t value = 0;
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

Result<TenantVolume> open_tenant_volume(Worker& worker, const VolumeSpec& spec,
                                        const RunOptions& options, std::uint64_t run_id) {
  std::unique_ptr<AttachedVolume> device;
  if (!spec.attachment) {
    BULKHEAD_ASSIGN_OR_RETURN(connected,
                              spec.nbd_uri.empty()
                                  ? connect_vhost_user_volume(*worker.loop, spec.vhost_user_socket)
                                  : connect_libnbd_volume(*worker.loop, spec.nbd_uri));
    device = std::move(connected);
  } else if (worker.client && options.restarts_at_mark) {
    auto volume = std::make_unique<RestartableVolume>(*worker.client, *spec.attachment);
    worker.restartable_volumes.push_back(volume.get());
    device = std::move(volume);
  } else if (worker.client) {
    device = worker.client->open_volume(*spec.attachment);
  } else {
    return make_error(StatusCode::kInvalidArgument, "volume {} needs --tls-directory", spec.name);
  }
  const auto clamp_size = [&](std::uint64_t size) {
    return std::min(round_up(size, kBlockSize), round_down(device->get_size(), kBlockSize));
  };
  const std::uint64_t prefill_size = clamp_size(spec.prefill_size.value_or(options.prefill_size));
  const std::uint64_t default_working_set_size = prefill_size != 0 ? prefill_size : kMaxVolumeSize;
  return TenantVolume{
      .name = spec.name,
      .group_index = spec.group_index,
      .requests_per_second = spec.weight * options.requests_per_second,
      .prefill_size = options.is_prefilled ? 0 : prefill_size,
      .sparse_prefill_size = options.is_prefilled ? 0 : clamp_size(spec.sparse_prefill_size),
      .mark_write_size = clamp_size(spec.mark_write_size),
      .working_set_size = clamp_size(options.working_set_size != 0 ? options.working_set_size
                                                                   : default_working_set_size),
      .checker = {to_integer(compute_sha256(spec.name)), run_id,
                  options.is_prefilled ? prefill_size : 0},
      .device = std::move(device)};
}

Result<std::list<Worker>> start_workers(std::vector<VolumeSpec> specs, const RunOptions& options) {
  std::shared_ptr<TlsContext> tls;
  if (const auto& directory = options.tls_directory; !directory.empty()) {
    BULKHEAD_ASSIGN_OR_RETURN(
        loaded, TlsContext::load(
                    {directory / "ca.pem", directory / "certificate.pem", directory / "key.pem"}));
    tls = loaded;
  }
  // A thread gets neighbors in this order, so that few threads connect to any one server.
  std::ranges::stable_sort(specs, {}, [](const VolumeSpec& spec) {
    return spec.attachment ? std::string_view(spec.attachment->config.primary().address()) : "";
  });
  const std::uint64_t run_id = to_integer(generate_random_bytes(sizeof(run_id)));
  const std::size_t count = std::min(options.thread_count, specs.size());
  std::list<Worker> workers;
  for (std::size_t index = 0; index < count; ++index) {
    Worker& worker = workers.emplace_back();
    BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
    worker.loop = std::move(loop);
    if (tls != nullptr) {
      worker.network = create_tcp_network(*worker.loop, tls, options.encryption);
      worker.client.emplace(*worker.loop, *worker.network);
    }
    std::vector<TenantVolume> volumes;
    for (std::size_t next = index * specs.size() / count; next < (index + 1) * specs.size() / count;
         ++next) {
      BULKHEAD_ASSIGN_OR_RETURN(volume, open_tenant_volume(worker, specs[next], options, run_id));
      volumes.push_back(std::move(volume));
    }
    worker.driver.emplace(*worker.loop, options.driver, options.seed * count + index,
                          std::move(volumes));
    worker.thread = std::thread([&worker] { worker.loop->run(); });
  }
  return workers;
}

// Runs `phase` on every worker, and returns whether all completed it.
bool run_phase(std::list<Worker>& workers, void (LoadDriver::*phase)(LoadDriver::PhaseCallback)) {
  std::vector<std::future<bool>> results;
  for (Worker& worker : workers) {
    auto promise = std::make_shared<std::promise<bool>>();
    results.push_back(promise->get_future());
    worker.loop->post([&worker, phase, promise] {
      (*worker.driver.*phase)([promise](bool is_complete) { promise->set_value(is_complete); });
    });
  }
  return std::ranges::count_if(results, [](auto& result) { return !result.get(); }) == 0;
}

Time get_monotonic_time() { return std::chrono::steady_clock::now(); }

void print_event(const char* name, nlohmann::json fields = {}) {
  fields["event"] = name;
  fields["time"] = to_seconds(get_monotonic_time().time_since_epoch());
  std::cout << fields << std::endl;
}

// Keeps the load running until its duration has passed or a signal stops it.
void apply_load(std::list<Worker>& workers, const RunOptions& options, const sigset_t& signals,
                RunRecord& run) {
  EventLoop& clock = *workers.front().loop;
  run.start = clock.get_time();
  run.clock_offset = get_monotonic_time() - run.start;
  const Duration duration = options.duration.value_or(std::chrono::years(1));
  for (Worker& worker : workers) {
    if (duration == Duration::zero()) break;
    worker.loop->post([&worker, origin = run.start] { worker.driver->start_load(origin); });
  }
  print_event("started");
  for (Duration remaining = duration; remaining > Duration::zero();
       remaining = run.start + duration - clock.get_time()) {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(remaining);
    const timespec timeout{seconds.count(), (remaining - seconds).count()};
    const int signal_number = ::sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number == SIGTERM || signal_number == SIGINT) break;
    if (signal_number != SIGUSR1) continue;
    run.marks.push_back(clock.get_time());
    for (Worker& worker : workers) {
      worker.loop->post([&worker] {
        for (RestartableVolume* volume : worker.restartable_volumes) volume->restart();
        worker.driver->add_mark();
      });
    }
    print_event("marked");
  }
  run.stop = clock.get_time();
  print_event("stopped");
}

}  // namespace

Result<Verdict> run_load(RunOptions options) {
  BULKHEAD_ASSIGN_OR_RETURN(
      list, read_volume_list(options.volume_file, options.volume_skew, options.seed));
  options.driver.group_count = list.groups.size();
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGUSR1}) sigaddset(&signals, signal_number);
  // The workers inherit the mask. Outside the load phase a signal ends the process, as usual.
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  BULKHEAD_ASSIGN_OR_RETURN(workers, start_workers(std::move(list.volumes), options));
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  if (!run_phase(workers, &LoadDriver::prefill)) {
    return absl::DeadlineExceededError("the prefill made no progress within --progress-timeout");
  }

  RunRecord run{.options = options.driver, .groups = list.groups};
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  apply_load(workers, options, signals, run);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  const bool is_drained = run_phase(workers, &LoadDriver::drain);
  const bool is_read_back = run_phase(workers, &LoadDriver::read_back);

  std::vector<const LoadDriver*> drivers;
  for (Worker& worker : workers) {
    worker.stop();
    drivers.push_back(&*worker.driver);
  }
  const nlohmann::json report = build_report(run, drivers);
  if (!options.output_file.empty()) {
    BULKHEAD_RETURN_IF_ERROR(
        write_file_atomically(options.output_file, report.dump(), FileAccess::kWorldReadable));
  }
  print_event("finished", {{"summary", report["summary"]}, {"violations", report["violations"]}});
  if (!report["violations"].empty()) return Verdict::kViolated;
  return is_drained && is_read_back ? Verdict::kPassed : Verdict::kIncomplete;
}

}  // namespace bulkhead::load

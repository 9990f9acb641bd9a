#include "sim/system/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <map>
#include <span>

#include "common/check.h"

namespace bulkhead::sim {
namespace {

// For a loop inside one event, which the simulation cannot notice.
constexpr unsigned kSeedTimeoutSeconds = 300;

struct Progress {
  std::atomic<std::uint64_t> started_count;
  std::atomic<std::uint64_t> failure_count;
};

struct WorkerState {
  std::uint64_t seed = 0;
  Statistics statistics;
};

// Zeroed values that child processes share with their parent.
template <typename Value>
class SharedArray {
 public:
  explicit SharedArray(std::size_t count)
      : size_(count * sizeof(Value)),
        memory_(mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) {
    BULKHEAD_CHECK(memory_ != MAP_FAILED);
    std::uninitialized_value_construct_n(static_cast<Value*>(memory_), count);
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(memory_, size_); }

  Value& operator[](std::size_t index) { return static_cast<Value*>(memory_)[index]; }

 private:
  std::size_t size_;
  void* memory_;
};

void report_failure(const RunnerOptions& options, Progress& progress, std::uint64_t seed,
                    const Violation& violation) {
  if (!Verdict(options.simulation.only_check).is_checked(violation.check)) return;
  ++progress.failure_count;
  fmt::print("seed {}: {}: {}\n", seed, violation.check, violation.details);
  std::fflush(stdout);
}

void run_worker(const RunnerOptions& options, Progress& progress, WorkerState& state) {
  while (progress.failure_count < options.max_failure_count) {
    std::uint64_t index = progress.started_count;
    if (index == options.seed_count) return;
    if (!progress.started_count.compare_exchange_weak(index, index + 1)) continue;
    state.seed = options.first_seed + index;
    alarm(kSeedTimeoutSeconds);
    SimulationResult result = run_simulation(state.seed, options.simulation);
    state.statistics += result.statistics;
    if (state.seed % options.determinism_interval == 0 &&
        run_simulation(state.seed, options.simulation).digest != result.digest) {
      result.violation = {"nondeterminism", "two runs differ"};
    }
    if (result.violation) report_failure(options, progress, state.seed, *result.violation);
  }
}

pid_t start_worker(const RunnerOptions& options, Progress& progress, WorkerState& state) {
  const pid_t pid = fork();
  BULKHEAD_CHECK(pid >= 0, "cannot start a worker");
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  run_worker(options, progress, state);
  _exit(0);
}

}  // namespace

RunnerResult run_seeds(const RunnerOptions& options) {
  SharedArray<Progress> shared_progress(1);
  Progress& progress = shared_progress[0];
  SharedArray<WorkerState> states(options.job_count);
  std::map<pid_t, WorkerState*> workers;
  std::fflush(stdout);
  for (unsigned index = 0; index < options.job_count; ++index) {
    workers[start_worker(options, progress, states[index])] = &states[index];
  }
  RunnerResult result;
  while (!workers.empty()) {
    int status = 0;
    const auto worker = workers.extract(wait(&status));
    if (!worker) continue;
    WorkerState& state = *worker.mapped();
    if (status == 0) {
      result.statistics += state.statistics;
      continue;
    }
    report_failure(options, progress, state.seed, {"crash", fmt::format("wait status {}", status)});
    workers[start_worker(options, progress, state)] = &state;
  }
  result.seed_count = progress.started_count;
  result.failure_count = progress.failure_count;
  return result;
}

}  // namespace bulkhead::sim

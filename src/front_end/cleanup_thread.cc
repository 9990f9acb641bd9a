#include "front_end/cleanup_thread.h"

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

namespace bulkhead {
namespace {

class CleanupThread {
 public:
  CleanupThread() {
    std::thread([this] { run_tasks(); }).detach();
  }

  void add_task(Callback task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    has_task_.notify_one();
  }

 private:
  [[noreturn]] void run_tasks() {
    while (true) {
      std::unique_lock lock(mutex_);
      has_task_.wait(lock, [this] { return !tasks_.empty(); });
      std::vector<Callback> tasks = std::exchange(tasks_, {});
      lock.unlock();
      for (Callback& task : tasks) std::exchange(task, nullptr)();
    }
  }

  std::mutex mutex_;
  std::condition_variable has_task_;
  std::vector<Callback> tasks_;
};

}  // namespace

void schedule_cleanup_task(Callback task) {
  static auto* const thread = new CleanupThread();  // The process's exit does not wait for it.
  thread->add_task(std::move(task));
}

void wait_for_cleanup_tasks(Duration timeout) {
  std::promise<void> promise;
  const std::future<void> result = promise.get_future();
  schedule_cleanup_task([promise = std::move(promise)]() mutable { promise.set_value(); });
  result.wait_for(timeout);
}

std::shared_ptr<FileDescriptor> share_client_descriptor(FileDescriptor descriptor) {
  return {new FileDescriptor(std::move(descriptor)), [](FileDescriptor* owned) {
            schedule_cleanup_task([closing = std::unique_ptr<FileDescriptor>(owned)] {});
          }};
}

}  // namespace bulkhead

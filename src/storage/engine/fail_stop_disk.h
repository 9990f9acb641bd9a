#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "common/types.h"
#include "io/disk.h"

namespace bulkhead::storage {

// A store's view of its disk. After the first failed write or flush, no write or flush starts or
// completes, because the disk's content is then unknown. Nothing completes after destruction.
class FailStopDisk {
 public:
  using FailureHandler = absl::AnyInvocable<void(const Status&)>;

  FailStopDisk(Disk& disk, FailureHandler on_failure)
      : disk_(disk), on_failure_(std::move(on_failure)) {}
  FailStopDisk(const FailStopDisk&) = delete;
  FailStopDisk& operator=(const FailStopDisk&) = delete;

  template <typename Function>
  void read(std::uint64_t offset, Buffer buffer, Function completion) {
    disk_.read(offset, std::move(buffer),
               [lifetime = get_lifetime(),
                completion = std::move(completion)](const Status& status) mutable {
                 if (!lifetime.expired()) completion(status);
               });
  }

  template <typename Function>
  // NOLINTNEXTLINE(performance-unnecessary-value-param): it misses the move in a template.
  void write(std::uint64_t offset, std::vector<Buffer> buffers, Disk::Durability durability,
             Function on_success) {
    if (has_failed_) return;
    Disk::Completion completion = require_success(std::move(on_success));
    disk_.write(offset, std::move(buffers), durability, std::move(completion));
  }

  template <typename Function>
  void flush(Function on_success) {
    if (!has_failed_) disk_.flush(require_success(std::move(on_success)));
  }

  // The failure handler may destroy the store.
  void fail(const Status& status) {
    if (std::exchange(has_failed_, true)) return;
    if (FailureHandler on_failure = std::move(on_failure_)) on_failure(status);
  }

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Expires with this object, for code that continues after calling the store's user.
  [[nodiscard]] std::weak_ptr<void> get_lifetime() const { return lifetime_; }

 private:
  template <typename Function>
  Disk::Completion require_success(Function on_success) {
    return [this, lifetime = get_lifetime(),
            on_success = std::move(on_success)](const Status& status) mutable {
      if (lifetime.expired() || has_failed_) return;
      if (status.ok()) {
        on_success();
      } else {
        fail(status);
      }
    };
  }

  Disk& disk_;
  FailureHandler on_failure_;
  bool has_failed_ = false;
  std::shared_ptr<void> lifetime_ = std::make_shared<char>();
};

}  // namespace bulkhead::storage

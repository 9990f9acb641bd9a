#include "ublk/kernel_driver.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include <array>
#include <cstring>

#include "common/bytes.h"
#include "common/callback_scope.h"
#include "common/check.h"
#include "common/file_descriptor.h"
#include "io/ring.h"

namespace bulkhead::ublk {
namespace {

constexpr std::uint32_t kFetchOpcode = _IOWR('u', UBLK_IO_FETCH_REQ, ublksrv_io_cmd);
constexpr std::uint32_t kCommitOpcode = _IOWR('u', UBLK_IO_COMMIT_AND_FETCH_REQ, ublksrv_io_cmd);
constexpr std::uint64_t kCommandUserData = kQueueDepth;  // That of a fetch is its tag.
constexpr int kTagOffsetShift = 25;
constexpr std::size_t kRequestTableSize = kQueueDepth * sizeof(ublksrv_io_desc);
constexpr std::pair kMinKernelVersion{6, 12};

using Capabilities = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

// `call_number` is SYS_capget or SYS_capset, which affect only the calling thread.
Capabilities access_capabilities(int call_number, Capabilities capabilities = {}) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  BULKHEAD_CHECK(::syscall(call_number, &header, capabilities.data()) == 0, "errno={}", errno);
  return capabilities;
}

Result<FileDescriptor> open_control_file() {
  FileDescriptor control(::open("/dev/ublk-control", O_RDWR | O_CLOEXEC));
  if (control.is_open()) return control;
  if (errno != ENOENT && errno != ENODEV) {
    return make_system_error(errno, "cannot open /dev/ublk-control (see docs/using/ublk.md)");
  }
  return absl::FailedPreconditionError(
      "this host has no /dev/ublk-control; run `modprobe ublk_drv`, which needs Linux 6.12 or "
      "later with CONFIG_BLK_DEV_UBLK, or use another protocol");
}

// Control commands need entries of 128 bytes.
Status create_ring(io_uring& ring, unsigned entry_count) {
  const int result = io_uring_queue_init(
      entry_count, &ring,
      IORING_SETUP_SQE128 | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_COOP_TASKRUN);
  return result == 0 ? Status() : make_system_error(-result, "cannot set up io_uring for ublk");
}

void submit_entries(io_uring& ring) {
  while (io_uring_sq_ready(&ring) > 0) {
    const int result = io_uring_submit(&ring);
    BULKHEAD_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -ENOMEM,
                   "io_uring_enter returned {}", result);
  }
}

template <typename Payload>
void add_entry(io_uring& ring, const FileDescriptor& file, std::uint32_t opcode,
               const Payload& payload, std::uint64_t user_data) {
  if (io_uring_sq_space_left(&ring) == 0) submit_entries(ring);
  std::array<io_uring_sqe, 2> entry{};
  entry[0].opcode = IORING_OP_URING_CMD;
  entry[0].fd = file.get();
  entry[0].cmd_op = opcode;
  entry[0].user_data = user_data;
  std::memcpy(&view_as_bytes(entry)[offsetof(io_uring_sqe, cmd)], &payload, sizeof(payload));
  std::memcpy(static_cast<void*>(io_uring_get_sqe(&ring)), &entry, sizeof(entry));
}

void submit_command(io_uring& ring, const FileDescriptor& control, std::uint32_t device_number,
                    Command command, CommandArguments arguments) {
  ublksrv_ctrl_cmd payload{};
  payload.dev_id = device_number;
  payload.queue_id = UINT16_MAX;
  payload.len = arguments.buffer.size();
  payload.addr = reinterpret_cast<std::uintptr_t>(arguments.buffer.data());
  payload.data[0] = arguments.value;
  add_entry(ring, control, static_cast<std::uint32_t>(command), payload, kCommandUserData);
  submit_entries(ring);
}

// Discards the completions of fetches.
int wait_for_command(io_uring& ring) {
  while (true) {
    io_uring_cqe* entry = nullptr;
    if (io_uring_wait_cqe(&ring, &entry) != 0) continue;
    const auto [user_data, result] = std::pair(entry->user_data, entry->res);
    io_uring_cqe_seen(&ring, entry);
    if (user_data == kCommandUserData) return result;
  }
}

// Linux 6.12 loses a request, and with it the device, if the fetches are cancelled while their
// thread is alive (journal/ublk.md). Closing their ring does that, and so does the exit of a thread
// that polls a ring. Hence the device's own ring, which signals an eventfd.
class KernelDriver final : public Driver {
 public:
  KernelDriver(EventLoop& loop, std::uint32_t device_number)
      : loop_(loop), device_number_(device_number), submit_timer_(loop) {}
  KernelDriver(const KernelDriver&) = delete;
  KernelDriver& operator=(const KernelDriver&) = delete;

  ~KernelDriver() override {
    if (!control_.is_open()) return;
    loop_.get_ring().cancel_operation(poll_id_);
    submit_entries(ring_);
    if (on_command_done_) wait_for_command(ring_);  // It may write to its buffer.
    if (!queue_.is_open()) io_uring_queue_exit(&ring_);
  }

  Status open_control() override {
    BULKHEAD_ASSIGN_OR_RETURN(control, open_control_file());
    event_ = FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!event_.is_open()) return make_system_error(errno, "cannot create an eventfd");
    BULKHEAD_RETURN_IF_ERROR(create_ring(ring_, kQueueDepth));
    if (const int result = io_uring_register_eventfd(&ring_, event_.get()); result != 0) {
      io_uring_queue_exit(&ring_);
      return make_system_error(-result, "cannot register an eventfd");
    }
    control_ = std::move(control);
    watch_completions();
    return {};
  }

  void send_command(Command command, CommandArguments arguments, CommandCallback on_done) override {
    on_command_done_ = std::move(on_done);
    submit_command(ring_, control_, device_number_, command, arguments);
  }

  // The mapping comes last. After a crash between a mapping and the fetches, the kernel would
  // refuse both a new recovery and a new mapping.
  Status open_queue(RequestHandler handler) override {
    const std::string path = fmt::format("/dev/ublkc{}", device_number_);
    if (!queue_.is_open()) {
      FileDescriptor queue(::open(path.c_str(), O_RDWR | O_CLOEXEC));
      if (!queue.is_open()) return make_system_error(errno, "cannot open {}", path);
      queue_ = std::move(queue);
      fetch_requests();
    }
    void* table = ::mmap(nullptr, kRequestTableSize, PROT_READ, MAP_SHARED, queue_.get(), 0);
    if (table == MAP_FAILED) return make_system_error(errno, "cannot map {}", path);
    requests_ = static_cast<ublksrv_io_desc*>(table);
    handler_ = std::move(handler);
    return {};
  }

  void close_queue() override {
    submit_entries(ring_);
    if (requests_ != nullptr) ::munmap(std::exchange(requests_, nullptr), kRequestTableSize);
    queue_ = FileDescriptor();
  }

  Status read_data(Tag tag, std::uint64_t offset, std::span<std::uint8_t> data) override {
    return check_copy(::pread(queue_.get(), data.data(), data.size(), get_position(tag, offset)),
                      data.size());
  }

  Status write_data(Tag tag, std::uint64_t offset, std::span<const std::uint8_t> data) override {
    return check_copy(::pwrite(queue_.get(), data.data(), data.size(), get_position(tag, offset)),
                      data.size());
  }

  void commit_request(Tag tag, int result) override {
    add_fetch(kCommitOpcode, tag, result);
    if (submit_timer_.is_pending()) return;
    submit_timer_.start(Duration::zero(), [this] { submit_entries(ring_); });
  }

 private:
  static off_t get_position(Tag tag, std::uint64_t offset) {
    return static_cast<off_t>(UBLKSRV_IO_BUF_OFFSET + (std::uint64_t{tag} << kTagOffsetShift) +
                              offset);
  }

  static Status check_copy(ssize_t result, std::size_t size) {
    if (std::cmp_equal(result, size)) return {};
    return make_system_error(result < 0 ? errno : EFAULT, "cannot copy {} bytes of a request",
                             size);
  }

  void add_fetch(std::uint32_t opcode, Tag tag, int result) {
    ublksrv_io_cmd payload{};
    payload.tag = tag;
    payload.result = result;
    add_entry(ring_, queue_, opcode, payload, tag);
  }

  // The kernel scans the partitions unless the fetches lack CAP_SYS_ADMIN. A scan would wait for
  // the volume while it holds the device's lock, which a recovery needs. One system call submits
  // them all, because the kernel cannot recover a queue that has only some.
  void fetch_requests() {
    const Capabilities original = access_capabilities(SYS_capget);
    Capabilities reduced = original;
    reduced[CAP_TO_INDEX(CAP_SYS_ADMIN)].effective &= ~CAP_TO_MASK(CAP_SYS_ADMIN);
    access_capabilities(SYS_capset, reduced);
    for (Tag tag = 0; tag < kQueueDepth; ++tag) add_fetch(kFetchOpcode, tag, 0);
    submit_entries(ring_);
    access_capabilities(SYS_capset, original);
  }

  void watch_completions() {
    poll_id_ =
        loop_.get_ring().start_poll(event_.get(), POLLIN, scope_.wrap([this](int, std::uint32_t) {
          eventfd_t count = 0;
          ::eventfd_read(event_.get(), &count);
          watch_completions();
          dispatch_completions();
        }));
  }

  // A later completion signals the eventfd again.
  void dispatch_completions() {
    for (unsigned count = io_uring_cq_ready(&ring_); count > 0; --count) {
      const io_uring_cqe& entry = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
      const auto [user_data, error_number] = std::pair(entry.user_data, std::max(-entry.res, 0));
      io_uring_cq_advance(&ring_, 1);
      if (user_data == kCommandUserData) {
        std::exchange(on_command_done_, nullptr)(error_number);
      } else if (requests_ != nullptr) {
        handler_(static_cast<Tag>(user_data), error_number, ublksrv_io_desc(requests_[user_data]));
      }
    }
  }

  EventLoop& loop_;
  const std::uint32_t device_number_;
  FileDescriptor control_;  // `ring_` exists if it is open.
  FileDescriptor event_;
  FileDescriptor queue_;
  io_uring ring_{};
  ublksrv_io_desc* requests_ = nullptr;  // By tag.
  CommandCallback on_command_done_;
  RequestHandler handler_;
  Ring::OperationId poll_id_ = 0;
  Timer submit_timer_;
  CallbackScope scope_;
};

Status check_kernel_version() {
  utsname system{};
  ::uname(&system);
  const std::vector<std::string> parts = absl::StrSplit(system.release, absl::ByAnyChar(".-"));
  std::pair version{0, 0};
  if (parts.size() >= 2 && absl::SimpleAtoi(parts[0], &version.first) &&
      absl::SimpleAtoi(parts[1], &version.second) && version >= kMinKernelVersion) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "ublk needs Linux 6.12 or later, but this host runs {}; use another protocol",
                    system.release);
}

Status check_privileges() {
  const Capabilities capabilities = access_capabilities(SYS_capget);
  if ((capabilities[CAP_TO_INDEX(CAP_SYS_ADMIN)].effective & CAP_TO_MASK(CAP_SYS_ADMIN)) != 0 &&
      ::prctl(PR_GET_IO_FLUSHER, 0, 0, 0, 0) == 1) {
    return {};
  }
  return absl::FailedPreconditionError(
      "ublk needs an agent with CAP_SYS_ADMIN and CAP_SYS_RESOURCE; see docs/using/ublk.md");
}

}  // namespace

std::unique_ptr<Driver> create_kernel_driver(EventLoop& loop, std::uint32_t device_number) {
  return std::make_unique<KernelDriver>(loop, device_number);
}

Result<std::uint64_t> query_kernel_features() {
  BULKHEAD_RETURN_IF_ERROR(check_kernel_version());
  BULKHEAD_ASSIGN_OR_RETURN(control, open_control_file());
  BULKHEAD_RETURN_IF_ERROR(check_privileges());
  io_uring ring{};
  BULKHEAD_RETURN_IF_ERROR(create_ring(ring, 1));
  std::uint64_t features = 0;
  submit_command(ring, control, 0, Command::kGetFeatures, {.buffer = view_as_bytes(features)});
  const int result = wait_for_command(ring);
  io_uring_queue_exit(&ring);
  if (result < 0) return make_system_error(-result, "cannot read the features of ublk");
  return features;
}

}  // namespace bulkhead::ublk

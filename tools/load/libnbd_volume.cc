#include "tools/load/libnbd_volume.h"

#include <libnbd.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <thread>

#include "common/file_descriptor.h"
#include "tools/load/read_write_volume.h"

namespace bulkhead::load {
namespace {

using NbdHandle = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

// libnbd's handles are thread-safe: the loop submits commands, and a thread polls the socket.
class LibnbdVolume final : public ReadWriteVolume {
 public:
  LibnbdVolume(EventLoop& loop, NbdHandle handle, FileDescriptor wakeup)
      : ReadWriteVolume(loop, nbd_get_size(handle.get())),
        handle_(std::move(handle)),
        wakeup_(std::move(wakeup)),
        thread_([this](const std::stop_token& stop) { poll_socket(stop); }) {}

  void read(ByteRange range, ReadCallback on_done) override {
    const Buffer data = Buffer::allocate(range.length);
    auto on_read = [data, on_done = std::move(on_done)](const Status& status) mutable {
      on_done(status.ok() ? Result<Buffer>(data) : status);
    };
    nbd_aio_pread(handle_.get(), data.data(), data.size(), range.offset,
                  make_completion(std::move(on_read)), 0);
    wake_if_sending();
  }

  void write(std::uint64_t offset, Buffer data, WriteCallback on_done) override {
    if (data.empty()) return loop_.post([on_done = std::move(on_done)]() mutable { on_done({}); });
    auto on_written = [data, on_done = std::move(on_done)](const Status& status) mutable {
      on_done(status);
    };
    nbd_aio_pwrite(handle_.get(), data.data(), data.size(), offset,
                   make_completion(std::move(on_written)), 0);
    wake_if_sending();
  }

 private:
  struct Command {
    EventLoop& loop;
    WriteCallback on_done;
    int error_number = ENOTCONN;  // Stays if libnbd refuses the command.
  };

  // libnbd calls `free` exactly once, also for a command that it refuses.
  nbd_completion_callback make_completion(WriteCallback on_done) {
    const auto record_result = [](void* command, int* error_number) {
      static_cast<Command*>(command)->error_number = *error_number;
      return 1;
    };
    const auto post_result = [](void* user_data) {
      std::unique_ptr<Command> command(static_cast<Command*>(user_data));
      EventLoop& loop = command->loop;
      loop.post([command = std::move(command)] {
        const int error_number = command->error_number;
        command->on_done(error_number == 0 ? Status()
                                           : make_system_error(error_number, "NBD request failed"));
      });
    };
    return {record_result, std::make_unique<Command>(Command{loop_, std::move(on_done)}).release(),
            post_result};
  }

  [[nodiscard]] bool is_sending() const {
    return (nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_WRITE) != 0;
  }

  void wake_if_sending() {
    if (is_sending()) eventfd_write(wakeup_.get(), 1);
  }

  void poll_socket(const std::stop_token& stop) {
    const std::stop_callback wake_on_stop(stop, [this] { eventfd_write(wakeup_.get(), 1); });
    nbd_handle* handle = handle_.get();
    while (!stop.stop_requested() && nbd_aio_is_dead(handle) == 0 &&
           nbd_aio_is_closed(handle) == 0) {
      const auto events = static_cast<short>(POLLIN | (is_sending() ? POLLOUT : 0));
      std::array<pollfd, 2> descriptors{
          {{nbd_aio_get_fd(handle), events, 0}, {wakeup_.get(), POLLIN, 0}}};
      ::poll(descriptors.data(), descriptors.size(), -1);
      eventfd_t count = 0;
      if (descriptors[1].revents != 0) eventfd_read(wakeup_.get(), &count);
      if ((descriptors[0].revents & ~POLLOUT) != 0) {
        nbd_aio_notify_read(handle);
      } else if (descriptors[0].revents != 0 && is_sending()) {
        nbd_aio_notify_write(handle);
      }
    }
  }

  NbdHandle handle_;
  FileDescriptor wakeup_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<AttachedVolume>> connect_libnbd_volume(EventLoop& loop,
                                                              const std::string& uri) {
  NbdHandle handle(nbd_create(), &nbd_close);
  if (handle == nullptr || nbd_connect_uri(handle.get(), uri.c_str()) != 0) {
    return make_error(StatusCode::kUnavailable, "cannot connect to {}: {}", uri, nbd_get_error());
  }
  FileDescriptor wakeup(::eventfd(0, EFD_CLOEXEC));
  if (!wakeup.is_open()) return make_system_error(errno, "cannot create an eventfd");
  return std::make_unique<LibnbdVolume>(loop, std::move(handle), std::move(wakeup));
}

}  // namespace bulkhead::load

#include "api/backup_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <nlohmann/json.hpp>

#include "common/callback_scope.h"
#include "common/check.h"
#include "common/file_descriptor.h"
#include "common/spawn_options.h"
#include "io/ring.h"

namespace bulkhead {
namespace {

Status spawn_worker(const FileDescriptor& socket) {
  SpawnOptions options(socket, socket);
  posix_spawn_file_actions_addclosefrom_np(&options.actions, STDERR_FILENO + 1);
  std::array<std::string, 3> words{"bulkhead", "backup", "run-worker"};
  std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data()};
  // After a package upgrade, this path is still the program of the running API.
  const int error = posix_spawn(nullptr, "/proc/self/exe", &options.actions, &options.attributes,
                                arguments.data(), environ);
  return error == 0 ? Status() : make_system_error(error, "cannot start a backup worker");
}

// `text` is CODE JSON_STRING.
Status parse_worker_error(const std::string& text) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, absl::MaxSplits(' ', 1));
  const auto message = nlohmann::json::parse(fields.second, nullptr, false);
  int code = 0;
  BULKHEAD_CHECK(absl::SimpleAtoi(fields.first, &code) && code != 0 && message.is_string());
  return {static_cast<StatusCode>(code), message.get<std::string>()};
}

class BackupProcess final : public BackupWorker {
 public:
  BackupProcess(EventLoop& loop, FileDescriptor socket, Handlers handlers)
      : loop_(loop),
        socket_(std::make_shared<FileDescriptor>(std::move(socket))),
        handlers_(std::move(handlers)) {
    wait_for_output();
  }

  // This ends the worker's input, and the pending poll.
  ~BackupProcess() override { ::shutdown(socket_->get(), SHUT_RDWR); }

 private:
  void wait_for_output() {
    loop_.get_ring().start_poll(
        socket_->get(), POLLIN,
        scope_.wrap([this, socket = socket_](int, std::uint32_t) { read_output(); }));
  }

  void read_output() {
    std::array<char, 64 * kKiB> bytes;
    const ssize_t size = ::recv(socket_->get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) return wait_for_output();
    if (size <= 0) {
      return report_result(absl::AbortedError(
          "the backup worker exited without a result; repeat the call to resume the job"));
    }
    for (const char byte : std::string_view(bytes.data(), size)) {
      if (byte != '\n') {
        line_ += byte;
        continue;
      }
      std::pair<std::string, std::string> fields =
          absl::StrSplit(std::exchange(line_, {}), absl::MaxSplits(' ', 1));
      if (fields.first == "result") return report_result(std::move(fields.second));
      if (fields.first == "error") return report_result(parse_worker_error(fields.second));
      if (fields.first == "progress") handlers_.on_progress(std::move(fields.second));
    }
    wait_for_output();
  }

  void report_result(Result<std::string> result) {
    std::exchange(handlers_.on_done, nullptr)(std::move(result));
  }

  EventLoop& loop_;
  std::shared_ptr<FileDescriptor> socket_;
  Handlers handlers_;
  std::string line_;
  CallbackScope scope_;
};

}  // namespace

Result<std::unique_ptr<BackupWorker>> start_backup_process(EventLoop& loop,
                                                           const pb::BackupWorkerInput& input,
                                                           BackupWorker::Handlers handlers) {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error(errno, "cannot create the socket of a backup worker");
  }
  FileDescriptor socket(descriptors[0]);
  const FileDescriptor worker_socket(descriptors[1]);
  // The limits of an HTTP request keep `input` far below the socket's buffer size.
  if (!google::protobuf::util::SerializeDelimitedToFileDescriptor(input, socket.get())) {
    return make_system_error(errno, "cannot write the input of a backup worker");
  }
  BULKHEAD_RETURN_IF_ERROR(spawn_worker(worker_socket));
  return std::make_unique<BackupProcess>(loop, std::move(socket), std::move(handlers));
}

}  // namespace bulkhead

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "io/file_disk.h"
#include "tests/unit/io/loop_test_base.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

// Runs an echo server, which holds a disk file, in a child process.
class ProcessFaultTest : public LoopTestBase {
 protected:
  void SetUp() override {
    child_id_ = ::fork();
    ASSERT_GE(child_id_, 0);
    if (child_id_ == 0) run_echo_server();
    ASSERT_TRUE(run_until([&] {
      if (!client_) connect();
      return echoed_size_ == 1;
    }));
  }

  void TearDown() override { kill_child(); }

  void kill_child() {
    if (child_id_ <= 0) return;
    ::kill(child_id_, SIGKILL);
    ::waitpid(std::exchange(child_id_, 0), nullptr, 0);
  }

  [[noreturn]] void run_echo_server() {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    const auto loop = EventLoop::create().value();
    const auto disk = open_file_disk(*loop, disk_options_).value();
    std::unique_ptr<Stream> peer;
    const auto listener = listen_for_streams(*loop, {.address = address_}, [&](auto stream) {
      peer = std::move(stream);
      peer->set_handlers({.on_data = [&](const Buffer& bytes) { peer->write(bytes); }});
    });
    loop->run();
    std::_Exit(1);
  }

  void connect() {
    client_ = connect_stream(*loop_, {.address = address_});
    client_->set_handlers({.on_data = [&](const Buffer& bytes) { echoed_size_ += bytes.size(); },
                           .on_closed = [&](const Status&) { client_.reset(); }});
    client_->write(Buffer::copy_from("x"));
  }

  const TemporaryDirectory directory_;
  const DiskFileOptions disk_options_{directory_ / "disk", kMiB};
  const std::string address_ = find_free_address();
  pid_t child_id_ = 0;
  std::unique_ptr<Stream> client_;
  std::size_t echoed_size_ = 0;
};

TEST_F(ProcessFaultTest, PausesLoseNoBytes) {
  constexpr int kPauseCount = 50;
  for (int index = 0; index < kPauseCount; ++index) {
    ASSERT_TRUE(client_);
    client_->write(Buffer::allocate_zeroed(kMiB));
    for (const int signal_number : {SIGSTOP, SIGCONT}) {
      ::kill(child_id_, signal_number);
      run_for(std::chrono::microseconds(300));
    }
  }
  EXPECT_TRUE(run_until([&] { return echoed_size_ == 1 + kPauseCount * kMiB; }));
}

TEST_F(ProcessFaultTest, SuccessorTakesOverPortAndDiskRightAfterKill) {
  kill_child();
  EXPECT_EQ(listen_for_streams(*loop_, {.address = address_}, [](auto) {}).status(), Status());
  EXPECT_EQ(open_disk_file(disk_options_).status(), Status());
  EXPECT_TRUE(run_until([&] { return !client_; }));
}

}  // namespace
}  // namespace bulkhead

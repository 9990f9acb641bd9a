#include "io/file_disk.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "io/ring.h"
#include "tests/unit/io/loop_test_base.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

class FileDiskTest : public LoopTestBase, public testing::WithParamInterface<const char*> {
 protected:
  Status wait_for_completion(const std::function<void(Disk::Completion)>& start) {
    std::optional<Status> result;
    start([&](const Status& status) { result = status; });
    EXPECT_FALSE(result) << "the completion ran inside the call";
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result.value_or(absl::UnknownError("timeout"));
  }

  Result<std::string> read_text(Disk& disk, std::uint64_t offset, std::size_t size) {
    const Buffer buffer = Buffer::allocate(size);
    BULKHEAD_RETURN_IF_ERROR(
        wait_for_completion([&](auto done) { disk.read(offset, buffer, std::move(done)); }));
    return std::string(buffer.as_string_view());
  }

  const TemporaryDirectory directory_{GetParam()};
  const DiskFileOptions options_{.path = directory_ / "disk", .creation_size = 16 * kMiB + 1};
};

INSTANTIATE_TEST_SUITE_P(All, FileDiskTest, testing::Values("/var/tmp", "/dev/shm"));

TEST_P(FileDiskTest, RangeViewWritesAtItsOffsetAndDataSurvivesReopening) {
  auto view = create_file_disk(*loop_, open_disk_file(options_).value(), {8 * kMiB, 8 * kMiB});
  const std::string text = make_random_text(1500 * kBlockSize);
  std::vector<Buffer> buffers;  // More than one system call takes.
  for (std::size_t offset = 0; offset < text.size(); offset += kBlockSize) {
    buffers.push_back(Buffer::copy_from(text.substr(offset, kBlockSize)));
  }
  EXPECT_EQ(wait_for_completion([&](auto done) {
              view->write(kBlockSize, buffers, Disk::Durability::kDurable, std::move(done));
            }),
            Status());
  EXPECT_EQ(wait_for_completion([&](auto done) { view->flush(std::move(done)); }), Status());
  view.reset();

  const auto disk = open_file_disk(*loop_, {options_.path, kGiB}).value();
  EXPECT_EQ(disk->get_size(), 16 * kMiB);
  EXPECT_TRUE(read_text(*disk, 8 * kMiB + kBlockSize, text.size()).value() == text);
  EXPECT_EQ(read_text(*disk, 8 * kMiB, kBlockSize).value(), std::string(kBlockSize, '\0'));
  EXPECT_EQ(std::filesystem::status(options_.path).permissions(), std::filesystem::perms(0600));
}

TEST_P(FileDiskTest, RefusesMissingAndLockedFiles) {
  EXPECT_EQ(open_disk_file({options_.path}).status().code(), StatusCode::kNotFound);
  const auto file = open_disk_file(options_).value();
  EXPECT_THAT(get_message(open_disk_file(options_).status()), testing::HasSubstr("in use"));
}

TEST_P(FileDiskTest, ReadPastTruncationFails) {
  const auto disk = open_file_disk(*loop_, options_).value();
  std::filesystem::resize_file(options_.path, kBlockSize);
  EXPECT_FALSE(read_text(*disk, 0, 2 * kBlockSize).ok());
}

TEST_P(FileDiskTest, TransferDoesNotDelayTheSendsOfItsIteration) {
  const auto disk = open_file_disk(*loop_, options_).value();
  const Buffer buffer = Buffer::copy_from(std::string(kBlockSize, 'x'));
  std::uint8_t byte_at_send = 0;
  EXPECT_EQ(wait_for_completion([&](auto done) {
              disk->read(0, buffer, std::move(done));
              loop_->schedule_flush([&] { byte_at_send = *buffer.data(); });
            }),
            Status());
  EXPECT_EQ(byte_at_send, 'x');
  EXPECT_EQ(*buffer.data(), 0);
}

TEST_P(FileDiskTest, DestructionStopsCallbacks) {
  auto disk = open_file_disk(*loop_, options_).value();
  int call_count = 0;
  for (int index = 0; index < 300; ++index) {
    disk->read(0, Buffer::allocate(kBlockSize), [&](const Status&) {
      disk.reset();
      ++call_count;
    });
  }
  ASSERT_TRUE(run_until([&] { return !disk; }));
  run_for(std::chrono::milliseconds(5));
  EXPECT_EQ(call_count, 1);
}

// The kernel refuses a write to memory that the process cannot read.
class UnreadableBlock {
 public:
  UnreadableBlock() { EXPECT_EQ(::mprotect(buffer_.data(), kBlockSize, PROT_NONE), 0); }
  UnreadableBlock(const UnreadableBlock&) = delete;
  UnreadableBlock& operator=(const UnreadableBlock&) = delete;
  ~UnreadableBlock() { ::mprotect(buffer_.data(), kBlockSize, PROT_READ | PROT_WRITE); }

  [[nodiscard]] const Buffer& get_buffer() const { return buffer_; }

 private:
  Buffer buffer_ = Buffer::allocate(kBlockSize);
};

TEST_P(FileDiskTest, FailedWriteOfOneShardFailsTheWritesAndFlushesOfAnother) {
  const auto file = open_disk_file(options_).value();
  const auto first = create_file_disk(*loop_, file, {0, 8 * kMiB});
  const auto second = create_file_disk(*loop_, file, {8 * kMiB, 8 * kMiB});
  const UnreadableBlock block;
  const Status error = wait_for_completion([&](auto done) {
    first->write(0, {block.get_buffer()}, Disk::Durability::kCached, std::move(done));
  });
  ASSERT_FALSE(error.ok());

  EXPECT_EQ(wait_for_completion([&](auto done) { second->flush(std::move(done)); }), error);
  EXPECT_EQ(wait_for_completion([&](auto done) {
              second->write(0, {Buffer::copy_from(std::string(kBlockSize, 'x'))},
                            Disk::Durability::kDurable, std::move(done));
            }),
            error);
  EXPECT_EQ(read_text(*second, 0, kBlockSize).value(), std::string(kBlockSize, '\0'));
}

// /dev/null accepts a write with RWF_DSYNC, and fails a flush.
TEST_P(FileDiskTest, DurableWriteThatMayWaitForSpaceHasItsOwnFlush) {
  const auto file = std::make_shared<DiskFile>();
  file->path = "/dev/null";
  file->descriptor = FileDescriptor(::open("/dev/null", O_RDWR | O_CLOEXEC));
  file->size = kMiB;
  const auto disk = create_file_disk(*loop_, file, {0, kMiB});
  const auto write_block = [&](auto done) {
    disk->write(0, {Buffer::allocate_zeroed(kBlockSize)}, Disk::Durability::kDurable,
                std::move(done));
  };
  EXPECT_EQ(wait_for_completion(write_block), Status());
  disk->enable_waiting_for_space();
  EXPECT_TRUE(get_message(wait_for_completion(write_block)).starts_with("cannot flush"));
}

// A store's recovery goes on without the second copy of its metadata.
TEST_P(FileDiskTest, WriteThatFindsNoSpaceInASparseFileFailsNoOtherWrite) {
  const auto file = std::make_shared<DiskFile>();
  file->path = "/dev/full";
  file->descriptor = FileDescriptor(::open("/dev/full", O_RDWR | O_CLOEXEC));
  file->size = kMiB;
  file->discards = true;
  const auto disk = create_file_disk(*loop_, file, {0, kMiB});
  EXPECT_FALSE(wait_for_completion([&](auto done) {
                 disk->write(0, {Buffer::allocate_zeroed(kBlockSize)}, Disk::Durability::kDurable,
                             std::move(done));
               }).ok());
  EXPECT_EQ(file->write_tracker.get_status(), Status());
}

TEST_P(FileDiskTest, FileIsUnlinkedOnceItHasNoName) {
  const auto file = open_disk_file(options_).value();
  std::filesystem::rename(options_.path, directory_ / "renamed");
  EXPECT_FALSE(is_unlinked(*file));
  std::filesystem::remove(directory_ / "renamed");
  EXPECT_TRUE(is_unlinked(*file));
}

// Two shards with their own loops. The other shard has a write in flight whose result it has not
// seen when this one's flush and log write return from the kernel.
class OverlappingWriteTest : public FileDiskTest {
 protected:
  void start_operations(const Buffer& other_data) {
    other_disk_->write(0, {other_data}, Disk::Durability::kDurable, [](const Status&) {});
    other_loop_->get_ring().submit_and_wait(std::chrono::seconds(30));
    const auto record_result = [this](const Status& status) { results_.push_back(status); };
    disk_->flush(record_result);
    disk_->write(0, {Buffer::allocate_zeroed(kBlockSize)}, Disk::Durability::kDurable,
                 record_result);
    run_for(std::chrono::milliseconds(200));
    EXPECT_THAT(results_, testing::IsEmpty());
  }

  void expect_results(bool is_ok) {
    ASSERT_TRUE(run_until([&] { return results_.size() == 2; }));
    for (const Status& result : results_) EXPECT_EQ(result.ok(), is_ok) << result;
  }

  void stop_other_shard() {
    other_disk_.reset();
    other_loop_.reset();
  }

  const UnreadableBlock unreadable_block_;
  const std::shared_ptr<const DiskFile> file_ = open_disk_file(options_).value();
  std::unique_ptr<EventLoop> other_loop_ = EventLoop::create().value();
  std::unique_ptr<Disk> other_disk_ = create_file_disk(*other_loop_, file_, {0, 8 * kMiB});
  std::unique_ptr<Disk> disk_ = create_file_disk(*loop_, file_, {8 * kMiB, 8 * kMiB});
  std::vector<Status> results_;
};

INSTANTIATE_TEST_SUITE_P(All, OverlappingWriteTest, testing::Values("/var/tmp"));

TEST_P(OverlappingWriteTest, LateErrorFailsFlushAndLogWriteThatTheKernelCompleted) {
  start_operations(unreadable_block_.get_buffer());
  other_loop_->get_ring().dispatch_completions();
  expect_results(/*is_ok=*/false);
}

TEST_P(OverlappingWriteTest, ErrorOfAStoppedShardIsNotLost) {
  start_operations(unreadable_block_.get_buffer());
  stop_other_shard();
  expect_results(/*is_ok=*/false);
}

TEST_P(OverlappingWriteTest, SuccessOfAStoppedShardCompletesTheOthers) {
  start_operations(Buffer::allocate_zeroed(kBlockSize));
  stop_other_shard();
  expect_results(/*is_ok=*/true);
}

}  // namespace
}  // namespace bulkhead

#include "client/io_queue.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "protocol/error.h"
#include "tests/unit/client/filled_buffer.h"

namespace bulkhead {
namespace {

// A queue and a server that executes and answers its requests in any order.
struct QueueDriver {
  void send_requests() {
    while (auto request = queue.start_next(last_id + 1)) in_flight[++last_id] = *request;
  }

  Buffer execute(const IoQueue::Request& request) {
    const auto bytes = std::span(content).subspan(request.range.offset, request.range.length);
    if (request.kind == pb::IoRequest::READ) return Buffer::copy_from(bytes);
    std::ranges::fill(bytes, 0);
    std::ranges::copy(request.payload.as_span(), bytes.begin());
    return {};
  }

  void answer(std::size_t index) {
    const auto node = in_flight.extract(std::next(in_flight.begin(), static_cast<int>(index)));
    ASSERT_TRUE(queue.handle_reply(node.key(), {}, execute(node.mapped())));
    send_requests();
  }

  [[nodiscard]] bool has_overlapping_writes() const {
    for (const auto& [left_id, left] : in_flight) {
      for (const auto& [right_id, right] : in_flight) {
        if (left_id < right_id && left.range.overlaps(right.range)) return true;
      }
    }
    return false;
  }

  IoQueue::Completion count_completion() {
    ++pending_count;
    return [this](const Status& status, const pb::IoReply&, const Buffer&) {
      --pending_count;
      failure_count += status.ok() ? 0 : 1;
    };
  }

  IoQueue queue;
  std::vector<std::uint8_t> content = std::vector<std::uint8_t>(8 * kBlockSize);
  std::map<std::uint64_t, IoQueue::Request> in_flight;
  std::uint64_t last_id = 0;
  int pending_count = 0;
  int failure_count = 0;
};

std::size_t draw(std::size_t limit) {
  return *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, limit));
}

RC_GTEST_PROP(IoQueueTest, WritesApplyInOrderUnderAnyReplyOrderAndResend, ()) {
  QueueDriver driver;
  std::vector<std::uint8_t> expected = driver.content;
  for (std::uint8_t value = 1; value < 120; ++value) {
    const std::size_t action = draw(10);
    if (action < 6) {
      const std::size_t start = draw(kBlockSize / 512) * 512;
      const ByteRange range =
          action < 3 ? ByteRange{draw(3) * kBlockSize + start, 1 + draw(kBlockSize - start - 1)}
                     : ByteRange{draw(4) * kBlockSize, (1 + draw(3)) * kBlockSize};
      std::fill_n(expected.data() + range.offset, range.length, action == 5 ? 0 : value);
      if (action == 5) {
        driver.queue.push_write_zeros(range, driver.count_completion());
      } else {
        driver.queue.push_write(range.offset, make_data(range.length, value),
                                driver.count_completion());
      }
    } else if (action == 6) {
      for (const auto& [id, request] : std::exchange(driver.in_flight, {})) {
        if (draw(2) == 0) driver.execute(request);
      }
      driver.queue.requeue_in_flight();
    } else if (!driver.in_flight.empty()) {
      driver.answer(draw(driver.in_flight.size()));
    }
    if (draw(3) != 0) driver.send_requests();
    RC_ASSERT(!driver.has_overlapping_writes());
  }
  driver.send_requests();
  while (!driver.in_flight.empty()) driver.answer(draw(driver.in_flight.size()));
  RC_ASSERT(driver.pending_count == 0 && driver.queue.is_empty() && !driver.queue.has_write());
  RC_ASSERT(driver.content == expected);
}

RC_GTEST_PROP(IoQueueTest, RestoredWritesApplyInOrderAndStaySent, ()) {
  QueueDriver driver;
  std::vector<std::uint8_t> expected = driver.content;
  for (std::uint8_t value = 1; value < 30; ++value) {
    const ByteRange range = draw(2) == 0
                                ? ByteRange{draw(24) * 512, 512}
                                : ByteRange{draw(4) * kBlockSize, (1 + draw(3)) * kBlockSize};
    std::fill_n(expected.data() + range.offset, range.length, value);
    driver.queue.push_write(range.offset, make_data(range.length, value),
                            driver.count_completion());
    driver.send_requests();
    if (draw(3) == 0) driver.answer(draw(driver.in_flight.size()));
  }
  for (const auto& [id, request] : driver.in_flight) {
    if (draw(2) == 0) driver.execute(request);
  }
  PayloadWriter payloads;
  driver.queue.collect_payloads(payloads);
  RC_ASSERT(payloads.write_payloads().ok());
  pb::SavedSession saved;
  // The file is not written again, so collect_payloads() must have added every payload.
  driver.queue.save_writes(saved, payloads);

  QueueDriver successor;
  successor.content = driver.content;
  successor.queue.restore_writes(
      saved, PayloadReader::map_file(FileDescriptor(::dup(payloads.get_file().get()))).value());
  RC_ASSERT(successor.queue.has_sent_write() == driver.queue.has_sent_write());
  successor.queue.add_write_completions({0, expected.size()},
                                        [&] { return successor.count_completion(); });
  successor.send_requests();
  while (successor.pending_count > 0) successor.answer(draw(successor.in_flight.size()));
  RC_ASSERT(successor.queue.is_empty() && !successor.queue.has_sent_write());
  RC_ASSERT(successor.content == expected);
}

TEST(IoQueueTest, InjectedBugSendsOverlappingWrites) {
  set_injected_bugs("overlapping_writes");
  QueueDriver driver;
  set_injected_bugs("");
  driver.queue.push_write(0, make_data(kBlockSize, 1), driver.count_completion());
  driver.queue.push_write(0, make_data(kBlockSize, 2), driver.count_completion());
  driver.send_requests();
  EXPECT_TRUE(driver.has_overlapping_writes());
}

TEST(IoQueueTest, SectorWritesThatCoverABlockBecomeOneWriteWithoutARead) {
  QueueDriver driver;
  for (std::uint64_t offset = 0; offset < kBlockSize; offset += 512) {
    driver.queue.push_write(offset, make_data(512, 1), driver.count_completion());
  }
  driver.send_requests();
  driver.answer(0);
  EXPECT_EQ(driver.last_id, 1);
  EXPECT_EQ(driver.pending_count, 0);
}

TEST(IoQueueTest, QueuedOverlappingWritesBecomeOneRequest) {
  QueueDriver driver;
  for (std::uint8_t value = 1; value <= 100; ++value) {
    driver.queue.push_write((value % 2) * kBlockSize, make_data(2 * kBlockSize, value),
                            driver.count_completion());
    driver.send_requests();
  }
  driver.answer(0);
  driver.answer(0);
  EXPECT_EQ(driver.last_id, 2);
  EXPECT_EQ(driver.pending_count, 0);
  EXPECT_EQ(driver.content[kBlockSize], 100);
  EXPECT_EQ(driver.content[2 * kBlockSize], 99);
}

TEST(IoQueueTest, MergedWriteStaysWithinTheRequestLimit) {
  QueueDriver driver;
  driver.content.resize(kMaxIoSize + kBlockSize);
  driver.queue.push_write(0, make_data(kMaxIoSize, 1), driver.count_completion());
  driver.queue.push_write(kBlockSize, make_data(kMaxIoSize, 2), driver.count_completion());
  driver.send_requests();
  EXPECT_EQ(driver.in_flight.at(1).range.length, kMaxIoSize);
  driver.answer(0);
  driver.answer(0);
  EXPECT_EQ(driver.content[kBlockSize], 2);
}

TEST(IoQueueTest, WholeBlockWriteSucceedsAfterAFailedBaseRead) {
  QueueDriver driver;
  driver.queue.push_write(0, make_data(512, 1), driver.count_completion());
  driver.send_requests();
  driver.queue.push_write(0, make_data(kBlockSize, 2), driver.count_completion());
  pb::IoReply reply;
  *reply.mutable_error() = to_wire_error(absl::DataLossError("bad block"));
  ASSERT_TRUE(driver.queue.handle_reply(1, reply, {}));
  driver.in_flight.clear();
  driver.send_requests();
  driver.answer(0);
  EXPECT_EQ(driver.failure_count, 1);
  EXPECT_EQ(driver.content[0], 2);
}

TEST(IoQueueTest, RefusesAReadReplyOfTheWrongLength) {
  QueueDriver driver;
  driver.queue.push_read({0, kBlockSize}, driver.count_completion());
  driver.send_requests();
  EXPECT_FALSE(driver.queue.handle_reply(1, {}, make_data(512, 1)));
  EXPECT_EQ(driver.pending_count, 1);
}

TEST(IoQueueTest, StaysWithinTheSessionLimitsAndKeepsRoomForOtherReads) {
  for (const std::uint64_t size : {kBlockSize, kMaxIoSize}) {
    QueueDriver driver;
    const Buffer data = make_data(size, 1);
    for (std::uint64_t index = 0; index < 2000; ++index) {
      driver.queue.push_write(index * size, data, driver.count_completion());
      driver.queue.push_read({index * size, size}, driver.count_completion());
    }
    driver.send_requests();
    const std::size_t held_count = driver.in_flight.size();
    for (int index = 0; index < 2000; ++index) {
      driver.queue.push_read({kTiB, size}, driver.count_completion());
    }
    driver.send_requests();
    EXPECT_GT(driver.in_flight.size(), held_count);
    EXPECT_LE(driver.in_flight.size(), 1024);
    EXPECT_LE(driver.in_flight.size() * size, 32 * kMiB);
  }
}

TEST(IoQueueTest, ReadDoesNotWaitForAllQueuedWrites) {
  IoQueue queue;
  const auto ignore = [](const Status&, const pb::IoReply&, const Buffer&) {};
  for (std::uint64_t index = 1; index <= 10; ++index)
    queue.push_write(index * kBlockSize, make_data(kBlockSize, 1), ignore);
  queue.push_read({0, kBlockSize}, ignore);
  EXPECT_EQ(queue.start_next(1).value_or(IoQueue::Request()).kind, pb::IoRequest::WRITE);
  EXPECT_EQ(queue.start_next(2).value_or(IoQueue::Request()).range, (ByteRange{0, kBlockSize}));
}

}  // namespace
}  // namespace bulkhead

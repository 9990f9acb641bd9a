#include "daemon/background_writer.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/base_sink.h>

#include <future>

#include "daemon/logging.h"

namespace bulkhead {
namespace {

using testing::ElementsAre;

// Blocks every write until `release` is set.
struct BlockedSink final : spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    released.wait();
    lines.emplace_back(message.payload.begin(), message.payload.end());
  }
  void flush_() override {}

  std::promise<void> release;
  std::future<void> released = release.get_future();
  std::vector<std::string> lines;
};

TEST(BackgroundWriterTest, DropsAndCountsLinesWhileTheOutputIsBlocked) {
  const auto sink = std::make_shared<BlockedSink>();
  const auto writer = std::make_shared<BackgroundWriter>(sink, 3 * sizeof("message='0'") - 1);
  const auto logger = create_logger("a-1", writer);
  for (int number = 0; number < 10; ++number) logger->info("{}", number);
  EXPECT_EQ(writer->get_dropped_count(), 7);
  sink->release.set_value();
  logger->flush();
  logger->info("last");
  logger->flush();
  EXPECT_THAT(sink->lines, ElementsAre(R"(message="0")", R"(message="1")", R"(message="2")",
                                       R"(message="last" dropped_lines=7)"));
}

TEST(BackgroundWriterTest, BlockedOutputDoesNotBlockDestruction) {
  const auto sink = std::make_shared<BlockedSink>();
  EXPECT_TRUE(BackgroundWriter(sink, 100).try_write({"a-1", spdlog::level::info, "line"}));
  EXPECT_TRUE(sink->lines.empty());
  sink->release.set_value();
}

TEST(BackgroundWriterTest, CountsLinesThatTheOutputRefuses) {
  BackgroundWriter writer(create_descriptor_sink(-1), 100);
  EXPECT_TRUE(writer.try_write({"a-1", spdlog::level::info, "line"}));
  writer.flush();
  EXPECT_EQ(writer.get_dropped_count(), 1);
}

}  // namespace
}  // namespace bulkhead

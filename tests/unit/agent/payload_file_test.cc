#include "protocol/payload_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace bulkhead {
namespace {

PayloadReader map_payloads(const PayloadWriter& writer) {
  return PayloadReader::map_file(FileDescriptor(::dup(writer.get_file().get()))).value();
}

TEST(PayloadFileTest, PayloadThatIsAddedAgainIsNotWrittenAgain) {
  PayloadWriter writer;
  const Buffer early = Buffer::copy_from("early");
  writer.add_payload(early);
  writer.add_payload(Buffer::copy_from("done"));
  ASSERT_TRUE(writer.write_payloads().ok());
  const pb::SavedPayload saved_late = writer.add_payload(Buffer::copy_from("late"));
  const pb::SavedPayload saved_early = writer.add_payload(early);
  const pb::SavedPayload saved_prefix = writer.add_payload(early.slice(0, 3));
  ASSERT_TRUE(writer.write_payloads().ok());
  EXPECT_EQ(::lseek(writer.get_file().get(), 0, SEEK_END), 5 + 4 + 4 + 3);

  const Buffer late = map_payloads(writer).get_payload(saved_late);
  EXPECT_EQ(late.as_string_view(), "late");
  const PayloadReader reader = map_payloads(writer);
  EXPECT_EQ(reader.get_payload(saved_early).as_string_view(), "early");
  EXPECT_EQ(reader.get_payload(saved_prefix).as_string_view(), "ear");
}

TEST(PayloadFileTest, InheritedPayloadStaysInItsFile) {
  PayloadWriter first;
  const pb::SavedPayload saved_first = first.add_payload(Buffer::copy_from("first"));
  ASSERT_TRUE(first.write_payloads().ok());
  const PayloadReader inherited = map_payloads(first);

  PayloadWriter second(inherited.get_mapping().lock());
  const pb::SavedPayload saved_second = second.add_payload(Buffer::copy_from("second"));
  const pb::SavedPayload saved_rest =
      second.add_payload(inherited.get_payload(saved_first).slice(2, 3));
  ASSERT_TRUE(second.write_payloads().ok());
  EXPECT_EQ(::lseek(second.get_file().get(), 0, SEEK_END), 5 + 6);
  EXPECT_EQ(map_payloads(second).get_payload(saved_second).as_string_view(), "second");
  EXPECT_EQ(map_payloads(second).get_payload(saved_rest).as_string_view(), "rst");
}

TEST(PayloadFileTest, EmptyPayloadNeedsNoContent) {
  PayloadWriter writer;
  const pb::SavedPayload saved = writer.add_payload({});
  ASSERT_TRUE(writer.write_payloads().ok());
  EXPECT_TRUE(map_payloads(writer).get_payload(saved).empty());
}

}  // namespace
}  // namespace bulkhead

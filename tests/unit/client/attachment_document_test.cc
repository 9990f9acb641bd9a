#include "client/attachment_document.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace bulkhead {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kReply = R"({"id": "vol-a-0-1", "name": "data", "zone": "a", "host": "h",
  "controllers": ["c:1"], "config": {"volume_id": "1", "size_bytes": "8192",
  "primary": {"address": "p:1"}, "mirror": {"address": "m:1"}, "attachment_secret": "c2VjcmV0"}})";

std::string get_error(const char* original, const char* replacement) {
  return get_message(
      parse_attachment_document(absl::StrReplaceAll(kReply, {{original, replacement}})).status());
}

TEST(AttachmentDocumentTest, SurvivesFormattingAndParsing) {
  const auto parsed = parse_attachment_document(kReply);
  ASSERT_TRUE(parsed.ok()) << parsed.status();
  const auto stored = parse_attachment_document(format_attachment_document(*parsed));
  ASSERT_TRUE(stored.ok()) << stored.status();
  const VolumeAttachment attachment = to_volume_attachment(*stored);
  EXPECT_EQ(attachment.config.attachment_secret(), "secret");
  EXPECT_EQ(attachment.controllers, std::vector<std::string>{"c:1"});
}

// A segment without a stored config takes the volume's attachment number.
TEST(AttachmentDocumentTest, VolumeHasTheHighestAttachmentNumberOfItsSegments) {
  pb::AttachmentDocument document;
  pb::VolumeConfig segment;
  segment.mutable_layout()->set_segment_size_bytes(kMiB);
  segment.set_attachment_number(1);
  *document.mutable_config() = segment;
  segment.set_attachment_number(3);
  store_config(document, segment);
  EXPECT_EQ(document.config().attachment_number(), 3);

  segment.set_volume_id(1);
  segment.set_attachment_number(2);
  segment.set_change_count(1);
  store_config(document, segment);
  EXPECT_EQ(document.config().attachment_number(), 3);
}

TEST(AttachmentDocumentTest, NamesTheInvalidField) {
  EXPECT_THAT(get_error("vol-a-0-1", "../escape"), HasSubstr("field id"));
  EXPECT_THAT(get_error("8192", "8193"), HasSubstr("config.size_bytes"));
  EXPECT_THAT(get_error("c2VjcmV0", ""), HasSubstr("config.attachment_secret"));
  EXPECT_THAT(get_error(R"("host": "h")", R"("format_version": 9)"), HasSubstr("format_version 9"));
  EXPECT_THAT(get_error(R"("host": "h")", R"("socket_name": "../x")"), HasSubstr("socket_name"));
}

TEST(AttachmentDocumentTest, SyntaxErrorDoesNotQuoteTheSecret) {
  EXPECT_THAT(get_error("c2VjcmV0\"", "c2VjcmV0\" x"),
              AllOf(HasSubstr("not JSON"), Not(HasSubstr("c2Vj"))));
}

}  // namespace
}  // namespace bulkhead

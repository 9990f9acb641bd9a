#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "backup/manifest.h"
#include "backup/object_codec.h"
#include "backup/object_store.h"
#include "backup/region_index.h"
#include "backup/s3_reply.h"
#include "http/message.h"

namespace bulkhead::backup {
namespace {

constexpr ByteRange kPlannedRegion{64 * kBlockSize, 64 * kBlockSize};

std::string mutate_text(std::string text) {
  if (text.empty()) return text;
  const auto index = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, text.size()));
  if (*rc::gen::arbitrary<bool>()) return text.substr(0, index);
  text[index] = static_cast<char>(text[index] ^ *rc::gen::inRange(1, 256));
  return text;
}

std::vector<ByteRange> generate_ranges() {
  std::vector<ByteRange> ranges(*rc::gen::inRange(0, 6));
  for (ByteRange& range : ranges) {
    range = {*rc::gen::resize(100, rc::gen::inRange(60, 130)) * kBlockSize,
             *rc::gen::inRange(1, 30) * kBlockSize};
  }
  return ranges;
}

RegionIndex generate_index() {
  RegionIndex index;
  for (int count = *rc::gen::inRange(1, 6); count > 0; --count) {
    index = plan_index(index, {generate_ranges(), generate_ranges()}, kPlannedRegion,
                       fmt::format("{:016x}", count), 8 * kBlockSize);
  }
  return index;
}

RC_GTEST_PROP(ObjectCodecTest, ReturnsTheContentOrAnError, (const std::string& content)) {
  const std::string object = encode_object("key", content);
  RC_ASSERT(decode_object("key", object, content.size()).value() == content);
  RC_ASSERT(!decode_object("other", object, content.size()).ok());
  RC_ASSERT(content.empty() || !decode_object("key", object, content.size() - 1).ok());
  RC_ASSERT(decode_object("key", mutate_text(object), kMiB).value_or(content) == content);
}

TEST(ObjectCodecTest, ReadsVersions1And2AndRefusesAnother) {
  std::string object = absl::HexStringToBytes(
      "502a4d182c00000042554c4b4845414401000000"
      "0c8c3e839e74620505e70984588b5bcb5e3cc9e78262644f16b399c4790e22a5"
      "28b52ffd200421000064617461");
  EXPECT_EQ(decode_object("key", object, 4), Result<std::string>("data"));
  object[16] = 2;
  EXPECT_EQ(decode_object("key", object, 4), Result<std::string>("data"));
  object[16] = 3;
  EXPECT_THAT(get_message(decode_object("key", object, 4).status()),
              ::testing::HasSubstr("format version 3"));
}

RC_GTEST_PROP(RegionIndexTest, RoundTripsAndUsesHalfOfEachPack, ()) {
  const RegionIndex index = generate_index();
  RC_ASSERT(decode_index(encode_index(index, kPlannedRegion), kPlannedRegion).value() == index);
  for (const Pack& pack : index) RC_ASSERT(2 * pack.count_used_bytes() >= pack.size);
}

RC_GTEST_PROP(RegionIndexTest, AcceptsOnlyExtentsWithinTheRegionAndThePack, ()) {
  const std::string content = mutate_text(encode_index(generate_index(), kPlannedRegion));
  for (const Pack& pack : decode_index(content, kPlannedRegion).value_or(RegionIndex())) {
    RC_ASSERT(is_backup_suffix(pack.owner) && !pack.extents.empty() && pack.size <= kMaxPackSize);
    for (const PackExtent& extent : pack.extents) {
      RC_ASSERT(extent.range.offset >= kPlannedRegion.offset);
      RC_ASSERT(extent.range.get_end() <= kPlannedRegion.get_end());
      RC_ASSERT(extent.pack_offset + extent.range.length <= pack.size);
    }
  }
}

RC_GTEST_PROP(ManifestTest, RoundTripsAndAcceptsOnlyValidRegions,
              (const std::set<std::uint8_t>& numbers)) {
  pb::BackupManifest manifest;
  manifest.mutable_source()->set_size_bytes(256 * kGiB - kBlockSize);
  manifest.set_region_size_bytes(kGiB);
  for (const std::uint8_t number : numbers) {
    manifest.add_regions()->set_number(number);
    manifest.mutable_regions()->rbegin()->set_owner(fmt::format("{:016x}", number));
  }
  const std::string json = format_manifest(manifest);
  RC_ASSERT(parse_manifest(json).value().SerializeAsString() == manifest.SerializeAsString());
  const auto mutated = parse_manifest(mutate_text(json)).value_or(manifest);
  for (const pb::BackupManifest::Region& region : mutated.regions()) {
    RC_ASSERT(find_region(mutated, region.number()) == &region && is_backup_suffix(region.owner()));
    RC_ASSERT(get_region_range(mutated, region.number()).offset < mutated.source().size_bytes());
  }
}

TEST(ManifestTest, RefusesMoreRegionsThanTheLargestVolumeHas) {
  pb::BackupManifest manifest;
  manifest.mutable_source()->set_size_bytes(kMaxVolumeSize);
  manifest.set_region_size_bytes(kMaxRegionSize);
  EXPECT_EQ(parse_manifest(format_manifest(manifest)).status(), Status());
  manifest.set_region_size_bytes(kBlockSize);
  EXPECT_EQ(parse_manifest(format_manifest(manifest)).status().code(), StatusCode::kDataLoss);
}

RC_GTEST_PROP(BackupIdTest, RoundTripsAndHoldsOnlyHexDigits, (const std::string& volume_id)) {
  const BackupId id = generate_backup_id(volume_id);
  RC_ASSERT(parse_backup_id(format_backup_id(id)).value() == id);
  const BackupId mutated = parse_backup_id(mutate_text(format_backup_id(id))).value_or(id);
  RC_ASSERT(is_series_name(mutated.series) && is_backup_suffix(mutated.suffix));
}

TEST(StoreUrlTest, ParsesBothSchemes) {
  EXPECT_EQ(*parse_store_url("FILE:///a b/c%20d"), (StoreLocation{"", "/a b/c d"}));
  EXPECT_EQ(*parse_store_url("s3://bucket"), (StoreLocation{"bucket", ""}));
  EXPECT_EQ(*parse_store_url("S3://bucket//a/b%20/"), (StoreLocation{"bucket", "a/b%20/"}));
  for (const char* url : {"", "/srv", "file://host/a", "file:///a%00", "s3://", "s3:///a",
                          "s3://b/../c", "s3://user@b/c", "s3://b/c\n", "http://b/c"}) {
    EXPECT_EQ(parse_store_url(url).status().code(), StatusCode::kInvalidArgument) << url;
  }
}

RC_GTEST_PROP(StoreUrlTest, KeepsAnyPathWithinItsStore, (const std::string& text)) {
  if (const auto location = parse_store_url("file:///" + encode_url_component(text)); location.ok())
    RC_ASSERT(location->path == "/" + text);
  if (const auto location = parse_store_url("s3://bucket/" + text); location.ok()) {
    RC_ASSERT(location->bucket == "bucket");
    RC_ASSERT(("/" + location->path).ends_with('/'));
    RC_ASSERT(("/" + location->path).find("/../") == std::string::npos);
  }
}

RC_GTEST_PROP(S3ReplyTest, ListsAllNamesOrFails, (bool is_truncated)) {
  const auto names = *rc::gen::container<std::vector<std::string>>(
      rc::gen::nonEmpty(rc::gen::container<std::string>(rc::gen::element('a', '<', '&', ' '))));
  std::string xml = R"(<?xml version="1.0"?><ListBucketResult xmlns="x"><Prefix>p/</Prefix>)";
  for (const std::string& name : names) {
    const std::string text = absl::StrReplaceAll(name, {{"&", "&amp;"}, {"<", "&#60;"}});
    xml += name.size() % 2 == 0
               ? "<Contents><Key>p/" + text + "</Key><Size>1</Size></Contents>\n"
               : "<CommonPrefixes><Prefix>p/" + text + "/</Prefix></CommonPrefixes>";
  }
  xml += fmt::format(
      "<IsTruncated>{}</IsTruncated><NextContinuationToken>t</NextContinuationToken>"
      "</ListBucketResult>",
      is_truncated);
  const S3ListPage page = parse_s3_list_page(xml, "p/").value();
  RC_ASSERT(page.names == names);
  RC_ASSERT(page.continuation_token == (is_truncated ? "t" : ""));
  RC_ASSERT(parse_s3_list_page(mutate_text(xml), "p/").value_or(page).names.size() == names.size());
}

TEST(S3ReplyTest, RefusesAListingThatMayBeIncomplete) {
  std::string nested;
  for (int depth = 0; depth < 100'000; ++depth) nested += "<a>";
  for (const std::string& xml : std::vector<std::string>{
           "", "<html/>", "<ListBucketResult/>", nested,
           "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}) {
    EXPECT_FALSE(parse_s3_list_page(xml, "").ok()) << xml.substr(0, 80);
  }
  EXPECT_EQ(parse_s3_error("<Error><Code>NoSuchKey</Code></Error>").code, "NoSuchKey");
}

}  // namespace
}  // namespace bulkhead::backup

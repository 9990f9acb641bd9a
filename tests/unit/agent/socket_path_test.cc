#include "agent/socket_path.h"

#include <gmock/gmock.h>

namespace bulkhead {
namespace {

constexpr const char* kVolumeId = "vol-zone-0-0123456789abcdef";

pb::AttachmentDocument make_version_1_attachment(const std::string& id) {
  pb::AttachmentDocument attachment;
  attachment.set_id(id);
  return attachment;
}

std::filesystem::path get_path(const std::string& directory, std::uint64_t number,
                               const std::string& secret) {
  pb::AttachmentDocument attachment = make_version_1_attachment(kVolumeId);
  attachment.mutable_config()->set_attachment_number(number);
  attachment.mutable_config()->set_attachment_secret(secret);
  attachment.set_socket_name(derive_socket_name(attachment));
  return get_socket_path(directory, attachment);
}

TEST(SocketPathTest, EachAttachmentHasItsOwnPath) {
  EXPECT_EQ(get_path("/run", 1, "a"), get_path("/run", 1, "a"));
  EXPECT_NE(get_path("/run", 1, "a"), get_path("/run", 3, "a"));
  EXPECT_NE(get_path("/run", 1, "a"), get_path("/run", 1, "b"));
}

TEST(SocketPathTest, StateOfVersion1KeepsItsPath) {
  const pb::AttachmentDocument attachment = make_version_1_attachment(kVolumeId);
  EXPECT_EQ(get_socket_path("/run", attachment), fmt::format("/run/{}.sock", kVolumeId));
  EXPECT_EQ(get_socket_path("/" + std::string(84, 'd'), attachment).filename(),
            "2597da0e182206bd.sock");
}

TEST(SocketPathTest, EveryAcceptedDirectoryGivesPathsWithinTheKernelLimit) {
  for (std::string directory = "/d"; directory.size() <= 85; directory += 'd') {
    EXPECT_TRUE(check_socket_directory(directory).ok());
    EXPECT_LE(get_path(directory, 1, "a").native().size(), 107);
    EXPECT_LE(get_socket_path(directory, make_version_1_attachment(kVolumeId)).native().size(),
              107);
  }
  EXPECT_THAT(get_message(check_socket_directory("/" + std::string(87, 'd'))),
              testing::HasSubstr("shorten it by 3 bytes"));
}

TEST(SocketPathTest, NoIdNamesTheControlSocket) {
  EXPECT_NE(get_socket_path("/run", make_version_1_attachment("control")), "/run/control.sock");
}

TEST(SocketPathTest, UriEscapesThePath) {
  EXPECT_EQ(format_nbd_uri("/a b/c&d.sock"), "nbd+unix:///?socket=/a%20b/c%26d.sock");
}

}  // namespace
}  // namespace bulkhead

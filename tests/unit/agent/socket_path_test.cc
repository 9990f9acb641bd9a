#include "agent/socket_path.h"

#include <gmock/gmock.h>

namespace bulkhead {
namespace {

TEST(SocketPathTest, EveryAcceptedDirectoryGivesPathsWithinTheKernelLimit) {
  const std::string id = "vol-zone-0-0123456789abcdef";
  EXPECT_EQ(get_nbd_socket_path("/run/bulkhead", id), "/run/bulkhead/" + id + ".sock");
  for (std::string directory = "/d"; directory.size() <= 85; directory += 'd') {
    EXPECT_TRUE(check_socket_directory(directory).ok());
    EXPECT_LE(get_nbd_socket_path(directory, id).native().size(), 107);
    EXPECT_NE(get_nbd_socket_path(directory, id), get_nbd_socket_path(directory, id + "0"));
  }
  EXPECT_THAT(get_message(check_socket_directory("/" + std::string(87, 'd'))),
              testing::HasSubstr("shorten it by 3 bytes"));
}

TEST(SocketPathTest, NoIdNamesTheControlSocket) {
  EXPECT_NE(get_nbd_socket_path("/run", "control"), "/run/control.sock");
}

TEST(SocketPathTest, UriEscapesThePath) {
  EXPECT_EQ(format_nbd_uri("/a b/c&d.sock"), "nbd+unix:///?socket=/a%20b/c%26d.sock");
}

}  // namespace
}  // namespace bulkhead

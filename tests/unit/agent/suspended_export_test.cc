#include "agent/suspended_export.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

#include "io/descriptor_passing.h"

namespace bulkhead {
namespace {

std::uint64_t read_counter(const FileDescriptor& descriptor) {
  eventfd_t value = 0;
  EXPECT_EQ(::eventfd_read(descriptor.get(), &value), 0);
  return value;
}

TEST(SuspendedExportTest, ExportsKeepTheirSocketsAndAreUnpackedOnlyOnce) {
  std::vector<SuspendedExport> exports(3);
  unsigned counter = 0;
  for (SuspendedExport& entry : exports) {
    entry.listener = FileDescriptor(::eventfd(++counter, 0));
    entry.state.mutable_attachment();
    while (entry.descriptors.size() < 50) {
      for (FileDescriptor& descriptor : entry.descriptors.emplace_back(2)) {
        descriptor = FileDescriptor(::eventfd(++counter, 0));
      }
      entry.state.add_connections()->set_input(std::to_string(counter));
    }
  }
  PayloadWriter payloads;
  const pb::SavedPayload payload = payloads.add_payload(Buffer::copy_from("data"));
  const FileDescriptor queue = pack_exports(std::exchange(exports, {}), payloads).value();
  exports = unpack_exports(queue).value();
  ASSERT_EQ(exports.size(), 3);
  EXPECT_EQ(read_counter(exports[2].listener), 203);
  EXPECT_EQ(read_counter(exports[2].descriptors.at(49).at(1)), 303);
  EXPECT_EQ(exports[2].state.connections(49).input(), "303");
  EXPECT_EQ(exports[2].payloads.get_payload(payload).as_string_view(), "data");
  EXPECT_TRUE(unpack_exports(queue).value().empty());
}

TEST(SuspendedExportTest, UblkExportsNeedNoDescriptor) {
  std::vector<SuspendedExport> exports(3);
  for (const std::size_t index : {0, 2}) {
    exports[index].state.mutable_attachment()->set_protocol(pb::AttachmentDocument::UBLK);
    exports[index].state.add_connections();
    exports[index].descriptors.emplace_back();
  }
  exports[1].state.mutable_attachment();
  exports[1].listener = FileDescriptor(::eventfd(7, 0));
  PayloadWriter payloads;
  exports = unpack_exports(pack_exports(exports, payloads).value()).value();
  ASSERT_EQ(exports.size(), 3);
  EXPECT_EQ(read_counter(exports[1].listener), 7);
  EXPECT_EQ(exports[2].descriptors.size(), 1);
}

TEST(SuspendedExportTest, StateWithoutAttachmentIsRefusedAndStaysQueued) {
  std::vector<SuspendedExport> exports(1);
  exports[0].listener = FileDescriptor(::eventfd(0, 0));
  PayloadWriter payloads;
  const FileDescriptor queue = pack_exports(exports, payloads).value();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(absl::IsFailedPrecondition(unpack_exports(queue).status()));
  }
}

TEST(SuspendedExportTest, UnknownFormatIsRefusedAndStaysQueued) {
  std::array<int, 2> pair{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair.data()), 0);
  const FileDescriptor queue(pair[0]);
  ASSERT_TRUE(send_descriptors(FileDescriptor(pair[1]).get(), "bulkhead exports 4", {}).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(unpack_exports(queue).status()));
  EXPECT_EQ(receive_descriptors(queue.get())->text, "bulkhead exports 4");
}

}  // namespace
}  // namespace bulkhead

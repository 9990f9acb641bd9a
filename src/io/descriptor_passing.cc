#include "io/descriptor_passing.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "common/check.h"

namespace bulkhead {
namespace {

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxPassedDescriptorCount * sizeof(int))> bytes{};
};

}  // namespace

Status send_descriptors(int socket, std::string_view text, std::span<const int> descriptors,
                        int flags) {
  BULKHEAD_CHECK(descriptors.size() <= kMaxPassedDescriptorCount);
  ControlBuffer control;
  iovec data{const_cast<char*>(text.data()), text.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  if (!descriptors.empty()) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  if (TEMP_FAILURE_RETRY(::sendmsg(socket, &message, flags | MSG_NOSIGNAL)) >= 0) return {};
  return make_system_error(errno, "cannot send {} file descriptors", descriptors.size());
}

Result<DescriptorMessage> receive_descriptors(int socket, int flags, std::size_t max_size) {
  DescriptorMessage result{.text = std::string(max_size, '\0')};
  ControlBuffer control;
  iovec data{result.text.data(), result.text.size()};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = control.bytes.size()};
  const ssize_t size = TEMP_FAILURE_RETRY(::recvmsg(socket, &message, flags | MSG_CMSG_CLOEXEC));
  if (size < 0) return make_system_error(errno, "cannot receive file descriptors");
  result.text.resize(size);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    std::vector<int> numbers((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(header), numbers.size() * sizeof(int));
    for (const int number : numbers) result.descriptors.emplace_back(number);
  }
  if ((message.msg_flags & MSG_CTRUNC) == 0) return result;
  return absl::ResourceExhaustedError("cannot receive file descriptors: RLIMIT_NOFILE is too low");
}

}  // namespace bulkhead

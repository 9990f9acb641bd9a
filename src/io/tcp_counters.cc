#include "io/tcp_counters.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace bulkhead {

TransferCounts read_tcp_counters(int socket, std::uint64_t unsent_bytes) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  int unacknowledged_bytes = 0;
  // In this order, an acknowledgement between the calls cannot raise queued_bytes.
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      ::ioctl(socket, SIOCOUTQ, &unacknowledged_bytes) != 0) {
    return {};
  }
  return {.queued_bytes = info.tcpi_bytes_acked + unacknowledged_bytes + unsent_bytes,
          .delivered_bytes = info.tcpi_bytes_acked,
          .received_bytes = info.tcpi_bytes_received};
}

}  // namespace bulkhead

// Increments a durable counter in the first bytes of a volume. See docs/using/client-library.md.
#include <array>
#include <bit>
#include <filesystem>
#include <iostream>

#include "client/blocking_volume.h"
#include "common/files.h"

namespace {

bulkhead::Result<std::uint64_t> increment_counter(const std::filesystem::path& attachment_file,
                                                  const std::filesystem::path& tls_directory) {
  BULKHEAD_ASSIGN_OR_RETURN(attachment, bulkhead::read_file(attachment_file));
  const bulkhead::TlsFiles credentials{.ca = tls_directory / "ca.pem",
                                       .certificate = tls_directory / "certificate.pem",
                                       .key = tls_directory / "key.pem"};
  BULKHEAD_ASSIGN_OR_RETURN(volume, bulkhead::BlockingVolume::open(attachment, credentials));

  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes{};
  BULKHEAD_RETURN_IF_ERROR(volume->read(0, bytes));
  const std::uint64_t counter = std::bit_cast<std::uint64_t>(bytes) + 1;
  bytes = std::bit_cast<decltype(bytes)>(counter);
  BULKHEAD_RETURN_IF_ERROR(volume->write(0, bytes));
  return counter;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: increment_counter ATTACHMENT_FILE TLS_DIRECTORY\n";
    return 2;
  }
  const bulkhead::Result<std::uint64_t> counter = increment_counter(argv[1], argv[2]);
  if (!counter.ok()) {
    std::cerr << counter.status() << '\n';
    return 1;
  }
  std::cout << *counter << '\n';
  return 0;
}

#pragma once

#include <linux/virtio_blk.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "common/types.h"
#include "vhost_user/split_ring.h"

namespace bulkhead::vhost_user {

inline std::shared_ptr<FileDescriptor> create_memory_file(std::uint64_t size) {
  auto file = std::make_shared<FileDescriptor>(::memfd_create("guest", MFD_CLOEXEC));
  BULKHEAD_CHECK(::ftruncate(file->get(), size) == 0);
  return file;
}

// A guest's memory in two regions, with the driver's side of one queue. The file has a margin on
// both sides of the regions, which the server maps but must not change.
class FakeGuest {
 public:
  static constexpr std::uint64_t kMemorySize = 16 * kKiB;
  static constexpr std::uint64_t kMarginSize = 64;
  static constexpr std::uint64_t kFileSize = kMemorySize + 2 * kMarginSize;
  static constexpr std::uint32_t kQueueSize = 8;
  static constexpr std::uint64_t kDataAddress = 1024;
  // Addresses are equal in the guest and in the client.
  static constexpr QueueAddresses kAddresses{.descriptors = 0, .used = 512, .available = 256};
  static constexpr std::array<MemoryRegion, 2> kRegions{
      {{0, kMemorySize / 2, 0, kMarginSize},
       {kMemorySize / 2, kMemorySize / 2, kMemorySize / 2, kMarginSize + kMemorySize / 2}}};

  FakeGuest() {
    BULKHEAD_CHECK(memory.map_regions(kRegions, std::array{file, file}).ok());
    own_mapping_ = memory.map_file(*file, {kFileSize}).value();
  }

  template <typename Value>
  Value& get_value(std::uint64_t address) {
    return *reinterpret_cast<Value*>(&own_mapping_->get_bytes()[kMarginSize + address]);
  }
  std::span<std::uint8_t> get_bytes() {
    return own_mapping_->get_bytes().subspan(kMarginSize, kMemorySize);
  }
  void set_descriptor(std::uint16_t index, Descriptor descriptor, std::uint64_t table = 0) {
    get_value<Descriptor>(table + index * sizeof(Descriptor)) = descriptor;
  }
  void publish_head(std::uint16_t head) {
    auto& index = get_value<std::uint16_t>(kAddresses.available + 2);
    get_value<std::uint16_t>(kAddresses.available + 4 + 2 * (index++ % kQueueSize)) = head;
  }
  std::uint16_t& get_used_index() { return get_value<std::uint16_t>(kAddresses.used + 2); }
  std::uint32_t get_used_head(std::uint16_t index) {
    return get_value<std::uint32_t>(kAddresses.used + 4 + 8 * (index % kQueueSize));
  }

  [[nodiscard]] bool has_intact_margins() const {
    const auto is_zero = [](std::uint8_t byte) { return byte == 0; };
    return std::ranges::all_of(own_mapping_->get_bytes().first(kMarginSize), is_zero) &&
           std::ranges::all_of(own_mapping_->get_bytes().last(kMarginSize), is_zero);
  }

  SplitRing create_ring(bool has_event_index = false) {
    SplitRing ring(memory, *in_flight, kQueueSize, has_event_index);
    BULKHEAD_CHECK(ring.locate_rings(kAddresses).ok());
    return ring;
  }

  std::shared_ptr<FileDescriptor> file = create_memory_file(kFileSize);
  GuestMemory memory;
  std::unique_ptr<InFlightTable> in_flight = std::make_unique<InFlightTable>();

 private:
  std::unique_ptr<SharedMapping> own_mapping_;
};

}  // namespace bulkhead::vhost_user

#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>

#include "common/bytes.h"

// The messages of the vhost-user protocol (docs/interop/vhost-user.rst in QEMU), and the split ring
// of virtio 1.2, section 2.7. The client is the hypervisor, and the driver is in its guest.
namespace bulkhead::vhost_user {

static_assert(std::endian::native == std::endian::little, "virtio's integers are little-endian");

enum class MessageType : std::uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLog = 6,
  kSetQueueSize = 8,
  kSetQueueAddresses = 9,
  kSetQueueBase = 10,
  kStopQueue = 11,  // VHOST_USER_GET_VRING_BASE.
  kSetQueueKick = 12,
  kSetQueueCall = 13,
  kSetQueueError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kEnableQueue = 18,
  kSetBackEndChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  kGetInFlightFile = 31,
  kSetInFlightFile = 32,
};
// The only message on the channel from the server to the client.
inline constexpr MessageType kConfigChanged{2};

inline constexpr std::uint32_t kVersion = 1;
inline constexpr std::uint32_t kVersionMask = 3;
inline constexpr std::uint32_t kReplyFlag = 1 << 2;
inline constexpr std::uint32_t kNeedsReplyFlag = 1 << 3;

inline constexpr std::uint64_t kFeatureDirtyLog = 1ULL << 26;
inline constexpr std::uint64_t kFeatureIndirectDescriptors = 1ULL << 28;
inline constexpr std::uint64_t kFeatureEventIndex = 1ULL << 29;
inline constexpr std::uint64_t kFeatureProtocolFeatures = 1ULL << 30;
inline constexpr std::uint64_t kFeatureVersion1 = 1ULL << 32;

inline constexpr std::uint64_t kProtocolMultipleQueues = 1 << 0;
inline constexpr std::uint64_t kProtocolSharedLog = 1 << 1;
inline constexpr std::uint64_t kProtocolAcknowledgements = 1 << 3;
inline constexpr std::uint64_t kProtocolBackEndChannel = 1 << 5;
inline constexpr std::uint64_t kProtocolConfig = 1 << 9;
inline constexpr std::uint64_t kProtocolInFlightFile = 1 << 12;

// The payload of the messages that pass a queue's eventfd.
inline constexpr std::uint64_t kQueueIndexMask = 0xff;
inline constexpr std::uint64_t kNoDescriptorFlag = 0x100;

inline constexpr std::uint32_t kMaxQueueCount = kQueueIndexMask + 1;
inline constexpr std::uint32_t kMaxQueueSize = 1024;  // As in QEMU.
inline constexpr std::size_t kMaxRegionCount = 8;
inline constexpr std::size_t kMaxConfigSize = 256;
inline constexpr std::uint64_t kLogPageSize = 4096;

struct MessageHeader {
  MessageType type{};
  std::uint32_t flags = kVersion;
  std::uint32_t payload_size = 0;
};

struct QueueValue {
  std::uint32_t queue_index = 0;
  std::uint32_t value = 0;
};

// The rings' addresses are in the client's address space, and `used_log` is in the guest's.
struct QueueAddresses {
  std::uint32_t queue_index = 0;
  std::uint32_t flags = 0;
  std::uint64_t descriptors = 0;
  std::uint64_t used = 0;
  std::uint64_t available = 0;
  std::uint64_t used_log = 0;
};
inline constexpr std::uint32_t kLogsUsedRingFlag = 1;

// It follows a count of 8 bytes in kSetMemoryTable.
struct MemoryRegion {
  std::uint64_t guest_address = 0;
  std::uint64_t size = 0;
  std::uint64_t client_address = 0;
  std::uint64_t file_offset = 0;
};

struct FileRange {
  std::uint64_t size = 0;
  std::uint64_t offset = 0;
};

struct InFlightFile {
  FileRange range;
  std::uint16_t queue_count = 0;
  std::uint16_t queue_size = 0;
  std::uint32_t padding = 0;
};

struct ConfigRange {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t flags = 0;
};

struct Descriptor {
  std::uint64_t address = 0;
  std::uint32_t length = 0;
  std::uint16_t flags = 0;
  std::uint16_t next = 0;
};
inline constexpr std::uint16_t kDescriptorHasNext = 1;
inline constexpr std::uint16_t kDescriptorIsWritable = 2;
inline constexpr std::uint16_t kDescriptorIsIndirect = 4;
inline constexpr std::uint16_t kAvailableNoInterrupt = 1;

template <typename... Values>
std::string encode_values(Values... values) {
  std::string bytes;
  (bytes.append(reinterpret_cast<const char*>(view_as_bytes(values).data()), sizeof(values)), ...);
  return bytes;
}

}  // namespace bulkhead::vhost_user

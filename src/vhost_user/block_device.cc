#include "vhost_user/block_device.h"

#include <linux/virtio_blk.h>

#include <array>

namespace bulkhead::vhost_user {
namespace {

using Kind = BlockRequest::Kind;
using ParsedRequest = std::variant<VolumeCommand, BlockAnswer>;

constexpr std::uint64_t kVirtioSectorSize = 512;
// With its header and its answer, such a request fits QEMU's default queue of 128 descriptors.
constexpr std::uint32_t kMaxBufferCount = 126;

static_assert(sizeof(virtio_blk_outhdr) == kRequestHeaderSize);

ParsedRequest make_command(Kind kind, std::uint64_t sector, std::uint64_t length) {
  if (sector > kMaxVolumeSize / kVirtioSectorSize || length % kVirtioSectorSize != 0) {
    return BlockAnswer::kIoError;
  }
  return VolumeCommand{kind, {sector * kVirtioSectorSize, length}};
}

ParsedRequest parse_zeroing(const GuestMemory& memory, const ScatterList& buffers,
                            std::uint32_t allowed_flags) {
  virtio_blk_discard_write_zeroes range{};
  if (!buffers.read_bytes(memory, kRequestHeaderSize, view_as_bytes(range))) {
    return BlockAnswer::kIoError;
  }
  if (buffers.get_size() > kRequestHeaderSize + sizeof(range) ||
      (range.flags & ~allowed_flags) != 0) {
    return BlockAnswer::kUnsupported;
  }
  return make_command(Kind::kWriteZeros, range.sector, range.num_sectors * kVirtioSectorSize);
}

BlockAnswer write_serial_number(GuestMemory& memory, const ScatterList& buffers,
                                std::string_view volume_id) {
  std::array<std::uint8_t, VIRTIO_BLK_ID_BYTES> serial{};
  volume_id.remove_prefix(volume_id.size() - std::min(volume_id.size(), serial.size()));
  std::ranges::copy(volume_id, serial.begin());
  const std::span bytes(serial.data(), std::min(serial.size(), buffers.get_size() - 1));
  return buffers.write_bytes(memory, 0, bytes) ? BlockAnswer::kSuccess : BlockAnswer::kIoError;
}

}  // namespace

// Without VIRTIO_BLK_F_FLUSH, a driver takes each answered write for durable, and sends no flush.
std::uint64_t get_block_features(bool is_read_only) {
  constexpr std::uint64_t kWriteFeatures =
      1U << VIRTIO_BLK_F_DISCARD | 1U << VIRTIO_BLK_F_WRITE_ZEROES;
  return 1U << VIRTIO_BLK_F_SEG_MAX | 1U << VIRTIO_BLK_F_BLK_SIZE | 1U << VIRTIO_BLK_F_TOPOLOGY |
         1U << VIRTIO_BLK_F_MQ | (is_read_only ? 1U << VIRTIO_BLK_F_RO : kWriteFeatures);
}

std::string encode_block_config(std::uint64_t volume_size) {
  constexpr std::uint32_t kSectorsPerBlock = kBlockSize / kVirtioSectorSize;
  virtio_blk_config config{};
  config.capacity = volume_size / kVirtioSectorSize;
  config.seg_max = kMaxBufferCount;
  config.blk_size = kVirtioSectorSize;
  config.physical_block_exp = std::countr_zero(kSectorsPerBlock);
  config.min_io_size = kSectorsPerBlock;
  config.num_queues = kMaxQueueCount;
  config.max_discard_sectors = config.max_write_zeroes_sectors = kGiB / kVirtioSectorSize;
  config.max_discard_seg = config.max_write_zeroes_seg = 1;
  config.discard_sector_alignment = kSectorsPerBlock;
  config.write_zeroes_may_unmap = 1;
  std::string bytes = encode_values(config);
  bytes.resize(kMaxConfigSize);
  return bytes;
}

ParsedRequest parse_block_request(GuestMemory& memory, const DescriptorChain& chain,
                                  std::string_view volume_id) {
  virtio_blk_outhdr header{};
  if (chain.writable.get_size() == 0 || !chain.readable.is_within(memory) ||
      !chain.writable.is_within(memory) ||
      !chain.readable.read_bytes(memory, 0, view_as_bytes(header))) {
    return BlockAnswer::kIoError;
  }
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return make_command(Kind::kRead, header.sector, chain.writable.get_size() - 1);
    case VIRTIO_BLK_T_OUT:
      return make_command(Kind::kWrite, header.sector,
                          chain.readable.get_size() - kRequestHeaderSize);
    case VIRTIO_BLK_T_FLUSH:
      return BlockAnswer::kSuccess;
    case VIRTIO_BLK_T_GET_ID:
      return write_serial_number(memory, chain.writable, volume_id);
    case VIRTIO_BLK_T_DISCARD:
      return parse_zeroing(memory, chain.readable, 0);
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return parse_zeroing(memory, chain.readable, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP);
    default:
      return BlockAnswer::kUnsupported;
  }
}

}  // namespace bulkhead::vhost_user

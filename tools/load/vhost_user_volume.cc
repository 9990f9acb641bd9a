#include "tools/load/vhost_user_volume.h"

#include <linux/virtio_blk.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <deque>
#include <numeric>

#include "io/descriptor_passing.h"
#include "io/socket.h"
#include "tools/load/read_write_volume.h"
#include "vhost_user/descriptor_events.h"
#include "vhost_user/message.h"

namespace bulkhead::load {
namespace {

using vhost_user::encode_values;
using enum vhost_user::MessageType;

constexpr std::uint32_t kRingSize = 1024;
constexpr std::uint16_t kChainLength = 3;
constexpr std::size_t kSlotCount = kRingSize / kChainLength;
constexpr std::uint64_t kRequestSectorSize = 512;

// It is sparse. Its guest addresses are its offsets.
struct SharedMemory {
  struct Slot {
    virtio_blk_outhdr header;
    std::uint8_t status;
    alignas(kBlockSize) std::array<std::uint8_t, 64 * kMiB> data;
  };
  template <typename Entry>
  struct alignas(kBlockSize) Ring {
    std::uint16_t flags;
    std::atomic<std::uint16_t> index;
    std::array<Entry, kRingSize> entries;
    std::atomic<std::uint16_t> event_index;
  };

  std::array<vhost_user::Descriptor, kRingSize> descriptors;
  Ring<std::uint16_t> available;
  Ring<std::array<std::uint32_t, 2>> used;
  std::array<Slot, kSlotCount> slots;
};

Status send_message(const FileDescriptor& socket, vhost_user::MessageType type,
                    std::string_view payload, std::initializer_list<int> descriptors = {}) {
  return send_descriptors(socket.get(), vhost_user::encode_message(type, 0, payload), descriptors);
}

class VhostUserVolume final : public ReadWriteVolume {
 public:
  VhostUserVolume(EventLoop& loop, std::uint64_t size, FileDescriptor socket)
      : ReadWriteVolume(loop, size), socket_(std::move(socket)), watch_(loop), timer_(loop) {
    std::iota(free_slots_.rbegin(), free_slots_.rend(), 0);
  }
  ~VhostUserVolume() override {
    if (memory_ != nullptr) ::munmap(memory_, sizeof(SharedMemory));
  }

  Status start_device() {
    const FileDescriptor file(::memfd_create("guest", MFD_CLOEXEC));
    void* address = ::ftruncate(file.get(), sizeof(SharedMemory)) != 0
                        ? MAP_FAILED
                        : ::mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE, MAP_SHARED,
                                 file.get(), 0);
    if (address == MAP_FAILED) return make_system_error(errno, "cannot map a memory file");
    memory_ = static_cast<SharedMemory*>(address);
    const std::uint64_t features = vhost_user::kFeatureVersion1 | vhost_user::kFeatureEventIndex;
    const vhost_user::MemoryRegion region{.size = sizeof(SharedMemory)};
    const vhost_user::QueueAddresses addresses{.descriptors = get_address(&memory_->descriptors),
                                               .used = get_address(&memory_->used),
                                               .available = get_address(&memory_->available)};
    Status status = send_message(socket_, kSetFeatures, encode_values(features));
    status.Update(send_message(socket_, kSetMemoryTable, encode_values(1UL, region), {file.get()}));
    status.Update(send_message(socket_, kSetQueueSize, encode_values(0U, kRingSize)));
    status.Update(send_message(socket_, kSetQueueAddresses, encode_values(addresses)));
    status.Update(send_message(socket_, kSetQueueCall, encode_values(0UL), {call_.get()}));
    status.Update(send_message(socket_, kSetQueueKick, encode_values(0UL), {kick_.get()}));
    loop_.post([this] { take_answers(); });
    return status;
  }

  void read(ByteRange range, ReadCallback on_done) override {
    add_request({range, {}, std::move(on_done)});
  }

  void write(std::uint64_t offset, Buffer data, WriteCallback on_done) override {
    add_request({{offset, data.size()},
                 std::move(data),
                 [on_done = std::move(on_done)](const Result<Buffer>& result) mutable {
                   on_done(result.status());
                 }});
  }

 private:
  struct Request {
    ByteRange range;
    Buffer data;  // Empty for a read.
    ReadCallback on_done;
  };

  std::uint64_t get_address(const void* pointer) const {
    return reinterpret_cast<std::uintptr_t>(pointer) - reinterpret_cast<std::uintptr_t>(memory_);
  }

  void add_request(Request request) {
    BULKHEAD_CHECK(request.range.length <= sizeof(SharedMemory::Slot::data));
    backlog_.push_back(std::move(request));
    if (!timer_.is_pending()) timer_.start(Duration::zero(), [this] { publish_requests(); });
  }

  void publish_requests() {
    for (; !backlog_.empty() && !free_slots_.empty();
         backlog_.pop_front(), free_slots_.pop_back()) {
      const Request& request = requests_[free_slots_.back()] = std::move(backlog_.front());
      SharedMemory::Slot& slot = memory_->slots[free_slots_.back()];
      const bool is_write = !request.data.empty();
      slot.header = {is_write ? VIRTIO_BLK_T_OUT : 0U, 0,
                     request.range.offset / kRequestSectorSize};
      std::ranges::copy(request.data.as_span(), slot.data.begin());
      const std::uint16_t head = kChainLength * free_slots_.back();
      std::uint16_t next = head;
      const auto add_descriptor = [&](const void* buffer, std::uint32_t length, int flags) {
        vhost_user::Descriptor& descriptor = memory_->descriptors[next++];
        descriptor = {get_address(buffer), length, static_cast<std::uint16_t>(flags), next};
      };
      add_descriptor(&slot.header, sizeof(slot.header), vhost_user::kDescriptorHasNext);
      add_descriptor(
          &slot.data, request.range.length,
          vhost_user::kDescriptorHasNext | (is_write ? 0 : vhost_user::kDescriptorIsWritable));
      add_descriptor(&slot.status, 1, vhost_user::kDescriptorIsWritable);
      memory_->available.entries[memory_->available.index % kRingSize] = head;
      if (memory_->available.index++ == memory_->used.event_index) ::eventfd_write(kick_.get(), 1);
    }
  }

  void take_answers() {
    vhost_user::reset_eventfd(call_);
    watch_.start(call_, POLLIN, [this] { take_answers(); });
    for (auto& index = memory_->available.event_index; index != memory_->used.index; ++index) {
      const std::size_t slot_index = memory_->used.entries[index % kRingSize][0] / kChainLength;
      const SharedMemory::Slot& slot = memory_->slots[slot_index];
      Request request = std::move(requests_[slot_index]);
      free_slots_.push_back(slot_index);
      if (slot.status != VIRTIO_BLK_S_OK) {
        request.on_done(make_error(StatusCode::kUnknown, "virtio-blk status {}", slot.status));
      } else {
        const std::size_t read_length = request.range.length - request.data.size();
        request.on_done(Buffer::copy_from(std::span(slot.data).first(read_length)));
      }
    }
    publish_requests();
  }

  FileDescriptor socket_;
  FileDescriptor kick_{::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  FileDescriptor call_{::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  SharedMemory* memory_ = nullptr;
  std::array<Request, kSlotCount> requests_;
  std::vector<std::size_t> free_slots_ = std::vector<std::size_t>(kSlotCount);
  std::deque<Request> backlog_;
  vhost_user::DescriptorWatch watch_;
  Timer timer_;
};

}  // namespace

Result<std::unique_ptr<AttachedVolume>> connect_vhost_user_volume(EventLoop& loop,
                                                                  const std::string& socket_path) {
  BULKHEAD_ASSIGN_OR_RETURN(address, make_unix_socket_address(socket_path));
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), address.get(), address.size) != 0) {
    return make_system_error(errno, "cannot connect to {}", socket_path);
  }
  const vhost_user::ConfigRange capacity_range{.size = sizeof(virtio_blk_config::capacity)};
  BULKHEAD_RETURN_IF_ERROR(send_message(socket, kGetConfig, encode_values(capacity_range, 0UL)));
  BULKHEAD_ASSIGN_OR_RETURN(reply, receive_descriptors(socket.get()));
  BULKHEAD_ASSIGN_OR_RETURN(sector_count, vhost_user::Message{reply.text}.read_value<std::uint64_t>(
                                              sizeof(capacity_range)));
  auto volume =
      std::make_unique<VhostUserVolume>(loop, sector_count * kRequestSectorSize, std::move(socket));
  BULKHEAD_RETURN_IF_ERROR(volume->start_device());
  return volume;
}

}  // namespace bulkhead::load

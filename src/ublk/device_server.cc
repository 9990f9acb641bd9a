#include "ublk/device_server.h"

#include "front_end/request_size.h"
#include "front_end/resending_connection.h"

namespace bulkhead::ublk {
namespace {

using Kind = BlockRequest::Kind;

// Writeback frees no page before the agent has allocated its copy. The copies must therefore fit
// the memory that the kernel keeps free, however much is dirty.
constexpr std::uint64_t kMaxWriteMemorySize = 4 * (kMaxIoSize + kRequestOverhead);

std::optional<Kind> get_request_kind(const ublksrv_io_desc& request) {
  switch (ublksrv_get_op(&request)) {
    case UBLK_IO_OP_READ:
      return Kind::kRead;
    case UBLK_IO_OP_WRITE:
      return Kind::kWrite;
    case UBLK_IO_OP_DISCARD:
    case UBLK_IO_OP_WRITE_ZEROES:
      return Kind::kWriteZeros;
    default:
      return std::nullopt;
  }
}

class KernelConnection final : public ResendingConnection, private Device::Handler {
 public:
  KernelConnection(VolumeServer& server, std::shared_ptr<Device> device)
      : ResendingConnection(server), device_(std::move(device)) {
    device_->set_handler(this);
    server.get_account(/*is_write=*/true).set_max_size(kMaxWriteMemorySize);
  }
  KernelConnection(const KernelConnection&) = delete;
  KernelConnection& operator=(const KernelConnection&) = delete;
  ~KernelConnection() override { device_->set_handler(nullptr); }

  void start() override {
    is_started_ = true;
    handle_resize();
  }

  void handle_resize() override {
    if (is_started_) device_->set_volume(volume_.get_size(), volume_.is_read_only());
  }

  // Later requests wait for the next process, or fail when the device is removed.
  void drain() override {
    device_->set_handler(nullptr);
    is_draining_ = true;
    if (request_count_ == 0) close();
  }

  // The kernel does not report who has the device open. See find_device_user().
  [[nodiscard]] bool has_client() const override { return false; }

  void save_state(PayloadWriter&, SaveCallback on_saved) override { on_saved({}, {}); }

 private:
  class KernelRequest final : public BlockRequest {
   public:
    KernelRequest(KernelConnection& connection, Device::Tag tag)
        : connection_(connection), tag_(tag) {}

    Status copy_from_client(std::uint64_t offset, std::span<std::uint8_t> data) override {
      return connection_.device_->read_data(tag_, offset, data);
    }
    Status copy_to_client(std::uint64_t offset, std::span<const std::uint8_t> data) override {
      return connection_.device_->write_data(tag_, offset, data);
    }
    void complete(const Status& status) override {
      const int byte_count = kind == Kind::kWriteZeros ? 0 : static_cast<int>(range.length);
      connection_.finish_request(tag_, status.ok() ? byte_count : -EIO);
    }

   private:
    KernelConnection& connection_;
    const Device::Tag tag_;
  };

  // The stored config may be older than the device.
  void handle_recovery(std::uint64_t size) override { volume_.raise_size(size); }

  void handle_request(Device::Tag tag, const ublksrv_io_desc& description) override {
    const std::optional<Kind> kind = get_request_kind(description);
    if (!kind) {
      const bool is_flush = ublksrv_get_op(&description) == UBLK_IO_OP_FLUSH;
      return device_->answer_request(tag, is_flush ? 0 : -EOPNOTSUPP);
    }
    auto request = std::make_unique<KernelRequest>(*this, tag);
    request->kind = *kind;
    request->range = {description.start_sector * kKernelSectorSize,
                      description.nr_sectors * kKernelSectorSize};
    ++request_count_;
    add_request(std::move(request));
  }

  void finish_request(Device::Tag tag, int result) {
    device_->answer_request(tag, result);
    if (--request_count_ == 0 && is_draining_) close();
  }

  [[nodiscard]] bool has_peer_closed() const override { return false; }
  void handle_close() override { device_->set_handler(nullptr); }
  void handle_suspension() override { device_->set_handler(nullptr); }
  void handle_resumption() override {}

  const std::shared_ptr<Device> device_;
  std::size_t request_count_ = 0;
  bool is_started_ = false;
  bool is_draining_ = false;
};

}  // namespace

Status DeviceServer::create_endpoint() {
  server_.add_connection<KernelConnection>(device_);
  return {};
}

void DeviceServer::restore_connection(const pb::SavedConnection&, std::vector<FileDescriptor>,
                                      const PayloadReader&) {
  server_.add_connection<KernelConnection>(device_);
}

}  // namespace bulkhead::ublk

// Plays a hypervisor and its guest from a script. It sets up a valid device, and then mixes valid
// requests with corrupted ones, arbitrary control messages, truncated files and upgrades.

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "front_end/cleanup_thread.h"
#include "io/descriptor_passing.h"
#include "tests/unit/front_end/fake_volume.h"
#include "tests/unit/vhost_user/fake_guest.h"
#include "vhost_user/device_connection.h"
#include "vhost_user/device_server.h"

namespace bulkhead::vhost_user {
namespace {

using enum MessageType;

class ScriptedClient {
 public:
  ScriptedClient(EventLoop& loop, std::span<const std::uint8_t> script)
      : loop_(loop), script_(script), pool_(loop), server_(create_server()) {}

  void play_script() {
    connect_device();
    while (!script_.empty()) {
      play_step();
      run_loop();
    }
    socket_ = FileDescriptor();
    for (int turn = 0; turn < 10 && server_->get_connection_count() > 0; ++turn) run_loop();
    BULKHEAD_CHECK(server_->get_connection_count() == 0, "the connection outlived its socket");
    get_volume().complete_requests();
    BULKHEAD_CHECK(server_->get_account(/*is_write=*/true).get_used_size() == 0 &&
                       server_->get_account(/*is_write=*/false).get_used_size() == 0,
                   "a reservation outlived its request");
    BULKHEAD_CHECK(guest_.has_intact_margins(), "the server wrote outside the guest's memory");
  }

 private:
  template <typename Value = std::uint8_t>
  Value read_script() {
    Value value{};
    const std::size_t size = std::min(sizeof(value), script_.size());
    std::ranges::copy(script_.first(size), view_as_bytes(value).begin());
    script_ = script_.subspan(size);
    return value;
  }

  // Mostly near a limit.
  std::uint64_t read_number() {
    constexpr std::array<std::uint64_t, 7> kLimits{
        0, 16, 512, FakeGuest::kMemorySize / 2, FakeGuest::kMemorySize, 1ULL << 32, 1ULL << 55};
    const std::size_t index = read_script() % (kLimits.size() + 1);
    if (index == kLimits.size()) return read_script<std::uint64_t>();
    return kLimits[index] + static_cast<std::int8_t>(read_script());
  }

  std::unique_ptr<VolumeServer> create_server() {
    return std::make_unique<VolumeServer>(loop_, pool_, std::make_unique<FakeVolume>());
  }
  FakeVolume& get_volume() { return dynamic_cast<FakeVolume&>(server_->get_volume()); }

  void run_loop() {
    loop_.post([this] { loop_.stop(); });
    loop_.run();
  }

  void send_message(MessageType type, std::string_view payload,
                    const std::vector<int>& files = {}) {
    send_descriptors(socket_.get(), encode_message(type, 0, payload), files, MSG_DONTWAIT)
        .IgnoreError();
  }

  void reset_device() {
    std::ranges::fill(guest_.get_bytes().first(FakeGuest::kDataAddress), 0);
    in_flight_ = create_memory_file(sizeof(InFlightTable));
    log_ = create_memory_file(1);
  }

  void connect_device() {
    std::array<int, 2> pair{};
    BULKHEAD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0);
    socket_ = FileDescriptor(pair[0]);
    server_->add_connection<DeviceConnection>(loop_, FileDescriptor(pair[1]), "volume").start();
    if (read_script() % 2 == 0) reset_device();
    const std::uint64_t features = read_script() % 2 == 0 ? kFeatureEventIndex : kFeatureDirtyLog;
    send_message(kSetFeatures, encode_values(features));
    send_message(kSetLog, encode_values(FileRange{1}), {log_->get()});
    send_message(kSetInFlightFile, encode_values(InFlightFile{{sizeof(InFlightTable)}, 1}),
                 {in_flight_->get()});
    send_message(kSetMemoryTable, encode_values(std::uint64_t{2}, FakeGuest::kRegions),
                 {guest_.file->get(), guest_.file->get()});
    send_message(kSetQueueSize, encode_values(QueueValue{0, FakeGuest::kQueueSize}));
    send_message(kSetQueueAddresses, encode_values(FakeGuest::kAddresses));
    send_message(kSetQueueCall, encode_values(std::uint64_t{0}), {call_.get()});
    send_message(kSetQueueKick, encode_values(std::uint64_t{0}), {kick_.get()});
  }

  void send_request() {
    constexpr std::array kTypes{VIRTIO_BLK_T_IN,      VIRTIO_BLK_T_OUT,
                                VIRTIO_BLK_T_GET_ID,  VIRTIO_BLK_T_FLUSH,
                                VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES};
    const std::uint16_t head = request_count_++ % FakeGuest::kQueueSize;
    const std::uint64_t table = FakeGuest::kDataAddress + head * 128;
    const std::uint32_t type = kTypes[read_script() % kTypes.size()];
    const bool is_zeroing = type >= VIRTIO_BLK_T_DISCARD;
    const std::uint16_t data_flags =
        kDescriptorHasNext | (is_zeroing || type == VIRTIO_BLK_T_OUT ? 0 : kDescriptorIsWritable);
    std::array<Descriptor, 4> chain{
        {{table, 3 * sizeof(Descriptor), kDescriptorIsIndirect},
         {table + 64, kRequestHeaderSize, kDescriptorHasNext, 1},
         is_zeroing ? Descriptor{table + 80, 16, data_flags, 2}
                    : Descriptor{FakeGuest::kMemorySize / 2 - 256, 512, data_flags, 2},
         {table + 96, 1, kDescriptorIsWritable}}};
    virtio_blk_outhdr header{.type = type, .sector = read_script() % 20U};
    virtio_blk_discard_write_zeroes range{.sector = header.sector, .num_sectors = 1};
    Descriptor& victim = chain[read_script() % chain.size()];
    switch (read_script() % 10) {
      case 1:
        victim.address = read_number();
        break;
      case 2:
        victim.length = read_number();
        break;
      case 3:
        victim.flags = read_script();
        victim.next = read_script();
        break;
      case 4:
        header.sector = range.sector = read_number();
        range.num_sectors = read_number();
        break;
      default:
        break;
    }
    guest_.set_descriptor(head, chain[0]);
    for (int index = 0; index < 3; ++index) guest_.set_descriptor(index, chain[index + 1], table);
    guest_.get_value<virtio_blk_outhdr>(table + 64) = header;
    guest_.get_value<virtio_blk_discard_write_zeroes>(table + 80) = range;
    guest_.publish_head(head);
    ::eventfd_write(kick_.get(), 1);
  }

  // The guest's file is not passed, because a valid region could then include its margins.
  void send_arbitrary_message() {
    const auto type = static_cast<MessageType>(read_script() % 34);
    std::string payload;
    for (int count = read_script() % 6; count > 0; --count) payload += encode_values(read_number());
    const std::array files{in_flight_->get(), kick_.get(), log_->get()};
    send_message(type, payload,
                 std::vector(read_script() % 3, files[read_script() % files.size()]));
  }

  void upgrade_server() {
    PayloadWriter payloads;
    std::optional<SuspendedExport> saved;
    server_->suspend({}, payloads, [&](SuspendedExport result) { saved = std::move(result); });
    get_volume().failure = absl::CancelledError("suspended");
    while (!saved) get_volume().complete_requests();
    server_ = create_server();
    DeviceServer front_end(loop_, *server_, "", "volume");
    server_->resume(*std::move(saved), front_end);
  }

  void play_step() {
    const int action = read_script() % 32;
    if (action < 16) return action % 2 == 0 ? send_request() : get_volume().complete_requests();
    if (action < 21) return send_arbitrary_message();
    if (action < 24) return connect_device();
    if (action < 26) return upgrade_server();
    if (action == 26) return send_message(kStopQueue, encode_values(QueueValue{}));
    if (action < 29) {
      guest_.get_bytes()[read_script<std::uint16_t>() % (2 * kKiB)] = read_script();
    } else if (action < 31) {
      const auto value = read_script<std::uint16_t>();
      std::ignore = ::pwrite(in_flight_->get(), &value, sizeof(value), read_script());
    } else {
      const std::array files{guest_.file->get(), in_flight_->get(), log_->get()};
      std::ignore = ::ftruncate(files[read_script() % files.size()], read_script() % 3 * 4 * kKiB);
    }
  }

  EventLoop& loop_;
  std::span<const std::uint8_t> script_;
  FakeGuest guest_;
  std::shared_ptr<FileDescriptor> in_flight_ = create_memory_file(sizeof(InFlightTable));
  std::shared_ptr<FileDescriptor> log_ = create_memory_file(1);
  FileDescriptor kick_{::eventfd(0, EFD_NONBLOCK)};
  FileDescriptor call_{::eventfd(0, EFD_NONBLOCK)};
  FileDescriptor socket_;
  std::size_t request_count_ = 0;
  MemoryPool pool_;
  std::unique_ptr<VolumeServer> server_;
};

}  // namespace
}  // namespace bulkhead::vhost_user

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer sets the name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  const auto loop = bulkhead::EventLoop::create({.busy_poll_limit = {}}).value();
  bulkhead::vhost_user::ScriptedClient(*loop, {data, size}).play_script();
  bulkhead::wait_for_cleanup_tasks(std::chrono::minutes(1));
  return 0;
}

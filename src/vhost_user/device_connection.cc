#include "vhost_user/device_connection.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "front_end/cleanup_thread.h"
#include "io/descriptor_passing.h"
#include "io/socket.h"

namespace bulkhead::vhost_user {
namespace {

using enum MessageType;

constexpr std::uint64_t kTransportFeatures = kFeatureDirtyLog | kFeatureIndirectDescriptors |
                                             kFeatureEventIndex | kFeatureProtocolFeatures |
                                             kFeatureVersion1;
// Memory slots are not offered, because QEMU 7.2 changes a region by removing it and adding
// another, and requests could not be served in between.
constexpr std::uint64_t kProtocolFeatures = kProtocolMultipleQueues | kProtocolSharedLog |
                                            kProtocolAcknowledgements | kProtocolBackEndChannel |
                                            kProtocolConfig | kProtocolInFlightFile;
constexpr int kMaxMessagesPerTurn = 16;

bool is_query(MessageType type) {
  return type == kGetFeatures || type == kGetProtocolFeatures || type == kGetQueueCount ||
         type == kGetConfig || type == kGetInFlightFile || type == kStopQueue;
}

bool is_event_setting(MessageType type) {
  return type == kSetQueueKick || type == kSetQueueCall || type == kSetQueueError;
}

bool is_queue_setting(MessageType type) {
  return type == kSetQueueSize || type == kSetQueueAddresses || type == kSetQueueBase ||
         type == kEnableQueue || is_event_setting(type);
}

Result<std::uint32_t> read_queue_index(const Message& message) {
  BULKHEAD_ASSIGN_OR_RETURN(index, message.read_value<std::uint32_t>());
  if (is_event_setting(message.get_header().type)) return index & kQueueIndexMask;
  if (index < kMaxQueueCount) return index;
  return make_error(StatusCode::kInvalidArgument, "its queue index {} is not below {}", index,
                    kMaxQueueCount);
}

// Null if the client passes none.
Result<std::shared_ptr<FileDescriptor>> read_eventfd(const Message& message) {
  BULKHEAD_ASSIGN_OR_RETURN(value, message.read_value<std::uint64_t>());
  const bool has_descriptor = (value & kNoDescriptorFlag) == 0;
  BULKHEAD_RETURN_IF_ERROR(message.check_descriptor_count(has_descriptor ? 1 : 0));
  if (!has_descriptor) return nullptr;
  BULKHEAD_RETURN_IF_ERROR(check_eventfd(*message.descriptors[0]));
  return message.descriptors[0];
}

// Sets the range of `layout`.
Result<FileDescriptor> create_in_flight_file(InFlightFile& layout) {
  if (layout.queue_count == 0 || layout.queue_count > kMaxQueueCount) {
    return make_error(StatusCode::kInvalidArgument, "its queue count {} is not from 1 to {}",
                      layout.queue_count, kMaxQueueCount);
  }
  layout.range = {.size = layout.queue_count * sizeof(InFlightTable)};
  FileDescriptor file(::memfd_create("in-flight", MFD_CLOEXEC));
  if (file.is_open() && ::ftruncate(file.get(), layout.range.size) == 0) return file;
  return make_system_error(errno, "cannot create the in-flight file");
}

}  // namespace

DeviceConnection::DeviceConnection(VolumeServer& server, EventLoop& loop, FileDescriptor socket,
                                   std::string volume_id)
    : ResendingConnection(server),
      socket_(share_client_descriptor(std::move(socket))),
      volume_id_(std::move(volume_id)),
      queues_(loop, memory_, volume_id_,
              {.on_request = [this](auto request) { add_request(std::move(request)); },
               .on_progress = [this] { handle_progress(); }}),
      socket_watch_(loop) {
  socket_watch_.start(*socket_, POLLIN, [this] { read_messages(); });
}

void DeviceConnection::start() {
  if (std::exchange(is_size_current_, true)) return;
  update_queues();
  handle_progress();
}

// QEMU ignores the message while its device is stopped, and reads no configuration after a
// reconnection. So each start of the queues checks the size too.
void DeviceConnection::handle_resize() {
  if (is_closed() || back_end_channel_ == nullptr || !queues_.has_started_queue() ||
      size_check_count_ > 0 || announced_size_ == volume_.get_size()) {
    return;
  }
  const std::string message = encode_message(kConfigChanged, 0, {});
  if (send_descriptors(back_end_channel_->get(), message, {}, MSG_DONTWAIT).ok()) {
    announced_size_ = volume_.get_size();
  }
}

void DeviceConnection::drain() {
  is_draining_ = true;
  update_queues();
  handle_progress();
}

bool DeviceConnection::has_peer_closed() const { return has_socket_peer_closed(socket_->get()); }

void DeviceConnection::handle_close() {
  queues_.abandon_queues();
  socket_watch_.stop();
  ::shutdown(socket_->get(), SHUT_RDWR);
}

void DeviceConnection::handle_suspension() {
  socket_watch_.stop();
  update_queues();
}

void DeviceConnection::handle_resumption() {
  update_queues();
  read_messages();
}

void DeviceConnection::handle_progress() {
  if (is_closed()) return;
  if (memory_.has_failed()) {
    return close_with_error(absl::InvalidArgumentError(
        "its shared memory has shrunk or is out of pages, or its dirty log is too small"));
  }
  if (is_draining_ && queues_.is_idle()) return close();
  if (is_input_waiting_) read_messages();
}

void DeviceConnection::update_queues() {
  if (is_closed()) return;
  const bool had_started_queue = queues_.has_started_queue();
  queues_.set_running(is_size_current_ && !is_draining_ && !is_suspending());
  if (had_started_queue || !queues_.has_started_queue()) return handle_resize();
  // A migration's destination may have missed a resize that the guest knows.
  ++size_check_count_;
  volume_.refresh_config(scope_.wrap([this](const Status& status) {
    if (status.ok() && --size_check_count_ == 0) handle_resize();
  }));
}

void DeviceConnection::close_with_error(const Status& cause) {
  if (!has_peer_closed()) {
    spdlog::warn("volume {}: closing a vhost-user connection: {}", volume_id_, get_message(cause));
  }
  close();
}

void DeviceConnection::read_messages() {
  if (is_closed() || is_suspending()) return;
  for (int count = 0; count < kMaxMessagesPerTurn; ++count) {
    const Result<bool> is_complete = input_.receive_rest(*socket_);
    if (!is_complete.ok()) return close_with_error(is_complete.status());
    if (!*is_complete) break;
    const auto type = static_cast<std::uint32_t>(input_.get_header().type);
    const Result<bool> is_handled = handle_message(input_);
    if (!is_handled.ok()) {
      return close_with_error(make_error(is_handled.status().code(), "message {}: {}", type,
                                         get_message(is_handled.status())));
    }
    const bool was_waiting = std::exchange(is_input_waiting_, !*is_handled);
    if (is_input_waiting_) {
      if (!was_waiting) socket_watch_.start(*socket_, POLLRDHUP, [this] { close(); });
      return;
    }
    input_ = {};
  }
  socket_watch_.start(*socket_, POLLIN, [this] { read_messages(); });
}

// A client that reads its replies never fills the socket.
Result<bool> DeviceConnection::handle_message(Message& message) {
  const MessageHeader header = message.get_header();
  std::optional<Reply> reply;
  if (is_query(header.type)) {
    BULKHEAD_ASSIGN_OR_RETURN(answer, answer_query(message));
    if (!answer) return false;
    reply = std::move(answer);
  } else {
    BULKHEAD_RETURN_IF_ERROR(store_setting(std::move(message)));
    update_queues();
    // QEMU 7.2 keeps the features of the previous connection if that closed while the guest was
    // paused, so the flag alone decides.
    if ((header.flags & kNeedsReplyFlag) == 0 && header.type != kSetLog) return true;
    reply = Reply{encode_values(std::uint64_t{0})};
  }
  const int descriptor = reply->descriptor.get();
  BULKHEAD_RETURN_IF_ERROR(
      send_descriptors(socket_->get(), encode_message(header.type, kReplyFlag, reply->payload),
                       std::span(&descriptor, reply->descriptor.is_open() ? 1 : 0), MSG_DONTWAIT));
  return true;
}

Result<std::optional<DeviceConnection::Reply>> DeviceConnection::answer_query(
    const Message& message) {
  switch (message.get_header().type) {
    case kGetFeatures:
      return Reply{encode_values(kTransportFeatures | get_block_features(volume_.is_read_only()))};
    case kGetProtocolFeatures:
      return Reply{encode_values(kProtocolFeatures)};
    case kGetQueueCount:
      return Reply{encode_values(std::uint64_t{kMaxQueueCount})};
    case kGetConfig:
      return read_config(message);
    case kGetInFlightFile: {
      BULKHEAD_ASSIGN_OR_RETURN(layout, message.read_value<InFlightFile>());
      BULKHEAD_ASSIGN_OR_RETURN(file, create_in_flight_file(layout));
      return Reply{encode_values(layout), std::move(file)};
    }
    default: {
      BULKHEAD_ASSIGN_OR_RETURN(index, read_queue_index(message));
      const std::optional<std::uint16_t> base = queues_.stop_queue(index);
      if (!base) return std::nullopt;
      remove_setting(kSetQueueKick, index);
      announced_size_ = 0;
      return Reply{encode_values(QueueValue{index, *base})};
    }
  }
}

Result<std::optional<DeviceConnection::Reply>> DeviceConnection::read_config(
    const Message& message) {
  BULKHEAD_ASSIGN_OR_RETURN(range, message.read_value<ConfigRange>());
  if (range.offset > kMaxConfigSize || range.size > kMaxConfigSize - range.offset) {
    return make_error(StatusCode::kInvalidArgument,
                      "offset {} with size {} is outside the device's configuration", range.offset,
                      range.size);
  }
  if (!is_size_current_) return std::nullopt;
  if (range.offset == 0) announced_size_ = volume_.get_size();
  return Reply{encode_values(range) +
               encode_block_config(volume_.get_size()).substr(range.offset, range.size)};
}

Status DeviceConnection::store_setting(Message message) {
  const MessageType type = message.get_header().type;
  std::uint32_t queue_index = 0;
  if (is_queue_setting(type)) {
    BULKHEAD_ASSIGN_OR_RETURN(index, read_queue_index(message));
    queue_index = index;
    BULKHEAD_RETURN_IF_ERROR(apply_queue_setting(message, index));
  } else {
    BULKHEAD_RETURN_IF_ERROR(apply_device_setting(message));
  }
  if (type == kSetQueueError) return {};  // It is never signaled.
  remove_setting(type, queue_index);
  settings_.push_back({queue_index, std::move(message)});
  return {};
}

void DeviceConnection::remove_setting(MessageType type, std::uint32_t queue_index) {
  std::erase_if(settings_, [&](const Setting& setting) {
    return setting.queue_index == queue_index && setting.message.get_header().type == type;
  });
}

Status DeviceConnection::apply_device_setting(const Message& message) {
  switch (message.get_header().type) {
    case kSetOwner:
    case kResetOwner:
    case kSetProtocolFeatures:
    case kSetConfig:  // No field is writable.
      return message.check_descriptor_count(0);
    case kSetFeatures: {
      BULKHEAD_ASSIGN_OR_RETURN(features, message.read_value<std::uint64_t>());
      queues_.set_features(features);
      memory_.set_logging((features & kFeatureDirtyLog) != 0);
      return message.check_descriptor_count(0);
    }
    case kSetMemoryTable:
      return map_memory(message);
    case kSetLog: {
      BULKHEAD_ASSIGN_OR_RETURN(range, message.read_value<FileRange>());
      BULKHEAD_RETURN_IF_ERROR(message.check_descriptor_count(1));
      const bool is_first_log = !memory_.has_log();
      BULKHEAD_RETURN_IF_ERROR(memory_.map_log(*message.descriptors[0], range));
      // If the logging is on already, the connection began during a migration. QEMU has discarded
      // the previous connection's log without reading it.
      if (is_first_log) memory_.log_all_pages();
      return {};
    }
    case kSetBackEndChannel:
      BULKHEAD_RETURN_IF_ERROR(message.check_descriptor_count(1));
      back_end_channel_ = message.descriptors[0];
      return {};
    case kSetInFlightFile: {
      BULKHEAD_ASSIGN_OR_RETURN(layout, message.read_value<InFlightFile>());
      BULKHEAD_RETURN_IF_ERROR(message.check_descriptor_count(1));
      return queues_.map_in_flight_file(*message.descriptors[0], layout);
    }
    default:
      return absl::UnimplementedError("its type is not supported");
  }
}

Status DeviceConnection::apply_queue_setting(const Message& message, std::uint32_t queue_index) {
  const MessageType type = message.get_header().type;
  if (is_event_setting(type)) {
    BULKHEAD_ASSIGN_OR_RETURN(event, read_eventfd(message));
    if (type == kSetQueueCall) queues_.set_queue_call(queue_index, event);
    if (type != kSetQueueKick) return {};
    if (event == nullptr) return absl::UnimplementedError("a queue needs a kick descriptor");
    queues_.set_queue_kick(queue_index, std::move(event));
    return {};
  }
  BULKHEAD_RETURN_IF_ERROR(message.check_descriptor_count(0));
  if (type == kSetQueueAddresses) {
    BULKHEAD_ASSIGN_OR_RETURN(addresses, message.read_value<QueueAddresses>());
    queues_.set_queue_addresses(addresses);
    return {};
  }
  BULKHEAD_ASSIGN_OR_RETURN(setting, message.read_value<QueueValue>());
  if (type == kSetQueueSize) return queues_.set_queue_size(queue_index, setting.value);
  if (type == kSetQueueBase) queues_.set_queue_base(queue_index, setting.value);
  if (type == kEnableQueue) queues_.set_queue_enabled(queue_index, setting.value != 0);
  return {};
}

Status DeviceConnection::map_memory(const Message& message) {
  BULKHEAD_ASSIGN_OR_RETURN(count, message.read_value<std::uint32_t>());
  BULKHEAD_RETURN_IF_ERROR(message.check_descriptor_count(count));
  std::vector<MemoryRegion> regions;
  while (regions.size() < count) {
    const std::size_t offset = sizeof(std::uint64_t) + regions.size() * sizeof(MemoryRegion);
    BULKHEAD_ASSIGN_OR_RETURN(region, message.read_value<MemoryRegion>(offset));
    regions.push_back(region);
  }
  BULKHEAD_RETURN_IF_ERROR(memory_.map_regions(regions, message.descriptors));
  queues_.relocate_rings();
  return {};
}

void DeviceConnection::save_state(PayloadWriter&, SaveCallback on_saved) {
  queues_.abandon_queues();
  pb::SavedConnection saved;
  pb::SavedVhostUserConnection& state = *saved.mutable_vhost_user();
  state.set_announced_size(announced_size_);
  state.set_is_size_current(is_size_current_);
  std::vector<FileDescriptor> descriptors;
  descriptors.push_back(std::move(*socket_));
  const auto save_message = [&](const Message& message, pb::SavedVhostUserMessage& entry) {
    entry.set_content(message.bytes);
    entry.set_descriptor_count(message.descriptors.size());
    for (const auto& descriptor : message.descriptors)
      descriptors.push_back(std::move(*descriptor));
  };
  for (const Setting& setting : settings_) save_message(setting.message, *state.add_settings());
  save_message(input_, *state.mutable_input());
  on_saved(std::move(saved), std::move(descriptors));
}

void DeviceConnection::restore_state(const pb::SavedVhostUserConnection& saved,
                                     std::span<FileDescriptor> descriptors) {
  const auto restore_message = [&](const pb::SavedVhostUserMessage& entry) {
    BULKHEAD_CHECK(entry.descriptor_count() <= descriptors.size());
    Message message{entry.content()};
    for (FileDescriptor& descriptor : descriptors.first(entry.descriptor_count())) {
      message.descriptors.push_back(share_client_descriptor(std::move(descriptor)));
    }
    descriptors = descriptors.subspan(entry.descriptor_count());
    return message;
  };
  for (const pb::SavedVhostUserMessage& entry : saved.settings()) {
    const Status status = store_setting(restore_message(entry));
    if (!status.ok()) return close_with_error(status);
  }
  input_ = restore_message(saved.input());
  announced_size_ = saved.announced_size();
  is_size_current_ = saved.is_size_current();
}

}  // namespace bulkhead::vhost_user

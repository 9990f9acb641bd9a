#pragma once

#include <optional>

#include "front_end/resending_connection.h"
#include "vhost_user/message.h"
#include "vhost_user/queue_set.h"

namespace bulkhead::vhost_user {

// One hypervisor's block device: it answers the control messages, which set up the queues. An
// invalid message closes the connection.
class DeviceConnection final : public ResendingConnection {
 public:
  DeviceConnection(VolumeServer& server, EventLoop& loop, FileDescriptor socket,
                   std::string volume_id);

  // Until then it answers only the messages that do not depend on the volume's size, because QEMU
  // stops its guest while it waits for an answer.
  void start() override;
  void handle_resize() override;
  void drain() override;
  [[nodiscard]] bool has_client() const override { return !is_closed(); }

  // The process's exit, which is part of the pause, would otherwise unmap each page that was used.
  void prepare_suspension(PayloadWriter&) const override { memory_.release_page_tables(); }
  void save_state(PayloadWriter& payloads, SaveCallback on_saved) override;
  // `descriptors` are those of save_state() after the socket.
  void restore_state(const pb::SavedVhostUserConnection& saved,
                     std::span<FileDescriptor> descriptors);

 private:
  // The latest message of a type, for one queue or for the device.
  struct Setting {
    std::uint32_t queue_index = 0;
    Message message;
  };
  struct Reply {
    std::string payload;
    FileDescriptor descriptor{};
  };

  [[nodiscard]] bool has_peer_closed() const override;
  void handle_close() override;
  void handle_suspension() override;
  void handle_resumption() override;
  void handle_progress();
  void update_queues();
  void close_with_error(const Status& cause);

  void read_messages();
  // Returns false if the message has to wait.
  Result<bool> handle_message(Message& message);
  // Empty if the message has to wait.
  Result<std::optional<Reply>> answer_query(const Message& message);
  Result<std::optional<Reply>> read_config(const Message& message);
  Status store_setting(Message message);
  Status apply_device_setting(const Message& message);
  Status apply_queue_setting(const Message& message, std::uint32_t queue_index);
  Status map_memory(const Message& message);
  void remove_setting(MessageType type, std::uint32_t queue_index);

  std::shared_ptr<FileDescriptor> socket_;  // Its unread messages hold descriptors too.
  const std::string volume_id_;
  Message input_;
  bool is_input_waiting_ = false;
  // In the order of their arrival. The next process repeats them.
  std::vector<Setting> settings_;
  std::shared_ptr<FileDescriptor> back_end_channel_;
  std::uint64_t announced_size_ = 0;  // Which the client has read or was told to read.
  bool is_size_current_ = false;
  std::size_t size_check_count_ = 0;  // A size is announced only once they have completed.
  bool is_draining_ = false;
  GuestMemory memory_;
  QueueSet queues_;
  DescriptorWatch socket_watch_;
};

}  // namespace bulkhead::vhost_user

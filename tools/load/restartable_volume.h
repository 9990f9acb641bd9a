#pragma once

#include <map>
#include <memory>

#include "client/block_client.h"

namespace bulkhead::load {

// A volume whose client can forget all that it knows, as when its host loses power, while the
// load's own record of the requests remains. Only read() and write() are supported.
class RestartableVolume final : public AttachedVolume {
 public:
  RestartableVolume(BlockClient& client, VolumeAttachment attachment)
      : client_(client), attachment_(std::move(attachment)) {
    restart();
  }

  // Opens the volume as a new writer, and submits the pending requests again in their order.
  void restart();

  void read(ByteRange range, ReadCallback on_done) override;
  void write(std::uint64_t offset, Buffer data, WriteCallback on_done) override;
  void write_zeros(ByteRange /*range*/, WriteCallback /*on_done*/) override { refuse_call(); }
  void get_block_status(ByteRange /*range*/, BlockStatusCallback /*on_done*/) override {
    refuse_call();
  }
  void settle_requests(Callback /*on_settled*/) override { refuse_call(); }
  [[nodiscard]] bool overlaps_pending_write(ByteRange range) const override {
    return volume_->overlaps_pending_write(range);
  }
  [[nodiscard]] std::uint64_t get_size() const override { return volume_->get_size(); }

 private:
  struct Request {
    ByteRange range;
    Buffer data;
    ReadCallback on_read;  // Null for a write.
    WriteCallback on_written;
  };

  static void refuse_call() { BULKHEAD_CHECK(false, "the load only reads and writes"); }
  void add_request(Request request);
  void submit_request(std::uint64_t id, const Request& request);

  BlockClient& client_;
  const VolumeAttachment attachment_;
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t last_request_id_ = 0;
  std::unique_ptr<AttachedVolume> volume_;
};

}  // namespace bulkhead::load

#include "backup/attached_device.h"

#include <future>
#include <thread>

#include "client/attachment_document.h"
#include "client/blocking_volume.h"
#include "client/request_completion.h"
#include "io/tcp_network.h"

namespace bulkhead::backup {
namespace {

class AttachedDevice final : public BlockDevice {
 public:
  ~AttachedDevice() override {
    if (loop_ != nullptr) loop_->stop();
    thread_.join();
  }

  Status start_thread(VolumeAttachment attachment, std::shared_ptr<TlsContext> tls,
                      const SealingKey& sealing_key) {
    std::promise<Status> started;
    std::future<Status> status = started.get_future();
    thread_ = std::thread([this, attachment = std::move(attachment), tls = std::move(tls),
                           sealing_key, started = std::move(started)]() mutable {
      // Polling would take a processor from compression.
      auto loop = EventLoop::create({.busy_poll_limit = Duration::zero()});
      if (!loop.ok()) return started.set_value(loop.status());
      loop_ = *std::move(loop);
      const auto network = create_tcp_network(*loop_, tls, Encryption::kBetweenMachines);
      BlockClient client(*loop_, *network);
      client.set_sealing_key(sealing_key);
      const auto volume = client.open_volume(std::move(attachment));
      volume_ = volume.get();
      started.set_value({});
      loop_->run();
    });
    return status.get();
  }

  Result<std::string> read_ranges(std::span<const ByteRange> ranges) override {
    std::vector<Buffer> buffers(ranges.size());
    BULKHEAD_RETURN_IF_ERROR(run_requests(ranges.size(), [&](std::size_t index, auto on_done) {
      volume_->read(ranges[index], [&buffers, index, on_done](Result<Buffer> data) {
        if (!data.ok()) return on_done(data.status());
        buffers[index] = *std::move(data);
        on_done(Status());
      });
    }));
    std::size_t size = 0;
    for (const Buffer& buffer : buffers) size += buffer.size();
    std::string content;
    content.reserve(size);
    for (const Buffer& buffer : buffers) content += buffer.as_string_view();
    loop_->post([buffers = std::move(buffers)] {});  // Returns them to that thread's pool.
    return content;
  }

  Status write_ranges(std::span<const Write> writes) override {
    // This thread keeps the buffers, so that they return to its pool.
    std::vector<Buffer> buffers;
    for (const Write& write : writes) buffers.push_back(Buffer::copy_from(write.data));
    return run_requests(writes.size(), [&](std::size_t index, auto on_done) {
      volume_->write(writes[index].offset, buffers[index], on_done);
    });
  }

  Result<RangeChanges> list_changes(std::uint64_t base_snapshot_id, ByteRange range) override {
    RangeChanges changes;
    while (range.length > 0) {
      BlockStatus page;
      BULKHEAD_RETURN_IF_ERROR(run_requests(1, [&](std::size_t, auto on_done) {
        const auto on_page = [&page, on_done](Result<BlockStatus> result) {
          if (!result.ok()) return on_done(result.status());
          page = *std::move(result);
          on_done(Status());
        };
        base_snapshot_id == 0 ? volume_->get_block_status(range, on_page)
                              : volume_->list_changes(base_snapshot_id, range, on_page);
      }));
      std::ranges::copy(page.data_ranges, std::back_inserter(changes.data_ranges));
      std::ranges::copy(page.zero_ranges, std::back_inserter(changes.zero_ranges));
      range = {range.offset + page.described_length, range.length - page.described_length};
    }
    return changes;
  }

 private:
  // Calls `start_request` with each index and a completion on the loop's thread, and waits for all.
  template <typename Function>
  Status run_requests(std::size_t count, const Function& start_request) {
    if (count == 0) return {};
    std::promise<Status> finished;
    std::future<Status> status = finished.get_future();
    loop_->post([count, &start_request, finished = std::move(finished)]() mutable {
      const auto joiner = std::make_shared<PieceJoiner>(
          [finished = std::move(finished)](const Status& result) mutable {
            finished.set_value(result);
          });
      for (std::size_t index = 0; index < count; ++index) {
        joiner->add_piece();
        start_request(index, [joiner](const Status& result) { joiner->complete_piece(result); });
      }
    });
    return status.get();
  }

  std::unique_ptr<EventLoop> loop_;
  AttachedVolume* volume_ = nullptr;  // The thread owns it.
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> open_attached_device(std::string_view attachment_json,
                                                          const TlsFiles& credentials,
                                                          const SealingKey& sealing_key) {
  BULKHEAD_ASSIGN_OR_RETURN(document, parse_attachment_document(attachment_json));
  BULKHEAD_ASSIGN_OR_RETURN(tls, load_agent_tls(credentials));
  auto device = std::make_unique<AttachedDevice>();
  BULKHEAD_RETURN_IF_ERROR(device->start_thread(to_volume_attachment(document), tls, sealing_key));
  return device;
}

}  // namespace bulkhead::backup

#include "tools/load/restartable_volume.h"

namespace bulkhead::load {

void RestartableVolume::restart() {
  volume_.reset();
  volume_ = client_.open_volume(attachment_);
  for (const auto& [id, request] : requests_) submit_request(id, request);
}

void RestartableVolume::read(ByteRange range, ReadCallback on_done) {
  add_request({.range = range, .on_read = std::move(on_done)});
}

void RestartableVolume::write(std::uint64_t offset, Buffer data, WriteCallback on_done) {
  add_request({{offset, data.size()}, std::move(data), nullptr, std::move(on_done)});
}

void RestartableVolume::add_request(Request request) {
  const std::uint64_t id = ++last_request_id_;
  submit_request(id, requests_[id] = std::move(request));
}

void RestartableVolume::submit_request(std::uint64_t id, const Request& request) {
  if (request.on_read) {
    return volume_->read(request.range, [this, id](Result<Buffer> data) {
      requests_.extract(id).mapped().on_read(std::move(data));
    });
  }
  volume_->write(request.range.offset, request.data, [this, id](const Status& status) {
    requests_.extract(id).mapped().on_written(status);
  });
}

}  // namespace bulkhead::load

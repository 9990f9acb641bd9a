#include "client/blocking_volume.h"

#include <algorithm>

#include "client/attachment_document.h"
#include "client/volume_cipher.h"
#include "io/tcp_network.h"
#include "io/wait_for_value.h"

namespace bulkhead {
namespace {

constexpr Duration kSettleTimeout = std::chrono::seconds(1);

}  // namespace

Result<std::shared_ptr<TlsContext>> load_agent_tls(const TlsFiles& credentials) {
  BULKHEAD_ASSIGN_OR_RETURN(tls, TlsContext::load(credentials, TlsContext::Reloading::kOnChange));
  if (const auto identity = tls->get_identity(); identity && identity->role == Role::kAgent)
    return tls;
  return make_error(StatusCode::kInvalidArgument,
                    "certificate '{}' is not an agent's; servers accept no other client",
                    credentials.certificate.string());
}

Result<std::unique_ptr<BlockingVolume>> BlockingVolume::open(std::string_view attachment_json,
                                                             const TlsFiles& credentials,
                                                             const SealingKey* sealing_key) {
  BULKHEAD_ASSIGN_OR_RETURN(document, parse_attachment_document(attachment_json, sealing_key));
  BULKHEAD_RETURN_IF_ERROR(unseal_data_key(to_volume_attachment(document), sealing_key).status());
  BULKHEAD_ASSIGN_OR_RETURN(tls, load_agent_tls(credentials));
  BULKHEAD_ASSIGN_OR_RETURN(loop, EventLoop::create());
  auto volume = std::make_unique<BlockingVolume>();
  volume->network_ = create_tcp_network(*loop, tls, Encryption::kBetweenMachines);
  volume->client_ = std::make_unique<BlockClient>(*loop, *volume->network_);
  if (sealing_key != nullptr) volume->client_->set_sealing_key(*sealing_key);
  volume->volume_ = volume->client_->open_volume(to_volume_attachment(document));
  volume->loop_ = std::move(loop);
  return volume;
}

BlockingVolume::~BlockingVolume() {
  Timer timer(*loop_);
  timer.start(kSettleTimeout, [this] { loop_->stop(); });
  volume_->settle_requests([this] { loop_->stop(); });
  loop_->run();
}

// The loop runs only during a call, so it takes a request to learn of a resize.
void BlockingVolume::refresh_size_for(ByteRange range) {
  if (range.offset <= get_size() && range.length <= get_size() - range.offset) return;
  get_block_status({0, kBlockSize}).IgnoreError();
}

Status BlockingVolume::read(std::uint64_t offset, std::span<std::uint8_t> data) {
  refresh_size_for({offset, data.size()});
  BULKHEAD_ASSIGN_OR_RETURN(buffer, wait_for_value<Result<Buffer>>(*loop_, [&](auto on_done) {
                              volume_->read({offset, data.size()}, on_done);
                            }));
  std::ranges::copy(buffer.as_span(), data.begin());
  return {};
}

Status BlockingVolume::write(std::uint64_t offset, std::span<const std::uint8_t> data) {
  refresh_size_for({offset, data.size()});
  return wait_for_value<Status>(
      *loop_, [&](auto on_done) { volume_->write(offset, Buffer::copy_from(data), on_done); });
}

Status BlockingVolume::write_zeros(ByteRange range) {
  refresh_size_for(range);
  return wait_for_value<Status>(*loop_,
                                [&](auto on_done) { volume_->write_zeros(range, on_done); });
}

Result<BlockStatus> BlockingVolume::get_block_status(ByteRange range) {
  refresh_size_for(range);
  return wait_for_value<Result<BlockStatus>>(
      *loop_, [&](auto on_done) { volume_->get_block_status(range, on_done); });
}

}  // namespace bulkhead

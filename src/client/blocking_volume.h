#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "client/block_client.h"
#include "security/pki.h"

namespace bulkhead {

class EventLoop;
class TlsContext;

// Refuses the credentials of any other role.
Result<std::shared_ptr<TlsContext>> load_agent_tls(const TlsFiles& credentials);

// An AttachedVolume for programs without an event loop. Each call blocks until its request has
// completed, through any failover. Use it from one thread at a time.
class BlockingVolume {
 public:
  // `attachment_json` is the API's attach reply, and `credentials` are those of an agent. An
  // encrypted volume needs the `sealing_key` whose public key the attach call had.
  static Result<std::unique_ptr<BlockingVolume>> open(std::string_view attachment_json,
                                                      const TlsFiles& credentials,
                                                      const SealingKey* sealing_key = nullptr);
  // Waits up to 1 s to settle the volume; see AttachedVolume::settle_requests.
  ~BlockingVolume();

  Status read(std::uint64_t offset, std::span<std::uint8_t> data);
  // Returns once the data is durable on two replicas.
  Status write(std::uint64_t offset, std::span<const std::uint8_t> data);
  Status write_zeros(ByteRange range);
  Result<BlockStatus> get_block_status(ByteRange range);
  [[nodiscard]] std::uint64_t get_size() const { return volume_->get_size(); }

 private:
  void refresh_size_for(ByteRange range);

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<BlockClient> client_;
  std::unique_ptr<AttachedVolume> volume_;
};

}  // namespace bulkhead

#pragma once

#include "client/block_client.h"
#include "io/event_loop.h"

namespace bulkhead::load {

// A volume behind an agent, which gets only the load's reads and writes.
class ReadWriteVolume : public AttachedVolume {
 public:
  ReadWriteVolume(EventLoop& loop, std::uint64_t size) : loop_(loop), size_(size) {}

  void write_zeros(ByteRange, WriteCallback on_done) final { refuse(std::move(on_done)); }
  void get_block_status(ByteRange, BlockStatusCallback on_done) final {
    refuse(std::move(on_done));
  }
  // The load waits for all its requests.
  void settle_requests(Callback on_settled) final { loop_.post(std::move(on_settled)); }
  [[nodiscard]] bool overlaps_pending_write(ByteRange) const final { return true; }
  [[nodiscard]] std::uint64_t get_size() const final { return size_; }

 protected:
  EventLoop& loop_;

 private:
  template <typename Function>
  void refuse(Function on_done) {
    loop_.post([on_done = std::move(on_done)]() mutable {
      on_done(absl::UnimplementedError("the load sends only reads and writes"));
    });
  }

  std::uint64_t size_;
};

}  // namespace bulkhead::load

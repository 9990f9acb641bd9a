#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <span>

#include "front_end/connection.h"
#include "front_end/request_memory.h"

namespace bulkhead {

// A request whose data is in the client's memory, which may be scattered and may change at any
// time. The offsets of the copies are relative to the request.
class BlockRequest {
 public:
  enum class Kind { kRead, kWrite, kWriteZeros };

  virtual ~BlockRequest() = default;

  virtual Status copy_from_client(std::uint64_t offset, std::span<std::uint8_t> data) = 0;
  virtual Status copy_to_client(std::uint64_t offset, std::span<const std::uint8_t> data) = 0;
  // It may close the connection.
  virtual void complete(const Status& status) = 0;

  Kind kind = Kind::kRead;
  ByteRange range;
};

// A client that keeps each request and its data until the answer, and sends it again after an
// upgrade or a crash of the agent. A request of any length is served in pieces that fit the
// volume's guaranteed memory, and no read waits behind a write.
class ResendingConnection : public FrontEndConnection {
 public:
  explicit ResendingConnection(VolumeServer& server);

  // The requests that the suspension cancels get no answer.
  void pause_for_suspension() final;
  void resume_requests() final;

 protected:
  // The request starts from the event loop. Writes within the volume's known size start in the
  // order of the calls.
  void add_request(std::unique_ptr<BlockRequest> request);
  [[nodiscard]] bool is_suspending() const { return is_suspending_; }

  // Stops taking requests from the client.
  virtual void handle_suspension() = 0;
  // Takes the unanswered requests again, in the next process.
  virtual void handle_resumption() = 0;

 private:
  struct Entry {
    std::unique_ptr<BlockRequest> request;
    std::uint64_t started_length = 0;
    std::size_t pending_count = 1;  // Of its pieces, and one more until the last has started.
    Status status;
  };
  using Handle = std::list<Entry>::iterator;

  // The reads or the writes that have a piece to start.
  struct StartQueue final : MemoryAccount::Waiter {
    StartQueue(ResendingConnection& owner, MemoryAccount& source)
        : connection(owner), account(source) {}
    StartQueue(const StartQueue&) = delete;
    StartQueue& operator=(const StartQueue&) = delete;
    ~StartQueue() { account.cancel_wait(*this); }

    void handle_reservation(MemoryReservation reservation) override;
    std::optional<MemoryReservation> reserve_memory(std::uint64_t size);

    ResendingConnection& connection;
    MemoryAccount& account;
    std::deque<Handle> entries;
    bool is_waiting = false;
    std::optional<MemoryReservation> granted_memory;
  };

  void enqueue_request(std::unique_ptr<BlockRequest> request);
  void schedule_start();
  void start_pieces(StartQueue& queue);
  void start_piece(Handle entry, ByteRange piece, MemoryReservation memory);
  void finish_piece(Handle entry, const Status& status);

  std::list<Entry> entries_;
  StartQueue reads_;
  StartQueue writes_;
  bool is_suspending_ = false;
  Timer start_timer_;
};

}  // namespace bulkhead

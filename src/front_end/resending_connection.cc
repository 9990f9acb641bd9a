#include "front_end/resending_connection.h"

#include "client/request_completion.h"
#include "front_end/request_size.h"
#include "front_end/volume_server.h"

namespace bulkhead {
namespace {

// Bounds the memory that one queue reserves, and so the data that it copies, before it yields.
constexpr std::uint64_t kMaxStartedSize = kMiB;
constexpr std::uint64_t kMaxZeroedPieceLength = kGiB;

ByteRange get_next_piece(const BlockRequest& request, std::uint64_t started_length) {
  const ByteRange rest{request.range.offset + started_length,
                       request.range.length - started_length};
  if (request.kind != BlockRequest::Kind::kWriteZeros) return get_first_io_piece(rest);
  return {rest.offset,
          std::min(rest.length, kMaxZeroedPieceLength - rest.offset % kMaxZeroedPieceLength)};
}

// A read's data is copied to the client as it arrives, so it needs no reservation.
std::uint64_t get_piece_memory_size(BlockRequest::Kind kind, ByteRange piece) {
  if (kind == BlockRequest::Kind::kWriteZeros) return get_zeroing_memory_size(piece);
  return kRequestOverhead + (kind == BlockRequest::Kind::kWrite ? piece.length : 0);
}

}  // namespace

ResendingConnection::ResendingConnection(VolumeServer& server)
    : FrontEndConnection(server),
      reads_(*this, server.get_account(/*is_write=*/false)),
      writes_(*this, server.get_account(/*is_write=*/true)),
      start_timer_(server.get_runtime()) {}

void ResendingConnection::pause_for_suspension() {
  is_suspending_ = true;
  handle_suspension();
}

// Nobody waits for the writes that the volume has resumed, and the client may exit before it has
// sent them again.
void ResendingConnection::resume_requests() {
  volume_.settle_requests([] {});
  handle_resumption();
}

// A guest may have learned of a resize on another host, before a live migration.
void ResendingConnection::add_request(std::unique_ptr<BlockRequest> request) {
  if (check_request_range(request->range, volume_.get_size()).ok()) {
    return enqueue_request(std::move(request));
  }
  volume_.refresh_config(scope_.wrap([this, request = std::move(request)](const Status&) mutable {
    enqueue_request(std::move(request));
  }));
}

void ResendingConnection::enqueue_request(std::unique_ptr<BlockRequest> request) {
  // No piece of a request that ends past the volume's size may take effect.
  Status status = check_request_range(request->range, volume_.get_size());
  StartQueue& queue = request->kind == BlockRequest::Kind::kRead ? reads_ : writes_;
  queue.entries.push_back(entries_.insert(
      entries_.end(), {.request = std::move(request), .status = std::move(status)}));
  schedule_start();
}

void ResendingConnection::StartQueue::handle_reservation(MemoryReservation reservation) {
  is_waiting = false;
  granted_memory.emplace(std::move(reservation));
  connection.schedule_start();
}

std::optional<MemoryReservation> ResendingConnection::StartQueue::reserve_memory(
    std::uint64_t size) {
  std::optional<MemoryReservation> memory =
      granted_memory ? std::move(granted_memory) : account.reserve(size, *this);
  granted_memory.reset();
  is_waiting = !memory;
  return memory;
}

void ResendingConnection::schedule_start() {
  if (start_timer_.is_pending()) return;
  start_timer_.start(Duration::zero(), [this] {
    start_pieces(reads_);
    start_pieces(writes_);
  });
}

void ResendingConnection::start_pieces(StartQueue& queue) {
  std::uint64_t started_size = 0;
  while (!queue.entries.empty() && !queue.is_waiting && !is_suspending_ && !is_closed()) {
    if (started_size >= kMaxStartedSize) return schedule_start();
    const Handle entry = queue.entries.front();
    const BlockRequest& request = *entry->request;
    const ByteRange piece = get_next_piece(request, entry->started_length);
    if (piece.length == 0 || !entry->status.ok()) {
      queue.granted_memory.reset();
      queue.entries.pop_front();
      finish_piece(entry, {});
      continue;
    }
    const std::uint64_t size = get_piece_memory_size(request.kind, piece);
    if (auto memory = queue.reserve_memory(size)) {
      started_size += size;
      start_piece(entry, piece, *std::move(memory));
    }
  }
}

void ResendingConnection::start_piece(Handle entry, ByteRange piece, MemoryReservation memory) {
  BlockRequest& request = *entry->request;
  const std::uint64_t offset = entry->started_length;
  entry->started_length += piece.length;
  Buffer data;
  if (request.kind == BlockRequest::Kind::kWrite) {
    // Both members must store the same bytes, whatever the client does to its memory.
    data = Buffer::allocate(piece.length);
    entry->status = request.copy_from_client(offset, data.as_span());
    if (!entry->status.ok()) return;
  }
  const bool is_write = request.kind != BlockRequest::Kind::kRead;
  if (!order_request(piece, is_write)) return;
  ++entry->pending_count;
  if (is_write) {
    return submit_write(piece, data,
                        [this, entry, memory = std::move(memory)](const Status& status, bool) {
                          finish_piece(entry, status);
                        });
  }
  volume_.read(piece, scope_.wrap([this, entry, offset,
                                   memory = std::move(memory)](const Result<Buffer>& result) {
    finish_piece(entry, result.ok() ? entry->request->copy_to_client(offset, result->as_span())
                                    : result.status());
  }));
}

void ResendingConnection::finish_piece(Handle entry, const Status& status) {
  if (is_suspending_ && absl::IsCancelled(status)) return;
  entry->status.Update(status);
  if (--entry->pending_count > 0) return;
  entry->request->complete(entry->status);
  entries_.erase(entry);
}

}  // namespace bulkhead

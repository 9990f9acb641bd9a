#include "recovery/checksum_reader.h"

#include <algorithm>
#include <cstring>

#include "recovery/block_digest.h"
#include "replication/watermarks.h"

namespace bulkhead {
namespace {

constexpr int kChecksumsPerChunk = kChunkSize / kBlockSize;
// The chunks that the scheduler admits together. Each reads at most one page of checksums.
constexpr std::size_t kChecksumBatchSize = 32;

std::uint64_t compute_chunk_digest(const pb::ChunkChecksums& chunk) {
  std::string bytes(reinterpret_cast<const char*>(chunk.checksums().data()),
                    chunk.checksums().size() * sizeof(storage::Checksum));
  bytes += std::to_string(chunk.conflict_mask());
  std::uint64_t digest = 0;
  std::memcpy(&digest, compute_sha256(bytes).data(), sizeof(digest));
  return digest;
}

}  // namespace

void ChecksumReader::build_request(ImageId image, pb::ChecksumRequest request,
                                   std::uint32_t chunk_limit,
                                   absl::AnyInvocable<void(pb::ChecksumRequest)> completion) {
  read_page({image, request.first_index(), request.end_index(), chunk_limit,
             request.is_background(),
             [request, completion = std::move(completion)](const Page& page) mutable {
               request.set_end_index(page.end_index);
               for (const auto& [index, chunk] : page.chunks) {
                 request.add_indexes(index);
                 request.add_digests(compute_chunk_digest(chunk));
               }
               completion(std::move(request));
             }});
}

void ChecksumReader::build_reply(ImageId image, const pb::ChecksumRequest& request,
                                 absl::AnyInvocable<void(pb::ChecksumReply)> completion) {
  auto compare_digests = [request, completion = std::move(completion)](Page& page) mutable {
    for (int i = 0; i < std::min(request.indexes_size(), request.digests_size()); ++i) {
      const std::uint64_t index = request.indexes(i);
      const auto [entry, is_zero] = page.chunks.try_emplace(index);
      if (index >= page.end_index ||
          (!is_zero && compute_chunk_digest(entry->second) == request.digests(i))) {
        page.chunks.erase(entry);
      }
    }
    pb::ChecksumReply reply;
    reply.set_request_id(request.request_id());
    reply.set_end_index(page.end_index);
    const std::uint32_t limit = std::clamp(request.max_reply_count(), 1U, kMaxDifferingChunkCount);
    for (auto& [index, chunk] : page.chunks) {
      if (std::cmp_equal(reply.chunks_size(), limit)) {
        reply.set_end_index(index);
        break;
      }
      chunk.set_index(index);
      *reply.add_chunks() = std::move(chunk);
    }
    completion(std::move(reply));
  };
  read_page({image, request.first_index(), request.end_index(), kMaxComparedChunkCount,
             request.is_background(), std::move(compare_digests)});
}

void ChecksumReader::read_data(ImageId image, ByteRange range, bool is_background,
                               absl::AnyInvocable<void(ReadResult)> completion) {
  queues_.select_queue(is_background)
      .submit_operation(
          range.length, runtime_.get_time(),
          [this, image, range, completion = std::move(completion)](IoTicket ticket) mutable {
            if (get_size(image) < range.get_end()) return completion({});
            store_.read(
                image, range,
                scope_.wrap([this, ticket = std::move(ticket),
                             completion = std::move(completion)](ReadResult content) mutable {
                  ticket.finish(runtime_.get_time());
                  completion(std::move(content));
                }));
          });
}

std::uint64_t ChecksumReader::get_size(ImageId image) const {
  const StoredReplica* stored = store_.find_replica(image.pair_id);
  const bool exists =
      stored != nullptr && (image.snapshot_id == 0 || store_.find_snapshot(image) != nullptr);
  return exists ? stored->size : 0;
}

void ChecksumReader::read_page(Page page) {
  ++active_count_;
  page.pending_count = 1;
  page.end_index = std::min(page.end_index, kMaxChunkCount);
  page.first_index = std::min(page.first_index, page.end_index);
  const std::uint64_t start = page.first_index * kChunkSize;
  const std::uint64_t end = std::min(page.end_index * kChunkSize, get_size(page.image));
  const auto shared_page = std::make_shared<Page>(std::move(page));
  if (start >= end) {
    runtime_.schedule(Duration::zero(),
                      scope_.wrap([this, shared_page] { finish_step(*shared_page); }));
    return;
  }
  const ByteRange range{start, end - start};
  store_.list_changes(shared_page->image, Sequence(), range,
                      scope_.wrap([this, shared_page, range](const ChangePage& changes) {
                        queue_chunks(shared_page, range, changes);
                        finish_step(*shared_page);
                      }));
}

void ChecksumReader::queue_chunks(const PagePointer& page, ByteRange range,
                                  const ChangePage& changes) {
  if (changes.end_offset < range.get_end()) page->end_index = changes.end_offset / kChunkSize;
  std::vector<std::uint64_t> indexes;
  for (const Change& change : changes.changes) {
    for (std::uint64_t index = change.range.offset / kChunkSize;
         !change.is_zero && index < page->end_index && index * kChunkSize < change.range.get_end();
         ++index) {
      indexes.size() < page->chunk_limit ? indexes.push_back(index) : void(page->end_index = index);
    }
  }
  for (auto first = indexes.begin(); first != indexes.end();) {
    const auto end = first + std::min<std::ptrdiff_t>(kChecksumBatchSize, indexes.end() - first);
    ++page->pending_count;
    queues_.select_queue(page->is_background)
        .submit_operation((end - first) * kBlockSize, runtime_.get_time(),
                          [this, page, batch = std::vector(first, end)](IoTicket ticket) {
                            read_chunks(page, batch, std::move(ticket));
                            finish_step(*page);
                          });
    first = end;
  }
}

void ChecksumReader::read_chunks(const PagePointer& page, const std::vector<std::uint64_t>& indexes,
                                 IoTicket ticket) {
  const auto shared_ticket = std::make_shared<IoTicket>(std::move(ticket));
  for (const std::uint64_t index : indexes) {
    const ByteRange range = get_chunk_range(index, get_size(page->image));
    if (range.length == 0) continue;
    ++page->pending_count;
    store_.read_checksums(
        page->image, range,
        scope_.wrap([this, page, index, shared_ticket](std::vector<storage::Checksum> checksums) {
          if (shared_ticket.use_count() == 1) shared_ticket->finish(runtime_.get_time());
          checksums.resize(kChecksumsPerChunk, storage::kZeroBlock);
          if (std::ranges::count(checksums, storage::kZeroBlock) < kChecksumsPerChunk)
            page->chunks[index].mutable_checksums()->Add(checksums.begin(), checksums.end());
          finish_step(*page);
        }));
  }
}

// A block with any other mark is being repaired, and may have two valid contents until then.
void ChecksumReader::apply_marks(Page& page) const {
  const std::size_t limit = (page.chunk_limit + 1) * std::size_t{kChecksumsPerChunk};
  const std::vector<BadBlock> blocks = store_.list_bad_blocks(
      page.image.pair_id,
      {page.first_index * kChunkSize, (page.end_index - page.first_index) * kChunkSize}, limit);
  if (blocks.size() == limit) page.end_index = blocks.back().offset / kChunkSize;
  for (const BadBlock& block : blocks) {
    pb::ChunkChecksums& chunk = page.chunks[block.offset / kChunkSize];
    chunk.mutable_checksums()->Resize(kChecksumsPerChunk, storage::kZeroBlock);
    const auto block_index = static_cast<int>(block.offset % kChunkSize / kBlockSize);
    if (block.origin == kConflictOrigin) {
      chunk.set_conflict_mask(chunk.conflict_mask() | std::uint64_t{1} << block_index);
    } else {
      chunk.set_checksums(block_index, storage::kErrorMarker);
    }
  }
}

void ChecksumReader::finish_step(Page& page) {
  if (--page.pending_count > 0) return;
  --active_count_;
  if (get_size(page.image) == 0 || page.end_index <= page.first_index) page.end_index = 0;
  if (page.end_index != 0 && page.image.snapshot_id == 0) apply_marks(page);
  if (page.chunks.size() > page.chunk_limit)
    page.end_index =
        std::min(page.end_index, std::next(page.chunks.begin(), page.chunk_limit)->first);
  page.chunks.erase(page.chunks.lower_bound(page.end_index), page.chunks.end());
  page.completion(page);
}

}  // namespace bulkhead

#include "recovery/snapshot_source.h"

#include <absl/container/flat_hash_map.h>

#include "recovery/block_digest.h"
#include "replication/watermarks.h"

namespace bulkhead {
namespace {

constexpr std::uint64_t kCutPageSize = 1024 * kChunkSize;
// The grant outlasts the pauses between requests.
constexpr Duration kSnapshotDemandLifetime = std::chrono::milliseconds(500);
constexpr int kMaxCutRepliesPerTurn = 4;

// The blocks of `content` that the sender of `request` lacks.
std::uint64_t find_differing_blocks(const pb::CutRequest::Chunk& request,
                                    const ReadResult& content) {
  const std::uint64_t bad_mask = to_block_mask(content.bad_blocks);
  std::string_view digests = request.digests();
  std::uint64_t mask = 0;
  for (std::uint64_t start = 0; start < content.data.size(); start += kBlockSize) {
    const std::uint64_t bit = std::uint64_t{1} << (start / kBlockSize);
    if ((request.bad_mask() & bit) != 0) mask |= bit;
    if (request.is_repair()) continue;
    const std::string_view block = content.data.as_string_view().substr(start, kBlockSize);
    bool is_equal = false;
    if ((request.digest_mask() & bit) != 0) {
      is_equal = digests.starts_with(compute_block_digest(block));
      digests.remove_prefix(std::min(digests.size(), kBlockDigestSize));
    } else {
      is_equal = storage::is_all_zeros(block);
    }
    if (!is_equal || (bad_mask & bit) != 0) mask |= bit;
  }
  return mask;
}

// The receiver's chunk may have data beyond the end of the cut.
void pad_to_chunk(Buffer& data) {
  if (data.size() == kChunkSize) return;
  Buffer padded = Buffer::allocate_zeroed(kChunkSize);
  std::copy_n(data.data(), data.size(), padded.data());
  data = std::move(padded);
}

void add_listed_chunks(const ChangePage& page, pb::CutReply::List& list) {
  const auto add_range = [&](ByteRange range) {
    for (auto index = range.offset / kChunkSize; index * kChunkSize < range.get_end(); ++index) {
      if (list.indexes().empty() || *list.indexes().rbegin() < index) list.add_indexes(index);
    }
  };
  for (const Change& change : page.changes) {
    if (!change.is_zero || list.has_base()) add_range(change.range);
  }
  // The rest of a chunk in which the page ends may differ.
  add_range({page.end_offset, 0});
  list.set_end_index(round_up(page.end_offset, kChunkSize) / kChunkSize);
}

// The offered base that shares most with the cut, unless that is the requested one. What the
// receiver's base does not share with the cut is stored again.
std::optional<std::uint64_t> find_nearer_base(const Store& store, const SnapshotIndex& index,
                                              PairId id, const pb::CutRequest& request) {
  if (request.list().other_base_cut_ids().empty()) return std::nullopt;
  absl::flat_hash_map<std::uint64_t, SnapshotId> ids_by_cut{{0, SnapshotId()}};
  for (const auto& [snapshot_id, held] : index.get_snapshots(id)) {
    if (!held.is_partial()) ids_by_cut[held.cut_id()] = snapshot_id;
  }
  const auto cut = ids_by_cut.find(request.cut_id());
  if (cut == ids_by_cut.end() || cut->first == 0) return std::nullopt;
  const auto compute_distance = [&](std::uint64_t cut_id) {
    const auto base = ids_by_cut.find(cut_id);
    return base != ids_by_cut.end() ? store.count_unshared_rows({id, cut->second}, base->second)
                                    : UINT64_MAX;
  };
  const std::uint64_t cut_id =
      std::ranges::min(request.list().other_base_cut_ids(), {}, compute_distance);
  if (compute_distance(cut_id) >= compute_distance(request.list().base_cut_id()))
    return std::nullopt;
  return cut_id;
}

}  // namespace

SnapshotSource::SnapshotSource(Runtime& runtime, Store& store, SnapshotIndex& index,
                               InboundPeers& inbound, IoScheduler& scheduler,
                               BandwidthAccount& account, std::uint64_t mtu,
                               Callback request_report)
    : runtime_(runtime),
      store_(store),
      index_(index),
      inbound_(inbound),
      request_report_(std::move(request_report)),
      reads_(scheduler, IoClass::kBackgroundCopy, IoKind::kRead),
      pacer_(mtu),
      send_timer_(runtime) {
  pacer_.set_account(account);
}

void SnapshotSource::handle_request(NodeId sender, const pb::PeerMessage& message) {
  if (!is_active()) request_report_();
  // A node runs one fetch for each pair.
  jobs_.remove_if([&](const auto& job) {
    return job->sender == sender && job->request.volume_id() == message.volume_id() &&
           job->request.exchange_id() != message.exchange_id();
  });
  const auto job =
      jobs_.emplace_back(std::make_shared<Job>(Job{.sender = sender, .request = message}));
  if (message.cut_request().has_list()) return start_list(job);
  reads_.submit_operation(kChunkSize, runtime_.get_time(),
                          [this, weak_job = std::weak_ptr(job)](IoTicket ticket) {
                            if (!weak_job.expired()) start_read(weak_job.lock(), std::move(ticket));
                          });
}

void SnapshotSource::start_list(const std::shared_ptr<Job>& job) {
  pb::CutRequest request = job->request.cut_request();
  const std::optional<ImageId> image = index_.find_cut(request.cut_id());
  if (!image) return finish_job(*job, {});
  // The receiver would serve one of two versions as the only one.
  if (const auto* held = index_.find_snapshot(*image);
      held != nullptr && held->conflict_length() != 0)
    return finish_job(*job, {});
  pb::CutReply reply;
  if (const auto cut_id =
          find_nearer_base(store_, index_, PairId(job->request.volume_id()), request)) {
    request.mutable_list()->set_base_cut_id(*cut_id);
    reply.mutable_list()->set_chosen_base_cut_id(*cut_id);
  }
  const StoredSnapshot& snapshot = *store_.find_snapshot(*image);
  const std::uint64_t offset = std::min(request.list().first_index(), kMaxChunkCount) * kChunkSize;
  const std::optional<ImageId> base = index_.find_cut(request.list().base_cut_id());
  reply.mutable_list()->set_has_base(base && offset < snapshot.size);
  reply.mutable_list()->set_sequence(snapshot.sequence);
  reply.mutable_list()->set_size_bytes(snapshot.size);
  if (offset >= snapshot.size) {
    add_listed_chunks({.end_offset = offset + kCutPageSize}, *reply.mutable_list());
    return finish_job(*job, std::move(reply));
  }
  auto on_page = [this, weak_job = std::weak_ptr(job), request, image, base,
                  reply](const ChangePage& page) mutable {
    if (weak_job.expired()) return;
    add_listed_chunks(page, *reply.mutable_list());
    const bool is_valid = index_.holds_cut(*image, request.cut_id()) &&
                          (!base || index_.holds_cut(*base, request.list().base_cut_id()));
    finish_job(*weak_job.lock(), is_valid ? std::move(reply) : pb::CutReply());
  };
  const ByteRange range{offset, std::min(kCutPageSize, snapshot.size - offset)};
  if (base) return store_.list_differences(*image, *base, range, std::move(on_page));
  store_.list_changes(*image, Sequence(), range, std::move(on_page));
}

void SnapshotSource::start_read(const std::shared_ptr<Job>& job, IoTicket ticket) {
  const pb::CutRequest& request = job->request.cut_request();
  const std::optional<ImageId> image = index_.find_cut(request.cut_id());
  if (!image || request.chunk().index() >= kMaxChunkCount) return finish_job(*job, {});
  const ByteRange range =
      get_chunk_range(request.chunk().index(), store_.find_snapshot(*image)->size);
  pb::CutReply reply;
  reply.mutable_piece()->set_offset(range.offset);
  if (range.length == 0 || store_.get_written_blocks(*image, request.chunk().index()) == 0) {
    reply.mutable_piece()->set_is_chunk_empty(true);
    return finish_job(*job, std::move(reply));
  }
  store_.read(*image, range,
              [this, weak_job = std::weak_ptr(job), image = *image, reply,
               ticket = std::move(ticket)](ReadResult content) mutable {
                const std::shared_ptr<Job> finished = weak_job.lock();
                if (!finished) return;
                ticket.finish(runtime_.get_time());
                const pb::CutRequest& asked = finished->request.cut_request();
                if (!index_.holds_cut(image, asked.cut_id())) return finish_job(*finished, {});
                if (!content.bad_blocks.empty()) index_.mark_damaged(image, content.bad_blocks);
                pad_to_chunk(content.data);
                finished->unsent_mask = find_differing_blocks(asked.chunk(), content);
                finished->content = std::move(content);
                finish_job(*finished, std::move(reply));
              });
}

void SnapshotSource::finish_job(Job& job, pb::CutReply reply) {
  job.reply = std::move(reply);
  if (!send_timer_.is_pending()) send_timer_.start(Duration::zero(), [this] { send_replies(); });
}

void SnapshotSource::send_replies() {
  for (int count = 0;; ++count) {
    const auto job =
        std::ranges::find_if(jobs_, [](const auto& entry) { return entry->reply.has_value(); });
    const Time now = runtime_.get_time();
    if (job == jobs_.end() || now >= grant_expires_at_) return;
    const Duration delay = pacer_.get_delay(now);
    if (delay > Duration::zero()) compressor_.note_bandwidth_wait();
    // A timer without a delay may run in the same turn.
    if (delay > Duration::zero() || count == kMaxCutRepliesPerTurn)
      return send_timer_.start(std::max(delay, Duration(1)), [this] { send_replies(); });
    active_until_ = now + kSnapshotDemandLifetime;
    if (send_reply(**job)) jobs_.erase(job);
  }
}

bool SnapshotSource::send_reply(Job& job) {
  pb::PeerMessage message =
      make_peer_message(PairId(job.request.volume_id()), job.request.exchange_id());
  pb::CutReply& reply = *message.mutable_cut_reply() = *job.reply;
  Buffer payload;
  if (job.unsent_mask != 0) {
    pb::CutReply::Piece& piece = *reply.mutable_piece();
    const int first_block = std::countr_zero(job.unsent_mask);
    const std::uint64_t run_size = std::countr_one(job.unsent_mask >> first_block) * kBlockSize;
    const ByteRange range{piece.offset() + first_block * kBlockSize,
                          std::min(run_size, pacer_.get_piece_size())};
    job.unsent_mask &= ~compute_block_mask(range.offset / kChunkSize, range);
    piece.set_offset(range.offset);
    for (const std::uint64_t offset : job.content.bad_blocks) {
      if (range.overlaps({offset, kBlockSize})) piece.add_bad_blocks(offset);
    }
    payload = job.content.data.slice(first_block * kBlockSize, range.length);
    if (std::optional<Buffer> compressed = compressor_.try_compress(payload)) {
      piece.set_uncompressed_size(payload.size());
      payload = *std::move(compressed);
    }
    sent_bytes_ += range.length;
  }
  const bool is_last = job.unsent_mask == 0;
  if (reply.has_piece()) reply.mutable_piece()->set_is_last(is_last);
  // The grant also pays for the requests.
  pacer_.charge_message(
      reply.ByteSizeLong() + payload.size() + (is_last ? job.request.ByteSizeLong() : 0),
      runtime_.get_time());
  inbound_.send(job.sender, message, std::move(payload));
  return is_last;
}

void SnapshotSource::handle_inbound_closed(NodeId node_id) {
  jobs_.remove_if([node_id](const auto& job) { return job->sender == node_id; });
}

void SnapshotSource::apply_grant(std::uint64_t bytes_per_second, Time expires_at) {
  pacer_.set_rate(bytes_per_second, runtime_.get_time());
  grant_expires_at_ = bytes_per_second > 0 ? expires_at : Time::min();
  send_replies();
}

bool SnapshotSource::is_active() const {
  return !jobs_.empty() || runtime_.get_time() < active_until_;
}

}  // namespace bulkhead

#include "recovery/catch_up.h"

#include "common/check.h"
#include "common/injected_bug.h"
#include "recovery/bad_blocks.h"
#include "recovery/blocks.h"
#include "storage/engine/format.h"

namespace bulkhead {
namespace {

constexpr Duration kCongestionDelay = std::chrono::milliseconds(5);
// A copy sends as soon as its pacer allows, so a catch-up goes first by sending this much earlier.
constexpr Duration kLeadOverCopy = std::chrono::milliseconds(1);
constexpr std::uint64_t kRelayedPieceSize = 64 * kKiB;
constexpr std::uint64_t kMaxRelayBacklog = 4 * kRelayedPieceSize;

// `content` starts at `start_offset`. Returns the bad blocks whose substitute is the peer's mark.
std::vector<std::uint64_t> apply_substitutes(
    const std::map<std::uint64_t, Repairer::Substitute>& substitutes, std::uint64_t start_offset,
    ReadResult& content) {
  std::vector<std::uint64_t> unchanged_blocks;
  if (substitutes.empty()) return unchanged_blocks;
  content.data = Buffer::copy_from(content.data.as_string_view());
  for (const auto& [offset, substitute] : substitutes) {
    if (std::ranges::find(content.bad_blocks, offset) == content.bad_blocks.end()) continue;
    std::copy_n(substitute.data.data(), kBlockSize, content.data.data() + (offset - start_offset));
    if (substitute.is_bad) {
      unchanged_blocks.push_back(offset);
    } else {
      std::erase(content.bad_blocks, offset);
    }
  }
  return unchanged_blocks;
}

const pb::SnapshotRecord* find_snapshot_record(const Replica& replica, Sequence sequence) {
  const pb::SnapshotRecord& record = replica.get_record().last_snapshot_record();
  return record.sequence() == sequence ? &record : nullptr;
}

}  // namespace

CatchUp::CatchUp(Runtime& runtime, Store& store, ReplicaTable& replicas, PeerLinks& links,
                 Pacer& pacer, FindGrantedPacer find_granted_pacer, Repairer& repairer)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      links_(links),
      pacer_(pacer),
      find_granted_pacer_(std::move(find_granted_pacer)),
      repairer_(repairer),
      send_timer_(runtime) {}

void CatchUp::start_sending(Replica& replica, Sequence peer_sequence) {
  const StoredReplica& stored = replica.get_stored();
  BULKHEAD_CHECK(replica.can_pair() && !replica.is_paired() && peer_sequence < stored.last_sequence,
                 "pair {:016x}: peer_sequence={} last_sequence={}", replica.get_id(), peer_sequence,
                 stored.last_sequence);
  const auto running = jobs_.find(replica.get_id());
  const pb::Member& peer = replica.get_peer();
  if (running != jobs_.end() && find_next_write(replica.get_id(), running->second) != nullptr) {
    // The peer's recovery address may have changed.
    if (!running->second.link->is_relay()) running->second.link = links_.acquire_link(peer);
    return;
  }
  jobs_.erase(replica.get_id());
  Job& job = jobs_[replica.get_id()];
  job.epoch = replica.get_epoch();
  job.next_sequence = peer_sequence + 1;
  job.link = replica.get_relay();
  if (!job.link) {
    job.link = links_.acquire_link(peer);
    // The peer has just answered on its other port, so a backoff from the outage is obsolete.
    links_.retry_peer(NodeId(peer.node_id()));
  }
  schedule_sending(Duration::zero());
}

void CatchUp::handle_link_change(const PeerLink& link) {
  // Pieces may be lost. The next sync finds out where to continue.
  if (!link.is_connected()) {
    std::erase_if(jobs_, [&](const auto& entry) { return entry.second.link.get() == &link; });
  }
  if (!jobs_.empty()) schedule_sending(Duration::zero());
}

void CatchUp::update_replica(PairId id) {
  const Replica* replica = replicas_.find_replica(id);
  if (replica != nullptr && !replica->is_paired()) return;
  jobs_.erase(id);
  partial_writes_.erase(id);
}

const UncommittedWrite* CatchUp::find_next_write(PairId id, const Job& job) {
  const Replica* replica = replicas_.find_replica(id);
  if (replica == nullptr || replica->get_epoch() != job.epoch || replica->is_paired() ||
      replica->get_relay() != (job.link->is_relay() ? job.link : nullptr) || !replica->can_pair() ||
      job.next_sequence <= replica->get_stored().committed_sequence ||
      job.next_sequence > replica->get_stored().last_sequence) {
    return nullptr;
  }
  const StoredReplica& stored = replica->get_stored();
  return &stored.uncommitted_writes[job.next_sequence - stored.committed_sequence - 1];
}

void CatchUp::schedule_sending(Duration delay) {
  send_timer_.start(delay, [this] {
    send_relayed_pieces();
    send_pieces();
  });
}

void CatchUp::send_relayed_pieces() {
  for (auto& [id, job] : jobs_) {
    while (job.link->is_relay() && find_next_write(id, job) != nullptr && !job.is_reading) {
      const UncommittedWrite& write = *find_next_write(id, job);
      if (job.link->get_unsent_bytes() > kMaxRelayBacklog) {
        relay_timer_.start(kCongestionDelay, [this] { send_relayed_pieces(); });
        break;
      }
      if (job.content) {
        send_piece(id, job, write, kRelayedPieceSize);
      } else {
        read_content(id, job, write);
      }
    }
  }
}

// Sends from the job with the smallest write first, which shortens the mean stall, and charges the
// pacer that admits a piece soonest.
void CatchUp::send_pieces() {
  while (true) {
    std::erase_if(jobs_, [this](const auto& entry) {
      return find_next_write(entry.first, entry.second) == nullptr;
    });
    const Time now = runtime_.get_time();
    Pacer* pacer = &pacer_;
    Duration delay = pacer_.get_delay(now);
    std::pair<const PairId, Job>* next = nullptr;
    for (auto& entry : jobs_) {
      auto& [id, job] = entry;
      if (job.link->is_relay() || job.link->get_state() != PeerLink::State::kUp) continue;
      if (Pacer* granted = find_granted_pacer_(id)) {
        const Duration granted_delay = granted->get_delay(now) - kLeadOverCopy;
        if (granted_delay < delay) {
          pacer = granted;
          delay = granted_delay;
        }
      }
      if (!job.content && !job.is_reading) read_content(id, job, *find_next_write(id, job));
      if (!job.content) continue;
      if (next == nullptr || job.content->data.size() < next->second.content->data.size()) {
        next = &entry;
      }
    }
    if (next == nullptr) return;
    if (delay > Duration::zero()) return schedule_sending(delay);
    if (next->second.link->get_unsent_bytes() > 2 * pacer->get_piece_size()) {
      next->second.link->expect_reply();
      return schedule_sending(kCongestionDelay);
    }
    auto& [id, job] = *next;
    pacer->charge_message(send_piece(id, job, *find_next_write(id, job), pacer->get_piece_size()),
                          now);
  }
}

void CatchUp::read_content(PairId id, Job& job, const UncommittedWrite& write) {
  // A trim's present content may include later writes, and the receiver has no credit to store all
  // of its chunks. Only a trim can exceed kMaxIoSize, and earlier disk formats have no flag.
  const ByteRange range = write.range;
  if ((write.is_trim && !is_bug_injected("catch_up_reads_trim")) || range.length > kMaxIoSize ||
      find_snapshot_record(*replicas_.find_replica(id), job.next_sequence) != nullptr) {
    job.content.emplace();
    return;
  }
  job.is_reading = true;
  store_.read(id, range, job.scope.wrap(std::bind_front(&CatchUp::handle_content, this, id)));
}

void CatchUp::handle_content(PairId id, ReadResult content) {
  Job& job = jobs_.at(id);
  const UncommittedWrite* write = find_next_write(id, job);
  if (write == nullptr) return;
  job.unchanged_blocks = apply_substitutes(job.substitutes, write->range.offset, content);
  // An error marker would replace the peer's last good content of the block.
  std::vector<std::uint64_t> missing_blocks = content.bad_blocks;
  std::erase_if(missing_blocks, [&](auto offset) { return job.substitutes.contains(offset); });
  if (!missing_blocks.empty() && !std::exchange(job.is_repair_failed, false)) {
    return request_substitutes(id, job, missing_blocks);
  }
  if (content.bad_blocks.empty() && storage::is_all_zeros(content.data.as_string_view())) {
    content.data = {};
  }
  auto finish_reading = [this, &job, content = std::move(content)]() mutable {
    job.is_reading = false;
    job.content = std::move(content);
    schedule_sending(Duration::zero());
  };
  if (job.substitutes.empty()) return finish_reading();
  // A crash must not restore the blocks that the substitutes replace.
  job.substitutes.clear();
  job.has_substitute = true;
  replicas_.record_sent_substitute(*replicas_.find_replica(id), job.next_sequence);
  store_.flush(job.scope.wrap(std::move(finish_reading)));
}

void CatchUp::request_substitutes(PairId id, Job& job, const std::vector<std::uint64_t>& offsets) {
  auto on_substitute =
      job.scope.wrap([&job](std::uint64_t offset, Repairer::Substitute substitute) {
        if (!job.content) job.substitutes.insert_or_assign(offset, std::move(substitute));
      });
  repairer_.repair_blocks(*replicas_.find_replica(id), offsets,
                          job.scope.wrap([this, &job](bool is_readable) {
                            job.is_reading = false;
                            job.is_repair_failed = !is_readable;
                            schedule_sending(Duration::zero());
                          }),
                          std::move(on_substitute));
}

std::uint64_t CatchUp::send_piece(PairId id, Job& job, const UncommittedWrite& write,
                                  std::uint64_t max_size) {
  BULKHEAD_CHECK(job.content && write.sequence == job.next_sequence, "pair {:016x}: sequence={}",
                 id, write.sequence);
  const ReadResult& content = *job.content;
  const std::uint64_t size = std::min(max_size, content.data.size() - job.piece_offset);
  pb::PeerMessage message = make_peer_message(id, 0);
  pb::CatchUpWrite& piece = *message.mutable_catch_up();
  piece.set_epoch(job.epoch);
  piece.set_sequence(write.sequence);
  piece.set_offset(write.range.offset);
  piece.set_length(write.range.length);
  piece.set_piece_offset(job.piece_offset);
  piece.set_has_substitute(job.has_substitute);
  piece.mutable_bad_blocks()->Add(content.bad_blocks.begin(), content.bad_blocks.end());
  piece.mutable_unchanged_blocks()->Add(job.unchanged_blocks.begin(), job.unchanged_blocks.end());
  if (const auto* record = find_snapshot_record(*replicas_.find_replica(id), write.sequence))
    *piece.mutable_snapshot_record() = *record;
  piece.set_is_last_write(write.sequence == store_.find_replica(id)->last_sequence);
  job.link->send(message, content.data.slice(job.piece_offset, size));
  job.link->expect_reply();
  sent_bytes_ += size;
  job.piece_offset += size;
  if (job.piece_offset < content.data.size()) return size;
  ++job.next_sequence;
  job.piece_offset = 0;
  job.content.reset();
  job.unchanged_blocks.clear();
  job.has_substitute = false;
  return size;
}

void CatchUp::handle_write(NodeId sender, const PeerChannel* relay, const pb::PeerMessage& message,
                           const Buffer& payload) {
  const pb::CatchUpWrite& write = message.catch_up();
  const ByteRange range{write.offset(), write.length()};
  Replica* replica = replicas_.find_replica(PairId(message.volume_id()));
  if (replica == nullptr || !replica->has_peer(sender) || !replica->can_pair() ||
      replica->is_paired() || replica->get_epoch() != write.epoch() ||
      write.sequence() != replica->get_stored().last_sequence + 1 ||
      (write.has_snapshot_record() ? write.snapshot_record().sequence() != write.sequence()
                                   : !replica->contains(range)) ||
      !are_blocks_in_range(write.bad_blocks(), range) ||
      !are_blocks_in_range(write.unchanged_blocks(), range)) {
    return;
  }
  // A channel that the pair has left may deliver a write of the peer's previous process, whose
  // sequence number has since been used again.
  if (relay != replica->get_relay().get()) return;
  std::optional<Buffer> data = assemble_write(replica->get_id(), write, payload);
  if (!data) return;
  // The next sync brings it again, unless this member has been replaced by then.
  if (!write.has_snapshot_record() &&
      !replicas_.get_space().make_room_for_write(*replica, range, data->empty()))
    return;
  if (is_bug_injected("catch_up_without_data")) data = Buffer();
  // A block has been repaired meanwhile. After the next sync, the sender asks for its content.
  if (!append_write(*replica, write, *std::move(data))) return replicas_.unpair_replica(*replica);
  // A sync that is under way has stated an older last sequence.
  const bool was_syncing = replica->get_pair_state() == PairState::kSyncing;
  if (was_syncing || write.is_last_write()) replicas_.unpair_replica(*replica);
}

bool CatchUp::append_write(Replica& replica, const pb::CatchUpWrite& write, Buffer data) {
  if (write.has_snapshot_record())
    return replicas_.append_snapshot_record(replica, write.snapshot_record());
  std::vector<BadBlock> kept_marks;
  for (const std::uint64_t offset : write.unchanged_blocks()) {
    const auto origin = find_block_origin(store_, replica.get_id(), offset);
    if (!origin) return false;
    kept_marks.push_back({offset, *origin});
  }
  if (write.has_substitute())
    replicas_.record_received_substitute(replica, Sequence(write.sequence()));
  replicas_.append_write(replica, {write.offset(), write.length()}, std::move(data),
                         {write.bad_blocks().begin(), write.bad_blocks().end()});
  for (const BadBlock& mark : kept_marks)
    store_.mark_bad_blocks(replica.get_id(), {&mark.offset, 1}, mark.origin);
  for (const std::uint64_t offset : write.bad_blocks())
    mark_bad_block(store_, replicas_, replica, offset);
  return true;
}

std::optional<Buffer> CatchUp::assemble_write(PairId id, const pb::CatchUpWrite& write,
                                              const Buffer& payload) {
  if (payload.empty() || payload.size() == write.length()) return payload;
  if (write.length() > kMaxIoSize) return std::nullopt;
  PartialWrite& partial = partial_writes_[id];
  if (write.piece_offset() == 0) {
    partial = {.sequence = Sequence(write.sequence()), .data = Buffer::allocate(write.length())};
  }
  if (partial.sequence != write.sequence() || partial.received_size != write.piece_offset() ||
      partial.data.size() != write.length() ||
      payload.size() > partial.data.size() - partial.received_size) {
    return std::nullopt;
  }
  std::copy_n(payload.data(), payload.size(), partial.data.data() + partial.received_size);
  partial.received_size += payload.size();
  if (partial.received_size < partial.data.size()) return std::nullopt;
  return partial_writes_.extract(id).mapped().data;
}

}  // namespace bulkhead

#include "recovery/scrubber.h"

#include <algorithm>

#include "recovery/bad_blocks.h"

namespace bulkhead {
namespace {

// Former members hold their space until an audit ends.
constexpr std::uint64_t kMinAuditBytesPerSecond = 64 * kMiB;
constexpr Duration kSaveInterval = std::chrono::seconds(10);
// Servers that start together must not scrub together, but a restart must not cost a whole pause.
constexpr Duration kMaxResumeDelay = std::chrono::seconds(30);

std::int64_t to_unix_ms(WallTime time) { return to_milliseconds(time.time_since_epoch()); }

// A former member cannot be repaired, and a complete candidate is about to be audited as a member.
bool is_scrubbed(const Replica& replica) {
  return replica.is_intact() || (replica.is_incomplete_candidate());
}

bool needs_audit(const Replica* replica) {
  return replica != nullptr && replica->is_intact() &&
         replica->get_record().audit() == pb::AUDIT_READING;
}

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Store& store, ReplicaTable& replicas, Repairer& repairer,
                   IoScheduler& scheduler, Options options, CandidateHandler on_bad_candidate)
    : runtime_(runtime),
      store_(store),
      replicas_(replicas),
      repairer_(repairer),
      flow_(scheduler.open_flow(IoClass::kScrub)),
      options_(options),
      on_bad_candidate_(std::move(on_bad_candidate)),
      pass_due_at_(runtime.get_time()),
      timer_(runtime) {
  flow_->set_ready_handler(scope_.wrap([this](Time) { run_step(); }));
  // By then the node has loaded its replicas.
  timer_.start(Duration::zero(), [this] {
    load_state();
    run_step();
  });
}

void Scrubber::load_state() {
  const Time now = saved_at_ = runtime_.get_time();
  pb::ScrubState state;
  if (!state.ParseFromString(store_.get_scrub_state()) || state.ByteSizeLong() == 0) {
    pass_due_at_ = next_pass_at_ = now + draw_jitter(runtime_, options_.interval);
    return save_state();
  }
  const auto decode_walk = [](const pb::ScrubCursor& cursor) {
    return Walk{.id = PairId(cursor.volume_id()),
                .snapshot_id = SnapshotId(cursor.snapshot_id()),
                .offset = cursor.offset(),
                .is_clean = false};
  };
  if (state.has_pass_cursor()) pass_ = decode_walk(state.pass_cursor());
  if (state.has_audit_cursor()) audit_ = decode_walk(state.audit_cursor());
  audit_cutover_epoch_ = Epoch(state.audit_cutover_epoch());
  // The wall clock may have stepped, so it can only shorten the pause.
  pass_due_at_ = now + std::chrono::milliseconds(std::min(
                           state.next_pass_unix_ms() - to_unix_ms(runtime_.get_wall_time()),
                           pass_ ? 0 : to_milliseconds(options_.interval)));
  const Duration pause = pass_due_at_ - now;
  next_pass_at_ =
      now + std::max(pause, draw_jitter(runtime_, std::min(options_.interval, kMaxResumeDelay)));
}

void Scrubber::save_state() {
  saved_at_ = runtime_.get_time();
  pb::ScrubState state;
  const auto encode_walk = [](const Walk& walk, pb::ScrubCursor& cursor) {
    cursor.set_volume_id(walk.id);
    cursor.set_snapshot_id(walk.snapshot_id);
    cursor.set_offset(walk.offset);
  };
  if (pass_) encode_walk(*pass_, *state.mutable_pass_cursor());
  if (audit_) encode_walk(*audit_, *state.mutable_audit_cursor());
  state.set_audit_cutover_epoch(audit_cutover_epoch_);
  state.set_next_pass_unix_ms(to_unix_ms(runtime_.get_wall_time()) +
                              to_milliseconds(pass_due_at_ - saved_at_));
  store_.set_scrub_state(state.SerializeAsString());
}

void Scrubber::update_replica(PairId id) {
  if (!needs_audit(replicas_.find_replica(id))) return;
  audit_ids_.insert(id);
  if (is_idle_) schedule_step(Duration::zero());
}

Duration Scrubber::get_overdue_time() const {
  const std::uint64_t stored_bytes =
      store_.get_capacity() - std::min(store_.get_capacity(), store_.get_unused_bytes());
  const Duration read_time = from_seconds(static_cast<double>(stored_bytes) /
                                          static_cast<double>(options_.bytes_per_second));
  return std::max(runtime_.get_time() - pass_due_at_ - 2 * read_time, Duration::zero());
}

void Scrubber::schedule_step(Duration delay) {
  is_idle_ = false;
  timer_.start(delay, [this] { run_step(); });
}

void Scrubber::run_step() {
  is_idle_ = false;
  const Time now = runtime_.get_time();
  if ((pass_ || audit_) && now - saved_at_ >= kSaveInterval) save_state();
  if (advance_audit()) return;
  if (now >= next_pass_at_) return advance_pass();
  schedule_step(next_pass_at_ - now);
  is_idle_ = true;
}

bool Scrubber::advance_audit() {
  while (audit_ || !audit_ids_.empty()) {
    const PairId id = audit_ ? audit_->id : *audit_ids_.begin();
    if (Replica* replica = replicas_.find_replica(id); needs_audit(replica)) {
      const Epoch cutover_epoch(replica->get_record().cutover_epoch());
      if (std::exchange(audit_cutover_epoch_, cutover_epoch) != cutover_epoch || !audit_) {
        // It must not count as this pass's verification of a cut.
        audit_ = Walk{.id = id, .is_clean = false};
      }
      // No fetch reads a snapshot that both members hold, and a former member may have its blocks.
      const std::uint64_t rate = std::max(options_.bytes_per_second, kMinAuditBytesPerSecond);
      do {
        if (advance_walk(*audit_, *replica, rate)) return true;
      } while (select_next_image(*audit_));
      // A later audit of this replica must not resume from the saved cursor.
      audit_.reset();
      save_state();
      replicas_.set_audit(*replica, pb::AUDIT_REPAIRING);
    }
    audit_.reset();
    audit_ids_.erase(id);
  }
  return false;
}

void Scrubber::advance_pass() {
  if (!pass_) {
    pass_ = Walk{};
    store_.scrub_metadata();
  }
  const auto& replicas = replicas_.get_replicas();
  for (auto entry = replicas.lower_bound(pass_->id); entry != replicas.end(); ++entry) {
    const auto& [id, replica] = *entry;
    if (id != pass_->id) pass_ = start_pass_walk(id);
    if (!is_scrubbed(replica)) continue;
    do {
      if (advance_walk(*pass_, replica, options_.bytes_per_second)) return;
    } while ((replica.is_member() || pass_->snapshot_id == kOriginSnapshotId) &&
             select_next_image(*pass_));
  }
  pass_.reset();
  verified_cuts_.clear();
  ++pass_count_;
  pass_due_at_ = next_pass_at_ = runtime_.get_time() + options_.interval;
  // With a short pause, a restart loses little, and saving each pass would keep the disk busy.
  if (options_.interval >= kSaveInterval) save_state();
  schedule_step(Duration::zero());
}

Scrubber::Walk Scrubber::start_pass_walk(PairId id) const {
  const bool has_origin = store_.find_snapshot({id, kOriginSnapshotId}) != nullptr;
  return {.id = id, .snapshot_id = has_origin ? kOriginSnapshotId : SnapshotId()};
}

// A bad block is repaired through the head that has it, so a clone then reads all of its own.
bool Scrubber::select_next_image(Walk& walk) {
  const ImageId image(walk.id, walk.snapshot_id);
  if (const std::uint64_t cut_id = get_cut_id(image); cut_id != 0 && walk.is_clean)
    verified_cuts_.try_emplace(cut_id, image);
  if (walk.snapshot_id == kOriginSnapshotId) {
    walk = {.id = walk.id, .is_origin_verified = walk.is_clean};
    return true;
  }
  const SnapshotIndex::Snapshots& snapshots = replicas_.get_snapshots().get_snapshots(walk.id);
  const auto next = std::find_if(snapshots.upper_bound(walk.snapshot_id), snapshots.end(),
                                 [](const auto& entry) { return !entry.second.is_partial(); });
  if (next == snapshots.end()) return false;
  walk = {.id = walk.id, .snapshot_id = next->first, .is_clean = walk.is_clean};
  return true;
}

std::uint64_t Scrubber::get_cut_id(ImageId image) const {
  const SnapshotIndex& index = replicas_.get_snapshots();
  if (image.snapshot_id == kOriginSnapshotId) return index.get_origin_cut_id(image.pair_id);
  const pb::HeldSnapshot* snapshot = index.find_snapshot(image);
  return snapshot != nullptr ? snapshot->cut_id() : 0;
}

std::optional<ImageId> Scrubber::find_read_image(const Walk& walk) const {
  if (walk.snapshot_id == 0 || walk.snapshot_id == kOriginSnapshotId) {
    std::optional<ImageId> image;
    if (walk.is_origin_verified) image.emplace(walk.id, kOriginSnapshotId);
    const auto cut = verified_cuts_.find(get_cut_id({walk.id, walk.snapshot_id}));
    if (cut != verified_cuts_.end()) image = cut->second;
    return image && store_.find_snapshot(*image) != nullptr ? image : std::nullopt;
  }
  ImageId previous(walk.id);
  for (const auto& [snapshot_id, snapshot] : replicas_.get_snapshots().get_snapshots(walk.id)) {
    if (snapshot_id < walk.snapshot_id && !snapshot.is_partial())
      previous.snapshot_id = snapshot_id;
  }
  return previous;
}

void Scrubber::list_page(Walk& walk, std::uint64_t size) {
  auto on_page = scope_.wrap([this, &walk](const ChangePage& page) {
    for (const Change& change : page.changes) {
      if (!change.is_zero) walk.ranges.push_back(change.range);
    }
    walk.listed_end = page.end_offset;
    schedule_step(Duration::zero());
  });
  const ByteRange range{walk.offset, size - walk.offset};
  const ImageId image(walk.id, walk.snapshot_id);
  if (const std::optional<ImageId> read_image = find_read_image(walk))
    return store_.list_differences(image, *read_image, range, std::move(on_page));
  store_.list_changes(image, Sequence(), range, std::move(on_page));
}

bool Scrubber::advance_walk(Walk& walk, const Replica& replica, std::uint64_t bytes_per_second) {
  const PairId id = replica.get_id();
  const std::uint64_t size = replica.get_stored().size;
  const ImageId image(id, walk.snapshot_id);
  if (walk.snapshot_id != 0 && store_.find_snapshot(image) == nullptr) return false;
  // A replica that was deleted and created again may be smaller.
  if (!walk.ranges.empty() && walk.ranges.back().get_end() > size) walk.ranges.clear();
  if (walk.ranges.empty()) {
    walk.offset = std::max(walk.offset, walk.listed_end);
    if (walk.offset >= size) return false;
    list_page(walk, size);
    return true;
  }
  ByteRange& next = walk.ranges.front();
  const ByteRange range{next.offset, std::min(next.length, kChunkSize - next.offset % kChunkSize)};
  const Time now = runtime_.get_time();
  IoTicket ticket = flow_->try_start(IoKind::kRead, range.length, now);
  if (!ticket) return true;
  flow_->set_limits(0, bytes_per_second, Duration::zero(), now);
  if (const Duration delay = flow_->charge_limits(range.length, now); delay > Duration::zero()) {
    schedule_step(delay);
    return true;
  }
  next = {range.get_end(), next.length - range.length};
  if (next.length == 0) walk.ranges.pop_front();
  walk.offset = range.get_end();
  read_bytes_ += range.length;
  store_.scrub(image, range,
               scope_.wrap([this, &walk, image, ticket = std::move(ticket),
                            instance = replica.get_instance()](const ReadResult& content) mutable {
                 ticket.finish(runtime_.get_time());
                 walk.is_clean &= content.bad_blocks.empty();
                 Replica* scrubbed = replicas_.find_replica(image.pair_id);
                 if (scrubbed != nullptr && scrubbed->get_instance() == instance &&
                     is_scrubbed(*scrubbed) && !content.bad_blocks.empty()) {
                   image.snapshot_id == 0
                       ? handle_bad_blocks(*scrubbed, content.bad_blocks)
                       : replicas_.get_snapshots().mark_damaged(image, content.bad_blocks);
                 }
                 schedule_step(Duration::zero());
               }));
  return true;
}

void Scrubber::handle_bad_blocks(Replica& replica, const std::vector<std::uint64_t>& offsets) {
  if (!replica.is_member()) return on_bad_candidate_(replica, offsets);
  for (const std::uint64_t offset : offsets) {
    mark_bad_block(store_, replicas_, replica, offset);
    repairer_.try_repair(replica, offset, /*is_first_attempt=*/true);
  }
}

}  // namespace bulkhead

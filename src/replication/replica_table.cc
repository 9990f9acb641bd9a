#include "replication/replica_table.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/injected_bug.h"
#include "common/volume_id.h"
#include "protocol/volume_operation.h"
#include "replication/copy_progress.h"
#include "replication/error_markers.h"
#include "replication/replica_record.h"

namespace bulkhead {
namespace {

// A crash of a copy's target loses the progress of this long.
constexpr Duration kProgressSaveDelay = std::chrono::milliseconds(200);

// After its start, a copy waits this long for a target that has not registered.
constexpr Duration kMaxRegistrationWait = std::chrono::seconds(5);

using Cause = DisposalFacts::Cause;

pb::Substitutes& get_current_substitutes(pb::ReplicaRecord& record) {
  pb::Substitutes& substitutes = *record.mutable_substitutes();
  if (substitutes.cutover_epoch() != record.cutover_epoch()) substitutes.Clear();
  substitutes.set_cutover_epoch(record.cutover_epoch());
  return substitutes;
}

}  // namespace

ReplicaTable::ReplicaTable(Runtime& runtime, Store& store,
                           absl::AnyInvocable<void(PairId)> on_change)
    : runtime_(runtime),
      store_(store),
      node_id_(store.get_node_id()),
      on_change_(std::move(on_change)) {}

Status ReplicaTable::load_replicas() {
  const std::optional<LogDamage> damage = store_.get_log_damage();
  for (const PairId id : store_.list_replicas()) {
    pb::ReplicaRecord record;
    const bool is_parsed = record.ParseFromString(store_.find_replica(id)->metadata);
    if (!is_parsed || (record.config().volume_id() != id && !record.is_retained_image())) {
      return make_error(StatusCode::kDataLoss, "the record of volume {} is malformed",
                        format_volume_id(id));
    }
    importer_.import_record(id, record);
    if (record.is_retained_image()) {
      images_.load_image(id, record);
      continue;
    }
    if (record.is_staged_origin()) {
      snapshots_.load_pair(id, /*origin_cut_id=*/0);
      continue;
    }
    Replica& replica = index_replica(record);
    replica.durable_epoch_ = replica.get_epoch();
    replica.durable_version_ = replica.get_config().version();
    replica.has_proof_ = false;
    replica.is_checked_ = is_bug_injected("skip_startup_check");
    recover_snapshot_record(replica);
    if (replica.get_consistent_prefix()) space_.set_volume_health(id, VolumeHealth::kUnknown);
    space_.get_pins().restore_credit(replica);
    if (replica.get_record().has_markers()) import_markers(replica);
    if (damage && damage->affects(id) && !is_bug_injected("trust_damaged_log")) {
      spdlog::warn("volume {}: a damaged log batch was dropped; this replica is unverified",
                   format_volume_id(id));
      replica.record_.set_is_unverified(true);
      // The batch may have named a writer, and verification covers only acknowledged writes.
      if (replica.record_.writer_id() == 0) replica.record_.clear_writer_id();
      save_record(replica);
    }
  }
  // The pin credits come first, because they are for accepted writes.
  for (auto& [id, replica] : replicas_) space_.resize_replica(replica, Eviction::kNone);
  // 0.5.0 turned the standby on a retained node into a former member, without a reservation.
  for (const PairId id : store_.list_replicas()) {
    const Replica* replica = find_replica(id);
    if (replica != nullptr && replica->is_former_member() && !replica->get_stored().is_reserved)
      convert_to_candidate(*replica, {}, ReplicaState::kCachedCopy);
  }
  if (damage) store_.clear_log_damage();
  importer_.import_preserved_heads();
  return {};
}

void ReplicaTable::import_markers(Replica& replica) {
  import_marker_list(store_, replica.get_id(), replica.get_record().markers());
  if (replica.get_record().markers().is_incomplete()) replica.record_.set_audit(pb::AUDIT_READING);
  replica.record_.clear_markers();
  save_record(replica);
}

Replica* ReplicaTable::find_replica(PairId id) {
  const auto found = replica_index_.find(id);
  return found == replica_index_.end() ? nullptr : found->second;
}

Replica* ReplicaTable::find_pairing(PairId id, std::uint64_t pairing_id) {
  Replica* replica = find_replica(id);
  const bool is_current = replica != nullptr && replica->get_pair_state() != PairState::kUnpaired &&
                          replica->get_pairing_id() == pairing_id;
  return is_current ? replica : nullptr;
}

void ReplicaTable::apply_config(const pb::VolumeConfig& config, ConfigSource source) {
  const PairId id(config.volume_id());
  if (const Status status = check_config_size(config); !status.ok()) {
    return spdlog::error("ignoring a config: {}", get_message(status));
  }
  images_.apply_config(config);
  Replica* replica = find_replica(id);
  if (replica == nullptr) {
    if (source != ConfigSource::kController) return;
    space_.remove_missing_replica(config);
    if (is_named_by(config)) create_member(config);
    return;
  }
  replica->has_controller_config_ |= source == ConfigSource::kController;
  const pb::VolumeConfig& current = replica->get_config();
  if (config.version() < current.version() || config.epoch() < current.epoch()) return;
  // Only a controller that has not noticed a restore of etcd sends this.
  if (config.epoch() == current.epoch() && config.attachment_number() < current.attachment_number())
    return;
  // The controller repeats a version when a member's address has changed.
  if (config.version() == current.version() &&
      (source != ConfigSource::kController ||
       config.SerializeAsString() == current.SerializeAsString())) {
    return;
  }
  space_.remove_missing_replica(config);
  if (config.is_deleted()) {
    try_delete_replica(*replica, Cause::kTombstone);
    return;
  }
  if (replica->is_candidate() && replica->is_promoted_by(config) && !prepare_promotion(*replica))
    return space_.add_missing_replica(config);
  // An old disk may hold an incomplete standby that has since become a member.
  if (is_named_by(config) &&
      !(space_.is_provisioning_limited() ? space_.try_reserve_replica(id, Eviction::kAllCandidates)
                                         : space_.try_reserve_rows(id))) {
    BULKHEAD_CHECK(try_delete_replica(*replica, Cause::kEviction), "pair {:016x}", id);
    return apply_config(config, source);
  }
  update_config(*replica, config);
  if (replica->is_former_member()) try_delete_replica(*replica, Cause::kRelease);
}

// It may be the last copy, so it needs room only for its data, and waits for that.
bool ReplicaTable::prepare_promotion(Replica& standby) {
  if (!space_.try_reserve_rows(standby.get_id())) {
    space_.set_volume_health(standby.get_id(), VolumeHealth::kUnavailable);
    return false;
  }
  // No chunk's version may exceed the last sequence number, or a later copy would miss its writes.
  const Sequence sequence(standby.get_consistent_prefix()->max_sequence());
  store_.reset_sequence(standby.get_id(), sequence, sequence);
  return true;
}

void ReplicaTable::create_member(const pb::VolumeConfig& config) {
  pb::ReplicaRecord record;
  *record.mutable_config() = config;
  record.mutable_history()->set_history_id(config.history_id());
  record.set_writer_id(0);
  // The members of a clone start from their own copies of its origin, which may differ.
  record.set_is_compared(!config.has_origin());
  if (!config.has_origin()) record.mutable_compared_pair();
  // A first member without a replica has acknowledged no write, unless its disk was rolled back.
  record.set_is_suspect(trust_.was_rolled_back() || config.were_replicas_created());
  const Status status =
      space_.allocate(space_.get_member_demand(config.size_bytes()), Eviction::kAllCandidates,
                      [&] { return create_stored_replica(record); });
  if (!status.ok()) return space_.add_missing_replica(config);
  Replica& replica = index_replica(record);
  save_record(replica);
  space_.resize_replica(replica, Eviction::kAllCandidates);
  // Nobody may have noticed a rollback, but a volume that was never attached is surely blank.
  replica.has_proof_ = !trust_.may_have_lost_replicas() || config.attachment_number() == 0;
}

void ReplicaTable::update_config(Replica& replica, const pb::VolumeConfig& config) {
  const bool is_new_epoch = config.epoch() > replica.get_epoch();
  const bool was_undersized = replica.is_undersized();
  const bool was_member = replica.is_member();
  const std::uint64_t history_id = replica.get_record().history().history_id();
  TrustTracker::follow_lifted_seals(replica, config);
  replica.adopt_config(config);
  // One member's release says nothing of the other's marks, which a write may have hidden on it.
  if (replica.is_former_member() && config.retained_node_id() != 0) {
    replica.record_.set_may_hold_missing_blocks(true);
  }
  // A promoted copy has no peer that could commit its last writes.
  if (replica.get_record().history().history_id() > history_id) {
    commit_writes(replica, replica.get_stored().last_sequence);
  }
  save_record(replica);
  if (is_new_epoch && !was_member && replica.is_member()) space_.release_occupied_credit(replica);
  space_.follow_config(replica);

  if (is_new_epoch || !replica.is_intact() || was_undersized || replica.is_undersized()) {
    unpair_replica(replica);
  }
}

void ReplicaTable::append_write(Replica& replica, ByteRange range, Buffer data,
                                std::vector<std::uint64_t> bad_blocks) {
  BULKHEAD_CHECK(replica.can_pair() && replica.contains(range), "pair {:016x} offset={} length={}",
                 replica.get_id(), range.offset, range.length);
  if (replica.update_write_origin(/*has_blocks=*/true)) save_record(replica);
  replica.announce_append(range, data);
  ++replica.get_load().write_count;
  if (const auto delay = replica.get_load().write_limit.charge_write(range.length, runtime_)) {
    runtime_.schedule(*delay, replica.get_scope().wrap([this, &replica] {
      replica.get_load().write_limit.unblock();
      notify_change(replica.get_id());
    }));
  }
  // A primary sequences a write only once the one that many before it is committed. The receiver of
  // a catch-up may not have been told.
  const std::size_t write_limit = get_uncommitted_write_limit(
      std::min(replica.get_stored().size, replica.get_config().size_bytes()));
  if (replica.get_stored().uncommitted_writes.size() >= write_limit) {
    commit_writes(replica, replica.get_stored().last_sequence + 1 - write_limit);
  }
  const bool had_bad_blocks = !replica.get_stored().bad_block_counts.empty();
  // On a member, may_hold_missing_blocks says that an uncommitted write may have removed a mark.
  const bool may_hide_mark =
      (had_bad_blocks && !store_.list_bad_blocks(replica.get_id(), range, 1).empty()) ||
      (replica.record_.may_hold_missing_blocks() &&
       !replica.get_stored().uncommitted_writes.empty());
  if (may_hide_mark != replica.record_.may_hold_missing_blocks()) {
    replica.record_.set_may_hold_missing_blocks(may_hide_mark);
    save_record(replica);
  }
  if (data.empty()) {
    store_.write_zeros(replica.get_id(), range);
  } else {
    store_.write(replica.get_id(), range.offset, std::move(data), std::move(bad_blocks));
  }
  // The write may have removed marks.
  if (had_bad_blocks) notify_change(replica.get_id());
}

void ReplicaTable::record_copied_marks(Replica& replica) {
  if (replica.get_record().pending_cutover().has_copied_all_marks()) return;
  replica.record_.mutable_pending_cutover()->set_has_copied_all_marks(true);
  save_record(replica);
}

void ReplicaTable::log_pin_credit(Replica& replica, std::uint32_t chunk_count) {
  replica.record_.set_pin_credit_count(chunk_count);
  save_record(replica);
}

void ReplicaTable::set_audit(Replica& replica, pb::BlockAudit audit) {
  if (replica.get_record().audit() == audit) return;
  replica.record_.set_audit(audit);
  save_record(replica);
}

void ReplicaTable::record_pair_comparison(Replica& replica) {
  replica.record_.set_is_compared(true);
  pb::ComparedPair& pair = *replica.record_.mutable_compared_pair();
  pair.set_cutover_epoch(replica.get_record().cutover_epoch());
  pair.set_revert_sequence(replica.get_stored().revert_sequence);
  save_record(replica);
}

std::uint64_t ReplicaTable::count_conflicts(const Replica& replica) const {
  return replica.get_conflict_count() +
         std::ranges::count_if(snapshots_.get_snapshots(replica.get_id()), [](const auto& entry) {
           return entry.second.conflict_length() != 0;
         });
}

void ReplicaTable::invalidate_uncommitted_writes(Replica& replica, ByteRange block) {
  if (replica.find_uncommitted_write(block) == 0) return;
  ++replica.session_generation_;
  notify_change(replica.get_id());
}

void ReplicaTable::replace_bad_block(Replica& replica, std::uint64_t offset, ReadResult content,
                                     Sequence version) {
  BULKHEAD_CHECK(replica.is_intact() && !replica.is_sealed(), "pair {:016x}", replica.get_id());
  replica.announce_write({offset, kBlockSize});
  // The snapshots and clones that share the block have the same content, unless it is undecided, or
  // this replica may lack a write that the block's supplier has.
  const bool is_marker = !content.bad_blocks.empty();
  const bool fits_all_images = !replica.has_inherited_marks() &&
                               (is_marker || replica.get_integrity() == Integrity::kProven);
  if ((!fits_all_images || is_marker) &&
      space_.make_room_for_repair(replica, {offset, kBlockSize})) {
    store_.install_blocks(replica.get_id(), offset, std::move(content), version);
  } else if (fits_all_images) {
    store_.repair_blocks(replica.get_id(), offset, std::move(content));
  }
  notify_change(replica.get_id());
}

void ReplicaTable::adopt_write_origin(Replica& replica, const pb::WriteOrigin& origin) {
  *replica.record_.mutable_write_origin() = origin;
  save_record(replica);
}

void ReplicaTable::record_sent_substitute(Replica& replica, Sequence sequence) {
  pb::Substitutes& substitutes = get_current_substitutes(replica.record_);
  if (sequence <= substitutes.sent_sequence()) return;
  substitutes.set_sent_sequence(sequence);
  save_record(replica);
}

void ReplicaTable::record_received_substitute(Replica& replica, Sequence sequence) {
  get_current_substitutes(replica.record_).set_received_sequence(sequence);
  save_record(replica);
}

void ReplicaTable::commit_writes(Replica& replica, Sequence sequence) {
  sequence = std::min(sequence, replica.get_stored().last_sequence);
  if (sequence > replica.get_stored().committed_sequence) store_.commit(replica.get_id(), sequence);
}

void ReplicaTable::pair_replica(Replica& replica) {
  commit_writes(replica, replica.get_stored().last_sequence);
  if (replica.pair()) save_record(replica);
  space_.get_pins().set_credit(replica, 0);  // It has stored all that its peer has logged.
  notify_change(replica.get_id());
}

void ReplicaTable::unpair_replica(Replica& replica) {
  replica.unpair(runtime_.get_time());
  notify_change(replica.get_id());
}

void ReplicaTable::set_writer(Replica& replica, std::uint64_t writer_id) {
  BULKHEAD_CHECK(replica.is_member(), "pair {:016x}", replica.get_id());
  if (replica.record_.has_writer_id() && replica.record_.writer_id() == writer_id) return;
  replica.record_.set_writer_id(writer_id);
  save_record(replica);
}

void ReplicaTable::raise_writer_number(Replica& replica, std::uint64_t writer_number) {
  set_writer_number(replica, std::max(writer_number, replica.record_.writer_number()));
}

void ReplicaTable::set_writer_number(Replica& replica, std::uint64_t writer_number) {
  BULKHEAD_CHECK(replica.is_member(), "pair {:016x}", replica.get_id());
  if (writer_number == replica.record_.writer_number()) return;
  replica.record_.set_writer_number(writer_number);
  replica.record_.set_logged_writer_number(
      std::min(writer_number, replica.record_.logged_writer_number()));
  save_record(replica);
}

void ReplicaTable::seal_replica(Replica& replica, NodeId candidate_id) {
  if (is_bug_injected("skip_seal")) return;
  replica.seal(/*is_for_peer=*/replica.has_peer(candidate_id));
  save_record(replica);
  store_.flush(replica.get_scope().wrap([&replica, epoch = replica.get_epoch()] {
    if (replica.unstored_seal_epoch_ == epoch) replica.unstored_seal_epoch_ = Epoch();
  }));
  unpair_replica(replica);
}

void ReplicaTable::mark_stale(Replica& replica) {
  if (replica.get_record().is_stale()) return;
  spdlog::warn("volume {}: this replica has lost acknowledged writes and will be replaced",
               format_volume_id(replica.get_id()));
  replica.record_.set_is_stale(true);
  save_record(replica);
  unpair_replica(replica);
}

void ReplicaTable::prove_cutovers(Replica& replica, const PairHistory::WriterReport& report) {
  PairHistory history = replica.get_history();
  if (!history.prove_cutovers(report)) return;
  replica.set_history(history);
  save_record(replica);
}

std::vector<Replica*> ReplicaTable::list_former_replicas(PairId id) {
  std::vector<Replica*> replicas = images_.list_images(id);
  if (Replica* replica = find_replica(id); replica != nullptr && replica->is_former_member())
    replicas.insert(replicas.begin(), replica);
  return replicas;
}

void ReplicaTable::add_former_member(Replica& replica, const pb::Member& former_member) {
  BULKHEAD_CHECK(replica.is_member(), "pair {:016x}", replica.get_id());
  auto& members = replica.former_members_;
  const auto found = std::ranges::find(members, former_member.node_id(), &pb::Member::node_id);
  if (found != members.end()) {
    *found = former_member;
    return;
  }
  members.push_back(former_member);
  notify_change(replica.get_id());
}

void ReplicaTable::record_member_report(Replica& replica, NodeId member_id, MemberReport report) {
  BULKHEAD_CHECK(replica.is_former_member(), "pair {:016x}", replica.get_id());
  const Disposal previous = replica.decide_release();
  const bool was_snapshot_needed = replica.may_hold_reverted_block();
  replica.member_reports_.insert_or_assign(member_id, std::move(report));
  images_.update_snapshots(replica.get_id());
  if (was_snapshot_needed && !replica.may_hold_reverted_block()) notify_change(replica.get_id());
  if (try_delete_replica(replica, Cause::kRelease)) return;
  const Disposal disposal = replica.decide_release();
  replica.has_unmatched_writes_ = disposal >= Disposal::kKeepLaterWrites;
  if (disposal == previous) return;
  if (replica.has_unmatched_writes_) {
    spdlog::error(
        "volume {}: keeping this former member, which may hold writes that the members lack",
        format_volume_id(replica.get_id()));
  }
  notify_change(replica.get_id());
}

void ReplicaTable::record_supplied_block(Replica& replica) {
  BULKHEAD_CHECK(replica.is_former_member(), "pair {:016x}", replica.get_id());
  if (replica.get_record().may_hold_missing_blocks()) return;
  replica.record_.set_may_hold_missing_blocks(true);
  save_record(replica);
}

void ReplicaTable::forget_member_report(PairId id, NodeId member_id) {
  for (Replica* replica : list_former_replicas(id)) {
    if (replica->member_reports_.erase(member_id) != 0) notify_change(id);
  }
}

Result<Replica*> ReplicaTable::prepare_candidate(NodeId source_id, const pb::BeginCopy& begin) {
  const pb::VolumeConfig& config = begin.config();
  const PairId id(config.volume_id());
  const bool is_standby = begin.is_standby();
  BULKHEAD_RETURN_IF_ERROR(check_config_size(config));
  // The stored witnesses assume that a node joins no pair between a stop and a registration.
  if (!trust_.is_disk_verified() && runtime_.get_time() - started_at_ > kMaxRegistrationWait)
    return absl::FailedPreconditionError("this node has not reached a controller");
  if (!trust_.is_disk_verified() || trust_.has_left_pairs()) {
    return absl::UnavailableError("this node is starting or stopping");
  }
  apply_config(config, ConfigSource::kPeer);
  if (is_named_by(config)) return prepare_stale_member(source_id, begin);
  BULKHEAD_RETURN_IF_ERROR(space_.admit_copy(begin));
  // A cutover that an unused copy has not heard of may have been its own. It was then a member, and
  // may hold blocks that the source has lost, so it must be released like any former member.
  if (const Replica* held = find_replica(id);
      held != nullptr && held->is_unused_copy() &&
      PairHistory(begin.history()).get_cutover_epoch() > held->get_record().cutover_epoch()) {
    evict_candidate(id);
  }
  if (Replica* held = find_replica(id); held != nullptr && held->is_former_member() &&
                                        !is_standby &&
                                        names_member(held->get_config(), source_id)) {
    BULKHEAD_RETURN_IF_ERROR(prepare_former_member(*held, source_id, begin));
  }
  Replica* replica = find_replica(id);
  // A standby may lose its snapshots for space.
  if (space_.find_missing_replica(id) != nullptr ||
      (replica != nullptr &&
       (!replica->is_incomplete_candidate() || (is_standby && replica->holds_image_snapshots())))) {
    return make_error(StatusCode::kFailedPrecondition, "this node holds volume {}",
                      format_volume_id(PairId(config.volume_id())));
  }
  pb::ReplicaRecord record;
  *record.mutable_config() = config;
  encode_state(ReplicaState::kCandidate, record);
  BULKHEAD_RETURN_IF_ERROR(space_.allocate_candidate(record, begin));
  if (replica == nullptr) {
    replica = &index_replica(record);
    save_record(*replica);
  }
  images_.record_source(id, source_id);
  BULKHEAD_RETURN_IF_ERROR(resume_candidate(*replica, begin));
  BULKHEAD_RETURN_IF_ERROR(space_.fit_candidate(*replica, begin));
  return replica;
}

Status ReplicaTable::resume_candidate(Replica& replica, const pb::BeginCopy& begin) {
  std::optional<pb::CopyProgress> progress = derive_resumed_progress(replica, begin);
  if (!progress) {
    return make_error(StatusCode::kDataLoss,
                      "this copy of volume {} has committed writes after last_sequence={}",
                      format_volume_id(replica.get_id()), begin.last_sequence());
  }
  pb::ReplicaRecord& record = replica.record_;
  *record.mutable_copy_progress() = *std::move(progress);
  const ReplicaState state = begin.is_standby() ? ReplicaState::kStandby : ReplicaState::kCandidate;
  replica.set_state(replica.is_member() ? ReplicaState::kRebuildTarget : state);
  // These have voided the watermarks.
  record.clear_is_suspect();
  record.clear_is_unverified();
  if (begin.has_history()) replica.set_history(PairHistory(begin.history()));
  save_record(replica);
  clear_sequence(replica.get_id());
  return {};
}

// Only the watermarks say what an incomplete candidate holds.
void ReplicaTable::clear_sequence(PairId id) {
  if (store_.find_replica(id)->last_sequence != 0)
    store_.reset_sequence(id, Sequence(), Sequence());
}

void ReplicaTable::complete_candidate(Replica& replica, NodeId source_id,
                                      const pb::FinishCopy& finish) {
  BULKHEAD_CHECK(replica.get_stored().is_reserved, "pair {:016x}", replica.get_id());
  const Sequence sequence(finish.last_sequence());
  const Sequence oldest_sequence(replica.get_record().copy_progress().oldest_listable_sequence());
  store_.reset_sequence(replica.get_id(), sequence, std::min(sequence, oldest_sequence));
  replica.complete_copy(source_id, finish);
  replica.record_.clear_last_snapshot_record();
  replica.record_.clear_snapshot_progress();
  if (finish.has_snapshot_progress())
    *replica.record_.mutable_snapshot_progress() = finish.snapshot_progress();
  save_record(replica);
}

void ReplicaTable::record_omitted_trims(Replica& replica, Sequence last_trim) {
  BULKHEAD_CHECK(replica.is_incomplete_copy(), "pair {:016x}", replica.get_id());
  pb::CopyProgress& progress = *replica.record_.mutable_copy_progress();
  if (last_trim > progress.oldest_listable_sequence())
    progress.set_oldest_listable_sequence(last_trim);
}

void ReplicaTable::raise_watermarks(Replica& replica, Watermarks::Span span) {
  BULKHEAD_CHECK(replica.is_incomplete_copy(), "pair {:016x}", replica.get_id());
  Watermarks watermarks = replica.get_watermarks();
  watermarks.raise(span);
  *replica.record_.mutable_copy_progress()->mutable_watermarks() = watermarks.encode();
  schedule_progress_save(replica.get_id());
}

void ReplicaTable::record_compared_chunks(Replica& replica, std::uint64_t end_index) {
  BULKHEAD_CHECK(replica.is_incomplete_copy(), "pair {:016x}", replica.get_id());
  pb::CopyProgress& progress = *replica.record_.mutable_copy_progress();
  if (end_index <= progress.compared_end_index()) return;
  progress.set_compared_end_index(end_index);
  schedule_progress_save(replica.get_id());
}

void ReplicaTable::schedule_progress_save(PairId id) {
  unsaved_progress_ids_.insert(id);
  if (progress_timer_.is_pending()) return;
  progress_timer_.start(kProgressSaveDelay, [this] {
    for (const PairId unsaved_id : std::exchange(unsaved_progress_ids_, {})) {
      if (const Replica* unsaved = find_replica(unsaved_id)) {
        store_.set_replica_metadata(
            unsaved_id, encode_record(unsaved->get_record(), unsaved->get_stored().size));
      }
    }
  });
}

void ReplicaTable::set_consistent_prefix(Replica& replica,
                                         const std::optional<pb::ConsistentPrefix>& prefix) {
  BULKHEAD_CHECK(replica.is_incomplete_copy(), "pair {:016x}", replica.get_id());
  pb::CopyProgress& progress = *replica.record_.mutable_copy_progress();
  if (progress.has_prefix() != prefix.has_value()) notify_change(replica.get_id());
  progress.clear_prefix();
  if (prefix) *progress.mutable_prefix() = *prefix;
  unsaved_progress_ids_.erase(replica.get_id());
  store_.set_replica_metadata(replica.get_id(),
                              encode_record(replica.get_record(), replica.get_stored().size));
}

void ReplicaTable::cache_candidate(PairId id) {
  Replica* replica = find_replica(id);
  if (replica == nullptr || !replica->is_incomplete_candidate()) return;
  // The prefix of a volume that has never been written has the sequence number 0.
  const bool is_useless =
      replica->get_watermarks().get_highest() == 0 && !replica->get_consistent_prefix();
  if (replica->is_needed_candidate() || is_useless) return evict_candidate(id);
  replica->set_state(ReplicaState::kCachedCopy);
  save_record(*replica);
}

void ReplicaTable::evict_candidate(PairId id) {
  Replica* replica = find_replica(id);
  if (replica == nullptr || !replica->is_incomplete_candidate() ||
      try_delete_replica(*replica, Cause::kEviction)) {
    return;
  }
  if (!replica->is_unused_copy()) return;
  replica->set_state(ReplicaState::kUnusedCopy);
  save_record(*replica);
}

void ReplicaTable::notify_change(PairId id) {
  changed_ids_.insert(id);
  if (change_timer_.is_pending()) return;
  change_timer_.start(Duration::zero(), [this] {
    for (const PairId changed_id : std::exchange(changed_ids_, {})) {
      trust_.update_stored_witnesses(changed_id);
      on_change_(changed_id);
    }
  });
}

Replica& ReplicaTable::index_replica(const pb::ReplicaRecord& record) {
  const PairId id(record.config().volume_id());
  const auto [entry, is_new] = replicas_.try_emplace(id, node_id_, ++last_instance_, record,
                                                     *store_.find_replica(id), runtime_.get_time());
  BULKHEAD_CHECK(is_new, "pair {:016x} has a replica already", id);
  Replica& replica = entry->second;
  replica.is_checked_ = !trust_.has_left_pairs();
  replica_index_[id] = &replica;
  space_.index_replica(replica);
  snapshots_.load_pair(id, record.config().origin().cut_id());
  notify_change(id);
  return replica;
}

bool ReplicaTable::try_delete_replica(Replica& replica, Cause cause) {
  return try_delete_replica(replica, replica.collect_disposal_facts(cause));
}

bool ReplicaTable::try_delete_replica(Replica& replica, const DisposalFacts& facts) {
  const PairId id = replica.get_id();
  const Cause cause = facts.cause;
  if (decide_disposal(facts) != Disposal::kDelete) return false;
  if (cause == Cause::kTombstone && replica.is_former_member() && replica.has_unmatched_writes_) {
    ++purged_copy_count_;
    spdlog::error(
        "volume {}: the purge deletes a kept copy with last_sequence={}, which may have writes "
        "that the members and the volume's clones lack",
        format_volume_id(id), replica.get_stored().last_sequence);
  }
  pb::CopyProgress progress;
  if (replica.is_former_member() && cause != Cause::kTombstone &&
      cause != Cause::kOperatorDiscard && !is_bug_injected("delete_on_removal")) {
    progress = derive_former_progress(replica);
  }
  if (replica.is_image()) {
    images_.delete_image(replica, /*is_purge=*/cause == Cause::kTombstone);
  } else if (progress.watermarks().empty()) {
    if (cause != Cause::kTombstone) trust_.record_deletion(replica);
    erase_replica(id);
    cause == Cause::kTombstone ? store_.purge_replica(id) : store_.delete_replica(id);
  } else {
    convert_to_candidate(replica, std::move(progress), ReplicaState::kCachedCopy);
  }
  notify_change(id);
  space_.schedule_allocations();
  return true;
}

void ReplicaTable::erase_replica(PairId id) {
  space_.forget_replica(id);
  snapshots_.forget_pair(id);
  replica_index_.erase(id);
  replicas_.erase(id);
  images_.update_snapshots(id);
  images_.record_source(id, NodeId());
}

void ReplicaTable::convert_to_candidate(const Replica& replica, pb::CopyProgress progress,
                                        ReplicaState state) {
  replica.check_transition(state);
  const PairId id = replica.get_id();
  pb::ReplicaRecord record;
  *record.mutable_config() = replica.get_config();
  *record.mutable_history() = replica.get_history().get_list();
  record.set_cutover_epoch(replica.get_record().cutover_epoch());
  encode_state(state, record);
  *record.mutable_copy_progress() = std::move(progress);
  erase_replica(id);
  save_record(index_replica(record));
  clear_sequence(id);
}

void ReplicaTable::save_record(Replica& replica) {
  store_.set_replica_metadata(replica.get_store_id(),
                              encode_record(replica.get_record(), replica.get_stored().size));
  notify_change(replica.get_id());
  if (replica.is_image()) return;
  space_.index_replica(replica);
  images_.update_snapshots(replica.get_id());
  if (replica.get_durable_version() == replica.get_config().version()) return;
  store_.flush(replica.get_scope().wrap(
      [this, &replica, epoch = replica.get_epoch(), version = replica.get_config().version()] {
        replica.durable_epoch_ = epoch;
        replica.durable_version_ = version;
        notify_change(replica.get_id());
      }));
}

bool ReplicaTable::is_named_by(const pb::VolumeConfig& config) const {
  return names_member(config, node_id_);
}

}  // namespace bulkhead

#include "replication/sync_state.h"

#include "protocol/feature_level.h"

namespace bulkhead {

pb::SyncState describe_replica(const Replica& replica) {
  const pb::ReplicaRecord& record = replica.get_record();
  pb::SyncState state;
  *state.mutable_config() = replica.get_config();
  state.set_last_sequence(replica.get_stored().last_sequence);
  state.set_committed_sequence(replica.get_stored().committed_sequence);
  state.set_cutover_epoch(record.cutover_epoch());
  state.set_supported_feature_level(to_number(kNewestFeatureLevel));
  state.set_announces_writers(true);
  state.set_writer_number(record.writer_number());
  state.set_can_pair(replica.can_pair());
  state.set_is_unchecked(!replica.is_checked());
  state.set_is_suspect(record.is_suspect());
  state.set_is_unverified(record.is_unverified());
  // A promotion has given up the writes that only an earlier history knows.
  if (record.history().history_id() == replica.get_config().history_id()) {
    state.set_required_sequence(record.required_sequence());
  }
  state.set_is_unusable(!replica.is_intact());
  state.set_is_paired(replica.is_paired());
  state.set_has_paired_since_start(replica.has_paired_since_start());
  if (record.has_write_origin()) *state.mutable_write_origin() = record.write_origin();
  if (record.substitutes().cutover_epoch() == record.cutover_epoch()) {
    state.set_sent_substitute_sequence(record.substitutes().sent_sequence());
    state.set_received_substitute_sequence(record.substitutes().received_sequence());
  }
  state.set_has_markers(replica.needs_former_members());
  state.set_is_only_auditing(replica.needs_former_members() && !replica.has_inherited_marks() &&
                             replica.get_conflict_count() == 0);
  if (replica.is_undersized()) state.set_size_limit(replica.get_stored().size);
  return state;
}

pb::SyncState describe_replica_with_history(const Replica& replica) {
  pb::SyncState state = describe_replica(replica);
  *state.mutable_history() = replica.get_history().get_list();
  return state;
}

ReplicaPosition read_position(const pb::SyncState& state) {
  return {.history = PairHistory(state.history(), Epoch(state.cutover_epoch())),
          .last_sequence = Sequence(state.last_sequence()),
          .committed_sequence = Sequence(state.committed_sequence())};
}

MemberReport read_member_report(const pb::SyncState& state) {
  return {.position = read_position(state),
          .is_usable = !state.is_unusable() && !state.is_suspect() && !state.is_unverified(),
          .has_missing_blocks = state.has_markers(),
          .is_only_auditing = state.is_only_auditing() || state.is_paired(),
          .is_whole = state.is_paired(),
          .cut_ids = {state.cut_ids().begin(), state.cut_ids().end()}};
}

}  // namespace bulkhead

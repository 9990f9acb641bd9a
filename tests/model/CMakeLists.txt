# See spec/README.md. Further arguments are the model's macros.
function(add_model_test model name expected_result)
  add_test(NAME model_${model}_${name}
           COMMAND ${PROJECT_SOURCE_DIR}/spec/check.sh ${model} ${expected_result} ${ARGN})
  set_tests_properties(model_${model}_${name} PROPERTIES LABELS model)
endfunction()

# Each of the BUGS must violate a property of the model with the MACROS.
function(add_model_controls model)
  cmake_parse_arguments(PARSE_ARGV 1 control "" "" "BUGS;MACROS")
  foreach(bug IN LISTS control_BUGS)
    add_model_test(${model} ${bug} fails BUG=${bug} ${control_MACROS})
  endforeach()
endfunction()

add_model_test(replication reads_one_recovery holds NODE_COUNT=3 MAX_EPOCH=2 MAX_WRITE_COUNT=2)
add_model_test(replication reads_two_recoveries holds NODE_COUNT=3 MAX_EPOCH=3 MAX_WRITE_COUNT=1)
add_model_test(replication writes_two_recoveries holds NODE_COUNT=3 MAX_EPOCH=3 HAS_READS=0)
add_model_test(replication racing_cutovers holds
               NODE_COUNT=4 MAX_EPOCH=3 MAX_WRITE_COUNT=1 HAS_READS=0)
add_model_test(replication fencing_failover holds
               NODE_COUNT=2 MAX_EPOCH=3 MAX_SEQUENCE=3 CLIENT_COUNT=2)
add_model_test(replication fencing_cutover holds
               NODE_COUNT=3 MAX_EPOCH=2 MAX_WRITE_COUNT=1 CLIENT_COUNT=2)
add_model_test(replication forgotten_cutover holds MAX_EPOCH=2 MAX_WRITE_COUNT=1 HAS_OLD_DISK=1)
add_model_test(replication forgotten_detach holds
               NODE_COUNT=2 MAX_EPOCH=2 MAX_WRITE_COUNT=1 CLIENT_COUNT=2 HAS_OLD_DISK=1)
add_model_controls(replication MACROS MAX_EPOCH=2 HAS_READS=0 HAS_OLD_DISK=1 BUGS REJOIN_ON_TIMEOUT)
add_model_test(replication witness fails HAS_READS=0 WITNESS=1)
add_model_controls(replication MACROS MAX_EPOCH=2 BUGS
                   NO_SEAL VOLATILE_SEAL NO_LEASE_WAIT NO_MIRROR_WAIT NO_PRIMARY_FLUSH NO_IN_DOUBT_WAIT)
add_model_controls(replication MACROS HAS_READS=0 BUGS NO_COMPARE_AND_SWAP)
add_model_controls(replication MACROS NODE_COUNT=2 CLIENT_COUNT=2 BUGS
                   NO_WRITE_PROOF READ_UNSETTLED FENCE_BY_LEASE_EXPIRY)
add_model_test(replication overlap_recovery holds MAX_EPOCH=2 HAS_OVERLAP=1)
add_model_test(replication overlap_failover holds
               NODE_COUNT=2 MAX_EPOCH=2 CLIENT_COUNT=2 HAS_OVERLAP=1)
add_model_test(replication overlap_cutover holds
               MAX_EPOCH=2 MAX_WRITE_COUNT=1 CLIENT_COUNT=2 HAS_OVERLAP=1)
add_model_controls(replication MACROS MAX_EPOCH=2 MAX_WRITE_COUNT=1 CLIENT_COUNT=2 HAS_OVERLAP=1 BUGS
                   LOG_BEFORE_ANSWER ACCEPT_UNPAIRED REUSE_MIRROR_ANSWER ANSWER_UNPAIRED
                   DELEGATE_UNPAIRED)

add_model_test(writers departures holds)
add_model_controls(writers BUGS READ_UNSETTLED NO_WRITER_FLUSH NO_WRITER_ON_MIRROR
                   READ_FORWARDED_WRITE FORGET_FORWARDING_WRITER KEEP_FORWARDED_SEQUENCE)

add_model_test(succession old_disk holds)
add_model_controls(succession BUGS SKIP_CONTROLLER IGNORE_MIN_NUMBER IGNORE_LOCK
                   OFFER_WITHOUT_SEQUENCE)

add_model_test(groups two_volumes holds)
add_model_test(groups witness fails WITNESS=1)
add_model_controls(groups BUGS CUT_IN_TURN JOIN_COMPLETE_ATTEMPT CUT_ONLY_AT_MARKERS ACCEPT_ANY_CLIENT
                   ACCEPT_FIRST_SERVER_CUT IGNORE_ATTACHMENTS IGNORE_ATTEMPT_ID SKIP_ROLL_FORWARD)

add_model_test(segments two_clients holds)
add_model_controls(segments BUGS SKIP_UNCLAIMED_SEGMENTS SKIP_CLAIMED_SEGMENTS SKIP_LATE_CHECK
                   COUNT_CLAIM_DURING_CHECK)

add_model_test(barrier absent_source holds)
add_model_controls(barrier BUGS READ_WITHOUT_SESSION REUSE_CHECK IGNORE_EXIT)
add_model_test(barrier source_without_agent_id holds LACKS_AGENT_ID=1)
add_model_controls(barrier MACROS LACKS_AGENT_ID=1 BUGS KEEP_UNANNOUNCED_WRITE)

add_model_test(resending in_flight_table holds)
add_model_test(resending kernel holds KERNEL_TRACKS=1)
add_model_controls(resending BUGS TRUST_USED_INDEX KEEP_ANSWERED_MARK UNMARK_BEFORE_ANSWER
                   NO_BARRIER_AT_CLOSE NO_BARRIER_AT_UPGRADE KEEP_EARLIER_WRITER)

add_model_test(relay two_relays holds MAX_SYNC_COUNT=5)
add_model_test(relay witness fails WITNESS=1)
add_model_controls(relay BUGS ACCEPT_DELAYED_SYNC STALE_SYNC_ID EVICT_ON_OPEN KEEP_PAIRING)

add_model_test(history damaged_log holds)
add_model_test(history old_disk holds HAS_OLD_DISK=1)
add_model_controls(history BUGS TRUST_DAMAGED_LOG)
add_model_test(history last_resort holds HAS_OLD_DISK=1 HAS_LAST_RESORT=1)
add_model_controls(history MACROS HAS_OLD_DISK=1 HAS_LAST_RESORT=1 BUGS OVERWRITE_LAST_RESORT)
add_model_test(history stored_witnesses holds HAS_OLD_DISK=1 HAS_STOPS=1)
add_model_controls(history MACROS HAS_OLD_DISK=1 HAS_STOPS=1 BUGS
                   SERVE_WITHOUT_WITNESS RECORD_STOP_WITHOUT_PROOF IGNORE_REGISTRATION)
add_model_controls(history MACROS HAS_OLD_DISK=1 BUGS
                   IGNORE_CLIENT_EVIDENCE DELETE_ON_REMOVAL ASSUME_PROOF)

add_model_test(witness_timeout old_disk holds)
add_model_controls(witness_timeout BUGS IGNORE_MARK SKIP_SURVEY REUSE_SURVEY RELEASE_UNVERIFIED
                   FORGET_EVICTED)

add_model_test(images bit_rot holds)
add_model_controls(images BUGS REUSE_IN_PLACE DELETE_AT_CUTOVER RELEASE_BY_SOURCE FORGET_UNCOMMITTED
                   SEARCH_ONLY_BY_CHECKSUM NO_IMAGE_BEFORE_MARKER PROMOTION_FORGETS_CUTOVERS)

add_model_test(copy interruptions holds)
add_model_test(copy lost_write holds HAS_LOST_WRITE=1 MAX_CUTOVER_COUNT=2)
add_model_controls(copy BUGS IGNORE_DIRTY_CHUNKS FORMER_WATERMARK_IS_LAST WATERMARK_AT_PASS_END
                   OMIT_TRIM_VERSIONS FIRST_PIECE_CLEANS_CHUNK)
add_model_controls(copy MACROS HAS_LOST_WRITE=1 BUGS KEEP_WATERMARK_WITHOUT_PROOF)

add_model_test(stream two_faults holds MAX_FAULT_COUNT=2)
add_model_controls(stream BUGS PASS_VOUCHES_FOR_QUEUE PASS_HIDES_QUEUED_TRIM VOUCH_FOR_OMITTED
                   EARLY_PREFIX SEND_BESIDE_PASS SEND_UNCOMMITTED DROP_QUEUE PASS_KEEPS_PREFIX
                   IGNORE_REVERT SKIP_LOST_BATCH PROMOTE_AS_LISTED REPLAY_OLD_BLOCKS
                   IGNORE_PASS_VERSION OMIT_TRIMMED_WRITE)
add_model_controls(stream MACROS HAS_OLD_DISK=0 HAS_LATER_DELTA=0 BUGS OMIT_REPEATED_TRIM)
add_model_controls(stream MACROS HAS_OLD_DISK=0 HAS_LATER_DELTA=0 MAX_FAULT_COUNT=0
                   BUGS VOUCH_FOR_REPEATED_TRIM)

add_model_test(comparison members holds)
add_model_test(comparison copy holds IS_COPY=1)
add_model_controls(comparison BUGS IGNORE_UNCOMMITTED_WRITES IGNORE_LATER_WRITES SKIP_PEER_SEQUENCE)
add_model_controls(comparison MACROS IS_COPY=1 BUGS RECORD_BEFORE_RESEND)

add_model_test(catch_up zeros_as_trims holds)
add_model_test(catch_up traceless_write_witness fails WITNESS=1)
add_model_controls(catch_up BUGS WATERMARK_AT_LAST_WRITE IGNORE_OWN_CHANGES)

add_model_test(standby deletions holds)
add_model_test(standby eviction_witness fails WITNESS=1)
add_model_test(standby promotion_witness fails WITNESS=2)
add_model_controls(standby BUGS EVICT_BY_REMEMBERED_HEALTH EVICT_ON_ANY_ANSWER RESOLVE_BEFORE_CONFIG
                   WAITING_PROMOTION_IS_HEALTHY DELETE_PROMOTION_WITHOUT_ROOM DELETE_UNWRITTEN
                   IGNORE_HEALTH_RANK EVICT_IN_VAIN STANDBY_EVICTS_LAST_COPY EVICT_RESERVING
                   EVICT_COMPLETE)

add_model_test(rebuild late_servers holds HAS_EARLY_ACCEPT=1)
add_model_test(rebuild old_disk holds HAS_OLD_DISK=1)
add_model_controls(rebuild MACROS HAS_OLD_DISK=1 BUGS TRUST_RESTARTED_MEMBER)
add_model_controls(rebuild BUGS TRUST_ABSENCE IGNORE_SEALS)
add_model_controls(rebuild MACROS HAS_EARLY_ACCEPT=1 BUGS DELETE_ON_REMOVAL)

add_model_test(lost_cutover repeated_losses holds)
add_model_controls(lost_cutover BUGS TRUST_PEER TRUST_SEALED_PEER FORGET_SEALS REPLACE_SEALS)

add_model_test(hints lost_server holds)
add_model_controls(hints BUGS SKIP_HINTS TRUST_SILENT_MEMBERS TRUST_RESTARTED_MEMBER
                   ACCEPT_SURVIVOR_EARLY KEEP_ATTACHMENT FENCE_ON_ONE_SERVER FENCE_WITH_STOPPED_PEER)

add_model_test(attachment late_requests holds)
add_model_controls(attachment BUGS ATTACH_BY_HOST_NAME NO_REVISION DETACH_ANY_HOLDER)

add_model_test(fence migration_peer holds)
add_model_controls(fence BUGS FENCE_ON_ANY_MEMBER)

add_model_test(resize full_servers holds)
add_model_controls(resize BUGS UNCONFIRMED_RESIZE ONE_CONFIRMATION)

add_model_test(credits all_records holds HAS_TRIMS=1 HAS_SNAPSHOTS=1 HAS_ROW_LOSS=1)
add_model_test(credits three_records holds MAX_SEQUENCE=3 HAS_SNAPSHOTS=1 HAS_ROW_LOSS=1)
add_model_test(credits pins holds IS_PIN_CREDIT=1 HAS_SNAPSHOTS=1)
add_model_controls(credits MACROS IS_PIN_CREDIT=1 BUGS STATE_RELEASED_CREDIT)
add_model_test(credits witness fails WITNESS=1)
add_model_controls(credits BUGS DEBIT_BY_PEER_ROWS VOLATILE_CREDIT RELEASE_ON_UNPAIR RELEASE_ON_SEAL
                   SHRINK_ALONE TRUST_STATEMENT_DURING_SHRINK FORGET_LATER_DEBITS NO_ROW_QUERY
                   KEEP_ROWS_ACROSS_CUTOVER FETCH_ALONE)
add_model_controls(credits MACROS HAS_TRIMS=1 BUGS
                   FREE_SHARED_TRIM CATCH_UP_READS_TRIM TRIM_PROVES_ROW FREE_ROW_ALONE)
add_model_controls(credits MACROS HAS_TRIMS=1 HAS_SNAPSHOTS=1 BUGS KEEP_TRIMMABLE_ACROSS_SNAPSHOT)
add_model_controls(credits MACROS HAS_SNAPSHOTS=1 BUGS
                   KEEP_ROWS_ACROSS_SNAPSHOT ACCEPT_ROWS_BEFORE_SNAPSHOT)

add_model_test(pool two_shards holds)
add_model_controls(pool BUGS SHRINK_QUOTA_BEFORE_CHECKPOINT QUOTA_OMITS_CREDIT QUOTA_KEEPS_SIZE
                   PROMOTE_WITHOUT_ROWS NO_EVICTION_FOR_CREDIT PIN_WITH_HEAD_CREDIT)

add_model_test(reports two_leaders holds)
add_model_controls(reports BUGS IGNORE_GAP ACCEPT_OLD_REPORT ACCEPT_WITHOUT_BASE
                   DROP_UNACKNOWLEDGED_CHANGES IGNORE_STREAM_ID)

bulkhead_add_component(simulator DEPENDS
  bulkhead_sim bulkhead_client bulkhead_controller bulkhead_placement bulkhead_server)
file(GLOB fault_sources CONFIGURE_DEPENDS faults/*.cc)
target_sources(bulkhead_simulator PRIVATE ${fault_sources})

add_executable(bulkhead-sim main.cc)
target_link_libraries(bulkhead-sim PRIVATE bulkhead_simulator bulkhead_bugs_enabled CLI11::CLI11)

add_test(NAME simulator_seeds COMMAND bulkhead-sim --seeds 4000 --jobs 4)
set_tests_properties(simulator_seeds PROPERTIES LABELS simulator PROCESSORS 4)

# Passes if some seed makes the comma-separated `bugs` fail `check`. Further arguments go to
# bulkhead-sim.
function(add_bug_test bugs check)
  string(REPLACE "," "_and_" name simulator_catches_${bugs})
  add_test(NAME ${name} COMMAND bulkhead-sim --bugs ${bugs} --only-check ${check} --max-failures 1
                                --seeds 10000 --jobs 2 ${ARGN})
  set_tests_properties(${name} PROPERTIES
                       LABELS simulator PROCESSORS 2 PASS_REGULAR_EXPRESSION "seed [0-9]+: ${check}:")
endfunction()

# A volume moves twice while its first primary is down, and that server then reports to a rebuild.
# It takes two bugs, because a former member's cached copy also shows the rebuild a later config.
# Mixed seeds find it too, but only about one in a thousand.
set(outdated_rebuild --faults long_outage,drain,late_servers --in-order)

add_bug_test(accept_any_cuts inconsistent_snapshot --scale segments)
add_bug_test(accept_delayed_write stale_read --faults blocked_link,network_delay)
add_bug_test(accept_unconfirmed_config,delete_on_removal lost_write ${outdated_rebuild})
add_bug_test(acknowledge_before_mirror_flush early_acknowledgement)
add_bug_test(acknowledge_before_primary_flush early_acknowledgement)
add_bug_test(acknowledge_without_mirror early_acknowledgement)
add_bug_test(attach_by_host_name two_writers)
add_bug_test(catch_up_without_data stale_read)
add_bug_test(clone_partial_origin lost_write --scale small)
add_bug_test(complete_first_segment early_acknowledgement --scale segments)
add_bug_test(confirm_leadership_by_read two_primaries --faults stale_etcd_reads)
add_bug_test(copy_ignores_writes lost_write)
add_bug_test(delete_on_removal,serve_without_witness deleted_last_copy --faults unwitnessed_old_disk)
add_bug_test(delete_on_removal,accept_unconfirmed_config deleted_last_copy ${outdated_rebuild})
add_bug_test(fence_by_lease_expiry fenced_io)
add_bug_test(fence_first_segment unstored_fence --scale segments --faults control_plane_cut)
add_bug_test(fetch_keeps_later_chunks wrong_snapshot --scale small)
add_bug_test(forget_seal unsealed_cutover --faults drain --in-order)
add_bug_test(ignore_checksum corrupt_read)
add_bug_test(ignore_grant_rate budget_exceeded --faults drain)
add_bug_test(keep_fenced_session fenced_write --faults agent_cut)
add_bug_test(naive_recovery budget_overcommitted)
add_bug_test(overlapping_writes stale_read)
add_bug_test(promote_incomplete_copy lost_write)
add_bug_test(read_uncommitted stale_read)
add_bug_test(read_unsettled unstable_read --faults kill,pair_crash,blocked_link)
add_bug_test(rebase_proposal lost_write --faults blocked_link,split)
add_bug_test(relay_ignores_budget budget_exceeded --faults server_links_cut)
add_bug_test(release_lease_on_reset two_primaries)
add_bug_test(release_without_snapshots lost_snapshot --scale small --faults drain,scattered_rot)
add_bug_test(resend_after_handover stale_read)
add_bug_test(revert_keeps_head corrupt_read --scale small)
add_bug_test(reuse_log_area_early unrecoverable_disk --faults hung_flushes)
add_bug_test(serve_without_witness stale_read --faults unwitnessed_old_disk)
add_bug_test(skip_checkpoint_flush unrecoverable_disk)
add_bug_test(skip_detach_fencing fenced_io)
add_bug_test(skip_grant_wait budget_overcommitted --faults leader_handover,drain)
add_bug_test(skip_leadership_check two_primaries --faults split)
add_bug_test(skip_lease_wait two_primaries)
add_bug_test(skip_log_flush early_acknowledgement)
add_bug_test(skip_primary_proof superseded_read)
# The witnesses cover for this check and for that of a damaged log, unless an operator waives them.
add_bug_test(skip_rollback_check,serve_without_witness lost_write --faults old_disk,isolation)
add_bug_test(skip_seal stuck_tenant)
add_bug_test(trust_lease_clock superseded_read --faults frozen_clock,blocked_link,isolation)
add_bug_test(treat_corruption_as_torn_tail truncated_log --faults bit_rot,kill)
add_bug_test(trust_damaged_log,serve_without_witness stale_read --faults last_batch_rot)
add_bug_test(unconfirmed_resize unconfirmed_resize --scale full_servers)

# Passes if the unit test `test` of `component`, which passes otherwise, fails with `bug` injected.
# tests/integration/test_injected_bugs.py requires a control for every bug.
function(add_unit_bug_test bug component test)
  add_test(NAME unit_test_catches_${bug} COMMAND ${component}_test --gtest_filter=${test})
  set_tests_properties(unit_test_catches_${bug} PROPERTIES
                       ENVIRONMENT BULKHEAD_INJECTED_BUGS=${bug}
                       PASS_REGULAR_EXPRESSION "FAILED  . ${test}")
endfunction()

add_unit_bug_test(accept_unconfirmed_config controller
                  RebuildTest.OutdatedConfigServesNobodyWhileUnknownServersAreLate)
add_unit_bug_test(adopt_unstored_seal server
                  LastResortTargetTest.SourceThatLosesItsUnflushedSealInACrashStaysIntact)
add_unit_bug_test(copy_without_image server
                  UncommittedOverwriteTest.KeptBlockOutlivesAWriteOfALostSource)
add_unit_bug_test(cut_only_at_markers client
                  BlockClientTest.WriteNamesTheSnapshotUntilItsMarkerIsAnswered)
add_unit_bug_test(delete_on_removal server FormerMemberTest.IsKeptUntilBothMembersHaveAnswered)
add_unit_bug_test(ignore_group_attachments controller
                  SnapshotGroupTest.DetachedVolumeThatWasAttachedMeanwhileRestartsTheAttempt)
add_unit_bug_test(evict_without_evidence server
                  StandbyPromotionTest.RestartedServerEvictsNothingBeforeTheControllerHasAnswered)
add_unit_bug_test(ignore_client_evidence server
                  FormerMemberTest.ClientsLaterWriteMakesAnOldDiskSuspectForGood)
add_unit_bug_test(marker_with_later_origin server
                  LostBlockCopyTest.MarkerThatAWriteHasOvertakenIsReplacedByThatOfTheWrite)
add_unit_bug_test(marker_without_checksum server
                  LostChecksumTest.CatchUpKeepsTheChecksumOfAnUnchangedBlock)
add_unit_bug_test(overwrite_stale_member server
                  LastResortTargetTest.StaleMemberOfAnotherHistoryIsRetainedFirst)
add_unit_bug_test(rebuild_overtakes_promotion controller
                  PromotionTest.RebuildKeepsAPendingPromotionInItsOwnEpoch)
add_unit_bug_test(release_without_snapshots server
                  ServerSnapshotTest.FormerMemberIsKeptAndSuppliesTheLastCopy)
add_unit_bug_test(require_full_size server
                  UndersizedMemberTest.BothServeTheOldSizeUntilTheyCanGrow)
add_unit_bug_test(retain_across_group_changes controller
                  ScheduleTest.KeepsTheLastWholeGroupOnceAVolumeIsDeleted)
add_unit_bug_test(retain_across_undelete controller
                  ScheduleTest.KeepsTheLastWholeGroupOnceAVolumeIsUndeleted)
add_unit_bug_test(retain_damaged_snapshots controller
                  ScheduleTest.KeepsTheLastIntactSnapshotWhileLaterOnesAreDamaged)
add_unit_bug_test(revert_changing_group controller
                  SnapshotGroupTest.RevertStartsNowhereWhileTheDeletionOfAPartIsBeingCommitted)
add_unit_bug_test(skip_startup_check server
                  NodeTest.OldDiskThatForgotItsSealDoesNotRejoinBeforeTheControllerAnswers)
add_unit_bug_test(standby_keeps_first_config server
                  CopyConfigTest.StreamingStandbyStoresEachConfigAndKeepsItsPrefix)
add_unit_bug_test(omit_repeated_long_trim server
                  LastPassTest.PassSendsARepeatedTrimAfterAnOverflow)
add_unit_bug_test(watermark_passes_omitted server
                  StandbyStreamTest.WatermarkPassesNoWriteThatWasOmittedForALaterOne)
add_unit_bug_test(trust_uncompared_copy server ComparisonTest.RemirrorComparesAnUncomparedStandbyFirst)
add_unit_bug_test(compare_at_different_sequences server
                  ComparisonTest.WriteThatOnlyThePrimaryHasIsNoConflict)
add_unit_bug_test(compare_written_blocks server ComparisonTest.WritesDuringTheComparisonAreNoConflicts)
add_unit_bug_test(trust_peer_of_lifted_seal simulator
                  LostCutoverTest.RemovedMemberWaitsForASourceThatFailsBeforeTheRejoin)
add_unit_bug_test(trust_damaged_log server
                  UnverifiedReplicaTest.NeitherServesNorIsCopiedUntilItsPeerReturns)
add_unit_bug_test(catch_up_reads_trim server CreditTest.CatchUpSendsATrimAsZerosAlsoAfterARestart)
add_unit_bug_test(debit_by_primary_pins server
                  PinCreditTest.WriteWaitsForTheRowThatOnlyTheMirrorWouldPin)
add_unit_bug_test(keep_unshared_rows server PinCreditTest.NextSnapshotSharesTheWrittenRowsAgain)
add_unit_bug_test(volatile_pin_credit server
                  PinCreditTest.RestartedMirrorKeepsTheSpaceForTheWriteThatItMissed)
add_unit_bug_test(keep_reclaimed_rows server
                  EitherMember/FullDiskCreditTest.TrimmedRowsAreFreedForOtherChunks/1)
add_unit_bug_test(write_before_freed_rows_flush server
                  CreditTest.WriteToAFreedSharedRowWaitsUntilThePrimaryHasFlushedThat)
add_unit_bug_test(debit_by_primary_rows server
                  CreditTest.NewMirrorWithoutTheRowsOfTrimmedChunksIsDebitedForThem)
add_unit_bug_test(read_forwarded_write server
                  ForwardedWriteTest.NextClientWaitsOnlyForTheForwardedBlocks)
add_unit_bug_test(forget_forwarding_writer server
                  ForwardedWriteTest.RestartedPrimaryStillNamesTheWriter)
add_unit_bug_test(keep_forwarded_sequence server
                  ForwardedWriteTest.WriteThatTheMirrorNeverGotIsSequencedAgain)
add_unit_bug_test(shrink_before_forwarded_write server
                  CreditTest.PrimaryReturnsCreditOnlyAfterItHasLoggedItsForwardedWrites)
add_unit_bug_test(forget_later_debits replication
                  CreditAccountTest.StatementRefundsOnlyTheDebitsThatItCovers)

# Retained images must also work before a zone has reached the newest feature level.
set(image_suites
    ImageBesideMemberTest InterruptedRetentionTest LastResortTargetTest LostBlockCopyTest
    LostFirstWriteTest LostUncommittedWriteTest PromotedMarkTest TwiceLostBlockTest
    UncommittedOverwriteTest UnidentifiedBlockTest)
list(JOIN image_suites ".*:*" image_filter)
add_test(NAME server_test_previous_level COMMAND server_test --gtest_filter=*${image_filter}.*)
set_tests_properties(server_test_previous_level PROPERTIES ENVIRONMENT BULKHEAD_TEST_PREVIOUS_LEVEL=1)

# Injected bugs without a control

**Found by** a review of the bugs that pass the [independent check](independent-check.md).

**How it showed.** Nine bugs had passed the episode that aims at them, and nothing showed that every injected bug fails some test.

| Bug | Test that catches it |
|---|---|
| `copy_ignores_writes`, `promote_incomplete_copy`, `unconfirmed_resize`, `skip_checkpoint_flush`, `rebase_proposal` | `simulator_catches_BUG` |
| `release_without_snapshots` | The same, and now `unit_test_catches_BUG` |
| `copy_hides_omitted_trims` | `OmittedTrimTest.ControlOlderCopyKeepsTrimmedData` |
| `copy_omits_trim_versions` | `RandomCopiesControlTest` |
| `accept_unconfirmed_config`, `delete_on_removal`, `trust_damaged_log` | The simulator, but only together with a second bug. Now `unit_test_catches_BUG` |
| `ignore_client_evidence`, `overwrite_stale_member`, `require_full_size`, `skip_startup_check` | No test injected them. Now `unit_test_catches_BUG` |

**Cause.** A bug and its control are in different files, and nothing compared the two lists. `ScriptedZone` also cleared the bugs of
`BULKHEAD_INJECTED_BUGS`, so the servers' unit tests could not be run with one.

**Fix.** Each of the seven already failed an existing unit test, so `tests/unit/CMakeLists.txt` runs that test with the bug and expects its failure. That takes under a
second in all. `test_injected_bugs.py` fails for a bug without a control, and for a control that names no bug. It reads the sources, so any
string in a unit test counts as a control. `keep_budget` only modifies `naive_recovery`, and has none.

**Cost.** None in the product.

# An upgraded agent acknowledged writes that no replica had

## How it showed

A tester of the clients resized a volume while its agent was being upgraded, and wrote beyond the old size under an IOPS
limit. The new agent acknowledged those writes at once, and they were missing after it was killed. One failed save of the
attachment's file had the same effect, also on a degraded volume.

## Cause

The new agent took the volume's size from the attachment's file, which was outdated: the old agent stores no config after
SIGTERM, and it never repeated a failed save. An unanswered NBD write is restored by waiting for the queued writes that overlap
it. A range beyond the size overlapped nothing, and that counted as success.

## Fix

- `wait_for_writes` fails if it finds no write. A segment without a queued piece counts as complete only while another
  segment has a piece of the same request.
- The saved state of an export includes its attachment, as the export's own thread knows it. The file is rewritten from it.
- A predecessor may save no attachment. A resumed volume is therefore at least as large as the end of its saved writes and unanswered requests, and a
  later request beyond that waits until the size is confirmed. The first fix had only the writes, and a tester of it got `EINVAL` and `ENOSPC` for valid requests.
- A failed save is repeated every second.

Reading the other paths that complete a write found two more mistakes. A request whose first piece was cancelled by the
suspension hid the failure of another piece, so the successor could acknowledge it; a failure now replaces the cancellation.
A session that ended just before the suspension saved no writer number, so a superseded client came back as a new one; it now saves it.
A flush needs no change, because it covers only answered writes.

Running the main loop once more after the suspension, to store the configs, was rejected: it would also run control calls on
suspended exports, and the save could still fail.

## Cost

The agent holds each attachment twice in memory.

## Tests

`BlockClientTest.ResumedWriteBeyondTheStoredSizeWaitsForItsAcknowledgement`, `BlockClientTest.WaitForAWriteThatWasNotSavedFails`,
`PieceJoinerTest`, `VolumeServerTest.SuccessorWithAnOutdatedSizeFailsNoValidRequest`, and in `test_agent_upgrade.py`, `test_upgrade_with_an_outdated_stored_size_keeps_a_write_waiting` and
`test_failed_save_of_a_config_is_repeated`.

# restart-all took two servers down together

**Found by** a tester of the operator's tools.

**How it showed.** The restart command returned before the server stopped, as `reboot` does. The leading controller then crashed,
`restart-all` went on to the next server, and a volume had no live copy.

**Cause.** The command waits for the server's `incarnation` to change. The API documents that as a restart, but the controller reported a
number that grows with every registration.

**Fix.** The controller stores the incarnation of each registration that comes from a new process, and reports that one. The server
counts as up only after that process's first heartbeat. The fix is in the controller because a zone's controllers are upgraded before its
servers, and the API after them. An id drawn by the server would be missing in exactly that upgrade.

That left one case. The API adds up the shards' numbers, so a disk that started in a running server also changed the sum. The API now
lists an id for the run of each shard, and the command waits until none of the earlier ids is left.

**Cost.** One field in the node's record, and one in the API. Against an API of an earlier release, the command still has only the sum.

**Tests.** `NodeAdmissionTest.ListedIncarnationChangesOnlyWithARestart` and `test_rolling_restart_does_not_take_the_start_of_a_disk_for_a_restart`.

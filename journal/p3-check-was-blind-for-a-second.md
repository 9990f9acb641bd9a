# The independent check of P3 was blind for a second

**Found by** a review of the checks that were eased after a failure.

**How it showed.** The check failed twice on [updates near a cutover](independent-check.md#a-replaced-primary-that-the-api-still-named), and was
loosened each time. It then ignored an update that was acknowledged less than 1.01 s before the API stopped naming a dead or hung primary.

**Cause of the failures.** The check was wrong. With etcd sampled beside the API, one of three runs of eight `failing_disk` episodes reproduced the
second failure: the original rule reported three updates. One of them, on a segment whose primary had a hung disk:

| Time | Event |
|---|---|
| 0.324 s | The last read of etcd that has epoch 11, with the hung server as primary |
| 0.365 s | etcd has epoch 12, with two other servers |
| 0.470 s | The update is acknowledged |
| 1.191 s | The API still reports epoch 11, because epoch 12 is withheld |

The other two updates also followed their commits. The first failure, with a paused primary, did not recur, so its cause is still inferred.

**Fix.** `commit_observer.py` reads the volumes' records from etcd, and the check allows those samples no lag. The API's samples still count as before,
because etcd's prove nothing during a rebuild. A watch would not do: it shows by when a commit had happened, and the check needs to know until when it had not.
What stays unchecked is the time between two reads. Around the changes of configuration, its median was 16 to 27 ms at a load average of about 70.

**A second gap.** A new injected bug, `acknowledge_before_primary_flush`, passed three `failing_disk` episodes. The episode restarts its server on
the faulty device, which hands that server's primaries away, so it rarely hangs a primary. `failing_primary_disk` hands them back first. With the bug, three such episodes
had 142 violations, and ten without it had none.

**Cost.** None in the product. The check reads etcd throughout a run.

**Tests.** `test_write_just_before_the_commit_of_a_replacement_is_a_violation`. In the record above, moving the acknowledgement to 0.300 s
fails the new check and passes the loosened one. The injected bug does not separate the two: in its runs the hung primary stayed a member for more than a second after
each such update, so the loosened check reported the same ones.

## With standbys

Once standbys replaced lost members within two seconds, the only listing of `domain-loss` came when every volume had moved, so its check of P3 covered none. `random-faults` had the same weakness. Both now also list the
volumes every 0.1 s during the first 2 s. One run of each at the small size then checked 69 and 33 volumes. The figures of `domain-loss` from before that have no check of P3.

A scenario that loses servers now fails if the check covered no volume. `gray-failure` and `placement-outage` also got the early listings; the second had covered two volumes.
On separate machines, one listing of 13,320 volumes takes longer than all promotions. The check there now also takes the event of each cutover as the end of the time with one copy, and counts a volume only if it submitted a write before that.
It then covered all 8,804 affected volumes of a run. The events come from the controller, so they are less independent than a read of etcd.

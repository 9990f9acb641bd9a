# A standby was not listed while both members hung

**Found by** an independent tester. With both members paused, `volume explain` listed no copy after five minutes, and the runbook's next step restores an older backup.

**Cause.** A standby asked for its volume's health only once its source's connection had ended. A paused process's kernel keeps that connection up, and a live source did not answer a probe either.

**Fix.** The source answers a probe with a ping, which every release understands. A standby whose source has sent no frame between two probes asks the controller.

Asking for every idle standby would have cost the controller thousands of lookups a second.

**Cost.** One ping for each idle standby every 10 s. While its source runs an earlier release, such a standby asks the controller at that rate.

**Test.** `test_standby_is_listed_while_both_members_hang`.

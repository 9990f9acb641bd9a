# A mirror with a hung disk stalled writes for ever

**Found by** a tester of the core.

**How it showed.** A mirror's disk hung, and no server had room for the volume's snapshots. Writes waited without a bound, although killing the same server resumed them in 0.8 s.

**Cause.** The mirror answered pings and stayed paired, so the pair was never degraded. The only remedy was a move, which needs placement, a verdict on the server, and room for the snapshots.

**Fix.** A server with a slow disk tells its peers. A primary counts its pair as degraded when such a mirror has answered no write or confirmation for 3 s, so the mirror is replaced like a lost one. The pair stays formed until the seal, and an answer ends the degradation. The tester's write was acknowledged after 3.5 s.

**Rejected or failed.** A timeout on the primary alone would take a long queue for a hung disk. Unpairing would turn a slow mirror into a stall where there is no target.

**Cost.** As after a crash, the snapshots have one usable copy until the new member has fetched them. A mirror of an earlier release, and one that is reached only through a relay, does not tell its primary, and is replaced by a move as before.

**Credits brought the stall back.** A write that waits for the mirror's credit is not sequenced, so the mirror owed neither a write nor a confirmation. The simulator found it, in seed 39 of `--scale pools`.
A request for credit now counts like a write (`CreditTest.MirrorWhoseDiskHangsBeforeItLogsACreditIsReplaced`).
The pair then counted as degraded, but its primary did not report that write as a waiting writer. With slow disks on all other servers, placement reserved their space for
volumes with one, and never granted the copy (`gray_stall`, in a run with group snapshots). The same test now checks the report.

**Tests.** `SlowDiskTest.MirrorWithAHungDiskIsReplacedLikeALostOne`, `FirstWriteOfAClientAlsoExposesAFullMirror` and `MirrorWhoseDiskResumesNeedsNoCopy`.

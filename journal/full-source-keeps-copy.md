# A source with a full disk kept its copy

**Found by** a load on a zone with a full file system.

**How it showed.** A volume's writes waited for ever although its other member was intact. The full server sealed and unsealed every 10 s.

**Cause.** Placement chose the source from the first report, and never asked again whether it had resigned. A sealed source was even pinned, and adopted again if its assignment had been cleared.

**Fix.** A source that has resigned loses its assignment as soon as the other member reports and has not resigned, also during a cutover. Both may then be sealed in one epoch, which the controller's compare-and-swap already decides. A resigned member now ranks below a draining one as a source, and is no longer the fallback when the other member has no target.

**Rejected or failed.** Counting unseals is no fix, because a server with a full disk may stop unsealing too.

**Cost.** If only the resigned member has a target in another rack, the volume waits until that member recovers or a target appears.

**Tests.** `SchedulerTest.ResignedSourceLosesItsCutoverToTheOtherMember`.

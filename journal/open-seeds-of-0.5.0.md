# Four failed seeds of the final code of 0.5.0

These seeds of the default mix fail at 132b1fcc, among 100,000. Each replays with `bulkhead-sim --replay SEED` in a GCC build, and fails in the same way at 599e6f80.
Each section says what has become of its seed.

## A read waits although a standby has its block

In 50251976 (`lost_block`), the simulator corrupts one block on both members, just after a revert. That is beyond the fault model, but a standby should supply the block.
The standby has it intact, in a chunk that a pass has begun and not finished. It answers none of the members' requests, and the pass does not continue either, so the read still waits after 10 minutes.
It has since been [traced and fixed](paused-standby-answered-no-repair.md).

## A re-mirror is refused again and again

In 50276397 (`unhealthy_volume`), a zone of three servers loses one for good, the other two get old disks, and etcd is lost. The only target keeps a former member of the volume, and answers every copy with `COPY_REFUSED`.
The volume stays degraded with the reason `retry_delay`. It has since been [traced and fixed](degraded-volume-was-copied-as-a-move.md).

## A rebuild names an outdated former member

In 50318212 (`lost_write`), etcd is lost repeatedly after a cutover, among power losses and bit rot. The rebuild commits the pair from before that cutover, and the audit of the disks finds that its primary lacks a later write.
Without that audit, the run continues: the controller replaces that member as unusable within 1.3 s, and the checks `stale_read` and `unstable_read` pass. So no client saw old data in this run.
The audit was right nevertheless: one more partition makes a read return old data. That has been [reproduced and fixed](rebuild-chose-a-removed-primary.md).

## A promotion is expected after the volume has recovered

In 50242681 (`stuck_promotion`), both members are killed, but one restarts and pairs with the standby. The controller rightly refuses the operator's promotion, and the simulator still waits for it.
It was one of the simulator: a restart that an earlier fault had scheduled brought the member back. The check now ends once a cutover has made the standby a member, and the other checks apply as usual.
Seed 62001156 of a Clang build of 7526ddb4, which precedes that change, failed in the same way.

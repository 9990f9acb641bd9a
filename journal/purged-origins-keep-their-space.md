# Purged origins keep their space (open)

**Found by** an independent tester. A tenant took a snapshot, cloned it, purged the source and overwrote the clone, seven times. One volume of 32 MiB then held 224 MiB on each disk, of which its quota counted 32 MiB.

**Cause.** A deleted snapshot stays a whole image while it has a clone, and counts as a reader of each of its rows, also where every clone hides that row. No quota is charged for it.

**Not fixed.** No fix was attempted; these are the obstacles, from reading.

- To free a hidden row, the store must know that the origin is no longer whole. That needs a new log record and a flag in the manifest, and so a new disk format.
- A server offers the origin of each clone as a whole cut, for further clones and as the base of a fetch. A locally deleted image does not mean that the snapshot is deleted: a staged origin and the source of a move look the same. The controller would have to say so.
- Charging the origin needs no format, but would charge each clone of a deleted image for space that they share.

**Bound and remedy.** A chain has at most 16 clones, so a volume holds at most 17 times its size. Moving both of its replicas frees the space.

**Test.** `known_issues/test_purged_origins.py` is a strict expected failure. It waits until both servers report the clone, because it once passed on an older report.

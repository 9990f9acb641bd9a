# A create that could not fit purged deleted volumes

**Found by** a tester of snapshots; a tester of the operator's tools found the case of a spread group.

**How it showed.** Another tenant's restorable volume was purged, and the create then failed with `zone_full`.

**Cause.** The controller selected purges from its records, which omit pinned bytes. It also ignored spread groups, and counted servers in maintenance towards the reserve.

**Fix.** Nodes send a `SpaceReport` in their heartbeats: the reserved bytes that the records lack, and what deleting each member would free. The controller adds
them to its records, and subtracts a purged volume at once. The selector leaves out the servers of the volume's spread group, and passes over a volume whose clones pin
all of its data.

**Rejected.** Asking `placement` before every purge. Its figures include the previous purge only after a report, so each purge would wait 1.5 s or purge twice.

**Limits.** The reports are up to 500 ms old. For a server of an earlier release, only `placement`'s figures are there, and only 1.5 s after the last purge.

**Cost.** Heartbeats carry the space reports. Their size was not measured.

**Tests.** `test_purges.py`: the tests of pinned bytes, of a clone's source and of a spread group.

# Snapshots and segments take a saturated host link

An independent tester read 30 volumes over a link of 100 Mbit/s. Beside ten attached snapshots, each volume got 13 to 15% of an equal share, and waited up to 36 s. Before the [host's window](saturated-host-link-is-shared-unevenly.md), that was 48% and 24 s.
One volume of 32 segments with small reads took 20 shares.

`SnapshotChannel` asks for no grant, and each segment has its own exemption of 64 KiB. That traffic keeps the link congested, so every grant is slow, and the window of all other volumes shrinks to 2 MiB.

This is open, and no fix was tried. It takes grants for the reads of snapshots, whose connections have no pings that show congestion, and one share for all segments of a volume.
`test_each_volume_gets_that_share_beside_readers_of_snapshots` is its expected failure.

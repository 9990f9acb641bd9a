# A resize purged a volume for a move that left out the snapshots

**Found by** a tester of the control plane. A volume of 40 MiB, whose snapshot pinned another 40 MiB, was resized to 100 MiB on servers of 128 MiB. A deleted volume was purged, the volume moved, and every repetition answered that it was still moving.

**Cause.** The selector and placement asked a target only for the new size. The snapshots move with the member, so the growth failed again on the new server.

**Fix.** The selector, the decision to move, and the choice of the copy's target all add the pinned bytes.

**Cost.** None, except that such a resize is now refused.

**Test.** `test_resize_whose_snapshots_fit_on_no_server_purges_nothing` in `test_purges.py`.

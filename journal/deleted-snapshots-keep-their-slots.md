# Deleted snapshots with clones used up a volume's snapshots

**Found by** three testers. After 255 rounds of snapshot, clone and delete, a volume without snapshots refused the next with a lack of space.

**Cause.** A layer had one bit for each of 256 images, and a deleted snapshot keeps its bit while a clone reads it.

**First attempt.** The refusal got its own reason and named the remedies. The limit remained.

**Fix.** The images of a lineage are kept in an order in which the viewers of every layer are consecutive, so a layer stores two ranks and no bits. Such an order
always exists: a new snapshot, or a reverted head, is inserted right after the image whose layers it takes, and that splits no range. The limit of 255 now counts only snapshots
that are not deleted. An image costs the manifest less than its budget of 512 bytes however many there are. A manifest of format 3 is converted while it is read, by sorting the images by their layers.

Four searches would have been quadratic in the images, which 255 had hidden: for a fold, for redundant layers, for an image by its id, and for the space that each clone's purge frees, which every
space report asks. Each now has an index or takes one pass. Replay must choose the same folds as the release that wrote the log, so the first two return what they did before. A temporary build compared every search for a fold with the earlier one, and wrote its manifests
in the earlier encoding; 2,000 seeds of the model test passed with it.

| Option | Why not |
|---|---|
| More bits | It only moves the limit |
| A bit set of variable length | 32,768 images with a layer each take 128 MiB in every checkpoint |
| Ranges of slots in the order of creation | Alternating reverts give a layer one range for every other image |
| Storing the ranks as an array by slot | It was tried. Free slots then take space that the manifest's budget does not cover |
| Continuing the volume in a clone of itself | It works only without live snapshots, and ends at the limit of 16 clones in a chain |
| An automatic move | It needs a third server, and stores the volume again |

**Cost.** The layers of format 4 have a new encoding. Creating or deleting a snapshot takes time in proportion to the lineage's images, and replacing a whole chunk in proportion to that chunk's rows, as before; both are now
bounded by the replicas of a shard and not by 255. A member of release 0.3.0 keeps its limit until it is upgraded. Copies carry no deleted snapshot, so the protocol is unchanged.

**Tests.** `DeletedOriginTest` builds 3,000 between alternating reverts, and bounds the manifest. `SnapshotCrashTest.RecoversHundredsOfDeletedSnapshotsThatHaveClones` checks 400 against the model through power losses, and
the model now checks the releasable bytes too. `test_deleted_snapshots_with_clones_leave_room_for_a_snapshot` runs the real programs.

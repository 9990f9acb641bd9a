# A failing primary filled its standby's disk

**Found by** an independent tester, with a disk that fails every read and completes writes.

**How it showed.** The standby's server held seven times the volume's data in retained images. After the primary's death, the re-mirror had no space, and writes waited for an operator.

**Cause.** Each repair on the primary makes the standby's pass send the block again. The primary had lost it again by then, and sent an error marker although the mirror was intact. The standby
[retains an image](marker-over-an-intact-block.md) before such a marker replaces an intact block, and each round added one.

**Fix.** While the pair is in sync, a pass sends no marker to a standby that may hold the block. It marks the blocks, which starts their repair, and begins again a second later. It sends the markers only once the number of marks has not changed for 3 s,
because the peer then lacks the blocks too. Such a primary also [gives up its role](unreadable-primary-kept-its-role.md) now.

The first attempt deferred only the blocks without a checksum, and the test still found an image. A repair during the pass also gives a marker an unknown origin, which no checksum overrules.

Releasing such an image for a re-mirror whose source reports no bad block was not built. That source has not read its blocks, so the image may be their last copy.

**Cost.** A standby lags for a few seconds when its source finds a bad block. The blocks that are bad on both members delay its pass by 3 s for each chunk in which they are first found.

**Test.** `UnreadablePrimaryTest.SendsItsStandbyNoErrorMarkerForABlockThatTheMirrorHas`.

# A rename between two pages hid a volume or repeated it

**Found by** a tester of the control plane.

**How it showed.** A complete listing lacked a volume that had existed throughout, or had it twice.

**Cause.** Pages continued at a name, and a rename moved the volume across that position.

**Fix.** A volume keeps the position of its first name. The record stores that name at the first rename, and the page token has the volume's id too, since the name may be in use again.

**Rejected.** The order of ids is stable too, but would shuffle every listing. A log of renames in the leader's memory would not outlive a change of leader.

**Cost.** A renamed volume is listed out of alphabetical order, until a loss of etcd without a backup resets its position.

**Test.** `AdminTest.RenamesBetweenPagesNeitherHideNorRepeatAVolume`.

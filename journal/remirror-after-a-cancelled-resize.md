# A re-mirror restarted without end after a cancelled resize

**Found by** an independent tester.

**How it showed.** A volume whose size is no multiple of a chunk had had a resize cancelled. Its mirror died while the primary's last chunk had a bad block. The copy began again every 200 ms, and the writer waited for ever.

**Cause.** A replica shrinks only to a chunk boundary, so the source stayed larger than the volume. It filled the damaged chunk up to its stored size, and the smaller candidate refused the piece.

**Fix.** A source sends nothing beyond the size of its present config, with a pending resize. The size in `BeginCopy` would have cut off the range that a resize adds during the copy.
The copy also begins again when that size changes, and not only when the stored size does. The candidate then reserves the new size before the seal, and no piece has to be refused first.

**Cost.** A resize within the last chunk makes a running copy list its changes again.

**Tests.** `OversizedSourceTest`, in which `CopyBeginsAgainForAResizeWithinTheStoredSize` covers the restart.

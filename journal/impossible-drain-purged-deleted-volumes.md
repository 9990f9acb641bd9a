# A drain that could not end purged deleted volumes

An independent tester drained a server with a live volume that fitted nowhere. The server's deleted volume was purged within seconds. The drain was then cancelled, so the purge had helped nobody.

The purger decided on each entry of the recovery queue alone. It now purges a deleted volume for its own copy only once a drained server that holds it has no live member left. Nothing waits for it before that.

The drain of a full zone therefore purges those volumes at its end. It still purges on other servers for each live volume that then fits, even if another never will.
The purger sees the first 256 entries of the queue. If deleted volumes that fit nowhere fill them, it purges nothing for the live volumes behind them, and the operator has to use `volume delete --purge`.

The test is `ThinPurgeTest.DrainPurgesItsDeletedVolumeOnlyAfterItsLiveVolumesHaveLeft`.

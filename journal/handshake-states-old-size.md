# A new NBD connection got the old size after a resize

## How it showed

The independent check saw it during faults, and was given an exception. A tester of the documented limits then cut a host off for 3 s, resized the
volume and connected. The connection worked and kept the old size.

## Cause

The handshake waited only 1 s for the primary. Reading the code showed three more ways. A connection shared a request that had been sent before it
was accepted. A primary that had lost the controller between the reservation and the commit answered with the old size. A segmented volume asked its first segment,
whose members take no part in a resize.

## Fix

A handshake waits for evidence that was requested after its connection was accepted (`ConfigCheck`). That is either a reply of the last pair's primary while
no resize is pending there, or the config of a controller that has confirmed its leadership. For the first to be evidence, a resize now waits for the members of the
last segment also if that segment is full. The exception in the independent check is gone.

Asking only the controller was rejected, because a client could not connect to a healthy volume during its outage.

## Cost

A handshake waits while neither the primary nor the controller answers, and while a resize is pending and no controller answers. A resize
of a segmented volume needs both members of its last segment.

## Tests

`test_handshake_size.py`, `BlockClientTest.RefreshDoesNotTrustAPrimaryThatKnowsOnlyOfAPendingResize` and
`VolumeServerTest.ConnectionThatWasAddedAfterARefreshBeganWaitsForTheNext`.

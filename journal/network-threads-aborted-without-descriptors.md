# Starting the network threads could abort the controller

**Found by** reading the code, and then shown by a unit test.

**How it showed.** A process that had few descriptors left when its connections reached the threshold for network threads aborted with `cannot create a socket`.

**Cause.** The listener closes its socket, and each thread opens one on the same port. A failure of that was treated as impossible.

**Fix.** The threads that could not listen try again every 250 ms, and the open connections are served meanwhile. A thread counts for the receive delay only once it runs, or it would have stopped the failure detector's clock.

**Cost.** None.

**Test.** `ThreadedNetworkTest.AcceptsAgainAfterItsThreadsStartedWithoutDescriptors`.

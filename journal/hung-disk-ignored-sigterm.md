# A server with a hung disk ignored SIGTERM

**Found by** a tester of disk faults, as a lead, and then shown with a loop device whose backing process was stopped.

**How it showed.** The server logged that it was stopping, closed its ports, and never exited. A second signal did not help.

**Cause.** The node gives up on its last flush after 0.5 s. Its thread then destroys the ring, which waits for every request in flight, because the kernel still uses their buffers.

**Fix.** A separate thread starts with the first signal. If the server has not stopped 8 s later, it logs the cause and exits with an error. That is as safe as a crash, and comes before the
SIGKILL of `dev stop`. Abandoning the ring instead would leak its buffers, and leave other blocking calls, such as a discard, uncovered.

**Cost.** A disk that needs more than 8 s for its last requests ends in an exit with an error.

**Test.** `test_server_with_a_hung_disk_exits_on_sigterm`.

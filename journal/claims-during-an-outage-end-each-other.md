# Two clients that began at once during a controller outage ended each other

**Found by** a tester of the clients.

**How it showed.** A cloned host and its original began to write to a segmented volume while the controllers were down for 8 s. Afterwards both got `EPERM`, in 4 of 24 volumes. No data was lost.

**Cause.** Each client took some segments as their first writer, and waited in the others for the controller to record a succession. A primary holds the earlier client's
claim for 5 s, counted from the later client's claim. That time passed during the outage, so each then superseded the other.

**Fix.** If an earlier claim has waited for the controller, the 5 s begin again once the succession is recorded.

**Cost.** A successor whose clock is behind its predecessor's first claim waits 5 s more before its first write.

**Test.** `test_one_of_two_clients_that_begin_during_a_controller_outage_keeps_writing` in `tests/integration/test_segment_writers.py`.

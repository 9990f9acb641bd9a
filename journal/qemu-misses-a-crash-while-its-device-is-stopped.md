# QEMU before 9.1 misses a crash of the agent while its device is stopped

**Found by** an independent tester who read QEMU's source, and shown with a guest. This is not fixed.

**How it shows.** The agent crashes while no driver has started the vhost-user-blk device, as during a boot, and the guest starts it before QEMU has reconnected.
QEMU then reconnects, and never starts the device. No data is lost.

**Cause.** `vhost_user_async_close_bh` skips the disconnection of a stopped device, so QEMU takes the next connection for the old one. QEMU 9.1 removed that condition.

**Why it is open.** The agent gets no message on the new connection, and closing it [did not help](vhost-user-blk.md#two-faults-that-a-tester-found) in the case of a paused guest.
The remaining option, which was not tried, is to keep each connection's socket and settings in systemd's descriptor store through a crash. The store now holds one descriptor, and only during
an upgrade. A crash within a message would also need a way to find the next message's start.

**Test.** `known_issues/test_stopped_vhost_user_device.py` is an expected failure.

# A ublk device was removed under its user, or never

**Found by** independent testers, in a guest with Linux 6.12.

## A plain detach ignored a container

**Cause.** The agent recognized a user by the path `/dev/ublkbN`. A container has the device under another path, so the detach succeeded and discarded its buffered writes.

**Fix.** Open descriptors, mounts of every namespace, swap areas and loop devices are compared by device number. A mapping whose descriptor is closed is still not seen,
and neither is a process that opens the device between the check and the detach. An exclusive open would not see a plain open, and its close can wait for the device.

## The agent removed a device that it could not serve

**Cause.** At its start, the agent removed each of its devices that had no export. An unreadable `agent.key`, or a skipped attachment file, made a device in use look like
the leftover of an interrupted detach. Conversely, after a loss of the state directory, the devices looked like another agent's, and their requests waited until the reboot.

**Fix.** Only the end of its attachment removes a device. An attachment that cannot be served gets an export without I/O, which follows the attachment and removes the device
when it ends. So a plain detach checks for users as usual, and a repeated attach with a usable key continues the same device. If a file was skipped, no leftover is removed.

To follow the attachment without the state directory, the agent keeps an owner-only copy of each ublk attachment in `devices/` of its socket directory, which lasts until the reboot,
as the devices do. No existing record has that lifetime. Identifying the owner by the state directory's path was rejected: an agent that starts before that directory is
mounted would remove every device.

**Tests.** `test_device_stays_until_its_attachment_ends_whatever_the_agent_has_lost` in `test_ublk.py`, and `HostDevicesTest.FindsEachUserUnderAnyPath`.

# A detach missed the pin of a ublk device

An independent tester published a raw volume on ublk, and restarted the node plugin's container. A plain `volume detach` then removed the device, and the published path returned ENXIO.

Once the mount namespace that created the pinning loop device has ended, the kernel shows its backing file as `/ublkbN`, which names no device node. The agent now recognizes that form too, as the plugin did for NBD.
A loop device on a regular file of that path would make a plain detach fail.

The test is `HostDevicesTest.FindsEachUserOfADiskOrItsPartition`.

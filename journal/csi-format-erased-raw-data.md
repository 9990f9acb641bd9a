# The repetition of a format could erase raw data

**Found by** reading. The plugin marks a volume's first block while it formats it, and skipped the check for data if it found that marker. A volume whose format was
interrupted, and which was then used raw without a write to its first block, was erased at its next mount. A mount with the option `ro` also formatted a blank volume.

**Fix.** The marker names the volume and the attachment, and counts only in that attachment or the next, where nobody else can have written. Staging a raw block
volume removes it. The option `ro` counts like a read-only access mode.

Comparing the device with a new image was rejected: `mkfs.xfs` does not produce the same bytes twice, and sampling misses data.

**Cost.** After an interrupted format and an attachment that never reached the volume, the mount fails until the claim is replaced. So does one with a marker of 0.5.0.

**Tests.** `FormattingTest.IsNotRepeatedAfterAnotherAttachmentOrOnAClone`, and in `test_csi_calls.py`, `test_a_read_only_mount_option_prevents_the_formatting` and
`test_raw_data_is_not_erased_by_the_repetition_of_an_interrupted_format`.

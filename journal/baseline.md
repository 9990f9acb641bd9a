# Baseline: v0.1.0

The tag `v0.1.0` is commit `a65c7d688ea476608d96b80a50147749338063ba`, the first at which every
end-to-end test passed. Later comparisons alternate with it.

Its first figures come from a 32-core virtual machine that was also compiling (load average 25 to
70), so they are pessimistic and noisy. The I/O figures are single runs from a few commits earlier.

| Measure | Command | Result |
|---|---|---|
| Write stall of a full 64 MiB volume whose primary is killed | `make demo` | 0.82, 0.93 and 0.90 s |
| 4 KiB write, queue depth 1, NBD | `make bench` | 1,410 us on the disk (282 us for one local durable write), 280 us on tmpfs |
| 4 KiB write, 8 x 32, NBD | `make bench` | 28,700 IOPS on the disk, 121,800 on tmpfs |
| 4 KiB read, 8 x 32, NBD | `make bench` | 86,600 IOPS on the disk, 222,000 on tmpfs |
| 1 MiB sequential write, NBD | `make bench` | 651 MiB/s on the disk, 1,118 on tmpfs |

The stall is the rest of the dead primary's one-second lease: the copy and the cutover finish
while it runs out.

# Each segment's record kept memory for all other segments

**Found by** a tester of the control plane.

**How it showed.** Each create of a volume with 1,024 segments left 73 MiB in the controller.

**Cause.** A segment's record began as a copy of the volume's, with 1,023 planned segments, which were then overwritten. Protocol Buffers
keep cleared elements allocated, so both time and memory were quadratic.

**Fix.** The reconciler copies from `make_segment_source()`, which lacks the large fields that segments do not take. Compacting each record
afterwards would have freed the memory and kept the quadratic work.

**Cost.** None. **Test.** `SegmentsTest.RecordOfASegmentKeepsNoMemoryForTheOtherSegments`.

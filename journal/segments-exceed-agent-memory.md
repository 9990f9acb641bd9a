# Requests over several segments took the agent's memory past its bound

A tester of the clients found two ways.

**Abandoned reads.** A read that spanned a healthy and an unavailable segment had a buffer in the library, which outlived the connection and its
reservation. The connection now splits a read at every multiple of 1 MiB, so no piece spans segments, and closing it frees all data. A snapshot's read likewise
allocates its buffer only when data arrives. Allocating late would not have been enough for segments, because the healthy piece's data arrives at once.
A read that crosses such a multiple now counts twice against an IOPS limit.

**Trims.** A trim reserved 1 KiB and queued one operation in each of up to 1,024 segments. It now reserves 1 KiB for each MiB of its range, up to 1 MiB, and
the buffers for partial blocks. A volume therefore has at most 136 trims of 1 GiB in progress.

**Cost.** The second request for a read that crosses a multiple of 1 MiB, and the bound on concurrent trims.

**Tests.** `VolumeServerTest.NoPieceOfAReadCrossesAPossibleSegmentBoundary` and `VolumeServerTest.TrimReservesMemoryForEachSegmentThatItMayTouch`.

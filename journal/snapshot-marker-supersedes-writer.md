# A snapshot made a client that only read supersede the writer

A tester who checked a record of clients' requests gave one attachment of a segmented volume to two agents. One wrote and the other
read. After a snapshot, the writer got `EPERM`.

**Cause.** Every client answered a snapshot with a marker to each segment, and a server counts a marker as a write.

**Fix.** A client sends markers only once it has [claimed the segments](two-writers-on-a-segmented-volume.md) for a write of its own.
Exempting markers on the server was rejected: a reader's markers would cut the segments while another client writes.

**Cost.** A snapshot of a volume whose client has not written takes 250 ms longer, because the servers then cut twice by themselves.

**Test.** `test_snapshot_does_not_make_a_reader_the_writer` in `test_segment_writers.py`.

import time

from harness import MIB, connect_nbd, read_range
from harness.known_issue import check_promise, mark_known_issue
from test_snapshot_attachments import attach_snapshot


@mark_known_issue("A snapshot's attachment ignores the volume's I/O limits")
def test_limit_applies_to_the_reads_of_a_snapshot(cluster):
    _, uri = attach_snapshot(cluster)
    cluster.cli.run("volume", "set-limits", "db", "--bandwidth", "1MiB/s")
    handle = connect_nbd(uri)
    started_at = time.monotonic()
    for _ in range(8):
        read_range(handle, 4 * MIB)
    seconds = time.monotonic() - started_at
    check_promise(seconds > 25, f"32 MiB took {seconds:.1f} s")

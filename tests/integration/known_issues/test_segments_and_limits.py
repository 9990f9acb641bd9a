import time

import nbd

from harness import MIB, connect_nbd, poll_command, read_range, write_range
from harness.known_issue import check_promise, mark_known_issue
from test_agent_upgrade import start_write
from test_segment_writers import share_attachment
from test_snapshot_attachments import attach_snapshot


@mark_known_issue("A superseded client writes to a segment that its successor could not claim")
def test_superseded_client_cannot_write_to_a_segment_that_was_degraded(start_cluster):
    cluster, uris = share_attachment(start_cluster)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    cluster.cli.run("volume", "resize", "db", "--size", 16 * MIB)
    first, second = map(connect_nbd, uris)
    write_range(first, b"first")
    segments = cluster.get_volume("db")["segments"]
    server = segments[0]["mirror"]
    healthy = next(entry for entry in segments if server not in (entry["primary"], entry["mirror"]))
    cluster.pause_processes("agent-1")
    cluster.kill_processes(server)
    cluster.wait_for_health("db", "degraded")
    write_range(second, b"second", healthy["offset"])
    cluster.kill_processes("agent-2")
    cluster.start_processes(server)
    cluster.wait_for_health("db")
    cluster.kill_processes(*[process.name for process in cluster.list_processes("controller")])
    cluster.resume_processes("agent-1")
    try:
        is_acknowledged = poll_command(first, start_write(first, b"stale", 0), 10)
    except nbd.Error:
        is_acknowledged = False
    check_promise(not is_acknowledged, "the earlier client's write was acknowledged")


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

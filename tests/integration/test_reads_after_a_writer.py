"""Reads do not wait for a second copy after an idle writer has left."""

import nbd

from harness import MIB, poll_command, wait_until, write_range
from test_live_migration import Migration

READ_TIMEOUT_SECONDS = 12
SETTINGS = ["all.busy_poll=0ms"]  # Busy polling slows the tests when processors are shared.


def connect_with_timeout(uri):
    handle = nbd.NBD()
    handle.aio_connect_uri(uri)

    def poll_handshake():
        handle.poll(20)
        return handle.aio_is_ready()

    wait_until(poll_handshake, f"the handshake with {uri} is complete", 60)
    return handle


def check_read_completes(handle, offset):
    cookie = handle.aio_pread(nbd.Buffer(4096), offset)
    assert poll_command(handle, cookie, READ_TIMEOUT_SECONDS)


def test_source_reads_after_a_hand_back_that_follows_a_failover(start_cluster):
    cluster = start_cluster(agents=2, servers_per_zone=3, set=SETTINGS)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    migration = Migration(cluster, ["--standby", "off"])
    destination = migration.attach_destination()
    write_range(destination, b"x" * 4096)
    # The pause makes the hand-back precede the destination's session with the new primary.
    cluster.pause_processes("agent-2")
    cluster.kill_processes(cluster.get_volume("data")["primary"])
    cluster.cli.run("volume", "hand-back", "data")
    cluster.resume_processes("agent-2")
    check_read_completes(migration.source, 0)


def test_unwritten_segment_is_readable_after_a_failover_and_an_agent_crash(start_cluster):
    cluster = start_cluster(servers_per_zone=4, set=SETTINGS)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "32MiB",
                    "--segment-size", "4MiB", "--standby", "off")
    uri = cluster.attach_volume("data")
    handle = connect_with_timeout(uri)
    write_range(handle, b"x" * 4096)
    segments = cluster.get_volume("data")["segments"]
    written_pair = (segments[0]["primary"], segments[0]["mirror"])
    # Prefers a segment whose primary has no replica of the written segment.
    index = min(range(1, len(segments)), key=lambda i: segments[i]["primary"] in written_pair)
    # The primary must not see the agent's exit, nor the agent the failover.
    cluster.pause_processes("agent-1")
    cluster.kill_processes(segments[index]["primary"])
    cluster.kill_processes("agent-1")
    cluster.start_processes("agent-1")
    check_read_completes(connect_with_timeout(uri), index * 4 * MIB)

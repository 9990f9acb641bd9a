"""Reads after a writer has left are stable, and wait for no second copy if it was idle."""

import nbd

from harness import MIB, poll_command, read_range, wait_until, write_range
from test_agent_upgrade import start_write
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


def wait_until_sent(handle):
    def poll_send_queue():
        handle.poll(20)
        return not handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE

    wait_until(poll_send_queue, "all requests are sent", 60)


def test_destination_reads_after_the_abandoned_writes_of_a_restarted_source(start_cluster):
    write_count = 600  # Takes 300 s at the limit of 2 IOPS.
    cluster = start_cluster(agents=2, set=SETTINGS)
    migration = Migration(cluster)
    destination = migration.attach_destination()
    cluster.cli.run("volume", "set-limits", "data", "--iops", "2")
    writer = connect_with_timeout(migration.source_uri)
    cookies = [start_write(writer, b"n" * 4096, index * 8192) for index in range(write_count)]
    assert poll_command(writer, cookies[6], 60)
    wait_until_sent(writer)
    del writer
    offset = (write_count - 1) * 8192
    buffer = nbd.Buffer(1)
    cookie = destination.aio_pread(buffer, offset)

    def restart_source_and_poll_read():
        cluster.restart_processes("agent-1")
        return poll_command(destination, cookie, 3)

    # A restart could release only a read that has reached the primary, so it is repeated. The limit
    # stays meanwhile, so that the last write is still waiting if the read completes.
    is_complete = any(restart_source_and_poll_read() for _ in range(3))
    cluster.cli.run("volume", "set-limits", "data", "--iops", "0")
    assert is_complete or poll_command(destination, cookie, 60)
    source = connect_with_timeout(migration.source_uri)
    assert buffer.to_bytearray() == read_range(source, 1, offset)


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

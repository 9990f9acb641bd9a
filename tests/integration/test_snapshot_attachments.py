"""Read-only attachments of snapshots through deletions and failures."""

import time

import nbd
import pytest

from harness import MIB, connect_nbd, poll_command, read_range, wait_until, write_range
from test_attachment_identity import list_attachments


def attach_snapshot(cluster, *layout):
    volume = cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", "4MiB", *layout)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, b"data")
    handle.shutdown()
    cluster.cli.run("snapshot", "create", "db@one")
    cluster.cli.run("volume", "detach", "db")
    uri = cluster.cli.run("volume", "attach", "db@one", "--read-only")["nbd_uri"]
    assert read_range(connect_nbd(uri), 4) == b"data"
    return volume, uri


def is_readable(handle):
    try:
        return read_range(handle, 4) == b"data"
    except nbd.Error:
        return False


@pytest.mark.parametrize("layout", [[], ["--segment-size", "2MiB"]], ids=["one pair", "segments"])
def test_deletion_of_the_volume_ends_the_attachment(cluster, layout):
    _, uri = attach_snapshot(cluster, *layout)
    handle = connect_nbd(uri)
    cluster.cli.run("volume", "delete", "db")
    assert not is_readable(handle)
    wait_until(lambda: not list_attachments(cluster), "the agent drops the attachment")
    cluster.cli.run("volume", "undelete", "db")
    uri = cluster.cli.run("volume", "attach", "db@one", "--read-only")["nbd_uri"]
    assert is_readable(connect_nbd(uri))


@pytest.mark.parametrize("layout", [[], ["--segment-size", "1MiB"]], ids=["one pair", "segments"])
def test_limit_applies_to_the_reads_of_a_snapshot(cluster, layout):
    _, uri = attach_snapshot(cluster, *layout)
    cluster.cli.run("volume", "set-limits", "db", "--bandwidth", "4MiB/s")
    handle = connect_nbd(uri)

    def measure_reads(count):
        started_at = time.monotonic()
        for _ in range(count):
            read_range(handle, 4 * MIB)
        return time.monotonic() - started_at

    wait_until(lambda: measure_reads(1) > 0.7, "the limit reaches the agent")
    assert measure_reads(8) > 6.25


def test_snapshot_of_a_deleted_volume_can_be_detached(cluster):
    attach_snapshot(cluster)
    cluster.kill_processes("agent-1")
    cluster.cli.run("volume", "delete", "db")
    cluster.start_processes("agent-1")
    cluster.cli.run("volume", "detach", "a/db@one")
    assert not list_attachments(cluster)


def test_member_without_its_peer_and_the_controller_serves_no_snapshot(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    volume, uri = attach_snapshot(cluster)
    handle = connect_nbd(uri)
    controllers = [process.name for process in cluster.list_processes("controller")]
    cluster.kill_processes(volume["primary"], volume["mirror"])
    cluster.cli.try_run("snapshot", "delete", "db@one", "--retries", "0")
    cluster.stop_processes(*controllers)
    cluster.start_processes(volume["mirror"])
    cookie = handle.aio_pread(nbd.Buffer(MIB), 0)
    assert not poll_command(handle, cookie, 4)
    cluster.start_processes(*controllers)
    with pytest.raises(nbd.Error):
        poll_command(handle, cookie, 60)


def test_members_that_were_stopped_during_a_deletion_serve_no_snapshot(start_cluster):
    cluster = start_cluster(servers_per_zone=4)
    volume, uri = attach_snapshot(cluster)
    handle = connect_nbd(uri)
    members = volume["primary"], volume["mirror"]
    controllers = [process.name for process in cluster.list_processes("controller")]
    cluster.pause_processes("agent-1")
    cluster.stop_processes(*members)
    cluster.cli.run("snapshot", "delete", "db@one")
    cluster.stop_processes(*controllers)
    cluster.start_processes(*members)
    cluster.resume_processes("agent-1")
    cookie = handle.aio_pread(nbd.Buffer(MIB), 0)
    assert not poll_command(handle, cookie, 4)
    cluster.start_processes(*controllers)
    with pytest.raises(nbd.Error):
        poll_command(handle, cookie, 60)

"""Requests that nobody waits for any more."""

import socket
import struct
from urllib.parse import unquote

import nbd
import pytest

from harness import MIB, connect_nbd, poll_command, read_range, wait_until, write_range

OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096


@pytest.fixture
def pair_cluster(start_cluster):
    """Its third server is drained and only stores hints, so only a rejoin restores "data"."""
    cluster = start_cluster(servers_per_zone=3, agents=2)
    cluster.cli.run("server", "drain", "a-server-3", "--zone", "a")
    cluster.create_volume("data")
    return cluster


def connect_socket(uri):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(30)
    connection.connect(unquote(uri.partition("socket=")[2]))
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    with connection.makefile("rb") as replies:
        assert len(replies.read(28)) == 28
    return connection


def submit_write(uri, offset=0):
    """Returns the connection once the agent has taken the write, which a later flush shows."""
    connection = connect_socket(uri)
    connection.sendall(
        struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, offset, len(NEW_BLOCK)) + NEW_BLOCK
        + struct.pack(">IHHQQI", 0x25609513, 0, 3, 2, 0, 0))
    assert struct.unpack(">IIQ", connection.recv(16)) == (0x67446698, 0, 2)
    return connection


def kill_mirror(cluster):
    mirror = cluster.get_volume("data")["mirror"]
    cluster.kill_processes(mirror)
    return mirror


def check_read_waits_and_stays(cluster, uri, absent_server):
    handle = connect_nbd(uri)
    buffer = nbd.Buffer(4096)
    cookie = handle.aio_pread(buffer, 0)
    assert not poll_command(handle, cookie, 2)
    cluster.start_processes(absent_server)
    assert poll_command(handle, cookie, 60)
    write_range(handle, NEW_BLOCK, MIB)
    assert read_range(handle, 4096) == buffer.to_bytearray()


def test_read_waits_for_the_write_of_a_client_that_has_exited(pair_cluster):
    uri = pair_cluster.attach_volume("data")
    write_range(connect_nbd(uri), OLD_BLOCK * 2)
    mirror = kill_mirror(pair_cluster)
    submit_write(uri).close()
    assert read_range(connect_nbd(uri), 4096, 4096) == OLD_BLOCK
    check_read_waits_and_stays(pair_cluster, uri, mirror)


def fail_over(cluster):
    """Returns the killed primary, once the other member has taken over."""
    volume = cluster.get_volume("data")
    cluster.kill_processes(volume["primary"])
    wait_until(lambda: cluster.get_volume("data")["primary"] == volume["mirror"], "the failover")
    return volume["primary"]


@pytest.mark.parametrize("is_detached", [False, True])
def test_read_waits_for_a_write_that_only_the_absent_member_may_hold(pair_cluster, is_detached):
    uri = pair_cluster.attach_volume("data")
    write_range(connect_nbd(uri), OLD_BLOCK)
    primary, mirror = (pair_cluster.get_volume("data")[role] for role in ("primary", "mirror"))
    pair_cluster.pause_processes(mirror)
    with submit_write(uri) as connection:
        pair_cluster.kill_processes(primary, mirror)
        pair_cluster.start_processes(mirror)
        wait_until(lambda: pair_cluster.get_volume("data")["primary"] == mirror, "the failover")
        if is_detached:
            connection.close()
            pair_cluster.cli.run("volume", "detach", "data")
            uri = pair_cluster.create_cli_for_agent("agent-2").run(
                "volume", "attach", "data")["nbd_uri"]
        else:
            pair_cluster.kill_processes("agent-1")
            pair_cluster.start_processes("agent-1")
    check_read_waits_and_stays(pair_cluster, uri, primary)


@pytest.mark.parametrize("is_detached", [False, True])
def test_lone_member_serves_the_successor_of_a_settled_writer(pair_cluster, is_detached):
    uri = pair_cluster.attach_volume("data")
    write_range(connect_nbd(uri), OLD_BLOCK)
    fail_over(pair_cluster)
    if is_detached:
        pair_cluster.cli.run("volume", "detach", "data")
        uri = pair_cluster.attach_volume("data")
    else:
        assert read_range(connect_nbd(uri), 4096) == OLD_BLOCK
        pair_cluster.kill_processes("agent-1")
        pair_cluster.start_processes("agent-1")
    assert read_range(connect_nbd(uri), 4096) == OLD_BLOCK


def test_closed_connections_with_waiting_writes_keep_nobody_out(pair_cluster):
    uri = pair_cluster.attach_volume("data")
    write_range(connect_nbd(uri), OLD_BLOCK)
    kill_mirror(pair_cluster)
    for _ in range(200):
        submit_write(uri, MIB).close()
    assert read_range(connect_nbd(uri), 4096) == OLD_BLOCK


def test_log_names_the_servers_that_a_request_waits_for(pair_cluster):
    uri = pair_cluster.attach_volume("data")
    write_range(connect_nbd(uri), OLD_BLOCK)
    servers = pair_cluster.list_processes("server")[:2]
    pair_cluster.kill_processes(*(server.name for server in servers))
    with submit_write(uri):
        wait_until(lambda: all(
            f"{server.name} at {server.address} is unreachable"
            in pair_cluster.read_logs()["agent-1"] for server in servers), "the log names both")
    assert "Connection refused" in pair_cluster.read_logs()["agent-1"]

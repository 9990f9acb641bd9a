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
    """It has no third server, so only a rejoin restores the volume "data"."""
    cluster = start_cluster(servers_per_zone=2, agents=2)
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
    servers = pair_cluster.list_processes("server")
    pair_cluster.kill_processes(*(server.name for server in servers))
    with submit_write(uri):
        wait_until(lambda: all(
            f"{server.name} at {server.address} is unreachable"
            in pair_cluster.read_logs()["agent-1"] for server in servers), "the log names both")
    assert "Connection refused" in pair_cluster.read_logs()["agent-1"]

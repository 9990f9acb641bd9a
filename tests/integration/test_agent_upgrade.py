"""An agent that is restarted for an upgrade keeps its NBD connections."""

import os
import re
import socket
import stat
import struct
import tempfile
from pathlib import Path
from urllib.parse import unquote

import nbd
import pytest

from harness import (
    MIB, FioJob, connect_nbd, generate_data, poll_command, read_range, wait_until, write_range,
)


def start_write(handle, data, offset):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)


def get_socket_path(uri):
    return Path(unquote(uri.partition("socket=")[2]))


def connect_socket(uri):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(60)
    connection.connect(str(get_socket_path(uri)))
    return connection


def receive_bytes(connection, size):
    with connection.makefile("rb", buffering=0) as stream:
        data = bytearray()
        while len(data) < size and (piece := stream.read(size - len(data))):
            data += piece
        return bytes(data)


def encode_request(command, cookie, offset, length):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length)


def encode_reply(cookie):
    return struct.pack(">IIQ", 0x67446698, 0, cookie)


@pytest.mark.sanitize
def test_verifying_clients_see_no_error_through_repeated_upgrades(cluster):
    cluster.create_volume("sectors")
    cluster.cli.run("volume", "create", "blocks", "--zone", "a", "--size", "64MiB",
                    "--segment-size", "8MiB")
    options = {"time_based": 1, "runtime": 600}
    with (FioJob(cluster.attach_volume("blocks"), bsrange="4k-2m", **options) as blocks,
          FioJob(cluster.attach_volume("sectors"), bsrange="512-9k", size="1m", **options)
          as sectors):
        pids = set()
        for _ in range(20):
            cluster.restart_processes("agent-1")
            pids.add(cluster.get_process("agent-1").pid)
        assert len(pids) == 20
        assert blocks.stop()["write"]["total_ios"] > 0 and sectors.stop()["write"]["total_ios"] > 0


@pytest.mark.sanitize
def test_upgrade_may_interrupt_a_handshake_a_payload_and_a_reply(cluster):
    cluster.create_volume("data")
    data = generate_data(8 * MIB)
    with connect_socket(cluster.attach_volume("data")) as connection:
        def send_across_upgrade(message, index):
            connection.sendall(message[:index])
            cluster.restart_processes("agent-1")
            connection.sendall(message[index:])

        send_across_upgrade(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0), 9)
        assert len(receive_bytes(connection, 28)) == 28
        send_across_upgrade(encode_request(1, 5, 0, len(data)) + data, 3 * MIB + 1)
        assert receive_bytes(connection, 16) == encode_reply(5)
        send_across_upgrade(encode_request(0, 6, 0, len(data)), 11)
        assert receive_bytes(connection, 16 + MIB) == encode_reply(6) + data[:MIB]
        cluster.restart_processes("agent-1")
        assert receive_bytes(connection, 7 * MIB) == data[MIB:]


@pytest.mark.sanitize
def test_degraded_volume_serves_reads_and_keeps_its_waiting_writes(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    volume = cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    handle, exiting_client = connect_nbd(uri), connect_nbd(uri)
    write_range(handle, b"o" * 4 * 4096)
    cluster.pause_processes(volume["mirror"])
    cookies = [start_write(handle, b"1" * 4096, 0), start_write(handle, b"2" * 100, 4000)]
    start_write(exiting_client, b"x" * 4096, 2 * 4096)
    assert not poll_command(handle, cookies[0], 0.5)
    del exiting_client
    cluster.kill_processes(volume["primary"], volume["mirror"])
    cluster.start_processes(volume["mirror"])
    wait_until(lambda: cluster.get_volume("data")["primary"] == volume["mirror"], "the failover")
    for _ in range(2):
        cluster.restart_processes("agent-1")
        assert read_range(handle, 4096, 3 * 4096) == b"o" * 4096
    with pytest.raises(TimeoutError):  # Nobody waits for that block's write.
        read_range(connect_nbd(uri), 4096, 2 * 4096, timeout_seconds=0.5)
    assert not any(handle.aio_command_completed(cookie) for cookie in cookies)
    cluster.start_processes(volume["primary"])
    assert all(poll_command(handle, cookie, 60) for cookie in cookies)
    assert read_range(handle, 3 * 4096) == b"1" * 4000 + b"2" * 100 + b"o" * 4092 + b"x" * 4096


def test_failed_successor_loses_no_acknowledged_write(cluster):
    cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    handle = connect_nbd(uri)
    write_range(handle, b"new")
    path = cluster.get_process("agent-1").config_path
    config = path.read_text()
    path.write_text("unknown_key = 1\n" + config)
    assert "unknown_key" in cluster.cli.run_failing(
        "dev", "restart", "--dir", cluster.directory, "agent-1")
    path.write_text(config)
    cluster.restart_processes("agent-1")
    assert read_range(connect_nbd(uri), 3) == b"new"


def test_upgrades_leak_no_descriptor_and_a_stop_closes_the_connections(cluster):
    cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    handle = connect_nbd(uri)

    def count_descriptors_after_upgrade():
        cluster.restart_processes("agent-1")
        read_range(handle, 1)
        return len(os.listdir(f"/proc/{cluster.get_process('agent-1').pid}/fd"))

    counts = [count_descriptors_after_upgrade() for _ in range(8)]
    assert counts[-1] < counts[0] + 7
    cluster.stop_processes("agent-1")
    with pytest.raises(nbd.Error):
        read_range(handle, 1)


def get_attachment_path(cluster, volume):
    return cluster.get_process("agent-1").data_directory / f"{volume['id']}.json"


@pytest.mark.parametrize("segment_size", ["0", "4MiB"])
def test_upgrade_with_an_outdated_stored_size_keeps_a_write_waiting(start_cluster, segment_size):
    cluster = start_cluster(servers_per_zone=2)
    volume = cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "8MiB",
                             "--segment-size", segment_size)
    uri = cluster.attach_volume("data")
    path = get_attachment_path(cluster, volume)
    outdated_content = path.read_text()
    cluster.cli.run("volume", "resize", "data", "--size", "16MiB")
    handle = connect_nbd(uri)
    write_range(handle, b"o" * 4096, 12 * MIB)
    cluster.kill_processes("a-server-1")
    cookie = start_write(handle, b"n" * 4096, 12 * MIB)
    assert not poll_command(handle, cookie, 2)
    path.write_text(outdated_content)
    cluster.restart_processes("agent-1")
    assert not poll_command(handle, cookie, 1)
    assert read_range(handle, 4096, 15 * MIB) == bytes(4096)
    cluster.start_processes("a-server-1")
    assert poll_command(handle, cookie, 60)
    cluster.kill_processes("agent-1")
    cluster.start_processes("agent-1")
    assert read_range(connect_nbd(uri), 4096, 12 * MIB) == b"n" * 4096


def test_failed_save_of_a_config_is_repeated(cluster):
    volume = cluster.create_volume("data", "8MiB")
    uri = cluster.attach_volume("data")
    path = get_attachment_path(cluster, volume)
    hidden_directory = path.parent.rename(path.parent.with_name("hidden"))
    path.parent.touch()
    cluster.cli.run("volume", "resize", "data", "--size", "16MiB")
    assert connect_nbd(uri).get_size() == 16 * MIB
    wait_until(lambda: "cannot store the config" in cluster.read_logs()["agent-1"], "a failed save")
    path.parent.unlink()
    hidden_directory.rename(path.parent)
    wait_until(lambda: f'"size_bytes":"{16 * MIB}"' in path.read_text(), "the stored size")


def test_upgrade_keeps_the_connections_of_a_damaged_attachment_file_and_rewrites_it(cluster):
    volume = cluster.create_volume("data")
    handle = connect_nbd(cluster.attach_volume("data"))
    write_range(handle, b"content")
    path = get_attachment_path(cluster, volume)
    path.write_text("")
    cluster.restart_processes("agent-1")
    assert read_range(handle, 7) == b"content"
    wait_until(lambda: volume["id"] in path.read_text(), "the stored attachment")


def test_upgrade_keeps_the_connections_when_socket_directory_changes(cluster):
    cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    handle = connect_nbd(uri)
    write_range(handle, b"content")

    def upgrade_with_directory(directory):
        path = cluster.get_process("agent-1").config_path
        path.write_text(re.sub(r"socket_directory = .*", f'socket_directory = "{directory}"',
                               path.read_text()))
        cluster.restart_processes("agent-1")
        assert read_range(handle, 7) == read_range(connect_nbd(uri), 7) == b"content"

    directory = get_socket_path(uri).parent
    with tempfile.TemporaryDirectory() as parent:  # Short enough for a socket's path.
        link = Path(parent) / "sockets"
        link.symlink_to(directory)
        upgrade_with_directory(link)
        link.unlink()
        directory.rename(link)
        directory.mkdir(0o700)
        upgrade_with_directory(directory)


def test_upgrade_opens_the_sockets_to_the_group_of_their_directory(cluster):
    cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    path = get_socket_path(uri)
    path.parent.chmod(0o2710)
    cluster.restart_processes("agent-1")
    connect_nbd(uri)
    assert stat.S_IMODE(path.stat().st_mode) == 0o660

"""The agent's attachments through restarts, resizes and detaches."""

import socket
import stat
import subprocess
import threading
from pathlib import Path
from urllib.parse import unquote

import nbd
import pytest

from harness import (
    MIB, connect_nbd, generate_data, poll_command, read_range, wait_until, write_range,
)


def get_socket_path(uri):
    return Path(unquote(uri.partition("socket=")[2]))


def list_state_files(cluster):
    return sorted(cluster.get_process("agent-1").data_directory.rglob("vol-*.json"))


def attach_new_volume(cluster, name="data"):
    cluster.create_volume(name)
    return cluster.attach_volume(name)


@pytest.mark.sanitize
@pytest.mark.parametrize("stop", ["stop_processes", "kill_processes"])
def test_uri_survives_a_restart_without_the_control_plane(cluster, stop):
    uri = attach_new_volume(cluster)
    data = generate_data(MIB)
    write_range(connect_nbd(uri), data)
    for path in [get_socket_path(uri), *list_state_files(cluster)]:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0

    getattr(cluster, stop)("agent-1")
    cluster.stop_processes(*(
        process.name for process in cluster.list_processes()
        if process.role in ("api", "controller")))
    cluster.start_processes("agent-1")
    handle = connect_nbd(uri)
    write_range(handle, data, MIB)
    assert read_range(handle, 2 * MIB) == data + data


def test_dev_start_does_not_take_a_lingering_socket_for_the_new_agent(cluster):
    path = cluster.get_process("agent-1").control_socket
    cluster.stop_processes("agent-1")
    # The socket of a killed agent accepts connections until its io_uring has been released.
    with socket.socket(socket.AF_UNIX) as lingering_socket:
        lingering_socket.bind(str(path))
        lingering_socket.listen(4096)
        threading.Timer(0.5, lingering_socket.close).start()
        cluster.start_processes("agent-1")
        assert lingering_socket.fileno() == -1
    attach_new_volume(cluster)


def test_restarted_agent_finds_a_volume_whose_members_both_moved(start_cluster):
    cluster = start_cluster(servers_per_zone=6)
    uri = attach_new_volume(cluster)
    data = generate_data(MIB)
    write_range(connect_nbd(uri), data)
    cluster.kill_processes("agent-1")
    volume = cluster.get_volume("data")
    for server in (volume["primary"], volume["mirror"]):
        cluster.kill_processes(server)
        cluster.wait_for_health("data", excluded_server=server, timeout_seconds=120)
    cluster.start_processes("agent-1")
    assert read_range(connect_nbd(uri), MIB) == data


def test_qemu_reconnects_across_a_restart(cluster):
    socket_path = get_socket_path(attach_new_volume(cluster))
    options = f"driver=nbd,server.type=unix,server.path={socket_path},reconnect-delay=60"
    with subprocess.Popen(
        ["qemu-io", "--image-opts", options], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        text=True,
    ) as qemu:
        print("write -P 1 0 1M", file=qemu.stdin, flush=True)
        assert "wrote 1048576" in qemu.stdout.readline()
        cluster.kill_processes("agent-1")
        print("read -P 1 0 1M", file=qemu.stdin, flush=True)
        cluster.start_processes("agent-1")
        output, _ = qemu.communicate(timeout=60)
    assert "read 1048576/1048576" in output and "failed" not in output


@pytest.mark.parametrize("has_session", [False, True])
def test_new_connection_sees_a_grown_size(shared_cluster, volume_name, has_session):
    uri = attach_new_volume(shared_cluster, volume_name)
    earlier_handle = connect_nbd(uri) if has_session else None
    shared_cluster.cli.run("volume", "resize", volume_name, "--size", "128MiB")
    handle = connect_nbd(uri)
    assert handle.get_size() == 128 * MIB
    data = generate_data(2 * MIB)
    write_range(handle, data, 63 * MIB)
    assert read_range(earlier_handle or handle, MIB, 63 * MIB) == data[:MIB]


def test_detach_is_refused_until_the_client_has_gone(cluster):
    uri = attach_new_volume(cluster)
    handle = connect_nbd(uri)
    error = cluster.cli.run_failing("volume", "detach", "data")
    assert "in use" in error and "--force" in error
    write_range(handle, b"new")
    assert cluster.attach_volume("data") == uri
    del handle
    assert cluster.cli.run("volume", "detach", "data")["attached_host"] is None


@pytest.mark.sanitize
def test_detach_answers_requests_in_progress_and_removes_the_socket(cluster):
    uri = attach_new_volume(cluster)
    assert cluster.attach_volume("data") == uri
    handle = connect_nbd(uri)
    cluster.set_budget("0")
    mirror = cluster.get_volume("data")["mirror"]
    cluster.pause_processes(mirror)
    data = generate_data(4096)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)
    handle.aio_disconnect(0)
    assert not poll_command(handle, cookie, 0.2)
    with subprocess.Popen(
        [cluster.cli.executable, "volume", "detach", "data"], env=cluster.cli.environment,
    ) as detach:
        with pytest.raises(subprocess.TimeoutExpired):
            detach.wait(0.5)
        cluster.resume_processes(mirror)
        assert poll_command(handle, cookie, 30)
    assert not get_socket_path(uri).exists()
    assert detach.returncode == 0
    assert list_state_files(cluster) == []
    assert read_range(connect_nbd(cluster.attach_volume("data")), 4096) == data


@pytest.mark.sanitize
def test_forced_detach_fails_requests_and_drops_the_attachment(start_cluster):
    cluster = start_cluster(agents=2)
    uri = attach_new_volume(cluster)
    handle = connect_nbd(uri)
    cluster.create_cli_for_agent("agent-2").run("volume", "detach", "data", "--force")
    with pytest.raises(nbd.Error):
        write_range(handle, generate_data(4096))
    wait_until(lambda: not get_socket_path(uri).exists(), "the socket is removed")
    assert list_state_files(cluster) == []
    assert read_range(connect_nbd(cluster.attach_volume("data")), 4096) == bytes(4096)


def test_damaged_state_file_affects_only_its_own_volume(cluster):
    damaged_uri = attach_new_volume(cluster, "damaged")
    (state_file,) = list_state_files(cluster)
    intact_uri = attach_new_volume(cluster, "intact")
    cluster.stop_processes("agent-1")
    state_file.write_text("{")
    cluster.start_processes("agent-1")
    assert read_range(connect_nbd(intact_uri), 4096) == bytes(4096)
    assert state_file.name in cluster.read_logs()["agent-1"]
    assert cluster.attach_volume("damaged") == damaged_uri
    assert read_range(connect_nbd(damaged_uri), 4096) == bytes(4096)


def test_second_agent_on_the_same_directories_is_refused(cluster):
    uri = attach_new_volume(cluster)
    config_path = cluster.get_process("agent-1").config_path
    assert "another agent" in cluster.cli.run_failing("agent", "--config", config_path)
    assert read_range(connect_nbd(uri), 4096) == bytes(4096)


def test_unread_write_of_a_dead_client_does_not_land_on_a_newer_one(cluster):
    uri = attach_new_volume(cluster)
    dead_client = connect_nbd(uri)
    cluster.set_budget("0")
    mirror = cluster.get_volume("data")["mirror"]
    cluster.pause_processes(mirror)
    # The first write reaches the connection's memory limit, so the agent leaves the second unread.
    dead_client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(64 * MIB)), 0)
    dead_client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"old")), 0)
    while dead_client.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        dead_client.poll(100)
    with socket.fromfd(dead_client.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.shutdown(socket.SHUT_RDWR)

    handle = connect_nbd(uri)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"new")), 0)
    assert not poll_command(handle, cookie, 0.2)
    cluster.resume_processes(mirror)
    assert poll_command(handle, cookie, 60)
    # These follow the dead client's writes through the agent's queue.
    write_range(handle, b"x", 64 * MIB - 1)
    write_range(handle, b"x", 3)
    assert read_range(handle, 3) == b"new"


def test_set_group_id_directory_shares_only_the_nbd_sockets(cluster):
    control_socket = cluster.get_process("agent-1").control_socket
    control_socket.parent.chmod(0o2710)
    socket_path = get_socket_path(attach_new_volume(cluster))
    cluster.kill_processes("agent-1")
    cluster.start_processes("agent-1")
    assert stat.S_IMODE(socket_path.stat().st_mode) == 0o660
    assert stat.S_IMODE(control_socket.stat().st_mode) == 0o600

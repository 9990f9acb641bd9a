"""I/O does not depend on the host's log reader, DNS or memory reclaim."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

import pytest

from harness import KIB, connect_nbd, generate_data, read_range, wait_until, write_range

DATA = generate_data(4 * KIB)
PF_MEMALLOC_NOIO = 0x80000


@contextlib.contextmanager
def open_full_pipe():
    """Yields the write end."""
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, bytes(4 * KIB))
    os.set_blocking(writer, True)
    with open(reader, "rb"), open(writer, "wb"):
        yield writer


def test_daemons_serve_and_stop_while_their_logs_are_blocked(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    processes = [process for process in cluster.list_processes() if process.role != "etcd"]
    cluster.stop_processes(*(process.name for process in processes))
    with open_full_pipe() as pipe, contextlib.ExitStack() as stack:
        daemons = []
        for process in processes:
            daemons.append(stack.enter_context(subprocess.Popen(
                [cluster.cli.executable, process.role, "--config", process.config_path],
                stdout=pipe, stderr=pipe)))
            stack.callback(daemons[-1].kill)
        create = ("volume", "create", "db", "--zone", "a", "--size", "1M")
        wait_until(lambda: cluster.cli.try_run(*create).returncode == 0, "the zone is ready", 60)
        handle = connect_nbd(cluster.attach_volume("db"))
        write_range(handle, DATA)
        assert read_range(handle, len(DATA)) == DATA
        for daemon in daemons:
            daemon.terminate()
        assert [daemon.wait(60) for daemon in daemons] == [0] * len(daemons)


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace and port 53 need root")
def test_failover_and_rejoin_do_not_wait_for_a_silent_nameserver(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2)
    cluster.stop()
    servers = cluster.list_processes("server")
    host = servers[0].host
    for server in servers:
        text = server.config_path.read_text()
        server.config_path.write_text(
            text.replace(f'address = "{host}:', f'address = "{server.name}.test:'))
    hosts_path, resolver_path = tmp_path / "hosts", tmp_path / "resolv.conf"
    hosts_path.write_text("".join(f"{host} {server.name}.test\n" for server in servers))
    resolver_path.write_text(f"nameserver {host}\noptions timeout:30 attempts:5\n")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as nameserver:
        nameserver.bind((host, 53))
        subprocess.run(
            ["unshare", "--mount", "sh", "-c",
             'mount --bind "$0" /etc/hosts && mount --bind "$1" /etc/resolv.conf && '
             '"$2" dev up --dir "$3"',
             hosts_path, resolver_path, cluster.cli.executable, cluster.directory], check=True)
        cluster.create_volume("db")
        handle = connect_nbd(cluster.attach_volume("db"))
        write_range(handle, DATA)
        hosts_path.write_text("")

        primary = cluster.wait_for_health("db")["primary"]
        cluster.pause_processes(primary)
        assert read_range(handle, len(DATA)) == DATA
        cluster.resume_processes(primary)
        write_range(handle, DATA)


def test_agent_marks_its_io_threads_as_flushers_or_warns(shared_cluster):
    agent = shared_cluster.get_process("agent-1")
    flags = [int(path.read_text().rpartition(")")[2].split()[6])
             for path in Path(f"/proc/{agent.pid}/task").glob("*/stat")]
    flusher_count = sum(bool(value & PF_MEMALLOC_NOIO) for value in flags)
    # The main thread and at least one I/O thread.
    assert (flusher_count >= 2) != ("CAP_SYS_RESOURCE" in agent.log_path.read_text())

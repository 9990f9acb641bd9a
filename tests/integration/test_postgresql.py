"""PostgreSQL on ext4 on a volume, through nbdfuse and a loop device."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.metrics import wait_for_leader

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
COMMAND_TIMEOUT_SECONDS = 120
DEVICE_TIMEOUT_SECONDS = 400
BALANCE_QUERY = """
    SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(delta) FROM pgbench_history),
        (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches)"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts and loop devices need root")


def run_command(*arguments, **options):
    return subprocess.run(
        list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True,
        timeout=COMMAND_TIMEOUT_SECONDS, **options).stdout.strip()


@contextlib.contextmanager
def open_block_device(uri, directory):
    """Yields a loop device and its nbdfuse process, whose end fails all requests of the device."""
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        fuse = stack.enter_context(subprocess.Popen(["nbdfuse", directory / "disk", uri]))
        stack.callback(subprocess.run, ["umount", "--lazy", "--quiet", directory])
        stack.callback(fuse.kill)
        # A process that waits for a stalled volume cannot be killed at its own timeout.
        watchdog = threading.Timer(DEVICE_TIMEOUT_SECONDS, fuse.kill)
        watchdog.start()
        stack.callback(watchdog.cancel)
        wait_until((directory / "disk").exists, "nbdfuse has mounted the volume")
        device = run_command("losetup", "--find", "--show", "--direct-io=on", directory / "disk")
        stack.callback(subprocess.run, ["losetup", "--detach", device])
        try:
            yield device, fuse
        finally:
            fuse.kill()


@contextlib.contextmanager
def mount_device(device, fuse, directory):
    directory.mkdir()
    run_command("mount", "-t", "ext4", "-o", "errors=remount-ro", device, directory)
    try:
        yield
    except BaseException:
        fuse.kill()  # Unmounting would wait for a volume that is stalled.
        raise
    finally:
        run_command("umount", "--lazy", directory)


class Database:
    """Runs PostgreSQL's programs as the user postgres. The server listens on a Unix socket only."""

    def __init__(self, data_directory, work_directory):
        self.work_directory = work_directory
        self.options = {
            "user": "postgres", "group": "postgres", "cwd": work_directory,
            "env": {"PGDATA": str(data_directory), "PGHOST": str(work_directory),
                    "PATH": f"{PROGRAM_DIRECTORY}:{os.defpath}"}}

    def run(self, program, *arguments):
        return run_command(PROGRAM_DIRECTORY / program, *arguments, **self.options)

    def query(self, statement):
        return [int(value) for value in self.run("psql", "-XAtc", statement).split("|")]

    @contextlib.contextmanager
    def start(self, program, *arguments, **options):
        with subprocess.Popen([PROGRAM_DIRECTORY / program, *arguments], start_new_session=True,
                              **self.options, **options) as process:
            try:
                yield process
            finally:
                process.send_signal(signal.SIGQUIT)  # The server's immediate shutdown.

    @contextlib.contextmanager
    def serve(self):
        with self.start("postgres", "-k", self.work_directory, "-c", "listen_addresses=", "-c",
                        "shared_buffers=4MB", "-c", "max_wal_size=32MB") as server:
            wait_until(
                lambda: subprocess.run([PROGRAM_DIRECTORY / "pg_isready", "-q"],
                                       **self.options).returncode == 0,
                "PostgreSQL accepts connections", COMMAND_TIMEOUT_SECONDS)
            yield server

    def count_commits(self):
        return self.query("SELECT count(*) FROM pgbench_history")[0]

    def wait_for_commits(self):
        expected_count = self.count_commits() + 100
        wait_until(lambda: self.count_commits() >= expected_count, "pgbench commits", 60, 0.2)


@pytest.fixture
def work_directory():
    """Unlike tmp_path, the user postgres can enter it."""
    with tempfile.TemporaryDirectory(prefix="bulkhead-postgresql-") as name:
        shutil.chown(name, "postgres")
        yield Path(name)


def run_pgbench_through_faults(cluster, database, fuse):
    """Ends with the loss of the host's caches. Returns the number of acknowledged commits."""
    with database.start("pgbench", "--client=4", "--time=600", "--no-vacuum", text=True,
                        stdout=subprocess.PIPE) as pgbench:
        database.wait_for_commits()
        for role in ("primary", "mirror", "placement"):
            volume = cluster.wait_for_health("database")
            victims = [volume[role]] if role in volume else [
                wait_for_leader(cluster, role), volume["primary"]]
            cluster.kill_processes(*victims)
            cluster.wait_for_health("database", excluded_server=victims[-1])
            database.wait_for_commits()
            cluster.start_processes(*victims)
        assert pgbench.poll() is None, "pgbench met an error"
        fuse.kill()
        output, _ = pgbench.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    return int(re.search(r"actually processed: (\d+)", output)[1])


def test_no_commit_is_lost_through_server_and_placement_failures(start_cluster, work_directory):
    cluster = start_cluster(metrics=True)
    cluster.create_volume("database", 512 * MIB)
    uri = cluster.attach_volume("database")

    with open_block_device(uri, work_directory / "first-fuse") as (device, fuse):
        run_command("mkfs.ext4", "-q", "-b", "4096", "-E", "nodiscard", device)
        with mount_device(device, fuse, work_directory / "first"):
            shutil.chown(work_directory / "first", "postgres")
            database = Database(work_directory / "first" / "data", work_directory)
            database.run("initdb", "--data-checksums", "--auth=peer", "--wal-segsize=1", "-N")
            run_command("sync", "--file-system", work_directory / "first")
            with database.serve():
                database.run("pgbench", "--initialize", "--quiet")
                acknowledged_count = run_pgbench_through_faults(cluster, database, fuse)

    with open_block_device(uri, work_directory / "second-fuse") as (device, fuse):
        with mount_device(device, fuse, work_directory / "second"):
            database = Database(work_directory / "second" / "data", work_directory)
            with database.serve() as server:
                found_count = database.count_commits()
                print(f"{acknowledged_count} commits acknowledged, {found_count} found")
                assert found_count >= acknowledged_count >= 400
                assert len(set(database.query(BALANCE_QUERY))) == 1
                database.run("pg_amcheck", "--install-missing", "--heapallindexed", "postgres")
                server.send_signal(signal.SIGINT)
                assert server.wait(COMMAND_TIMEOUT_SECONDS) == 0
            database.run("pg_checksums", "--check")
        run_command("e2fsck", "-f", "-n", device)

"""PostgreSQL on ext4 on a volume, through nbdfuse and a loop device. It needs root."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import wait_until

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
COMMAND_TIMEOUT_SECONDS = 120
DEVICE_TIMEOUT_SECONDS = 400

Process = subprocess.Popen[Any]


def run_command(*arguments: object, **options: Any) -> str:
    output: str = subprocess.run(
        list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True,
        timeout=COMMAND_TIMEOUT_SECONDS, **options).stdout
    return output.strip()


@contextlib.contextmanager
def open_block_device(uri: str, directory: Path) -> Iterator[tuple[str, Process]]:
    """Yields a loop device and its nbdfuse process, whose end fails all requests of the device."""
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        fuse = stack.enter_context(subprocess.Popen(["nbdfuse", directory / "disk", uri]))
        stack.callback(subprocess.call, ["umount", "--lazy", "--quiet", directory])
        stack.callback(fuse.kill)
        # A process that waits for a stalled volume cannot be killed at its own timeout.
        watchdog = threading.Timer(DEVICE_TIMEOUT_SECONDS, fuse.kill)
        watchdog.start()
        stack.callback(watchdog.cancel)
        wait_until((directory / "disk").exists, "nbdfuse has mounted the volume")
        device = run_command("losetup", "--find", "--show", "--direct-io=on", directory / "disk")
        stack.callback(subprocess.call, ["losetup", "--detach", device])
        try:
            yield device, fuse
        finally:
            fuse.kill()


@contextlib.contextmanager
def mount_device(device: str, fuse: Process, directory: Path) -> Iterator[None]:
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

    def __init__(self, data_directory: Path, work_directory: Path) -> None:
        self.work_directory = work_directory
        self.options: dict[str, Any] = {
            "user": "postgres", "group": "postgres", "cwd": work_directory,
            "env": {"PGDATA": str(data_directory), "PGHOST": str(work_directory),
                    "PATH": f"{PROGRAM_DIRECTORY}:{os.defpath}"}}

    def run(self, program: str, *arguments: object) -> str:
        return run_command(PROGRAM_DIRECTORY / program, *arguments, **self.options)

    def query(self, statement: str) -> list[int]:
        return [int(value) for value in self.run("psql", "-XAtc", statement).split("|")]

    @contextlib.contextmanager
    def start(self, program: str, *arguments: str | Path, **options: Any) -> Iterator[Process]:
        with subprocess.Popen([PROGRAM_DIRECTORY / program, *arguments], start_new_session=True,
                              **self.options, **options) as process:
            try:
                yield process
            finally:
                # SIGQUIT is the server's immediate shutdown. A shell's background job ignores it.
                process.send_signal(signal.SIGQUIT if program == "postgres" else signal.SIGKILL)

    @contextlib.contextmanager
    def serve(self) -> Iterator[Process]:
        with self.start("postgres", "-k", self.work_directory, "-c", "listen_addresses=", "-c",
                        "shared_buffers=4MB", "-c", "max_wal_size=32MB") as server:
            wait_until(
                lambda: server.poll() is not None or subprocess.run(
                    [PROGRAM_DIRECTORY / "pg_isready", "-q"], **self.options).returncode == 0,
                "PostgreSQL accepts connections", COMMAND_TIMEOUT_SECONDS)
            assert server.poll() is None, "PostgreSQL does not start"
            yield server

    def count_commits(self) -> int:
        return self.query("SELECT count(*) FROM pgbench_history")[0]

    def wait_for_commits(self) -> None:
        expected_count = self.count_commits() + 100
        wait_until(lambda: self.count_commits() >= expected_count, "pgbench commits", 60, 0.2)


@contextlib.contextmanager
def create_database(uri: str, work_directory: Path) -> Iterator[tuple[Database, Process]]:
    """Yields a running database with pgbench's tables, and the nbdfuse process of its device."""
    with open_block_device(uri, work_directory / "first-fuse") as (device, fuse):
        run_command("mkfs.ext4", "-q", "-b", "4096", "-E", "nodiscard", device)
        with mount_device(device, fuse, work_directory / "first"):
            shutil.chown(work_directory / "first", "postgres")
            database = Database(work_directory / "first" / "data", work_directory)
            database.run("initdb", "--data-checksums", "--auth=peer", "--wal-segsize=1", "-N")
            run_command("sync", "--file-system", work_directory / "first")
            with database.serve():
                database.run("pgbench", "--initialize", "--quiet")
                yield database, fuse

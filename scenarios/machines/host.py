"""Starts and stops the daemons of one machine, in place of systemd."""

import os
import signal
import subprocess
import tomllib
from collections.abc import Collection
from pathlib import Path
from typing import Any

from harness import BINARY_DIRECTORY, wait_until


class Host:
    """`directory` is hosts/HOST of a generated region, with one subdirectory for each daemon."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve(strict=True)

    def list_daemons(self, roles: Collection[str]) -> list[Path]:
        """An empty `roles` selects all daemons."""
        return [path for path in sorted(self.directory.iterdir())
                if not roles or get_role(path) in roles]

    def read_server_configs(self) -> list[Any]:
        return [read_config(path) for path in self.list_daemons(["server"])]

    def start_daemons(self, roles: Collection[str], output_directory: Path) -> None:
        """Formats each missing disk first, and skips the daemons that are running."""
        program = BINARY_DIRECTORY / "bulkhead"
        for daemon in self.list_daemons(roles):
            if find_pid(daemon, output_directory) is not None:
                continue
            role = get_role(daemon)
            if role == "server" and not (disk := Path(read_config(daemon)["data_path"])).exists():
                disk.parent.mkdir(parents=True, exist_ok=True)
                subprocess.run([program, "disk", "format", "--config", daemon / "config.toml"],
                               check=True, stdout=subprocess.DEVNULL)
            command = (["etcd", "--config-file", "etcd.yaml"] if role == "etcd"
                       else [str(program), role, "--config", "config.toml"])
            with open(output_directory / f"{daemon.name}.log", "ab") as log:
                process = subprocess.Popen(command, cwd=daemon, stdin=subprocess.DEVNULL,
                                           stdout=log, stderr=log, start_new_session=True)
            (output_directory / f"{daemon.name}.pid").write_text(str(process.pid))

    def stop_daemons(self, roles: Collection[str], output_directory: Path, is_forced: bool) -> None:
        """Returns once they have exited."""
        daemons = self.list_daemons(roles)
        for daemon in daemons:
            if (pid := find_pid(daemon, output_directory)) is not None:
                os.kill(pid, signal.SIGKILL if is_forced else signal.SIGTERM)
        wait_until(lambda: all(find_pid(daemon, output_directory) is None for daemon in daemons),
                   "the daemons have exited")


def get_role(daemon: Path) -> str:
    return daemon.name.partition("-")[0]


def read_config(daemon: Path) -> Any:
    return tomllib.loads((daemon / "config.toml").read_text())


def find_pid(daemon: Path, output_directory: Path) -> int | None:
    """Compares the working directory, because another process may have the id after a crash."""
    try:
        pid = int((output_directory / f"{daemon.name}.pid").read_text())
        return pid if Path(os.readlink(f"/proc/{pid}/cwd")) == daemon else None
    except FileNotFoundError:
        return None

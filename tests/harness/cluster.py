import os
import re
import shutil
import signal
import threading
from collections.abc import Sequence
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any, ClassVar

from harness.cli import Cli
from harness.waiting import wait_until

CRASH_PATTERN = re.compile(
    r"^.*(?:check failed|terminate called|ERROR: \w+Sanitizer|runtime error:).*$",
    re.MULTILINE | re.IGNORECASE)


def is_paused(pid: int) -> bool:
    """The kernel's io_uring workers are left out, since they may wait for the disk."""
    try:
        stats = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):  # A thread has just exited.
        return False
    return all(") T " in stat or "(iou-" in stat for stat in stats)


def wait_until_paused(pids: Sequence[int]) -> None:
    """After SIGSTOP, a process's threads run on until one of them is scheduled to handle it."""
    wait_until(lambda: all(map(is_paused, pids)), f"{pids} are paused", interval_seconds=0.001)


@dataclass(frozen=True)
class Process:
    """One entry of `dev status --json`."""

    name: str
    role: str
    zone: str | None
    pid: int | None
    data_directory: Path
    config_path: Path
    log_path: Path
    host: str
    address: str | None
    port: int | None
    metrics_address: str | None
    namespace: str | None
    rack: str | None
    domain: str | None
    recovery_port: int | None
    control_socket: Path | None

    @classmethod
    def parse(cls, entry: dict[str, Any]) -> "Process":
        values: dict[str, Any] = {field.name: entry.get(field.name) for field in fields(cls)}
        for key in ("data_directory", "config_path", "log_path", "control_socket"):
            values[key] = values[key] and Path(values[key])
        return cls(**values)


class Cluster:
    """A local cluster. As a context manager it is started, then stopped and deleted.

    `options` are those of `dev up`: servers_per_zone=3, netns=True, set=["server.KEY=VALUE"].
    """

    running_clusters: ClassVar[set["Cluster"]] = set()

    def __init__(self, directory: Path, injected_bugs: Sequence[str] = (),
                 program: Path | None = None, **options: Any) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"
        self.cli = Cli(self.config_path, injected_bugs, program)
        self.options = options
        self.signal_lock = threading.RLock()

    def __enter__(self) -> "Cluster":
        self.start()
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.destroy()

    def start(self, **changed_options: Any) -> None:
        """Creates or reopens the cluster. A higher servers_per_zone adds servers."""
        self.options |= changed_options
        arguments = []
        for name, value in self.options.items():
            option = "--" + name.replace("_", "-")
            for item in value if isinstance(value, list) else [value]:
                if item is not False:
                    arguments.append(option if item is True else f"{option}={item}")
        self.run_dev("up", *arguments)
        self.running_clusters.add(self)

    def stop(self) -> None:
        self.running_clusters.discard(self)
        self.run_dev("down")

    def destroy(self) -> None:
        if (self.directory / "cluster.json").exists():
            self.stop()
            shutil.rmtree(self.directory)

    def run_dev(self, verb: str, *arguments: str) -> Any:
        return self.cli.run("dev", verb, "--dir", self.directory, *arguments)

    def get_router_namespace(self) -> str | None:
        """With netns=True, all traffic passes the `forward` hook of this namespace."""
        namespace: str | None = self.run_dev("status")["router_namespace"]
        return namespace

    def list_processes(self, role: str | None = None, zone: str | None = None) -> list[Process]:
        return [
            Process.parse(entry) for entry in self.run_dev("status")["processes"]
            if role in (None, entry["role"]) and zone in (None, entry["zone"])
        ]

    def get_process(self, name: str) -> Process:
        return {process.name: process for process in self.list_processes()}[name]

    def send_signal(self, signal_number: int, *names: str) -> list[int]:
        """Returns the pids."""
        signaled_pids = []
        pids = {process.name: process.pid for process in self.list_processes()}
        for name in names:
            if (pid := pids[name]) is None:
                raise ProcessLookupError(f"{name} is not running")
            with self.signal_lock:
                os.kill(pid, signal_number)
            signaled_pids.append(pid)
        return signaled_pids

    def kill_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGKILL, *names)
        self.stop_processes(*names)  # Waits for the exit.

    def pause_processes(self, *names: str) -> None:
        with self.signal_lock:
            wait_until_paused(self.send_signal(signal.SIGSTOP, *names))

    def resume_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGCONT, *names)

    def stop_processes(self, *names: str) -> None:
        self.run_dev("stop", *names)

    def start_processes(self, *names: str) -> None:
        self.run_dev("start", *names)

    def restart_processes(self, *names: str) -> None:
        self.run_dev("restart", *names)

    def create_cli_for_agent(self, name: str) -> Cli:
        """Returns a CLI that attaches volumes to the agent `name`."""
        config_path = self.directory / f"client-{name}.toml"
        config_path.write_text(self.config_path.read_text().replace(
            str(self.get_process("agent-1").control_socket),
            str(self.get_process(name).control_socket)))
        return Cli(config_path, self.cli.injected_bugs)

    def create_volume(self, name: str, size: int | str = "64MiB", zone: str = "a") -> Any:
        return self.cli.run("volume", "create", name, "--zone", zone, "--size", size)

    def get_volume(self, name: str) -> Any:
        return self.cli.run("volume", "show", name)

    def attach_volume(self, name: str) -> str:
        """Returns the NBD URI."""
        return str(self.cli.run("volume", "attach", name)["nbd_uri"])

    def wait_for_health(
        self, name: str, health: str = "healthy", excluded_server: str = "",
        timeout_seconds: float = 60,
    ) -> Any:
        """Returns the volume once it has `health` and no replica on `excluded_server`."""
        def find_match() -> Any:
            volume = self.get_volume(name)
            is_moved = excluded_server not in (volume["primary"], volume["mirror"])
            return volume if is_moved and volume["health"] == health else None

        return wait_until(find_match, f"volume {name} is {health}", timeout_seconds)

    def get_copy_options(self, volume: str, server: str) -> list[str]:
        """Returns the options with which `volume discard-copy` selects the server's kept copy."""
        advice = self.cli.run_failing("volume", "discard-copy", volume, "--from", server)
        options = re.search(r"(--set-aside )?--epoch \d+ --last-sequence \d+", advice)
        assert options, advice
        return options[0].split()

    def force_removal(self, server: str, zone: str = "a") -> None:
        """Waits until the controller takes the server for down."""
        removal = ("server", "remove", server, "--zone", zone, "--force")
        wait_until(lambda: self.cli.try_run(*removal).returncode == 0, f"{server} is removed", 60)

    def get_recovery_status(self, zone: str = "a") -> Any:
        return self.cli.run("recovery", "status", "--zone", zone)

    def wait_for_empty_queue(self, zone: str = "a") -> None:
        wait_until(
            lambda: not self.get_recovery_status(zone)["queued_count"], "no copy is queued")

    def wait_for_current_standby(self, name: str) -> str:
        """Returns the name of the standby's server."""
        def find_server() -> Any:
            volume = self.get_volume(name)
            is_current = (volume["standby_status"] or {}).get("state") == "current"
            return is_current and volume["standby_server"]

        return str(wait_until(find_server, f"the standby of {name} is current", 60))

    def disable_standbys(self, zone: str = "a") -> None:
        """For a test that counts copied bytes, or whose volumes must have only two replicas."""
        self.cli.run("recovery", "configure", "--zone", zone, "--standby", "off")

    def set_budget(self, budget: str, zone: str = "a") -> Any:
        return self.cli.run("recovery", "set-budget", "--zone", zone, budget)

    def read_logs(self) -> dict[str, str]:
        paths = sorted((self.directory / "logs").glob("*.log"))
        return {path.stem: path.read_text(errors="replace") for path in paths}

    def find_crashes(self) -> list[str]:
        """Returns the log lines of failed invariants, exceptions and sanitizer reports."""
        return [
            f"{name}: {line}" for name, log in self.read_logs().items() if "etcd" not in name
            for line in CRASH_PATTERN.findall(log)
        ]

"""Drives a local cluster through the command line, the HTTPS API and signals."""

import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from harness.namespace import enter_namespace

COMMAND_TIMEOUT_SECONDS = 180
API = "api-1"
AGENTS = ("agent-1", "agent-2")
BACKUP_STORE = "main"
DOMAIN_COUNT = 3


class CommandError(Exception):
    pass


class Reply(NamedTuple):
    status: int  # 0 if there was no response.
    document: Any
    retry_after: str | None


def wait_until(condition: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_seconds} s while waiting for {description}")
        time.sleep(0.05)


def get_thread_states(pid: int) -> set[str]:
    states = set()
    try:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            states.add(Path(f"/proc/{pid}/task/{thread_id}/stat").read_text().split(") ")[-1][0])
    except (FileNotFoundError, ProcessLookupError):
        return {"R"} if Path(f"/proc/{pid}").exists() else set()
    return states


def halt_process(pid: int, signal_number: signal.Signals) -> None:
    """Sends SIGKILL or SIGSTOP, and returns when no thread of the process runs."""
    os.kill(pid, signal_number)
    halted_states = {"T"} if signal_number == signal.SIGSTOP else {"Z", "X"}
    wait_until(lambda: get_thread_states(pid) <= halted_states, 60,
               f"{signal_number.name} to halt process {pid}")


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        # The processes that no longer run `program`. The client commands are upgraded with the API.
        self.upgraded_programs: dict[str, Path] = {}
        self.directory = directory
        self.router_namespace: str | None = None
        self.key_file: Path | None = None  # A cluster of the previous release has none.
        self.store_directory = directory / "store"
        # The previous release has no domains, so its cluster gets them in the upgrade.
        self.needs_domain_labels = False

    def run_program(self, *arguments: str, namespace: str | None = None,
                    program: Path | None = None) -> Any:
        prefix = ["ip", "netns", "exec", namespace] if namespace else []
        result = subprocess.run(
            [*prefix, program or self.program, *arguments, "--json"], capture_output=True,
            text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False)
        if result.returncode != 0:
            raise CommandError(f"bulkhead {' '.join(arguments)}: {result.stderr.strip()}")
        return json.loads(result.stdout)

    def run_dev(self, command: str, *arguments: str) -> Any:
        return self.run_program("dev", command, "--dir", str(self.directory), *arguments)

    def start_process(self, name: str) -> None:
        """A process runs the program that starts it."""
        self.run_program("dev", "start", "--dir", str(self.directory), name,
                         program=self.upgraded_programs.get(name))

    def run_client(self, *arguments: str, agent: str = AGENTS[0]) -> Any:
        """Runs a client command, whose own retries must outlast any injected fault."""
        return self.run_program(*arguments, "--config", str(self.directory / f"{agent}.toml"),
                                "--retries", "60", "--timeout", "90s",
                                program=self.upgraded_programs.get(API))

    def create(self, zone_count: int, server_count: int, shard_count: int,
               has_namespaces: bool, has_domains: bool) -> None:
        """With domains the disks are small, so that an episode can fill them."""
        options = ["--server-capacity", "96MiB" if has_domains else "2GiB", "--set",
                   f"api.backup_stores.{BACKUP_STORE}.url={self.store_directory.as_uri()}"]
        if has_domains and not self.needs_domain_labels:
            options += ["--domains", str(DOMAIN_COUNT)]
        self.run_dev("up", "--zones", str(zone_count), "--agents", str(len(AGENTS)),
                     "--servers-per-zone", ",".join([str(server_count)] + ["2"] * (zone_count - 1)),
                     "--shards", str(shard_count), "--server-bandwidth", "1Gbit", *options,
                     *["--netns"] * has_namespaces)
        self.key_file = next(self.directory.glob("wrapping.key"), None)
        self.router_namespace = self.run_dev("status")["router_namespace"]
        config = tomllib.loads((self.directory / "client.toml").read_text())
        for agent in AGENTS:
            config["agent_socket"] = self.get_processes()[agent]["control_socket"]
            (self.directory / f"{agent}.toml").write_text(
                "".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))

    def get_processes(self) -> dict[str, Any]:
        processes = {process["name"]: process for process in self.run_dev("status")["processes"]}
        for name, process in processes.items():
            if self.needs_domain_labels and process["zone"]:
                index = (int(name.rpartition("-")[2]) - 1) % DOMAIN_COUNT
                process["domain"] = f"{process['zone']}-domain-{index + 1}"
        return processes


class ApiConnection:
    """A persistent connection, without the CLI's start-up time and retries."""

    def __init__(self, cluster: Cluster, token: str | None = None) -> None:
        config = tomllib.loads((cluster.directory / "client.toml").read_text())
        self.namespace = cluster.router_namespace
        self.headers = {"Authorization": f"Bearer {token or config['token']}"}
        self.connection = http.client.HTTPSConnection(
            config["api"][0], timeout=15, context=ssl.create_default_context(cafile=config["ca"]))

    def send_request(self, method: str, path: str, body: object = None,
                     idempotency_key: str | None = None) -> Reply:
        headers = self.headers | ({"Idempotency-Key": idempotency_key} if idempotency_key else {})
        try:
            with enter_namespace(self.namespace) if self.namespace else contextlib.nullcontext():
                self.connection.request(
                    method, path, None if body is None else json.dumps(body), headers)
            response = self.connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return Reply(0, None, None)
        return Reply(response.status, json.loads(content), response.getheader("Retry-After"))

    def call(self, method: str, path: str, body: object = None) -> Any:
        """Returns the reply's JSON document, or None if the call failed."""
        reply = self.send_request(method, path, body)
        return reply.document if 200 <= reply.status < 300 else None

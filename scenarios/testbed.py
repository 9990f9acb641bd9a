"""A cluster in network namespaces, with its volumes and the means to break it."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from typing import Any

from harness import BINARY_DIRECTORY, Cluster, Process, wait_until
from harness.api import ApiLoad
from harness.cluster import wait_until_paused
from harness.namespace import enter_namespace
from scenarios.network import Firewall, widen_client_ports
from scenarios.operator_api import ApiUnavailableError, Listing, OperatorApi
from scenarios.parameters import ZONES, Parameters
from scenarios.resources import Usage, read_usage, set_session_niceness

CONTROL_PLANE_ROLES = ("etcd", "controller", "placement")
# kInventoryTimeout in src/placement/timing.h, and a margin.
SWEEP_SECONDS = 6
# Under load, a few streams lag at any moment.
MIN_CURRENT_SHARE = 0.95
STANDBY_TIMEOUT_SECONDS = 2400


def get_cluster_options(parameters: Parameters) -> dict[str, Any]:
    first_count, *other_counts = parameters.server_counts
    counts = [first_count + parameters.added_server_count, *other_counts]
    return {
        "netns": True,
        "domains": parameters.domain_count or False,
        "servers_per_zone": ",".join(map(str, counts)),
        "server_capacity": f"{parameters.server_capacity}B",
        "server_bandwidth": f"{parameters.server_bandwidth}B/s",
        "recovery_budget": f"{100 * parameters.budget_fraction:g}%",
        "set": [f"server.log_size_limit={parameters.log_size_limit}B"],
    }


def wait_for_api(
    get_value: Callable[[], Any], description: str, timeout_seconds: float = 60
) -> Any:
    """Like wait_until, and an unavailable API counts as a false result."""
    def try_get_value() -> Any:
        try:
            return get_value()
        except ApiUnavailableError:
            return None

    return wait_until(try_get_value, description, timeout_seconds, interval_seconds=0.25)


def get_names(processes: Iterable[Process]) -> list[str]:
    return [process.name for process in processes]


class Testbed:
    """Caches the process ids, so that a fault hits hundreds of processes within a millisecond."""

    def __init__(self, cluster: Cluster, parameters: Parameters) -> None:
        self.cluster = cluster
        self.parameters = parameters
        self.api = OperatorApi(cluster.config_path)
        self.router_namespace = str(cluster.get_router_namespace())
        widen_client_ports(self.router_namespace)
        self.firewall = Firewall(self.router_namespace)
        self._refresh_processes()
        self._killed_names: set[str] = set()
        # The Member message of each server with a volume, by name.
        self.members: dict[str, Any] = {}
        servers = self.select_processes("server")
        self.firewall.install_rules(servers, self.select_processes("placement"))
        self.servers = servers[:parameters.server_counts[0]]
        if not parameters.has_standbys:
            for zone in ZONES:
                self.update_recovery_settings(zone, is_standby_enabled=False)
        if parameters.copy_fraction is not None:
            self.set_budget(parameters.budget_fraction, parameters.copy_fraction)
        self.added_servers = servers[parameters.server_counts[0]:]
        if self.added_servers:
            # Placement would take them for a correlated failure, and start no standby.
            for name in get_names(self.added_servers):
                cluster.cli.run(
                    "server", "maintenance", name, "--zone", "a", "--restart-only", "--no-wait")
            cluster.stop_processes(*get_names(self.added_servers))
            self._killed_names.update(get_names(self.added_servers))

    def select_processes(self, *roles: str, zone: str | None = "a") -> list[Process]:
        """`zone` None selects all zones and the regional roles."""
        return [process for process in self._processes.values()
                if process.role in roles and zone in (None, process.zone)]

    def create_volumes(self) -> list[Any]:
        """Returns the attachments, each with the `prefill_bytes` that the load generator reads."""
        parameters = self.parameters
        attachments = []
        for index, size in enumerate(parameters.large_volume_sizes):
            attachments += self.create_batch("a", f"large{index}-", 1, size, size)
        with ThreadPoolExecutor() as executor:
            for batch in executor.map(
                self.create_batch, ZONES, repeat("v"), parameters.volume_counts,
                repeat(parameters.volume_size), parameters.fill_sizes,
            ):
                attachments += batch
        self.members = {member["server_name"]: member for volume in attachments
                        for member in (volume["config"]["primary"], volume["config"]["mirror"])}
        return attachments

    def create_batch(
        self, zone: str, prefix: str, count: int, size: int, fill_size: int
    ) -> list[Any]:
        path = self.cluster.directory / f"attachments-{zone}.jsonl"
        with ApiLoad(self.cluster.config_path, "bulk", "--zone", zone, "--count", count, "--size",
                     size, "--prefix", prefix, "--attachments", path) as creation:
            creation.wait_for_result()
        sparse_size = self.parameters.sparse_fill_size if zone == "a" else 0
        return [json.loads(line) | {"prefill_bytes": fill_size, "sparse_prefill_bytes": sparse_size}
                for line in path.read_text().splitlines()]

    def list_volumes(self, zone: str = "a") -> Listing:
        listing: Listing = wait_for_api(
            lambda: self.api.list_volumes(zone), f"zone {zone} lists its volumes")
        return listing

    def set_budget(self, budget_fraction: float, copy_fraction: float | None = None) -> None:
        limit = () if copy_fraction is None else ("--copy-limit", f"{100 * copy_fraction:g}%")
        self.cluster.cli.run(
            "recovery", "set-budget", "--zone", "a", f"{100 * budget_fraction:g}%", *limit)

    def update_recovery_settings(self, zone: str = "a", **settings: object) -> None:
        wait_for_api(lambda: self.api.call("PATCH", f"/v1/zones/{zone}/recovery", settings),
                     f"placement accepts {settings}")

    def wait_for_standbys(self, volume_count: int) -> int:
        """Returns the number of standbys, once nearly all are current and no further one starts.

        A real zone has had days to build them, so no budget limits them meanwhile.
        """
        samples: list[tuple[float, int]] = []

        def is_settled() -> bool:
            status, now = self.api.get_recovery_status(), time.monotonic()
            count = status["standby_count"]
            if not samples or count > samples[-1][1]:
                samples.append((now, count))
            is_final = count >= volume_count or now - samples[-1][0] > 2 * SWEEP_SECONDS
            return is_final and bool(status["current_standby_count"] >= MIN_CURRENT_SHARE * count)

        self.set_budget(1)
        wait_for_api(is_settled, "the standbys are current", STANDBY_TIMEOUT_SECONDS)
        self.set_budget(self.parameters.budget_fraction, self.parameters.copy_fraction)
        return samples[-1][1]

    def find_standby_servers(self, volume_ids: Iterable[str]) -> dict[str, str]:
        """By volume id, for those of the volumes whose standby is current."""
        def explain_volume(volume_id: str) -> Any:
            return wait_for_api(
                lambda: self.api.call("GET", f"/v1/volumes/{volume_id}/explanation"),
                f"the API explains {volume_id}")

        return {explanation["volume"]["id"]: explanation["standby_server"]
                for explanation in map(explain_volume, volume_ids)
                if (explanation["standby_status"] or {}).get("state") == "current"}

    def find_leader(self, role: str) -> Process:
        """Returns the process of zone a that the servers are connected to."""
        return max(self.select_processes(role),
                   key=lambda process: self.read_usage(process).descriptor_count)

    def move_leader(self, process: Process) -> None:
        """Makes `process` the leader among those of its role in zone a."""
        if process.role == "etcd":
            member_id = self._run_etcdctl([process], "endpoint", "status")[0]["Status"]["header"][
                "member_id"]
            self._run_etcdctl(self.select_processes("etcd"), "move-leader", f"{member_id:x}")
            return
        others = [other for other in self.select_processes(process.role)
                  if other.name != process.name]
        self.cluster.stop_processes(*get_names(others))
        wait_for_api(lambda: self.api.list_servers() and self.api.get_recovery_status(),
                     f"{process.name} leads")
        self.start_processes(others)

    def _run_etcdctl(self, members: Sequence[Process], *arguments: str) -> Any:
        directory = members[0].config_path.parent
        with enter_namespace(self.router_namespace):
            output = subprocess.run(
                ["etcdctl", "--endpoints", ",".join(f"https://{item.address}" for item in members),
                 "--cacert", directory / "ca.pem", "--cert", directory / "certificate.pem",
                 "--key", directory / "key.pem", "--write-out", "json", *arguments],
                check=True, stdout=subprocess.PIPE, text=True).stdout
        return json.loads(output)

    def read_usage(self, process: Process) -> Usage:
        return read_usage(self._processes[process.name].pid)

    def pause_processes(self, processes: Iterable[Process]) -> None:
        """Returns once they have stopped."""
        wait_until_paused(self._send_signal(processes, signal.SIGSTOP))

    def resume_processes(self, processes: Iterable[Process]) -> None:
        self._send_signal(processes, signal.SIGCONT)

    def kill_processes(self, processes: Sequence[Process]) -> None:
        """Returns once they have exited."""
        self._send_signal(processes, signal.SIGKILL)
        self._killed_names.update(get_names(processes))
        self.cluster.stop_processes(*get_names(processes))

    def erase_disk(self, server: Process) -> None:
        shutil.rmtree(server.data_directory)

    def start_processes(self, processes: Sequence[Process]) -> None:
        self.cluster.start_processes(*get_names(processes))
        self._killed_names.difference_update(get_names(processes))
        self._refresh_processes()

    def add_servers(self) -> None:
        for name in get_names(self.added_servers):
            self.cluster.cli.run("server", "resume", name, "--zone", "a")
        self.start_processes(self.added_servers)

    def end_faults(self) -> None:
        for clear_set in (self.firewall.set_partitioned, self.firewall.set_isolated):
            clear_set([])
        self.start_processes(list(self._processes.values()))
        self.resume_processes(self._processes.values())

    def find_unexpected_exits(self) -> list[str]:
        return [process.name for process in self.cluster.list_processes()
                if process.pid is None and process.name not in self._killed_names]

    def read_replica_digests(self) -> list[Any]:
        """Returns one entry for each replica on the disks. The cluster must be stopped."""
        servers = self.select_processes("server", zone=None)
        by_path = {str(server.data_directory / "disk"): server for server in servers}
        output = subprocess.run([BINARY_DIRECTORY / "bulkhead-replica-digest", *by_path],
                                check=True, stdout=subprocess.PIPE, text=True).stdout
        entries = map(json.loads, output.splitlines())
        return [entry | {"server": by_path[entry["path"]]} for entry in entries]

    def _refresh_processes(self) -> None:
        self._processes = {process.name: process for process in self.cluster.list_processes()}
        for process in self._processes.values():
            if process.role != "server" and self.parameters.control_niceness != 0:
                set_session_niceness(process.pid, self.parameters.control_niceness)
            elif process.zone != "a" and self.parameters.healthy_zone_niceness != 0:
                set_session_niceness(process.pid, self.parameters.healthy_zone_niceness)

    def _send_signal(self, processes: Iterable[Process], signal_number: int) -> list[int]:
        """Returns the pids."""
        pids = []
        for name in get_names(processes):
            if (pid := self._processes[name].pid) is None or name in self._killed_names:
                raise ProcessLookupError(f"{name} is not running")
            os.kill(pid, signal_number)
            pids.append(pid)
        return pids

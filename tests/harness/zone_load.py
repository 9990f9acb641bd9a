"""An even, verified load on zone a through the agent, so that every volume's stall is seen."""

import sys
from collections.abc import Sequence
from typing import Any

from harness.cluster import Cluster
from harness.tenant_load import TenantLoad
from harness.waiting import wait_until

IOPS_PER_VOLUME = 100


def attach_volumes(cluster: Cluster, count: int, size: int | str = "8MiB") -> list[Any]:
    """Creates volume-0 and so on, and returns the attach replies."""
    for index in range(count):
        cluster.create_volume(f"volume-{index}", size)
    return [cluster.cli.run("volume", "attach", f"a/volume-{index}") for index in range(count)]


def start_load(cluster: Cluster, volumes: Sequence[Any], prefill: str = "4MiB") -> TenantLoad:
    entries = [{"id": entry["id"], "nbd_uri": entry["nbd_uri"], "weight": 1} for entry in volumes]
    return TenantLoad(cluster, entries, iops=IOPS_PER_VOLUME * len(volumes), prefill=prefill)


def verify_load(load: TenantLoad) -> float:
    """Stops the load. Logs and returns its longest write stall in seconds."""
    report = load.stop()
    assert report["is_passed"], report["violations"]
    assert report["summary"]["writes"]["count"] > 0
    seconds = float(report["summary"]["max_write_stall_seconds"])
    print(f"longest write stall: {seconds * 1000:.0f} ms", file=sys.stderr)
    return seconds


def list_servers(cluster: Cluster) -> dict[str, Any]:
    servers = cluster.cli.run("server", "list", "--zone", "a")["servers"]
    return {server["name"]: server for server in servers}


def wait_until_healthy(cluster: Cluster) -> None:
    def is_healthy() -> bool:
        summary = cluster.cli.run("server", "list", "--zone", "a")["summary"]
        return bool(summary["degraded_count"] + summary["unavailable_count"] == 0)

    wait_until(is_healthy, "all volumes are healthy", 60)

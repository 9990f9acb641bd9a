"""Applies peak load without any fault. Exits with 1 after a failover, a copy or a wrong answer."""

import argparse
import json
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from bench.measurement import get_cpu_seconds
from harness import GIB, MIB, Cluster, TenantLoad
from harness.api import ApiLoad

# The density and the peak load of a production zone.
VOLUMES_PER_SERVER = 40
PEAK_IOPS_PER_VOLUME = 2.9
VOLUME_SIZE = 64 * MIB
SAMPLE_INTERVAL_SECONDS = 2
# Below this share of the offered load, the run has not tested the peak.
MIN_SERVED_SHARE = 0.98


def create_volumes(cluster: Cluster, count: int) -> list[Any]:
    path = cluster.directory / "attachments.jsonl"
    with ApiLoad(cluster.config_path, "bulk", "--zone", "a", "--count", count,
                 "--size", VOLUME_SIZE, "--attachments", path) as creation:
        creation.wait_for_result()
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_epochs(cluster: Cluster) -> dict[str, int]:
    """Every failover and every cutover raises its volume's epoch."""
    volumes = cluster.cli.run("volume", "list")["volumes"]
    return {volume["id"]: volume["epoch"] for volume in volumes}


def watch_servers(cluster: Cluster, seconds: float) -> set[str]:
    """Returns the names of the servers that the controller listed as down in any sample."""
    down_names: set[str] = set()
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        servers = cluster.cli.run("server", "list", "--zone", "a")["servers"]
        down_names.update(server["name"] for server in servers if not server["is_up"])
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return down_names


def run_load(cluster: Cluster, volume_count: int, seconds: float) -> dict[str, Any]:
    # Its planned handovers raise epochs too.
    cluster.cli.run("recovery", "configure", "--zone", "a", "--rebalancing", "off")
    volumes = create_volumes(cluster, volume_count)
    iops = round(PEAK_IOPS_PER_VOLUME * volume_count)
    pids = [process.pid for process in cluster.list_processes() if process.pid]
    initial_epochs = read_epochs(cluster)
    with TenantLoad(cluster, volumes, iops=iops, prefill="512KiB", threads=2,
                    interval="10s") as load:
        initial_cpu_seconds = get_cpu_seconds(pids)
        down_names = watch_servers(cluster, seconds)
        cores = (get_cpu_seconds(pids) - initial_cpu_seconds) / seconds
        report = load.stop()
    final_epochs = read_epochs(cluster)
    failure_counts = {
        "changed_epoch_count": sum(
            final_epochs[volume["id"]] != initial_epochs[volume["id"]] for volume in volumes),
        "down_server_count": len(down_names),
        "copied_bytes": cluster.get_recovery_status()["copied_bytes_total"]}
    is_passed = (report["is_passed"] and not any(failure_counts.values())
                 and report["summary"]["iops"] >= MIN_SERVED_SHARE * iops)
    return {"is_passed": is_passed, **failure_counts, "volume_count": volume_count,
            "offered_iops": iops, "daemon_cores": cores, "load": report["summary"]}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m bench.steady_load", description=__doc__)
    parser.add_argument("--servers", type=int, default=50,
                        help=f"with {VOLUMES_PER_SERVER} volumes each (default: %(default)s)")
    parser.add_argument("--seconds", type=float, default=3600, help="default: %(default)s")
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()),
                        help="holds the cluster; /dev/shm for tmpfs (default: %(default)s)")
    options = parser.parse_args()
    # Unwinds the stack, which removes the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (tempfile.TemporaryDirectory(prefix="steady-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, servers_per_zone=options.servers,
                  server_capacity=f"{6 * GIB}B") as cluster):
        result = run_load(cluster, VOLUMES_PER_SERVER * options.servers, options.seconds)
        if not result["is_passed"]:
            for name, log in cluster.read_logs().items():
                if not name.startswith("api"):  # Its audit log has two lines for each volume.
                    print(f"--- {name}", log, sep="\n", file=sys.stderr)
    print(json.dumps(result, indent=1))
    return 0 if result["is_passed"] else 1


if __name__ == "__main__":
    sys.exit(main())

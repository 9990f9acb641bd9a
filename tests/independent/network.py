"""Cuts links and counts recovery bytes, in the router namespace of a `dev up --netns` cluster."""

import contextlib
import itertools
import json
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

from independent.cluster import Cluster
from independent.testbed import ZONE

CHAIN = "chain forward { type filter hook forward priority 0;"
MAX_SHARD_COUNT = 64
ETHERNET_HEADER_SIZE = 14
VERDICTS = {
    "drop": "drop",
    "drop_large": "meta length > 1400 drop",
    "reset": "meta l4proto tcp reject with tcp reset",
    "lose": "numgen random mod 100 < 30 drop",
}
TABLE_INDEXES = itertools.count()


def run_nft(cluster: Cluster, *arguments: str) -> str:
    assert cluster.router_namespace
    return subprocess.run(["ip", "netns", "exec", cluster.router_namespace, "nft", *arguments],
                          check=True, capture_output=True, text=True).stdout


@contextlib.contextmanager
def install_rules(cluster: Cluster, rules: list[str], objects: str = "") -> Iterator[str]:
    """Yields the name of a new table, whose rules all take effect at one instant."""
    table = f"checker_{next(TABLE_INDEXES)}"
    run_nft(cluster, "\n".join([f"table ip {table} {{", objects, CHAIN, *rules, "}", "}"]))
    try:
        yield table
    finally:
        run_nft(cluster, f"delete table ip {table}")


def make_cut_rules(cluster: Cluster, senders: list[str], receivers: list[str], verdict: str,
                   is_two_way: bool) -> list[str]:
    processes = cluster.get_processes()
    sources, targets = (", ".join(processes[name]["host"] for name in names)
                        for names in (senders, receivers))
    directions = [(sources, targets), (targets, sources)][:1 + is_two_way]
    return [f"ip saddr {{ {source} }} ip daddr {{ {target} }} {VERDICTS[verdict]}"
            for source, target in directions]


def make_recovery_matches(config_path: Path) -> list[str]:
    """Reads the server's ports from its configuration, because `change_address` exchanges them."""
    host, port = tomllib.loads(config_path.read_text())["recovery_address"].split(":")
    ports = f"{port}-{int(port) + MAX_SHARD_COUNT - 1}"
    return [f"ip daddr {host} tcp dport {ports}", f"ip saddr {host} tcp sport {ports}"]


class RecoveryMeter(contextlib.ExitStack):
    """Counts the Ethernet frames on the recovery ports of the first zone."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self.cluster = cluster
        rules = [f"{match} counter name recovery" for process in cluster.get_processes().values()
                 if process["role"] == "server" and process["zone"] == ZONE
                 for match in make_recovery_matches(Path(process["config_path"]))]
        self.table = self.enter_context(install_rules(cluster, rules, "counter recovery { }"))

    def read_byte_count(self) -> int:
        output = run_nft(self.cluster, "--json", f"list counter ip {self.table} recovery")
        counter = json.loads(output)["nftables"][-1]["counter"]
        return int(counter["bytes"] + ETHERNET_HEADER_SIZE * counter["packets"])

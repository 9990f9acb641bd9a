"""Cuts, degrades and meters links, in the cluster's router namespace only."""

import json
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import nftables

from harness import Process
from harness.namespace import enter_namespace

# The forward hook sees IP packets.
ETHERNET_HEADER_SIZE = 14
LOSS_PERCENT = 30

RULESET = """
table ip scenario {{
  set servers {{ type ipv4_addr; elements = {{ {servers} }} }}
  set placements {{ type ipv4_addr; elements = {{ {placements} }} }}
  set partitioned {{ type ipv4_addr; }}
  set isolated {{ type ipv4_addr; }}
  set unreachable {{ type ipv4_addr; }}
  set lossy {{ type ipv4_addr; }}
  set size_limited {{ type ipv4_addr; }}
  counter recovery {{ }}
  counter relay {{ }}
  counter placement {{ }}
  chain between_servers {{
    ip saddr @partitioned drop
    ip daddr @partitioned drop
    ip saddr @size_limited meta length > 1000 drop
    ip saddr @lossy numgen random mod 100 < {loss_percent} drop
    ip daddr @lossy numgen random mod 100 < {loss_percent} drop
  }}
  chain forward {{
    type filter hook forward priority 0;
    ip daddr @servers tcp dport {recovery_port} counter name recovery
    ip saddr @servers tcp sport {recovery_port} counter name recovery
    ip saddr != @servers ip daddr @servers tcp dport {recovery_port} counter name relay
    ip daddr != @servers ip saddr @servers tcp sport {recovery_port} counter name relay
    ip saddr @servers ip daddr @servers jump between_servers
    ip saddr @servers ip daddr @unreachable drop
    ip saddr @isolated drop
    ip daddr @isolated drop
    ip saddr @servers ip daddr @placements counter name placement
  }}
}}
"""


def widen_client_ports(router_namespace: str) -> None:
    """Every caller of the API has the router's address, where real ones have hosts of their own.

    Linux searches for a free port linearly, so with 10,000 in use or in TIME_WAIT, each connect()
    would take milliseconds.
    """
    with enter_namespace(router_namespace):
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("10000 65535")
        Path("/proc/sys/net/ipv4/tcp_max_tw_buckets").write_text("0")


class Firewall:
    """One connection to the router's nftables, for one thread.

    A `partitioned` server reaches no other server of zone a, but clients and the control plane.
    A `lossy` one loses LOSS_PERCENT of those packets. An `isolated` process reaches nothing.
    Recovery bytes are counted as they are sent, whether or not they are then dropped. They
    include both hops of a relay.
    """

    def __init__(self, router_namespace: str) -> None:
        self._namespace = router_namespace
        with enter_namespace(router_namespace):
            self._nftables = nftables.Nftables()
        self._nftables.set_json_output(True)

    def install_rules(self, servers: Sequence[Process], placements: Sequence[Process]) -> None:
        self._run_commands(RULESET.format(
            servers=join_hosts(servers), placements=join_hosts(placements),
            recovery_port=servers[0].recovery_port, loss_percent=LOSS_PERCENT))

    def set_partitioned(self, servers: Iterable[Process]) -> None:
        self._replace_set("partitioned", servers)

    def set_isolated(self, processes: Iterable[Process]) -> None:
        self._replace_set("isolated", processes)

    def set_unreachable(self, processes: Iterable[Process]) -> None:
        """Drops only the packets that zone a's servers send to them."""
        self._replace_set("unreachable", processes)

    def set_size_limited(self, servers: Iterable[Process]) -> None:
        """Drops their packets to other servers that are large enough to carry a write."""
        self._replace_set("size_limited", servers)

    def set_lossy(self, servers: Iterable[Process]) -> None:
        self._replace_set("lossy", servers)

    @contextmanager
    def throttle_links(self, processes: Sequence[Process], rate: str, queue: str) -> Iterator[None]:
        """Limits what `processes` receive to `rate`, with a queue that is `queue` long in time."""
        def run_tc(command: str) -> None:
            subprocess.run(
                ["tc", "-netns", self._namespace, "-batch", "-"], check=True, text=True,
                input="".join(command.format(process.name) + "\n" for process in processes))

        run_tc(f"qdisc add dev {{}} root tbf rate {rate} burst 16kb latency {queue}")
        try:
            yield
        finally:
            run_tc("qdisc delete dev {} root")

    def read_counters(self) -> tuple[int, int, int]:
        """Returns zone a's recovery bytes, its packets to placement, and its relayed bytes."""
        entries = json.loads(self._run_commands("list counters table ip scenario"))["nftables"]
        counters = {entry["counter"]["name"]: entry["counter"]
                    for entry in entries if "counter" in entry}
        recovery_bytes, relay_bytes = (
            counters[name]["bytes"] + ETHERNET_HEADER_SIZE * counters[name]["packets"]
            for name in ("recovery", "relay"))
        return recovery_bytes, counters["placement"]["packets"], relay_bytes

    def _replace_set(self, name: str, processes: Iterable[Process]) -> None:
        """One transaction, so all links change at the same instant."""
        commands = f"flush set ip scenario {name}\n"
        if hosts := join_hosts(processes):
            commands += f"add element ip scenario {name} {{ {hosts} }}\n"
        self._run_commands(commands)

    def _run_commands(self, commands: str) -> str:
        # libnftables may reopen its socket after an error or an interrupted listing.
        with enter_namespace(self._namespace):
            exit_code, output, error = self._nftables.cmd(commands)
        if exit_code != 0:
            raise RuntimeError(f"nftables refused {commands[:200]!r}: {error}")
        return str(output)


def join_hosts(processes: Iterable[Process]) -> str:
    return ", ".join(process.host for process in processes)

"""Puts volumes on chosen servers of zone a."""

import contextlib
from collections.abc import Collection, Iterator

from harness.cluster import Cluster


@contextlib.contextmanager
def limit_placement(cluster: Cluster, server_names: Collection[str]) -> Iterator[None]:
    """Keeps all other servers in maintenance."""
    others = [server.name for server in cluster.list_processes("server", "a")
              if server.name not in server_names]
    for name in others:
        cluster.cli.run("server", "maintenance", name, "--zone", "a", "--restart-only", "--no-wait")
    yield
    for name in others:
        cluster.cli.run("server", "resume", name, "--zone", "a")


def disable_optional_copies(cluster: Cluster) -> None:
    cluster.cli.run("recovery", "configure", "--zone", "a", "--rebalancing", "off",
                    "--standby", "off")

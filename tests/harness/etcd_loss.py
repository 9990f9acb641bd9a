"""The steps of "Two or three members are lost" in docs/operating/etcd-recovery.md."""

import json
import shutil
from pathlib import Path

from .cluster import Cluster
from .waiting import wait_until


def list_names(cluster: Cluster, *roles: str) -> list[str]:
    return [process.name for process in cluster.list_processes() if process.role in roles]


def list_backup_arguments(cluster: Cluster, verb: str, path: Path | str) -> list[object]:
    config_path = cluster.list_processes("controller")[0].config_path
    return ["etcd", verb, path, "--controller-config", config_path]


def lose_etcd(cluster: Cluster) -> None:
    """Leaves an empty etcd running, and the controllers and placement services stopped."""
    cluster.kill_processes(*list_names(cluster, "controller", "placement", "etcd"))
    for member in cluster.list_processes("etcd"):
        shutil.rmtree(member.data_directory)
    cluster.start_processes(*list_names(cluster, "etcd"))


def restore_etcd(cluster: Cluster, backup_path: Path | None, *server_names: str) -> None:
    """Follows `lose_etcd`. Starts `server_names` together with the control plane."""
    cluster.cli.run(*list_backup_arguments(cluster, "restore", backup_path or "--without-backup"))
    cluster.start_processes(*server_names, *list_names(cluster, "controller", "placement"))


def accept_rebuild(cluster: Cluster, *lost_server_names: str) -> None:
    """Waits until all other servers have reported."""
    def have_servers_reported() -> bool:
        result = cluster.cli.try_run("server", "list", "--zone", "a", "--json")
        return result.returncode == 0 and expected_names == {
            server["name"] for server in json.loads(result.stdout)["servers"] if server["is_up"]}

    expected_names = set(list_names(cluster, "server")) - set(lost_server_names)
    wait_until(have_servers_reported, "the servers have reported", 60)
    for name in lost_server_names:
        cluster.force_removal(name)
    wait_until(lambda: cluster.cli.try_run("rebuild", "accept", "--zone", "a").returncode == 0,
               "the rebuild is accepted", 60)

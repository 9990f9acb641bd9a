"""`etcd restore` with large records and after an unfinished one, and restores with other tools."""

import json
import shutil
import subprocess
from pathlib import Path

from harness import Cluster, wait_until
from test_etcd_recovery import (
    accept_rebuild, list_backup_arguments, list_names, lose_etcd, run_etcdctl,
)

KEY_PREFIX = "revocations/"


def test_restore_loads_records_that_exceed_one_request(cluster: Cluster, tmp_path: Path) -> None:
    member, backup_path = cluster.list_processes("etcd")[0], tmp_path / "zone.backup"
    cluster.kill_processes(*list_names(cluster, "controller"))
    values = {f"{KEY_PREFIX}{index}": b"%d" % index * size
              for index, size in enumerate([300_000] * 6 + [1_200_000])}
    for key, value in values.items():
        run_etcdctl(member, "put", key, value=value)
    cluster.cli.run(*list_backup_arguments(cluster, "backup", backup_path))
    cluster.start_processes(*list_names(cluster, "controller"))
    lose_etcd(cluster)
    cluster.cli.run(*list_backup_arguments(cluster, "restore", backup_path))
    for key, value in values.items():
        assert run_etcdctl(member, "get", key, "--print-value-only") == value + b"\n"


def test_restore_replaces_an_unfinished_one_of_another_backup(cluster: Cluster) -> None:
    member = cluster.list_processes("etcd")[0]
    lose_etcd(cluster)
    run_etcdctl(member, "put", "controller/format", "restoring 0123456789abcdef")
    run_etcdctl(member, "put", KEY_PREFIX + "1", "from the first backup")
    cluster.cli.run(*list_backup_arguments(cluster, "restore", "--without-backup"))
    assert run_etcdctl(member, "get", "--prefix", KEY_PREFIX) == b""


def wait_for_rebuild_notice(cluster: Cluster) -> None:
    wait_until(lambda: "Default encryption is OFF" in cluster.cli.try_run("status").stdout,
               "the status reports the rebuild", 60)


def test_controller_detects_a_restore_with_etcdctl(cluster: Cluster, tmp_path: Path) -> None:
    members, snapshot_path = cluster.list_processes("etcd"), tmp_path / "etcd.db"
    # A snapshot of a zone in use has far more revisions than a new Raft log has entries.
    for index in range(100):
        run_etcdctl(members[0], "put", "unused", str(index))
    run_etcdctl(members[0], "snapshot", "save", str(snapshot_path))
    cluster.create_volume("later")
    cluster.kill_processes(*list_names(cluster, "controller", "placement", "etcd"))
    for member in members:
        shutil.rmtree(member.data_directory)
        config = json.loads(member.config_path.read_text())
        keys = ("name", "data-dir", "initial-cluster", "initial-cluster-token",
                "initial-advertise-peer-urls")
        subprocess.run(["etcdctl", "snapshot", "restore", snapshot_path,
                        *(f"--{key}={config[key]}" for key in keys)],
                       check=True, capture_output=True, cwd=member.config_path.parent)
    cluster.start_processes(*list_names(cluster, "etcd"))
    cluster.start_processes(*list_names(cluster, "controller", "placement"))
    wait_for_rebuild_notice(cluster)
    accept_rebuild(cluster)
    cluster.cli.run("volume", "show", "later")


def test_mark_restored_ends_a_running_term_and_names_the_settings(cluster: Cluster) -> None:
    config_path = cluster.list_processes("controller")[0].config_path
    result = cluster.cli.try_run("etcd", "mark-restored", "--controller-config", config_path)
    assert result.returncode == 0
    assert "Default encryption is OFF" in result.stderr and "witness timeout" in result.stderr
    wait_for_rebuild_notice(cluster)

"""`etcd restore` with large records, and after a restore that did not finish."""

from pathlib import Path

from harness import Cluster
from test_etcd_recovery import list_backup_arguments, list_names, lose_etcd, run_etcdctl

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

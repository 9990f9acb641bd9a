"""Schedules of snapshots and backups, through the command line and the API."""

from pathlib import Path
from typing import Any

import pytest

from harness import MIB, Cluster, connect_nbd, generate_data, wait_until, write_range
from harness.api import Api
from harness.counters import check_counters, open_writer, read_counter, write_counters
from harness.etcd_loss import accept_rebuild, list_backup_arguments, lose_etcd, restore_etcd
from harness.metrics import wait_for_leader

SCHEDULES = "/v1/zones/a/schedules"
CREATE = ("schedule", "create", "often", "--zone", "a", "--label", "app=db", "--every", "2s")


def create_labeled_volume(cluster: Cluster, name: str, *options: str) -> None:
    cluster.cli.run("volume", "create", name, "--zone", "a", "--size", "32MiB", "--label", "app=db",
                    *options)


def list_snapshot_names(cluster: Cluster, name: str) -> list[str]:
    snapshots = cluster.cli.run("snapshot", "list", name)["snapshots"]
    return [snapshot["name"] for snapshot in snapshots if snapshot["health"] != "pending"]


def wait_for_snapshots(cluster: Cluster, name: str, count: int) -> None:
    """Also counts those that retention deletes meanwhile."""
    seen_names: set[str] = set()

    def have_snapshots_arrived() -> bool:
        seen_names.update(list_snapshot_names(cluster, name))
        return len(seen_names) >= count
    wait_until(have_snapshots_arrived, f"{count} snapshots", 120)


@pytest.mark.sanitize
def test_group_schedule_keeps_restorable_backups_through_failures(
        start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(metrics=True,
                            set=f"api.backup_stores.main.url={tmp_path.as_uri()}/store")
    cli = cluster.cli
    create_labeled_volume(cluster, "wal", "--encrypt")
    create_labeled_volume(cluster, "data", "--segment-size", "8MiB")
    cli.run("snapshot", "create", "wal@manual")
    manual_id = cli.run("backup", "create", "wal@manual", "--to", "store://main")["id"]
    seen_names: set[str] = set()

    def list_scheduled_backups() -> list[Any]:
        backups = cli.run("backup", "list", "--from", "store://main")["backups"]
        assert manual_id in [backup["id"] for backup in backups]
        return [backup for backup in backups if backup["id"] != manual_id]

    def wait_for_backups(count: int) -> None:
        expected_count = len(seen_names) + count

        def have_backups_arrived() -> bool:
            seen_names.update(backup["snapshot"] for backup in list_scheduled_backups())
            return len(seen_names) >= expected_count
        wait_until(have_backups_arrived, f"{count} further backups", 120)

    with write_counters([open_writer(cluster.attach_volume(name)) for name in ("wal", "data")]):
        cli.run(*CREATE, "--keep", 2, "--group", "--backup-to", "store://main")
        wait_for_backups(2)
        cluster.kill_processes(wait_for_leader(cluster, "controller"),
                               cluster.list_processes("api")[0].name,
                               cluster.get_volume("wal")["primary"])
        cluster.start_processes(cluster.list_processes("api")[0].name)
        wait_for_backups(3)
        cli.run("schedule", "update", "often", "--zone", "a", "--every", "300d")

        def has_settled() -> bool:
            names = [entry["name"] for entry in cli.run("snapshot", "list", "data")["snapshots"]]
            backups = list_scheduled_backups()
            return (len(names) == 2 and len(backups) == 4 and names[-1] == backups[-1]["snapshot"]
                    and list_snapshot_names(cluster, "wal") == ["manual", *names])
        wait_until(has_settled, "the retention", 120)

    newest = list_scheduled_backups()[-1]
    assert newest["base_id"] is not None
    cli.run("schedule", "delete", "often", "--zone", "a")
    cli.run("backup", "restore", newest["id"], "--from", "store://main", "--zone", "a", "--group",
            "--suffix=-new")
    check_counters([read_counter(cluster, name) for name in ("wal-new", "data-new")])


def test_running_backup_deletes_nothing_once_the_retention_is_raised(
        start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(set=f"api.backup_stores.main.url={tmp_path.as_uri()}/store")
    cli = cluster.cli

    def list_backup_ids(key: str = "backups") -> set[str]:
        return {backup["id"] for backup in cli.run("backup", "list", "--from", "store://main")[key]}

    def update_schedule(*options: object) -> None:
        cli.run("schedule", "update", "often", "--zone", "a", *options)

    create_labeled_volume(cluster, "db")
    cli.run(*CREATE[:-1], "300d", "--keep", 1, "--backup-to", "store://main")
    first_ids = wait_until(list_backup_ids, "the first backup", 60)
    write_range(connect_nbd(cluster.attach_volume("db")), generate_data(32 * MIB))
    cli.run("volume", "set-limits", "db", "--iops", 1)
    update_schedule("--every", "1s")
    wait_until(lambda: list_backup_ids("unusable_backups"), "a running backup", 60)
    update_schedule("--every", "300d", "--keep", 10)
    cli.run("volume", "set-limits", "db", "--iops", 1000)
    wait_until(lambda: list_backup_ids() - first_ids and not cli.run("backup", "status")["jobs"],
               "the end of the job", 120)
    assert list_backup_ids() > first_ids


def test_schedule_keeps_the_group_to_which_one_of_its_volumes_has_reverted(
        cluster: Cluster) -> None:
    for name in ("wal", "data"):
        create_labeled_volume(cluster, name)
    cluster.cli.run(*CREATE[:-1], "300d", "--keep", 1, "--group")
    (reverted_name,) = wait_until(lambda: list_snapshot_names(cluster, "wal"), "a snapshot", 60)
    cluster.cli.run("volume", "revert", f"wal@{reverted_name}")
    cluster.cli.run("schedule", "update", "often", "--zone", "a", "--every", "1s")
    wait_for_snapshots(cluster, "data", 4)
    assert all(reverted_name in list_snapshot_names(cluster, name) for name in ("wal", "data"))


def test_deleted_schedule_that_a_restore_of_etcd_brings_back_deletes_nothing_earlier(
        cluster: Cluster, tmp_path: Path) -> None:
    create_labeled_volume(cluster, "db")
    cluster.cli.run(*CREATE, "--keep", 1)
    wait_until(lambda: list_snapshot_names(cluster, "db"), "the first snapshot", 60)
    cluster.cli.run(*list_backup_arguments(cluster, "backup", tmp_path / "etcd"))
    cluster.cli.run("schedule", "delete", "often", "--zone", "a")
    earlier_name = wait_until(lambda: list_snapshot_names(cluster, "db"), "a snapshot", 60)[-1]
    lose_etcd(cluster)
    restore_etcd(cluster, tmp_path / "etcd")
    accept_rebuild(cluster)
    wait_for_snapshots(cluster, "db", 6)
    assert earlier_name in list_snapshot_names(cluster, "db")


def test_schedule_belongs_to_its_tenant_and_outlives_the_token(cluster: Cluster) -> None:
    operator = Api.load(cluster.cli.config_path)
    alice, bob = operator.create_tenant("alice"), operator.create_tenant("bob")
    labels = {"app": "db"}
    volume = {"name": "v", "size_bytes": 4096, "labels": labels}
    volume_ids = {tenant: api.call("POST", "/v1/zones/a/volumes", volume)["id"]
                  for tenant, api in (("alice", alice), ("bob", bob))}
    body = {"name": "often", "labels": labels, "interval_seconds": 1, "keep_count": 100}
    for fields in ({"labels": {}}, {"labels": labels | {"a": "b"}}, {"keep_count": 0},
                   {"keep_count": 101}, {"interval_seconds": 0}, {"interval_seconds": 2**63},
                   {"name": "x" * 47}, {"name": "a/b"}, {"keep": 1}):
        assert alice.send("POST", SCHEDULES, body | fields).status == 400, fields
    assert alice.send("POST", SCHEDULES, body | {"backup_store": "absent"}).status == 404
    alice.call("POST", SCHEDULES, body)
    assert bob.call("GET", SCHEDULES)["schedules"] == []
    assert bob.send("DELETE", f"{SCHEDULES}/often").status == 404
    assert bob.send("GET", f"{SCHEDULES}/often?tenant=alice").status == 403

    def count_snapshots(tenant: str) -> int:
        return len(operator.call("GET", f"/v1/volumes/{volume_ids[tenant]}/snapshots")["snapshots"])
    cluster.cli.run("token", "revoke", alice.call("GET", "/v1/tokens/self")["id"])
    count = count_snapshots("alice")
    wait_until(lambda: count_snapshots("alice") >= count + 2, "further snapshots", 60)
    assert count_snapshots("bob") == 0
    (schedule,) = operator.call("GET", SCHEDULES)["schedules"]
    assert (schedule["tenant"], schedule["volume_count"]) == ("alice", 1)
    assert "alice" in cluster.cli.run_text("schedule", "list", "--zone", "a")

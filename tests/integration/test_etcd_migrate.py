"""A zone of 0.2.0 or 0.3.0 serves only after `etcd migrate`."""

import subprocess
import threading

import pytest

from harness import wait_until
from harness.etcd_loss import accept_rebuild, list_names, lose_etcd, restore_etcd
from harness.format_fixture import list_etcdctl_arguments
from test_state_fixtures import OpenedFixture, read_digests


def list_migrate_arguments(cluster):
    return ["etcd", "migrate", "--controller-config",
            cluster.list_processes("controller")[0].config_path]


@pytest.mark.parametrize("version, level", [("0.2.0", 1), ("0.3.0", 2)])
def test_daemons_name_both_routes_and_serve_after_the_migration(
        start_cluster, tmp_path, version, level):
    fixture = OpenedFixture(start_cluster, tmp_path, f"{version}/sealed-epoch")
    cluster = fixture.cluster
    names = list_names(cluster, "controller", "placement")
    cluster.start_processes(*names, *list_names(cluster, "server", "api", "agent"))

    def have_all_refused():
        logs = cluster.read_logs()
        return all(f"the zone has feature level {level}" in logs[name] and "through 0.4.0"
                   in logs[name] and "etcd migrate" in logs[name] for name in names)

    wait_until(have_all_refused, "every controller and placement service refuses the zone")
    cluster.cli.run_failing("volume", "show", "a/db", "--retries", 0, "--timeout", "2s")

    result = cluster.cli.run(*list_migrate_arguments(cluster))
    assert result == {"zone": "a", "previous_feature_level": level, "feature_level": 5}
    digests = fixture.attach_images()
    assert read_digests(digests) == digests
    assert "needs no migration" in cluster.cli.run_text(*list_migrate_arguments(cluster))


@pytest.mark.parametrize("role", ["controller", "placement"])
def test_migration_is_refused_while_a_leader_renews_its_key(start_cluster, tmp_path, role):
    cluster = OpenedFixture(start_cluster, tmp_path, "0.3.0/sealed-epoch").cluster
    etcdctl = list_etcdctl_arguments(cluster.list_processes("etcd")[0])
    is_stopped = threading.Event()

    def renew_key():
        while not is_stopped.wait(0.2):
            subprocess.run([*etcdctl, "put", f"election/{role}/leader", "old/1@2"],
                           capture_output=True)

    def read_level():
        return subprocess.run([*etcdctl, "get", "--print-value-only", "controller/format"],
                              capture_output=True, text=True).stdout.strip()

    wait_until(read_level, "etcd has a leader")
    renewal = threading.Thread(target=renew_key)
    renewal.start()
    try:
        assert "is running" in cluster.cli.run_failing(*list_migrate_arguments(cluster))
    finally:
        is_stopped.set()
        renewal.join()
    assert read_level() == "2"


def test_disks_that_state_no_zone_join_a_zone_without_records_only_once_labeled(
        start_cluster, tmp_path):
    """Nothing tells these disks of 0.2.0 from those of another region."""
    fixture = OpenedFixture(start_cluster, tmp_path, "0.2.0/backups")
    cluster = fixture.cluster
    servers = cluster.list_processes("server")
    holders = [server for server in servers
               if cluster.cli.run("disk", "show", server.data_directory / "disk")["replicas"]]
    cluster.start_processes(*list_names(cluster, "controller", "placement", "api", "agent"))
    lose_etcd(cluster)
    restore_etcd(cluster, None, *(server.name for server in servers))
    wait_until(lambda: all("disk relabel --force" in cluster.read_logs()[server.name]
                           for server in holders), "the disks are refused")
    assert cluster.cli.try_run("volume", "show", "a/db", "--retries", 0).returncode != 0

    # The records then name the volume, which admits the other disk.
    cluster.stop_processes(holders[0].name)
    cluster.cli.run("disk", "relabel", "--force", "--config", holders[0].config_path)
    cluster.start_processes(holders[0].name)
    accept_rebuild(cluster)
    digests = fixture.attach_images()
    assert read_digests(digests) == digests

"""A schedule continues after the upgrade from 0.5.0."""

import pytest

from harness import BINARY_DIRECTORY, Cli, wait_until
from test_schedules import CREATE, create_labeled_volume, list_snapshot_names

RELEASED_PROGRAM = BINARY_DIRECTORY.parent / "releases" / "0db2700d" / "bulkhead"


@pytest.mark.skipif(not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")
def test_group_schedule_deletes_its_runs_from_before_the_upgrade(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, servers_per_zone=3)
    for name in ("data", "wal"):
        create_labeled_volume(cluster, name)
    cluster.cli.run(*CREATE, "--group", "--keep", 2)
    wait_until(lambda: len(list_snapshot_names(cluster, "data")) >= 2, "two runs", 60)
    old_names = set(list_snapshot_names(cluster, "data"))
    cluster.stop()
    cluster.cli = Cli(cluster.config_path)
    cluster.cli.run("dev", "up", "--dir", cluster.directory)
    wait_until(lambda: old_names.isdisjoint(list_snapshot_names(cluster, "data")),
               "the earlier runs are deleted", 120)

"""Zones whose volumes' sizes exceed the capacity by the operator's choice."""

import pytest

from harness import MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.metrics import read_metrics
from harness.nbd_client import poll_command
from harness.placement import disable_optional_copies, limit_placement
from harness.space import write_until_waiting

DATA = generate_data(48 * MIB)
PAIR = ["a-server-1", "a-server-2"]


def set_ratio(cluster, ratio):
    return cluster.cli.run("recovery", "configure", "--zone", "a", "--overcommit", ratio)


def create_attached_volume(cluster, name, size=len(DATA)):
    # The servers of a new zone may not have reached its feature level yet.
    wait_until(lambda: cluster.cli.try_run("volume", "create", name, "--zone", "a", "--size",
                                           size).returncode == 0, f"{name} is created")
    return connect_nbd(cluster.attach_volume(name))


def refuse_volume(cluster, size):
    return cluster.cli.run_failing("volume", "create", "refused", "--zone", "a", "--size", size)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_ratio_limits_the_sizes_and_status_shows_both_accounts(start_cluster, shard_count):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB", shards=shard_count,
                            metrics=True)
    first = create_attached_volume(cluster, "first")
    assert "no room" in refuse_volume(cluster, "48MiB")
    for text in ("0.5", "21", "nan", "150%"):
        assert "between 1 and 20" in cluster.cli.run_failing(
            "recovery", "configure", "--zone", "a", "--overcommit", text)

    assert set_ratio(cluster, "2")["settings"]["overcommit_ratio"] == 2
    cluster.create_volume("second", "2MiB")
    cluster.cli.run("volume", "resize", "second", "--size", "48MiB")
    assert "no room" in refuse_volume(cluster, "32MiB")
    assert "capacity of 64" in cluster.cli.run_failing(
        "volume", "resize", "first", "--size", "65MiB")
    write_range(first, DATA[:16 * MIB])

    def has_figures():
        status = cluster.get_recovery_status()
        servers = cluster.cli.run("server", "list", "--zone", "a")["servers"]
        return (status["provisioned_bytes"] == 4 * 48 * MIB
                and status["overcommitted_disk_count"] == 2
                and status["first_full_server"] in PAIR and status["seconds_until_full"] > 0
                and all(16 * MIB <= server["stored_bytes"] <= 20 * MIB for server in servers))

    wait_until(has_figures, "the status shows the space")
    assert "the first is full in" in cluster.cli.run_text("recovery", "status", "--zone", "a")
    placements = cluster.list_processes("placement", "a")
    assert any(read_metrics(cluster, process.name).get("zone_stored_bytes", 0) >= 32 * MIB
               for process in placements)

    # The existing volumes and their snapshots work as before, also after a restart.
    set_ratio(cluster, "1")
    assert "no room" in refuse_volume(cluster, "4MiB")
    cluster.restart_processes(*PAIR)
    cluster.cli.run("snapshot", "create", "first@old")
    write_range(first, DATA[16 * MIB:20 * MIB])
    assert read_range(first, 16 * MIB) == DATA[16 * MIB:20 * MIB] + DATA[4 * MIB:16 * MIB]


def test_full_disks_take_new_chunks_again_after_a_trim(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    set_ratio(cluster, "2")
    first, second = (create_attached_volume(cluster, name) for name in ("first", "second"))
    write_range(first, DATA)
    offset, cookie = write_until_waiting(cluster, "second", second, DATA, 0)
    assert 12 * MIB <= offset <= 16 * MIB
    wait_until(lambda: cluster.get_recovery_status()["stored_bytes"] >= 2 * (len(DATA) + offset),
               "both servers have reported their full disks")
    assert "no room" in refuse_volume(cluster, "4MiB")

    first.trim(24 * MIB, 0)
    assert poll_command(second, cookie, 60)
    write_range(second, DATA[offset + MIB:32 * MIB], offset + MIB)
    assert read_range(first, len(DATA)) == bytes(24 * MIB) + DATA[24 * MIB:]
    assert read_range(second, 32 * MIB) == DATA[:32 * MIB]


def test_low_disks_purge_deleted_volumes_before_a_write_waits(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    set_ratio(cluster, "2")
    deleted, live = (create_attached_volume(cluster, name) for name in ("deleted", "live"))
    write_range(deleted, DATA[:16 * MIB])
    deleted.shutdown()
    cluster.cli.run("volume", "detach", "deleted")
    cluster.cli.run("volume", "delete", "deleted")
    write_range(live, DATA[:32 * MIB])
    assert len(cluster.cli.run("volume", "list-deleted")["volumes"]) == 1
    write_range(live, DATA[32 * MIB:45 * MIB], 32 * MIB)
    wait_until(lambda: not cluster.cli.run("volume", "list-deleted")["volumes"],
               "the deleted volume is purged")


def test_volumes_move_off_disks_that_fill_up(start_cluster):
    cluster = start_cluster(servers_per_zone=4, server_capacity="64MiB")
    disable_optional_copies(cluster)
    set_ratio(cluster, "2")
    with limit_placement(cluster, PAIR):
        handles = [create_attached_volume(cluster, name) for name in ("first", "second")]
    for handle in handles:
        write_range(handle, DATA, timeout_seconds=180)
    for handle in handles:
        assert read_range(handle, len(DATA)) == DATA

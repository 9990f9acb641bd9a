"""The placement service on a running cluster: the queue, drains, maintenance and standbys."""

import contextlib
import os
import time

import pytest

from harness import GIB, KIB, MIB, TenantLoad, connect_nbd, generate_data, wait_until, write_range
from harness.api import Api
from harness.tmpfs import mount_tmpfs
from harness.zone_load import list_servers


@pytest.fixture
def tmp_path(tmp_path):
    """On a disk that other writers saturate, placement moves the volumes off the slow servers."""
    with mount_tmpfs(tmp_path, "6g") if os.geteuid() == 0 else contextlib.nullcontext():
        yield tmp_path


def create_attached_volumes(cluster, count, size_bytes):
    """Returns the attach replies."""
    api = Api.load(cluster.config_path)
    replies = []
    for index in range(count):
        body = {"name": f"volume-{index}", "size_bytes": size_bytes}
        volume_id = api.call("POST", "/v1/zones/a/volumes", body)["id"]
        replies.append(api.call("POST", f"/v1/volumes/{volume_id}/attach", {"host": "load"}))
    return replies


def get_members(cluster, index):
    volume = cluster.get_volume(f"volume-{index}")
    return volume["primary"], volume["mirror"]


def stop_load(load):
    """Returns the longest write stall in seconds."""
    report = load.stop()
    assert report["is_passed"]
    print("longest write stall:", report["summary"]["max_write_stall_seconds"])
    return report["summary"]["max_write_stall_seconds"]


def test_small_copies_run_side_by_side(cluster):
    volumes = create_attached_volumes(cluster, 400, MIB)
    with TenantLoad(cluster, volumes, iops=2000, prefill="256KiB", write_at_mark=True) as load:
        cluster.cli.run("recovery", "pause", "--zone", "a")
        server = max(list_servers(cluster).values(), key=lambda entry: entry["provisioned_bytes"])
        cluster.kill_processes(server["name"])
        load.add_mark()
        wait_until(lambda: cluster.get_recovery_status()["waiting_writer_count"] >= 150,
                   "most of the server's 200 volumes have a waiting writer")
        # The copies take 100 ms, which a poll can miss. The reply describes the first grants.
        active_count = cluster.cli.run("recovery", "resume", "--zone", "a")["active_count"]
        wait_until(lambda: cluster.get_recovery_status()["degraded_count"] == 0,
                   "the queue is empty", 60)
        stop_load(load)
    assert active_count >= 64


def test_drain_moves_every_replica_of_volumes_that_are_written(cluster):
    volumes = create_attached_volumes(cluster, 12, 16 * MIB)
    server = get_members(cluster, 0)[0]
    with TenantLoad(cluster, volumes, iops=1000, prefill="16MiB") as load:
        cluster.cli.run("server", "drain", server, "--zone", "a")
        for index in range(len(volumes)):
            cluster.wait_for_health(f"volume-{index}", excluded_server=server)
        stop_load(load)


# At budget 0, a lasting request for a copy stays in the queue. Otherwise even a brief one copies,
# but so would a delayed server.
@pytest.mark.parametrize("budget", ["0", pytest.param("20%", marks=pytest.mark.exclusive)])
def test_maintenance_hands_over_primaries_without_copying(cluster, budget):
    cluster.disable_standbys()
    cluster.set_budget(budget)
    volumes = create_attached_volumes(cluster, 12, 16 * MIB)
    server = get_members(cluster, 0)[0]
    with TenantLoad(cluster, volumes, iops=1000, prefill="1MiB") as load:
        cluster.cli.run("server", "maintenance", server, "--zone", "a", "--restart-only")
        wait_until(
            lambda: all(get_members(cluster, index)[0] != server for index in range(len(volumes))),
            f"{server} is the primary of no volume")
        stop_load(load)
    cluster.wait_for_empty_queue()
    assert cluster.get_recovery_status()["copied_bytes_total"] == 0


def test_budget_survives_the_loss_of_both_placement_processes(cluster):
    cluster.set_budget("50MiB/s")
    names = [process.name for process in cluster.list_processes("placement")]
    cluster.kill_processes(*names)
    cluster.start_processes(*names)
    assert cluster.get_recovery_status()["budget_bytes_per_second"] == 50 * MIB


# The standby replaces a delayed member, and a fourth server may then rightly get a full copy.
@pytest.mark.parametrize("server_count", [3, pytest.param(4, marks=pytest.mark.exclusive)])
@pytest.mark.parametrize("role", ["primary", "mirror"])
def test_only_the_delta_moves_when_a_volume_has_a_standby(start_cluster, role, server_count):
    # At this bandwidth a full copy takes longer than the threshold for a standby.
    cluster = start_cluster(
        servers_per_zone=server_count, server_bandwidth="400MiB/s", recovery_budget="50%")
    cluster.create_volume("volume", GIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(32 * MIB)
    for offset in range(0, GIB, len(data)):
        write_range(handle, data, offset)

    def has_standby():
        write_range(handle, data[:4 * KIB])
        return cluster.get_recovery_status()["copied_bytes_total"] >= GIB

    wait_until(has_standby, "the standby is complete", 90)
    copied_bytes = cluster.get_recovery_status()["copied_bytes_total"]
    volume = cluster.wait_for_health("volume")
    standby = wait_until(lambda: cluster.get_volume("volume")["standby_server"], "it is listed")
    started_at = time.monotonic()
    cluster.kill_processes(volume[role])
    write_range(handle, data[:4 * KIB])
    print("write stall:", time.monotonic() - started_at)
    recovered = cluster.wait_for_health("volume", excluded_server=volume[role])
    assert standby in (recovered["primary"], recovered["mirror"])
    wait_until(lambda: cluster.get_recovery_status()["active_count"] == 0, "the copy has ended")

    def is_next_standby_current():
        write_range(handle, data[:4 * KIB])
        view = cluster.get_volume("volume")
        return (view["standby_server"] not in (None, standby)
                and (view["standby_status"] or {}).get("state") == "current"
                and cluster.get_recovery_status()["copied_bytes_total"] - copied_bytes >= GIB)

    # The fourth server receives the next standby, which the total includes.
    if server_count == 4:
        wait_until(is_next_standby_current, "the next standby is current", 90)
        copied_bytes += GIB
    assert cluster.get_recovery_status()["copied_bytes_total"] - copied_bytes < 64 * MIB

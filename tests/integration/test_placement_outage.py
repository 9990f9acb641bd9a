"""Recovery on the controller's grants, while no placement service runs."""

import time

import pytest

from harness import MIB, connect_nbd, generate_data, read_range, wait_until, write_range


@pytest.mark.parametrize("role", ["primary", "mirror"])
def test_standby_replaces_a_member_that_fails_with_placement(start_cluster, role):
    cluster = start_cluster(servers_per_zone=6)
    volume = cluster.create_volume("volume", 32 * MIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(32 * MIB)
    write_range(handle, data)
    standby_server = cluster.wait_for_current_standby("volume")
    names = [process.name for process in cluster.list_processes("placement")]

    cluster.kill_processes(*names, volume[role])
    write_range(handle, data[:4096])
    cluster.start_processes(*names)
    recovered = cluster.wait_for_health("volume", excluded_server=volume[role])
    assert recovered["mirror"] == standby_server
    cluster.kill_processes(recovered["primary"])
    assert read_range(handle, len(data)) == data


def test_full_copy_stays_within_the_configured_budget_while_placement_is_down(start_cluster):
    cluster = start_cluster(recovery_budget="8MiB/s")
    cluster.disable_standbys()
    volume = cluster.create_volume("volume", 32 * MIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(32 * MIB)
    write_range(handle, data)
    names = [process.name for process in cluster.list_processes("placement")]

    started_at = time.monotonic()
    cluster.kill_processes(*names, volume["mirror"])
    write_range(handle, data[:4096])
    stall_seconds = time.monotonic() - started_at
    print("write stall:", stall_seconds)
    # Only placement's configuration names the budget, and no grant comes in the first 3 s.
    assert stall_seconds > 3 + len(data) / (8 * MIB)
    assert cluster.get_volume("volume")["mirror"] != volume["mirror"]
    assert handle.pread(MIB, MIB) == data[MIB:2 * MIB]

    started_at = time.monotonic()
    assert "placement" in cluster.cli.run_failing("recovery", "status", "--zone", "a")
    assert time.monotonic() - started_at < 15, "the default timeout is 30 s"
    # It cannot tell an outage from a new leader that collects inventories, so it uses its timeout.
    started_at = time.monotonic()
    assert "placement" in cluster.cli.run_failing(
        "server", "check-stop", volume["primary"], "--zone", "a", "--timeout", "4s")
    assert time.monotonic() - started_at < 15, "the default timeout is 30 s"

    cluster.start_processes(*names)
    # The calls above may have opened the API's circuit, which stays open until a probe is answered.
    wait_until(lambda: cluster.cli.try_run("recovery", "status", "--zone", "a").returncode == 0,
               "placement answers")
    wait_until(lambda: cluster.get_recovery_status()["reporting_node_count"] == 3,
               "the servers have returned to placement")
    # The controller has counted the copy, and saved all but its last second.
    assert 0.5 <= cluster.get_recovery_status()["copied_bytes_total"] / len(data) < 1.5
    cluster.create_volume("second", MIB)

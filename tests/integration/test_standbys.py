"""The standby modes of a volume, and the space that standbys use."""

import time

import pytest

from harness import KIB, MIB, connect_nbd, generate_data, wait_until, write_range
from harness.api import Api
from harness.metrics import read_metrics
from harness.placement import disable_optional_copies, limit_placement


def create_volume(cluster, name, size, standby_mode):
    return cluster.cli.run("volume", "create", name, "--zone", "a", "--size", size,
                           "--standby", standby_mode)


def wait_for_copied_bytes(cluster, byte_count):
    wait_until(lambda: cluster.get_recovery_status()["copied_bytes_total"] >= byte_count,
               f"{byte_count} bytes are copied", 60)


def read_range(handle, size):
    return b"".join(handle.pread(MIB, offset) for offset in range(0, size, MIB))


def test_reserved_standby_is_charged_promoted_and_replaced(cluster):
    tenant = Api.load(cluster.config_path).create_tenant("small", quota={"size_bytes": 3 * MIB})
    body = {"name": "charged", "size_bytes": 2 * MIB, "standby": "reserved"}
    assert tenant.send("POST", "/v1/zones/a/volumes", body).error_code == "quota_exceeded"

    volume = create_volume(cluster, "volume", 16 * MIB, "reserved")
    assert volume["standby"] == "reserved"
    standby = wait_until(lambda: cluster.get_volume("volume")["standby_server"],
                         "the idle volume has a standby")
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(16 * MIB)
    write_range(handle, data)
    wait_for_copied_bytes(cluster, len(data))
    wait_until(lambda: cluster.get_recovery_status()["provisioned_bytes"] == 3 * len(data),
               "the standby's space counts as provisioned")

    cluster.kill_processes(volume["primary"])
    write_range(handle, data[:4 * KIB])
    recovered = cluster.wait_for_health("volume", excluded_server=volume["primary"])
    assert {recovered["primary"], recovered["mirror"]} == {volume["mirror"], standby}
    wait_until(lambda: cluster.get_volume("volume")["standby_server"] not in (None, standby),
               "the last server has the next standby")
    assert read_range(handle, len(data)) == data


def wait_for_standby_state(cluster, name, state):
    def get_volume_in_state():
        volume = cluster.get_volume(name)
        return (volume["standby_status"] or {}).get("state") == state and volume

    return wait_until(get_volume_in_state, f"the standby of {name} is {state}", 60)


@pytest.mark.parametrize("role", ["primary", "mirror"])
def test_small_volume_gets_a_standby_that_follows_its_writes(start_cluster, role):
    cluster = start_cluster(metrics=True)
    cluster.create_volume("db", 4 * MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, generate_data(4 * KIB))
    volume = wait_for_standby_state(cluster, "db", "current")
    wait_until(lambda: cluster.get_volume("db")["standby_status"]["is_consistent"],
               "the standby has a consistent prefix")

    cluster.set_budget("0")
    wait_until(lambda: cluster.get_recovery_status()["granted_bytes_per_second"] == 0,
               "the grant is taken back")
    data = generate_data(4 * MIB, seed=1)
    write_range(handle, data)
    wait_for_standby_state(cluster, "db", "lagging")
    explanation = cluster.cli.run_text("volume", "explain", "db")
    assert "Its standby on" in explanation and "DEGRADED" not in explanation
    cluster.set_budget("20%")
    wait_for_standby_state(cluster, "db", "current")
    metrics = [read_metrics(cluster, volume[member]) for member in ("primary", "mirror")]
    assert sum(values["server_streamed_bytes_total"] for values in metrics) > 0

    cluster.kill_processes(volume[role])
    write_range(handle, data[:4 * KIB])
    recovered = cluster.wait_for_health("db", excluded_server=volume[role])
    assert recovered["mirror"] == volume["standby_server"]
    cluster.kill_processes(recovered["primary"])
    assert read_range(handle, len(data)) == data


def test_standbys_use_unwritten_space_and_yield_it_to_writes(start_cluster):
    # Each server has 96 MiB of members, and 40 MiB in which one whole standby would fit.
    cluster = start_cluster(servers_per_zone=3, server_capacity="136MiB")
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby-threshold", "1MiB",
                    "--rebalancing", "off")
    modes = ["off"] + 5 * ["auto"]
    data = generate_data(24 * MIB)
    handles = []
    for index, mode in enumerate(modes):
        create_volume(cluster, f"volume-{index}", len(data), mode)
        handles.append(connect_nbd(cluster.attach_volume(f"volume-{index}")))
        write_range(handles[-1], data[:20 * MIB])

    def list_standby_flags():
        return [cluster.get_volume(f"volume-{index}")["standby_server"] is not None
                for index in range(len(modes))]

    wait_until(lambda: list_standby_flags() == [mode == "auto" for mode in modes],
               "five volumes have a standby", 60)
    wait_for_copied_bytes(cluster, 5 * 20 * MIB)
    for handle in handles:
        write_range(handle, data[20 * MIB:], 20 * MIB)
    wait_until(lambda: sum(list_standby_flags()) <= 3, "each server keeps at most one standby", 60)
    assert all(read_range(handle, len(data)) == data for handle in handles)


def test_standbys_on_two_shards_of_a_full_disk_do_not_evict_each_other(start_cluster):
    """The third server is 92% full. Its 20 MiB hold the data of both, but not one's whole size
    beside the other's data."""
    cluster = start_cluster(servers_per_zone=3, server_capacity="256MiB", shards=2)
    disable_optional_copies(cluster)
    for number, size in ((1, 118 * MIB), (2, 118 * MIB)):
        with limit_placement(cluster, [f"a-server-{number}", "a-server-3"]):
            create_volume(cluster, f"idle-{number}", size, "off")
    data = generate_data(7 * MIB)
    names = ["volume-1", "volume-2"]
    with limit_placement(cluster, ["a-server-1", "a-server-2"]):
        for name in names:
            create_volume(cluster, name, 16 * MIB, "auto")
    for name in ("idle-1", "idle-2"):
        handle = connect_nbd(cluster.attach_volume(name))
        for offset in range(0, 118 * MIB, 256 * KIB):
            handle.pwrite(data[:4 * KIB], offset)
    for name in names:
        write_range(connect_nbd(cluster.attach_volume(name)), data)
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby", "on",
                    "--standby-threshold", "1MiB")
    wait_for_copied_bytes(cluster, 2 * len(data))
    for _ in range(8):
        time.sleep(1)
        assert cluster.get_recovery_status()["copied_bytes_total"] < 3 * len(data)
    assert [cluster.get_volume(name)["standby_server"] for name in names] == 2 * ["a-server-3"]


def test_standby_takes_the_space_of_other_shards(start_cluster):
    size = 24 * MIB
    cluster = start_cluster(servers_per_zone=3, server_capacity="80MiB", shards=4)
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby-threshold", "6MiB")
    create_volume(cluster, "db", size, "auto")
    write_range(connect_nbd(cluster.attach_volume("db")), generate_data(size))
    wait_for_copied_bytes(cluster, size)
    time.sleep(5)
    assert cluster.get_volume("db")["standby_server"] is not None
    assert cluster.get_recovery_status()["copied_bytes_total"] < 2 * size

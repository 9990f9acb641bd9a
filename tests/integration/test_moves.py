"""Moves that an operator or a tenant asks for: a reboot, `volume move` and a resize."""

import concurrent.futures

import pytest

from harness import GIB, MIB, CliError, connect_nbd, generate_data, wait_until, write_range
from harness.api import Api


def get_members(cluster, name):
    volume = cluster.get_volume(name)
    return {volume["primary"], volume["mirror"]}


def test_reboot_moves_only_the_written_volume_and_it_returns_by_delta(cluster):
    cluster.disable_standbys()
    server = cluster.create_volume("written", 64 * MIB)["primary"]
    idle_names = [f"idle-{index}" for index in range(6)]
    for name in idle_names:
        cluster.create_volume(name, MIB)
    idle_members = [get_members(cluster, name) for name in idle_names]
    handle = connect_nbd(cluster.attach_volume("written"))
    data = generate_data(64 * MIB)
    write_range(handle, data)

    cluster.cli.run("server", "maintenance", server, "--zone", "a")
    assert server not in get_members(cluster, "written")
    cluster.stop_processes(server)
    write_range(handle, data[MIB:2 * MIB])
    copied_bytes = wait_until(lambda: cluster.get_recovery_status()["copied_bytes_total"],
                              "the move is counted")
    cluster.start_processes(server)
    cluster.cli.run("server", "resume", server, "--zone", "a")

    wait_until(lambda: server in get_members(cluster, "written"), "the volume has returned", 60)
    cluster.wait_for_empty_queue()
    assert cluster.get_recovery_status()["copied_bytes_total"] - copied_bytes < 8 * MIB
    assert [get_members(cluster, name) for name in idle_names] == idle_members
    assert handle.pread(2 * MIB, 0) == 2 * data[MIB:2 * MIB]


def test_volume_move_replaces_the_named_member(cluster):
    volume = cluster.create_volume("volume", 8 * MIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(8 * MIB)
    write_range(handle, data)
    moved = cluster.cli.run("volume", "move", "a/volume", "--from", volume["primary"])
    assert volume["primary"] not in (moved["primary"], moved["mirror"])
    assert handle.pread(len(data), 0) == data
    with pytest.raises(CliError, match="has no replica on"):
        cluster.cli.run("volume", "move", "a/volume", "--from", volume["primary"])


def test_forecast_follows_the_stored_bytes_and_the_budget(start_cluster):
    cluster = start_cluster(recovery_budget="16MiB/s")
    cluster.create_volume("volume", GIB)
    write_range(connect_nbd(cluster.attach_volume("volume")), generate_data(64 * MIB))
    wait_until(lambda: 5 < (cluster.get_volume("volume")["expected_stall_seconds"] or 0) < 6,
               "the forecast is 1 s plus 64 MiB at the budget")


@pytest.mark.parametrize("delete_options", [["--purge"], []], ids=["purged", "restorable"])
def test_resize_moves_a_volume_whose_servers_are_full(start_cluster, delete_options):
    cluster = start_cluster(server_capacity="1GiB")
    names = ["volume", "first", "second", "third"]
    for name in names:
        cluster.create_volume(name, 300 * MIB)
    old_members = get_members(cluster, "volume")
    neighbor = next(name for name in names[1:] if get_members(cluster, name) & old_members)
    for name in set(names[1:]) - {neighbor}:
        cluster.cli.run("volume", "delete", f"a/{name}", *delete_options)
    expected_bytes = (1200 if delete_options else 2400) * MIB
    wait_until(lambda: cluster.get_recovery_status()["provisioned_bytes"] == expected_bytes,
               "placement knows of the deletes")

    def try_resize():
        try:
            return cluster.cli.run("volume", "resize", "a/volume", "--size", "800MiB")
        except CliError as error:
            assert "is moving" in str(error)
            return None

    assert wait_until(try_resize, "the volume has grown", 90)["size_bytes"] == 800 * MIB
    assert get_members(cluster, "volume") != old_members


def test_full_zone_answers_a_burst_of_creates_with_507(start_cluster):
    cluster = start_cluster(server_capacity="1GiB")

    def create_volume(index):
        body = {"name": f"volume-{index}", "size_bytes": 2 * GIB}
        return Api.load(cluster.config_path).send("POST", "/v1/zones/a/volumes", body).status

    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        assert set(executor.map(create_volume, range(1000))) == {507}

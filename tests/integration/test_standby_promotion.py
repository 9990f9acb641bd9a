"""A volume that has lost both members continues from its standby."""

import pytest

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.nbd_client import poll_command
from harness.space import write_until_waiting

DATA = generate_data(MIB, seed=1)
NEW_BLOCK = generate_data(4 * KIB, seed=2)


def explain_volume(cluster):
    return cluster.cli.run("volume", "explain", "a/db")


def list_kept_copies(cluster):
    return {copy["server"]: copy["reason"] for copy in explain_volume(cluster)["kept_copies"]}


def wait_for_consistent_standby(cluster):
    def find_standby():
        explanation = explain_volume(cluster)
        status = explanation["standby_status"]
        return status and status["is_consistent"] and explanation["standby_server"]

    return wait_until(find_standby, "the standby has a consistent prefix", 60)


@pytest.mark.parametrize("options", [[], ["--encrypt"]], ids=["plaintext", "encrypted"])
def test_standby_is_exported_and_promoted_when_both_members_are_lost(
        start_cluster, tmp_path, options):
    cluster = start_cluster(servers_per_zone=4, server_capacity="32MiB")
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", MIB, *options)
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby", "off")
    write_range(connect_nbd(cluster.attach_volume("db")), DATA)
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby", "on")
    standby = wait_for_consistent_standby(cluster)
    assert list_kept_copies(cluster) == {}
    volume = cluster.wait_for_health("db")
    members = [volume["primary"], volume["mirror"]]

    cluster.kill_processes(*members)
    wait_until(lambda: list_kept_copies(cluster) == {standby: "standby"}, "it is listed", 60)
    copy = explain_volume(cluster)["kept_copies"][0]
    promotion = ("volume", "promote", "a/db", "--from", standby)
    assert copy["is_compared"]
    assert f"acknowledged after {copy['current_at']}" in cluster.cli.run_failing(*promotion)

    cluster.stop_processes(standby)
    export = cluster.cli.run(
        "volume", "export", volume["id"], "--output", tmp_path / "image",
        "--disk", cluster.get_process(standby).data_directory / "disk",
        "--epoch", copy["member_epoch"], "--last-sequence", copy["last_sequence"],
        "--key-file", cluster.directory / "wrapping.key")
    assert export["may_be_outdated"]
    assert (tmp_path / "image").read_bytes() == DATA
    cluster.start_processes(standby)

    cluster.force_removal(members[1])
    wait_until(lambda: cluster.cli.try_run(*promotion, "--accept-data-loss").returncode == 0,
               "the standby is promoted", 60)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, NEW_BLOCK)
    cluster.start_processes(members[0])
    wait_until(lambda: list_kept_copies(cluster) == {members[0]: "other_history"},
               "the old member is kept", 60)
    assert read_range(handle, MIB) == NEW_BLOCK + DATA[len(NEW_BLOCK):]


def test_last_copy_outlasts_the_writes_of_a_volume_on_its_disk(start_cluster):
    cluster = start_cluster(servers_per_zone=4, server_capacity="64MiB", shards=2)
    data = generate_data(40 * MIB)
    neighbor = cluster.cli.run("volume", "create", "neighbor", "--zone", "a", "--size", len(data),
                               "--standby", "off")
    volume = cluster.create_volume("db", len(data))
    write_range(connect_nbd(cluster.attach_volume("db")), data)
    standby = wait_until(
        lambda: (explanation := explain_volume(cluster))["standby_status"]
        and explanation["standby_status"]["state"] == "current"
        and explanation["standby_status"]["missing_bytes"] == 0 and explanation["standby_server"],
        "the standby is current", 120)
    assert standby in (neighbor["primary"], neighbor["mirror"])
    handle = connect_nbd(cluster.attach_volume("neighbor"))

    cluster.kill_processes(volume["primary"], volume["mirror"])
    wait_until(lambda: list_kept_copies(cluster) == {standby: "standby"}, "it is listed", 60)
    offset, cookie = write_until_waiting(cluster, "neighbor", handle, data, 0)
    assert list_kept_copies(cluster) == {standby: "standby"}

    cluster.start_processes(volume["primary"], volume["mirror"])
    assert poll_command(handle, cookie, 60)
    write_range(handle, data[offset:], offset)
    assert read_range(handle, len(data)) == data


def test_standby_is_listed_while_both_members_hang(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="32MiB")
    volume = cluster.create_volume("db", MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), DATA)
    standby = wait_for_consistent_standby(cluster)
    members = [volume["primary"], volume["mirror"]]
    cluster.pause_processes(*members)
    wait_until(lambda: list_kept_copies(cluster) == {standby: "standby"}, "it is listed", 120)
    cluster.resume_processes(*members)
    wait_until(lambda: list_kept_copies(cluster) == {}, "the volume is available again", 120)


def test_last_standby_of_a_segment_keeps_its_server(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="32MiB")
    volume = cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", MIB,
                             "--segment-size", 2 * MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), DATA)
    standby = wait_for_consistent_standby(cluster)
    cluster.kill_processes(volume["segments"][0]["primary"], volume["segments"][0]["mirror"])
    wait_until(lambda: list_kept_copies(cluster) == {standby: "standby"}, "it is listed", 60)
    servers = cluster.cli.run("server", "list", "--zone", "a")["servers"]
    assert [server["retention_reason"] for server in servers if server["name"] == standby] != [None]
    wait_until(lambda: "of different times" in cluster.cli.run_failing(
        "volume", "promote", "a/db", "--from", standby, "--segment", 0, "--accept-data-loss"),
        "the promotion is refused for its segments", 60)

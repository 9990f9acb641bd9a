"""A fence, an attach, a deletion or a promotion that has succeeded outlives the loss of etcd."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.api import Api
from harness.etcd_loss import (
    accept_rebuild, list_backup_arguments, list_names, lose_etcd, restore_etcd)
from harness.nbd_client import poll_command

OLD_BLOCK = generate_data(4096, seed=1)
NEW_BLOCK = generate_data(4096, seed=2)
REMEMBERED_TOMBSTONE_COUNT = 1024


def create_attached_volume(cluster):
    """Returns the primary, the mirror, and a handle that has written OLD_BLOCK."""
    volume = cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, OLD_BLOCK)
    return volume["primary"], volume["mirror"], handle


def back_up_etcd(cluster, tmp_path):
    cluster.cli.run(*list_backup_arguments(cluster, "backup", tmp_path / "zone.backup"))
    return tmp_path / "zone.backup"


def submit_write(handle):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK)), 0)


def list_snapshot_names(cluster):
    return [entry["name"] for entry in cluster.cli.run("snapshot", "list", "a/db")["snapshots"]]


@pytest.mark.parametrize("has_second_server", [True, False])
def test_fenced_host_stays_fenced_without_the_member_that_stored_it(
        start_cluster, tmp_path, has_second_server):
    cluster = start_cluster(servers_per_zone=3, agents=2)
    cluster.set_budget("0")  # The mirror stays a member.
    primary, mirror, fenced_handle = create_attached_volume(cluster)
    (spare,) = set(list_names(cluster, "server")) - {primary, mirror}
    fenced_agent, other_agent = list_names(cluster, "agent")
    other_cli = cluster.create_cli_for_agent(other_agent)
    backup_path = back_up_etcd(cluster, tmp_path)
    stopped_servers = [mirror] if has_second_server else [mirror, spare]
    cluster.stop_processes(*stopped_servers)
    cluster.pause_processes(fenced_agent)
    if not has_second_server:
        cluster.cli.run("server", "remove", mirror, "--zone", "a", "--force")
    other_cli.run("volume", "detach", "a/db", "--force")

    cluster.kill_processes(primary)
    lose_etcd(cluster)
    restore_etcd(cluster, backup_path, *stopped_servers)
    accept_rebuild(cluster, primary)
    cluster.set_budget("20%")
    cluster.resume_processes(fenced_agent)
    with pytest.raises(nbd.Error):
        poll_command(fenced_handle, submit_write(fenced_handle), 30)
    assert cluster.get_volume("db")["attached_host"] is None


def test_attach_that_no_member_has_seen_outlives_etcd(cluster, tmp_path):
    volume = cluster.create_volume("db", MIB)
    cluster.wait_for_health("db")
    backup_path = back_up_etcd(cluster, tmp_path)
    members = volume["primary"], volume["mirror"]
    cluster.stop_processes(*members)
    handle = connect_nbd(cluster.attach_volume("db"))
    cookie = submit_write(handle)

    lose_etcd(cluster)
    restore_etcd(cluster, backup_path, *members)
    accept_rebuild(cluster)
    assert poll_command(handle, cookie, 30)
    assert read_range(handle, 4096) == NEW_BLOCK


def test_deletions_that_a_member_has_missed_outlive_etcd(cluster):
    cluster.set_budget("0")  # The mirror stays a member.
    _, mirror, _ = create_attached_volume(cluster)
    for name in ("deleted", "kept"):
        cluster.cli.run("snapshot", "create", f"a/db@{name}")
    purged = cluster.create_volume("purged", MIB)
    stopped_servers = {purged["primary"], purged["mirror"]}
    cluster.wait_for_health("purged")
    cluster.stop_processes(*stopped_servers)
    cluster.cli.run("volume", "delete", "a/purged", "--purge")
    cluster.cli.run("snapshot", "delete", "a/db@deleted")
    if mirror not in stopped_servers:
        cluster.kill_processes(mirror)

    lose_etcd(cluster)
    restore_etcd(cluster, None, *stopped_servers | {mirror})
    accept_rebuild(cluster)
    cluster.wait_for_health("db")
    assert [volume["name"] for volume in cluster.cli.run("volume", "list")["volumes"]] == ["db"]
    assert list_snapshot_names(cluster) == ["kept"]


@pytest.mark.parametrize("segment_options", [(), ("--segment-size", MIB)])
def test_restore_lists_only_the_later_snapshot_of_a_name(cluster, tmp_path, segment_options):
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", 2 * MIB, *segment_options)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, OLD_BLOCK)
    for name in ("monday", "daily"):
        cluster.cli.run("snapshot", "create", f"a/db@{name}")
    backup_path = back_up_etcd(cluster, tmp_path)
    for name in ("monday", "daily"):
        cluster.cli.run("snapshot", "delete", f"a/db@{name}")
    write_range(handle, NEW_BLOCK)
    cluster.cli.run("snapshot", "create", "a/db@daily")

    lose_etcd(cluster)
    restore_etcd(cluster, backup_path)
    accept_rebuild(cluster)
    assert list_snapshot_names(cluster) == ["daily"]
    attachment = cluster.cli.run("volume", "attach", "a/db@daily", "--read-only")
    assert read_range(connect_nbd(attachment["nbd_uri"]), 4096) == NEW_BLOCK
    cluster.cli.run("snapshot", "create", "a/db@monday")


def test_pair_that_a_promotion_replaced_never_serves_again(start_cluster):
    cluster = start_cluster(agents=2)
    _, former_member, old_handle = create_attached_volume(cluster)
    cluster.kill_processes(former_member)
    write_range(old_handle, OLD_BLOCK)
    volume = cluster.wait_for_health("db", excluded_server=former_member)
    lost_members = volume["primary"], volume["mirror"]
    old_agent, new_agent = list_names(cluster, "agent")
    cluster.pause_processes(*lost_members, old_agent)
    cluster.start_processes(former_member)
    promotion = ("volume", "promote", "a/db", "--from", former_member, "--accept-data-loss")
    wait_until(lambda: "may only be cut off" in cluster.cli.run_failing(*promotion),
               "the promotion names the silent members", 60)

    cluster.kill_processes(*lost_members)
    removal = cluster.cli.try_run("server", "remove", lost_members[0], "--zone", "a", "--force")
    assert "must be powered off" in removal.stderr
    cluster.cli.run(*promotion)
    attachment = cluster.create_cli_for_agent(new_agent).run("volume", "attach", "a/db")
    handle = connect_nbd(attachment["nbd_uri"])
    write_range(handle, NEW_BLOCK, 4096)
    volume = cluster.wait_for_health("db")

    new_members = volume["primary"], volume["mirror"]
    cluster.kill_processes(*new_members)
    lose_etcd(cluster)
    restore_etcd(cluster, None, *lost_members)
    cluster.resume_processes(old_agent)
    cookie = submit_write(old_handle)
    wait_until(lambda: "rebuild accept" in cluster.cli.try_run("volume", "show", "a/db").stdout,
               "the former pair has reported", 60)
    assert not poll_command(old_handle, cookie, 2)

    cluster.start_processes(*new_members)
    accept_rebuild(cluster)
    with pytest.raises(nbd.Error):
        poll_command(old_handle, cookie, 30)
    assert read_range(handle, 8192) == OLD_BLOCK + NEW_BLOCK


def test_failed_disk_of_a_running_server_can_be_given_up(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=3, disks=2)
    server = cluster.list_processes("server")[0]
    backup_path = back_up_etcd(cluster, tmp_path)
    cluster.stop_processes(server.name)
    (server.data_directory / "disk-2").unlink()
    lose_etcd(cluster)
    restore_etcd(cluster, backup_path, server.name)
    accept = ("rebuild", "accept", "--zone", "a")
    wait_until(lambda: "without one of its disks" in cluster.cli.run_failing(*accept),
               "the refusal names the disk", 60)
    removal = ("server", "remove", server.name, "--zone", "a", "--force")
    wait_until(lambda: "keeps running" in cluster.cli.try_run(*removal).stdout,
               "the disk is down and removed")
    accept_rebuild(cluster)
    cluster.create_volume("db", MIB)


def test_fence_outlives_etcd_and_an_old_disk_of_the_only_member_that_stored_it(
        start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=3)
    cluster.set_budget("0")  # The mirror stays a member.
    volume = cluster.create_volume("db", MIB)
    cluster.attach_volume("db")
    primary, mirror = volume["primary"], volume["mirror"]
    (spare,) = set(list_names(cluster, "server")) - {primary, mirror}
    disk_path = cluster.get_process(primary).data_directory / "disk"
    cluster.kill_processes(*list_names(cluster, "agent"))
    cluster.stop_processes(spare, mirror)
    cluster.stop_processes(primary)
    subprocess.run(["cp", "--sparse=always", disk_path, tmp_path / "image"], check=True)
    cluster.start_processes(primary)
    api = Api.load(cluster.config_path)

    def detach_volume():
        return api.send("POST", f"/v1/volumes/{volume['id']}/detach", {"force": True})

    def is_waiting_for_a_second_server():
        response = detach_volume()
        assert response.status == 503
        return "another server" in response.body["error"]["cause"]

    wait_until(is_waiting_for_a_second_server, "the primary alone has stored the detach")
    cluster.start_processes(spare)
    wait_until(lambda: detach_volume().status == 200, "the host is fenced")

    lose_etcd(cluster)
    cluster.kill_processes(primary)
    subprocess.run(["cp", "--sparse=always", tmp_path / "image", disk_path], check=True)
    restore_etcd(cluster, None, primary, mirror)
    accept_rebuild(cluster)
    assert cluster.get_volume("db")["attached_host"] is None


def test_purge_outlives_etcd_while_a_former_member_is_away(start_cluster):
    cluster = start_cluster(servers_per_zone=3)
    volume = cluster.create_volume("db", MIB)
    cluster.attach_volume("db")
    cluster.kill_processes(volume["mirror"])
    cluster.cli.run("volume", "detach", "a/db")
    cluster.wait_for_health("db", excluded_server=volume["mirror"], timeout_seconds=120)
    cluster.cli.run("volume", "delete", "a/db", "--purge")
    api = Api.load(cluster.config_path)

    def create_and_purge_volume(index):
        body = {"name": f"later-{index}", "size_bytes": MIB}
        created = wait_until(lambda: api.send("POST", "/v1/zones/a/volumes", body).body.get("id"),
                             f"{body} is created")
        wait_until(lambda: api.send("DELETE", f"/v1/volumes/{created}?purge=true").status < 300,
                   f"{body} is purged")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(create_and_purge_volume, range(REMEMBERED_TOMBSTONE_COUNT)))

    lose_etcd(cluster)
    restore_etcd(cluster, None, volume["mirror"])
    accept_rebuild(cluster)
    names = [entry["name"] for entry in cluster.cli.run("volume", "list")["volumes"]]
    assert not names

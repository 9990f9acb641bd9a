"""Changes that a loss of etcd can still undo."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, wait_until
from harness.api import Api
from harness.etcd_loss import accept_rebuild, list_names, lose_etcd, restore_etcd
from harness.known_issue import check_promise, mark_known_issue

REMEMBERED_TOMBSTONE_COUNT = 1024


@mark_known_issue("the only copy of a fence is lost with etcd and an unnoticed old disk")
def test_fence_of_a_lone_server_outlives_etcd_and_an_old_disk(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2)
    volume = cluster.create_volume("db", MIB)
    cluster.attach_volume("db")
    primary, mirror = volume["primary"], volume["mirror"]
    disk_path = cluster.get_process(primary).data_directory / "disk"
    cluster.kill_processes(*list_names(cluster, "agent"))
    cluster.stop_processes(mirror)
    cluster.stop_processes(primary)
    subprocess.run(["cp", "--sparse=always", disk_path, tmp_path / "image"], check=True)
    cluster.start_processes(primary)
    wait_until(lambda: cluster.cli.try_run("volume", "detach", "a/db", "--force").returncode == 0,
               "the host is fenced")

    lose_etcd(cluster)
    cluster.kill_processes(primary)
    subprocess.run(["cp", "--sparse=always", tmp_path / "image", disk_path], check=True)
    restore_etcd(cluster, None, primary, mirror)
    accept_rebuild(cluster)
    host = cluster.get_volume("db")["attached_host"]
    check_promise(host is None, f"the volume is attached to {host} again")


@mark_known_issue("later purges displace the tombstone that a former member has missed")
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
    check_promise(not names, f"the purged volumes {names} are listed")

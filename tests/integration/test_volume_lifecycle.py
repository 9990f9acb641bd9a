"""Undelete, protection, labels and rename."""

import json
from collections.abc import Callable

from harness import MIB, Cluster, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.api import Api

VOLUMES = "/v1/zones/a/volumes"


def wait_until_reported(cluster: Cluster, name: str) -> None:
    """Until then placement holds a reservation for the volume, which a purge does not release."""
    volume = cluster.get_volume(name)
    api = Api.load(cluster.config_path)
    expected_count = len(list_deleted_names(cluster)) + 1
    for server in (volume["primary"], volume["mirror"]):
        path = f"/v1/zones/a/servers/{server}/stop-forecast"
        wait_until(lambda: api.send("GET", path).body.get("pair_count") == expected_count,
                   "a report")


def list_deleted_names(cluster: Cluster) -> list[str]:
    return [volume["name"] for volume in cluster.cli.run("volume", "list-deleted")["volumes"]]


def test_purge_refuses_the_name_of_a_live_and_a_deleted_volume(cluster: Cluster) -> None:
    cli = cluster.cli
    deleted = cluster.create_volume("db", MIB)
    cli.run("volume", "delete", "a/db")
    live = cluster.create_volume("db", MIB)
    error = cli.run_failing("volume", "delete", "a/db", "--purge")
    assert live["id"] in error and deleted["id"] in error
    cli.run("volume", "delete", deleted["id"], "--purge")
    assert cluster.get_volume("a/db")["id"] == live["id"]
    cli.run("volume", "delete", "a/db", "--purge")
    assert cli.run("volume", "list")["volumes"] == list_deleted_names(cluster) == []


def test_undelete_returns_the_data_after_a_server_loss_and_name_reuse(cluster: Cluster) -> None:
    cli, data = cluster.cli, generate_data(3 * MIB)
    volume = cli.run("volume", "create", "db", "--zone", "a", "--size=3M", "--segment-size=1M")
    write_range(connect_nbd(cluster.attach_volume("a/db")), data)
    cli.run("volume", "detach", "a/db", "--force")
    assert cli.run("volume", "delete", "db")["restorable_until"]
    assert cli.run("volume", "list")["volumes"] == []
    cli.run_failing("volume", "attach", volume["id"])
    cluster.create_volume("db", MIB)
    cluster.kill_processes(volume["primary"])

    assert "--name" in cli.run_failing("volume", "undelete", "db")
    assert cli.run("volume", "undelete", "db", "--name", "old")["id"] == volume["id"]
    assert read_range(connect_nbd(cluster.attach_volume("a/old")), len(data)) == data
    assert cli.run("volume", "delete", "db", "--purge")["restorable_until"] is None
    assert "list-deleted" in cli.run_failing("volume", "undelete", "db")

    cli.run("volume", "detach", "a/old", "--force")
    cli.run("volume", "delete", "old")
    cli.run("volume", "delete", "old", "--purge")
    cli.run_failing("volume", "undelete", volume["id"])


def test_undelete_returns_snapshots_and_drops_a_pending_one(cluster: Cluster) -> None:
    cli, data = cluster.cli, generate_data(MIB)
    volume = cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("a/db"))
    write_range(handle, data)
    cli.run("snapshot", "create", "db@one")
    write_range(handle, b"n" * MIB)
    cli.run("volume", "detach", "a/db", "--force")
    cluster.set_budget("0")
    cluster.kill_processes(volume["mirror"])
    cli.run_failing("snapshot", "create", "db@pending", "--retries", 0, "--timeout", "2s")
    assert len(cli.run("snapshot", "list", "db")["snapshots"]) == 2
    cli.run("volume", "delete", "db")
    cli.run_failing("snapshot", "list", volume["id"])

    cli.run("volume", "undelete", "db")
    assert [entry["name"] for entry in cli.run("snapshot", "list", "db")["snapshots"]] == ["one"]
    reader = connect_nbd(cli.run("volume", "attach", "db@one", "--read-only")["nbd_uri"])
    assert read_range(reader, MIB) == data


def test_create_and_resize_purge_only_what_they_need(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(servers_per_zone=2, server_capacity="1GiB")
    for name in ("first", "second", "third"):
        cluster.create_volume(name, 280 * MIB)
        wait_until_reported(cluster, name)
        cluster.cli.run("volume", "delete", name)
    cluster.cli.run_failing("volume", "create", "huge", "--zone", "a", "--size", "2GiB")
    assert list_deleted_names(cluster) == ["third", "second", "first"]
    cluster.create_volume("db", 280 * MIB)
    assert list_deleted_names(cluster) == ["third", "second"]
    cluster.cli.run("volume", "resize", "db", "--size", 560 * MIB)
    assert list_deleted_names(cluster) == ["third"]


def test_create_purges_for_space_that_snapshots_have_taken(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(servers_per_zone=2, server_capacity="256MiB")
    for name in ("deleted", "db"):
        cluster.create_volume(name, 64 * MIB)
    cluster.cli.run("volume", "delete", "deleted")
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, generate_data(64 * MIB))
    cluster.cli.run("snapshot", "create", "db@one")
    write_range(handle, generate_data(64 * MIB, 1))
    wait_until(
        lambda: cluster.cli.run("volume", "max-size", "--zone", "a")["size_bytes"] < 70 * MIB,
        "placement knows the snapshot's space")
    cluster.create_volume("new", 80 * MIB)
    assert list_deleted_names(cluster) == []


def test_remirror_takes_the_space_of_deleted_volumes(start_cluster: Callable[..., Cluster]) -> None:
    """Both volumes are fully written, because a waiting writer needs room only for its data."""
    cluster = start_cluster(server_capacity="64MiB")
    volume = cluster.create_volume("db", 44 * MIB)
    cluster.create_volume("deleted", 44 * MIB)
    for name in ("deleted", "db"):
        handle = connect_nbd(cluster.attach_volume(f"a/{name}"))
        for offset in (0, 22 * MIB):
            write_range(handle, generate_data(22 * MIB), offset)
    cluster.cli.run("volume", "detach", "deleted", "--force")
    cluster.cli.run("volume", "delete", "deleted")
    assert list_deleted_names(cluster) == ["deleted"]
    cluster.kill_processes(volume["mirror"])
    write_range(handle, b"b" * 4096)
    assert list_deleted_names(cluster) == []


def test_undelete_respects_quotas_tenants_and_order(
    shared_cluster: Cluster, volume_name: str,
) -> None:
    operator = Api.load(shared_cluster.config_path)
    api = operator.create_tenant(volume_name, quota={"volume_count": 1})
    volume = api.call("POST", VOLUMES, {"name": "v", "size_bytes": MIB})
    key = {"Idempotency-Key": "k"}
    api.call("DELETE", f"{VOLUMES}/v", headers=key)
    usage = api.call("GET", "/v1/zones/a/usage")["tenants"][0]
    assert (usage["size_bytes"], usage["unmeasured_pair_count"]) == (0, 0)
    stranger = operator.create_tenant("stranger")
    assert stranger.send("POST", f"/v1/volumes/{volume['id']}/undelete").status == 404
    assert stranger.call("GET", "/v1/zones/a/deleted-volumes")["volumes"] == []

    api.call("POST", VOLUMES, {"name": "w", "size_bytes": MIB})
    assert api.send("POST", f"{VOLUMES}/v/undelete").error_code == "quota_exceeded"
    api.call("DELETE", f"{VOLUMES}/w?purge=true")
    for _ in range(2):
        assert api.call("POST", f"{VOLUMES}/v/undelete", headers=key)["id"] == volume["id"]
    assert api.send("DELETE", f"{VOLUMES}/v", headers=key).status == 409
    assert api.call("GET", f"{VOLUMES}/v")["restorable_until"] is None


def test_repeated_rename_spares_the_next_owner_of_the_name(
    shared_cluster: Cluster, volume_name: str,
) -> None:
    api = Api.load(shared_cluster.config_path).create_tenant(volume_name)
    volume = api.call("POST", VOLUMES, {"name": "v", "size_bytes": MIB})
    key = {"Idempotency-Key": "k"}
    api.call("PATCH", f"{VOLUMES}/v", {"name": "w"}, key)
    successor = api.call("POST", VOLUMES, {"name": "v", "size_bytes": MIB})
    assert api.call("PATCH", f"{VOLUMES}/v", {"name": "w"}, key)["id"] == volume["id"]
    assert api.send("PATCH", f"{VOLUMES}/v", {"name": "w"}).error_code == "already_exists"
    assert api.call("GET", f"{VOLUMES}/v")["id"] == successor["id"]
    for labels in ({"a b": "c"}, {"a": 1}, {"a": "x" * 129}, {f"k{i}": "v" for i in range(17)}):
        assert api.send("PATCH", f"{VOLUMES}/v", {"labels": labels}).status == 400
    largest = {f"{index:063}": "x" * 128 for index in range(16)}
    assert api.call("PATCH", f"{VOLUMES}/v", {"labels": largest})["labels"] == largest
    # The members must store the attachment beside the labels.
    write_range(connect_nbd(shared_cluster.attach_volume(successor["id"])), b"w" * 4096)


def test_labels_protection_and_rename(shared_cluster: Cluster, volume_name: str) -> None:
    cli = shared_cluster.cli
    volume_id = cli.run("volume", "create", volume_name, "--zone", "a", "--size", MIB, "--protect",
                        "--label", "team=a=b", "--label", "old=1")["id"]
    volume = cli.run("volume", "label", volume_id, "old=", f"case={volume_name}")
    assert volume["labels"] == {"team": "a=b", "case": volume_name}
    listed = cli.run("volume", "list", "--label", f"case={volume_name}")["volumes"]
    assert [entry["id"] for entry in listed] == [volume_id]
    assert "--undo" in cli.run_failing("volume", "delete", volume_id, "--purge")

    handle = connect_nbd(shared_cluster.attach_volume(volume_id))
    cli.run("volume", "rename", volume_name, volume_name + "2")
    write_range(handle, b"r" * 4096)
    cli.run("volume", "detach", volume_name + "2", "--force")
    cli.run("volume", "protect", volume_id, "--undo")
    cli.run("volume", "delete", volume_id)
    assert cli.run("volume", "undelete", volume_id)["labels"] == volume["labels"]


def test_purge_and_undelete_by_id_send_a_revision(cluster: Cluster) -> None:
    cli, volume_id = cluster.cli, cluster.create_volume("db")["id"]
    cli.run("volume", "delete", "db")
    cli.run("volume", "undelete", volume_id)
    cli.run("volume", "delete", "db")
    for _ in range(2):
        cli.run("volume", "delete", volume_id, "--purge")
    assert "can be restored" in cli.run_failing("volume", "undelete", volume_id)
    cluster.stop()
    targets = [json.loads(line)["target"] for line in cluster.read_logs()["api-1"].splitlines()
               if line.startswith("{")]
    assert ["revision=" in target for target in targets if volume_id in target] == [True] * 5

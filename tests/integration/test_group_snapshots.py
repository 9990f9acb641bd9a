"""Group snapshots through the command line and the API."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import ANY

import pytest

from harness import MIB, Cluster, connect_nbd, wait_until, write_range
from harness.api import Api
from harness.counters import (PERSISTENT, check_counters, encode_counter, open_writer,
                              read_counter, write_counters)
from harness.etcd_loss import accept_rebuild, lose_etcd, restore_etcd
from harness.metrics import wait_for_leader
from harness.vhost_user_client import VhostUserDisk

GROUPS = "/v1/zones/a/snapshot-groups"


@pytest.mark.sanitize
def test_cut_is_consistent_across_threads_layouts_and_front_ends(start_cluster: Any) -> None:
    cluster = start_cluster(metrics=True, set="agent.thread_count=3")
    cli = cluster.cli
    names = ["plain", "segmented", "encrypted", "unused", "detached"]
    options = {"segmented": ["--segment-size", MIB], "encrypted": ["--encrypt"]}
    for name in names:
        cli.run("volume", "create", name, "--zone", "a", "--size", 2 * MIB, *options.get(name, []))
    segmented_uri = cluster.attach_volume("segmented")
    attachment = cli.run("volume", "attach", "encrypted", "--protocol", "vhost-user-blk")
    disk = VhostUserDisk(attachment["vhost_user_socket"])
    cluster.attach_volume("unused")
    writers = [open_writer(cluster.attach_volume("plain")), open_writer(segmented_uri, MIB),
               disk.write_range, open_writer(segmented_uri)]
    faults = [
        lambda: None,
        lambda: cluster.restart_processes("agent-1"),
        lambda: cluster.kill_processes(cluster.get_volume("plain")["primary"]),
        lambda: cluster.kill_processes(wait_for_leader(cluster, "controller"))]
    minimums = []
    with write_counters(writers) as completed, ThreadPoolExecutor() as executor:
        for index, inject_fault in enumerate(faults):
            minimums.append(completed[0])
            call = executor.submit(cli.run, "snapshot", "create-group", f"s{index}", *names,
                                   "--zone", "a", *PERSISTENT)
            inject_fault()
            assert call.result()["volume_count"] == len(names)
    disk.close()
    for index, minimum in enumerate(minimums):
        check_counters([read_counter(cluster, f"a/{name}@s{index}", offset) for name, offset in [
            ("plain", 0), ("segmented", MIB), ("encrypted", 0), ("segmented", 0)]], minimum)


def test_degraded_volume_delays_the_group_and_no_write_to_another(cluster: Cluster) -> None:
    cli = cluster.cli
    for name in ("busy", "degraded"):
        cli.run("volume", "create", name, "--zone", "a", "--size", MIB, "--standby", "off",
                "--spread-group", "g")
    write_range(connect_nbd(cluster.attach_volume("degraded")), encode_counter(1))
    cluster.set_budget("0")
    victim = cluster.get_volume("degraded")["mirror"]
    with write_counters([open_writer(cluster.attach_volume("busy"))]) as completed:
        cluster.kill_processes(victim)
        cluster.wait_for_health("degraded", "degraded")
        api = Api.load(cluster.config_path)
        body = {"name": "s", "volumes": ["busy", "degraded"]}
        assert api.send("POST", GROUPS, body).error_code == "pending"
        assert "group snapshot" in cli.run_text("volume", "explain", "busy")
        expected_count = completed[0] + 200
        wait_until(lambda: completed[0] >= expected_count, "writes go on")
        assert api.call("GET", GROUPS)["groups"][0]["health"] == "pending"
        cluster.start_processes(victim)
        wait_until(lambda: api.call("GET", GROUPS)["groups"][0]["health"] == "healthy",
                   "the group is taken", 60)


def test_group_that_spans_hosts_or_migrates_is_refused(start_cluster: Any) -> None:
    cluster = start_cluster(agents=2)
    cli, other_host = cluster.cli, cluster.create_cli_for_agent("agent-2")
    for name in ("one", "two"):
        cluster.create_volume(name, MIB)
    cluster.attach_volume("one")
    other_host.run("volume", "attach", "two")
    assert "on one agent" in cli.run_failing("snapshot", "create-group", "s", "one", "two")
    cli.run("volume", "attach", "two", "--migrate")
    assert "live migration" in cli.run_failing("snapshot", "create-group", "s", "one", "two")
    assert cli.run("snapshot", "list", "one")["snapshots"] == []


def test_group_without_a_snapshot_name_is_refused(
        shared_cluster: Cluster, volume_name: str) -> None:
    cli = shared_cluster.cli
    data, wal = (shared_cluster.create_volume(f"{volume_name}-{role}", MIB) for role in "dw")
    for key in ("name", "id"):
        error = cli.run_failing("snapshot", "create-group", data[key], wal[key])
        assert "names a volume that the group would not include" in error
    assert cli.run("snapshot", "list", wal["id"])["snapshots"] == []
    group = cli.run("snapshot", "create-group", data["name"], data["id"], wal["name"])
    assert len(group["members"]) == 2


def test_calls_are_idempotent_and_confined_to_their_tenant(
        shared_cluster: Cluster, volume_name: str) -> None:
    operator = Api.load(shared_cluster.config_path)
    owner, stranger = (operator.create_tenant(f"{volume_name}-{role}") for role in ("o", "s"))
    ids = [api.call("POST", "/v1/zones/a/volumes", {"name": name, "size_bytes": MIB})["id"]
           for api, name in [(owner, "one"), (owner, "two"), (stranger, "one")]]
    create = ("POST", GROUPS, {"name": "s", "volumes": ["one", ids[1]]}, {"Idempotency-Key": "k"})
    group = owner.call(*create)
    path = "/v1/snapshot-groups/" + group["id"]
    assert owner.call(*create) == group
    assert owner.call("GET", path) == operator.call("GET", path) == group | {"revision": ANY}
    assert owner.call("GET", GROUPS)["groups"] == [group]
    assert stranger.call("GET", GROUPS)["groups"] == []
    for method, suffix in [("GET", ""), ("DELETE", ""), ("POST", "/revert")]:
        assert stranger.send(method, path + suffix).error_code == "not_found"
    for api, volumes, code in [
            (owner, [ids[0], ids[2]], "not_found"),
            (operator, [ids[0], ids[2]], "invalid_argument"),
            (owner, [], "invalid_argument"), (owner, ["one"] * 33, "invalid_argument"),
            (owner, ["one", 2], "invalid_argument"),
            (owner, [ids[0].replace("vol-a", "vol-b")], "invalid_argument")]:
        assert api.send("POST", GROUPS, {"name": "t", "volumes": volumes}).error_code == code
    assert owner.send(*create[:3]).error_code == "already_exists"

    owner.call("DELETE", f"/v1/volumes/{ids[0]}/snapshots/s")
    assert owner.call("GET", path)["health"] == "incomplete"
    assert "1 of the group's 2" in owner.send("POST", path + "/revert").body["error"]["cause"]
    for _ in range(2):
        owner.call("DELETE", path)
    assert owner.call("GET", f"/v1/volumes/{ids[1]}/snapshots")["snapshots"] == []


def test_quota_counts_all_snapshots_of_a_group(shared_cluster: Cluster, volume_name: str) -> None:
    operator = Api.load(shared_cluster.config_path)
    owner = operator.create_tenant(volume_name, quota={"size_bytes": 7 * MIB})
    for name in ("one", "two"):
        volume = owner.call("POST", "/v1/zones/a/volumes", {"name": name, "size_bytes": 2 * MIB})
        write_range(connect_nbd(shared_cluster.attach_volume(volume["id"])), b"x" * 2 * MIB)
        wait_until(lambda: shared_cluster.get_volume(volume["id"])["used_bytes"] == 2 * MIB,
                   "the servers report the data", 30)
    response = owner.send("POST", GROUPS, {"name": "s", "volumes": ["one", "two"]})
    assert response.error_code == "quota_exceeded"
    owner.call("POST", GROUPS, {"name": "s", "volumes": ["one"]})


def create_written_group(cluster: Cluster) -> Any:
    """Snapshot s of data and wal has the counter 1, and the detached volumes have 2."""
    cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", 2 * MIB,
                    "--segment-size", MIB)
    cluster.cli.run("volume", "create", "wal", "--zone", "a", "--size", MIB, "--encrypt")
    writers = [open_writer(cluster.attach_volume(name)) for name in ("data", "wal")]
    for write in writers:
        write(encode_counter(1))
    group = cluster.cli.run("snapshot", "create-group", "s", "data", "wal")
    for name, write in zip(("data", "wal"), writers):
        write(encode_counter(2))
        cluster.cli.run("volume", "detach", name, "--force")
    return group


def test_delayed_revert_does_not_apply_after_a_later_one(cluster: Cluster) -> None:
    group, api = create_written_group(cluster), Api.load(cluster.config_path)
    path = f"/v1/snapshot-groups/{group['id']}"
    delayed = f"{path}/revert?revision={api.call('GET', path)['revision']}"
    cluster.cli.run("snapshot", "revert-group", group["id"])
    assert api.send("POST", delayed).status == 412
    assert api.send("POST", delayed[:-1]).status == 400
    api.call("POST", f"{path}/revert?revision={api.call('GET', path)['revision']}")


def test_group_is_cloned_and_reverted_after_a_loss_of_etcd(cluster: Cluster) -> None:
    cli = cluster.cli
    group = create_written_group(cluster)
    lose_etcd(cluster)
    restore_etcd(cluster, None)
    accept_rebuild(cluster)
    wait_until(lambda: cli.run("snapshot", "list-groups", "--zone", "a", *PERSISTENT)["groups"]
               == [group], "the group is listed again", 60)
    cli.run("snapshot", "clone-group", group["id"], "--suffix=-copy", *PERSISTENT)
    assert [read_counter(cluster, name) for name in ("data-copy", "wal-copy")] == [1, 1]

    cluster.attach_volume("wal")
    assert "detach all" in cli.run_failing("snapshot", "revert-group", "data@s")
    assert [read_counter(cluster, name) for name in ("data", "wal")] == [2, 2]
    cli.run("snapshot", "revert-group", "data@s")
    assert [read_counter(cluster, name) for name in ("data", "wal")] == [1, 1]
    cli.run("snapshot", "delete-group", "wal@s")
    assert cli.run("snapshot", "list-groups", "--zone", "a")["groups"] == []


@pytest.mark.parametrize("is_region_store", [False, True])
def test_backup_and_restore_keep_a_group_together(
        start_cluster: Any, tmp_path: Path, is_region_store: bool) -> None:
    directory = tmp_path / "store"
    directory.mkdir()
    cluster = start_cluster(servers_per_zone=2,
                            set=f"api.backup_stores.main.url={directory.as_uri()}")
    cli, url = cluster.cli, "store://main" if is_region_store else directory.as_uri()
    group = create_written_group(cluster)
    alone = cli.run("backup", "create", "wal@s", "--to", url)
    restore = ("backup", "restore", alone["id"], "--from", url, "--zone", "a", "--group")
    assert "only 1 of the 2 volumes" in cli.run_failing(*restore, "--suffix=-new")
    assert len(cli.run("volume", "list")["volumes"]) == 2
    backups = cli.run("backup", "create", "wal@s", "--to", url, "--group")["members"]
    assert [backup["group_id"] for backup in backups] == [group["id"]] * 2
    assert len(cli.run("backup", "verify", alone["id"], "--from", url, "--group")["members"]) == 2

    # Whichever volume is restored first, the damage of the other keeps it from being attached.
    for index, backup in enumerate(backups):
        packs = [path for path in directory.rglob("*") if path.is_file() and "pack" in str(
            path.relative_to(directory)) and backup["id"].split("-")[1] in str(path)]
        contents = [path.read_bytes() for path in packs]
        for path in packs:
            path.write_bytes(b"damaged")
        assert "is not confirmed" in cli.run_failing(*restore, f"--suffix=-{index}")
        for name in ("data", "wal"):
            assert "restore" in cli.run_failing("volume", "attach", f"{name}-{index}")
        for path, content in zip(packs, contents):
            path.write_bytes(content)
        cli.run(*restore, f"--suffix=-{index}")
    for name, index in itertools.product(("data", "wal"), range(2)):
        assert read_counter(cluster, f"{name}-{index}") == 1
    replacements = cli.run("backup", "create", "wal@s", "--to", url, "--group", "--full")["members"]
    deletion = ("backup", "delete", backups[0]["id"], "--from", url, "--group")
    assert "several backups of volume" in cli.run_failing(*deletion)
    for backup_id in {backup["id"] for backup in [alone, *backups]}:
        cli.run("backup", "delete", backup_id, "--from", url)
    cli.run("backup", "verify", replacements[0]["id"], "--from", url, "--group")
    cli.run("backup", "delete", replacements[0]["id"], "--from", url, "--group")
    assert cli.run("backup", "list", "--from", url)["backups"] == []

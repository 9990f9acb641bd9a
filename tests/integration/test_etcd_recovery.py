import contextlib
import itertools
import json
import os
import re
import shlex
import shutil
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd
import pytest

from harness import (
    Cluster, Process, connect_nbd, generate_data, read_range, wait_until, write_range)
from harness.etcd_loss import accept_rebuild, list_backup_arguments, list_names, lose_etcd
from harness.metrics import read_metrics

DATA_SIZE = 1024 * 1024


def create_written_volume(cluster: Cluster, name: str, seed: int) -> str:
    cluster.create_volume(name)
    uri = cluster.attach_volume(name)
    write_range(connect_nbd(uri), generate_data(DATA_SIZE, seed))
    return uri


def wait_until_serving(cluster: Cluster) -> None:
    wait_until(lambda: cluster.cli.try_run("server", "list", "--zone", "a").returncode == 0,
               "the controller serves", 60)


def run_etcdctl(member: Process, *arguments: str, value: bytes = b"") -> bytes:
    directory = member.config_path.parent
    return subprocess.check_output([
        "etcdctl", "--endpoints", f"https://{member.address}", "--cacert", directory / "ca.pem",
        "--cert", directory / "certificate.pem", "--key", directory / "key.pem", *arguments],
        input=value)


def list_members(member: Process) -> dict[str, Any]:
    output = run_etcdctl(member, "member", "list", "--write-out", "json")
    return {entry.get("name"): entry for entry in json.loads(output)["members"]}


def test_restore_recovers_changes_made_after_the_backup(cluster: Cluster, tmp_path: Path) -> None:
    backup_path = tmp_path / "zone.backup"
    uris = {"moved": create_written_volume(cluster, "moved", 0)}
    cluster.create_volume("deleted")
    cluster.set_budget("35%")
    budget = cluster.get_recovery_status()["budget"]
    cluster.cli.run(*list_backup_arguments(cluster, "backup", backup_path))
    assert backup_path.stat().st_mode & 0o077 == 0

    cluster.cli.run("volume", "delete", "deleted")
    uris["new"] = create_written_volume(cluster, "new", 1)
    old_primary = cluster.get_volume("moved")["primary"]
    cluster.kill_processes(old_primary)
    write_range(connect_nbd(uris["moved"]), generate_data(DATA_SIZE, 2))
    cluster.wait_for_health("moved", excluded_server=old_primary)
    expected_ids = {name: cluster.get_volume(name)["id"] for name in uris}
    new_volume = cluster.get_volume("new")
    has_restarted_member = old_primary in (new_volume["primary"], new_volume["mirror"])

    lose_etcd(cluster)
    cluster.cli.run(*list_backup_arguments(cluster, "restore", backup_path))
    cluster.start_processes(old_primary, *list_names(cluster, "controller", "placement"))
    wait_until_serving(cluster)

    volumes = cluster.cli.run("volume", "list")["volumes"]
    assert {volume["name"]: volume["id"] for volume in volumes} == expected_ids
    assert cluster.get_recovery_status()["budget"] == budget
    for name, seed in (("moved", 2), ("new", 1)):
        if name == "new" and has_restarted_member:  # Any other volume needs no operator.
            accept_rebuild(cluster)
        handle = connect_nbd(uris[name])
        assert read_range(handle, DATA_SIZE) == generate_data(DATA_SIZE, seed)
        write_range(handle, generate_data(4096))
        cluster.wait_for_health(name)


@pytest.mark.parametrize("remedy", ["remove", "start"])
def test_missing_server_blocks_only_its_own_volumes_after_a_rebuild(
        cluster: Cluster, remedy: str) -> None:
    uri = create_written_volume(cluster, "data", 0)
    lost_server = cluster.get_volume("data")["mirror"]
    for index in itertools.count():
        other_name = f"other-{index}"
        cluster.create_volume(other_name)
        other = cluster.get_volume(other_name)
        if lost_server not in (other["primary"], other["mirror"]):
            break
    handle = connect_nbd(uri)
    lose_etcd(cluster)
    cluster.kill_processes(lost_server)
    cluster.start_processes(*list_names(cluster, "controller", "placement"))
    wait_until(lambda: lost_server in cluster.cli.try_run("volume", "show", "a/data").stdout,
               "the controller has rebuilt the records", 60)

    write_range(connect_nbd(cluster.attach_volume(other_name)), generate_data(4096))
    assert cluster.get_volume("data")["health"] == "unavailable"
    assert lost_server in cluster.cli.run_failing("volume", "resize", "a/data", "--size", "1GiB")
    # The primary has a lease, which must not cover this volume.
    read_cookie = handle.aio_pread(buffer := nbd.Buffer(4096), 0)
    handle.poll(1000)
    assert not handle.aio_command_completed(read_cookie)

    if remedy == "remove":
        accept_rebuild(cluster, lost_server)
    else:
        cluster.start_processes(lost_server)
        accept_rebuild(cluster)
    write_range(handle, generate_data(4096), DATA_SIZE)
    assert read_range(handle, DATA_SIZE) == generate_data(DATA_SIZE, 0)
    assert buffer.to_bytearray() == generate_data(DATA_SIZE, 0)[:4096]
    cluster.wait_for_health("data", excluded_server=lost_server if remedy == "remove" else "")


def test_volume_on_unknown_late_servers_waits_and_keeps_its_data(cluster: Cluster) -> None:
    handle = connect_nbd(create_written_volume(cluster, "data", 0))
    first, second = (cluster.get_volume("data")[role] for role in ("primary", "mirror"))
    cluster.kill_processes(first)
    write_range(handle, generate_data(DATA_SIZE, 1))
    cluster.wait_for_health("data", excluded_server=first)
    cluster.cli.run("server", "drain", second, "--zone", "a")
    cluster.wait_for_health("data", excluded_server=second)
    members = [cluster.get_volume("data")[role] for role in ("primary", "mirror")]

    lose_etcd(cluster)
    cluster.kill_processes(*members)
    cluster.cli.run(*list_backup_arguments(cluster, "restore", "--without-backup"))
    cluster.start_processes(first, *list_names(cluster, "controller", "placement"))
    read_cookie = handle.aio_pread(buffer := nbd.Buffer(DATA_SIZE), 0)
    wait_until(lambda: "unavailable" in cluster.cli.try_run("volume", "show", "a/data").stdout,
               "the controller has rebuilt the records", 60)
    handle.poll(1000)
    assert not handle.aio_command_completed(read_cookie)
    cluster.cli.run_failing("volume", "create", "new", "--zone", "a", "--size", "1M",
                            "--retries", "0")
    assert cluster.cli.run("volume", "list")["unreachable_zones"] == ["a"]

    cluster.start_processes(*members)
    wait_until(lambda: "rebuild accept" in cluster.cli.try_run("status").stdout, "status asks")
    accept_rebuild(cluster)
    write_range(handle, generate_data(4096), DATA_SIZE)
    assert read_range(handle, DATA_SIZE) == generate_data(DATA_SIZE, 1)
    assert buffer.to_bytearray() == generate_data(DATA_SIZE, 1)
    assert "there is no volume" in cluster.cli.run_failing("volume", "show", "a/unknown")
    assert cluster.cli.run("volume", "list")["unreachable_zones"] == []


def test_restore_revives_no_deleted_volume_and_no_revoked_token(
        start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(metrics=True, servers_per_zone=3)
    cluster.set_budget("0")  # The mirror stays a member.
    backup_path = tmp_path / "zone.backup"
    create_written_volume(cluster, "data", 0)
    primary, mirror = (cluster.get_volume("data")[role] for role in ("primary", "mirror"))
    issued = cluster.cli.run("token", "issue", "acme")
    token_config = cluster.directory / "acme.toml"
    token_config.write_text(re.sub(r"(?m)^token = .*", f"token = '{issued['token']}'",
                                   (cluster.directory / "client.toml").read_text()))
    cluster.cli.run("volume", "list", "--config", token_config)
    cluster.cli.run(*list_backup_arguments(cluster, "backup", backup_path))

    cluster.cli.run("token", "revoke", issued["claims"]["id"])
    cluster.kill_processes(mirror, *list_names(cluster, "agent"))
    cluster.cli.run("volume", "detach", "a/data", "--force")
    cluster.cli.run("volume", "delete", "a/data", "--purge")
    wait_until(lambda: not any(value for series, value in read_metrics(cluster, primary).items()
                               if series.startswith("server_provisioned_bytes")),
               "the primary has stored the deletion")
    lose_etcd(cluster)
    cluster.kill_processes(*list_names(cluster, "api"))
    cluster.cli.run(*list_backup_arguments(cluster, "restore", backup_path))
    cluster.start_processes(mirror, *list_names(cluster, "controller", "placement", "api"))
    wait_until_serving(cluster)

    assert "revoked" in cluster.cli.run_failing("volume", "list", "--config", token_config)
    wait_until(lambda: cluster.cli.try_run("rebuild", "accept", "--zone", "a").returncode == 0,
               "all servers have reported", 60)
    assert cluster.cli.run("volume", "list")["volumes"] == []


def test_cloned_disk_is_refused_and_leaves_the_original_intact(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(servers_per_zone=2)
    handle = connect_nbd(create_written_volume(cluster, "data", 0))
    original, clone = (cluster.get_process(cluster.get_volume("data")[role])
                       for role in ("primary", "mirror"))
    cluster.stop_processes(clone.name, original.name)
    subprocess.run(["cp", "--sparse=always", original.data_directory / "disk",
                    clone.data_directory / "disk"], check=True)
    cluster.start_processes(original.name)
    assert read_range(handle, DATA_SIZE) == generate_data(DATA_SIZE, 0)

    cluster.start_processes(clone.name)
    wait_until(lambda: f"{clone.name} is refused" in cluster.cli.try_run("status").stdout,
               "status names the clone", 60)
    cluster.stop_processes(clone.name, original.name)
    cluster.start_processes(original.name)
    assert read_range(handle, DATA_SIZE) == generate_data(DATA_SIZE, 0)


def test_warning_about_a_stalled_member_stays_out_of_the_json_output(
        cluster: Cluster, tmp_path: Path) -> None:
    cluster.pause_processes(list_names(cluster, "etcd")[0])
    result = cluster.cli.try_run(
        *list_backup_arguments(cluster, "backup", tmp_path / "backup"), "--json")
    assert "has stalled" in result.stderr
    assert json.loads(result.stdout)


def test_restore_refuses_a_live_etcd_and_a_damaged_backup(cluster: Cluster, tmp_path: Path) -> None:
    backup_path = tmp_path / "zone.backup"
    cluster.cli.run(*list_backup_arguments(cluster, "backup", backup_path))
    restore = list_backup_arguments(cluster, "restore", backup_path)
    assert "not empty" in cluster.cli.run_failing(*restore)
    backup_path.write_bytes(backup_path.read_bytes()[:-1])
    assert "truncated or damaged" in cluster.cli.run_failing(*restore)
    cluster.create_volume("unharmed")


def test_backup_replaces_only_a_backup(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "file"
    path.write_text("other content")
    backup = list_backup_arguments(cluster, "backup", path)
    assert "is not a backup" in cluster.cli.run_failing(*backup)
    assert path.read_text() == "other content"
    path.write_text("")
    for _ in range(2):
        cluster.cli.run(*backup)


def test_restore_reads_a_backup_of_the_documented_zone_size(
        cluster: Cluster, tmp_path: Path) -> None:
    backup_path = tmp_path / "zone.backup"
    cluster.cli.run(*list_backup_arguments(cluster, "backup", backup_path))
    # As large as that of 1.4 million volumes. Only a restore that reads it all finds the damage.
    os.truncate(backup_path, 450 * DATA_SIZE)
    restore = list_backup_arguments(cluster, "restore", backup_path)
    assert "truncated or damaged" in cluster.cli.run_failing(*restore)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replaced_member_votes_only_after_catching_up(
    cluster: Cluster, tmp_path: Path, disk: str
) -> None:
    member, second, third = cluster.list_processes("etcd")
    raft_directory = member.data_directory / "member"
    replace = ["etcd", "replace-member", "--member-config", member.config_path,
               "--endpoint", second.address]
    assert "is running" in cluster.cli.run_failing(*replace)
    old_id = list_members(second)[member.name]["ID"]

    shutil.copytree(raft_directory, tmp_path / "old")
    cluster.create_volume("before")
    cluster.kill_processes(member.name)
    shutil.rmtree(raft_directory)
    if disk == "old":
        shutil.copytree(tmp_path / "old", raft_directory)

    assert "has not caught up" in cluster.cli.run_failing(*replace, "--timeout", "1s")
    members = list_members(second).values()
    assert [entry["ID"] != old_id for entry in members] == [True] * 3
    assert sum(entry.get("isLearner", False) for entry in members) == 1

    start = [cluster.cli.executable, "dev", "start", "--dir", cluster.directory, member.name]
    cluster.cli.run(*replace, "--start", shlex.join(map(str, start)))
    assert not list_members(second)[member.name].get("isLearner")
    cluster.kill_processes(third.name)
    cluster.create_volume("after")
    assert cluster.get_volume("before")["name"] == "before"


def test_lost_member_is_replaced_under_another_name_and_address(
        cluster: Cluster, tmp_path: Path) -> None:
    lost, second, third = cluster.list_processes("etcd")
    config = json.loads(lost.config_path.read_text())
    with socket.create_server(("127.0.0.1", 0)) as client, \
            socket.create_server(("127.0.0.1", 0)) as peer:
        client_url, peer_url = (
            f"https://127.0.0.1:{listener.getsockname()[1]}" for listener in (client, peer))
    config_path = lost.config_path.with_name("successor.yaml")
    config_path.write_text(json.dumps(config | {
        "name": "successor", "data-dir": str(tmp_path / "successor"),
        "listen-client-urls": client_url, "advertise-client-urls": client_url,
        "listen-peer-urls": peer_url, "initial-advertise-peer-urls": peer_url}))
    replace = ["etcd", "replace-member", "--member-config", config_path,
               "--endpoint", second.address]
    assert "is running" in cluster.cli.run_failing(*replace, "--replaces", lost.name)
    cluster.kill_processes(lost.name)
    assert f"--replaces {lost.name}" in cluster.cli.run_failing(*replace)

    replace += ["--replaces", lost.name]
    assert "has not caught up" in cluster.cli.run_failing(*replace, "--timeout", "1s")
    with subprocess.Popen(["etcd", "--config-file", config_path], cwd=config_path.parent,
                          stderr=subprocess.DEVNULL) as successor:
        try:
            wait_until(lambda: "successor" in list_members(second), "the learner has started", 60)
            cluster.cli.run(*replace)
            assert set(list_members(second)) == {"successor", second.name, third.name}
            cluster.kill_processes(third.name)
            cluster.create_volume("after")
        finally:
            successor.kill()


def test_full_etcd_is_reported_and_defragmented(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metrics=True, servers_per_zone=2)
    members = cluster.list_processes("etcd")
    names = list_names(cluster, "etcd")
    option = ("--controller-config", cluster.list_processes("controller")[0].config_path)
    handle = connect_nbd(create_written_volume(cluster, "data", 0))
    cluster.stop_processes(names[0])
    assert members[0].address in cluster.cli.run_failing("etcd", "status", *option)
    assert "without a quorum" in cluster.cli.run_failing("etcd", "defragment", *option)

    cluster.stop_processes(*names)
    for member in members:
        config = json.loads(member.config_path.read_text())
        member.config_path.write_text(json.dumps(config | {"quota-backend-bytes": 4 * DATA_SIZE}))
    cluster.start_processes(*names)
    wait_until_serving(cluster)

    def fill_etcd() -> bool:
        with contextlib.suppress(subprocess.CalledProcessError):
            run_etcdctl(members[0], "put", "filler", value=b"x" * (DATA_SIZE // 2))
        return "etcd is full" in cluster.cli.try_run("etcd", "status", *option).stderr

    wait_until(fill_etcd, "etcd is full", 60)
    wait_until(lambda: read_metrics(cluster, "a-controller-1").get("etcd_full"), "it is reported")
    wait_until(lambda: "etcd defragment" in cluster.cli.try_run("status").stdout, "status shows it")
    assert "is full" in cluster.cli.run_failing(
        "volume", "create", "refused", "--zone", "a", "--size", "1M")
    write_range(handle, generate_data(DATA_SIZE, 1))

    status = cluster.cli.run("etcd", "defragment", *option)
    assert sorted(member["state"] for member in status["members"]) == ["follower"] * 2 + ["leader"]
    assert max(member["database_bytes"] for member in status["members"]) < 2 * DATA_SIZE
    wait_until_serving(cluster)
    cluster.create_volume("accepted")
    assert read_range(handle, DATA_SIZE) == generate_data(DATA_SIZE, 1)


def test_segmented_volume_is_rebuilt_from_its_servers(cluster: Cluster) -> None:
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", "3M", "--segment-size", "1M")
    volume = cluster.cli.run("volume", "resize", "a/db", "--size", 5 * DATA_SIZE)
    handle = connect_nbd(cluster.attach_volume("a/db"))
    data = generate_data(5 * DATA_SIZE)
    write_range(handle, data)
    lose_etcd(cluster)
    cluster.start_processes(*list_names(cluster, "controller", "placement"))
    wait_until(lambda: "healthy" in cluster.cli.try_run("volume", "show", "a/db").stdout,
               "the controller has rebuilt the records", 60)
    rebuilt = cluster.wait_for_health("a/db")
    assert (rebuilt["id"], len(rebuilt["segments"])) == (volume["id"], 5)
    assert read_range(handle, len(data)) == data
    write_range(handle, data[::-1])

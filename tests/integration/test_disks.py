"""A server starts only on its own, explicitly formatted disk."""

import os
import shutil
import subprocess

import pytest

from harness import (MIB, REPOSITORY_ROOT, Cli, connect_nbd, generate_data, read_range, wait_until,
                     write_range)
from harness.etcd_loss import accept_rebuild, lose_etcd, restore_etcd

OPTIONS = {"servers_per_zone": 2, "server_capacity": "64MiB"}
DATA = generate_data(MIB)


def get_disk_path(server):
    return server.data_directory / "disk"


def get_start_error(cluster, server):
    return cluster.cli.run_failing("dev", "start", "--dir", cluster.directory, server.name)


def write_volume(cluster):
    """Returns the volume's id and NBD URI."""
    volume_id = cluster.create_volume("db", MIB)["id"]
    uri = cluster.attach_volume("db")
    write_range(connect_nbd(uri), DATA)
    return volume_id, uri


def test_missing_or_foreign_disk_is_refused_and_the_right_one_still_serves(start_cluster, tmp_path):
    cluster, other_cluster = start_cluster(**OPTIONS), start_cluster(**OPTIONS)
    other_cluster.stop()
    _, uri = write_volume(cluster)
    server = cluster.get_process("a-server-1")
    cluster.stop_processes(server.name, "a-server-2")
    get_disk_path(server).rename(tmp_path / "own")
    assert "does not exist" in get_start_error(cluster, server)
    assert not get_disk_path(server).exists()

    get_disk_path(other_cluster.get_process(server.name)).rename(get_disk_path(server))
    assert "of another region" in get_start_error(cluster, server)
    assert "formatted already" in Cli().run_failing(
        "disk", "format", "--config", server.config_path)

    (tmp_path / "own").rename(get_disk_path(server))
    cluster.start_processes(server.name, "a-server-2")
    assert read_range(connect_nbd(uri), MIB) == DATA


def test_last_copy_survives_a_zeroed_label_and_an_erase_command(start_cluster):
    cluster = start_cluster(shards=2, **OPTIONS)
    volume_id, uri = write_volume(cluster)
    servers = cluster.list_processes("server")
    assert "in use" in Cli().run_failing("disk", "erase", "--force", get_disk_path(servers[0]))
    cluster.stop_processes(*(server.name for server in servers))
    for server in servers:
        path = get_disk_path(server)
        assert Cli().run("disk", "show", path)["replicas"] == [volume_id]
        assert "last copy" in Cli().run_failing("disk", "erase", path)
        with path.open("r+b") as disk:
            disk.write(bytes(MIB))
        assert "has no label" in get_start_error(cluster, server)
        assert "has no label" in Cli().run_failing("disk", "format", "--config", server.config_path)
        assert "has no label" in Cli().run_failing("disk", "erase", path)
        Cli().run("disk", "relabel", "--config", server.config_path)
        cluster.start_processes(server.name)
    assert read_range(connect_nbd(uri), MIB) == DATA


def test_drained_disk_is_erased_and_formatted_with_fewer_shards(start_cluster):
    cluster = start_cluster(shards=2, **OPTIONS | {"servers_per_zone": 3})
    _, uri = write_volume(cluster)
    server = cluster.get_process(cluster.get_volume("db")["primary"])
    cluster.cli.run("server", "drain", server.name, "--zone", "a")
    cluster.stop_processes(server.name)
    Cli().run("disk", "erase", get_disk_path(server))
    assert "is not formatted" in get_start_error(cluster, server)
    server.config_path.write_text(
        server.config_path.read_text().replace("shard_count = 2", "shard_count = 1"))
    Cli().run("disk", "format", "--config", server.config_path)
    cluster.start_processes(server.name)

    def is_up_with_one_shard():
        entry, = (entry for entry in cluster.cli.run("server", "list", "--zone", "a")["servers"]
                  if entry["name"] == server.name)
        return entry["is_up"] and (entry["shard_count"], entry["capacity_bytes"]) == (1, 64 * MIB)

    wait_until(is_up_with_one_shard, f"{server.name} is up with one shard", 60)
    assert read_range(connect_nbd(uri), MIB) == DATA


def test_forced_relabel_serves_the_volumes_after_a_loss_of_the_pki(start_cluster):
    cluster = start_cluster(shards=2, **OPTIONS)
    write_volume(cluster)
    cluster.cli.run("volume", "detach", "db")
    names = [process.name for process in cluster.list_processes()]
    cluster.stop()
    for name in ("pki", "config"):
        shutil.rmtree(cluster.directory / name)
    (cluster.directory / "client.toml").unlink()
    assert "belongs to zone" in Cli().run_failing("dev", "up", "--dir", cluster.directory)
    cluster.stop()
    for server in cluster.list_processes("server"):
        Cli().run_failing("disk", "relabel", "--config", server.config_path)
        Cli().run("disk", "relabel", "--force", "--config", server.config_path)
    cluster.start_processes(*names)
    lose_etcd(cluster)
    restore_etcd(cluster, None)
    accept_rebuild(cluster)
    cluster.wait_for_health("db")
    assert read_range(connect_nbd(cluster.attach_volume("db")), MIB) == DATA


def test_released_disk_gets_no_label_from_a_zone_that_has_not_accepted_it(start_cluster, tmp_path):
    cluster = start_cluster(**OPTIONS)
    server = cluster.get_process("a-server-1")
    cluster.stop()
    subprocess.run(["tar", "--extract", "--no-same-owner", "--directory", tmp_path, "--file",
                    REPOSITORY_ROOT / "tests/fixtures/format-2.tar.xz"], check=True)
    shutil.move(tmp_path / server.name / "disk", get_disk_path(server))
    cluster.start_processes(server.name)  # No controller runs.
    cluster.stop_processes(server.name)
    disk = Cli().run("disk", "show", get_disk_path(server))
    assert disk["replicas"] and disk["zone_identity"] is None


def test_memory_is_not_taken_for_a_disk(start_cluster):
    server = start_cluster(**OPTIONS).get_process("a-server-1")
    path = f"/dev/shm/bulkhead-test-{os.urandom(8).hex()}"
    config_path = server.config_path.with_name("edited.toml")
    config_path.write_text(server.config_path.read_text().replace("allow_memory_disk = true", "")
                           .replace(f"../../data/{server.name}/disk", path))
    assert "allow_memory_disk" in Cli().run_failing("disk", "format", "--config", config_path)
    assert "does not exist" in Cli().run_failing("server", "--config", config_path)
    assert not os.path.exists(path)


@pytest.mark.skipif(os.geteuid() != 0, reason="a loop device needs root")
def test_erased_device_holds_only_zeros_and_can_be_formatted_again(start_cluster):
    cluster = start_cluster(**OPTIONS)
    write_volume(cluster)
    cluster.stop()
    server = cluster.get_process("a-server-1")
    path = get_disk_path(server)
    device = subprocess.check_output(["losetup", "--find", "--show", path], text=True).strip()
    try:
        assert "last copy" in Cli().run_failing("disk", "erase", device)
        Cli().run("disk", "erase", "--force", device)
        assert not path.read_bytes().strip(b"\0")
        server.config_path.write_text(
            server.config_path.read_text().replace(f"../../data/{server.name}/disk", device))
        disk_id = Cli().run("disk", "format", "--config", server.config_path)["disk_id"]
        assert Cli().run("disk", "show", device)["disk_id"] == disk_id
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)

"""One server process runs several disks, which fail and are replaced one at a time."""

import concurrent.futures
import os
import shutil
import subprocess

import pytest

from harness import MIB, Cli, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.loop_device import attach_loop_device
from harness.metrics import read_metrics, request_endpoint
from harness.zone_load import (attach_volumes, list_servers, start_load, verify_load,
                               wait_until_healthy)

SERVER = "a-server-1"


def wait_for_shards(cluster, name, up_count, total_count):
    def find_match():
        server = list_servers(cluster)[name]
        counts = (server["up_shard_count"], server["shard_count"])
        return server if counts == (up_count, total_count) else None

    return wait_until(find_match, f"{name} has {up_count} of {total_count} shards up", 60)


def fill_disks(cluster, count):
    """Creates volumes that each take a whole disk. Returns their data by NBD URI."""
    data_by_uri = {volume["nbd_uri"]: generate_data(MIB)
                   for volume in attach_volumes(cluster, count, "60MiB")}
    for uri, data in data_by_uri.items():
        write_range(connect_nbd(uri), data)
    return data_by_uri


def verify_data(data_by_uri):
    for uri, data in data_by_uri.items():
        assert read_range(connect_nbd(uri), MIB) == data


def test_disks_add_up_and_replicas_never_share_a_server(start_cluster):
    cluster = start_cluster(servers_per_zone=2, disks=3, server_capacity="64MiB")
    data_by_uri = fill_disks(cluster, 3)
    for server in list_servers(cluster).values():
        assert (server["capacity_bytes"], server["provisioned_bytes"]) == (192 * MIB, 180 * MIB)
        assert server["bandwidth_bytes_per_second"] == pytest.approx(1.25e9)
    cluster.kill_processes(SERVER)
    verify_data(data_by_uri)
    cluster.cli.run_failing("volume", "create", "small", "--zone", "a", "--size", "1MiB")


def test_reordered_disks_keep_their_nodes(start_cluster):
    cluster = start_cluster(servers_per_zone=2, disks=2, server_capacity="64MiB")
    cluster.disable_standbys()
    data_by_uri = fill_disks(cluster, 2)
    directory = cluster.get_process(SERVER).data_directory
    cluster.stop_processes(SERVER)
    for source, target in (("disk", "spare"), ("disk-2", "disk"), ("spare", "disk-2")):
        (directory / source).rename(directory / target)
    cluster.start_processes(SERVER)
    wait_for_shards(cluster, SERVER, 2, 2)
    wait_until_healthy(cluster)
    assert cluster.get_recovery_status()["copied_bytes_total"] == 0
    cluster.kill_processes("a-server-2")
    verify_data(data_by_uri)


def test_missing_disk_is_not_replaced_and_starts_when_it_appears(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, disks=2, server_capacity="64MiB", metrics=True)
    data_by_uri = fill_disks(cluster, 2)
    server = cluster.get_process(SERVER)
    cluster.stop_processes(SERVER)
    shutil.move(server.data_directory / "disk", tmp_path / "disk")
    cluster.start_processes(SERVER)
    assert wait_for_shards(cluster, SERVER, 1, 2)["state"] == "partial"
    wait_until(lambda: sorted(cluster.get_volume(f"volume-{index}")["health"] for index in (0, 1))
               == ["degraded", "healthy"], "only the missing disk's volume is degraded")
    status, text = request_endpoint(cluster, server, "/healthz")
    assert status == 503 and "does not exist" in text
    assert "--disk" in Cli().run_failing("disk", "format", "--config", server.config_path)
    assert not (server.data_directory / "disk").exists()

    shutil.move(tmp_path / "disk", server.data_directory / "disk")
    wait_for_shards(cluster, SERVER, 2, 2)
    wait_until_healthy(cluster)
    assert not any("is replaced" in log for log in cluster.read_logs().values())
    cluster.kill_processes("a-server-2")
    verify_data(data_by_uri)


@pytest.mark.skipif(os.geteuid() != 0, reason="a loop device needs root")
def test_failing_disk_takes_only_its_replicas_and_is_replaced_online(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, disks=2, shards=2, server_capacity="128MiB",
                            metrics=True)
    server = cluster.get_process(SERVER)
    path = server.data_directory / "disk"
    cluster.stop_processes(SERVER)
    shutil.move(path, tmp_path / "disk")
    with attach_loop_device(tmp_path / "disk") as device:
        path.symlink_to(device)
        cluster.start()
        pid = cluster.get_process(SERVER).pid
        volumes = attach_volumes(cluster, 4, "40MiB")  # One on each shard.
        cluster.start(servers_per_zone=3)
        with start_load(cluster, volumes) as load:
            os.truncate(tmp_path / "disk", MIB)
            subprocess.run(["losetup", "--set-capacity", device], check=True)
            wait_until(lambda: read_metrics(cluster, SERVER)[
                'server_disks{state="out_of_service"}'] == 1, "the disk has failed")
            wait_until(lambda: list_servers(cluster)[SERVER]["up_shard_count"] == 2,
                       "its shards are down")
            wait_until_healthy(cluster)
            assert list_servers(cluster)[SERVER]["provisioned_bytes"] == 80 * MIB

            path.unlink()
            Cli().run("disk", "format", "--config", server.config_path, "--disk", path)
            assert wait_for_shards(cluster, SERVER, 4, 4)["capacity_bytes"] == 256 * MIB
            verify_load(load)
        assert cluster.get_process(SERVER).pid == pid


def test_rolling_restart_includes_a_server_with_a_missing_disk(start_cluster):
    cluster = start_cluster(servers_per_zone=2, disks=2, server_capacity="64MiB")
    cluster.stop_processes(SERVER)
    (cluster.get_process(SERVER).data_directory / "disk-2").unlink()
    cluster.start_processes(SERVER)
    wait_for_shards(cluster, SERVER, 1, 2)
    command = "; ".join(f"{Cli().executable} dev {verb} --dir {cluster.directory} $SERVER >&2"
                        for verb in ("stop", "start"))
    assert cluster.cli.run("server", "restart-all", "--zone", "a", "--command", command)[
        "restarted"] == [SERVER, "a-server-2"]


def test_rolling_restart_does_not_take_the_start_of_a_disk_for_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, disks=2, server_capacity="64MiB")
    disk_path = cluster.get_process(SERVER).data_directory / "disk"
    cluster.stop_processes(SERVER)
    shutil.move(disk_path, tmp_path / "disk")
    cluster.start_processes(SERVER)
    wait_for_shards(cluster, SERVER, 1, 2)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        # The command returns before its server stops, as `reboot` does.
        restart = executor.submit(cluster.cli.run, "server", "restart-all", "--zone", "a",
                                  "--command", f"touch {tmp_path}/$SERVER")
        wait_until((tmp_path / SERVER).exists, "the first command has run", 60)
        shutil.move(tmp_path / "disk", disk_path)
        wait_for_shards(cluster, SERVER, 2, 2)
        concurrent.futures.wait([restart], timeout=3)
        is_early = (tmp_path / "a-server-2").exists()
        for name in (SERVER, "a-server-2"):
            wait_until((tmp_path / name).exists, f"the command for {name} has run", 60)
            cluster.stop_processes(name)
            cluster.start_processes(name)
        restart.result(timeout=60)
    assert not is_early, f"the command for a-server-2 ran before {SERVER} had restarted"


def test_rolling_restart_fails_if_it_skips_every_server(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    for name in (SERVER, "a-server-2"):
        cluster.stop_processes(name)
        wait_for_shards(cluster, name, 0, 1)
    assert "no server was restarted" in cluster.cli.run_failing(
        "server", "restart-all", "--zone", "a", "--command", "true")


def test_rolling_restart_includes_a_server_that_was_down_before_its_turn(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    cluster.stop_processes("a-server-2")
    wait_for_shards(cluster, "a-server-2", 0, 1)
    command = "; ".join(f"{Cli().executable} dev {verb} --dir {cluster.directory} {name} >&2"
                        for verb, name in (("restart", "$SERVER"), ("start", "a-server-2")))
    assert cluster.cli.run("server", "restart-all", "--zone", "a", "--command", command)[
        "restarted"] == [SERVER, "a-server-2"]


def test_dev_up_waits_for_every_disk_of_a_new_server(start_cluster):
    cluster = start_cluster(servers_per_zone=2, disks=2, server_capacity="64MiB")
    server, new_name = cluster.get_process(SERVER), "a-server-3"
    directory = server.data_directory.with_name(new_name)
    directory.mkdir()
    config_path = server.config_path.with_name("format.toml")
    config_path.write_text(
        server.config_path.read_text().replace(f"{SERVER}/disk", f"{new_name}/disk"))
    Cli().run("disk", "format", "--config", config_path, "--disk", directory / "disk")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start, servers_per_zone=3)
        wait_until(lambda: new_name in list_servers(cluster), "the first disk has registered", 60)
        assert concurrent.futures.wait([start], timeout=3).not_done
        Cli().run("disk", "format", "--config", config_path, "--disk", directory / "disk-2")
        start.result()
    assert list_servers(cluster)[new_name]["shard_count"] == 2


def test_servers_are_up_after_both_disks_of_a_volume_were_replaced(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    cluster.create_volume("lost", MIB)
    servers = cluster.list_processes("server")
    cluster.stop_processes(*(server.name for server in servers))
    for server in servers:
        shutil.rmtree(server.data_directory)
    cluster.start_processes(*(server.name for server in servers))
    for server in servers:
        assert wait_for_shards(cluster, server.name, 1, 1)["capacity_bytes"] == 64 * MIB
    assert cluster.get_volume("lost")["health"] == "unavailable"


@pytest.mark.parametrize(("data_path", "message"), [
    ("[]", "at least one path"), ('["disk", "./disk"]', "listed twice"),
    (str([f"disk-{index}" for index in range(65)]), "limit of 64 shards")], ids=range(3))
def test_invalid_list_of_disks_is_refused(tmp_path, data_path, message):
    (tmp_path / "inventory.toml").write_text(
        f'[server]\ndata_path = {data_path}\ncapacity = "1GiB"\nbandwidth = "1Gbit"\n[zones.a]\n')
    assert message in Cli().run_failing(
        "region", "generate", "--inventory", tmp_path / "inventory.toml", "--dir", tmp_path / "out")

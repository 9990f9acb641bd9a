"""`bulkhead dev`."""

import os
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (MIB, Cli, CliError, connect_nbd, generate_data, read_range, wait_until,
                     write_range)


def check_round_trip(cluster, name="volume"):
    cluster.create_volume(name, MIB)
    handle = connect_nbd(cluster.attach_volume(name))
    write_range(handle, generate_data(MIB))
    assert read_range(handle, MIB) == generate_data(MIB)


def test_status_lists_every_role_on_loopback(shared_cluster):
    processes = shared_cluster.list_processes()
    assert Counter(process.role for process in processes) == {
        "server": 9, "etcd": 9, "controller": 6, "placement": 6, "api": 1, "agent": 1}
    assert all(process.pid and process.data_directory.is_dir() for process in processes)
    pids = {f"pid={process.pid}," for process in processes}
    listeners = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    addresses = [line.split()[3] for line in listeners if any(pid in line for pid in pids)]
    assert addresses and all(address.startswith("127.") for address in addresses)


def test_clusters_start_side_by_side_in_unusual_directories(start_cluster, tmp_path):
    directories = [tmp_path / ("long-" * 30), tmp_path / "it's \"a b\" 100% é"]
    with ThreadPoolExecutor() as executor:
        for cluster in executor.map(start_cluster, directories):
            check_round_trip(cluster)


def test_reopening_keeps_addresses_and_can_only_add_servers(cluster):
    before = cluster.list_processes()
    cluster.run_dev("up")
    assert cluster.list_processes() == before
    for option in ("--zones=2", "--servers-per-zone=3", "--server-capacity=1G"):
        error = cluster.cli.run_failing("dev", "up", "--dir", cluster.directory, option)
        assert option.partition("=")[0] in error
    cluster.stop()
    cluster.start(servers_per_zone=5)
    addresses = {process.name: process.address for process in cluster.list_processes()}
    assert all(addresses[process.name] == process.address for process in before)
    assert cluster.cli.run("server", "list", "--zone", "a")["summary"]["up_server_count"] == 5


def test_start_and_stop_are_idempotent_and_handle_a_paused_process(cluster):
    pid = cluster.get_process("a-server-1").pid
    cluster.start_processes("a-server-1")
    assert cluster.get_process("a-server-1").pid == pid
    cluster.pause_processes("a-server-1")
    for _ in range(2):
        cluster.stop_processes("a-server-1")
        assert cluster.get_process("a-server-1").pid is None
    assert "dev status" in cluster.cli.run_failing("dev", "stop", "--dir", cluster.directory, "x")


def test_reused_pid_is_not_signaled(cluster):
    cluster.kill_processes("api-1")
    pid_path = cluster.directory / "run/api-1.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as bystander:
        pid_path.write_text(" ".join([str(bystander.pid), *pid_path.read_text().split()[1:]]))
        assert cluster.get_process("api-1").pid is None
        cluster.stop()
        assert bystander.poll() is None


def test_cluster_reopens_with_a_wiped_server_and_etcd_member(cluster):
    check_round_trip(cluster)
    server = cluster.get_volume("volume")["primary"]
    cluster.stop()
    for name in (server, "a-etcd-3"):
        shutil.rmtree(cluster.get_process(name).data_directory)
    cluster.start()
    assert read_range(connect_nbd(cluster.attach_volume("volume")), MIB) == generate_data(MIB)


@pytest.mark.parametrize("option, cause", [
    ("--zones=0", "--zones"),
    ("--servers-per-zone=1", "--servers-per-zone"),
    ("--server-bandwidth=fast", "--server-bandwidth"),
    ("--recovery-budget=20", "percentage or a rate"),
    ("--server-capacity=64", "capacity"),
    ("--set=server.colour=1", '"colour": it is unknown'),
])
def test_failed_start_leaves_nothing_behind(start_cluster, tmp_path, option, cause):
    directory = tmp_path / "cluster"
    name, _, value = option.removeprefix("--").partition("=")
    with pytest.raises(CliError, match=f"(?s)error:.*{cause}"):
        start_cluster(directory, **{name: value})
    assert not directory.exists() or not list(directory.iterdir())
    assert str(directory) not in subprocess.check_output(["ps", "-eww", "-o", "args"], text=True)


def test_directory_with_other_files_is_not_overwritten(tmp_path):
    (tmp_path / "client.toml").write_text("valuable")
    assert "client.toml" in Cli().run_failing("dev", "up", "--dir", tmp_path)
    assert (tmp_path / "client.toml").read_text() == "valuable"


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_link_is_cut_in_the_router_namespace(start_cluster):
    cluster = start_cluster(netns=True)
    check_round_trip(cluster)
    router = cluster.get_router_namespace()
    primary = cluster.get_process(cluster.get_volume("volume")["primary"])
    rules = f"""
        table ip faults {{
          chain forward {{
            type filter hook forward priority 0
            ip saddr {primary.host} drop
          }}
        }}"""
    subprocess.run(["ip", "netns", "exec", router, "nft", rules], check=True)
    wait_until(lambda: cluster.get_volume("volume")["primary"] != primary.name, "it fails over")
    assert read_range(connect_nbd(cluster.attach_volume("volume")), MIB) == generate_data(MIB)
    cluster.stop()
    assert router not in subprocess.check_output(["ip", "netns"], text=True)
    cluster.start()
    check_round_trip(cluster, "second")

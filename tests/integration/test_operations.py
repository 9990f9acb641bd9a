"""The procedures of docs/operating/operations.md, under verified load. No timing is asserted."""

import shlex
import subprocess
import signal
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (KIB, MIB, REPOSITORY_ROOT, connect_nbd, generate_data, poll_command,
                     wait_until, write_range)
from harness.metrics import read_metrics
from harness.zone_load import (attach_volumes, list_servers, start_load, verify_load,
                               wait_until_healthy)


def make_restart_command(cluster):
    options = shlex.join(["--dir", str(cluster.directory)])
    program = shlex.quote(str(cluster.cli.executable))
    return f"{program} dev stop {options} $SERVER && {program} dev start {options} $SERVER"


def test_added_server_takes_a_share_of_the_space(start_cluster):
    cluster = start_cluster(
        servers_per_zone=3, server_capacity="128MiB", set=["placement.rebalance_delay=1s"])
    with start_load(cluster, attach_volumes(cluster, 15)) as load:
        cluster.start(servers_per_zone=4)

        def is_balanced():
            sizes = [server["provisioned_bytes"] for server in list_servers(cluster).values()]
            return len(sizes) == 4 and max(sizes) - min(sizes) <= 24 * MIB

        wait_until(is_balanced, "the servers differ by at most three volumes", 60, 0.25)
        verify_load(load)


def test_resumed_server_gets_primaries_back(start_cluster):
    cluster = start_cluster(servers_per_zone=2, set=["placement.rebalance_delay=1s"])
    with start_load(cluster, attach_volumes(cluster, 12)) as load:
        server = cluster.cli.run(
            "server", "maintenance", "a-server-1", "--zone", "a", "--restart-only")
        assert (server["primary_count"], server["mirror_count"]) == (0, 12)
        cluster.cli.run("server", "resume", "a-server-1", "--zone", "a")
        wait_until(lambda: 4 <= list_servers(cluster)["a-server-1"]["primary_count"] <= 8,
                   "the primaries are balanced", 60, 0.25)
        verify_load(load)


@pytest.mark.parametrize("shard_count", [1, 3])
def test_server_is_drained_and_removed(start_cluster, shard_count):
    cluster = start_cluster(shards=shard_count)
    volumes = attach_volumes(cluster, 12)
    server = cluster.get_volume("volume-0")["primary"]
    with start_load(cluster, volumes) as load:
        cluster.cli.run("server", "drain", server, "--zone", "a")
        cluster.stop_processes(server)
        wait_until(lambda: not list_servers(cluster)[server]["is_up"], f"{server} is down")
        cluster.cli.run("server", "remove", server, "--zone", "a")
        assert server not in list_servers(cluster)
        verify_load(load)


def test_servers_with_several_shards_restart_one_at_a_time(start_cluster):
    cluster = start_cluster(shards=3)
    old_pids = {server.pid for server in cluster.list_processes("server")}
    with start_load(cluster, attach_volumes(cluster, 12)) as load:
        cluster.cli.run(
            "server", "restart-all", "--zone", "a", "--command", make_restart_command(cluster))
        verify_load(load)
    assert not old_pids & {server.pid for server in cluster.list_processes("server")}
    states = {(server["is_up"], server["mode"]) for server in list_servers(cluster).values()}
    assert states == {(True, "in_service")}


def test_rolling_restart_stops_at_a_failed_command(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    log_path = tmp_path / "calls"
    error = cluster.cli.run_failing(
        "server", "restart-all", "--zone", "a", "--command",
        "echo $SERVER $HOST >> calls; exit 1")
    assert "server resume a-server-1" in error
    assert log_path.read_text() == f"a-server-1 {cluster.get_process('a-server-1').host}\n"


def test_rolling_restart_waits_for_a_server_that_has_not_restarted(cluster):
    with subprocess.Popen(
            [cluster.cli.executable, "server", "restart-all", "--zone", "a", "--command", "true"],
            env=cluster.cli.environment, stderr=subprocess.PIPE, text=True) as command:
        progress = [command.stderr.readline(), command.stderr.readline()]
        command.kill()
    assert progress == ["restarting a-server-1\n", "waiting for a-server-1 to restart\n"]


def test_whole_zone_restarts_in_the_documented_order(start_cluster):
    cluster = start_cluster(metrics=True, servers_per_zone=3)
    with start_load(cluster, attach_volumes(cluster, 6)) as load:
        for role in ("etcd", "controller", "placement", "api"):
            for process in cluster.list_processes(role):
                cluster.stop_processes(process.name)
                cluster.start_processes(process.name)
                cluster.create_volume(f"after-{process.name}", MIB)
        cluster.cli.run(
            "server", "restart-all", "--zone", "a", "--command", make_restart_command(cluster))
        verify_load(load)


def test_volumes_of_a_killed_server_with_several_shards_recover(start_cluster):
    cluster = start_cluster(shards=3)
    with start_load(cluster, attach_volumes(cluster, 12)) as load:
        server = cluster.get_volume("volume-0")["primary"]
        cluster.kill_processes(server)
        for index in range(12):
            cluster.wait_for_health(f"volume-{index}", excluded_server=server)
        cluster.start_processes(server)
        wait_until(lambda: list_servers(cluster)[server]["is_up"], f"{server} is up")
        verify_load(load)


@pytest.mark.parametrize("option, limit, request_size", [
    ("--iops", 50, 4 * KIB), ("--bandwidth", f"{50 * 64}KiB/s", 64 * KIB)])
def test_limit_holds_after_its_burst_and_through_a_failover(cluster, option, limit, request_size):
    volume = cluster.create_volume("volume", 16 * MIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(request_size)

    def measure_seconds(request_count):
        started_at = time.monotonic()
        for _ in range(request_count):
            write_range(handle, data)
        return time.monotonic() - started_at

    def check_limit():
        time.sleep(1)  # Saves up the burst of 50 requests. The others take two seconds.
        seconds = measure_seconds(151)
        print(f"151 requests at 50 a second: {seconds:.2f} s")
        assert seconds > 1.9

    cluster.cli.run("volume", "set-limits", "volume", option, limit)
    check_limit()
    cluster.kill_processes(volume["primary"])
    cluster.wait_for_health("volume", excluded_server=volume["primary"])
    check_limit()
    cluster.cli.run("volume", "set-limits", "volume", option, 0)

    def exceeds_limit():
        """The limit would need 3 s. Concurrent writes share flushes, however slow those are."""
        started_at = time.monotonic()
        for cookie in [handle.aio_pwrite(data, index * request_size) for index in range(200)]:
            assert poll_command(handle, cookie, 60)
        return time.monotonic() - started_at < 2

    wait_until(exceeds_limit, "the limit is removed")


def test_prioritized_volume_recovers_first_after_a_pause(start_cluster):
    cluster = start_cluster(servers_per_zone=2, recovery_budget="16MiB/s", server_bandwidth="1Gbit")
    cluster.disable_standbys()
    volumes = attach_volumes(cluster, 3, 4 * MIB)
    # Without its priority the largest volume, which is also idle, would be the last.
    large_volume = cluster.create_volume("large", 16 * MIB)
    write_range(connect_nbd(cluster.attach_volume("large")), generate_data(16 * MIB))
    cluster.start(servers_per_zone=3)
    with start_load(cluster, volumes) as load:
        cluster.cli.run("recovery", "pause", "--zone", "a")
        cluster.kill_processes("a-server-2")
        wait_until(lambda: cluster.get_recovery_status()["queued_count_by_reason"] == {"paused": 4},
                   "all volumes are queued")
        assert "paused" in cluster.cli.run_text("volume", "explain", "volume-0")
        cluster.cli.run("recovery", "prioritize", "large")
        wait_until(lambda: cluster.get_recovery_status()["entries"][0]["volume_id"]
                   == large_volume["id"], "the prioritized volume is first")
        assert cluster.get_recovery_status()["copied_bytes_total"] == 0
        cluster.cli.run("recovery", "resume", "--zone", "a")
        wait_until_healthy(cluster)
        verify_load(load)


def test_server_certificates_and_their_authority_are_replaced(start_cluster, tmp_path):
    cluster = start_cluster(metrics=True, servers_per_zone=2)
    daemons = [process for process in cluster.list_processes() if process.role != "etcd"]
    servers = cluster.list_processes("server")
    authority_path = cluster.directory / "pki" / "a.servers.crt"
    old_authority = authority_path.read_text()

    def count_reloads():
        return sum(log.count("reloaded the TLS files") for log in cluster.read_logs().values())

    def reload_daemons(*trusted_authorities):
        for directory in [daemon.config_path.parent for daemon in daemons] + [monitor_directory]:
            others = (directory / "ca.pem").read_text()
            others = others.replace(old_authority, "").replace(new_authority, "")
            (directory / "ca.pem").write_text(others + "".join(trusted_authorities))
        expected_count = count_reloads() + len(daemons)
        cluster.send_signal(signal.SIGHUP, *(daemon.name for daemon in daemons))
        wait_until(lambda: count_reloads() == expected_count, "all daemons have reloaded")

    monitor_directory = cluster.directory / "monitoring"
    with start_load(cluster, attach_volumes(cluster, 4)) as load:
        cluster.cli.run("region", "generate", "--dir", tmp_path / "scratch",
                        "--inventory", REPOSITORY_ROOT / "deploy/inventory.toml")
        for path in tmp_path.glob("scratch/pki/a.servers.*"):
            path.replace(cluster.directory / "pki" / path.name)
        new_authority = authority_path.read_text()
        reload_daemons(old_authority, new_authority)
        # `dev up` issues a certificate where config.toml is missing.
        for server in servers:
            server.config_path.unlink()
        cluster.start()
        reload_daemons(old_authority, new_authority)
        reload_daemons(new_authority)
        for server in servers:
            assert read_metrics(cluster, server.name)["healthy"]
        verify_load(load)

    # New connections work, and need the new CA.
    cluster.stop_processes(servers[0].name)
    cluster.start_processes(servers[0].name)
    write_range(connect_nbd(cluster.attach_volume("volume-0")), generate_data(MIB))
    (monitor_directory / "ca.pem").write_text(old_authority)
    with pytest.raises(ssl.SSLCertVerificationError):
        read_metrics(cluster, servers[1].name)


def test_waiting_drain_ends_when_the_server_is_resumed(cluster):
    cli, name = cluster.cli, cluster.create_volume("data")["primary"]
    cli.run("recovery", "pause", "--zone", "a")
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(cli.try_run, "server", "drain", name, "--zone", "a",
                                timeout_seconds=60)
        wait_until(lambda: "draining" in cli.run_text("server", "list", "--zone", "a"),
                   "the drain has begun")
        cli.run("server", "resume", name, "--zone", "a")
        assert "was resumed" in drain.result().stderr

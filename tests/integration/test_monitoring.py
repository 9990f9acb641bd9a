"""Metrics, health checks and alert rules."""

import contextlib
import http.client
import json
import os
import re
import socket
import subprocess
import time
import urllib.parse

import pytest
import yaml

from harness import KIB, MIB, REPOSITORY_ROOT, connect_nbd, poll_command, wait_until, write_range
from harness.metrics import read_metrics, request_endpoint, wait_for_leader

RULES_PATH = REPOSITORY_ROOT / "deploy" / "alerts.yml"
SECONDS_PER_DAY = 86400


def list_rules():
    groups = yaml.safe_load(RULES_PATH.read_text())["groups"]
    return [rule for group in groups for rule in group["rules"]]


def list_daemons(cluster):
    return [process for process in cluster.list_processes() if process.role != "etcd"]


@contextlib.contextmanager
def run_prometheus(cluster):
    """Uses the generated configuration with shorter intervals. Yields a query function."""
    directory = cluster.directory / "monitoring"
    assert (directory / "alerts.yml").read_text() == RULES_PATH.read_text()
    config = json.loads((directory / "prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    (directory / "prometheus.yml").write_text(json.dumps(config))
    host = cluster.get_process("api-1").host
    with socket.create_server((host, 0)) as probe:
        port = probe.getsockname()[1]

    def run_query(expression):
        with contextlib.closing(http.client.HTTPConnection(host, port, timeout=30)) as connection:
            try:
                connection.request("GET", "/api/v1/query?query=" + urllib.parse.quote(expression))
            except ConnectionRefusedError:
                return []
            response = connection.getresponse()
            return json.load(response)["data"]["result"] if response.status != 503 else []

    with subprocess.Popen(
            ["prometheus", f"--config.file={directory}/prometheus.yml", "--log.level=warn",
             f"--storage.tsdb.path={directory}/data", f"--web.listen-address={host}:{port}"]
    ) as prometheus:
        try:
            yield run_query
        finally:
            prometheus.kill()


def test_every_alert_has_a_passing_rule_test_and_a_runbook():
    test_path = RULES_PATH.with_name("alerts_test.yml")
    subprocess.run(["promtool", "test", "rules", test_path], check=True)
    names = {rule["alert"] for rule in list_rules()}
    assert set(re.findall(r'alertname="(\w+)"', test_path.read_text())) == names
    runbooks = (REPOSITORY_ROOT / "docs/operating/runbooks.md").read_text()
    assert set(re.findall(r"^## (Bulkhead\w+)$", runbooks, re.MULTILINE)) == names


@pytest.mark.sanitize
def test_every_daemon_serves_valid_metrics_to_a_monitor_only(start_cluster, tmp_path):
    cluster = start_cluster(metrics=True, servers_per_zone=2, shards=2)
    documentation = (REPOSITORY_ROOT / "docs/operating/monitoring.md").read_text()
    for process in list_daemons(cluster):
        wait_until(lambda: request_endpoint(cluster, process, "/healthz") == (200, "ok\n"),
                   f"{process.name} is healthy")
        _, text = request_endpoint(cluster, process, "/metrics")
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        for name in re.findall(r"^# TYPE bulkhead_(\w+)", text, re.MULTILINE):
            assert f"`{name}`" in documentation
        expiry = read_metrics(cluster, process.name)["certificate_expiry_timestamp_seconds"]
        assert expiry == pytest.approx(time.time() + 365 * SECONDS_PER_DAY, abs=SECONDS_PER_DAY)

        assert request_endpoint(cluster, process, "/other")[0] == 404
        assert request_endpoint(cluster, process, "/metrics", process.config_path.parent)[0] == 403
        with pytest.raises(OSError):
            request_endpoint(cluster, process, "/metrics", credentials_directory=tmp_path)


def test_server_metrics_count_requests_in_a_fixed_set_of_series(start_cluster):
    cluster = start_cluster(metrics=True, servers_per_zone=2, shards=2)
    servers = [process.name for process in cluster.list_processes("server")]
    initial_series = set(read_metrics(cluster, servers[0]))
    for index in range(8):
        cluster.create_volume(f"volume-{index}", MIB)
        handle = connect_nbd(cluster.attach_volume(f"volume-{index}"))
        for _ in range(25):
            write_range(handle, b"x" * 8 * KIB)
    samples = [read_metrics(cluster, server) for server in servers]

    def get_total(series):
        return sum(sample[series] for sample in samples)

    assert set(samples[0]) == initial_series
    assert get_total('server_replicas{role="primary"}') == 8
    assert get_total("server_provisioned_bytes") == 16 * MIB
    assert get_total('server_requests_total{operation="write"}') >= 200
    assert get_total('server_request_bytes_total{operation="write"}') >= 200 * 8 * KIB
    assert 0 < get_total('server_request_duration_seconds_count{operation="write"}') < 200


def test_health_checks_name_the_loss_of_etcd(start_cluster):
    cluster = start_cluster(metrics=True, servers_per_zone=2)
    members = [process.name for process in cluster.list_processes("etcd")]
    causes = {"server": "no lease", "controller": "etcd", "placement": "etcd"}
    processes = [process for process in list_daemons(cluster) if process.role in causes]
    cluster.pause_processes(*members)
    for process in processes:
        cause = causes[process.role]
        wait_until(lambda: cause in request_endpoint(cluster, process, "/healthz")[1],
                   f"{process.name} names the cause")
        assert request_endpoint(cluster, process, "/healthz")[0] == 503
    cluster.resume_processes(*members)
    for process in processes:
        wait_until(lambda: read_metrics(cluster, process.name)["healthy"],
                   f"{process.name} is healthy")


def test_status_and_metrics_name_one_stopped_etcd_member(start_cluster):
    cluster = start_cluster(metrics=True, servers_per_zone=2)
    member = cluster.list_processes("etcd")[0]

    def list_member_values(metric):
        metrics = read_metrics(cluster, wait_for_leader(cluster, "controller"))
        return sorted(value for name, value in metrics.items() if name.startswith(metric + "{"))

    expiry = pytest.approx(time.time() + 365 * SECONDS_PER_DAY, abs=SECONDS_PER_DAY)
    wait_until(lambda: list_member_values("etcd_certificate_expiry_timestamp_seconds")
               == [expiry] * 3, "every member's certificate is known")
    cluster.kill_processes(member.name)
    wait_until(lambda: list_member_values("etcd_member_up") == [0, 1, 1], "one member is down")
    wait_until(lambda: f"etcd member {member.host}" in json.dumps(cluster.cli.run("status")),
               "status names the member")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a loop device needs root")
def test_status_and_metrics_name_a_hung_disk(start_cluster, tmp_path):
    cluster = start_cluster(metrics=True, servers_per_zone=2, server_capacity="128MiB")
    server = cluster.list_processes("server")[0]
    directory, image_path = server.data_directory, tmp_path / "image"
    cluster.stop_processes(server.name)
    subprocess.run(["mkfs.ext4", "-q", "-d", directory, image_path, "256M"], check=True)
    with contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        cluster.start_processes(server.name)
        cluster.create_volume("volume", MIB)
        handle = connect_nbd(cluster.attach_volume("volume"))
        write_range(handle, b"x" * 4 * KIB)
        subprocess.run(["fsfreeze", "--freeze", directory], check=True)
        stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory], check=True)
        handle.aio_pwrite(b"y" * 4 * KIB, 0)
        notice = f"{server.name} has a slow or hung disk"
        wait_until(lambda: notice in cluster.cli.run_text("status"), "status names the server")
        wait_until(
            lambda: read_metrics(cluster, server.name)["server_longest_disk_wait_seconds"] > 2,
            "the metric shows the outstanding operation")


def test_prometheus_raises_and_clears_the_alert_for_a_stalled_write(start_cluster):
    cluster = start_cluster(metrics=True, recovery_budget="0")
    volume = cluster.create_volume("volume", MIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    alert = 'ALERTS{alertname="BulkheadWritesStalled",alertstate="firing",zone="a"}'
    with run_prometheus(cluster) as run_query:
        daemon_count = len(list_daemons(cluster))
        wait_until(lambda: len(run_query("up == 1")) == daemon_count, "all targets are up", 60)
        assert not run_query('ALERTS{alertstate="firing"}')

        cluster.kill_processes(volume["mirror"])
        cookie = handle.aio_pwrite(b"x" * 4 * KIB, 0)
        wait_until(lambda: run_query(alert), "the alert fires", 60)

        def wait_for_series(expression):
            """A target has no series between a scrape that timed out and its next scrape."""
            wait_until(lambda: run_query(expression), f"Prometheus has {expression}")

        wait_for_series('bulkhead_recovery_queued_volumes{reason="zero_budget"} == 1')
        wait_for_series('bulkhead_zone_volumes{health="degraded"} == 1')
        assert read_metrics(cluster, "agent-1")["agent_longest_stall_seconds"] > 1
        placement = read_metrics(cluster, wait_for_leader(cluster, "placement"))
        assert placement["recovery_stalled_volumes"] == 1
        for rule in list_rules():
            for name in re.findall(r"bulkhead_\w+", rule["expr"]):
                wait_for_series(name)

        cluster.set_budget("20%")
        assert poll_command(handle, cookie, 60)
        wait_until(lambda: not run_query(alert), "the alert has ended")
        wait_for_series("bulkhead_agent_stalled_volumes == 0")
        wait_for_series("sum(bulkhead_server_write_stall_seconds_sum) > 10")
        wait_for_series('sum(bulkhead_server_write_stall_seconds_bucket{le="7.5"}) == 0')

"""Reads the metrics endpoints of a cluster that was started with metrics=True."""

import http.client
import socket
import ssl
from contextlib import nullcontext
from pathlib import Path

from harness.cluster import Cluster, Process
from harness.namespace import enter_namespace, require_cluster_namespace
from harness.waiting import wait_until

AGENT_HOST_NAME = "agent.bulkhead.invalid"


def request_endpoint(
    cluster: Cluster, process: Process, path: str, credentials_directory: Path | None = None
) -> tuple[int, str]:
    """Returns the status and the body. The default credentials are the monitor's."""
    if not process.metrics_address:
        raise ValueError(f"{process.name} has no metrics_address; use metrics=True")
    directory = credentials_directory or cluster.directory / "monitoring"
    context = ssl.create_default_context(cafile=cluster.directory / "monitoring" / "ca.pem")
    if (directory / "key.pem").exists():
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    connection = http.client.HTTPConnection(process.metrics_address)
    try:
        with enter_namespace(process.namespace) if process.namespace else nullcontext():
            require_cluster_namespace(cluster.config_path)
            plain_socket = socket.create_connection((connection.host, connection.port), timeout=30)
        connection.sock = context.wrap_socket(
            plain_socket,
            server_hostname=AGENT_HOST_NAME if process.role == "agent" else connection.host)
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def read_metrics(cluster: Cluster, name: str) -> dict[str, float]:
    """Keys lack the prefix "bulkhead_", and have their labels: 'zone_servers{state="up"}'."""
    _, text = request_endpoint(cluster, cluster.get_process(name), "/metrics")
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {series.removeprefix("bulkhead_"): float(value) for series, value in samples}


def wait_for_leader(cluster: Cluster, role: str, zone: str = "a") -> str:
    """Returns the name of the leading "controller" or "placement" process."""
    def find_leader() -> str | None:
        names = (process.name for process in cluster.list_processes(role, zone) if process.pid)
        return next((name for name in names if read_metrics(cluster, name)[f"{role}_leader"]), None)

    return wait_until(find_leader, f"zone {zone} has a {role} leader")

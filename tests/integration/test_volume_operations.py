"""A call that reports success has taken effect, and a late or repeated one undoes nothing."""

import http.client
import http.server
import json
import ssl
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd
import pytest

from harness import MIB, Cli, Cluster, connect_nbd, read_range, wait_until, write_range
from harness.api import Api

VOLUMES = "/v1/zones/a/volumes"


def get_members(cluster: Cluster, name: str) -> tuple[str, str]:
    volume = cluster.wait_for_health(name)
    return volume["primary"], volume["mirror"]


def test_forced_detach_succeeds_only_once_it_survives_any_restart(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(servers_per_zone=3)
    cluster.cli.run("server", "drain", "a-server-3", "--zone", "a")  # It only stores hints.
    cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("a/db"))
    write_range(handle, b"o" * 4096)
    members = get_members(cluster, "a/db")
    cluster.kill_processes(*members)
    assert "not fenced until" in cluster.cli.run_failing(
        "volume", "detach", "a/db", "--force", "--retries", 2)
    volume = cluster.get_volume("a/db")
    assert volume["attached_host"] == "agent-1"
    assert volume["pending_operations"] == [{"kind": "detach"}]

    # Only one member ever hears of the detach from the controller.
    cluster.start_processes(members[1])
    wait_until(lambda: not cluster.get_volume("a/db")["attached_host"], "the fence holds")
    control_names = [process.name for process in cluster.list_processes("controller")]
    cluster.kill_processes(members[1], *control_names)
    cluster.start_processes(*members)
    with pytest.raises(nbd.Error):
        write_range(handle, b"f" * 4096)
    cluster.start_processes(*control_names)
    cluster.wait_for_health("a/db")
    assert read_range(connect_nbd(cluster.attach_volume("a/db")), 4096) == b"o" * 4096


def test_resize_beyond_the_servers_space_leaves_the_volume_usable(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(server_capacity="1GiB")
    cluster.create_volume("db", "128MiB")
    handle = connect_nbd(cluster.attach_volume("a/db"))
    cluster.cli.run("volume", "resize", "a/db", "--size", "640MiB")
    cluster.cli.run_failing("volume", "resize", "a/db", "--size", "1152MiB")
    volume = cluster.wait_for_health("a/db")
    assert (volume["size_bytes"], volume["pending_operations"]) == (640 * MIB, [])
    write_range(handle, b"w" * 4096)


def test_change_with_an_outdated_revision_is_refused(
    shared_cluster: Cluster, volume_name: str,
) -> None:
    api, path = Api.load(shared_cluster.config_path), f"{VOLUMES}/{volume_name}"
    query = "?revision=" + shared_cluster.create_volume(volume_name, MIB)["revision"]
    shared_cluster.cli.run("volume", "detach", f"a/{volume_name}", "--force")
    response = api.send("POST", f"{path}/attach{query}", {"host": "late"})
    assert (response.status, response.error_code) == (412, "revision_mismatch")
    assert api.send("DELETE", path + "?revision=0").status == 400
    assert shared_cluster.get_volume(f"a/{volume_name}")["attached_host"] is None


def test_request_that_expires_in_a_paused_api_is_dropped(cluster: Cluster) -> None:
    cluster.create_volume("db", MIB)
    api = Api.load(cluster.config_path)
    connection = http.client.HTTPSConnection(
        api.address, context=ssl.create_default_context(cafile=api.ca_path), timeout=30)
    connection.request("GET", "/healthz")
    connection.getresponse().read()
    cluster.pause_processes("api-1")
    connection.request("POST", f"{VOLUMES}/db/attach", json.dumps({"host": "late"}),
                       {"Authorization": f"Bearer {api.token}", "Bulkhead-Timeout-Ms": "500"})
    time.sleep(0.6)
    cluster.resume_processes("api-1")
    assert json.load(connection.getresponse())["error"]["code"] == "timeout"
    assert cluster.get_volume("a/db")["attached_host"] is None


def test_zone_option_must_agree_with_the_name(shared_cluster: Cluster, volume_name: str) -> None:
    volume = shared_cluster.create_volume(volume_name, MIB)
    for reference in (volume["id"], f"a/{volume_name}"):
        assert "--zone is b" in shared_cluster.cli.run_failing(
            "volume", "delete", reference, "--zone", "b")
    shared_cluster.cli.run("volume", "delete", volume["id"], "--zone", "A")


def test_cli_sends_no_token_to_a_servers_certificate(
    shared_cluster: Cluster, tmp_path: Path,
) -> None:
    requested_paths = []

    class RecordingHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            requested_paths.append(self.path)
            self.send_error(404)

    server = shared_cluster.get_process("a-server-1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(
        server.config_path.with_name("certificate.pem"), server.config_path.with_name("key.pem"))
    ca_path = shared_cluster.get_process("agent-1").config_path.with_name("ca.pem")
    with http.server.HTTPServer((server.host, 0), RecordingHandler) as listener:
        listener.socket = context.wrap_socket(listener.socket, server_side=True)
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        config_path = tmp_path / "client.toml"
        config_path.touch(mode=0o600)
        config_path.write_text(
            f'api = ["{server.host}:{listener.server_port}"]\nca = "{ca_path}"\ntoken = "t"\n')
        error = Cli(config_path).run_failing("token", "show", "--retries", 0)
        listener.shutdown()
    assert "proved server a-server-1" in error
    assert not requested_paths


def explain_volume(cluster: Cluster, name: str) -> Any:
    return cluster.cli.run("volume", "explain", name)


def test_operator_promotes_the_last_surviving_copy(start_cluster: Callable[..., Cluster]) -> None:
    """Follows "Both replicas are lost" of docs/operating/runbooks.md."""
    cluster = start_cluster(servers_per_zone=4)
    cluster.create_volume("db", MIB)
    old_handle = connect_nbd(cluster.attach_volume("a/db"))
    write_range(old_handle, b"k" * 4096)
    former_member = get_members(cluster, "a/db")[1]
    cluster.kill_processes(former_member)
    write_range(old_handle, b"l" * 4096, 4096)
    cluster.wait_for_health("a/db", excluded_server=former_member)
    lost_members = get_members(cluster, "a/db")
    cluster.kill_processes(*lost_members)
    cluster.wait_for_health("a/db", "unavailable")
    assert "last copy" in cluster.cli.run_failing("server", "remove", former_member, "--zone", "a")

    cluster.start_processes(former_member)
    copies = wait_until(lambda: explain_volume(cluster, "a/db")["kept_copies"], "a copy is listed")
    assert [copy["server"] for copy in copies] == [former_member]
    assert f"--from {former_member}" in cluster.cli.run_text("volume", "explain", "a/db")
    selection = ("a/db", "--from", former_member)
    assert "may be its last copy" in cluster.cli.run_failing(
        "volume", "discard-copy", *selection, "--accept-data-loss",
        *cluster.get_copy_options("a/db", former_member))
    assert f"every write after sequence number {copies[0]['last_sequence']}" in (
        cluster.cli.run_failing("volume", "promote", *selection))
    assert cluster.get_volume("a/db")["health"] == "unavailable"

    cluster.force_removal(lost_members[1])
    volume = cluster.cli.run("volume", "promote", *selection, "--accept-data-loss")
    assert (volume["primary"], volume["attached_host"]) == (former_member, None)
    handle = connect_nbd(cluster.attach_volume("a/db"))
    assert read_range(handle, 8192) == b"k" * 4096 + bytes(4096)
    write_range(handle, b"n" * 4096, 8192)
    cluster.wait_for_health("a/db")

    # A member that was given up returns with the lost write, which only an operator may delete.
    cluster.start_processes(lost_members[0])
    wait_until(lambda: any(copy["reason"] == "other_history"
                           for copy in explain_volume(cluster, "a/db")["kept_copies"]),
               "the former history's copy is listed")
    cluster.cli.run(
        "volume", "discard-copy", "a/db", "--from", lost_members[0], "--accept-data-loss",
        *cluster.get_copy_options("a/db", lost_members[0]))
    assert explain_volume(cluster, "a/db")["kept_copies"] == []
    assert read_range(handle, 12288) == b"k" * 4096 + bytes(4096) + b"n" * 4096

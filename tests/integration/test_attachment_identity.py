"""A volume has one writer: one attachment, on one agent."""

import http.client
import json
import os
import resource
import shutil
import socket
from pathlib import Path

import nbd
import pytest

from harness import connect_nbd, read_range, wait_until, write_range
from harness.api import Api


def call_agent(cluster, name, method, path, body=None):
    """Returns the status and the parsed body."""
    connection = http.client.HTTPConnection("agent")
    with socket.socket(socket.AF_UNIX) as connection.sock:
        connection.sock.connect(str(cluster.get_process(name).control_socket))
        connection.request(method, path, body and json.dumps(body))
        response = connection.getresponse()
        return response.status, json.load(response)


def list_attachments(cluster, name="agent-1"):
    return call_agent(cluster, name, "GET", "/v1/attachments")[1]["attachments"]


def rename_agent(cluster, name, new_name):
    cluster.stop_processes(name)
    path = cluster.get_process(name).config_path
    path.write_text("\n".join(
        f"name = '{new_name}'" if line.startswith("name ") else line
        for line in path.read_text().splitlines()))
    cluster.start_processes(name)


@pytest.mark.parametrize("options", [[], ["--force"]])
def test_uri_of_an_ended_attachment_reaches_no_later_one(cluster, options):
    cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    handle = connect_nbd(uri)
    if not options:
        handle.shutdown()
    cluster.cli.run("volume", "detach", "data", *options)
    new_uri = cluster.attach_volume("data")
    with pytest.raises(nbd.Error):
        write_range(handle, b"old")
    with pytest.raises(nbd.Error):
        connect_nbd(uri)
    assert read_range(connect_nbd(new_uri), 3) == bytes(3)


def test_state_of_version_1_keeps_its_path_until_the_attachment_ends(cluster):
    volume_id = cluster.create_volume("data")["id"]
    cluster.attach_volume("data")
    cluster.stop_processes("agent-1")
    path = cluster.get_process("agent-1").data_directory / f"{volume_id}.json"
    state = json.loads(path.read_text()) | {"format_version": 1}
    socket_name = state.pop("socket_name")
    path.write_text(json.dumps(state))
    cluster.start_processes("agent-1")
    uri = cluster.attach_volume("data")
    assert socket_name not in uri
    cluster.cli.run("volume", "resize", "data", "--size", "65MiB")
    write_range(connect_nbd(uri), b"old")
    cluster.stop_processes("agent-1")
    cluster.start_processes("agent-1")
    assert read_range(connect_nbd(uri), 3) == b"old"
    cluster.cli.run("volume", "detach", "data")
    assert cluster.attach_volume("data") != uri


def test_agent_with_the_holders_name_cannot_use_its_attachment(start_cluster):
    cluster = start_cluster(agents=2)
    rename_agent(cluster, "agent-2", "agent-1")
    volume_id = cluster.create_volume("data")["id"]
    uri = cluster.attach_volume("data")
    for verb in ("attach", "detach"):
        assert "agent-1" in cluster.create_cli_for_agent("agent-2").run_failing(
            "volume", verb, "data")
    _, identity = call_agent(cluster, "agent-1", "GET", "/v1/host")
    reply = Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{volume_id}/attach", identity)
    status, refusal = call_agent(cluster, "agent-2", "POST", "/v1/attachments", reply)
    assert status == 409 and identity["agent_id"] in refusal["error"]
    assert list_attachments(cluster, "agent-2") == []
    write_range(connect_nbd(uri), b"new")


def test_reply_without_an_id_works_only_on_the_host_that_it_names(start_cluster):
    cluster = start_cluster(agents=2)
    volume_id = cluster.create_volume("data")["id"]
    reply = Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{volume_id}/attach", {"host": "agent-1"})
    assert call_agent(cluster, "agent-2", "POST", "/v1/attachments", reply)[0] == 409
    _, added = call_agent(cluster, "agent-1", "POST", "/v1/attachments", reply)
    assert cluster.attach_volume("data") == added["attachment"]["nbd_uri"]


def test_copy_of_a_state_directory_is_refused(start_cluster):
    cluster = start_cluster(agents=2)
    cluster.create_volume("data")
    cluster.attach_volume("data")
    cluster.stop_processes("agent-2")
    original, clone = cluster.get_process("agent-1"), cluster.get_process("agent-2")
    shutil.copytree(original.data_directory, clone.data_directory, dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("*.tmp-*"))
    assert "is a copy" in cluster.cli.run_failing("agent", "--config", clone.config_path)


def test_second_user_of_an_attachment_supersedes_the_first(start_cluster):
    cluster = start_cluster(agents=2)
    rename_agent(cluster, "agent-2", "agent-1")
    volume_id = cluster.create_volume("data")["id"]
    # A reply that names no agent id works on both, as any reply does on a cloned host.
    reply = Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{volume_id}/attach", {"host": "agent-1"})
    first, second = (
        connect_nbd(
            call_agent(cluster, name, "POST", "/v1/attachments", reply)[1]["attachment"]["nbd_uri"])
        for name in ("agent-1", "agent-2"))
    write_range(first, b"old")
    write_range(second, b"new")
    with pytest.raises(nbd.Error):
        write_range(first, b"bad")
    assert read_range(second, 3) == b"new"


def test_renamed_agent_keeps_and_detaches_its_volume(cluster):
    cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    rename_agent(cluster, "agent-1", "renamed")
    assert cluster.attach_volume("data") == uri
    assert cluster.cli.run("volume", "detach", "data")["attached_host"] is None


def test_refused_detach_has_no_effect(cluster):
    volume_id = cluster.create_volume("data")["id"]
    reply = Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{volume_id}/attach", {"host": "agent-1"})
    _, added = call_agent(cluster, "agent-1", "POST", "/v1/attachments", reply)
    rename_agent(cluster, "agent-1", "renamed")
    assert "agent-1" in cluster.cli.run_failing("volume", "detach", "data")
    handle = connect_nbd(added["attachment"]["nbd_uri"])
    assert "another host" in cluster.cli.run_failing(
        "volume", "detach", "data", "--force", "--host", "renamed")
    path = f"/v1/attachments/{volume_id}?attachment_number=99"
    assert call_agent(cluster, "agent-1", "DELETE", path) == (200, {"was_attached": False})
    write_range(handle, b"new")
    assert list_attachments(cluster) == [added["attachment"]]


def test_agent_without_descriptors_keeps_its_state_and_its_sockets_consistent(cluster):
    cluster.create_volume("data")
    cluster.attach_volume("data")
    pid = cluster.get_process("agent-1").pid
    descriptors = {int(name) for name in os.listdir(Path(f"/proc/{pid}/fd"))}
    free_descriptor = min(set(range(len(descriptors) + 1)) - descriptors)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    # The control connection takes the last descriptor.
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (free_descriptor + 1, limits[1]))
    cluster.cli.try_run("volume", "detach", "data")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    uri = cluster.attach_volume("data")
    cluster.kill_processes("agent-1")
    cluster.start_processes("agent-1")
    assert read_range(connect_nbd(uri), 3) == bytes(3)


def test_restarted_agent_drops_an_attachment_that_has_ended(cluster):
    cluster.create_volume("data")
    cluster.attach_volume("data")
    cluster.stop_processes("agent-1")
    cluster.cli.run("volume", "detach", "data", "--force")
    cluster.cli.run("volume", "delete", "data")
    cluster.start_processes("agent-1")
    wait_until(lambda: not list_attachments(cluster), "the agent lists no attachment")

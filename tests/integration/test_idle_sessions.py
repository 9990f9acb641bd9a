"""A guest that does no I/O delays neither a migration's destination nor its own next write."""

import time

import nbd
import pytest

from harness import connect_nbd, poll_command, read_range, wait_until
from harness.api import Api
from test_agent_upgrade import start_write
from test_attachment_identity import call_agent
from test_live_migration import Migration, with_each_layout

SESSION_CHECK_SECONDS = 8  # The longest interval between an agent's checks of an idle session.


def restart_servers(cluster):
    for server in cluster.list_processes("server"):
        cluster.restart_processes(server.name)
        cluster.wait_for_health("data")


def kill_controllers(cluster):
    cluster.kill_processes(*(process.name for process in cluster.list_processes("controller")))


def attach_destination(cluster):
    cli = cluster.create_cli_for_agent("agent-2")
    return connect_nbd(cli.run("volume", "attach", "data", "--migrate")["nbd_uri"])


@with_each_layout
def test_first_write_of_an_attachment_needs_no_controller_after_restarts(start_cluster, layout):
    cluster = start_cluster(agents=2, servers_per_zone=2)
    Migration(cluster, layout).source.shutdown()
    cluster.cli.run("volume", "detach", "data")
    guest = connect_nbd(cluster.attach_volume("data"))
    restart_servers(cluster)
    for offset in range(0, guest.get_size(), 1 << 21):
        read_range(guest, 7, offset)
    time.sleep(3)
    kill_controllers(cluster)
    assert poll_command(guest, start_write(guest, b"outage", 0), 20)
    assert read_range(guest, 6) == b"outage"


def test_destination_reads_without_a_controller_from_an_idle_source(start_cluster):
    cluster = start_cluster(agents=2)
    cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "8MiB",
                    "--segment-size", "4MiB")
    cluster.attach_volume("data")
    destination = attach_destination(cluster)
    cookie = destination.aio_pread(nbd.Buffer(7), 0)
    time.sleep(1)  # Both agents locate the segments.
    kill_controllers(cluster)
    assert poll_command(destination, cookie, 3 * SESSION_CHECK_SECONDS)


def test_destination_reads_after_the_primary_of_an_idle_source_fell_silent(start_cluster):
    cluster = start_cluster(agents=2, servers_per_zone=3)
    primary = cluster.create_volume("data")["primary"]
    source = connect_nbd(cluster.attach_volume("data"))
    read_range(source, 7)
    cluster.pause_processes(primary)

    def is_mirrored_again():
        volume = cluster.get_volume("data")
        members = (volume["primary"], volume["mirror"])
        return volume["health"] == "healthy" and primary not in members

    wait_until(is_mirrored_again, "a pair without the paused server", 120)
    destination = attach_destination(cluster)
    is_complete = poll_command(destination, destination.aio_pread(nbd.Buffer(7), 0),
                               4 * SESSION_CHECK_SECONDS)
    cluster.resume_processes(primary)
    assert is_complete


@pytest.mark.parametrize("has_agent_id", [False, True])
def test_abandoned_first_write_changes_no_block_that_the_destination_has_read(
        start_cluster, has_agent_id):
    cluster = start_cluster(agents=2, servers_per_zone=2)
    volume_id = cluster.create_volume("data")["id"]
    _, identity = call_agent(cluster, "agent-1", "GET", "/v1/host")
    body = {"host": "agent-1"} | ({"agent_id": identity["agent_id"]} if has_agent_id else {})
    reply = Api.load(cluster.config_path).call("POST", f"/v1/volumes/{volume_id}/attach", body)
    _, added = call_agent(cluster, "agent-1", "POST", "/v1/attachments", reply)
    uri = added["attachment"]["nbd_uri"]
    guest, writer = connect_nbd(uri), connect_nbd(uri)
    destination = attach_destination(cluster)

    servers = [server.name for server in cluster.list_processes("server")]
    cluster.kill_processes(*servers)
    assert not poll_command(writer, start_write(writer, b"n" * 4096, 0), 1)
    live_cookie = start_write(guest, b"g" * 4096, 8192)
    assert not poll_command(guest, live_cookie, 1)
    cluster.pause_processes("agent-1")
    del writer
    cluster.start_processes(*servers)
    wait_until(lambda: cluster.get_volume("data")["health"] != "unavailable", "a primary", 60)

    buffer = nbd.Buffer(4096)
    cookie = destination.aio_pread(buffer, 0)
    assert not poll_command(destination, cookie, 5)
    cluster.resume_processes("agent-1")
    assert poll_command(destination, cookie, 60)
    assert poll_command(guest, live_cookie, 60)
    assert read_range(guest, 4096, 8192) == b"g" * 4096
    assert buffer.to_bytearray() == read_range(guest, 4096)

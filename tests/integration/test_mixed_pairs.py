"""Pairs in which one server runs release 0.2.0."""

import nbd
import pytest

from harness import (
    BINARY_DIRECTORY, MIB, Cli, Cluster, connect_nbd, poll_command, read_range, wait_until,
    write_range,
)
from test_agent_upgrade import start_write

RELEASED_PROGRAM = BINARY_DIRECTORY.parent / "releases" / "48ff492" / "bulkhead"
pytestmark = pytest.mark.skipif(not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")


class ReleasedCli(Cli):
    """The daemons that its `dev` commands start also run release 0.2.0."""

    @property
    def executable(self):
        return RELEASED_PROGRAM


@pytest.fixture
def released_cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster", zones=1, servers_per_zone=2)
    cluster.cli = ReleasedCli(cluster.config_path)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.destroy()


def attach_again(cluster):
    """Returns a handle of a new attachment, which has read the volume's data and written none."""
    cluster.cli.run("volume", "detach", "db")
    handle = connect_nbd(cluster.attach_volume("db"))
    assert read_range(handle, 4) == b"data"
    return handle


def create_volume_with_reader(cluster):
    cluster.create_volume("db", MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), b"data")
    return attach_again(cluster)


def upgrade_one_server(cluster):
    """Upgrades the control plane first. Returns the name of the other server."""
    cluster.cli = Cli(cluster.config_path)
    upgraded_server, old_server = cluster.list_processes("server")
    for process in cluster.list_processes("controller") + cluster.list_processes("placement"):
        cluster.restart_processes(process.name)
    cluster.wait_for_health("db")
    cluster.stop_processes(upgraded_server.name)
    wait_until(lambda: cluster.get_volume("db")["health"] != "healthy", "the stop is seen", 60)
    cluster.start_processes(upgraded_server.name)
    cluster.wait_for_health("db")
    return old_server.name


def test_upgraded_replica_serves_reads_after_its_old_peer_fails(released_cluster):
    cluster = released_cluster
    handle = create_volume_with_reader(cluster)
    old_server = upgrade_one_server(cluster)
    assert read_range(handle, 4) == b"data"

    cluster.kill_processes(old_server)
    cookie = handle.aio_pread(nbd.Buffer(4), 0)
    assert poll_command(handle, cookie, 8), "no reply within 8 s"


def test_exit_of_a_client_fails_no_restored_write_of_a_source_that_attached_under_0_2_0(
        start_cluster):
    cluster = start_cluster(agents=2)
    volume = cluster.create_volume("db", 2 * MIB)
    cluster.stop_processes("agent-1")
    cluster.cli = ReleasedCli(cluster.config_path)
    cluster.start_processes("agent-1")
    cluster.cli = Cli(cluster.config_path)
    cluster.attach_volume("db")
    cluster.restart_processes("agent-1")
    uri = cluster.attach_volume("db")
    cluster.create_cli_for_agent("agent-2").run("volume", "attach", "db", "--migrate")
    source, exiting_client = connect_nbd(uri), connect_nbd(uri)
    members = volume["primary"], volume["mirror"]
    cluster.pause_processes(*members)
    cookie = start_write(source, b"data" * 1024, MIB)
    assert not poll_command(exiting_client, start_write(exiting_client, b"gone" * 1024, 0), 0.2)
    cluster.restart_processes("agent-1")
    del exiting_client
    assert not poll_command(source, cookie, 0.2)
    cluster.resume_processes(*members)
    assert poll_command(source, cookie, 60)
    assert read_range(source, 4, MIB) == b"data"

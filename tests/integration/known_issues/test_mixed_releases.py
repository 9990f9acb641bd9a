"""Zones in which a server or an agent runs an earlier release."""

import nbd
import pytest

from harness import connect_nbd, poll_command, read_range, write_range
from harness.known_issue import check_promise, mark_known_issue
from test_agent_upgrade import start_write
from test_idle_sessions import attach_destination, kill_controllers, restart_servers
from test_live_migration import Migration
from test_mixed_pairs import (  # noqa: F401
    ReleasedCli, attach_again, create_volume_with_reader, pytestmark, released_cluster,
    upgrade_one_server,
)
from test_stalled_writes import (
    get_resident_bytes, measure_growth_mib, start_writes, throttle_volumes_of_one_shard,
)


class PreviousCli(ReleasedCli):
    """Runs release 0.3.0, the first with live migration."""

    @property
    def executable(self):
        return super().executable.parents[1] / "9ba5358" / "bulkhead"


@mark_known_issue("A primary of 0.2.0 may hold an unanswered write of an earlier client")
@pytest.mark.parametrize("reader", ["later attachment", "upgraded agent"])
def test_upgraded_replica_serves_a_new_reader(released_cluster, reader):  # noqa: F811
    cluster = released_cluster
    create_volume_with_reader(cluster)
    old_server = upgrade_one_server(cluster)
    if reader == "later attachment":
        handle = attach_again(cluster)
    else:
        cluster.restart_processes(cluster.list_processes("api")[0].name, "agent-1")
        handle = connect_nbd(cluster.attach_volume("db"))
        assert read_range(handle, 4) == b"data"

    cluster.kill_processes(old_server)
    cookie = handle.aio_pread(nbd.Buffer(4), 0)
    check_promise(poll_command(handle, cookie, 6), "no reply within 6 s")


@mark_known_issue("An agent of an earlier release does not announce its abandoned writes")
def test_destination_reads_after_the_abandoned_writes_of_an_old_source(start_cluster):
    write_count = 600  # More than the agent sends to the primary at once.
    cluster = start_cluster(agents=2)
    cluster.stop_processes("agent-1")
    PreviousCli(cluster.config_path).run("dev", "start", "--dir", cluster.directory, "agent-1")
    migration = Migration(cluster)
    destination = migration.attach_destination()
    cluster.cli.run("volume", "set-limits", "data", "--iops", "2")
    writer = connect_nbd(migration.source_uri)
    cookies = [start_write(writer, b"n" * 4096, index * 8192) for index in range(write_count)]
    assert poll_command(writer, cookies[6], 60)
    cluster.pause_processes("agent-1")
    del writer
    cluster.cli.run("volume", "set-limits", "data", "--iops", "0")
    offset = (write_count - 1) * 8192
    buffer = nbd.Buffer(4096)
    cookie = destination.aio_pread(buffer, offset)
    is_complete = poll_command(destination, cookie, 30)
    cluster.resume_processes("agent-1")
    assert is_complete or poll_command(destination, cookie, 60)
    final_data = read_range(migration.source, 4096, offset)
    check_promise(buffer.to_bytearray() == final_data, "the block changed without a new write")


@mark_known_issue("An agent of 0.3.0 states no lock id, so its predecessor may still run")
def test_restarted_old_agent_writes_without_a_controller(cluster):
    start_arguments = ("dev", "start", "--dir", cluster.directory, "agent-1")
    cluster.stop_processes("agent-1")
    PreviousCli(cluster.config_path).run(*start_arguments)
    cluster.create_volume("data")
    uri = cluster.attach_volume("data")
    write_range(connect_nbd(uri), b"first")
    kill_controllers(cluster)
    cluster.kill_processes("agent-1")
    PreviousCli(cluster.config_path).run(*start_arguments)
    handle = connect_nbd(uri)
    check_promise(poll_command(handle, start_write(handle, b"second", 0), 6), "no reply within 6 s")


@mark_known_issue("A restarted primary cannot tell that a writer number is not the source's")
def test_destination_reads_from_an_idle_old_source_that_followed_a_new_agent(start_cluster):
    cluster = start_cluster(agents=2, servers_per_zone=2)
    cluster.create_volume("data")
    write_range(connect_nbd(cluster.attach_volume("data")), b"initial")
    cluster.cli.run("volume", "detach", "data")
    cluster.stop_processes("agent-1")
    ReleasedCli(cluster.config_path).run("dev", "start", "--dir", cluster.directory, "agent-1")
    cluster.attach_volume("data")
    restart_servers(cluster)
    destination = attach_destination(cluster)
    cookie = destination.aio_pread(nbd.Buffer(7), 0)
    check_promise(poll_command(destination, cookie, 6), "no reply within 6 s")


@mark_known_issue("An agent of 0.3.0 opens no session to a segment that it has not used")
def test_destination_reads_a_segment_that_an_old_source_has_not_used(start_cluster):
    cluster = start_cluster(agents=2)
    cluster.stop_processes("agent-1")
    PreviousCli(cluster.config_path).run("dev", "start", "--dir", cluster.directory, "agent-1")
    cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "8MiB",
                    "--segment-size", "4MiB")
    source = connect_nbd(cluster.attach_volume("data"))
    write_range(source, b"initial")
    destination = attach_destination(cluster)
    assert read_range(destination, 7) == b"initial"
    cookie = destination.aio_pread(nbd.Buffer(7), 4 << 20)
    is_complete = poll_command(destination, cookie, 12)
    cluster.restart_processes("agent-1")  # The documented remedy: it upgrades the agent.
    assert is_complete or poll_command(destination, cookie, 60)
    check_promise(is_complete, "no reply within 12 s")


@mark_known_issue("An agent of an earlier release cannot be told to send a write again")
def test_waiting_writes_of_an_old_agent_keep_a_shard_within_its_memory_bound(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB", shards=1)
    cluster.stop_processes("agent-1")
    PreviousCli(cluster.config_path).run("dev", "start", "--dir", cluster.directory, "agent-1")
    handles, pid = throttle_volumes_of_one_shard(cluster)
    initial_bytes = get_resident_bytes(pid)
    start_writes(handles)
    growth = measure_growth_mib(handles, pid, initial_bytes)
    check_promise(growth < 200, f"the server grew by {growth} MiB; expected about 100")

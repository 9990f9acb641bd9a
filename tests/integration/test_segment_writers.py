"""A segmented volume has one writer, although each of its pairs keeps its own writer number."""

import time

import nbd
import pytest

from harness import MIB, connect_nbd, poll_command, read_range, wait_until, write_range
from harness.api import Api
from test_agent_upgrade import start_write
from test_attachment_identity import call_agent, list_attachments
from test_segments import create_segmented_volume


def attach_on_both_agents(cluster, volume):
    attachment = Api.load(cluster.config_path).send(
        "POST", f"/v1/volumes/{volume['id']}/attach", {"host": "host"}).body
    return [
        call_agent(cluster, name, "POST", "/v1/attachments", attachment)[1]["attachment"]["nbd_uri"]
        for name in ("agent-1", "agent-2")]


def share_attachment(start_cluster):
    """Returns a cluster, and the URIs of one attachment on two agents of the same name."""
    cluster = start_cluster(agents=2, set="agent.name=host")
    volume = create_segmented_volume(cluster, "db", 4 * MIB, 2 * MIB)
    return cluster, attach_on_both_agents(cluster, volume)


@pytest.mark.parametrize("offset", [0, 4 * MIB], ids=["own segment", "added segment"])
def test_first_write_to_any_segment_supersedes_the_writer_of_all(start_cluster, offset):
    cluster, uris = share_attachment(start_cluster)
    write_range(connect_nbd(uris[0]), b"first")
    cluster.cli.run("volume", "resize", "db", "--size", 6 * MIB)
    first, second = map(connect_nbd, uris)
    write_range(second, b"second", 2 * MIB)
    with pytest.raises(nbd.Error):
        write_range(first, b"stale", offset)
    write_range(second, b"SE", offset)
    assert read_range(second, 5, offset) == (b"SErst" if offset == 0 else b"SE\0\0\0")


def test_snapshot_does_not_make_a_reader_the_writer(start_cluster):
    cluster, uris = share_attachment(start_cluster)
    writer, reader = map(connect_nbd, uris)
    for name in ("one", "two"):
        content = name.encode() * MIB
        write_range(writer, content)
        assert read_range(reader, len(content)) == content
        cluster.cli.run("snapshot", "create", f"db@{name}")
        write_range(writer, b"later" * 1000, 2 * MIB - 2000)
        uri = cluster.cli.run("volume", "attach", f"db@{name}", "--read-only")["nbd_uri"]
        assert read_range(connect_nbd(uri), len(content)) == content


def test_first_write_does_not_wait_for_a_degraded_segment(cluster):
    cluster.cli.run("recovery", "pause", "--zone", "a")
    segments = create_segmented_volume(cluster, "db", 8 * MIB, MIB, "--standby", "off")["segments"]
    server = segments[-1]["mirror"]
    healthy = next(entry for entry in segments if server not in (entry["primary"], entry["mirror"]))
    cluster.kill_processes(server)
    handle = connect_nbd(cluster.attach_volume("db"))
    cookie = start_write(handle, b"waiting", 7 * MIB)
    write_range(handle, b"data", healthy["offset"])
    assert not handle.aio_command_completed(cookie)
    cluster.start_processes(server)
    assert poll_command(handle, cookie, 60)


def is_acknowledged(handle, cookie, timeout_seconds):
    try:
        return poll_command(handle, cookie, timeout_seconds)
    except nbd.Error:
        return False


def can_write(handle, offset):
    try:
        write_range(handle, b"data", offset)
    except nbd.Error:
        return False
    return True


def find_other_segment(segments, server):
    return next(entry for entry in segments if server not in (entry["primary"], entry["mirror"]))


def test_successor_writes_nothing_until_it_has_claimed_a_degraded_segment(start_cluster):
    cluster, uris = share_attachment(start_cluster)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    cluster.cli.run("volume", "resize", "db", "--size", 16 * MIB)
    first, second = map(connect_nbd, uris)
    write_range(first, b"first")
    segments = cluster.get_volume("db")["segments"]
    server = segments[0]["mirror"]
    cluster.pause_processes("agent-1")
    cluster.kill_processes(server)
    cluster.wait_for_health("db", "degraded")
    cookie = start_write(second, b"second", find_other_segment(segments, server)["offset"])
    assert not poll_command(second, cookie, 4)
    cluster.start_processes(server)
    assert poll_command(second, cookie, 60)
    cluster.kill_processes(
        "agent-2", *[process.name for process in cluster.list_processes("controller")])
    cluster.resume_processes("agent-1")
    assert not is_acknowledged(first, start_write(first, b"stale", 0), 10)


def test_queued_claim_of_a_paused_client_does_not_end_its_successor(start_cluster):
    cluster, uris = share_attachment(start_cluster)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    cluster.cli.run("volume", "resize", "db", "--size", 16 * MIB)
    first, second = map(connect_nbd, uris)
    segments = cluster.get_volume("db")["segments"]
    server = segments[0]["mirror"]
    offset = find_other_segment(segments, server)["offset"]
    cluster.kill_processes(server)
    cluster.wait_for_health("db", "degraded")
    write_range(first, b"first", offset)
    cluster.pause_processes("agent-1")
    write_range(second, b"second", offset)
    cluster.start_processes(server)
    write_range(second, b"second", 0)
    time.sleep(6)  # For 5 s, the primary itself holds a claim that began earlier.
    cluster.resume_processes("agent-1")
    wait_until(lambda: not list_attachments(cluster), "the first agent drops the attachment")
    assert all(can_write(second, entry["offset"]) for entry in segments)


def test_one_of_two_clients_that_begin_at_once_keeps_writing(start_cluster):
    cluster, uris = share_attachment(start_cluster)
    cluster.cli.run("volume", "resize", "db", "--size", 64 * MIB)
    handles = list(map(connect_nbd, uris))
    cookies = [start_write(handle, b"data", 0) for handle in handles]
    for handle, cookie in zip(handles, cookies):
        is_acknowledged(handle, cookie, 30)
    results = [[can_write(handle, offset) for offset in range(0, 64 * MIB, 2 * MIB)]
               for handle in handles]
    assert sorted(map(set, results), key=any) == [{False}, {True}]


def test_one_of_two_clients_that_begin_during_a_controller_outage_keeps_writing(start_cluster):
    cluster = start_cluster(agents=2, set="agent.name=host")
    volumes = [create_segmented_volume(cluster, f"db{index}", 32 * MIB, MIB) for index in range(16)]
    pairs = [list(map(connect_nbd, attach_on_both_agents(cluster, volume))) for volume in volumes]
    controllers = [process.name for process in cluster.list_processes("controller")]
    cluster.stop_processes(*controllers)
    writes = [(handle, start_write(handle, b"data", 0)) for pair in pairs for handle in pair]
    time.sleep(8)  # Longer than a primary holds a claim that began earlier.
    cluster.start_processes(*controllers)
    for handle, cookie in writes:
        is_acknowledged(handle, cookie, 60)
    for pair in pairs:
        assert sorted(can_write(handle, 0) for handle in pair) == [False, True]


def test_restarted_agent_writes_without_a_controller_and_beside_a_degraded_segment(cluster):
    cluster.cli.run("recovery", "pause", "--zone", "a")
    segments = create_segmented_volume(cluster, "db", 8 * MIB, MIB, "--standby", "off")["segments"]
    uri = cluster.attach_volume("db")
    write_range(connect_nbd(uri), b"data")
    controllers = [process.name for process in cluster.list_processes("controller")]
    cluster.pause_processes(*controllers)
    cluster.kill_processes("agent-1")
    cluster.start_processes("agent-1")
    write_range(connect_nbd(uri), b"more")
    cluster.resume_processes(*controllers)
    server = segments[-1]["primary"]
    cluster.kill_processes(server, "agent-1")
    cluster.start_processes("agent-1")
    write_range(connect_nbd(uri), b"last", find_other_segment(segments, server)["offset"])


def test_segment_that_was_only_claimed_is_read_after_its_writer_has_crashed(cluster):
    cluster.cli.run("recovery", "pause", "--zone", "a")
    segments = create_segmented_volume(cluster, "db", 8 * MIB, MIB, "--standby", "off")["segments"]
    uri = cluster.attach_volume("db")
    handle = connect_nbd(uri)
    write_range(handle, b"data")
    index = next(index for index, entry in enumerate(segments)
                 if entry["primary"] != segments[0]["primary"])
    server = segments[index]["primary"]
    assert read_range(handle, 4, index * MIB) == bytes(4)
    cluster.pause_processes("agent-1")
    cluster.kill_processes(server, "agent-1")
    cluster.start_processes("agent-1")
    wait_until(lambda: cluster.get_volume("db")["segments"][index]["primary"] != server,
               "the failover")
    assert read_range(connect_nbd(uri), 4, index * MIB, timeout_seconds=15) == bytes(4)

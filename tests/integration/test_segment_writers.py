"""A segmented volume has one writer, although each of its pairs keeps its own writer number."""

import nbd
import pytest

from harness import MIB, connect_nbd, poll_command, read_range, write_range
from harness.api import Api
from test_agent_upgrade import start_write
from test_attachment_identity import call_agent
from test_segments import create_segmented_volume


def share_attachment(start_cluster):
    """Returns a cluster, and the URIs of one attachment on two agents of the same name."""
    cluster = start_cluster(agents=2, set="agent.name=host")
    volume = create_segmented_volume(cluster, "db", 4 * MIB, 2 * MIB)
    attachment = Api.load(cluster.config_path).send(
        "POST", f"/v1/volumes/{volume['id']}/attach", {"host": "host"}).body
    return cluster, [
        call_agent(cluster, name, "POST", "/v1/attachments", attachment)[1]["attachment"]["nbd_uri"]
        for name in ("agent-1", "agent-2")]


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

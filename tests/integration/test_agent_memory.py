"""Stalled volumes that hold an agent thread's memory do not stop a healthy one."""

import nbd
import pytest

from harness import MIB, connect_nbd, generate_data, poll_command
from test_agent_upgrade import start_write

STALLED_COUNT = 9  # With one read of 60 MiB each, they leave 8 MiB of the 512 MiB.


def connect_with_replies(uri, is_structured):
    handle = nbd.NBD()
    handle.set_request_structured_replies(is_structured)
    handle.connect_uri(uri)
    return handle


def fill_memory_pool(start_cluster):
    """Returns a cluster, the URI of its healthy volume, and the stalled connections."""
    cluster = start_cluster(zones=2, servers_per_zone=2, set="agent.thread_count=1")
    handles = []
    for index in range(STALLED_COUNT):
        cluster.create_volume(f"stalled-{index}", zone="b")
        handles.append(connect_nbd(cluster.attach_volume(f"b/stalled-{index}")))
    cluster.create_volume("data")
    uri = cluster.attach_volume("a/data")
    cluster.kill_processes("b-server-1", "b-server-2")
    buffer = nbd.Buffer(60 * MIB)
    for handle in handles:
        assert not poll_command(handle, handle.aio_pread(buffer, 0), 0.1)
    return cluster, uri, handles


def test_large_simple_read_completes_while_stalled_volumes_fill_the_pool(start_cluster):
    _, uri, stalled_handles = fill_memory_pool(start_cluster)
    handle = connect_with_replies(uri, is_structured=False)
    assert poll_command(handle, handle.aio_pread(nbd.Buffer(32 * MIB), 0), 5)


@pytest.mark.parametrize("is_structured", [True, False], ids=["structured", "simple"])
def test_large_requests_complete_while_stalled_volumes_fill_the_pool(start_cluster, is_structured):
    cluster, uri, stalled_handles = fill_memory_pool(start_cluster)
    cluster.cli.run("volume", "set-limits", "a/data", "--bandwidth", "8MiB/s")
    handle = connect_with_replies(uri, is_structured)
    data = generate_data(32 * MIB)
    buffer = nbd.Buffer(len(data))
    for start in (lambda: start_write(handle, data, 100), lambda: handle.aio_pread(buffer, 100)):
        cookie = start()
        is_complete = poll_command(handle, cookie, 1)
        cluster.restart_processes("agent-1")
        assert is_complete or poll_command(handle, cookie, 30)
    assert buffer.to_bytearray() == data

"""A connection that is made after a resize has succeeded gets the new size."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import MIB, connect_nbd, wait_until, write_range

with_each_layout = pytest.mark.parametrize("segment_size", ["0", "4MiB"])


def attach_idle_volume(cluster, segment_size):
    cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "8MiB",
                    "--segment-size", segment_size)
    uri = cluster.attach_volume("data")
    write_range(connect_nbd(uri), b"data")
    # The agent hears of no change until its next request.
    cluster.stop_processes("agent-1")
    cluster.cli.run("volume", "resize", "data", "--size", "16MiB")
    return uri


def list_names(cluster, role):
    return [process.name for process in cluster.list_processes(role)]


@with_each_layout
def test_controller_states_the_size_while_no_server_answers(start_cluster, segment_size):
    cluster = start_cluster(servers_per_zone=2)
    uri = attach_idle_volume(cluster, segment_size)
    cluster.kill_processes(*list_names(cluster, "server"))
    cluster.start_processes("agent-1")
    assert connect_nbd(uri).get_size() == 16 * MIB


@with_each_layout
def test_handshake_waits_until_the_servers_answer(start_cluster, segment_size):
    cluster = start_cluster(servers_per_zone=2)
    uri = attach_idle_volume(cluster, segment_size)
    paused_names = list_names(cluster, "controller") + list_names(cluster, "server")
    cluster.pause_processes(*paused_names)
    cluster.start_processes("agent-1")
    with ThreadPoolExecutor() as executor:
        connection = executor.submit(connect_nbd, uri)
        wait([connection], timeout=2)
        cluster.resume_processes(*paused_names)
        assert connection.result().get_size() == 16 * MIB


@with_each_layout
def test_handshake_needs_no_controller_without_a_resize(cluster, segment_size):
    cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "8MiB",
                    "--segment-size", segment_size)
    uri = cluster.attach_volume("data")
    write_range(connect_nbd(uri), bytes(8 * MIB))
    cluster.kill_processes(*list_names(cluster, "controller"))
    assert connect_nbd(uri).get_size() == 8 * MIB


def test_resize_waits_for_the_members_of_a_full_last_segment(start_cluster):
    cluster = start_cluster(servers_per_zone=5)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    last = cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "8MiB",
                           "--segment-size", "4MiB", "--standby", "off")["segments"][-1]
    cluster.kill_processes(last["primary"], last["mirror"])
    cluster.wait_for_health("data", "unavailable")
    assert "is recorded" in cluster.cli.run_failing(
        "volume", "resize", "data", "--size", "12MiB", "--retries", "0")
    cluster.start_processes(last["primary"], last["mirror"])
    wait_until(lambda: cluster.get_volume("data")["size_bytes"] == 12 * MIB, "the resize")

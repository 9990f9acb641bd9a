"""Health and failover follow the client's progress, and not the servers' links."""

import resource

import nbd

from harness import (KIB, connect_nbd, generate_data, poll_command, read_range, wait_until,
                     write_range)


def attach_written_volume(cluster):
    volume = cluster.create_volume("volume")
    uri = cluster.attach_volume("volume")
    data = generate_data(64 * KIB)
    handle = connect_nbd(uri)
    write_range(handle, data)
    handle.shutdown()
    return volume, uri, data


def get_stalled_count(cluster):
    header, row = cluster.cli.run_text("status").splitlines()[:2]
    return row[header.index("STALLED"):].split()[0]


def test_mirror_takes_over_from_primary_that_accepts_no_connection(cluster):
    volume, uri, data = attach_written_volume(cluster)
    resource.prlimit(cluster.get_process(volume["primary"]).pid, resource.RLIMIT_NOFILE, (3, 3))
    cluster.stop_processes("agent-1")
    cluster.start_processes("agent-1")
    handle = connect_nbd(uri)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), len(data))
    assert poll_command(handle, cookie, 30)
    assert read_range(handle, 2 * len(data)) == 2 * data
    assert cluster.get_volume("volume")["primary"] != volume["primary"]
    cluster.kill_processes(volume["primary"])


def test_status_counts_writer_whose_servers_are_both_down(cluster):
    volume, uri, data = attach_written_volume(cluster)
    servers = (volume["primary"], volume["mirror"])
    cluster.kill_processes(*servers)
    handle = connect_nbd(uri)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)
    wait_until(lambda: get_stalled_count(cluster) == "1", "status counts the writer")
    wait_until(lambda: "Its client has waited" in cluster.cli.run_text(
        "volume", "explain", "a/volume"), "explain names the wait")
    cluster.start_processes(*servers)
    assert poll_command(handle, cookie, 60)
    wait_until(lambda: get_stalled_count(cluster) == "0", "the stall is over")

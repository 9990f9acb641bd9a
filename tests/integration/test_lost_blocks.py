"""Blocks that only a former member or a copy still holds."""

import time

import nbd

from harness import MIB, connect_nbd, poll_command, read_range, wait_until, write_range
from harness.etcd_loss import lose_etcd, restore_etcd
from harness.placement import disable_optional_copies
from test_disk_faults import BAD_BLOCK, BAD_OFFSET, BLOCK_SIZE, DATA, corrupt_block


def start_cluster_with_spare_server(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="32MiB")
    disable_optional_copies(cluster)
    cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, DATA)
    return cluster, cluster.wait_for_health("db"), handle


def test_explanation_names_the_former_member_that_a_read_waits_for(start_cluster):
    cluster, volume, handle = start_cluster_with_spare_server(start_cluster)
    former = volume["mirror"]
    corrupt_block(cluster, volume["primary"])
    cluster.kill_processes(former)
    write_range(handle, DATA[:BLOCK_SIZE])
    cluster.wait_for_health("db", excluded_server=former)
    buffer = nbd.Buffer(BLOCK_SIZE)
    cookie = handle.aio_pread(buffer, BAD_OFFSET)
    assert not poll_command(handle, cookie, 1)
    wait_until(lambda: cluster.cli.run("volume", "explain", "db").get("absent_former_members")
               == [former], f"the explanation names {former}", 20)
    explanation = cluster.cli.run_text("volume", "explain", "db")
    assert f"server remove {former} --force --zone a\n" in explanation

    cluster.start_processes(former)
    assert poll_command(handle, cookie, 30)
    assert buffer.to_bytearray() == BAD_BLOCK


def test_read_waits_for_a_former_member_that_a_rebuild_does_not_know(start_cluster):
    cluster, volume, handle = start_cluster_with_spare_server(start_cluster)
    former = volume["mirror"]
    corrupt_block(cluster, volume["primary"])
    cluster.kill_processes(former)
    write_range(handle, DATA[:BLOCK_SIZE])
    cluster.wait_for_health("db", excluded_server=former)
    lose_etcd(cluster)
    restore_etcd(cluster, None)
    buffer = nbd.Buffer(BLOCK_SIZE)
    cookie = handle.aio_pread(buffer, BAD_OFFSET)
    assert not poll_command(handle, cookie, 1)
    wait_until(lambda: "bulkhead rebuild accept --zone a\n"
               in cluster.cli.try_run("volume", "explain", "a/db").stdout,
               "the explanation names the accept", 60)
    explanation = cluster.cli.run("volume", "explain", "a/db")
    assert explanation["may_have_unknown_former_member"]
    assert explanation["absent_former_members"] == []

    cluster.start_processes(former)
    assert poll_command(handle, cookie, 60)
    assert buffer.to_bytearray() == BAD_BLOCK


def test_restarted_source_takes_its_lost_block_back_from_a_cached_copy(start_cluster):
    cluster, volume, handle = start_cluster_with_spare_server(start_cluster)
    cluster.cli.run("volume", "move", "db", "--from", volume["mirror"])
    moved = cluster.wait_for_health("db", excluded_server=volume["mirror"])
    wait_until(lambda: not cluster.cli.run("volume", "explain", "db")["kept_copies"],
               "the former member is a cached copy", 60)
    write_range(handle, bytes([1]) * BLOCK_SIZE, BAD_OFFSET + BLOCK_SIZE)
    expected_data = read_range(handle, MIB)
    time.sleep(4)  # After the next checkpoint, only the chunk's version shows that write.
    cluster.restart_processes(moved["primary"])
    cluster.wait_for_health("db")
    corrupt_block(cluster, moved["primary"])
    cluster.kill_processes(moved["mirror"])
    cluster.force_removal(moved["mirror"])
    cluster.wait_for_health("db", excluded_server=moved["mirror"])
    cookie = handle.aio_pread(buffer := nbd.Buffer(MIB), 0)
    assert poll_command(handle, cookie, 20)
    assert buffer.to_bytearray() == expected_data

"""The vhost-user-blk front end, driven without a guest."""

import contextlib
import json
import os
import select
import socket
import struct
from pathlib import Path

import pytest

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until
from harness.vhost_user_client import (
    DESCRIPTOR, NEXT_FLAG, PAGE_SIZE, Command, Message, VhostUserDisk,
)
from test_attachment_identity import call_agent, list_attachments

BLOCK = 4 * KIB
IO_ERROR, UNSUPPORTED = 1, 2
with_each_layout = pytest.mark.parametrize("layout", [[], ["--segment-size", "2MiB"]],
                                           ids=["one pair", "segments"])


def attach_socket(cli, name, *options):
    return cli.run("volume", "attach", name, "--protocol", "vhost-user-blk",
                   *options)["vhost_user_socket"]


@pytest.fixture
def open_disk():
    """Creates a volume of 16 MiB and connects to it."""
    with contextlib.ExitStack() as stack:
        def create(cluster, name="data", layout=(), **options):
            cluster.cli.run("volume", "create", name, "--zone", "a", "--size", "16MiB", *layout)
            return stack.enter_context(
                contextlib.closing(VhostUserDisk(attach_socket(cluster.cli, name), **options)))

        yield create


def stall_write(cluster, disk, data, offset=0):
    """Returns the request, and the mirror that has to be started again."""
    mirror = cluster.get_volume("data")["mirror"]
    cluster.kill_processes(mirror)
    request = disk.start_request(Command.WRITE, offset, data=data)
    wait_until(lambda: cluster.get_recovery_status()["waiting_writer_count"], "the write waits")
    return request, mirror


@pytest.mark.sanitize
@with_each_layout
def test_each_command_takes_effect_and_a_bad_request_changes_nothing(cluster, open_disk, layout):
    disk = open_disk(cluster, layout=layout)
    assert disk.get_size() == 16 * MIB
    content = bytearray(generate_data(7 * MIB))
    disk.write_range(bytes(content), 512)
    for command, offset, length in ((Command.DISCARD, MIB + 512, 2 * MIB),
                                    (Command.WRITE_ZEROES, 1024, 512)):
        disk.run_request(command, offset, length)
        content[offset - 512:offset - 512 + length] = bytes(length)
    disk.run_request(Command.FLUSH)
    assert disk.read_range(7 * MIB, 512) == content
    assert disk.run_request(Command.GET_ID, length=20).decode() == (
        cluster.get_volume("data")["id"][-20:])

    for request, status in (
            (disk.start_request(Command.WRITE, 15 * MIB, data=b"x" * 2 * MIB), IO_ERROR),
            (disk.start_request(Command.WRITE, 15 * MIB, data=b"x" * 100), IO_ERROR),
            (disk.start_request(Command.WRITE, (1 << 64) + 15 * MIB, data=b"x" * 512), IO_ERROR),
            (disk.start_request(Command.READ, 16 * MIB, 512), IO_ERROR),
            (disk.start_request(99), UNSUPPORTED)):
        assert disk.wait_for_answer(request) == status
    assert disk.read_range(MIB, 15 * MIB) == bytes(MIB)


def test_attachment_keeps_its_protocol_until_the_detach(cluster, open_disk):
    disk = open_disk(cluster)
    disk.write_range(b"v" * BLOCK)
    cluster.kill_processes("agent-1")
    cluster.start_processes("agent-1")
    reply = cluster.cli.run("volume", "attach", "data")
    assert reply["vhost_user_socket"] == disk.path and "nbd_uri" not in reply
    assert cluster.cli.run_text("volume", "attach", "data").strip() == disk.path
    assert "detach it" in cluster.cli.run_failing("volume", "attach", "data", "--protocol", "NBD")
    assert "is not nbd" in cluster.cli.run_failing("volume", "attach", "data", "--protocol", "x")
    assert call_agent(cluster, "agent-1", "POST", "/v1/attachments?protocol=x", {})[0] == 400
    assert list_attachments(cluster)[0]["vhost_user_socket"] == disk.path
    state_path, = cluster.get_process("agent-1").data_directory.rglob(f"{reply['id']}.json")
    assert json.loads(state_path.read_text())["format_version"] == 4

    disk.connect()
    assert "in use by 1 vhost-user" in cluster.cli.run_failing("volume", "detach", "data")
    disk.socket.close()
    cluster.cli.run("volume", "detach", "data")
    assert not Path(disk.path).exists()
    assert read_range(connect_nbd(cluster.attach_volume("data")), BLOCK) == b"v" * BLOCK


@pytest.mark.sanitize
@pytest.mark.parametrize("fault", ["crash", "upgrade"])
@pytest.mark.parametrize("tracks_requests", [True, False])
def test_stalled_write_completes_once_after_later_reads_and_a_new_agent(
        start_cluster, open_disk, fault, tracks_requests):
    cluster = start_cluster(servers_per_zone=2)
    disk = open_disk(cluster, queue_count=1, tracks_requests=tracks_requests)
    disk.write_range(b"o" * 2 * BLOCK)
    write, mirror = stall_write(cluster, disk, b"n" * BLOCK)
    for _ in range(2):
        for _ in range(3):
            assert disk.read_range(BLOCK, BLOCK) == b"o" * BLOCK
        if fault == "crash":
            cluster.kill_processes("agent-1")
            cluster.start_processes("agent-1")
            disk.connect()
        else:
            cluster.restart_processes("agent-1")
        assert disk.wait_for_answer(write, 0.2) is None
    cluster.start_processes(mirror)
    assert disk.wait_for_answer(write) == 0
    assert disk.read_range(2 * BLOCK) == b"n" * BLOCK + b"o" * BLOCK


def test_members_store_the_data_that_a_write_had_when_it_was_taken(start_cluster, open_disk):
    cluster = start_cluster(servers_per_zone=2)
    disk = open_disk(cluster, queue_count=1)
    write, mirror = stall_write(cluster, disk, b"n" * BLOCK)
    start = disk.queues[0].get_slot_address(0) + PAGE_SIZE
    disk.memory[start:start + BLOCK] = b"x" * BLOCK
    cluster.restart_processes(cluster.get_volume("data")["primary"])  # The agent sends it again.
    cluster.start_processes(mirror)
    assert disk.wait_for_answer(write) == 0
    assert disk.read_range(BLOCK) == b"n" * BLOCK


def test_stop_of_a_queue_waits_for_its_stalled_write_also_through_an_upgrade(
        start_cluster, open_disk):
    cluster = start_cluster(servers_per_zone=2)
    disk = open_disk(cluster, queue_count=1)
    write, mirror = stall_write(cluster, disk, b"n" * BLOCK)
    disk.read_range(BLOCK, MIB)
    disk.send_message(Message.GET_VRING_BASE, struct.pack("<II", 0, 0))
    cluster.restart_processes("agent-1")
    later_read = disk.start_request(Command.READ, 0, BLOCK)
    assert not select.select([disk.socket], [], [], 0.5)[0]
    cluster.start_processes(mirror)
    assert disk.receive_reply()[0] == struct.pack("<II", 0, 2)
    disk.poll_answers(0)  # The interrupt has preceded the reply.
    assert (write.status, later_read.status) == (0, None)
    disk.start_queues()
    assert disk.wait_for_answer(later_read) == 0 and later_read.data == b"n" * BLOCK


def test_log_has_each_changed_page_also_after_an_upgrade(cluster, open_disk):
    disk = open_disk(cluster, queue_count=1)
    disk.write_range(generate_data(MIB))
    log = disk.start_logging()
    for _ in range(2):
        log[:] = bytes(len(log))
        disk.read_range(3 * BLOCK + 512)
        disk.call(Message.GET_FEATURES)  # The agent has finished logging.
        bits = int.from_bytes(log[:], "little")
        # The used ring, the status and the data.
        assert [page for page in range(bits.bit_length()) if bits >> page & 1] == [2, 3, 4, 5, 6, 7]
        cluster.restart_processes("agent-1")


def restart_crashed_agent(cluster):
    cluster.kill_processes("agent-1")
    cluster.start_processes("agent-1")


def test_agent_that_returns_during_a_migration_logs_every_page(cluster, open_disk):
    disk = open_disk(cluster)
    disk.write_range(b"o" * BLOCK)
    disk.start_logging()
    restart_crashed_agent(cluster)
    disk.connect()
    assert int.from_bytes(disk.log[:], "little") == (1 << len(disk.memory) // PAGE_SIZE) - 1
    disk.write_range(b"s" * BLOCK)
    disk.stop_queues()
    disk.finish_migration()
    disk.write_range(b"d" * BLOCK)


def test_guest_whose_migration_ended_without_its_agent_cannot_write_until_a_reset(
        cluster, open_disk):
    disk = open_disk(cluster)
    disk.write_range(b"o" * BLOCK)
    disk.start_logging()
    # Only the last queue shows that the log was lost.
    disk.call(Message.GET_VRING_BASE, struct.pack("<II", 0, 0))
    restart_crashed_agent(cluster)
    disk.finish_migration()

    def check_writes_fail():
        for _ in disk.queues:
            request = disk.start_request(Command.WRITE, data=b"n" * BLOCK)
            assert disk.wait_for_answer(request) == IO_ERROR

    check_writes_fail()
    restart_crashed_agent(cluster)
    disk.connect()
    check_writes_fail()
    disk.start_logging()
    disk.stop_queues()
    disk.finish_migration()
    check_writes_fail()
    disk.reset_device()
    assert disk.read_range(BLOCK) == b"o" * BLOCK
    disk.write_range(b"n" * BLOCK)


def test_agent_that_returns_after_a_cancelled_migration_permits_the_next(cluster, open_disk):
    disk = open_disk(cluster)
    disk.write_range(b"o" * BLOCK)
    disk.start_logging()
    restart_crashed_agent(cluster)
    disk.log = None
    disk.connect()
    disk.write_range(b"s" * BLOCK)
    restart_crashed_agent(cluster)
    disk.finish_migration()
    disk.write_range(b"d" * BLOCK)


@with_each_layout
def test_resize_is_announced_to_an_idle_and_to_a_reconnected_client(cluster, open_disk, layout):
    disk = open_disk(cluster, layout=layout)

    def wait_for_size(size):
        disk.back_channel.settimeout(60)
        assert disk.back_channel.recv(12) == struct.pack("<III", 2, 1, 0)
        while disk.get_size() != size:
            disk.back_channel.recv(12)
        disk.write_range(b"e" * BLOCK, size - BLOCK)

    disk.get_size()
    while select.select([disk.back_channel], [], [], 0)[0]:
        disk.back_channel.recv(12)
    cluster.cli.run("volume", "resize", "data", "--size", "20MiB")
    wait_for_size(20 * MIB)
    cluster.kill_processes("agent-1")
    cluster.cli.run("volume", "resize", "data", "--size", "24MiB")
    write = disk.start_request(Command.WRITE, 22 * MIB, data=b"w" * BLOCK)
    cluster.start_processes("agent-1")
    disk.connect()
    wait_for_size(24 * MIB)
    assert disk.wait_for_answer(write) == 0


def test_destination_that_has_missed_a_resize_announces_and_serves_the_new_size(
        start_cluster, open_disk):
    cluster = start_cluster(agents=2)
    source = open_disk(cluster)
    source.write_range(b"s" * BLOCK)
    path = attach_socket(cluster.create_cli_for_agent("agent-2"), "data", "--migrate")
    with contextlib.closing(VhostUserDisk(path)) as destination:
        destination.get_size()
        for queue in destination.queues:
            destination.call(Message.GET_VRING_BASE, struct.pack("<II", queue.index, 0))
        while select.select([destination.back_channel], [], [], 0)[0]:
            destination.back_channel.recv(12)
        cluster.restart_processes(cluster.get_volume("data")["primary"])  # Ends its session.
        cluster.wait_for_health("data")
        cluster.cli.run("volume", "resize", "data", "--size", "32MiB")
        source.write_range(b"s" * BLOCK, 24 * MIB)
        source.socket.close()
        write = destination.start_request(Command.WRITE, 24 * MIB, data=b"d" * BLOCK)
        destination.start_queues()
        destination.back_channel.settimeout(60)
        destination.back_channel.recv(12)
        assert destination.get_size() == 32 * MIB
        assert destination.wait_for_answer(write) == 0


def test_forced_detach_fails_the_waiting_write_and_closes_the_connection(start_cluster, open_disk):
    cluster = start_cluster(servers_per_zone=3)
    cluster.set_budget("0")
    disk = open_disk(cluster)
    write, mirror = stall_write(cluster, disk, b"n" * BLOCK)
    cluster.cli.run("volume", "detach", "data", "--force")
    assert disk.wait_for_answer(write) == IO_ERROR
    wait_until(lambda: not disk.is_connected(), "the agent closes the connection")
    with pytest.raises(FileNotFoundError):
        disk.connect()


def test_snapshot_is_a_read_only_device(cluster, open_disk):
    open_disk(cluster).write_range(b"s" * BLOCK)
    cluster.cli.run("snapshot", "create", "data@first")
    path = attach_socket(cluster.cli, "data@first", "--read-only")
    with contextlib.closing(VhostUserDisk(path)) as disk:
        assert disk.features & 1 << 5
        assert disk.wait_for_answer(disk.start_request(Command.WRITE, data=bytes(512))) == IO_ERROR
        cluster.restart_processes("agent-1")
        assert disk.read_range(BLOCK) == b"s" * BLOCK


def corrupt_chain(disk):
    queue = disk.queues[0]
    DESCRIPTOR.pack_into(disk.memory, queue.address + 16 * 100, 0, 16, NEXT_FLAG, 100)
    queue.publish_head(100)


def truncate_memory(disk):
    os.ftruncate(disk.memory_file, 0)
    os.eventfd_write(disk.queues[0].kick, 1)


def truncate_in_flight_file(disk):
    os.ftruncate(disk.in_flight[1][0], 0)
    disk.start_request(Command.FLUSH)


def block_interrupts(disk):
    """A write() to such an eventfd blocks."""
    event = os.eventfd(0)
    os.eventfd_write(event, (1 << 64) - 2)
    disk.call(Message.SET_VRING_CALL, struct.pack("<Q", 0), [event])
    os.close(event)


def pass_socket_as_kick(disk):
    with socket.socket(socket.AF_UNIX) as other:
        disk.send_message(Message.SET_VRING_KICK, struct.pack("<Q", 0), [other.fileno()])


def ignore_replies(disk):
    with contextlib.suppress(ConnectionError):
        for _ in range(100_000):
            disk.send_message(Message.GET_FEATURES)


def speak_nbd(disk):
    disk.socket.sendall(struct.pack(">IQ", 3, 0x49484156454f5054))


@pytest.mark.sanitize
def test_bad_client_harms_no_other_volume_and_leaks_no_descriptor(start_cluster, open_disk):
    cluster = start_cluster(set=["agent.thread_count=1"])
    neighbor = open_disk(cluster, "neighbor")
    first = open_disk(cluster)
    first.write_range(b"d" * BLOCK)
    first.socket.close()
    descriptor_directory = Path(f"/proc/{cluster.get_process('agent-1').pid}/fd")

    def count_client_descriptors():
        targets = []
        for path in descriptor_directory.iterdir():
            with contextlib.suppress(FileNotFoundError):
                targets.append(os.readlink(path))
        return sum("memfd" in target or "eventfd" in target for target in targets)

    neighbor.write_range(b"n" * BLOCK)
    initial_count = count_client_descriptors()
    for misbehave, is_closed in (
            (corrupt_chain, False), (block_interrupts, False), (truncate_memory, True),
            (truncate_in_flight_file, True), (pass_socket_as_kick, True), (ignore_replies, True),
            (speak_nbd, True)):
        with contextlib.closing(VhostUserDisk(first.path, queue_count=1)) as disk:
            assert disk.read_range(BLOCK) == b"d" * BLOCK
            misbehave(disk)
            if is_closed:
                wait_until(lambda: not disk.is_connected(), f"{misbehave.__name__} is noticed")
            assert neighbor.read_range(BLOCK) == b"n" * BLOCK
            assert disk.is_connected() != is_closed
    wait_until(lambda: count_client_descriptors() <= initial_count, "the descriptors are closed")
    assert "is too long or has a loop" in cluster.read_logs()["agent-1"]


def test_third_client_is_refused(cluster, open_disk):
    first = open_disk(cluster)
    with contextlib.closing(VhostUserDisk(first.path)) as second:
        with pytest.raises(ConnectionError):
            VhostUserDisk(first.path)
        first.write_range(b"f" * BLOCK)
        assert second.read_range(BLOCK) == b"f" * BLOCK

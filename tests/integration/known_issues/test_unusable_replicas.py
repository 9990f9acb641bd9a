"""Volumes that wait, or stay unusable, although the zone has all of their data."""

import os
import struct

import nbd

from harness import MIB, connect_nbd, poll_command, read_range, wait_until, write_range
from harness.api import Api
from harness.known_issue import check_promise, mark_known_issue
from test_agent_upgrade import start_write
from test_disk_faults import BLOCK_SIZE, DATA, corrupt_block, get_disk_path, overwrite_disk
from test_durability import copy_directory

BATCH_HEADER = struct.Struct("<QQ")  # It begins with the log's salt and the batch's number.


def damage_last_batch(cluster, server, logged_block):
    """Flips two bits in its records. `logged_block` is the first data block of any batch."""
    disk = get_disk_path(cluster, server).read_bytes()
    log_salt, _ = BATCH_HEADER.unpack_from(disk, disk.index(logged_block) - BLOCK_SIZE)
    headers = {offset: BATCH_HEADER.unpack_from(disk, offset)
               for offset in range(0, len(disk), BLOCK_SIZE)}
    batch_offsets = [offset for offset, header in headers.items() if header[0] == log_salt]
    offset = max(batch_offsets, key=headers.get) + 32
    overwrite_disk(cluster, server, offset, bytes([disk[offset] ^ 0x11]))


@mark_known_issue("Two flipped bits in the last log batch stop the volumes that have no part in it")
def test_damaged_batch_of_another_volume_stops_no_read(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="32MiB")
    for name in ("db", "other"):
        cluster.create_volume(name, MIB)
    handle, other_handle = (connect_nbd(cluster.attach_volume(name)) for name in ("db", "other"))
    write_range(handle, b"data")

    def try_restart_with_damage():
        """A checkpoint may precede the kill, and the damaged batch is then not needed."""
        cluster.start()
        volume = cluster.wait_for_health("db")
        block = os.urandom(BLOCK_SIZE)
        write_range(other_handle, block)
        cluster.kill_processes(volume["primary"], volume["mirror"])
        damage_last_batch(cluster, volume["primary"], block)
        cluster.start_processes(volume["primary"])
        return "is damaged and was dropped" in cluster.read_logs()[volume["primary"]]

    wait_until(try_restart_with_damage, "the primary has dropped its last batch", 300)
    cookie = handle.aio_pread(nbd.Buffer(4), 0)
    check_promise(poll_command(handle, cookie, 10), "no reply within 10 s")


@mark_known_issue("A stale replica is not rebuilt in place, so writes wait without a spare server")
def test_stale_replica_is_rebuilt_without_a_spare_server(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, server_capacity="32MiB")
    server = cluster.get_process(cluster.create_volume("db", MIB)["mirror"])
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, b"old")
    cluster.stop_processes(server.name)
    copy_directory(server.data_directory, tmp_path / "backup")
    cluster.start_processes(server.name)
    for _ in range(3):  # A write commits its predecessors, which a rejoin then cannot deliver.
        write_range(handle, b"new")
    cluster.stop_processes(server.name)
    copy_directory(tmp_path / "backup", server.data_directory)
    cluster.start_processes(server.name)
    assert read_range(handle, 3) == b"new"
    cookie = start_write(handle, b"end", 0)
    check_promise(poll_command(handle, cookie, 10), "no acknowledgement within 10 s")


@mark_known_issue("A clone whose create has failed remains as an unusable volume")
def test_failed_clone_leaves_no_volume(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="32MiB")
    cluster.set_budget("0")
    volume = cluster.create_volume("db", MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), DATA)
    cluster.cli.run("snapshot", "create", "db@one")
    api = Api.load(cluster.config_path)

    def create_clone(name):
        source = {"volume_id": volume["id"], "snapshot": "one"}
        body = {"name": name, "size_bytes": MIB, "source": source}
        return api.send("POST", "/v1/zones/a/volumes", body, {"Idempotency-Key": name})

    def is_listed(name):
        return name in [entry["name"] for entry in cluster.cli.run("volume", "list")["volumes"]]

    def try_record_clone():
        """Returns its name. The controller records a clone only until it notices the pause."""
        name = f"clone-{os.urandom(4).hex()}"
        cluster.resume_processes(volume["mirror"])
        cluster.wait_for_health("db")
        cluster.pause_processes(volume["mirror"])
        assert create_clone(name).status == 503
        return is_listed(name) and name

    name = wait_until(try_record_clone, "a clone is recorded", 300)
    cluster.kill_processes(volume["mirror"])
    corrupt_block(cluster, volume["primary"])
    cluster.set_budget("20%")

    def find_final_response():
        response = create_clone(name)
        return response if response.status != 503 else None

    response = wait_until(find_final_response, "the create has ended", 120)
    check_promise(response.status < 300 or not is_listed(name),
                  f"{name} is listed after {response.body}")

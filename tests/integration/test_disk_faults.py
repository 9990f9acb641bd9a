"""Bad blocks, corrupt metadata and a full file system under a running server."""

import errno
import mmap
import os
import shutil
import struct

import nbd
import pytest

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.metrics import read_metrics
from harness.tmpfs import mount_tmpfs
from harness.zone_load import attach_volumes, list_servers, start_load, verify_load

BLOCK_SIZE = 4 * KIB
BAD_OFFSET = 70 * BLOCK_SIZE
SUPERBLOCK_OFFSET = MIB
DATA = generate_data(MIB)
BAD_BLOCK = DATA[BAD_OFFSET:BAD_OFFSET + BLOCK_SIZE]


def get_disk_path(cluster, server):
    return cluster.get_process(server).data_directory / "disk"


def overwrite_disk(cluster, server, offset, data):
    with get_disk_path(cluster, server).open("r+b", buffering=0) as disk:
        os.pwrite(disk.fileno(), data, offset)
        os.fsync(disk.fileno())


def corrupt_block(cluster, server):
    """Flips one bit of BAD_BLOCK. Whole chunks skip the log, so the disk has it once."""
    with get_disk_path(cluster, server).open("rb") as disk:
        with mmap.mmap(disk.fileno(), 0, access=mmap.ACCESS_READ) as content:
            offset = content.find(BAD_BLOCK)
    assert offset >= 0
    overwrite_disk(cluster, server, offset, bytes([BAD_BLOCK[0] ^ 1]))


def start_cluster_with_data(start_cluster, **options):
    cluster = start_cluster(metrics=True, servers_per_zone=2, server_capacity="32MiB", **options)
    volume = cluster.create_volume("volume", MIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    write_range(handle, DATA)
    return cluster, volume, handle


def wait_for_exit(cluster, server):
    """Returns the end of the server's log."""
    wait_until(lambda: cluster.get_process(server).pid is None, f"{server} has exited", 60)
    return cluster.read_logs()[server][-1000:]


def test_read_repairs_a_bad_block_instead_of_returning_it(start_cluster):
    cluster, volume, handle = start_cluster_with_data(start_cluster)
    # This moves the primary's role back to the damaged replica after any failover.
    cluster.cli.run("server", "maintenance", volume["mirror"], "--zone", "a", "--restart-only")
    corrupt_block(cluster, volume["primary"])

    def read_and_count_repairs():
        assert read_range(handle, MIB) == DATA
        return read_metrics(cluster, volume["primary"])["server_repaired_blocks_total"]

    assert wait_until(read_and_count_repairs, "a read has repaired the block") == 1
    cluster.kill_processes(volume["mirror"])
    assert read_range(handle, MIB) == DATA


def test_scrub_repairs_a_bad_block_that_nobody_reads(start_cluster):
    cluster, volume, handle = start_cluster_with_data(
        start_cluster, set=["server.scrub_interval=500ms"])
    corrupt_block(cluster, volume["mirror"])
    wait_until(lambda: read_metrics(cluster, volume["mirror"])["server_repaired_blocks_total"],
               "the scrub has repaired the block")
    cluster.kill_processes(volume["primary"])
    assert read_range(handle, MIB) == DATA


def test_standby_supplies_a_block_that_both_members_have_lost(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="32MiB")
    volume = cluster.cli.run("volume", "create", "volume", "--zone", "a", "--size", MIB,
                             "--standby", "reserved")
    handle = connect_nbd(cluster.attach_volume("volume"))
    write_range(handle, DATA)
    standby = wait_until(lambda: cluster.get_volume("volume")["standby_server"],
                         "the volume has a standby")
    wait_until(lambda: BAD_BLOCK in get_disk_path(cluster, standby).read_bytes(),
               "the standby has the block", 60)
    for role in ("primary", "mirror"):
        corrupt_block(cluster, volume[role])
    assert read_range(handle, MIB) == DATA


def test_scrub_reads_the_blocks_that_clones_share_once(start_cluster):
    cluster, volume, handle = start_cluster_with_data(
        start_cluster, set=["server.scrub_interval=200ms"])
    cluster.cli.run("snapshot", "create", "volume@base")
    for index in range(6):
        cluster.cli.run("volume", "create", f"clone-{index}", "--zone", "a",
                        "--from-snapshot", "volume@base")

    def read_counters_after(pass_count):
        return wait_until(
            lambda: (metrics := read_metrics(cluster, volume["primary"]))
            ["server_scrub_passes_total"] >= pass_count and metrics, f"pass {pass_count} ends", 60)

    def measure_bytes_per_pass():
        first = read_counters_after(read_counters_after(0)["server_scrub_passes_total"] + 2)
        last = read_counters_after(first["server_scrub_passes_total"] + 5)
        byte_count, pass_count = (last[name] - first[name] for name in (
            "server_scrubbed_bytes_total", "server_scrub_passes_total"))
        return byte_count / pass_count

    # The clones' ids may precede that of their source, whose head is then read as well.
    assert MIB / 2 < measure_bytes_per_pass() < 2.5 * MIB
    cluster.cli.run("snapshot", "delete", "volume@base")
    handle.shutdown()
    cluster.cli.run("volume", "detach", "volume", "--force")
    cluster.cli.run("volume", "delete", "volume", "--purge")
    assert MIB / 2 < measure_bytes_per_pass() < 1.5 * MIB

    corrupt_block(cluster, volume["primary"])
    wait_until(lambda: read_metrics(cluster, volume["primary"])["server_repaired_blocks_total"],
               "the scrub has repaired the shared block")


@pytest.mark.parametrize("roles", [["primary"], ["mirror"], ["primary", "mirror"]], ids="-".join)
def test_volume_leaves_deleted_data_files_before_it_takes_more_writes(start_cluster, roles):
    cluster = start_cluster(metrics=True, servers_per_zone=4, server_capacity="32MiB")
    volume = cluster.create_volume("volume", 2 * MIB)
    handle = connect_nbd(cluster.attach_volume("volume"))
    write_range(handle, DATA)
    servers = [volume[role] for role in roles]
    for server in servers:
        get_disk_path(cluster, server).unlink()
    for server in servers:
        wait_until(lambda: read_metrics(cluster, server)["server_unlinked_shards"],
                   f"{server} has noticed the deletion")

    handle.pwrite(BAD_BLOCK, MIB)
    volume = cluster.get_volume("volume")
    assert not {volume["primary"], volume["mirror"]} & set(servers)
    notices = " ".join(cluster.cli.run("status")["zones"][0]["summary"]["notices"])
    assert all(f"data file of server {server} has been deleted" in notices for server in servers)
    cluster.kill_processes(*servers)
    assert read_range(handle, MIB + BLOCK_SIZE) == DATA + BAD_BLOCK


def test_scrub_replaces_both_copies_of_a_table_page_before_a_restart_needs_them(start_cluster):
    cluster, volume, handle = start_cluster_with_data(
        start_cluster, set=["server.scrub_interval=500ms"])
    server = volume["primary"]

    def read_disk(offset, size):
        with get_disk_path(cluster, server).open("rb") as disk:
            return os.pread(disk.fileno(), size, offset)

    # The table has one page, whose two slots follow the superblock, the log and the manifest.
    log_area_size, manifest_area_size = struct.unpack("<QQ", read_disk(SUPERBLOCK_OFFSET + 40, 16))
    offset = SUPERBLOCK_OFFSET + 2 * BLOCK_SIZE + 3 * log_area_size + 2 * manifest_area_size

    def has_two_copies():
        page = read_disk(offset, BLOCK_SIZE)
        return any(page) and page == read_disk(offset + BLOCK_SIZE, BLOCK_SIZE)

    wait_until(has_two_copies, "a checkpoint has written the table")
    overwrite_disk(cluster, server, offset, bytes(2 * BLOCK_SIZE))
    wait_until(has_two_copies, "the scrub has replaced the page")
    cluster.kill_processes(server, volume["mirror"])
    cluster.start_processes(server, volume["mirror"])
    cluster.wait_for_health("volume")
    cluster.kill_processes(volume["mirror"])
    assert read_range(handle, MIB) == DATA


def test_block_that_is_bad_on_both_replicas_fails_until_it_is_overwritten(start_cluster):
    cluster, volume, handle = start_cluster_with_data(start_cluster)
    corrupt_block(cluster, volume["primary"])
    corrupt_block(cluster, volume["mirror"])
    with pytest.raises(nbd.Error) as failure:
        read_range(handle, BLOCK_SIZE, BAD_OFFSET)
    assert failure.value.errnum == errno.EIO
    lost_counts = [read_metrics(cluster, volume[role])["server_lost_blocks_total"]
                   for role in ("primary", "mirror")]
    has_failed_over = cluster.get_volume(volume["id"])["epoch"] > volume["epoch"]
    assert (max(lost_counts) if has_failed_over else lost_counts[0]) == 1
    assert read_range(handle, BAD_OFFSET) == DATA[:BAD_OFFSET]
    write_range(handle, BAD_BLOCK, BAD_OFFSET)
    assert read_range(handle, MIB) == DATA


def test_server_with_a_corrupt_disk_stays_out_until_the_disk_is_replaced(cluster):
    with start_load(cluster, attach_volumes(cluster, 6)) as load:
        server = cluster.get_volume("volume-0")["primary"]
        cluster.kill_processes(server)
        overwrite_disk(cluster, server, SUPERBLOCK_OFFSET, generate_data(2 * BLOCK_SIZE))
        cluster.cli.try_run("dev", "start", "--dir", cluster.directory, server)
        assert "superblock" in wait_for_exit(cluster, server)
        for index in range(6):
            cluster.wait_for_health(f"volume-{index}", excluded_server=server)

        shutil.rmtree(cluster.get_process(server).data_directory)
        cluster.start_processes(server)
        wait_until(lambda: list_servers(cluster)[server]["is_up"], f"{server} is up")
        verify_load(load)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")
def test_server_with_a_full_file_system_stays_out_until_space_is_freed(start_cluster):
    cluster = start_cluster(servers_per_zone=3)
    server = "a-server-1"
    directory = cluster.get_process(server).data_directory
    cluster.stop_processes(server)
    with mount_tmpfs(directory, "128m"):
        cluster.cli.run("disk", "format", "--config", cluster.get_process(server).config_path)
        cluster.start()  # Also waits until placement, and not only the controller, knows the disk.
        volumes = attach_volumes(cluster, 6)
        assert list_servers(cluster)[server]["provisioned_bytes"] > 0
        with start_load(cluster, volumes) as load:
            with (directory / "filler").open("wb", buffering=0) as filler:
                filler.write(bytes(shutil.disk_usage(directory).total))
            wait_until(lambda: os.strerror(errno.ENOSPC) in cluster.read_logs()[server],
                       f"{server} reports the full file system")
            for index in range(6):
                cluster.wait_for_health(f"volume-{index}", excluded_server=server)

            (directory / "filler").unlink()
            wait_until(lambda: list_servers(cluster)[server]["state"] == "up",
                       f"{server} is up", 120)
            verify_load(load)


def test_export_salvages_a_disk_whose_log_has_a_gap(start_cluster, tmp_path):
    cluster, volume, handle = start_cluster_with_data(start_cluster)
    server = volume["primary"]
    path = get_disk_path(cluster, server)
    export = ("volume", "export", volume["id"], "--disk", path, "--output", tmp_path / "image")

    def try_export_with_gap():
        """A checkpoint may precede the kill, and the damaged batch is then not needed."""
        cluster.start()
        blocks = [os.urandom(BLOCK_SIZE) for _ in range(2)]
        for block in blocks:
            write_range(handle, block)
        cluster.kill_processes(server)
        records_offset = path.read_bytes().index(blocks[0]) - BLOCK_SIZE
        overwrite_disk(cluster, server, records_offset, bytes(BLOCK_SIZE))
        (tmp_path / "image").unlink(missing_ok=True)
        result = cluster.cli.try_run(*export)
        return result.returncode != 0 and result.stderr

    assert "older data at unknown offsets" in wait_until(try_export_with_gap, "a gap remains", 60)
    assert (tmp_path / "image").read_bytes()[BLOCK_SIZE:] == DATA[BLOCK_SIZE:]

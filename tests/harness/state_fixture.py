"""Writes archives of zones that a release has left in the middle of a failure or an operation.

PYTHONPATH=tests /usr/bin/python3 -m harness.state_fixture PROGRAM tests/fixtures/VERSION STATE...

A release can produce only the states of its own features; 0.2.0 needs 1 GiB of data for a standby.
Each archive has the disks, the agent's state, a snapshot of etcd and `manifest.json`. The zone has
one volume, `db`. The manifest has the SHA-256 of everything that must be readable.
"""

import argparse
import hashlib
import json
import mmap
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import KIB, MIB, Cluster, connect_nbd, generate_data, poll_command, wait_until
from harness import write_range
from harness.etcd_loss import list_backup_arguments, list_names
from harness.format_fixture import BLOCK_SIZE, FixtureVolume, capture_zone, create_archive

SERVER_CAPACITY = "32MiB"
VOLUME_SIZE = 4 * MIB
CHUNK_SIZE = 256 * KIB
BAD_OFFSET = 5 * BLOCK_SIZE
SLOW_BUDGET = "64KiB/s"
# Lets the servers store what the last step has changed.
SETTLING_SECONDS = 2


def compute_digest(content: bytes | bytearray) -> str:
    return hashlib.sha256(content).hexdigest()


def add_noise(data: bytes) -> bytes:
    """A copy compresses its pieces. This keeps it slow, and the archive stores the noise once."""
    noisy_data = bytearray(data)
    for offset in range(0, len(data), BLOCK_SIZE):
        noise = generate_data(KIB, seed=offset // BLOCK_SIZE % 16)
        noisy_data[offset + KIB:offset + 2 * KIB] = noise
    return bytes(noisy_data)


class FixtureZone:
    """A running zone with the attached volume `db`, whose first MiB is written."""

    def __init__(self, cluster: Cluster, content_directory: Path) -> None:
        self.cluster = cluster
        self.content_directory = content_directory
        cluster.cli.run("recovery", "configure", "--zone", "a", "--rebalancing", "off",
                        "--standby", "off")
        self.volume = FixtureVolume(cluster, "db", bytes(VOLUME_SIZE))
        self.volume.write_pattern(0, MIB)
        self.manifest: dict[str, Any] = {"lost_servers": [], "kept_copies": [], "suppliers": []}

    def get_members(self, excluded_server: str = "") -> tuple[str, str]:
        volume = self.cluster.wait_for_health("db", excluded_server=excluded_server)
        return volume["primary"], volume["mirror"]

    def write_noise(self, offset: int, size: int) -> None:
        data = add_noise(self.volume.generate_pattern(offset, size))
        write_range(self.volume.handle, data, offset)
        self.volume.content[offset:offset + size] = data

    def get_disk_path(self, server: str) -> Path:
        return self.cluster.get_process(server).data_directory / "disk"

    def has_block(self, server: str, block: bytes) -> bool:
        """Searches only for the block's label, because the log divides a block."""
        return block[:32] in self.get_disk_path(server).read_bytes()

    def corrupt_block(self, server: str, offset: int = BAD_OFFSET) -> None:
        """Whole chunks skip the log, so the disk has the block once."""
        with self.get_disk_path(server).open("r+b") as disk, mmap.mmap(disk.fileno(), 0) as content:
            disk_offset = content.find(self.volume.content[offset:offset + BLOCK_SIZE])
            if disk_offset < 0:
                raise LookupError(f"{server} lacks the block at offset {offset}")
            content[disk_offset] ^= 1

    def record_kept_copy(self, server: str, content: bytes, is_set_aside: bool = False) -> None:
        self.manifest["kept_copies"].append(
            {"server": server, "sha256": compute_digest(content), "is_set_aside": is_set_aside})

    def wait_for_log_line(self, server: str, text: str) -> None:
        wait_until(lambda: text in self.cluster.read_logs()[server], f"{server} logs {text!r}", 120)

    def list_kept_copies(self) -> Any:
        return self.cluster.cli.run("volume", "explain", "a/db")["kept_copies"]

    def replace_mirror(self, has_bad_block: bool) -> tuple[str, str, str]:
        """Returns the source, the former mirror, which is down, and the new member."""
        source, former_member = self.get_members()
        time.sleep(SETTLING_SECONDS)
        self.cluster.kill_processes(former_member)
        if has_bad_block:
            self.corrupt_block(source)
        self.volume.write_pattern(MIB, BLOCK_SIZE)
        (new_member,) = set(self.get_members(former_member)) - {source}
        return source, former_member, new_member

    def begin_slow_copy(self, target: str) -> None:
        self.cluster.set_budget(SLOW_BUDGET)
        time.sleep(2 * SETTLING_SECONDS)  # The earlier grants expire.
        self.cluster.start_processes(target)

    def promote_former_member(self) -> tuple[list[str], bytes]:
        """Returns the old members, which keep copies of another history, and their content."""
        promoted_content = bytearray(self.volume.content)
        source, former_member, new_member = self.replace_mirror(has_bad_block=False)
        old_members, old_content = [source, new_member], bytes(self.volume.content)
        time.sleep(SETTLING_SECONDS)
        self.cluster.kill_processes(*old_members)
        self.cluster.start_processes(former_member)
        promotion = ("volume", "promote", "a/db", "--from", former_member, "--accept-data-loss")
        wait_until(lambda: self.cluster.cli.try_run(*promotion).returncode == 0,
                   f"{former_member} is promoted", 60)
        self.volume.handle = connect_nbd(self.cluster.attach_volume("db"))
        self.volume.content = promoted_content
        self.volume.write_pattern(2 * MIB, CHUNK_SIZE)
        self.cluster.start_processes(*old_members)
        wait_until(lambda: [copy["reason"] for copy in self.list_kept_copies()]
                   == 2 * ["other_history"], f"{old_members} keep their copies", 60)
        return old_members, old_content


def leave_error_markers(zone: FixtureZone) -> None:
    """Both members lack a block. The former member has it, and has not heard of its removal."""
    content = bytes(zone.volume.content)
    _, former_member, _ = zone.replace_mirror(has_bad_block=True)
    zone.record_kept_copy(former_member, content)
    zone.manifest["suppliers"] = [former_member]


def leave_kept_copies(zone: FixtureZone) -> None:
    """Two servers keep copies of another history."""
    old_members, content = zone.promote_former_member()
    for server in old_members:
        zone.record_kept_copy(server, content)
    zone.manifest["listed_reason"] = "other_history"


def leave_set_aside_copy(zone: FixtureZone) -> None:
    """A member has set a copy of another history aside. Only that copy has one of the blocks."""
    old_members, content = zone.promote_former_member()
    lost_server = zone.get_members()[1]
    zone.cluster.kill_processes(lost_server)
    zone.volume.write_pattern(3 * MIB, BLOCK_SIZE)
    members = zone.get_members(lost_server)
    wait_until(lambda: any(copy["is_set_aside"] for copy in zone.list_kept_copies()),
               "the copy that is set aside is listed", 60)
    time.sleep(SETTLING_SECONDS)
    zone.cluster.kill_processes(*members)
    (target,) = set(members) & set(old_members)
    (source,) = set(members) - {target}
    (other_holder,) = set(old_members) - {target}
    zone.corrupt_block(source)
    corrupt_member_beside_copy(zone, target)
    zone.record_kept_copy(target, content, is_set_aside=True)
    zone.manifest |= {"lost_servers": [lost_server, other_holder], "listed_reason": "other_history"}


def corrupt_member_beside_copy(zone: FixtureZone, server: str) -> None:
    """The disk has the block twice. The member's is the one that an export of the member misses."""
    block = bytes(zone.volume.content[BAD_OFFSET:BAD_OFFSET + BLOCK_SIZE])
    disk_path = zone.get_disk_path(server)
    with disk_path.open("r+b") as disk, mmap.mmap(disk.fileno(), 0) as content:
        for disk_offset in (content.find(block), content.rfind(block)):
            content[disk_offset] ^= 1
            content.flush()
            with tempfile.TemporaryDirectory(prefix="export-") as directory:
                image_path = Path(directory, "image")
                zone.cluster.cli.try_run("volume", "export", zone.volume.id, "--disk", disk_path,
                                         "--output", image_path)
                if block not in image_path.read_bytes():
                    return
            content[disk_offset] ^= 1
    raise LookupError(f"the member on {server} lacks the block at offset {BAD_OFFSET}")


def leave_kept_blocks(zone: FixtureZone) -> None:
    """A copy onto the former member, which has the last intact block, has lost its source."""
    source, former_member, survivor = zone.replace_mirror(has_bad_block=True)
    zone.write_noise(2 * MIB, 2 * MIB)
    time.sleep(SETTLING_SECONDS)
    zone.cluster.kill_processes(survivor)
    zone.begin_slow_copy(former_member)
    zone.wait_for_log_line(former_member, "which keeps its blocks")
    first_block = bytes(zone.volume.content[2 * MIB:2 * MIB + BLOCK_SIZE])
    wait_until(lambda: zone.has_block(former_member, first_block), "the copy has begun", 120)
    zone.manifest |= {"lost_servers": [source], "suppliers": [former_member]}


def leave_preserved_head(zone: FixtureZone) -> None:
    """That copy has also replaced the block by a write that only its source had."""
    source, former_member, survivor = zone.replace_mirror(has_bad_block=True)
    if zone.get_members()[0] != source:
        raise RuntimeError(f"{source} is no longer the primary")
    time.sleep(SETTLING_SECONDS)
    data = add_noise(zone.volume.generate_pattern(0, MIB))
    handle, write_size = zone.volume.handle, CHUNK_SIZE // 2
    zone.cluster.pause_processes(survivor)
    cookies = [handle.aio_pwrite(data[offset:offset + write_size], offset)
               for offset in range(0, len(data), write_size)]
    if poll_command(handle, cookies[0], 0.5) or not zone.has_block(source, data[-BLOCK_SIZE:]):
        raise RuntimeError(f"the writes are not stored by {source} alone")
    zone.cluster.kill_processes(survivor, "agent-1")
    zone.begin_slow_copy(former_member)
    wait_until(lambda: zone.has_block(former_member, data[CHUNK_SIZE:CHUNK_SIZE + BLOCK_SIZE]),
               "the copy has passed the first chunk", 120)
    # The lost block may also take the content of the unacknowledged write.
    content, bad_range = bytearray(zone.volume.content), slice(BAD_OFFSET, BAD_OFFSET + BLOCK_SIZE)
    content[bad_range] = data[bad_range]
    zone.manifest |= {"lost_servers": [source], "suppliers": [former_member],
                      "sha256_with_unacknowledged_write": compute_digest(content)}


def leave_needed_snapshots(zone: FixtureZone) -> None:
    """A copy onto the former member, which has a snapshot that the survivor lacks, has lost its
    source."""
    zone.write_noise(0, VOLUME_SIZE)
    zone.volume.create_snapshot("needed")
    zone.volume.trim_range(0, VOLUME_SIZE)
    zone.cluster.set_budget(SLOW_BUDGET)
    source, former_member, survivor = zone.replace_mirror(has_bad_block=False)
    zone.cluster.set_budget("0")
    zone.write_noise(2 * MIB, 2 * MIB)
    time.sleep(SETTLING_SECONDS)
    zone.cluster.kill_processes(survivor)
    zone.begin_slow_copy(former_member)
    first_block = bytes(zone.volume.content[2 * MIB:2 * MIB + BLOCK_SIZE])
    wait_until(lambda: zone.has_block(former_member, first_block), "the copy has begun", 120)
    zone.manifest |= {"lost_servers": [source], "suppliers": [former_member]}


def leave_sealed_epoch(zone: FixtureZone) -> None:
    """The source has sealed and the copy is complete, but no controller has seen the proposal."""
    source, mirror = zone.get_members()
    (target,) = set(list_names(zone.cluster, "server")) - {source, mirror}
    zone.cluster.set_budget("0")
    zone.cluster.kill_processes(mirror)
    time.sleep(2 * SETTLING_SECONDS)
    # The source seals only under a lease, so the copy must end soon after the controllers' pause.
    zone.cluster.pause_processes(target)
    zone.cluster.set_budget("20%")
    time.sleep(0.5)
    zone.cluster.pause_processes(*list_names(zone.cluster, "controller"))
    zone.cluster.resume_processes(target)
    last_block = bytes(zone.volume.content[MIB - BLOCK_SIZE:MIB])
    wait_until(lambda: zone.has_block(target, last_block), "the copy is complete", 30)
    time.sleep(SETTLING_SECONDS)


def leave_standby(zone: FixtureZone) -> None:
    """A standby lacks the last write and trim, and the mirror is lost."""
    zone.cluster.cli.run("recovery", "configure", "--zone", "a", "--standby", "on",
                         "--standby-threshold", "1MiB")
    zone.write_noise(0, VOLUME_SIZE)
    members = zone.get_members()
    (standby,) = set(list_names(zone.cluster, "server")) - set(members)
    last_block = bytes(zone.volume.content[-BLOCK_SIZE:])
    wait_until(lambda: zone.has_block(standby, last_block), "the standby is current", 120)
    time.sleep(SETTLING_SECONDS)
    zone.cluster.kill_processes(standby)
    zone.cluster.set_budget("0")
    zone.volume.write_pattern(8 * KIB, BLOCK_SIZE)
    zone.volume.trim_range(2 * MIB, CHUNK_SIZE)
    zone.manifest |= {"lost_servers": [members[1]], "max_copied_bytes": 2 * CHUNK_SIZE}


def stop_members(zone: FixtureZone) -> None:
    zone.cluster.set_budget("0")
    zone.cluster.kill_processes(*zone.get_members())


def check_operation_is_pending(zone: FixtureZone) -> None:
    if not zone.cluster.get_volume("db")["pending_operations"]:
        raise RuntimeError("the volume has no pending operation")


def leave_pending_snapshot(zone: FixtureZone) -> None:
    """No member has heard of a snapshot's creation."""
    zone.volume.create_snapshot("complete")
    zone.volume.write_pattern(0, BLOCK_SIZE)
    stop_members(zone)
    zone.cluster.cli.try_run("snapshot", "create", "db@pending", "--retries", 0)
    zone.volume.snapshots["pending"] = bytes(zone.volume.content)
    check_operation_is_pending(zone)


def leave_pending_detach(zone: FixtureZone) -> None:
    """No member has heard of a forced detach."""
    stop_members(zone)
    zone.cluster.kill_processes("agent-1")
    zone.cluster.cli.try_run("volume", "detach", "db", "--force", "--retries", 0)
    check_operation_is_pending(zone)


def leave_pending_revert(zone: FixtureZone) -> None:
    """No member has heard of a revert."""
    zone.volume.create_snapshot("base")
    zone.volume.write_pattern(0, 2 * MIB)
    zone.volume.disconnect()
    zone.cluster.cli.run("volume", "detach", "db")
    stop_members(zone)
    zone.cluster.cli.try_run("volume", "revert", "db@base", "--retries", 0)
    zone.volume.content = bytearray(zone.volume.snapshots["base"])
    check_operation_is_pending(zone)


def leave_backups(zone: FixtureZone) -> None:
    """A backup of etcd that lacks the last cutover, and backups of the volume if there can be."""
    cli = zone.cluster.cli
    if cli.try_run("snapshot", "list", "db").returncode == 0:
        url = (zone.content_directory / "backups").as_uri()
        backups = {}
        for name in ("full", "deleted", "incremental"):
            zone.volume.create_snapshot(name)
            backup_id = cli.run("backup", "create", f"db@{name}", "--to", url)["id"]
            backups[name] = backup_id, compute_digest(zone.volume.content)
            zone.volume.write_pattern(len(backups) * 512 * KIB, 300 * KIB)
            zone.volume.trim_range(len(backups) * 64 * KIB, 8 * KIB)
        cli.run("backup", "delete", backups.pop("deleted")[0], "--from", url)
        zone.manifest["backups"] = dict(backups.values())
    cli.run(*list_backup_arguments(zone.cluster, "backup", zone.content_directory / "etcd.backup"))
    _, former_member, _ = zone.replace_mirror(has_bad_block=False)
    zone.cluster.start_processes(former_member)


# The function and the number of servers.
STATES: dict[str, tuple[Callable[[FixtureZone], None], int]] = {
    "backups": (leave_backups, 3),
    "error-markers": (leave_error_markers, 3),
    "kept-blocks": (leave_kept_blocks, 3),
    "kept-copies": (leave_kept_copies, 4),
    "needed-snapshots": (leave_needed_snapshots, 3),
    "pending-detach": (leave_pending_detach, 3),
    "pending-revert": (leave_pending_revert, 3),
    "pending-snapshot": (leave_pending_snapshot, 3),
    "preserved-head": (leave_preserved_head, 3),
    "sealed-epoch": (leave_sealed_epoch, 3),
    "set-aside-copy": (leave_set_aside_copy, 4),
    "standby": (leave_standby, 3),
}


def write_fixture(program: Path, state: str, archive_path: Path, directory: Path) -> None:
    """The archive has no key or certificate. `directory` is for temporary files."""
    leave_state, server_count = STATES[state]
    content_directory = directory / "content"
    content_directory.mkdir()
    options: dict[str, Any] = {
        "zones": 1, "servers_per_zone": server_count, "server_capacity": SERVER_CAPACITY}
    # Otherwise a primary logs no write while its mirror is paused.
    settings = ["server.trust_lease_clock=true"] if leave_state is leave_preserved_head else []
    with Cluster(directory / "cluster", program=program, set=settings, **options) as cluster:
        zone = FixtureZone(cluster, content_directory)
        leave_state(zone)
        host = cluster.get_process("agent-1").host
        # The servers end together, so that none reacts to the end of another.
        running_names = [process.name for process in cluster.list_processes()
                         if process.pid and process.role != "etcd"]
        cluster.pause_processes(*running_names)
        capture_zone(cluster, content_directory)
    volume = zone.volume
    (content_directory / "manifest.json").write_text(json.dumps(zone.manifest | {
        "cluster_options": options, "host": host, "id": volume.id,
        "sha256": compute_digest(volume.content),
        "snapshots": {name: compute_digest(content) for name, content in volume.snapshots.items()},
    }))
    create_archive(archive_path, content_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the release's `bulkhead`")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("states", nargs="+", choices=STATES)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(exist_ok=True)
    for state in arguments.states:
        with tempfile.TemporaryDirectory(prefix="fixture-") as directory:
            write_fixture(arguments.program.resolve(), state,
                          arguments.output_directory / f"{state}.tar.xz", Path(directory))


if __name__ == "__main__":
    main()

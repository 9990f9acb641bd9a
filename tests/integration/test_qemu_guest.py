"""A QEMU guest that boots from a volume and verifies it (guest/boot_sector.s)."""

import contextlib
import struct
import subprocess
from pathlib import Path

from harness import MIB, connect_nbd, read_range, wait_until, write_range

SECTOR_SIZE = 512
SECTOR_COUNT = 64


def install_guest(uri, build_directory):
    source_path = Path(__file__).parent / "guest" / "boot_sector.s"
    subprocess.run(["as", "--32", "-o", "guest.o", source_path], cwd=build_directory, check=True)
    subprocess.run(
        ["ld", "-m", "elf_i386", "-Ttext=0x7c00", "--entry=0x7c00", "--oformat=binary", "-o",
         "guest.bin", "guest.o"], cwd=build_directory, check=True)
    write_range(connect_nbd(uri), (build_directory / "guest.bin").read_bytes())


@contextlib.contextmanager
def run_guest(uri, console_path, reconnect_delay_seconds):
    """Uses the options of docs/attaching.md."""
    console_path.touch()
    with subprocess.Popen(
            ["qemu-system-x86_64", "-accel", "tcg", "-m", "32", "-nodefaults", "-display", "none",
             "-debugcon", f"file:{console_path}", "-blockdev",
             f"driver=nbd,node-name=db,server.type=unix,server.path={uri.partition('socket=')[2]},"
             f"reconnect-delay={reconnect_delay_seconds},discard=unmap",
             "-device", "virtio-blk-pci,drive=db,bootindex=0"]) as guest:
        try:
            yield
        finally:
            guest.kill()


def wait_for_rounds(console_path):
    """Waits until the guest has rewritten every sector."""
    expected_count = len(console_path.read_text()) + SECTOR_COUNT + 1

    def has_progressed():
        output = console_path.read_text()
        assert not output.strip("."), "the guest met an I/O error (E) or wrong data (M)"
        return len(output) >= expected_count

    wait_until(has_progressed, f"the guest has finished {expected_count} rounds", 60)


def test_guest_runs_through_a_failover_and_an_agent_restart(cluster, tmp_path):
    volume = cluster.create_volume("disk", 16 * MIB)
    uri = cluster.attach_volume("disk")
    install_guest(uri, tmp_path)
    console_path = tmp_path / "console"
    with run_guest(uri, console_path, reconnect_delay_seconds=3600):
        wait_for_rounds(console_path)
        cluster.kill_processes(volume["primary"])
        wait_for_rounds(console_path)
        cluster.kill_processes("agent-1")
        cluster.start_processes("agent-1")
        wait_for_rounds(console_path)

    content = read_range(connect_nbd(uri), SECTOR_COUNT * SECTOR_SIZE, SECTOR_SIZE)
    rounds = sorted({value for (value,) in struct.iter_unpack("<I", content)})
    assert rounds == list(range(rounds[0], rounds[0] + SECTOR_COUNT))
    assert rounds[-1] >= len(console_path.read_text())


def test_guest_without_a_reconnect_delay_reports_an_agent_restart(cluster, tmp_path):
    cluster.create_volume("disk", 16 * MIB)
    uri = cluster.attach_volume("disk")
    install_guest(uri, tmp_path)
    console_path = tmp_path / "console"
    with run_guest(uri, console_path, reconnect_delay_seconds=0):
        wait_for_rounds(console_path)
        cluster.kill_processes("agent-1")
        wait_until(lambda: console_path.read_text().endswith("E"), "the guest reports an I/O error")

"""A Linux guest in QEMU on a volume, through vhost-user-blk."""

import contextlib
import tempfile
import time
from pathlib import Path

from harness import MIB, connect_nbd, read_range, wait_until
from harness.linux_guest import MEMORY_SIZE, LinuxGuest
from test_live_migration import call_qmp
from test_qemu_guest import (
    STALL_SECONDS, VERIFY_FILES, WRITE_ROUND, check_file_system, create_file_system,
)
from test_vhost_user import attach_socket

# Each round also reads the latest files from the volume.
VERIFYING_LOOP = (
    f"while [ ! -e /stop ]; do {WRITE_ROUND.replace('256k', '32k')} && echo 1 > "
    "/proc/sys/vm/drop_caches && tail -n 8 /mnt/checksums | md5sum -cs || touch /failure; "
    "rm -f /mnt/$((round - 200)); sed -i \"/mnt.$((round - 200))$/d\" /mnt/checksums; "
    "touch /progress; done &")
# At almost any moment, the page cache has data that the agent has written and nobody has checked.
CACHING_LOOP = (
    "head -c 4m /dev/urandom > /mnt/large && md5sum /mnt/large > /large.md5 && sync; "
    "while [ ! -e /stop ]; do echo 1 > /proc/sys/vm/drop_caches && cat /mnt/large > /dev/null && "
    "sleep 0.1 && md5sum -cs /large.md5 || touch /failure; done &")
# While a write is stalled, these reads are answered out of order.
READ_EACH_QUEUE = ("for mask in 1 2; do taskset $mask dd if=/dev/vda of=/dev/null bs=4096 "
                   "skip=8191 count=1 iflag=direct; done")


def list_device_options(socket_path):
    """Those of docs/using/vhost-user-blk.md."""
    return ["-smp", "2", "-machine", "memory-backend=memory",
            "-object", f"memory-backend-memfd,id=memory,size={MEMORY_SIZE},share=on",
            "-chardev", f"socket,id=db,path={socket_path},reconnect=1",
            "-device", "vhost-user-blk-pci,chardev=db"]


def attach_file_system(cluster, directory):
    create_file_system(cluster, "data", directory)
    cluster.cli.run("volume", "detach", "data")
    return attach_socket(cluster.cli, "data")


def wait_for_rounds(guest):
    for _ in range(2):
        guest.run_command("rm -f /progress; until [ -e /progress ]; do sleep 0.1; done")


def finish_load(guest):
    guest.run_command("touch /stop; wait; [ ! -e /failure ]")
    assert guest.run_command(VERIFY_FILES).count("OK") >= 8
    guest.run_command("umount /mnt && ! dmesg | grep -i -E 'I/O error|not a head|EXT4-fs error'")


def stall_writes(cluster):
    """Returns the server that it has killed."""
    cluster.set_budget("0")
    primary = cluster.wait_for_health("data")["primary"]
    cluster.kill_processes(primary)
    wait_until(lambda: cluster.get_recovery_status()["waiting_writer_count"], "a write waits", 120)
    return primary


def is_connected(qmp_path):
    device, = (entry for entry in call_qmp(qmp_path, "query-chardev") if entry["label"] == "db")
    return not device["filename"].startswith("disconnected")


def check_forced_detach(cluster, guest, qmp_path):
    """Returns the URI of the next attachment."""
    guest.run_command("while true; do dd if=/dev/urandom of=/dev/vda bs=4k seek=11264 count=4 "
                      "oflag=direct status=none && touch /progress; done &")
    wait_for_rounds(guest)
    cluster.cli.run("volume", "detach", "data", "--force")
    uri = cluster.attach_volume("data")
    content = read_range(connect_nbd(uri), 16384, 44 * MIB)
    wait_until(lambda: not is_connected(qmp_path), "the agent closes the connection", 120)
    assert read_range(connect_nbd(uri), 16384, 44 * MIB) == content != bytes(16384)
    return uri


def crash_agent_of_paused_guest(cluster, qmp_path):
    call_qmp(qmp_path, "stop")
    cluster.kill_processes("agent-1")
    wait_until(lambda: not is_connected(qmp_path), "QEMU notices the crash", 120)
    cluster.start_processes("agent-1")
    wait_until(lambda: is_connected(qmp_path), "QEMU has reconnected", 120)
    call_qmp(qmp_path, "cont")


def test_guest_sees_no_error_through_a_failover_a_crash_an_upgrade_and_a_snapshot(
        cluster, tmp_path):
    socket_path = attach_file_system(cluster, tmp_path)
    qmp_path = Path(socket_path).with_name("qmp")
    options = [*list_device_options(socket_path), "-qmp", f"unix:{qmp_path},server=on,wait=off"]
    with LinuxGuest(tmp_path, options) as guest:
        assert guest.run_command("ls /sys/block/vda/mq").split() == ["0", "1"]
        guest.run_command(f"mount /dev/vda /mnt; {VERIFYING_LOOP}")
        wait_for_rounds(guest)
        primary = stall_writes(cluster)
        guest.run_command(READ_EACH_QUEUE)
        cluster.restart_processes("agent-1")
        time.sleep(STALL_SECONDS)
        guest.run_command(READ_EACH_QUEUE)
        cluster.kill_processes("agent-1")
        cluster.start_processes("agent-1")
        cluster.set_budget("20%")
        cluster.start_processes(primary)
        wait_for_rounds(guest)

        for _ in range(3):
            cluster.restart_processes("agent-1")
            cluster.kill_processes("agent-1")
            cluster.start_processes("agent-1")
            wait_for_rounds(guest)
        cluster.wait_for_health("data")
        cluster.cli.run("snapshot", "create", "data@loaded")
        cluster.cli.run("volume", "resize", "data", "--size", "48MiB")
        guest.run_command("until [ $(cat /sys/block/vda/size) = 98304 ]; do sleep 0.1; done")
        crash_agent_of_paused_guest(cluster, qmp_path)
        wait_for_rounds(guest)
        finish_load(guest)
        guest.run_command("dd if=/dev/urandom of=/dev/vda bs=1M seek=40 count=2 oflag=direct")
        guest.run_command(f"blkdiscard -o {40 * MIB} -l {MIB} /dev/vda")
        uri = check_forced_detach(cluster, guest, qmp_path)
    check_file_system(uri, tmp_path)
    content = read_range(connect_nbd(uri), 2 * MIB, 40 * MIB)
    assert content[:MIB] == bytes(MIB) != content[MIB:]


def test_guest_survives_migrations_also_away_from_a_dead_agent(start_cluster, tmp_path):
    cluster = start_cluster(agents=2)
    clis = [cluster.cli, cluster.create_cli_for_agent("agent-2")]

    def start_qemu(name, socket_path, *options):
        (tmp_path / name).mkdir()
        return stack.push(LinuxGuest(tmp_path / name, [
            *list_device_options(socket_path), *options,
            "-qmp", f"unix:{socket_directory / name},server=on,wait=off"]))

    def migrate_guest(source_name, name, cli, upgraded_agents=("agent-1", "agent-2")):
        socket_path = attach_socket(cli, "data", "--migrate")
        guest = start_qemu(name, socket_path, "-S", "-incoming", "defer")
        channel = f"unix:{socket_directory}/{name}-memory"
        call_qmp(socket_directory / name, "migrate-incoming", uri=channel)
        call_qmp(socket_directory / source_name, "migrate", uri=channel)
        cluster.restart_processes(*upgraded_agents)
        wait_until(lambda: call_qmp(socket_directory / name, "query-status")["status"] == "paused",
                   "the memory is copied", 180)
        return guest

    with contextlib.ExitStack() as stack:
        socket_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        name, guest = "first", start_qemu("first", attach_file_system(cluster, tmp_path))
        guest.finish_command()
        guest.run_command(f"mount /dev/vda /mnt; {CACHING_LOOP}")
        guest.run_command(VERIFYING_LOOP.replace("echo 1 > /proc/sys/vm/drop_caches && ", ""))
        wait_for_rounds(guest)

        migrate_guest(name, "failed", clis[1]).qemu.kill()
        clis[0].run("volume", "hand-back", "data")
        call_qmp(socket_directory / name, "cont")
        wait_for_rounds(guest)

        for next_name, index in (("second", 1), ("third", 0)):
            next_guest = migrate_guest(name, next_name, clis[index])
            call_qmp(socket_directory / next_name, "cont")
            wait_for_rounds(next_guest)
            guest.qemu.kill()
            guest.qemu.wait()
            clis[1 - index].run("volume", "detach", "data")
            name, guest = next_name, next_guest

        primary = stall_writes(cluster)
        guest.run_command(READ_EACH_QUEUE)
        cluster.kill_processes("agent-1")
        cluster.set_budget("20%")
        cluster.start_processes(primary)
        guest = migrate_guest(name, "evacuated", clis[1], ["agent-2"])
        clis[1].run("volume", "detach", "data", "--force", "--host", "agent-1")
        call_qmp(socket_directory / "evacuated", "cont")
        wait_for_rounds(guest)
        finish_load(guest)
    cluster.start_processes("agent-1")
    clis[1].run("volume", "detach", "data")
    check_file_system(cluster.attach_volume("data"), tmp_path)

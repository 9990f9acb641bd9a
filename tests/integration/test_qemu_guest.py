"""A Linux guest in QEMU on volumes, through virtio-blk and through the kernel's NBD client."""

import contextlib
import os
import subprocess
import time

from harness import MIB, wait_until
from harness.linux_guest import LinuxGuest, copy_programs

# How long the tests of vhost-user-blk and ublk keep writes stalled.
STALL_SECONDS = int(os.environ.get("BULKHEAD_STALL_SECONDS", "3"))
# Shortens the kernel's request timer from 30 s, so that it fires repeatedly in a short stall.
KERNEL_TIMER_SECONDS = 1
# Each round writes a file and its checksum, and makes both durable.
WRITE_ROUND = ("head -c 256k /dev/urandom > /mnt/$((++round)) && "
               "md5sum /mnt/$round >> /mnt/checksums && sync /mnt/$round /mnt/checksums")
VERIFY_FILES = "echo 3 > /proc/sys/vm/drop_caches && md5sum -c /mnt/checksums"
ROOT_INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc proc /proc
echo "exit status: 0"
while read -r line; do eval "$line"; echo "exit status: $?"; done
"""


def create_file_system(cluster, name, directory, *mkfs_options):
    """Returns the NBD URI of a new volume with an ext4."""
    cluster.create_volume(name, 32 * MIB)
    uri = cluster.attach_volume(name)
    image_path = directory / f"{name}.raw"
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-b", "4096", *mkfs_options, image_path, "32M"],
                   check=True)
    subprocess.run(["nbdcopy", image_path, uri], check=True)
    return uri


def check_file_system(uri, directory):
    subprocess.run(["nbdcopy", uri, directory / "result.raw"], check=True)
    subprocess.run(["/sbin/e2fsck", "-f", "-n", directory / "result.raw"], check=True)


def list_disk_options(uri, name, reconnect_delay_seconds):
    """Those of docs/using/attaching.md."""
    return [
        "-blockdev",
        f"driver=nbd,node-name={name},server.type=unix,server.path={uri.partition('socket=')[2]},"
        f"reconnect-delay={reconnect_delay_seconds},discard=unmap",
        "-device", f"virtio-blk-pci,drive={name}"]


def list_relay_options(uri):
    """Connects port 10809 of an address in QEMU's private network to the agent's socket."""
    relay = f"socat -lf /dev/null - UNIX-CONNECT:{uri.partition('socket=')[2]}"
    return ["-netdev", f"user,id=relay,restrict=on,guestfwd=tcp:10.0.2.100:10809-cmd:{relay}",
            "-device", "virtio-net-pci,netdev=relay,romfile="]


@contextlib.contextmanager
def stall_write(cluster, guest, name):
    """Kills the primary, and keeps a write of the guest waiting until the context ends."""
    cluster.set_budget("0")
    primary = cluster.wait_for_health(name)["primary"]
    cluster.kill_processes(primary)
    guest.start_command(WRITE_ROUND)
    wait_until(lambda: cluster.get_recovery_status()["waiting_writer_count"], "a write waits", 120)
    yield
    cluster.set_budget("20%")
    assert guest.finish_command() == (0, "")
    cluster.start_processes(primary)


def create_boot_image(cluster, directory):
    """Creates the snapshot image@base, a root file system whose init serves the console."""
    root = directory / "root"
    for name in ("dev", "proc", "sbin"):
        (root / name).mkdir(parents=True)
    copy_programs(["/bin/busybox"], root)
    (root / "sbin/init").write_text(ROOT_INIT)
    (root / "sbin/init").chmod(0o755)
    (root / "greeting").write_text("from the image")
    create_file_system(cluster, "image", directory, "-d", root)
    cluster.cli.run("snapshot", "create", "image@base")


def test_guest_boots_from_a_clone_whose_source_is_deleted(cluster, tmp_path):
    create_boot_image(cluster, tmp_path)
    for name in ("boot", "sibling"):
        cluster.cli.run("volume", "create", name, "--zone", "a", "--from-snapshot", "image@base")
    cluster.cli.run("volume", "detach", "image")
    cluster.cli.run("volume", "delete", "image")
    uri, sibling_uri = map(cluster.attach_volume, ("boot", "sibling"))
    options = [*list_disk_options(uri, "boot", 3600), *list_disk_options(sibling_uri, "sibling", 0)]
    with LinuxGuest(tmp_path, options) as guest:
        guest.run_command("mount /dev/vda /mnt && mount --move /dev /mnt/dev")
        guest.run_command("exec switch_root /mnt /sbin/init")
        assert "/dev/vda / ext4" in guest.run_command("cat /proc/mounts")
        assert guest.run_command("cat /greeting") == "from the image"
        guest.run_command("echo changed > /greeting && mkdir /mnt && mount -r /dev/vdb /mnt")
        guest.run_command("mount -o remount,ro / && echo 3 > /proc/sys/vm/drop_caches")
        assert guest.run_command("cat /greeting") == "changed"
        assert guest.run_command("cat /mnt/greeting") == "from the image"
    check_file_system(uri, tmp_path)


def test_guest_keeps_its_files_through_a_failover_and_an_agent_restart(cluster, tmp_path):
    uris = {name: create_file_system(cluster, name, tmp_path) for name in ("virtio", "kernel")}
    cluster.create_volume("control", MIB)
    options = [*list_disk_options(uris["virtio"], "virtio", 3600),
               *list_disk_options(cluster.attach_volume("control"), "control", 0),
               *list_relay_options(uris["kernel"])]
    with LinuxGuest(tmp_path, options) as guest:
        guest.run_command("ifconfig eth0 10.0.2.15 up")
        guest.run_command("socat UNIX-LISTEN:/socket TCP:10.0.2.100:10809 &")
        # The flag 00010000 marks a listening socket.
        guest.run_command("until grep -q '00010000 .* /socket' /proc/net/unix; do sleep 0.1; done")
        guest.run_command(
            "/sbin/nbd-client -unix /socket /dev/nbd0 -block-size 4096 -connections 1 -timeout 0")
        guest.run_command(f"echo {KERNEL_TIMER_SECONDS * 1000} > /sys/block/nbd0/queue/io_timeout")
        guest.run_command(f"mount /dev/nbd0 /mnt && {WRITE_ROUND}")
        with stall_write(cluster, guest, "kernel"):
            time.sleep(4 * KERNEL_TIMER_SECONDS)
        assert "Possible stuck request" in guest.run_command("dmesg")
        assert guest.run_command(VERIFY_FILES).count("OK") == 2
        guest.run_command("umount /mnt && /sbin/nbd-client -d /dev/nbd0")

        guest.run_command(f"mount /dev/vda /mnt && {WRITE_ROUND}")
        write_control = "dd if=/dev/zero of=/dev/vdb bs=4096 count=1 oflag=direct"
        guest.run_command(write_control)
        cluster.kill_processes("agent-1")
        # Without a reconnect delay, the same fault is an error.
        assert "Input/output error" in guest.try_command(write_control)[1]
        guest.start_command(WRITE_ROUND)
        cluster.start_processes("agent-1")
        assert guest.finish_command() == (0, "")
        with stall_write(cluster, guest, "virtio"):
            cluster.kill_processes("agent-1")  # QEMU has to resend the write.
            cluster.start_processes("agent-1")
        assert guest.run_command(VERIFY_FILES).count("OK") == 3
        guest.run_command("umount /mnt")
    for uri in uris.values():
        check_file_system(uri, tmp_path)

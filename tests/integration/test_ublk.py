"""Block devices through ublk. Each guest with Linux 6.12 runs many cases, since a boot is slow."""

import hashlib
import json
import subprocess
import time
from pathlib import Path

import pytest

from harness import MIB, connect_nbd, read_range, wait_until
from harness.agent_guest import start_ublk_host, wait_for_agent
from test_qemu_guest import STALL_SECONDS, check_file_system, create_file_system

QUEUE_DEPTH = 512
PF_MEMALLOC_NOIO = 0x80000
FIO = "fio --thread --ioengine=libaio --minimal --verify=crc32c --verify_fatal=1"
VERIFYING_LOAD = (
    f"{FIO} --name=load --directory=/mnt --size=4m --rw=randwrite --bsrange=4k-32k --iodepth=8 "
    "--direct=1 --verify_backlog=16 --fsync=16 --serialize_overlap=1 --time_based --runtime=1h "
    "--trigger-file=/stop > /load.log 2>&1 & load_pid=$!")
AGENT_PID = "$(systemctl show --value -p MainPID bulkhead@agent)"


@pytest.mark.skipif(Path("/dev/ublk-control").exists(), reason="this host has ublk")
def test_host_without_ublk_refuses_the_attach_and_leaves_the_volume_free(
        shared_cluster, volume_name):
    shared_cluster.create_volume(volume_name, MIB)
    error = shared_cluster.cli.run_failing("volume", "attach", volume_name, "--protocol", "ublk")
    assert "Linux 6.12 or later" in error and "use another protocol" in error
    assert shared_cluster.get_volume(volume_name)["attached_host"] is None


def attach_device(guest, name, options=""):
    reply = guest.run_command(f"bulkhead volume attach {name} --protocol ublk --json {options}")
    path = json.loads(reply)["device_path"]
    guest.run_command(f"test -b {path}")
    return path


def get_sys_path(device_path):
    return f"/sys/block/{Path(device_path).name}"


def wait_for_progress(guest, device_path):
    """Waits until the device has completed more reads and more writes."""
    for field in (1, 5):
        count = f"$(awk '{{print ${field}}}' {get_sys_path(device_path)}/stat)"
        guest.run_command(f"goal=$(({count} + 24)); until [ {count} -ge $goal ] || "
                          "! kill -0 $load_pid; do sleep 0.1; done; "
                          "kill -0 $load_pid || ! cat /load.log")


def wait_for_writes_in_flight(guest, device_path, count):
    guest.run_command(f"until [ $(awk '{{print $2}}' {get_sys_path(device_path)}/inflight) "
                      f"-ge {count} ]; do sleep 0.1; done")


def kill_agent(guest):
    guest.run_command(f"pid={AGENT_PID}; kill -9 $pid; while [ -e /proc/$pid ]; do sleep 0.1; done")
    wait_for_agent(guest)


def upgrade_agent(guest):
    guest.run_command("systemctl restart bulkhead@agent")
    wait_for_agent(guest)


def stall_with_a_full_queue(cluster, guest, device):
    """The last 4 MiB of the volume are outside its file system."""
    # The kernel's request timer then fires several times in the stall.
    guest.run_command(f"echo 1000 > {get_sys_path(device)}/queue/io_timeout")
    cluster.set_budget("0")
    primary = cluster.wait_for_health("data")["primary"]
    cluster.kill_processes(primary)
    wait_until(lambda: cluster.get_recovery_status()["waiting_writer_count"], "a write waits", 120)
    read_block = f"dd if={device} of=/dev/null bs=4k skip=8192 count=1 iflag=direct"
    guest.run_command(read_block)
    upgrade_agent(guest)
    guest.run_command(read_block)
    guest.run_command(
        f"{FIO} --name=fill --filename={device} --allow_mounted_write=1 --direct=1 --offset=32m "
        f"--size=4m --rw=write:4k --io_size=2m --iodepth={QUEUE_DEPTH} "
        "--invalidate=0 > /fill.log & fill_pid=$!")
    wait_for_writes_in_flight(guest, device, QUEUE_DEPTH)
    time.sleep(STALL_SECONDS)
    kill_agent(guest)
    cluster.set_budget("20%")
    cluster.start_processes(primary)
    guest.run_command("wait $fill_pid")


def check_file_system_survives_faults(cluster, guest):
    device = attach_device(guest, "data")
    guest.run_command(f"mount {device} /mnt; {VERIFYING_LOAD}")
    wait_for_progress(guest, device)
    assert "in use by a mounted file system" in guest.try_command("bulkhead volume detach data")[1]
    stall_with_a_full_queue(cluster, guest, device)
    wait_for_progress(guest, device)
    for restart_agent in (kill_agent, upgrade_agent):
        restart_agent(guest)
        wait_for_progress(guest, device)
    guest.run_command("systemctl stop bulkhead@agent && systemctl start bulkhead@agent")
    wait_for_progress(guest, device)
    assert attach_device(guest, "data") == device
    cluster.wait_for_health("data")
    cluster.cli.run("snapshot", "create", "data@loaded")
    assert "at the next attach" in guest.run_command("bulkhead volume resize data --size 48MiB")
    wait_for_progress(guest, device)
    guest.run_command("touch /stop; wait $load_pid")
    check_writeback_with_little_memory(guest)
    guest.run_command("umount /mnt && ! dmesg | grep -E 'I/O error|EXT4-fs error|WARNING'")
    guest.run_command(f"bulkhead volume detach data && ! ls {device} /dev/ublkc*")
    return device


def check_writeback_with_little_memory(guest):
    """The file is larger than the available memory."""
    for flags in guest.run_command(f"awk '{{print $9}}' /proc/{AGENT_PID}/task/*/stat").split():
        assert int(flags) & PF_MEMALLOC_NOIO
    guest.run_command("mkdir /ballast && mount -t tmpfs -o size=100% tmpfs /ballast")
    guest.run_command("fallocate -l $(awk '/MemAvailable/ {print $2 - 8192}' /proc/meminfo)k "
                      "/ballast/file")
    guest.run_command("dd if=/dev/zero of=/mnt/large bs=64k count=320 && rm /ballast/file && "
                      "sync /mnt/large")
    guest.run_command("! dmesg | grep -i 'out of memory'")


def check_resize_and_zeroing(guest, earlier_device):
    device = attach_device(guest, "data")
    assert device != earlier_device
    assert int(guest.run_command(f"blockdev --getsize64 {device}")) == 48 * MIB
    guest.run_command(f"yes | dd of={device} bs=64k seek=640 count=3 iflag=fullblock oflag=direct")
    guest.run_command(f"blkdiscard -o {40 * MIB} -l 65536 {device}")
    guest.run_command(f"/sbin/blkdiscard -f --zeroout -o {40 * MIB + 65536} -l 512 {device}")
    guest.run_command(f"sleep 1h < {device} & until [ -b /proc/$!/fd/0 ]; do sleep 0.1; done")
    assert "in use by process" in guest.try_command("bulkhead volume detach data")[1]
    guest.run_command("kill $!")
    return device


def check_forced_detach(cluster, guest, device):
    """Returns the URI of the next attachment, and what it has read where the guest was writing."""
    guest.run_command(f"{FIO} --name=fenced --filename={device} --direct=1 --offset=44m --size=64k "
                      "--rw=randwrite --iodepth=4 --time_based --runtime=1h > /load.log 2>&1 & "
                      "load_pid=$!")
    wait_for_progress(guest, device)
    cluster.cli.run("volume", "detach", "data", "--force")
    uri = cluster.attach_volume("data")
    content = read_range(connect_nbd(uri), 65536, 44 * MIB)
    assert guest.try_command("wait $load_pid")[0] != 0
    guest.run_command(f"while [ -e {device} ]; do sleep 0.1; done")
    return uri, content


def check_snapshot_and_interrupted_detach(cluster, guest, directory):
    image_path = directory / "snapshot.raw"
    uri = cluster.cli.run("volume", "attach", "data@loaded", "--read-only")["nbd_uri"]
    subprocess.run(["nbdcopy", uri, image_path], check=True)
    device = attach_device(guest, "data@loaded", "--read-only")
    assert guest.run_command(f"blockdev --getro {device}") == "1"
    assert guest.run_command(f"head -c 1m {device} | sha256sum").startswith(
        hashlib.sha256(image_path.read_bytes()[:MIB]).hexdigest())
    for options in (["-p", "-E", "journal_only"], ["-f", "-n"]):
        subprocess.run(["/sbin/e2fsck", *options, image_path], check=True)
    # A detach removes the attachment's files before its device.
    guest.run_command("rm /var/lib/bulkhead/agent/vol-*.json /run/bulkhead/devices/vol-*.json")
    kill_agent(guest)
    guest.run_command("while ls /dev/ublkc* > /dev/null; do sleep 0.1; done")


def test_device_in_a_guest(cluster, tmp_path):
    create_file_system(cluster, "data", tmp_path)
    cluster.cli.run("volume", "detach", "data")
    cluster.cli.run("volume", "resize", "data", "--size", "36MiB")
    with start_ublk_host(cluster, tmp_path) as guest:
        device = check_resize_and_zeroing(guest, check_file_system_survives_faults(cluster, guest))
        uri, fenced_content = check_forced_detach(cluster, guest, device)
        check_snapshot_and_interrupted_detach(cluster, guest, tmp_path)
        guest.run_command("! dmesg | grep WARNING")
    check_file_system(uri, tmp_path)
    assert read_range(connect_nbd(uri), 65536, 44 * MIB) == fenced_content
    assert read_range(connect_nbd(uri), 3 * 65536, 40 * MIB) == bytes(66048) + b"y\n" * 65280


def test_device_stays_until_its_attachment_ends_whatever_the_agent_has_lost(cluster, tmp_path):
    state = "/var/lib/bulkhead/agent"
    cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "16MiB", "--encrypt")

    def restart_agent(command):
        guest.run_command(f"{command}; systemctl restart bulkhead@agent")
        wait_for_agent(guest)

    def check_unserved_device_is_in_use():
        assert "in use by process" in guest.try_command("bulkhead volume detach data")[1]

    with start_ublk_host(cluster, tmp_path) as guest:
        device = attach_device(guest, "data")
        # The user has the device open under another path, as in a container.
        guest.run_command(f"mknod /dev/xvda b $(tr : ' ' < {get_sys_path(device)}/dev); "
                          "exec 7<> /dev/xvda")
        write_block = "dd if=/dev/zero bs=4k count=1 conv=fsync status=none >&7"

        restart_agent(f"chmod 644 {state}/agent.key")
        check_unserved_device_is_in_use()
        restart_agent(f"chmod 600 {state}/agent.key")
        guest.run_command(write_block)

        # A new attach seals the volume's key to the agent's new key.
        restart_agent(f"rm {state}/agent.key")
        check_unserved_device_is_in_use()
        assert attach_device(guest, "data") == device
        guest.run_command(write_block)

        guest.run_command(f"systemctl stop bulkhead@agent; {write_block} 2> /dev/null & pid=$!")
        restart_agent(f"rm -r {state}")
        guest.run_command(f"test -b {device} && kill -0 $pid")
        cluster.cli.run("volume", "detach", "data", "--force")
        assert guest.try_command("wait $pid")[0] != 0
        guest.run_command("exec 7>&-; while ls /dev/ublkc* > /dev/null; do sleep 0.1; done")
        guest.run_command("! dmesg | grep WARNING")

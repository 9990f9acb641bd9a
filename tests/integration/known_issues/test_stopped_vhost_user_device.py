"""See journal/qemu-misses-a-crash-while-its-device-is-stopped.md."""

import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import wait_until
from harness.known_issue import check_promise_within, mark_known_issue
from harness.linux_guest import LinuxGuest
from test_vhost_user import attach_socket
from test_vhost_user_guest import is_connected, list_device_options

DRIVER_PATH = "/sys/bus/virtio/drivers/virtio_blk"


@mark_known_issue("With QEMU before 9.1, a disk hangs if the agent crashes while it is stopped")
def test_device_starts_after_a_crash_that_preceded_its_driver(cluster, tmp_path):
    banner = subprocess.check_output(["qemu-system-x86_64", "--version"], text=True)
    if [int(number) for number in re.findall(r"\d+", banner)[:2]] >= [9, 1]:
        pytest.skip("this QEMU recovers")
    cluster.create_volume("data", "16MiB")
    with tempfile.TemporaryDirectory() as directory:
        qmp_path = Path(directory) / "qmp"
        options = [*list_device_options(attach_socket(cluster.cli, "data")),
                   "-qmp", f"unix:{qmp_path},server=on,wait=off"]
        with LinuxGuest(tmp_path, options) as guest:
            guest.run_command(f"echo virtio0 > {DRIVER_PATH}/unbind")
            cluster.kill_processes("agent-1")
            wait_until(lambda: not is_connected(qmp_path), "QEMU notices the crash", 120)
            guest.run_command(f"(echo virtio0 > {DRIVER_PATH}/bind; head -c 1 /dev/vda > /done) &")
            guest.run_command("until grep -q ' vda$' /proc/partitions; do sleep 0.1; done")
            cluster.start_processes("agent-1")
            wait_until(lambda: is_connected(qmp_path), "QEMU has reconnected", 120)
            check_promise_within(lambda: guest.try_command("sleep 0.5; test -s /done")[0] == 0,
                                 "the guest's first read completes", 10)

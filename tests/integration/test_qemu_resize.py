"""A QEMU guest learns of a volume's new size, by the commands of docs/using/attaching.md."""

import json
import re
import socket

from harness import MIB, REPOSITORY_ROOT, connect_nbd
from harness.linux_guest import LinuxGuest


def run_monitor_commands(socket_path, commands):
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile() as replies:
        connection.settimeout(60)
        connection.connect(str(socket_path))
        for command in ('{"execute": "qmp_capabilities"}', *commands):
            connection.sendall(command.encode())
            reply = next(reply for reply in map(json.loads, replies)
                         if "return" in reply or "error" in reply)
            assert reply == {"return": {}}, command


def test_running_guest_uses_the_space_of_a_grown_volume(shared_cluster, volume_name, tmp_path):
    shared_cluster.create_volume(volume_name, MIB)
    uri = shared_cluster.attach_volume(volume_name)
    page = (REPOSITORY_ROOT / "docs/using/attaching.md").read_text()
    page = page.replace("SOCKET", uri.partition("socket=")[2]).replace("SIZE_BYTES", str(2 * MIB))
    options = " ".join(re.findall(r"^-(?:blockdev|device) .*", page, re.MULTILINE)).split()
    with LinuxGuest(tmp_path, [*options, "-qmp", f"unix:{tmp_path}/qmp,server,nowait"]) as guest:
        assert guest.run_command("blockdev --getsize64 /dev/vda") == str(MIB)
        shared_cluster.cli.run("volume", "resize", volume_name, "--size", 2 * MIB)
        run_monitor_commands(tmp_path / "qmp", re.findall(r'^{"execute".*', page, re.MULTILINE))
        guest.run_command(f"while [ $(blockdev --getsize64 /dev/vda) = {MIB} ]; do sleep 0.1; done")
        guest.run_command("echo grown | dd of=/dev/vda bs=1M seek=1 conv=fsync")
    assert connect_nbd(uri).pread(5, MIB) == b"grown"

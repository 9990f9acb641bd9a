"""A guest that is a compute host: it runs the agent's packaged unit under systemd."""

import contextlib
import re
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cli import BINARY_DIRECTORY, REPOSITORY_ROOT
from harness.cluster import CRASH_PATTERN, Cluster
from harness.linux_guest import UBLK_KERNEL, Kernel, LinuxGuest, copy_programs

CONSOLE_UNIT = """[Unit]
DefaultDependencies=no
[Service]
ExecStart=/bin/sh /console
StandardInput=tty-force
OOMPolicy=continue
"""
CONFIG = """name = "agent-1"
socket_directory = "/run/bulkhead"
state_directory = "/var/lib/bulkhead/agent"
"""


def install_systemd_and_agent(root: Path, agent_directory: Path) -> None:
    for path in ("etc/systemd/system", "run", "tmp", "var/tmp", "var/lib/bulkhead/agent"):
        (root / path).mkdir(parents=True, exist_ok=True)
    program = BINARY_DIRECTORY / "bulkhead"
    copy_programs(["/lib/systemd/systemd", "/usr/bin/systemctl", str(program)], root)
    (root / program.relative_to("/")).rename(root / "usr/bin/bulkhead")
    subprocess.run(["strip", root / "usr/bin/bulkhead"], check=True)
    units = root / "etc/systemd/system"
    shutil.copytree(REPOSITORY_ROOT / "deploy/systemd", units, dirs_exist_ok=True)
    (units / "sysinit.target").write_text("[Unit]\n")
    (units / "console.service").write_text(CONSOLE_UNIT)
    init = (REPOSITORY_ROOT / "tests/integration/guest/init").read_text()
    (root / "console").write_text(init[init.index("stty"):])
    (root / "etc/passwd").write_text("root:x:0:0::/:/bin/sh\nbulkhead:x:99:99::/:/bin/sh\n")
    (root / "etc/group").write_text("root:x:0:\nbulkhead:x:99:\n")
    (root / "etc/machine-id").write_text("1" * 32 + "\n")
    shutil.copytree(agent_directory, root / "etc/bulkhead/agent")
    config_path = root / "etc/bulkhead/agent/config.toml"
    config_path.write_text(CONFIG + "".join(
        line for line in config_path.read_text().splitlines(keepends=True)
        if not line.startswith(("name ", "socket_directory", "state_directory"))))


def start_systemd(guest: LinuxGuest) -> None:
    guest.run_command("exec /lib/systemd/systemd --unit=console.service --log-target=kmsg")
    guest.run_command("export PATH=/bin:/usr/bin SYSTEMD_PAGER=; chown -R 99 /etc/bulkhead")


def install_client_config(root: Path, cluster: Cluster) -> None:
    config = cluster.config_path.read_text()
    shutil.copy(re.findall('^ca = "(.*)"', config, re.MULTILINE)[0], root / "ca.pem")
    (root / "client.toml").write_text(
        'ca = "/ca.pem"\nagent_socket = "/run/bulkhead/control.sock"\n'
        + re.sub("^(ca|agent_socket) = .*", "", config, flags=re.MULTILINE))
    (root / "client.toml").chmod(0o600)


def list_network_options(cluster: Cluster, other_addresses: Sequence[str] = ()) -> list[str]:
    """The guest's network is 127.0.0.0/8, in which only the cluster's ports exist."""
    addresses = [process.address for process in cluster.list_processes()
                 if process.role in ("api", "controller", "server")]
    relays = "".join(f",guestfwd=tcp:{address}-cmd:socat -lf /dev/null - TCP:{address},,nodelay"
                     for address in (*addresses, *other_addresses))
    return ["-netdev", f"user,id=relay,restrict=on,net=127.0.0.0/8{relays}",
            "-device", "virtio-net-pci,netdev=relay,romfile="]


@contextlib.contextmanager
def start_ublk_host(cluster: Cluster, directory: Path, kernel: Kernel = UBLK_KERNEL,
                    memory_size: str = "768",
                    other_addresses: Sequence[str] = ()) -> Iterator[LinuxGuest]:
    """The guest has fio, and a `bulkhead` command that reaches the cluster and its own agent."""
    root = directory / "initramfs"
    install_systemd_and_agent(root, cluster.get_process("agent-1").config_path.parent)
    shutil.copy(REPOSITORY_ROOT / "deploy/ublk/50-ublk.conf",
                root / "etc/systemd/system/bulkhead@agent.service.d")
    (root / "etc/systemd/system/bulkhead@agent.service.d/log.conf").write_text(
        "[Service]\nStandardOutput=file:/dev/ttyS1\n")
    install_client_config(root, cluster)
    copy_programs(["/usr/bin/fio", "/sbin/blkdiscard"], root)
    log_path = directory / "agent.log"
    options = ["-m", memory_size, "-smp", "2", "-cpu", "max", "-serial", f"file:{log_path}",
               *list_network_options(cluster, other_addresses)]
    with LinuxGuest(directory, options, kernel) as guest:
        start_systemd(guest)
        guest.run_command("dmesg -n 2")  # The kernel's errors would mix with the commands' output.
        guest.run_command("echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet && "
                          "ip address flush dev lo && ip link set eth0 up && "
                          "ip address add 127.0.2.15/8 scope global dev eth0")
        guest.run_command("export BULKHEAD_CONFIG=/client.toml; systemctl start bulkhead@agent")
        wait_for_agent(guest)
        try:
            yield guest
        except Exception:
            print("--- the guest's agent", *log_path.read_text().splitlines()[-40:], sep="\n")
            raise
        assert not CRASH_PATTERN.findall(log_path.read_text())


def wait_for_agent(guest: LinuxGuest) -> None:
    guest.run_command("socat -u /dev/null UNIX-CONNECT:/run/bulkhead/control.sock,"
                      "forever,interval=0.2")

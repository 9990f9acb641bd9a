"""Namespaces for programs that mount file systems, or that are a third party's. They need root."""

import contextlib
import hashlib
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.namespace import enter_namespace
from harness.waiting import wait_until

CGROUP_CONTROLLERS = ("cpu", "cpuacct", "cpuset", "memory", "devices", "freezer", "blkio", "pids",
                      "systemd")
# kubelet requires these values. Files that cover them keep it from changing the host's kernel.
KERNEL_SETTINGS = ("vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 "
                   "kernel/panic_on_oops=1 kernel/keys/root_maxkeys=1000000 "
                   "kernel/keys/root_maxbytes=25000000")
PREPARE_HOST_SCRIPT = f"""
ip link set lo up; hostname node1
umount -R /sys/fs/cgroup; mount -t tmpfs tmpfs /sys/fs/cgroup
for name in {" ".join(CGROUP_CONTROLLERS)}; do
  mkdir /sys/fs/cgroup/$name
  mount -t cgroup -o ${{name/systemd/none,name=systemd}} cgroup /sys/fs/cgroup/$name
done
for directory in /run /var/lib /var/log; do mount -t tmpfs tmpfs $directory; done
mount -t overlay -o lowerdir=/etc,upperdir=$(mktemp -dp /run),workdir=$(mktemp -dp /run) none /etc
for setting in {KERNEL_SETTINGS}; do
  file=$(mktemp -p /run); echo ${{setting#*=}} > $file; mount --bind $file /proc/sys/${{setting%=*}}
done
mount --make-rshared /
"""


def has_cgroup_v1() -> bool:
    return all(Path("/sys/fs/cgroup", name, "tasks").exists() for name in CGROUP_CONTROLLERS)


def create_cgroups() -> list[Path]:
    """They are children of the caller's, whose limits therefore still apply."""
    own_paths = dict(line.replace("name=", "").split(":")[1:]
                     for line in Path("/proc/self/cgroup").read_text().splitlines())
    suffix = f"bulkhead-test-{os.urandom(4).hex()}"
    groups = [Path(f"/sys/fs/cgroup/{name}{own_paths[name]}", suffix)
              for name in CGROUP_CONTROLLERS]
    for group in groups:
        group.mkdir()
        for name in ("cpuset.cpus", "cpuset.mems"):
            if (group / name).exists():
                (group / name).write_text((group.parent / name).read_text())
    return groups


class Sandbox:
    """Has its own mounts and processes, which all end with it as a context manager.

    With `is_host`, it also has its own cgroups, /etc, /run and /var, and a network with only
    loopback. Its programs write their logs to `directory`.
    """

    def __init__(self, directory: Path, is_host: bool = False) -> None:
        self.directory = directory
        self.environment = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "HOME": str(directory)}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.log_names: set[str] = set()
        self.cgroups = create_cgroups() if is_host else []
        self.namespace_options = ["--mount", "--pid",
                                  *["--net", "--uts", "--ipc", "--cgroup"] * is_host]
        self.holder = subprocess.Popen(
            [*self.make_cgroup_prefix(), "unshare", *self.namespace_options, "--kill-child",
             "--mount-proc", "bash", "-ec", PREPARE_HOST_SCRIPT * is_host + "echo ready; read"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout and self.holder.stdout.readline() == b"ready\n"
        self.init_pid = self.get_child_pid(self.holder)

    def __enter__(self) -> "Sandbox":
        return self

    def __exit__(self, *exception_details: object) -> None:
        # A loop device belongs to no namespace. One that is in use is detached at its last close.
        lines = self.run("losetup", "-lnO", "NAME,BACK-FILE").splitlines()
        file_names = self.list_mounted_files()
        devices = [line.split()[0] for line in lines if any(name in line for name in file_names)]
        pins = [line.split()[0] for line in lines if set(line.split()[1:]) & set(devices)]
        for device in pins + devices:
            self.try_run("losetup", "--detach", device)
        self.holder.communicate()
        for process in self.processes:
            process.wait()
        for group in self.cgroups:
            wait_until(lambda: subprocess.run(
                ["find", group, "-depth", "-type", "d", "-delete"]).returncode == 0,
                f"{group} is removed")
        for name in sorted(self.log_names):
            print(f"--- {name}", *self.read_log(name).splitlines()[-25:], sep="\n")

    def list_mounted_files(self) -> list[str]:
        """The names of nbdfuse's files that only this sandbox can see."""
        directories = self.try_run("findmnt", "-lno", "TARGET", "-t", "fuse").stdout.split()
        return [hashlib.sha256(path.encode()).hexdigest()[:40] for path in directories
                if "/nbdfuse/" in path]

    @staticmethod
    def get_child_pid(process: "subprocess.Popen[bytes]") -> int:
        return int(subprocess.check_output(["pgrep", "--parent", str(process.pid)]))

    def make_cgroup_prefix(self) -> list[str]:
        moves = "".join(f"echo $$ > {group}/cgroup.procs; " for group in self.cgroups)
        return ["sh", "-ec", moves + 'exec "$@"', "sh"]

    def make_command(self, arguments: Sequence[object]) -> list[str]:
        return [*self.make_cgroup_prefix(), "nsenter", f"--target={self.init_pid}",
                *self.namespace_options, *map(str, arguments)]

    def start(self, log_name: str, *arguments: object) -> "subprocess.Popen[bytes]":
        """The program is the child of the returned process."""
        self.log_names.add(log_name)
        with open(self.directory / f"{log_name}.log", "a") as log:
            self.processes.append(subprocess.Popen(
                self.make_command(arguments), env=self.environment, stdin=subprocess.DEVNULL,
                stdout=log, stderr=log))
        return self.processes[-1]

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def try_run(self, *arguments: object, input_text: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.make_command(arguments), env=self.environment, input=input_text,
                              capture_output=True, text=True, timeout=300)

    def run(self, *arguments: object, input_text: str = "") -> str:
        result = self.try_run(*arguments, input_text=input_text)
        assert result.returncode == 0, f"{arguments} failed:\n{result.stdout}{result.stderr}"
        return result.stdout

    def resolve_path(self, path: Path | str) -> Path:
        """The path under which the caller sees the sandbox's file."""
        return Path(f"/proc/{self.init_pid}/root{path}")

    @contextlib.contextmanager
    def enter_network(self) -> Iterator[None]:
        with enter_namespace(f"/proc/{self.init_pid}/ns/net"):
            yield

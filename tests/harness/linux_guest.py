"""A QEMU guest with Debian's kernel, busybox, nbd-client and socat, driven through its console."""

import fcntl
import lzma
import re
import select
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.cli import BINARY_DIRECTORY, REPOSITORY_ROOT
from harness.packages import update_package_lists


@dataclass(frozen=True)
class Kernel:
    metapackage_name: str
    directory: Path
    module_names: Sequence[str]


COMMON_MODULE_NAMES = ("virtio_blk", "failover", "net_failover", "virtio_net", "nbd")
DEFAULT_KERNEL = Kernel("linux-image-cloud-amd64", BINARY_DIRECTORY.parent / "guest-kernel", (
    "virtio", "virtio_ring", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
    *COMMON_MODULE_NAMES))
UBLK_KERNEL = Kernel("linux-image-6.12-cloud-amd64", BINARY_DIRECTORY.parent / "guest-kernel-6.12",
                     ("ublk_drv", *COMMON_MODULE_NAMES))
PROGRAM_PATHS = ("/bin/busybox", "/sbin/nbd-client", "/usr/bin/socat")
CONSOLE_TIMEOUT_SECONDS = 180
# With TCG, a migration in QEMU before 9.0 can miss writes to a memory of a multiple of 256 KiB.
MEMORY_SIZE = "262152K"
# Without init_on_alloc, only the disk's server marks the pages of a read as changed in a migration.
KERNEL_OPTIONS = "console=ttyS0 quiet panic=-1 no_timer_check cryptomgr.notests init_on_alloc=0"


def download_package(metapackage_name: str, directory: Path) -> Path:
    options = update_package_lists(directory)
    dependencies = subprocess.check_output(
        ["apt-cache", *options, "depends", metapackage_name], text=True)
    package_name = re.findall(r"Depends: (linux-image-\d\S+)", dependencies)[0]
    subprocess.run(["apt-get", *options, "download", package_name], cwd=directory, check=True)
    return next(directory.glob("*.deb"))


def download_kernel(kernel: Kernel) -> None:
    """Unpacks the package once. Installing it would add a kernel to this machine's boot menu."""
    with open(f"{kernel.directory}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if kernel.directory.exists():
            return
        with tempfile.TemporaryDirectory(dir=kernel.directory.parent) as name:
            directory = Path(name)
            package_path = download_package(kernel.metapackage_name, directory)
            subprocess.run(["dpkg", "-x", package_path, directory], check=True)
            (directory / "kernel/modules").mkdir(parents=True)
            next(directory.glob("boot/vmlinuz-*")).rename(directory / "kernel/vmlinuz")
            for module_name in kernel.module_names:
                module_path = next(directory.glob(f"**/lib/modules/**/{module_name}.ko*"))
                content = module_path.read_bytes()
                (directory / f"kernel/modules/{module_name}.ko").write_bytes(
                    lzma.decompress(content) if module_path.suffix == ".xz" else content)
            (directory / "kernel").rename(kernel.directory)


def copy_programs(paths: Sequence[str], root: Path) -> None:
    libraries = subprocess.run(["ldd", *paths], capture_output=True, text=True).stdout
    for path in {*paths, *re.findall(r"(/\S+) \(0x", libraries)}:
        subprocess.run(["cp", "--dereference", "--parents", path, root], check=True)


def build_initramfs(kernel: Kernel, directory: Path) -> Path:
    """Includes the files that are already in `directory`/initramfs."""
    root = directory / "initramfs"
    shutil.copytree(kernel.directory / "modules", root / "modules")
    shutil.copy(REPOSITORY_ROOT / "tests/integration/guest/init", root)
    for name in ("dev", "proc", "sys", "mnt"):
        (root / name).mkdir()
    copy_programs(PROGRAM_PATHS, root)
    subprocess.run("find . | busybox cpio -o -H newc > ../initramfs.cpio",
                   shell=True, cwd=root, check=True)
    return directory / "initramfs.cpio"


class LinuxGuest:
    """As a context manager it boots, and is then killed."""

    def __init__(self, directory: Path, qemu_options: Sequence[str],
                 kernel: Kernel = DEFAULT_KERNEL) -> None:
        download_kernel(kernel)
        self.qemu = subprocess.Popen(
            ["qemu-system-x86_64", "-accel", "tcg", "-m", MEMORY_SIZE, "-nodefaults",
             "-no-reboot", "-display", "none", "-serial", "stdio",
             "-kernel", kernel.directory / "vmlinuz",
             "-initrd", build_initramfs(kernel, directory),
             "-append", KERNEL_OPTIONS, *qemu_options],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def __enter__(self) -> "LinuxGuest":
        try:
            self.finish_command()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.qemu.kill()
        self.qemu.communicate()

    def start_command(self, command: str) -> None:
        assert self.qemu.stdin
        self.qemu.stdin.write(command.encode() + b"\n")

    def finish_command(self) -> tuple[int, str]:
        """Returns the exit status and the output, which includes the kernel's errors."""
        assert self.qemu.stdout
        output = ""
        while not (match := re.search(r"exit status: (\d+)\s", output)):
            is_readable = select.select([self.qemu.stdout], [], [], CONSOLE_TIMEOUT_SECONDS)[0]
            if not is_readable or not (data := self.qemu.stdout.read(4096)):
                raise TimeoutError(f"the guest has stopped after printing:\n{output}")
            output += data.decode(errors="replace")
        return int(match[1]), output[:match.start()].strip()

    def try_command(self, command: str) -> tuple[int, str]:
        self.start_command(command)
        return self.finish_command()

    def run_command(self, command: str) -> str:
        status, output = self.try_command(command)
        assert status == 0, f"{command} exited with {status}:\n{output}"
        return output

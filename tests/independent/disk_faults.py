"""Episodes in which servers run on block devices that hang, fail and lose unflushed sectors."""

import contextlib
import functools
import os
import random
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from independent.cluster import halt_process, wait_until
from independent.faults import (
    HOLD_SECONDS, Episode, choose_flaps, choose_member, choose_roles, erase_directory,
    get_data_directory, get_names, interrupt_process, run_concurrently)
from independent.record import Interval
from independent.testbed import Testbed, log_event

PLUGIN_PATH = Path(__file__).with_name("write_cache_plugin.py")
# One member of a pair is often far ahead of the other.
FLUSH_SECONDS = (0.0, 0.002, 0.03)


@dataclass
class Device:
    path: str
    nbdkit_pid: int


@contextlib.contextmanager
def open_device(file: Path, directory: Path, flush_seconds: float) -> Iterator[Device]:
    """Stacks a loop device, nbdfuse and the write cache on `file`. Ends with a power loss."""
    socket_path, mount_point = directory / "socket", directory / "mount"
    mount_point.mkdir(parents=True, exist_ok=True)
    socket_path.unlink(missing_ok=True)
    with contextlib.ExitStack() as stack:
        nbdkit = stack.enter_context(subprocess.Popen(
            ["nbdkit", "--exit-with-parent", "--unix", socket_path, "python", PLUGIN_PATH,
             f"file={file}", f"flush_seconds={flush_seconds}"]))
        stack.callback(nbdkit.kill)
        wait_until(socket_path.exists, 30, "nbdkit to listen")
        stack.enter_context(subprocess.Popen(
            ["nbdfuse", "--connections", "1", mount_point / "disk", "--unix", socket_path],
            stderr=subprocess.DEVNULL))
        wait_until((mount_point / "disk").exists, 30, "nbdfuse to mount")
        stack.callback(lambda: subprocess.check_call(["umount", "--lazy", mount_point]))
        path = subprocess.check_output(
            ["losetup", "--find", "--show", "--direct-io=on", mount_point / "disk"],
            text=True).strip()
        stack.callback(lambda: subprocess.check_call(["losetup", "--detach", path]))
        stack.callback(nbdkit.kill)  # Before the detach, which would flush.
        yield Device(path, nbdkit.pid)


@contextlib.contextmanager
def run_on_device(testbed: Testbed, name: str, generator: random.Random) -> Iterator[Device]:
    """Restarts the server on a device. At the end, both lose power and the server stays down."""
    config_path = Path(testbed.cluster.get_processes()[name]["config_path"])
    config = config_path.read_text()
    with contextlib.ExitStack() as stack:
        with interrupt_process(testbed, name, "stop"):
            device = stack.enter_context(open_device(
                get_data_directory(testbed, name) / "disk",
                testbed.cluster.directory / f"device-{name}", generator.choice(FLUSH_SECONDS)))
            config_path.write_text(
                re.sub("^data_path.*", f'data_path = "{device.path}"', config, flags=re.MULTILINE))
        config_path.write_text(config)
        pid = testbed.cluster.get_processes()[name]["pid"]
        try:
            yield device
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(device.nbdkit_pid, signal.SIGKILL)
            with contextlib.suppress(ProcessLookupError):
                halt_process(pid, signal.SIGKILL)


def run_power_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """All servers lose power at once, and one of them may lose its disk too."""
    names = get_names(testbed, "server")
    with contextlib.ExitStack() as stack:
        devices = [stack.enter_context(run_on_device(testbed, name, generator)) for name in names]
        testbed.wait_for_recovery()
        member = choose_member(testbed, generator, generator.choice(testbed.volumes))
        time.sleep(generator.uniform(0.5, 4))
        testbed.record.fault_names.append("power_loss")
        log_event("power loss")
        for device in devices:
            os.kill(device.nbdkit_pid, signal.SIGSTOP)
        processes = testbed.cluster.get_processes()
        for name in names:
            os.kill(processes[name]["pid"], signal.SIGKILL)
    if generator.random() < 0.7:
        erase_directory(testbed, member)
    testbed.cluster.run_dev("start", *names)


def hand_primaries_to(testbed: Testbed, name: str) -> None:
    """A server that stops hands its primaries to their mirrors."""
    for other in get_names(testbed, "server"):
        if other != name:
            with interrupt_process(testbed, other, "stop"):
                pass
            testbed.wait_for_recovery()


def run_failing_disk_episode(testbed: Testbed, generator: random.Random,
                             is_primary: bool = False) -> None:
    """A disk hangs, which counts as downtime for P3, and later fails every request."""
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))

    def hang_disk(generator: random.Random) -> None:
        testbed.record.fault_names.append("hang_disk")
        log_event(f"hang the disk of {name}")
        halt_process(device.nbdkit_pid, signal.SIGSTOP)
        start = time.monotonic()
        time.sleep(generator.choice((*HOLD_SECONDS, 8)))
        testbed.record.downtimes.append(Interval(name, start, time.monotonic()))
        os.kill(device.nbdkit_pid, signal.SIGCONT)

    with run_on_device(testbed, name, generator) as device:
        testbed.wait_for_recovery()
        if is_primary:  # The restart on the device has made the server a mirror.
            hand_primaries_to(testbed, name)
        flaps = choose_flaps(testbed, generator, choose_roles(generator, "agent"), name)
        run_concurrently([hang_disk, *flaps], generator)
        testbed.wait_for_recovery()
        testbed.record.fault_names.append("fail_disk")
        log_event(f"fail the disk of {name}")
        halt_process(device.nbdkit_pid, signal.SIGKILL)
        start = time.monotonic()
        time.sleep(generator.uniform(0.5, 3))
        testbed.record.downtimes.append(Interval(name, start, time.monotonic()))
    testbed.cluster.run_dev("start", name)


DISK_EPISODES: dict[str, tuple[Episode, int]] = {
    "power_loss": (run_power_loss_episode, 4),
    "failing_disk": (run_failing_disk_episode, 3),
    "failing_primary_disk": (functools.partial(run_failing_disk_episode, is_primary=True), 3),
}

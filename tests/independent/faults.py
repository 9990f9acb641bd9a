"""Episodes of faults within the documented fault model. Each leaves all processes running."""

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.client import connect_to_export
from independent.cluster import AGENTS, ApiConnection, CommandError, halt_process, wait_until
from independent.layout import BLOCK_SIZE
from independent.record import BudgetPeriod, CounterSample, Fence, Interval
from independent.testbed import MIB, ZONE, Testbed, Volume, log_event

DEFAULT_BUDGET = "20%"
# Around the heartbeat timeout of 0.6 s, the lease of 1 s and the leader timeout of 1.6 s.
HOLD_SECONDS = (0.0, 0.2, 0.6, 0.9, 1.1, 1.7, 2.5, 4.0)
METHODS = ("kill", "kill", "pause", "pause", "pause_and_kill", "stop")
GRANT_SECONDS = 1.5
SCRUB_SECONDS = 4

Fault = Callable[[random.Random], None]
Episode = Callable[[Testbed, random.Random], None]


def get_names(testbed: Testbed, role: str) -> list[str]:
    return [name for name, process in testbed.cluster.get_processes().items()
            if process["role"] == role and process["zone"] in (ZONE, None)]


def get_data_directory(testbed: Testbed, name: str) -> Path:
    return Path(testbed.cluster.get_processes()[name]["data_directory"])


def choose_member(testbed: Testbed, generator: random.Random, volume: Volume) -> str:
    role = generator.choice(("primary", "mirror"))
    return str(testbed.cluster.run_client("volume", "show", volume.id)[role])


@contextlib.contextmanager
def interrupt_process(testbed: Testbed, name: str, method: str) -> Iterator[None]:
    """Keeps the process from running for the duration of the context."""
    pid = testbed.cluster.get_processes()[name]["pid"]
    if pid is None:
        raise RuntimeError(f"{name} exited without a fault")
    testbed.record.fault_names.append(method)
    log_event(f"{method} {name}")
    signal_time = time.monotonic()
    if method == "stop":
        testbed.cluster.run_dev("stop", name)
    else:
        halt_process(pid, signal.SIGKILL if method == "kill" else signal.SIGSTOP)
    halt_time = time.monotonic()
    try:
        yield
    finally:
        testbed.record.downtimes.append(Interval(name, halt_time, time.monotonic()))
        log_event(f"resume {name}")
        if method == "pause":
            os.kill(pid, signal.SIGCONT)
        else:
            if method == "pause_and_kill":
                halt_process(pid, signal.SIGKILL)
            testbed.cluster.start_process(name)
        testbed.record.disruptions.append(Interval(name, signal_time, time.monotonic()))


@contextlib.contextmanager
def interrupt_roles(testbed: Testbed, roles: list[str], method: str) -> Iterator[None]:
    """Interrupts the roles' processes in this order. They return in the reverse order."""
    with contextlib.ExitStack() as stack:
        for role in roles:
            for name in get_names(testbed, role):
                stack.enter_context(interrupt_process(testbed, name, method))
        yield


def flap_process(testbed: Testbed, name: str, generator: random.Random) -> None:
    for _ in range(generator.choice((1, 1, 2, 3))):
        with interrupt_process(testbed, name, generator.choice(METHODS)):
            time.sleep(generator.choice(HOLD_SECONDS))
        time.sleep(generator.uniform(0, 0.8))


def copy_directory(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


def erase_directory(testbed: Testbed, name: str) -> None:
    testbed.record.fault_names.append("erase")
    log_event(f"erase {name}")
    directory = get_data_directory(testbed, name)
    shutil.rmtree(directory)
    testbed.disk_images.pop(name, None)


def erase_data(testbed: Testbed, name: str, generator: random.Random) -> None:
    with interrupt_process(testbed, name, "kill"):
        erase_directory(testbed, name)
        time.sleep(generator.choice(HOLD_SECONDS))


def save_disk_image(testbed: Testbed, name: str, generator: random.Random) -> None:
    with interrupt_process(testbed, name, generator.choice(("kill", "stop"))):
        testbed.disk_images[name] = testbed.cluster.directory / f"image-{name}"
        copy_directory(get_data_directory(testbed, name), testbed.disk_images[name])


def restore_disk_image(testbed: Testbed, name: str, generator: random.Random) -> None:
    with interrupt_process(testbed, name, "kill"):
        testbed.record.fault_names.append("roll_back")
        testbed.rolled_back_servers[-1].add(name)
        log_event(f"roll back {name}")
        copy_directory(testbed.disk_images[name], get_data_directory(testbed, name))
        time.sleep(generator.choice(HOLD_SECONDS))


def corrupt_disk(testbed: Testbed, name: str, generator: random.Random) -> None:
    """Inverts a byte in each of some random allocated blocks."""
    with interrupt_process(testbed, name, generator.choice(("kill", "stop"))):
        testbed.record.fault_names.append("corrupt")
        log_event(f"corrupt {name}")
        with open(get_data_directory(testbed, name) / "disk", "r+b", buffering=0) as disk:
            offsets: list[int] = []
            with contextlib.suppress(OSError):  # SEEK_DATA fails after the last extent.
                while True:
                    start = disk.seek(disk.tell(), os.SEEK_DATA)
                    offsets += range(start, disk.seek(start, os.SEEK_HOLE), BLOCK_SIZE)
            if generator.random() < 0.8:
                # The end of the disk is data. Damage to the log only makes the server refuse it.
                del offsets[:len(offsets) * 3 // 4]
            for block_offset in generator.sample(offsets, generator.choice((1, 10, 100))):
                offset = block_offset + generator.randrange(BLOCK_SIZE)
                os.pwrite(disk.fileno(), bytes([os.pread(disk.fileno(), 1, offset)[0] ^ 0xFF]),
                          offset)


def corrupt_or_erase_disk(testbed: Testbed, name: str, generator: random.Random) -> bool:
    """Returns whether the server accepted its corrupt disk."""
    def has_opened_all_shards() -> bool:
        if testbed.cluster.get_processes()[name]["pid"] is None:
            log = (testbed.cluster.directory / "logs" / f"{name}.log").read_text()
            raise CommandError(log.splitlines()[-1])
        servers = testbed.cluster.run_client("server", "list", "--zone", ZONE)["servers"]
        return any(server["name"] == name and server["is_up"] for server in servers)

    try:
        corrupt_disk(testbed, name, generator)
        wait_until(has_opened_all_shards, RECOVERY_TIMEOUT_SECONDS, f"{name} to be up")
    except CommandError as error:
        if "may hold a last copy" not in str(error):
            raise
        log_event(f"{name} refuses its corrupt disk")
        erase_directory(testbed, name)
        testbed.cluster.start_process(name)
        return False
    return True


def change_address(testbed: Testbed, name: str, generator: random.Random) -> None:
    """Exchanges the server's two ports, so that its former address answers in another protocol."""
    with interrupt_process(testbed, name, generator.choice(("kill", "stop"))):
        testbed.record.fault_names.append("change_address")
        path = Path(testbed.cluster.get_processes()[name]["config_path"])
        path.write_text(re.sub(
            "^(recovery_)?address", lambda key: "address" if key[1] else "recovery_address",
            path.read_text(), flags=re.MULTILINE))
        time.sleep(generator.choice(HOLD_SECONDS))


def empty_server(testbed: Testbed, name: str, generator: random.Random) -> None:
    command = generator.choice(("drain", "drain", "maintenance"))
    testbed.record.fault_names.append(command)
    log_event(f"{command} {name}")
    testbed.cluster.run_client("server", command, name, "--zone", ZONE, "--no-wait")
    time.sleep(generator.uniform(1, 4))
    testbed.cluster.run_client("server", "resume", name, "--zone", ZONE)


def change_budget(testbed: Testbed, generator: random.Random) -> None:
    testbed.record.fault_names.append("budget")
    testbed.set_budget(generator.choice(("0", "0", "5MiB/s", "100%")))
    time.sleep(generator.uniform(1, 5))
    testbed.set_budget(DEFAULT_BUDGET)


def get_other_agent(volume: Volume) -> str:
    return AGENTS[1 - AGENTS.index(volume.agent)]


def move_attachment(testbed: Testbed, volume: Volume, generator: random.Random,
                    partition: contextlib.AbstractContextManager[None] | None = None) -> None:
    """Detaches by force and attaches again, while the former client sends and reconnects."""
    testbed.record.fault_names.append("force_detach")
    history = testbed.record.volumes[volume.id]
    former_client = volume.client
    assert former_client
    keeps_agent = not partition and generator.random() < 0.3
    with contextlib.ExitStack() as stack:
        if partition:
            stack.enter_context(partition)
        elif not keeps_agent and generator.random() < 0.8:
            stack.enter_context(interrupt_process(testbed, volume.agent, "pause"))
        if not keeps_agent:
            volume.agent = get_other_agent(volume)
        log_event(f"force detach {volume.id}")
        start = time.monotonic()
        testbed.cluster.run_client("volume", "detach", volume.id, "--force", agent=volume.agent)
        history.fences.append(Fence(volume.attachment, start, time.monotonic()))
        time.sleep(generator.choice((0, 0.5)))
        testbed.attach_volume(volume)
        testbed.start_client(volume)
        time.sleep(generator.uniform(0.3, 2))
    time.sleep(0.5)
    history.operations.extend(former_client.stop())


def grow_export(testbed: Testbed, volume: Volume, size_bytes: int) -> None:
    testbed.record.fault_names.append("resize")
    log_event(f"resize {volume.id} to {size_bytes}")
    testbed.cluster.run_client("volume", "resize", volume.id, "--size", str(size_bytes))
    testbed.expect_outcome(f"the size of {volume.id} after a resize",
                           connect_to_export(volume.uri).get_size(), size_bytes)


def resize_volume(testbed: Testbed, volume: Volume, generator: random.Random) -> None:
    size_bytes = volume.size_bytes + BLOCK_SIZE * generator.randint(1, 100)
    grow_export(testbed, volume, size_bytes)
    testbed.stop_client(volume)
    volume.size_bytes = size_bytes
    testbed.start_client(volume)


def recreate_volume(testbed: Testbed, volume: Volume, generator: random.Random) -> None:
    testbed.record.fault_names.append("recreate")
    testbed.stop_client(volume)
    log_event(f"delete {volume.id}")
    testbed.cluster.run_client("volume", "detach", volume.id, agent=volume.agent)
    testbed.cluster.run_client("volume", "delete", volume.id, "--purge")
    volume.agent = generator.choice(AGENTS)
    testbed.create_volume(volume)


@contextlib.contextmanager
def hold_snapshot(testbed: Testbed, volume: Volume, generator: random.Random) -> Iterator[str]:
    """Yields the name. The content, read at the end, counts as a read during the create."""
    testbed.record.fault_names.append("snapshot")
    cluster = testbed.cluster
    name = f"{volume.id}@snapshot-{generator.getrandbits(32)}"
    start = time.monotonic()
    cluster.run_client("snapshot", "create", name)
    end, attachment = time.monotonic(), volume.attachment
    yield name
    reader = connect_to_export(
        cluster.run_client("volume", "attach", name, "--read-only")["nbd_uri"])
    testbed.record_image(replace(volume, attachment=attachment),
                         reader.pread(volume.size_bytes, 0), start, end, is_snapshot=True)
    reader.shutdown()
    cluster.run_client("volume", "detach", name, "--force")
    cluster.run_client("snapshot", "delete", name)


def read_new_snapshot(testbed: Testbed, volume: Volume, generator: random.Random) -> None:
    with hold_snapshot(testbed, volume, generator):
        pass


def repeat_command(testbed: Testbed, transient_errors: tuple[str, ...], *arguments: str) -> Any:
    """Repeats a client command while its error message contains one of `transient_errors`."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while True:
        try:
            return testbed.cluster.run_client(*arguments)
        except CommandError as error:
            if time.monotonic() > deadline or not any(
                    text in str(error) for text in transient_errors):
                raise
            log_event(str(error))
        time.sleep(0.05)


def revert_volume(testbed: Testbed, snapshot_name: str) -> None:
    repeat_command(testbed, ("degraded", "repeat the revert"), "volume", "revert", snapshot_name)


def undo_overwrite(testbed: Testbed, volume: Volume, generator: random.Random) -> None:
    """The overwrite is not recorded, so any block that misses the revert is a violation."""
    testbed.record.fault_names.append("revert")
    cluster = testbed.cluster
    testbed.stop_client(volume)
    with hold_snapshot(testbed, volume, generator) as name:
        writer = connect_to_export(volume.uri)
        writer.pwrite(generator.randbytes(volume.size_bytes), 0)
        writer.shutdown()
        cluster.run_client("volume", "detach", volume.id, agent=volume.agent)
        revert_volume(testbed, name)
    testbed.attach_volume(volume)
    testbed.start_client(volume)


def undo_deletion(testbed: Testbed, volume: Volume, generator: random.Random) -> None:
    testbed.record.fault_names.append("undelete")
    testbed.stop_client(volume)
    testbed.cluster.run_client("volume", "detach", volume.id, agent=volume.agent)
    testbed.cluster.run_client("volume", "delete", volume.id)
    time.sleep(generator.choice((0, 1)))
    testbed.cluster.run_client("volume", "undelete", volume.id)
    testbed.attach_volume(volume)
    testbed.start_client(volume)


def run_concurrently(faults: list[Fault], generator: random.Random) -> None:
    def run_fault(fault: Fault, fault_generator: random.Random) -> None:
        time.sleep(fault_generator.choice((0, fault_generator.uniform(0, 2))))
        fault(fault_generator)

    with ThreadPoolExecutor(max(1, len(faults))) as executor:
        futures = [executor.submit(run_fault, fault, random.Random(generator.random()))
                   for fault in faults]
    for future in futures:
        future.result()


def choose_flaps(testbed: Testbed, generator: random.Random, roles: list[str],
                 excluded_name: str = "") -> list[Fault]:
    faults: list[Fault] = []
    for role in roles:
        names = [name for name in get_names(testbed, role) if name != excluded_name]
        count = generator.randint(1, min(3, len(names)))
        faults += [partial(flap_process, testbed, name) for name in generator.sample(names, count)]
    return faults


def choose_roles(generator: random.Random, *further_roles: str) -> list[str]:
    return ["server"] * (generator.random() < 0.85) + [
        role for role in ("controller", "placement", "etcd", "api", *further_roles)
        if generator.random() < 0.25]


def run_with_flaps(testbed: Testbed, action: Fault, generator: random.Random) -> None:
    run_concurrently([action, *choose_flaps(testbed, generator, choose_roles(generator))],
                     generator)


def run_crash_episode(testbed: Testbed, generator: random.Random) -> None:
    faults = choose_flaps(testbed, generator, choose_roles(generator, "agent"))
    if generator.random() < 0.3:
        faults.append(partial(change_budget, testbed))
    run_concurrently(faults, generator)


def run_fencing_episode(testbed: Testbed, generator: random.Random) -> None:
    roles = choose_roles(generator) if generator.random() < 0.7 else []
    volume = generator.choice(testbed.volumes)
    run_concurrently([partial(move_attachment, testbed, volume),
                      *choose_flaps(testbed, generator, roles)], generator)


def run_life_cycle_episode(testbed: Testbed, generator: random.Random) -> None:
    resized, recreated = generator.sample(testbed.volumes, 2)
    flaps = choose_flaps(testbed, generator, choose_roles(generator))
    run_concurrently([partial(resize_volume, testbed, resized),
                      partial(recreate_volume, testbed, recreated), *flaps], generator)


def run_snapshot_episode(testbed: Testbed, generator: random.Random) -> None:
    run_concurrently([*(partial(read_new_snapshot, testbed, volume) for volume in testbed.volumes),
                      *choose_flaps(testbed, generator, choose_roles(generator))], generator)


def run_undo_episode(testbed: Testbed, generator: random.Random) -> None:
    reverted, restored = generator.sample(testbed.volumes, 2)
    run_concurrently([partial(undo_overwrite, testbed, reverted),
                      partial(undo_deletion, testbed, restored),
                      *choose_flaps(testbed, generator, choose_roles(generator))], generator)


def run_member_episode(inject_fault: Callable[[Testbed, str, random.Random], None],
                       testbed: Testbed, generator: random.Random) -> None:
    """Applies `inject_fault` to one member of a volume while other processes flap."""
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))
    flaps = choose_flaps(testbed, generator, choose_roles(generator, "agent"), name)
    run_concurrently([partial(inject_fault, testbed, name), *flaps], generator)


run_empty_disk_episode: Episode = partial(run_member_episode, erase_data)
run_address_episode: Episode = partial(run_member_episode, change_address)


def run_old_disk_episode(testbed: Testbed, generator: random.Random) -> None:
    """Keeps a witness: the agents run, and so do either the peers or the control plane."""
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))
    if name not in testbed.disk_images or generator.random() < 0.5:
        save_disk_image(testbed, name, generator)
        testbed.wait_for_recovery()
    role_sets: list[list[str]] = [["server"], ["server"], ["controller", "placement"], ["etcd"], []]
    roles = generator.choice(role_sets)
    flaps = choose_flaps(testbed, generator, roles, name)
    run_concurrently([partial(restore_disk_image, testbed, name), *flaps], generator)


def run_lone_old_disk_episode(testbed: Testbed, generator: random.Random) -> None:
    """Leaves the controller as the only witness: the peer is down and the agent has restarted."""
    volume = generator.choice(testbed.volumes)
    testbed.set_budget("0")
    configuration = testbed.cluster.run_client("volume", "show", volume.id)
    name, peer = generator.sample((configuration["primary"], configuration["mirror"]), 2)
    save_disk_image(testbed, name, generator)
    testbed.wait_for_recovery()
    time.sleep(1)
    with interrupt_process(testbed, peer, "kill"):
        with interrupt_process(testbed, volume.agent, "kill"):
            restore_disk_image(testbed, name, generator)
        testbed.set_budget(DEFAULT_BUDGET)
        time.sleep(generator.uniform(2, 4))


def run_bit_rot_episode(testbed: Testbed, generator: random.Random) -> None:
    """Ends by erasing the disk, so that no later episode meets a second damaged copy."""
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))
    if not corrupt_or_erase_disk(testbed, name, generator):
        return
    for volume in testbed.volumes:
        if volume.client:
            volume.client.request_scan()
    time.sleep(2)
    with interrupt_process(testbed, generator.choice(
            [other for other in get_names(testbed, "server") if other != name]), "pause"):
        time.sleep(generator.choice(HOLD_SECONDS))
    testbed.wait_for_recovery()
    erase_data(testbed, name, generator)


def run_error_marker_episode(testbed: Testbed, generator: random.Random) -> None:
    """Corrupts a member while its peer is paused, so that the copy has to take error markers."""
    configuration = testbed.cluster.run_client("volume", "show", testbed.volumes[0].id)
    name, peer = generator.sample((configuration["primary"], configuration["mirror"]), 2)
    testbed.set_budget("0")
    if corrupt_or_erase_disk(testbed, name, generator):
        time.sleep(generator.choice((0, 0.5, 1)))
        with interrupt_process(testbed, peer, generator.choice(("pause", "kill"))):
            testbed.set_budget(DEFAULT_BUDGET)
            time.sleep(generator.uniform(2, 5))
        testbed.wait_for_recovery()
        testbed.measure_leaked_space()
        erase_data(testbed, name, generator)
    testbed.set_budget(DEFAULT_BUDGET)


def run_scrub_episode(testbed: Testbed, generator: random.Random) -> None:
    """Corrupts a mirror, which no client reads, and erases its peer once it has been scrubbed."""
    cluster = testbed.cluster
    configuration = cluster.run_client("volume", "show", testbed.volumes[0].id)
    name = configuration["mirror"]
    path = Path(cluster.get_processes()[name]["config_path"])
    config = path.read_text()

    def is_scrubbed() -> bool:
        time.sleep(SCRUB_SECONDS)
        replicas = [(volume["id"], index) for volume
                    in cluster.run_client("volume", "list", "--server", name)["volumes"]
                    for index, pair in enumerate(testbed.list_pairs(volume))
                    if name in (pair["primary"], pair["mirror"])]
        with interrupt_process(testbed, name, "stop"):
            try:
                for volume_id, index in replicas:
                    testbed.export_replica(volume_id, get_data_directory(testbed, name), index)
            except CommandError as error:
                log_event(str(error))
                return False
        return True

    testbed.set_budget("0")
    path.write_text(f'scrub_interval = "1s"\nscrub_rate = "100MiB/s"\n{config}')
    is_accepted = corrupt_or_erase_disk(testbed, name, generator)
    if is_accepted:
        wait_until(is_scrubbed, RECOVERY_TIMEOUT_SECONDS, f"the scrub of {name}")
    path.write_text(config)
    testbed.set_budget(DEFAULT_BUDGET)
    if is_accepted:
        testbed.wait_for_recovery()
        erase_data(testbed, configuration["primary"], generator)


def run_move_episode(testbed: Testbed, generator: random.Random) -> None:
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))
    flaps = choose_flaps(testbed, generator, choose_roles(generator, "agent"))
    run_concurrently([partial(empty_server, testbed, name), *flaps], generator)


def run_cutover_race_episode(testbed: Testbed, generator: random.Random) -> None:
    """Lets both members of a volume complete a copy in one epoch, while no controller runs.

    One server is then rolled back to that time, with its seals and its complete candidates.
    """
    cluster = testbed.cluster
    volume_id = generator.choice(testbed.volumes).id
    cluster.run_client("recovery", "prioritize", volume_id)  # Lifts the migration limit.
    configuration = cluster.run_client("volume", "show", volume_id)
    first, second = generator.sample((configuration["primary"], configuration["mirror"]), 2)
    imaged_name = generator.choice(get_names(testbed, "server"))
    with interrupt_roles(testbed, ["controller"], "pause"):
        # `first` is only paused, because a restarted server needs a controller to be a source.
        for name, method in ((first, "pause"), (second, generator.choice(METHODS))):
            with interrupt_process(testbed, name, method):
                time.sleep(generator.uniform(2, 3))
        time.sleep(generator.uniform(1, 2))
        save_disk_image(testbed, imaged_name, generator)
        # The winning pair must hold every acknowledged write. A further copy would hide a loss.
        testbed.set_budget("0")
    testbed.wait_for_recovery()
    testbed.set_budget(DEFAULT_BUDGET)
    restore_disk_image(testbed, imaged_name, generator)
    cluster.run_client("recovery", "prioritize", volume_id, "--undo")


def run_last_copy_episode(testbed: Testbed, generator: random.Random) -> None:
    """A former member starts while both members are down, and must keep its data."""
    cluster = testbed.cluster
    volume = generator.choice(testbed.volumes)
    name = choose_member(testbed, generator, volume)
    directory = get_data_directory(testbed, name)
    with contextlib.ExitStack() as members:
        with interrupt_process(testbed, name, "kill"):
            image = testbed.export_replica(volume.id, directory)
            testbed.wait_for_recovery(expected_exit=name)
            testbed.set_budget("0")  # A copy between the two kills would leave a third member.
            time.sleep(GRANT_SECONDS)
            configuration = cluster.run_client("volume", "show", volume.id)
            for role in ("primary", "mirror"):
                members.enter_context(interrupt_process(testbed, configuration[role], "kill"))
        wait_until(lambda: name in [copy["server"] for copy in testbed.list_kept_copies(volume)],
                   RECOVERY_TIMEOUT_SECONDS, f"{name} to report its copy")
        time.sleep(generator.uniform(1, 3))
        with interrupt_process(testbed, name, "stop"):
            testbed.expect_outcome("the last copy is unchanged",
                                   testbed.export_replica(volume.id, directory) == image, True)
            testbed.expect_refusal("the removal of a last copy's server",
                                   "server", "remove", name, "--zone", ZONE)
    testbed.set_budget(DEFAULT_BUDGET)


def run_etcd_disk_episode(testbed: Testbed, generator: random.Random) -> None:
    name = generator.choice(get_names(testbed, "etcd"))
    flaps = choose_flaps(testbed, generator, ["server"])
    if name in testbed.disk_images:
        run_concurrently([partial(restore_disk_image, testbed, name), *flaps], generator)
        del testbed.disk_images[name]
    else:
        run_concurrently([partial(erase_data, testbed, name), *flaps], generator)
        save_disk_image(testbed, name, generator)


def run_etcd_command(testbed: Testbed, command: str, backup_path: Path) -> None:
    testbed.record.fault_names.append(f"etcd_{command}")
    controller = testbed.cluster.get_processes()[get_names(testbed, "controller")[0]]
    testbed.cluster.run_program(
        "etcd", command, str(backup_path), "--controller-config", controller["config_path"],
        namespace=testbed.cluster.router_namespace)


def back_up_etcd_at_random(testbed: Testbed, generator: random.Random) -> Path | None:
    backup_path = generator.choice((None, testbed.cluster.directory / "etcd.backup"))
    if backup_path:
        run_etcd_command(testbed, "backup", backup_path)
    return backup_path


def prepare_etcd_loss(testbed: Testbed) -> None:
    """The tombstones are lost too, so no replica of a deleted volume may be left in any image."""
    testbed.measure_leaked_space()
    testbed.disk_images.clear()


def lose_etcd(testbed: Testbed, backup_path: Path | None, generator: random.Random) -> None:
    testbed.record.fault_names.append("lose_etcd")
    members = get_names(testbed, "etcd")
    services = get_names(testbed, "controller") + get_names(testbed, "placement")
    processes = testbed.cluster.get_processes()
    for name in generator.sample(members + services, len(members + services)):
        halt_process(processes[name]["pid"], signal.SIGKILL)
    for name in members:
        erase_directory(testbed, name)
        path = Path(processes[name]["config_path"])  # Undoes a replacement of the member.
        path.write_text(path.read_text().replace('"existing"', '"new"'))
    testbed.record.etcd_loss_times.append(time.monotonic())
    if backup_path:
        testbed.cluster.run_dev("start", *members)
        run_etcd_command(testbed, "restore", backup_path)
        backup_path.unlink()
    testbed.cluster.run_dev("start", *members, *services)


def run_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """The records are rebuilt from an outdated backup or none, while a server may stay away."""
    backup_path = back_up_etcd_at_random(testbed, generator)
    if backup_path:
        for episode in generator.sample(
                (run_fencing_episode, run_life_cycle_episode, run_empty_disk_episode), 2):
            episode(testbed, generator)
            testbed.wait_for_recovery()
    prepare_etcd_loss(testbed)
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))

    def keep_server_away(generator: random.Random) -> None:
        with interrupt_process(testbed, name, generator.choice(METHODS)):
            time.sleep(generator.choice((1, 12)))

    with hold_snapshot(testbed, generator.choice(testbed.volumes), generator):
        run_concurrently([partial(lose_etcd, testbed, backup_path), keep_server_away,
                          *choose_flaps(testbed, generator, ["server", "agent"], name)], generator)
        accept_rebuild(testbed)


def wait_for_rebuild(testbed: Testbed) -> None:
    """Repeats `rebuild accept` until it succeeds."""
    api = ApiConnection(testbed.cluster)
    if testbed.encrypts_all_volumes:  # Only etcd had the default.
        testbed.enable_default_encryption()
    path = f"/v1/zones/{ZONE}/rebuild"
    wait_until(lambda: api.call("POST", path, {"action": "accept"}) is not None, 120,
               "the acceptance of the rebuild")


def accept_rebuild(testbed: Testbed, modeled_ids: Sequence[str] = ()) -> None:
    """The operator's last step. Every server is back, so no single volume may need a decision."""
    wait_for_rebuild(testbed)
    api = ApiConnection(testbed.cluster)

    def list_volume_ids() -> list[str] | None:
        page = api.call("GET", f"/v1/volumes?zone={ZONE}")
        if not page or page["unreachable_zones"]:
            return None
        return sorted(volume["id"] for volume in page["volumes"])

    wait_until(lambda: list_volume_ids() is not None, 120, "a complete listing")
    testbed.expect_outcome("the volumes after a rebuild", list_volume_ids(),
                           sorted([*modeled_ids, *(volume.id for volume in testbed.volumes)]))


def run_budget_episode(testbed: Testbed, generator: random.Random) -> None:
    """Stops a member of the largest volume at budget 0, and then allows a slow copy."""
    api = ApiConnection(testbed.cluster)
    testbed.record.fault_names.append("budget")

    def sample_counter(bytes_per_second: int, seconds: float) -> None:
        period = BudgetPeriod(bytes_per_second)
        testbed.record.budget_periods.append(period)
        deadline = time.monotonic() + seconds
        while (start := time.monotonic()) < deadline:
            if status := api.call("GET", f"/v1/zones/{ZONE}/recovery"):
                period.samples.append(
                    CounterSample(start, time.monotonic(), status["copied_bytes_total"]))
            time.sleep(0.1)

    testbed.set_budget("0")
    time.sleep(GRANT_SECONDS + 0.5)
    name = choose_member(testbed, generator, testbed.volumes[0])
    with interrupt_process(testbed, name, generator.choice(METHODS)):
        sample_counter(0, 3)
        bytes_per_second = generator.choice((3, 4)) * MIB
        testbed.set_budget(*generator.choice(((), (DEFAULT_BUDGET, "--copy-limit"))),
                           f"{bytes_per_second}B/s")
        sample_counter(bytes_per_second, 4)
    testbed.set_budget(DEFAULT_BUDGET)


def run_outage_episode(testbed: Testbed, generator: random.Random) -> None:
    """Ends all processes, by SIGKILL in random order or by `dev down`."""
    start = time.monotonic()
    processes = testbed.cluster.get_processes()
    method = generator.choice(("kill_all", "dev_down"))
    testbed.record.fault_names.append(method)
    log_event(method)
    if method == "kill_all":
        for name in generator.sample(list(processes), len(processes)):
            os.kill(processes[name]["pid"], signal.SIGKILL)
    testbed.cluster.run_dev("down")
    testbed.cluster.run_dev("up")
    testbed.record.disruptions += [Interval(name, start, time.monotonic()) for name in processes]


# Each episode with its weight in a random schedule.
PROCESS_EPISODES: dict[str, tuple[Episode, int]] = {
    "crash": (run_crash_episode, 6),
    "fencing": (run_fencing_episode, 4),
    "life_cycle": (run_life_cycle_episode, 3),
    "snapshot": (run_snapshot_episode, 2),
    "undo": (run_undo_episode, 2),
    "empty_disk": (run_empty_disk_episode, 3),
    "old_disk": (run_old_disk_episode, 4),
    "lone_old_disk": (run_lone_old_disk_episode, 2),
    "bit_rot": (run_bit_rot_episode, 1),
    "error_marker": (run_error_marker_episode, 2),
    "scrub": (run_scrub_episode, 1),
    "address": (run_address_episode, 2),
    "move": (run_move_episode, 3),
    "cutover_race": (run_cutover_race_episode, 3),
    "last_copy": (run_last_copy_episode, 2),
    "etcd_disk": (run_etcd_disk_episode, 1),
    "etcd_loss": (run_etcd_loss_episode, 1),
    "budget": (run_budget_episode, 1),
    "outage": (run_outage_episode, 1),
}

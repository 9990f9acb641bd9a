"""Episodes that lose both members of a volume, and continue from its standby."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from typing import Any

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import wait_until
from independent.domain_faults import interrupt_together
from independent.faults import (
    Episode, flap_process, get_data_directory, get_names, interrupt_process, repeat_command,
    revert_volume, run_concurrently)
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE
from independent.modeled_volume import (
    WRITE_IDS, ModeledVolume, compare_content, create_modeled_volume, decode_image, read_export)
from independent.record import ZERO_VALUE, Kind
from independent.snapshot_faults import create_tree
from independent.tenant import REQUEST_BLOCK_COUNTS, NbdDevice
from independent.testbed import MIB, ZONE, Testbed, log_event
from independent.write_log import Update, find_longest_prefix

LISTING_TIMEOUT_SECONDS = 20
STREAM_LAG_SECONDS = 2


def write_until_aborted(volume: ModeledVolume, updates: list[Update], is_aborted: threading.Event,
                        generator: random.Random) -> None:
    device = NbdDevice(volume.uri, is_aborted)
    pause_seconds = generator.choice((0, 0.005, 0.05))
    log_event(f"the writer of {volume.id} has pause_seconds={pause_seconds}")
    with contextlib.suppress(InterruptedError):
        while not is_aborted.wait(pause_seconds):
            kind = generator.choice((*[Kind.WRITE] * 4, Kind.TRIM, Kind.ZERO))
            block = generator.randrange(len(volume.values))
            count = min(generator.choice(REQUEST_BLOCK_COUNTS), len(volume.values) - block)
            update = Update(block, [next(WRITE_IDS) if kind == Kind.WRITE else ZERO_VALUE] * count)
            updates.append(update)
            device.run_request(kind, block * BLOCK_SIZE,
                               bytearray(BLOCK_LAYOUT.encode_cells(block, update.values)))
            update.acknowledged_at = time.time()
    device.close()


def explain_volume(volume: ModeledVolume) -> Any:
    return volume.testbed.cluster.run_client("volume", "explain", volume.id)


def wait_for_standby(volume: ModeledVolume) -> str:
    """Returns the server of a standby that has a consistent prefix."""
    explanation: dict[str, Any] = {}

    def is_consistent() -> bool:
        explanation.update(explain_volume(volume))
        status = explanation["standby_status"]
        return bool(status and status["is_consistent"])

    wait_until(is_consistent, RECOVERY_TIMEOUT_SECONDS, f"a consistent standby of {volume.id}")
    return str(explanation["standby_server"])


def find_listed_standby(volume: ModeledVolume) -> Any:
    """Returns None if a pass or a re-mirror had begun to change the standby."""
    copies: list[Any] = []

    def is_listed() -> bool:
        copies[:] = [copy for copy in explain_volume(volume)["kept_copies"]
                     if copy["reason"] == "standby"]
        return bool(copies)

    with contextlib.suppress(TimeoutError):
        wait_until(is_listed, LISTING_TIMEOUT_SECONDS, f"the listing of a standby of {volume.id}")
    return copies[0] if copies else None


@contextlib.contextmanager
def create_volume_with_history(testbed: Testbed,
                               generator: random.Random) -> Iterator[ModeledVolume]:
    """It may be a clone, and may have been reverted or resized since its standby was made."""
    run_client = testbed.cluster.run_client
    with contextlib.ExitStack() as stack:
        volume = stack.enter_context(
            create_modeled_volume(testbed, generator, 8 * MIB, has_segments=False))
        steps = generator.sample(("clone", "revert", "resize", "snapshot"), generator.randrange(4))
        log_event(f"steps before the loss: {steps}")
        for step in steps:
            wait_for_standby(volume)
            if step == "resize":
                volume.set_content(volume.values, len(volume.values) + generator.randint(1, 400))
                run_client("volume", "resize", volume.id, "--size",
                           str(len(volume.values) * BLOCK_SIZE))
                continue
            name, values = f"{volume.id}@{step}", list(volume.values)
            run_client("snapshot", "create", name)
            volume.update_blocks(generator, 10)
            if step == "snapshot":
                continue
            if step == "revert":
                volume.detach_volume()
                revert_volume(testbed, name)
            else:
                clone_name = f"clone-{generator.getrandbits(32)}"
                volume = ModeledVolume(testbed, repeat_command(
                    testbed, ("degraded",), "volume", "create", clone_name,
                    "--zone", ZONE, "--from-snapshot", name)["id"], [])
                stack.callback(volume.delete_volume)
            volume.values = values
            volume.attach_volume()
        yield volume


def disturb_stream(testbed: Testbed, volume: ModeledVolume, generator: random.Random) -> None:
    configuration = volume.get_configuration()
    names = [wait_for_standby(volume), configuration["primary"], configuration["mirror"]]
    run_concurrently([partial(flap_process, testbed, name)
                      for name in generator.sample(names, generator.randrange(3))], generator)
    volume.wait_until_healthy()


def check_standby_export(volume: ModeledVolume, copy: Any, updates: list[Update]) -> list[int]:
    """Returns the content of the standby."""
    testbed = volume.testbed
    with interrupt_process(testbed, copy["server"], "kill"):
        values = decode_image(
            testbed.export_replica(volume.id, get_data_directory(testbed, copy["server"]),
                                   has_segments=False))
    current_at = datetime.fromisoformat(copy["current_at"]).timestamp()
    required_count = sum(update.acknowledged_at < current_at for update in updates)
    prefix_length = find_longest_prefix(volume.values, updates, values)
    log_event(f"{copy} has {prefix_length} of {len(updates)} updates, and needs {required_count}")
    testbed.expect_outcome(
        f"the standby {copy} has a prefix ({prefix_length}) of at least {required_count} updates",
        prefix_length is not None and prefix_length >= required_count, True)
    return values


def promote_standby(volume: ModeledVolume, server_name: str) -> None:
    volume.testbed.record.fault_names.append("promote_standby")
    repeat_command(volume.testbed, ("usable", "no kept copy"), "volume", "promote", volume.id,
                   "--from", server_name, "--accept-data-loss")


def run_standby_promotion_episode(testbed: Testbed, generator: random.Random) -> None:
    """The standby may crash with the members. They return after the promotion."""
    if len(get_names(testbed, "server")) < 4:
        return  # The promoted copy would have no target.
    with create_volume_with_history(testbed, generator) as volume:
        updates: list[Update] = []
        is_aborted = threading.Event()
        with contextlib.ExitStack() as member_outage, ThreadPoolExecutor(1) as executor:
            writer = executor.submit(write_until_aborted, volume, updates, is_aborted,
                                     random.Random(generator.random()))
            try:
                disturb_stream(testbed, volume, generator)
                standby = wait_for_standby(volume)
                time.sleep(generator.uniform(0, 1))
                configuration = volume.get_configuration()
                members = [configuration[role] for role in ("primary", "mirror")]
                with contextlib.ExitStack() as standby_outage:
                    if standby not in members and generator.random() < 0.5:
                        standby_outage.enter_context(interrupt_process(testbed, standby, "kill"))
                    member_outage.enter_context(interrupt_together(testbed, members, "kill"))
            finally:
                is_aborted.set()
            writer.result()
            if not (copy := find_listed_standby(volume)):
                testbed.record.fault_names.append("standby_not_listed")
                log_event(f"no standby is listed: {explain_volume(volume)}")
                return
            volume.values = check_standby_export(volume, copy, updates)
            promote_standby(volume, copy["server"])
            volume.attach_volume()
            volume.compare_reads()
            volume.update_blocks(generator, 8)
        for role in ("primary", "primary", "mirror"):  # The former members become targets.
            with interrupt_process(testbed, volume.get_configuration()[role], "kill"):
                volume.update_blocks(generator, 4)
                volume.compare_reads()


def run_tree_standby_promotion_episode(testbed: Testbed, generator: random.Random) -> None:
    """The promoted standby has missed snapshots, reverts, resizes and backups of its volume."""
    if len(get_names(testbed, "server")) < 4:
        return  # The promoted copy would have no target.
    if testbed.has_segments:
        return  # A segment's standby cannot be promoted.
    with create_tree(testbed, generator) as tree:
        root = tree.volumes[0]
        tree.wait_until_healthy()
        standby, standby_values = wait_for_standby(root), list(root.values)
        time.sleep(STREAM_LAG_SECONDS)
        with contextlib.ExitStack() as member_outage:
            with interrupt_process(testbed, standby, "kill"):
                tree.run_steps(generator, 6)
                tree.wait_until_healthy()
                members = [root.get_configuration()[role] for role in ("primary", "mirror")]
                member_outage.enter_context(interrupt_together(testbed, members, "kill"))
            promote_standby(root, standby)
            root.set_content(standby_values, len(root.values))
            root.attach_volume()
            compare_content(testbed, root.id, read_export(root.uri), root.values)
            root.update_blocks(generator, 8)
        tree.wait_until_healthy()  # The members fetch the snapshots from the former members.
        tree.run_steps(generator)


STANDBY_EPISODES: dict[str, tuple[Episode, int]] = {
    "standby_promotion": (run_standby_promotion_episode, 1),
    "tree_standby_promotion": (run_tree_standby_promotion_episode, 1),
}

"""Episodes that check group snapshots, and their clones and reverts, through faults."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import AGENTS, wait_until
from independent.faults import (
    Episode, accept_rebuild, back_up_etcd_at_random, choose_flaps, choose_roles, erase_data,
    flap_process, lose_etcd, prepare_etcd_loss, repeat_command, run_concurrently, run_with_flaps)
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE
from independent.modeled_volume import WRITE_IDS, compare_content, decode_image, read_detached
from independent.record import ZERO_VALUE, Kind
from independent.tenant import Tenant
from independent.testbed import MIB, NBD, SEGMENT_SIZE, VHOST_USER_BLK, ZONE, Testbed, log_event
from independent.write_log import Update, is_consistent_cut

# The volumes share one log of updates, in which each has this many blocks.
BLOCKS_PER_VOLUME = 4 * MIB // BLOCK_SIZE
# Size, protocol and options of the create.
MEMBER_SHAPES = ((MIB, NBD, ()), (2 * MIB, NBD, ("--segment-size", str(SEGMENT_SIZE))),
                 (MIB, VHOST_USER_BLK, ()))
WRITE_INTERVAL_SECONDS = 0.003
HOT_SHARE = 0.97
HOT_BLOCK_STRIDE = 128
TRANSIENT_ERRORS = ("degraded", "repeat the revert", "space", "room")


class VolumeGroup:
    """Volumes with one sequential writer, like a database with a separate log volume."""

    def __init__(self, testbed: Testbed, generator: random.Random) -> None:
        self.testbed = testbed
        self.cluster = testbed.cluster
        self.generator = generator
        self.label = f"group={generator.getrandbits(32)}"
        self.is_aborted = threading.Event()
        self.writer_lock = threading.Lock()
        self.write_interval_seconds = WRITE_INTERVAL_SECONDS
        self.updates: list[Update] = []
        self.snapshots: dict[str, list[bytes]] = {}  # The image of each volume, by name.
        self.volumes = [self.create_member(*shape) for shape in MEMBER_SHAPES]

    def make_name(self, prefix: str) -> str:
        return f"{prefix}-{self.generator.getrandbits(32)}"

    def run_command(self, *arguments: str) -> Any:
        log_event(" ".join(arguments))
        return repeat_command(self.testbed, TRANSIENT_ERRORS, *arguments)

    def create_member(self, size_bytes: int, protocol: str, options: tuple[str, ...]) -> Tenant:
        volume_id = self.run_command(
            "volume", "create", self.make_name("member"), "--zone", ZONE, "--size", str(size_bytes),
            "--label", self.label, *options, *self.testbed.choose_encryption_options())["id"]
        volume = Tenant(self.testbed, volume_id, [ZERO_VALUE] * (size_bytes // BLOCK_SIZE),
                        protocol=protocol, is_aborted=self.is_aborted)
        volume.attach_volume()
        return volume

    def write_until_aborted(self, generator: random.Random) -> None:
        with contextlib.suppress(InterruptedError):
            while not self.is_aborted.wait(self.write_interval_seconds):
                with self.writer_lock:
                    self.update_blocks(generator)

    def update_blocks(self, generator: random.Random) -> None:
        index, volume = generator.choice(list(enumerate(self.volumes)))
        kind = generator.choice((*[Kind.WRITE] * 10, Kind.TRIM, Kind.ZERO))
        # Most blocks are rarely rewritten, which would hide one that a copy has missed.
        block = generator.randrange(len(volume.values))
        if generator.random() < HOT_SHARE:
            block -= block % HOT_BLOCK_STRIDE
        count = min(generator.choice((1, 1, 1, 3, 20)), len(volume.values) - block)
        values = [next(WRITE_IDS) if kind == Kind.WRITE else ZERO_VALUE] * count
        update = Update(index * BLOCKS_PER_VOLUME + block, values, submitted_at=time.time())
        self.updates.append(update)
        assert volume.device
        volume.device.run_request(kind, block * BLOCK_SIZE,
                                  bytearray(BLOCK_LAYOUT.encode_cells(block, values)))
        update.acknowledged_at = time.time()
        volume.values[block:block + count] = values

    def expect_cut(self, description: str, images: dict[int, bytes], start: float,
                   end: float) -> None:
        """`images` are by volume index. Their cut must lie between the two Unix times."""
        values = [value for index in range(len(self.volumes)) for value in decode_image(
            images.get(index, b"").ljust(BLOCKS_PER_VOLUME * BLOCK_SIZE, b"\0"))]
        updates = [update for update in list(self.updates)
                   if update.first_block // BLOCKS_PER_VOLUME in images]
        self.testbed.expect_outcome(
            f"{description} is a consistent cut between {start:.4f} and {end:.4f}",
            is_consistent_cut(updates, values, start, end), True)

    def read_snapshots(self, name: str) -> list[bytes]:
        return [read_detached(self.testbed, f"{volume.id}@{name}") for volume in self.volumes]

    def request_snapshot(self) -> tuple[str, float, float]:
        """Returns its name, and the start and the end of the call. It does not call the agent."""
        name, start = self.make_name("group"), time.time()
        self.write_interval_seconds = 0  # Cuts that were made in turn would be close together.
        self.run_command("snapshot", "create-group", name, *(volume.id for volume in self.volumes))
        self.write_interval_seconds = WRITE_INTERVAL_SECONDS
        return name, start, time.time()

    def check_snapshot(self, name: str, start: float, end: float) -> None:
        self.snapshots[name] = self.read_snapshots(name)
        self.expect_cut(f"group snapshot {name}", dict(enumerate(self.snapshots[name])), start, end)

    def create_snapshot(self) -> None:
        self.check_snapshot(*self.request_snapshot())

    def choose_snapshot(self) -> str:
        if not self.snapshots:
            self.create_snapshot()
        return self.generator.choice(list(self.snapshots))

    def delete_snapshot(self) -> None:
        name = self.choose_snapshot()
        self.run_command("snapshot", "delete-group", f"{self.volumes[0].id}@{name}")
        del self.snapshots[name]

    def revert_volumes(self) -> None:
        name = self.choose_snapshot()
        with self.writer_lock:
            for volume in self.volumes:
                volume.compare_head()
                volume.detach_volume()
            start = time.time()
            self.run_command("snapshot", "revert-group", f"{self.volumes[0].id}@{name}")
            end = time.time()
            for index, (volume, image) in enumerate(zip(self.volumes, self.snapshots[name])):
                volume.set_content(decode_image(image), len(volume.values))
                self.updates.append(Update(index * BLOCKS_PER_VOLUME, list(volume.values),
                                           acknowledged_at=end, submitted_at=start))
                volume.attach_volume()
                volume.compare_head()

    def clone_volumes(self) -> None:
        name, suffix = self.choose_snapshot(), self.make_name("")
        for volume in self.volumes:  # After a refusal, the clones so far would have to be deleted.
            volume.wait_until_healthy()
        clones = self.cluster.run_client("snapshot", "clone-group", f"{self.volumes[0].id}@{name}",
                                         f"--suffix={suffix}")["volumes"]
        for image, expected in zip(self.take_copies(clones, suffix), self.snapshots[name]):
            compare_content(self.testbed, f"a clone of {name}", image, decode_image(expected))

    def take_copies(self, copies: list[Any], suffix: str) -> list[bytes]:
        """Purges the clones or restored volumes, and returns their images in the group's order."""
        copy_ids = {copy["name"]: copy["id"] for copy in copies}
        images = []
        for volume in self.volumes:
            copy_id = copy_ids[volume.get_configuration()["name"] + suffix]
            images.append(read_detached(self.testbed, copy_id))
            self.cluster.run_client("volume", "delete", copy_id, "--purge")
        return images

    def grow_volume(self) -> None:
        volume = self.generator.choice(self.volumes)
        block_count = min(len(volume.values) + self.generator.randint(1, 200), BLOCKS_PER_VOLUME)
        with self.writer_lock:
            volume.detach_volume()
            self.run_command("volume", "resize", volume.id, "--size", str(block_count * BLOCK_SIZE))
            volume.set_content(volume.values, block_count)
            volume.attach_volume()

    def erase_member(self) -> None:
        """Its replacement has to fetch the snapshots."""
        self.testbed.wait_for_recovery()
        for volume in self.volumes:
            volume.wait_until_healthy()
        configuration = self.generator.choice(self.volumes).get_configuration()
        erase_data(self.testbed, configuration[self.generator.choice(("primary", "mirror"))],
                   self.generator)

    def run_steps(self, generator: random.Random) -> None:
        steps = [self.create_snapshot, self.create_snapshot, self.revert_volumes, self.grow_volume,
                 self.delete_snapshot]
        for step in generator.sample(steps, len(steps)):
            self.testbed.record.fault_names.append(f"group_{step.__name__}")
            step()

    def compare_reads(self) -> None:
        with self.writer_lock:
            for volume in self.volumes:
                volume.compare_head()
        for name, images in self.snapshots.items():
            for image, expected in zip(self.read_snapshots(name), images):
                compare_content(self.testbed, f"a part of {name}", image, decode_image(expected))


@contextlib.contextmanager
def create_group(testbed: Testbed, generator: random.Random) -> Iterator[VolumeGroup]:
    """The writer runs until the exit, at which all content is compared."""
    group = VolumeGroup(testbed, random.Random(generator.random()))
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(group.write_until_aborted, random.Random(generator.random()))
        try:
            yield group
            update_count = len(group.updates)
            wait_until(lambda: writer.done() or len(group.updates) > update_count + 10,
                       RECOVERY_TIMEOUT_SECONDS, "further writes to the group")
            group.clone_volumes()
            group.compare_reads()
        finally:
            group.is_aborted.set()
    writer.result()
    for volume in group.volumes:
        volume.delete_volume()


def run_group_episode(testbed: Testbed, generator: random.Random) -> None:
    """The agent, which makes the cut, fails during the first creates."""
    with create_group(testbed, generator) as group:
        calls: list[tuple[str, float, float]] = []

        def request_snapshots(generator: random.Random) -> None:
            for _ in range(4):
                calls.append(group.request_snapshot())
                time.sleep(generator.uniform(0, 0.5))

        run_concurrently([request_snapshots, partial(flap_process, testbed, AGENTS[0]),
                          *choose_flaps(testbed, generator, choose_roles(generator))], generator)
        for call in calls:
            group.check_snapshot(*call)
        group.erase_member()
        run_with_flaps(testbed, group.run_steps, generator)


def run_loaded_group_episode(testbed: Testbed, generator: random.Random) -> None:
    """Takes the recorded volumes of one agent, which may be older than an upgrade."""
    testbed.record.fault_names.append("loaded_group")
    volumes = max(([volume for volume in testbed.volumes if volume.agent == agent]
                   for agent in AGENTS), key=len)

    def read_new_group(generator: random.Random) -> None:
        name, start = f"group-{generator.getrandbits(32)}", time.monotonic()
        group = testbed.cluster.run_client(
            "snapshot", "create-group", name, *(volume.id for volume in volumes))
        end = time.monotonic()
        for volume in volumes:
            testbed.record_image(volume, read_detached(testbed, f"{volume.id}@{name}"), start, end,
                                 is_snapshot=True)
        testbed.cluster.run_client("snapshot", "delete-group", group["id"])

    run_with_flaps(testbed, read_new_group, generator)


def run_group_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """Groups from before and after etcd's backup, if there is one, serve reverts afterwards."""
    prepare_etcd_loss(testbed)
    with create_group(testbed, generator) as group:
        group.create_snapshot()
        backup_path = back_up_etcd_at_random(testbed, generator)
        group.run_steps(generator)
        lose_etcd(testbed, backup_path, generator)
        accept_rebuild(testbed, [volume.id for volume in group.volumes])
        group.revert_volumes()
        run_with_flaps(testbed, group.run_steps, generator)


GROUP_EPISODES: dict[str, tuple[Episode, int]] = {
    "group": (run_group_episode, 2),
    "loaded_group": (run_loaded_group_episode, 1),
    "group_etcd_loss": (run_group_etcd_loss_episode, 1),
}

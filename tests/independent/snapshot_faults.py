"""Episodes that check the content of snapshots, clones, reverts and backups through faults."""

import contextlib
import random
import shutil
from collections.abc import Iterator

from independent.faults import (
    METHODS, Episode, accept_rebuild, back_up_etcd_at_random, erase_directory, interrupt_process,
    lose_etcd, prepare_etcd_loss, repeat_command, revert_volume, run_with_flaps)
from independent.layout import BLOCK_SIZE
from independent.modeled_volume import (
    ModeledVolume, compare_content, create_modeled_volume, read_detached)
from independent.testbed import MIB, ZONE, Testbed, log_event


class VolumeTree:
    """A volume, its clones and theirs. Each step is applied to the product and to the model."""

    def __init__(self, root: ModeledVolume, generator: random.Random) -> None:
        self.testbed = root.testbed
        self.cluster = root.testbed.cluster
        self.generator = generator
        self.volumes = [root]
        self.store_directory = self.cluster.directory / "backups"
        self.backups: dict[str, list[int]] = {}

    def make_name(self, prefix: str) -> str:
        return f"{prefix}-{self.generator.getrandbits(32)}"

    def choose_snapshot(self, volume: ModeledVolume) -> str:
        if not volume.snapshots:
            self.create_snapshot(volume)
        return self.generator.choice(list(volume.snapshots))

    def create_snapshot(self, volume: ModeledVolume) -> None:
        name = self.make_name(f"{volume.id}@snapshot")
        self.cluster.run_client("snapshot", "create", name)
        volume.snapshots[name] = list(volume.values)

    def delete_snapshot(self, volume: ModeledVolume) -> None:
        name = self.choose_snapshot(volume)
        self.cluster.run_client("snapshot", "delete", name)
        del volume.snapshots[name]

    def revert_to_snapshot(self, volume: ModeledVolume) -> None:
        name = self.choose_snapshot(volume)
        volume.detach_volume()
        revert_volume(self.testbed, name)
        volume.set_content(volume.snapshots[name], len(volume.values))
        volume.attach_volume()

    def grow_volume(self, volume: ModeledVolume) -> None:
        volume.set_content(volume.values, len(volume.values) + self.generator.randint(1, 400))
        self.cluster.run_client("volume", "resize", volume.id, "--size",
                                str(len(volume.values) * BLOCK_SIZE))

    def create_clone(self, volume: ModeledVolume) -> None:
        name = self.choose_snapshot(volume)
        block_count = len(volume.snapshots[name]) + self.generator.choice((0, 0, 300))
        clone = ModeledVolume(self.testbed, repeat_command(
            self.testbed, ("degraded",), "volume", "create", self.make_name("clone"), "--zone",
            ZONE, "--from-snapshot", name, "--size", str(block_count * BLOCK_SIZE))["id"], [])
        log_event(f"cloned {name} as {clone.id}")
        clone.set_content(volume.snapshots[name], block_count)
        clone.attach_volume()
        self.volumes.append(clone)

    def create_backup(self, volume: ModeledVolume) -> None:
        name = self.choose_snapshot(volume)
        backup = self.cluster.run_client(
            "backup", "create", name, "--to", self.store_directory.as_uri())
        self.backups[backup["id"]] = volume.snapshots[name]

    def run_steps(self, generator: random.Random, step_count: int = 10) -> None:
        steps = [self.grow_volume, *[self.create_snapshot] * 3, *[
            self.delete_snapshot, self.revert_to_snapshot, self.create_clone,
            self.create_backup] * 2]
        for step in generator.choices(steps, k=step_count):
            volume = generator.choice((self.volumes[0], self.volumes[-1]))
            self.testbed.record.fault_names.append(step.__name__)
            log_event(f"{step.__name__} {volume.id}")
            step(volume)
            volume.update_blocks(generator, 6)

    def restore_backups(self, generator: random.Random) -> None:
        """Deletes each afterwards, in a random order, so that some outlive their base."""
        self.testbed.expect_no_plaintext(self.store_directory)
        store = ("--from", self.store_directory.as_uri())
        for backup_id in generator.sample(list(self.backups), len(self.backups)):
            volume_id = self.cluster.run_client("backup", "restore", backup_id, *store, "--name",
                                                self.make_name("restored"), "--zone", ZONE)["id"]
            compare_content(self.testbed, backup_id, read_detached(self.testbed, volume_id),
                            self.backups.pop(backup_id))
            self.cluster.run_client("volume", "delete", volume_id, "--purge")
            self.cluster.run_client("backup", "delete", backup_id, *store)
        shutil.rmtree(self.store_directory, ignore_errors=True)

    def wait_until_healthy(self) -> None:
        for volume in self.volumes:
            volume.wait_until_healthy()

    def update_volumes(self) -> None:
        for volume in self.volumes:
            volume.update_blocks(self.generator, 2)

    def replace_disk(self, name: str) -> None:
        """Erases the disk once all are reported healthy, and writes while its server is down."""
        self.testbed.wait_for_recovery()
        self.wait_until_healthy()
        with interrupt_process(self.testbed, name, "kill"):
            erase_directory(self.testbed, name)
            self.update_volumes()


@contextlib.contextmanager
def create_tree(testbed: Testbed, generator: random.Random) -> Iterator[VolumeTree]:
    """Compares all content at the exit; that of clones and backups after the root's deletion."""
    with create_modeled_volume(testbed, generator, 6 * MIB, testbed.has_segments) as root:
        tree = VolumeTree(root, random.Random(generator.random()))
        run_with_flaps(testbed, tree.run_steps, generator)
        yield tree
        root.compare_reads()
    run_with_flaps(testbed, tree.restore_backups, generator)
    for clone in tree.volumes[1:]:
        clone.compare_reads()
        clone.delete_volume()


def run_tree_disk_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """Erases both disks of the root in turn, so that all that is read has been fetched."""
    with create_tree(testbed, generator) as tree:
        configuration = tree.volumes[0].get_configuration()
        for role in generator.sample(("primary", "mirror"), 2):
            tree.replace_disk(configuration[role])
            tree.run_steps(generator, 3)


def run_tree_former_member_episode(testbed: Testbed, generator: random.Random) -> None:
    """Members miss snapshots, deletions and reverts, and then become the targets of copies."""
    with create_tree(testbed, generator) as tree:
        for _ in range(4):
            tree.wait_until_healthy()
            name = tree.volumes[0].get_configuration()[generator.choice(("primary", "mirror"))]
            with interrupt_process(testbed, name, generator.choice(METHODS)):
                tree.update_volumes()
                tree.run_steps(generator, 3)
        generator.choice(tree.volumes).compare_replicas()


def run_tree_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """The tree changes after etcd's backup, if there is one, and again after the rebuild."""
    prepare_etcd_loss(testbed)
    with create_tree(testbed, generator) as tree:
        backup_path = back_up_etcd_at_random(testbed, generator)
        tree.run_steps(generator)
        lose_etcd(testbed, backup_path, generator)
        accept_rebuild(testbed, [volume.id for volume in tree.volumes])
        tree.run_steps(generator)


SNAPSHOT_EPISODES: dict[str, tuple[Episode, int]] = {
    "tree_disk_loss": (run_tree_disk_loss_episode, 2),
    "tree_former_member": (run_tree_former_member_episode, 2),
    "tree_etcd_loss": (run_tree_etcd_loss_episode, 1),
}

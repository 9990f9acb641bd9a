"""Episodes in which a schedule takes, backs up and deletes snapshots through faults."""

import contextlib
import itertools
import random
import shutil
import time
from collections.abc import Iterator
from datetime import datetime
from operator import itemgetter
from typing import Any

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import BACKUP_STORE, wait_until
from independent.faults import (
    Episode, accept_rebuild, back_up_etcd_at_random, lose_etcd, prepare_etcd_loss, run_with_flaps)
from independent.group_faults import VolumeGroup, create_group
from independent.modeled_volume import read_detached
from independent.testbed import ZONE, Testbed

KEEP_COUNT = 3
STORE_URL = f"store://{BACKUP_STORE}"


def list_early_deletions(listings: list[list[str]], keep_count: int) -> list[str]:
    """Returns the names that vanish without `keep_count` newer ones. Names sort by their time."""
    return [name for before, after in itertools.pairwise(listings) for name in before
            if name not in after and sum(other > name for other in after) < keep_count]


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Schedule:
    """It selects the volumes of `group`, whose own snapshots it must leave alone."""

    def __init__(self, group: VolumeGroup, is_group: bool) -> None:
        self.group = group
        self.testbed = group.testbed
        self.run_client = group.cluster.run_client
        self.is_group = is_group
        self.name = group.make_name("schedule")
        self.listings: dict[str, list[list[str]]] = {volume.id: [] for volume in group.volumes}
        # Those that the schedule no longer owns, by volume id.
        self.released_names: dict[str, set[str]] = {volume.id: set() for volume in group.volumes}
        self.owned_since = 0.0

    def run_command(self, command: str, *options: str) -> Any:
        self.testbed.record.fault_names.append(f"schedule_{command}")
        return self.run_client("schedule", command, self.name, "--zone", ZONE, *options)

    def create_schedule(self) -> None:
        self.run_command("create", "--label", self.group.label, "--every", "1s", "--keep",
                         str(KEEP_COUNT), "--backup-to", STORE_URL, *["--group"] * self.is_group)

    def list_snapshots(self, volume_id: str) -> dict[str, Any]:
        """Records the listing, for the check of the retention."""
        snapshots = {entry["name"]: entry for entry
                     in self.run_client("snapshot", "list", volume_id)["snapshots"]
                     if entry["name"].startswith(self.name) and entry["health"] != "pending"}
        self.listings[volume_id].append(list(snapshots))
        return snapshots

    def list_backups(self, volume_id: str) -> list[Any]:
        return list(self.run_client(
            "backup", "list", "--from", STORE_URL, "--volume-id", volume_id)["backups"])

    def wait_for_runs(self) -> None:
        """Waits for KEEP_COUNT new snapshots and backups of each volume, and for the retention."""
        start = time.time()

        def has_runs(volume_id: str) -> bool:
            snapshot_times = [parse_time(entry["created_at"])
                              for entry in self.list_snapshots(volume_id).values()]
            backup_times = [parse_time(backup["snapshot_created_at"])
                            for backup in self.list_backups(volume_id)]
            # A running backup pins two snapshots, and adds its result before it deletes one.
            return all(sum(created_at > start for created_at in times) >= KEEP_COUNT
                       and sum(created_at > self.owned_since for created_at in times) <= limit
                       for times, limit in ((snapshot_times, KEEP_COUNT + 2),
                                            (backup_times, KEEP_COUNT + 1)))

        for volume_id in self.listings:
            wait_until(lambda: has_runs(volume_id), RECOVERY_TIMEOUT_SECONDS,
                       f"{KEEP_COUNT} runs of {self.name} on {volume_id}")

    def delete_schedule(self, generator: random.Random) -> None:
        """Leaves the runs of the next seconds for check_runs."""
        deadline = time.monotonic() + generator.uniform(1, 4)
        while time.monotonic() < deadline:
            self.list_snapshots(generator.choice(list(self.listings)))
            time.sleep(0.1)
        self.run_command("delete")

    def wait_until_idle(self) -> None:
        for volume in self.group.volumes:
            volume.wait_until_healthy()
        wait_until(lambda: not self.run_client("backup", "status")["jobs"],
                   RECOVERY_TIMEOUT_SECONDS, f"the end of the last job of {self.name}")

    def release_runs(self) -> None:
        """No schedule may delete the present snapshots."""
        self.wait_until_idle()
        for volume_id, names in self.released_names.items():
            names.update(self.list_snapshots(volume_id))
        self.owned_since = time.time()

    def check_runs(self) -> None:
        """Each cut lies between the time in its name and its confirmation, `created_at`."""
        self.wait_until_idle()
        group = self.group
        cuts: dict[tuple[str, str, str], dict[int, bytes]] = {}
        for index, volume in enumerate(group.volumes):
            owner = "the group" if self.is_group else volume.id
            for name, entry in self.list_snapshots(volume.id).items():
                cuts.setdefault((owner, name, entry["created_at"]), {})[index] = (
                    read_detached(self.testbed, f"{volume.id}@{name}"))
            # The oldest has outlived its base, and the newest has the longest chain.
            backups = sorted(self.list_backups(volume.id), key=itemgetter("snapshot"))
            self.testbed.expect_outcome(f"{volume.id} has {KEEP_COUNT} or more of {backups}",
                                        len(backups) >= KEEP_COUNT, True)
            for backup in (backups[0], backups[-1]):
                key = (f"the backup of {owner}", backup["snapshot"], backup["snapshot_created_at"])
                cuts.setdefault(key, {})[index] = self.restore_backup(backup["id"])
        for (owner, name, created_at), images in cuts.items():
            group.expect_cut(f"{owner} at {name}", images, parse_time(name.rpartition("-")[2]),
                             parse_time(created_at) + 1)  # It is rounded down to a second.
        for volume_id, listings in self.listings.items():
            self.testbed.expect_outcome(f"the snapshots of {volume_id} that were deleted early",
                                        list_early_deletions(listings, KEEP_COUNT), [])
            self.testbed.expect_outcome(
                f"the deleted snapshots of {volume_id} from before the loss of etcd",
                self.released_names[volume_id] - set(listings[-1]), set())
        self.testbed.expect_outcome(
            "the scheduled snapshots of a volume without the label",
            [entry["name"] for entry in self.run_client(
                "snapshot", "list", self.testbed.volumes[0].id)["snapshots"]], [])

    def restore_backup(self, backup_id: str) -> bytes:
        volume_id = self.run_client("backup", "restore", backup_id, "--from", STORE_URL, "--name",
                                    self.group.make_name("restored"), "--zone", ZONE)["id"]
        image = read_detached(self.testbed, volume_id)
        self.run_client("volume", "delete", volume_id, "--purge")
        return image

    def delete_backups(self) -> None:
        self.testbed.expect_no_plaintext(self.group.cluster.store_directory)
        shutil.rmtree(self.group.cluster.store_directory / "tenant-operator")


@contextlib.contextmanager
def create_schedule(group: VolumeGroup, generator: random.Random) -> Iterator[Schedule]:
    """The caller deletes it before the exit, at which its runs are checked."""
    group.create_snapshot()
    schedule = Schedule(group, is_group=generator.random() < 0.7)
    schedule.create_schedule()
    schedule.wait_for_runs()
    yield schedule
    schedule.check_runs()
    schedule.delete_backups()


def run_schedule_episode(testbed: Testbed, generator: random.Random) -> None:
    """The runs continue after one set of faults, and end in the middle of another."""
    with create_group(testbed, generator) as group, create_schedule(group, generator) as schedule:
        run_with_flaps(testbed, lambda _: group.grow_volume(), generator)
        schedule.wait_for_runs()
        group.erase_member()
        run_with_flaps(testbed, schedule.delete_schedule, generator)


def run_schedule_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """A backup of etcd brings the deleted schedule back, and otherwise it is created again."""
    prepare_etcd_loss(testbed)
    with create_group(testbed, generator) as group, create_schedule(group, generator) as schedule:
        backup_path = back_up_etcd_at_random(testbed, generator)
        schedule.delete_schedule(generator)
        schedule.release_runs()
        lose_etcd(testbed, backup_path, generator)
        accept_rebuild(testbed, [volume.id for volume in group.volumes])
        if not backup_path:
            schedule.create_schedule()
        schedule.wait_for_runs()
        run_with_flaps(testbed, schedule.delete_schedule, generator)


SCHEDULE_EPISODES: dict[str, tuple[Episode, int]] = {
    "schedule": (run_schedule_episode, 2),
    "schedule_etcd_loss": (run_schedule_etcd_loss_episode, 1),
}

"""Runs episodes of faults against a new cluster, and returns the record."""

import itertools
import math
import random
import signal
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from independent.api_faults import API_EPISODES
from independent.availability_faults import AVAILABILITY_EPISODES
from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import Cluster, halt_process, wait_until
from independent.combined_faults import COMBINED_EPISODES
from independent.commit_observer import CommitObserver
from independent.csi_faults import CSI_EPISODES
from independent.disk_faults import DISK_EPISODES
from independent.domain_faults import DOMAIN_EPISODES
from independent.faults import GRANT_SECONDS, PROCESS_EPISODES, Episode
from independent.former_member_faults import FORMER_MEMBER_EPISODES
from independent.front_end_faults import FRONT_END_EPISODES
from independent.group_faults import GROUP_EPISODES
from independent.migration_faults import MIGRATION_EPISODES
from independent.network_faults import NETWORK_EPISODES
from independent.record import Interval, Record
from independent.schedule_faults import SCHEDULE_EPISODES
from independent.segment_faults import SEGMENT_EPISODES
from independent.snapshot_faults import SNAPSHOT_EPISODES
from independent.standby_faults import STANDBY_EPISODES
from independent.testbed import Testbed, log_event
from independent.thin_faults import THIN_EPISODES
from independent.upgrade import MIXED_EPISODES, list_upgrade_episodes
from independent.writer_faults import WRITER_EPISODES

ROOTLESS_EPISODES = (
    PROCESS_EPISODES | AVAILABILITY_EPISODES | API_EPISODES | WRITER_EPISODES
    | FORMER_MEMBER_EPISODES | MIGRATION_EPISODES | SEGMENT_EPISODES | SNAPSHOT_EPISODES
    | FRONT_END_EPISODES | STANDBY_EPISODES | GROUP_EPISODES | SCHEDULE_EPISODES)
SMALL_DISK_EPISODES = DOMAIN_EPISODES | THIN_EPISODES | COMBINED_EPISODES
PLUGIN_EPISODES = CSI_EPISODES | COMBINED_EPISODES
EPISODES = (ROOTLESS_EPISODES | NETWORK_EPISODES | DISK_EPISODES | SMALL_DISK_EPISODES
            | CSI_EPISODES)


@dataclass
class RunOptions:
    program: Path
    directory: Path
    seed: int
    zone_count: int = 2
    server_count: int = 4
    shard_count: int = 1
    requests_per_second: float = 300
    has_namespaces: bool = False
    # If set, the cluster starts with this program, and is upgraded before the episodes.
    previous_program: Path | None = None
    is_upgrade_shuffled: bool = False
    has_segments: bool = False
    mixed_episode_names: Sequence[str] = ()  # Between the upgrade's steps. Empty for the default.
    has_domains: bool = False
    encrypts_all_volumes: bool = False


def draw_episodes(seed: int, names: list[str], duration_seconds: float) -> Iterator[str]:
    generator = random.Random(seed)
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        yield generator.choices(names, [EPISODES[name][1] for name in names])[0]


def read_both_replicas(testbed: Testbed) -> None:
    """Kills the servers, and reads each volume from each of its members' disks alone."""
    cluster = testbed.cluster
    testbed.set_budget("0")  # Volumes may still be moving.
    time.sleep(GRANT_SECONDS)
    processes = cluster.get_processes()
    for process in processes.values():
        if process["role"] == "server":
            halt_process(process["pid"], signal.SIGKILL)
    for volume in testbed.volumes:
        configuration = cluster.run_client("volume", "show", volume.id)
        for role in ("primary", "mirror"):
            start = time.monotonic()
            image = b"".join(
                testbed.export_replica(volume.id, Path(processes[pair[role]]["data_directory"]),
                                       index)
                for index, pair in enumerate(testbed.list_pairs(configuration)))
            testbed.record_image(volume, image, start, time.monotonic())


def run_observer(record: Record, observe: Callable[[], None]) -> None:
    try:
        observe()
    except Exception:  # Without its samples, a check would pass.
        record.abort_reason = traceback.format_exc(limit=-6)


def run_episodes(options: RunOptions, episode_names: Iterable[str]) -> Record:
    cluster = Cluster(options.previous_program or options.program, options.directory)
    cluster.needs_domain_labels = options.has_domains and options.previous_program is not None
    testbed = Testbed(cluster, options.seed, options.requests_per_second, options.has_segments)
    targets = [testbed.observe_memberships, CommitObserver(testbed).observe_commits]
    if options.zone_count > 1:
        targets.append(testbed.probe_healthy_zone)
    observers = [threading.Thread(target=run_observer, args=(testbed.record, target), daemon=True)
                 for target in targets]
    try:
        cluster.create(options.zone_count, options.server_count, options.shard_count,
                       options.has_namespaces, options.has_domains)
        testbed.record.racks = {name: process["rack"] for name, process
                                in cluster.get_processes().items() if process["role"] == "server"}
        if options.encrypts_all_volumes:
            testbed.enable_default_encryption()
        for volume in testbed.volumes:
            testbed.create_volume(volume)
        testbed.prioritize_healthy_zone()
        for observer in observers:
            observer.start()
        wait_until(lambda: all(history.commits for history in testbed.record.volumes.values()),
                   RECOVERY_TIMEOUT_SECONDS, "a sample of each volume's record in etcd")
        testbed.wait_for_recovery()
        episodes: Iterator[tuple[str, Episode]] = (
            (name, EPISODES[name][0]) for name in episode_names)
        if options.previous_program:
            mixed_episodes = [(name, EPISODES[name][0]) for name in options.mixed_episode_names]
            episodes = itertools.chain(list_upgrade_episodes(
                testbed, options.program, options.is_upgrade_shuffled,
                mixed_episodes or MIXED_EPISODES), episodes)
        for index, (name, run_episode) in enumerate(episodes):
            log_event(f"episode {index}: {name}")
            testbed.begin_episode()
            run_episode(testbed, random.Random(f"{options.seed}/{index}"))
            testbed.wait_for_recovery()
            testbed.discard_kept_copies()
            for volume in testbed.volumes:
                if volume.client:
                    volume.client.request_scan()
        testbed.measure_leaked_space()
        for volume in testbed.volumes:
            testbed.stop_client(volume)
        testbed.is_finished.set()
        for observer in observers:
            observer.join()
        read_both_replicas(testbed)
        testbed.expect_no_plaintext(cluster.directory / "data")
    except Exception:  # What was recorded until then is still checked.
        testbed.record.abort_reason = traceback.format_exc(limit=-6)
    finally:
        testbed.is_finished.set()
        testbed.record.disruptions += [
            Interval(name, time.monotonic(), math.inf) for name in ("api", "agent")]
        cluster.run_dev("down")
    for volume in testbed.volumes:
        testbed.stop_client(volume)
    return testbed.record

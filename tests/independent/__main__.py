"""Injects random faults into a local cluster under load, and checks what its clients saw."""

import argparse
import json
import logging
import pickle
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from independent.checks import (
    API_LATENCY_LIMIT_SECONDS, check_record, get_p99_seconds, get_sick_period_calls,
    get_undisrupted_calls)
from independent.csi_faults import CSI_EPISODES
from independent.disk_faults import DISK_EPISODES
from independent.network_faults import NETWORK_EPISODES
from independent.record import Record
from independent.runner import (
    EPISODES, PLUGIN_EPISODES, ROOTLESS_EPISODES, SMALL_DISK_EPISODES, RunOptions, draw_episodes,
    run_episodes)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m independent", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--bulkhead", type=Path, default=Path("build/bin/bulkhead"))
    parser.add_argument("--parent-directory", type=Path,
                        help="where the cluster is created")
    parser.add_argument("--keep", action="store_true",
                        help="keeps the cluster's files even without a violation")
    parser.add_argument("--zones", type=int, choices=(1, 2), default=2,
                        help="1 omits the healthy zone and its latency check")
    parser.add_argument("--servers", type=int, choices=range(3, 17), metavar="3..16",
                        help="the default is 4, or 6 with --domains")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--rate", type=float, default=300, help="requests per second and volume")
    parser.add_argument("--api-limit-seconds", type=float, default=API_LATENCY_LIMIT_SECONDS)
    parser.add_argument("--netns", action="store_true",
                        help="adds the network episodes; needs root")
    parser.add_argument("--disk-faults", action="store_true",
                        help="adds power loss and hung and failing disks; needs root and nbdkit")
    parser.add_argument("--domains", action="store_true",
                        help="uses three failure domains and small disks, and runs their episodes")
    parser.add_argument("--csi", action="store_true",
                        help="adds the episodes with the CSI driver; needs root and nbdfuse")
    parser.add_argument("--standby", action="store_true",
                        help="adds the standby episode, which stores up to 5 GiB")
    parser.add_argument("--upgrade-from", type=Path, metavar="PROGRAM",
                        help="starts with this release, and upgrades one process at a time under "
                             "faults; --seconds counts from the end of the upgrade")
    parser.add_argument("--shuffle-upgrade", action="store_true",
                        help="upgrades in a random order instead of the documented one")
    parser.add_argument("--mixed-episodes", nargs="+", choices=ROOTLESS_EPISODES, default=[],
                        metavar="EPISODE", help="replaces the episodes between the upgrade's steps")
    parser.add_argument("--segments", action="store_true",
                        help="divides the volumes into segments of 1 MiB")
    parser.add_argument("--encrypt-all", action="store_true",
                        help="encrypts every volume, and searches disks and backups for plaintext")
    parser.add_argument("--episodes", nargs="+", choices=EPISODES)
    parser.add_argument("--in-order", action="store_true",
                        help="runs each of the episodes once, regardless of --seconds")
    arguments = parser.parse_args()
    arguments.servers = arguments.servers or (6 if arguments.domains else 4)
    if arguments.domains and (arguments.servers % 3 or arguments.servers < 6):
        parser.error(f"--domains needs 6, 9, 12 or 15 servers, not {arguments.servers}")
    if arguments.encrypt_all and arguments.upgrade_from:
        parser.error("--encrypt-all excludes --upgrade-from, whose release cannot encrypt")
    if arguments.domains and not arguments.episodes:
        arguments.episodes = [name for name in SMALL_DISK_EPISODES
                              if arguments.csi or name not in PLUGIN_EPISODES]
    if not arguments.episodes:
        arguments.episodes = [
            *(name for name in ROOTLESS_EPISODES if name != "standby" or arguments.standby),
            *(NETWORK_EPISODES if arguments.netns else ()),
            *(CSI_EPISODES if arguments.csi else ()),
            *(DISK_EPISODES if arguments.disk_faults else ())]
    if not arguments.netns and NETWORK_EPISODES.keys() & arguments.episodes:
        parser.error(f"the episodes {', '.join(NETWORK_EPISODES)} need --netns")
    if not arguments.domains and SMALL_DISK_EPISODES.keys() & arguments.episodes:
        parser.error(f"the episodes {', '.join(SMALL_DISK_EPISODES)} need --domains")
    if not arguments.csi and PLUGIN_EPISODES.keys() & arguments.episodes:
        parser.error(f"the episodes {', '.join(PLUGIN_EPISODES)} need --csi")
    return arguments


def summarize_record(record: Record) -> dict[str, object]:
    return {
        "operation_counts": Counter(
            operation.error or operation.kind.value
            for history in record.volumes.values() for operation in history.operations),
        "fault_counts": Counter(record.fault_names),
        "longest_recovery_seconds": round(max(record.recovery_seconds, default=0), 2),
        "healthy_zone_call_count": len(get_undisrupted_calls(record)),
        "healthy_zone_p99_seconds": round(get_p99_seconds(get_undisrupted_calls(record)), 4),
        "sick_period_p99_seconds": round(get_p99_seconds(get_sick_period_calls(record)), 4),
        "rejection_count": len(record.rejections),
        "outcome_count": len(record.outcomes),
        "comparison_count": len(record.comparisons),
        "kept_copy_counts": Counter(copy.reason for copy in record.kept_copies),
    }


def main() -> int:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    directory = Path(
        tempfile.mkdtemp(prefix=f"check-{arguments.seed}-", dir=arguments.parent_directory))
    options = RunOptions(arguments.bulkhead.resolve(), directory, arguments.seed, arguments.zones,
                         arguments.servers, arguments.shards, arguments.rate, arguments.netns,
                         arguments.upgrade_from and arguments.upgrade_from.resolve(),
                         arguments.shuffle_upgrade, arguments.segments, arguments.mixed_episodes,
                         arguments.domains, arguments.encrypt_all)
    record = run_episodes(options, arguments.episodes if arguments.in_order else draw_episodes(
        arguments.seed, arguments.episodes, arguments.seconds))
    violations = check_record(record, arguments.api_limit_seconds)
    summary = {"seed": arguments.seed, **summarize_record(record), "violations": violations}
    print(json.dumps(summary))
    if not violations and not arguments.keep:
        shutil.rmtree(directory)
        return 0
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    print(f"The logs and record.pickle are in {directory}", file=sys.stderr)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())

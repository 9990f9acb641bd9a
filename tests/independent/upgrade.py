"""Upgrades the first zone, the API and the agents one process at a time, with faults in between."""

import random
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from independent.availability_faults import run_rejoin_episode
from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import wait_until
from independent.faults import (
    Episode, get_names, interrupt_process, move_attachment, recreate_volume, resize_volume,
    run_crash_episode, run_empty_disk_episode, run_move_episode)
from independent.record import Kind
from independent.testbed import ZONE, Testbed
from independent.writer_faults import run_pending_fence_episode

# The order of docs/operating/upgrading.md.
ROLES = ("controller", "placement", "server", "api", "agent")
FEATURE_LEVEL = 5


def upgrade_process(name: str, program: Path, testbed: Testbed, generator: random.Random) -> None:
    with interrupt_process(testbed, name, generator.choice(("stop", "stop", "kill"))):
        testbed.cluster.upgraded_programs[name] = program
        process = testbed.cluster.get_processes()[name]
        if testbed.cluster.needs_domain_labels and process["role"] == "server":
            path = Path(process["config_path"])
            path.write_text(f'domain = "{process["domain"]}"\n{path.read_text()}')


def replace_primary(testbed: Testbed, generator: random.Random) -> None:
    """Keeps a primary away until its volume has failed over and been re-mirrored."""
    volume = generator.choice(testbed.volumes)
    name = testbed.cluster.run_client("volume", "show", volume.id)["primary"]
    with interrupt_process(testbed, name, generator.choice(("kill", "pause"))):
        testbed.expect_service(Kind.WRITE, "an outage of a primary during the upgrade")


def change_volumes(testbed: Testbed, generator: random.Random) -> None:
    moved, resized, recreated = generator.sample(testbed.volumes, 3)
    move_attachment(testbed, moved, generator)
    resize_volume(testbed, resized, generator)
    recreate_volume(testbed, recreated, generator)


def finish_upgrade(program: Path, testbed: Testbed, generator: random.Random) -> None:
    cluster = testbed.cluster
    cluster.program = program

    def has_raised_feature_level() -> bool:
        summary = cluster.run_client("server", "list", "--zone", ZONE)["summary"]
        return bool(summary["feature_level"] == FEATURE_LEVEL)

    wait_until(has_raised_feature_level, RECOVERY_TIMEOUT_SECONDS, f"feature level {FEATURE_LEVEL}")
    cluster.run_dev("up")  # Creates the wrapping key, like `region generate`.
    cluster.key_file = cluster.directory / "wrapping.key"


MIXED_EPISODES: list[tuple[str, Episode]] = [
    *[("change_volumes", change_volumes)] * 2, ("crash", run_crash_episode),
    ("empty_disk", run_empty_disk_episode), ("move", run_move_episode),
    ("rejoin", run_rejoin_episode)]


def list_upgrade_episodes(testbed: Testbed, program: Path, is_shuffled: bool,
                          mixed_episodes: list[tuple[str, Episode]]
                          ) -> Iterator[tuple[str, Episode]]:
    generator = random.Random(testbed.seed)
    names = [name for role in ROLES for name in get_names(testbed, role)]
    if is_shuffled:
        generator.shuffle(names)
    for name in names:
        yield f"upgrade {name}", partial(upgrade_process, name, program)
        yield "replace_primary", replace_primary
        yield generator.choice(mixed_episodes)
        if name.startswith(f"{ZONE}-server"):
            yield "pending_fence", run_pending_fence_episode
    yield "finish the upgrade", partial(finish_upgrade, program)

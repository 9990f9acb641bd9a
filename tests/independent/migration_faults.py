"""Live migrations, with recorded clients on both hosts."""

import random
import time
from dataclasses import replace
from functools import partial

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import wait_until
from independent.faults import (
    Episode, Fault, accept_rebuild, back_up_etcd_at_random, flap_process, get_other_agent,
    lose_etcd, prepare_etcd_loss, run_with_flaps)
from independent.record import Fence, Kind, Migration
from independent.testbed import NBD, Testbed, Volume, log_event


def wait_for_success(volume: Volume, kind: Kind) -> None:
    start = time.monotonic()
    wait_until(lambda: bool(volume.client and volume.client.has_succeeded_since(kind, start)),
               RECOVERY_TIMEOUT_SECONDS, f"a {kind.value} of {volume.id} on {volume.agent}")


def migrate_volume(testbed: Testbed, source: Volume, generator: random.Random,
                   fault: Fault | None = None) -> None:
    """Both hosts read throughout. The source may keep writing through the handover.

    `fault` runs either before or after the handover.
    """
    cluster = testbed.cluster
    history = testbed.record.volumes[source.id]
    ending = generator.choice(("detach", "hand_back", "hand_back", "fence_source"))
    testbed.record.fault_names.append(f"migrate_and_{ending}")
    # A client that repeats its writes must complete them before the handover, as QEMU does.
    migration = Migration(source.attachment, ending != "detach" and generator.random() < 0.6
                          and source.protocol == NBD)
    log_event(f"migrate {source.id} from {source.agent}, then {ending}: {migration}")
    history.migrations.append(migration)
    agent = get_other_agent(source)
    uri = testbed.request_export(source, agent, "--migrate")
    reader, writer = (replace(source, agent=agent, uri=uri, client=None, is_destination=True)
                      for _ in range(2))
    fault_phase = generator.randrange(2)

    def run_clients(phase: int) -> None:
        if fault and phase == fault_phase:
            fault(generator)
        if generator.random() < 0.3:
            flap_process(testbed, generator.choice((agent, source.agent)), generator)
        time.sleep(generator.uniform(0.2, 1.5))

    try:
        testbed.start_client(reader, is_read_only=True)
        wait_for_success(reader, Kind.READ)
        run_clients(0)
        wait_for_success(source, Kind.WRITE)
        if not migration.is_source_writing:
            testbed.stop_client(source)
            testbed.start_client(source, is_read_only=True)
        migration.handover_start = time.monotonic()
        log_event(f"hand {source.id} over")
        testbed.start_client(writer)
        wait_for_success(writer, Kind.WRITE)
        run_clients(1)
        log_event(f"end the migration of {source.id}")
        start = time.monotonic()
        if ending == "detach":
            testbed.stop_client(source)
            cluster.run_client("volume", "detach", source.id, agent=source.agent)
        elif ending == "hand_back":
            migration.hand_back_start = start
            cluster.run_client("volume", "hand-back", source.id, agent=source.agent)
        else:
            cluster.run_client("volume", "detach", source.id, "--force", "--host", source.agent,
                               agent=agent)
        migration.end = time.monotonic()
        history.fences.append(Fence(source.attachment, start, migration.end, ending == "hand_back"))
        if ending != "hand_back":
            wait_for_success(writer, Kind.WRITE)
        else:
            wait_for_success(source, Kind.WRITE if migration.is_source_writing else Kind.READ)
        time.sleep(0.5)
    finally:
        for volume in (reader, writer):
            testbed.stop_client(volume)
    testbed.stop_client(source)
    if ending != "hand_back":
        source.agent, source.uri = agent, uri
    source.attachment += 1
    testbed.start_client(source)


def run_migration_episode(testbed: Testbed, generator: random.Random) -> None:
    volume = generator.choice(testbed.volumes)
    run_with_flaps(testbed, partial(migrate_volume, testbed, volume), generator)


def run_migration_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    prepare_etcd_loss(testbed)
    backup_path = back_up_etcd_at_random(testbed, generator)

    def rebuild_etcd(generator: random.Random) -> None:
        lose_etcd(testbed, backup_path, generator)
        accept_rebuild(testbed)

    migrate_volume(testbed, generator.choice(testbed.volumes), generator, rebuild_etcd)


MIGRATION_EPISODES: dict[str, tuple[Episode, int]] = {
    "migration": (run_migration_episode, 4),
    "migration_etcd_loss": (run_migration_etcd_loss_episode, 1),
}

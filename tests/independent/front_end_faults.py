"""Episodes in which one volume is attached through vhost-user-blk."""

import contextlib
import random
import time
from collections.abc import Iterator
from functools import partial

from independent.cluster import AGENTS
from independent.faults import (
    Episode, choose_flaps, flap_process, interrupt_process, move_attachment, read_new_snapshot,
    run_concurrently, run_with_flaps)
from independent.layout import UNALIGNED_LAYOUT
from independent.migration_faults import migrate_volume
from independent.record import Kind
from independent.testbed import NBD, VHOST_USER_BLK, Testbed, Volume, log_event
from independent.writer_faults import reconnect_clients


def change_protocol(testbed: Testbed, volume: Volume, protocol: str) -> None:
    log_event(f"attach {volume.id} through {protocol}")
    testbed.stop_client(volume)
    testbed.cluster.run_client("volume", "detach", volume.id, agent=volume.agent)
    volume.protocol = protocol
    testbed.attach_volume(volume)
    testbed.start_client(volume)
    testbed.expect_volume_service([volume], Kind.WRITE, f"a change to {protocol}")


@contextlib.contextmanager
def use_vhost_user(testbed: Testbed, generator: random.Random) -> Iterator[Volume]:
    testbed.record.fault_names.append("vhost_user")
    volume = generator.choice(
        [volume for volume in testbed.volumes if volume.layout != UNALIGNED_LAYOUT])
    change_protocol(testbed, volume, VHOST_USER_BLK)
    yield volume
    testbed.wait_for_recovery()
    change_protocol(testbed, volume, NBD)


def upgrade_agents(testbed: Testbed) -> None:
    """It is not recorded as a disruption, because no connection may close."""
    testbed.record.fault_names.append("agent_upgrade")
    log_event("upgrade the agents")
    testbed.cluster.run_dev("restart", *AGENTS)


def run_vhost_user_episode(testbed: Testbed, generator: random.Random) -> None:
    """Its agent and its client come and go while servers fail. A forced detach ends it."""
    with use_vhost_user(testbed, generator) as volume:
        def disturb_attachment(generator: random.Random) -> None:
            for action in generator.sample(("kill", "upgrade", "exit", "flap") * 2, 8):
                if action == "kill":
                    with interrupt_process(testbed, volume.agent, "kill"):
                        pass
                elif action == "upgrade":
                    upgrade_agents(testbed)
                elif action == "exit":
                    reconnect_clients(testbed)
                else:
                    flap_process(testbed, volume.agent, generator)
                time.sleep(generator.uniform(0.1, 0.5))

        run_concurrently([disturb_attachment, *choose_flaps(testbed, generator, ["server"])],
                         generator)
        testbed.wait_for_recovery()
        read_new_snapshot(testbed, volume, generator)
        move_attachment(testbed, volume, generator)


def run_vhost_user_migration_episode(testbed: Testbed, generator: random.Random) -> None:
    with use_vhost_user(testbed, generator) as volume:
        run_with_flaps(testbed, partial(migrate_volume, testbed, volume), generator)


FRONT_END_EPISODES: dict[str, tuple[Episode, int]] = {
    "vhost_user": (run_vhost_user_episode, 2),
    "vhost_user_migration": (run_vhost_user_migration_episode, 1),
}

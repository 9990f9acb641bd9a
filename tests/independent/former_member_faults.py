"""Episodes in which a former member receives a delta copy, or is promoted."""

import contextlib
import random
import time

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import CommandError, wait_until
from independent.faults import (
    DEFAULT_BUDGET, GRANT_SECONDS, METHODS, Episode, get_names, interrupt_process, repeat_command)
from independent.modeled_volume import create_modeled_volume
from independent.testbed import MIB, ZONE, Testbed

REPLACEMENT_COUNT = 5


def run_delta_copy_episode(testbed: Testbed, generator: random.Random) -> None:
    """Replaces one member after another, so that former members become the targets."""
    testbed.record.fault_names.append("delta_copy")
    with create_modeled_volume(testbed, generator, 8 * MIB, testbed.has_segments) as volume:
        for _ in range(REPLACEMENT_COUNT):
            name = volume.get_configuration()[generator.choice(("primary", "primary", "mirror"))]
            with interrupt_process(testbed, name, generator.choice(METHODS)):
                volume.update_blocks(generator, 8)
            volume.update_blocks(generator, 4)
            testbed.wait_for_recovery()
            volume.compare_reads()
        volume.compare_replicas()


def try_promotion(testbed: Testbed, arguments: tuple[str, ...]) -> bool:
    """Returns False if the controller has seen neither member stop."""
    try:
        repeat_command(testbed, ("usable",), *arguments)
    except CommandError as error:
        if "may only be cut off" not in str(error):
            raise
        return False
    return True


def run_promotion_episode(testbed: Testbed, generator: random.Random) -> None:
    """The volume continues from a former member, also after both members have returned."""
    if len(get_names(testbed, "server")) < 4:
        return  # The promoted copy would have no target.
    testbed.record.fault_names.append("promote")
    cluster = testbed.cluster

    def get_kept_reasons() -> dict[str, str]:
        return {copy["server"]: copy["reason"]
                for copy in cluster.run_client("volume", "explain", volume.id)["kept_copies"]}

    with create_modeled_volume(testbed, generator, 4 * MIB, has_segments=False) as volume:
        former_member = volume.get_configuration()[generator.choice(("primary", "mirror"))]
        former_values = list(volume.values)
        with contextlib.ExitStack() as member_outage:
            with interrupt_process(testbed, former_member, "kill"):
                volume.update_blocks(generator, 8)
                testbed.set_budget("0")  # A copy between the two kills would leave a third member.
                time.sleep(GRANT_SECONDS)
                members = [volume.get_configuration()[role] for role in ("primary", "mirror")]
                methods = [generator.choice(("kill", "pause")) for _ in members]
                for name, method in zip(members, methods):
                    member_outage.enter_context(interrupt_process(testbed, name, method))
            wait_until(lambda: former_member in get_kept_reasons(), RECOVERY_TIMEOUT_SECONDS,
                       f"{former_member} to report its copy")
            promotion = ("volume", "promote", volume.id, "--from", former_member,
                         "--accept-data-loss")
            if not try_promotion(testbed, promotion):
                cluster.run_client("server", "remove", members[0], "--zone", ZONE, "--force")
                repeat_command(testbed, ("usable",), *promotion)
            elif "kill" not in methods:
                raise RuntimeError("a promotion succeeded although both members were only paused")
            testbed.set_budget(DEFAULT_BUDGET)
            volume.values = former_values
            volume.attach_volume()
            volume.compare_reads()
            volume.update_blocks(generator, 8)
        wait_until(lambda: get_kept_reasons() == dict.fromkeys(members, "other_history"),
                   RECOVERY_TIMEOUT_SECONDS, f"{members} to keep their later writes")
        volume.compare_reads()


FORMER_MEMBER_EPISODES: dict[str, tuple[Episode, int]] = {
    "delta_copy": (run_delta_copy_episode, 2),
    "promotion": (run_promotion_episode, 1),
}

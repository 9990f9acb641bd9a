"""An episode that uses all features at once. It needs `--domains` and `--csi`."""

import contextlib
import random
import time
from functools import partial

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.csi_faults import Orchestrator, start_orchestrator
from independent.domain_faults import (
    choose_domain, choose_method, crash_survivors, list_survivors, lose_domain)
from independent.faults import Episode, flap_process, run_concurrently
from independent.group_faults import create_group
from independent.schedule_faults import Schedule, create_schedule
from independent.testbed import Testbed
from independent.thin_faults import exhaust_zone

# It leaves room for snapshots while a domain is away.
INITIAL_WRITTEN_SHARE = 0.05


def interrupt_domain(testbed: Testbed, generator: random.Random) -> None:
    """The survivors flap, and their servers then crash together."""
    names = choose_domain(testbed, generator)
    with lose_domain(testbed, names, choose_method(testbed, generator)):
        survivors = list_survivors(testbed, names, "server", "controller", "placement", "api")
        run_concurrently([partial(flap_process, testbed, name)
                          for name in generator.sample(survivors, 2)], generator)
        crash_survivors(testbed, names, "server")
        time.sleep(generator.uniform(1, 3))


def run_all_features_episode(testbed: Testbed, generator: random.Random) -> None:
    """An overcommitted zone loses a domain while it has room, and another once it is full."""
    with contextlib.ExitStack() as stack:
        schedule: Schedule | None = None
        orchestrator: Orchestrator | None = None

        def run_steps() -> None:
            nonlocal schedule, orchestrator
            group = stack.enter_context(create_group(testbed, generator))
            schedule = stack.enter_context(create_schedule(group, generator))
            orchestrator = stack.enter_context(start_orchestrator(testbed, generator))
            run_concurrently([group.run_steps, orchestrator.run_steps_with_crashes,
                              partial(interrupt_domain, testbed)], generator)

        with exhaust_zone(testbed, generator, INITIAL_WRITTEN_SHARE, run_steps) as (zone, ballast):
            assert schedule and orchestrator
            zone.wait_for_exhaustion()
            writes = [zone.executor.submit(orchestrator.update_data, claim)
                      for claim in orchestrator.claims]
            interrupt_domain(testbed, generator)
            schedule.delete_schedule(generator)
            ballast.purge_volumes(len(ballast.fills))
            for write in writes:
                write.result(RECOVERY_TIMEOUT_SECONDS)


COMBINED_EPISODES: dict[str, tuple[Episode, int]] = {"all_features": (run_all_features_episode, 4)}

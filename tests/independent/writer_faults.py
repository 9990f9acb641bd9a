"""Episodes in which a volume's writer leaves, is fenced, or gets a competitor."""

import contextlib
import math
import random
import re
import time
from pathlib import Path

from independent.api_faults import call_until_final
from independent.cluster import ApiConnection
from independent.faults import (
    DEFAULT_BUDGET, GRANT_SECONDS, Episode, choose_flaps, choose_roles, get_other_agent,
    interrupt_process, interrupt_roles, run_concurrently)
from independent.record import Fence, Kind
from independent.testbed import ZONE, Testbed, log_event

# A restarted server of feature level 2 or lower rejoins without a controller after 5 s.
UNWITNESSED_REJOIN_SECONDS = 7


def reconnect_clients(testbed: Testbed) -> None:
    testbed.record.fault_names.append("client_exit")
    log_event("reconnect the clients")
    for volume in testbed.volumes:
        assert volume.client
        volume.client.request_reconnection()


def run_client_exit_episode(testbed: Testbed, generator: random.Random) -> None:
    def reconnect_repeatedly(generator: random.Random) -> None:
        for _ in range(20):
            reconnect_clients(testbed)
            time.sleep(generator.uniform(0.05, 0.4))

    run_concurrently([reconnect_repeatedly,
                      *choose_flaps(testbed, generator, choose_roles(generator))], generator)


def needs_witness(testbed: Testbed, volume_id: str, read_indexes: set[int], name: str,
                  restarted_name: str) -> bool:
    """Whether the volume asks for the removal of `name`, and has a pair on the two servers that is
    not among `read_indexes`, the segments that its writer has read from `restarted_name`."""
    configuration = testbed.cluster.run_client("volume", "show", volume_id)
    return (f"server remove {name} --force" in (configuration["health_reason"] or "")
            and any({pair["primary"], pair["mirror"]} == {name, restarted_name}
                    for index, pair in enumerate(testbed.list_pairs(configuration))
                    if index not in read_indexes))


def remove_if_awaited(testbed: Testbed, name: str, restarted_name: str,
                      read_indexes_by_volume: dict[str, set[int]]) -> None:
    """Follows the runbook if one of the volumes needs the server `name` as its witness."""
    if any(needs_witness(testbed, volume_id, read_indexes, name, restarted_name)
           for volume_id, read_indexes in read_indexes_by_volume.items()):
        log_event(f"force the removal of {name}")
        testbed.cluster.run_client("server", "remove", name, "--zone", ZONE, "--force")


def run_departed_writer_episode(testbed: Testbed, generator: random.Random) -> None:
    """The writer leaves while only the absent primary has its last writes."""
    volume = testbed.volumes[0]
    assert volume.client
    testbed.set_budget("0")
    time.sleep(GRANT_SECONDS)
    configuration = testbed.cluster.run_client("volume", "show", volume.id)
    mirror_return_time = math.inf
    read_indexes_by_volume: dict[str, set[int]] = {}  # Of the volumes whose agent has left.

    def remove_writer() -> None:
        if generator.random() < 0.4:
            reconnect_clients(testbed)
        else:
            for candidate in testbed.volumes:
                if candidate.agent == volume.agent:
                    read_indexes_by_volume[candidate.id] = (
                        candidate.client.list_segments_read_since(mirror_return_time)
                        if candidate.client else set())
            with interrupt_process(testbed, volume.agent, generator.choice(("kill", "stop"))):
                pass

    # Only a pair whose agent leaves before it has verified the mirror may need an operator.
    leaves_early = generator.random() < 0.5
    with contextlib.ExitStack() as primary_outage:
        with interrupt_process(testbed, configuration["mirror"], "pause_and_kill"):
            time.sleep(0.2)
            primary_outage.enter_context(
                interrupt_process(testbed, configuration["primary"], "kill"))
            if leaves_early:
                remove_writer()
        mirror_return_time = time.monotonic()
        if not leaves_early:
            time.sleep(generator.choice((0, 2)))
            remove_writer()
        time.sleep(3)
        if generator.random() < 0.5:
            testbed.set_budget(DEFAULT_BUDGET)
            remove_if_awaited(testbed, configuration["primary"], configuration["mirror"],
                              read_indexes_by_volume)
            testbed.expect_service(Kind.WRITE, "an outage of a primary, after its writer has left")
    testbed.set_budget(DEFAULT_BUDGET)


def run_pending_fence_episode(testbed: Testbed, generator: random.Random) -> None:
    """Forces a detach while members are down. They then return while no controller runs."""
    cluster = testbed.cluster
    testbed.record.fault_names.append("force_detach")
    volume = generator.choice(testbed.volumes)
    former_client = volume.client
    assert former_client
    history = testbed.record.volumes[volume.id]
    configuration = cluster.run_client("volume", "show", volume.id)
    request = ("POST", f"/v1/volumes/{volume.id}/detach", {"force": True},
               f"fence {volume.attachment}")
    with contextlib.ExitStack() as controller_outage:
        with contextlib.ExitStack() as member_outage:
            for role in generator.sample(("primary", "mirror"), generator.choice((1, 2, 2))):
                member_outage.enter_context(interrupt_process(testbed, configuration[role], "kill"))
            start = time.monotonic()
            status = ApiConnection(cluster).send_request(*request).status
            end = time.monotonic()
            log_event(f"the forced detach of {volume.id} returned {status}")
            controller_outage.enter_context(interrupt_roles(testbed, ["controller"], "kill"))
        time.sleep(UNWITNESSED_REJOIN_SECONDS)
    if status != 200:
        testbed.expect_outcome("a repeated forced detach",
                               call_until_final(cluster, None, *request).status, 200)
        end = time.monotonic()
    history.fences.append(Fence(volume.attachment, start, end))
    testbed.attach_volume(volume)
    testbed.start_client(volume)
    time.sleep(1)
    history.operations.extend(former_client.stop())


def run_second_agent_episode(testbed: Testbed, generator: random.Random) -> None:
    """The other agent takes the name of the volume's, and tries to attach and detach it."""
    testbed.record.fault_names.append("second_agent")
    volume = generator.choice(testbed.volumes)
    agent = get_other_agent(volume)
    path = Path(testbed.cluster.get_processes()[agent]["config_path"])
    config = path.read_text()
    with interrupt_process(testbed, agent, "stop"):
        path.write_text(re.sub("^name.*", f'name = "{volume.agent}"', config, flags=re.MULTILINE))
    for command in ("attach", "detach"):
        testbed.expect_refusal(f"the {command} of a namesake", "volume", command, volume.id,
                               agent=agent)
    with interrupt_process(testbed, agent, "stop"):
        path.write_text(config)


WRITER_EPISODES: dict[str, tuple[Episode, int]] = {
    "client_exit": (run_client_exit_episode, 3),
    "departed_writer": (run_departed_writer_episode, 3),
    "pending_fence": (run_pending_fence_episode, 2),
    "second_agent": (run_second_agent_episode, 1),
}

"""Episodes that hold a fault until the service that is promised during it has been seen."""

import os
import random
import time
from typing import Any

from independent.client import connect_to_export
from independent.cluster import wait_until
from independent.faults import (
    DEFAULT_BUDGET, GRANT_SECONDS, METHODS, Episode, choose_flaps, choose_member, grow_export,
    interrupt_process, interrupt_roles, recreate_volume, run_concurrently)
from independent.record import Kind
from independent.testbed import MIB, ZONE, Testbed, log_event

LEASE_SECONDS = 1.0
# The least that a volume must store to get a standby, and a margin.
STANDBY_BYTES = 1040 * MIB
STANDBY_TIMEOUT_SECONDS = 170


def expect_degraded_reads(testbed: Testbed, fault: str) -> None:
    """In the smaller volumes, waiting writes soon overlap every read."""
    testbed.expect_service(Kind.READ, fault, volume_count=1)


def run_control_plane_outage_episode(testbed: Testbed, generator: random.Random) -> None:
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))
    # A move that was about to finish would leave its volume sealed.
    testbed.set_budget("0")
    time.sleep(GRANT_SECONDS)
    testbed.wait_for_recovery()
    unaffected_volumes = [
        volume for volume in testbed.volumes
        if all(name not in (pair["primary"], pair["mirror"]) for pair in
               testbed.list_pairs(testbed.cluster.run_client("volume", "show", volume.id)))]
    with interrupt_roles(testbed, ["api", "placement", "controller", "etcd"],
                         generator.choice(("kill", "pause"))):
        time.sleep(2 * LEASE_SECONDS)
        for kind in (Kind.READ, Kind.WRITE):
            testbed.expect_service(kind, "a control-plane outage")
        with interrupt_process(testbed, name, "pause"):
            time.sleep(2 * LEASE_SECONDS)
        for kind in (Kind.WRITE, Kind.READ):
            testbed.expect_service(kind, "a control-plane outage, after a server's return")
        # A server that restarts rejoins only once a controller has answered it.
        method = generator.choice(METHODS)
        with interrupt_process(testbed, name, method):
            time.sleep(generator.uniform(0, 2))
        volumes = testbed.volumes if method == "pause" else unaffected_volumes
        for kind in (Kind.WRITE, Kind.READ):
            testbed.expect_volume_service(
                volumes, kind, f"a control-plane outage, on {len(volumes)} volumes with no restart")
    for kind in (Kind.WRITE, Kind.READ):
        testbed.expect_service(kind, "the return of the control plane after a server's")
    testbed.set_budget(DEFAULT_BUDGET)


def run_placement_outage_episode(testbed: Testbed, generator: random.Random) -> None:
    cluster = testbed.cluster
    spare_id = cluster.run_client("volume", "create", "spare", "--zone", ZONE, "--size", "1M")["id"]
    with interrupt_roles(testbed, ["placement"], generator.choice(METHODS)):
        primary = cluster.run_client("volume", "show", testbed.volumes[0].id)["primary"]
        with interrupt_process(testbed, primary, generator.choice(METHODS)):
            expect_degraded_reads(testbed, "an outage of placement and the primary")
        testbed.expect_service(Kind.WRITE, "a placement outage, after a server's return")
        for command in (["attach"], ["detach"], ["delete", "--purge"]):
            cluster.run_client("volume", *command, spare_id)


def run_controller_grants_episode(testbed: Testbed, generator: random.Random) -> None:
    """A lost member is replaced without placement, also through a change of the controller."""
    testbed.record.fault_names.append("controller_grants")
    with interrupt_roles(testbed, ["placement"], generator.choice(METHODS)):
        for _ in range(2):
            name = choose_member(testbed, generator, testbed.volumes[0])
            with interrupt_process(testbed, name, generator.choice(METHODS)):
                roles = generator.sample(("controller", "etcd"), generator.choice((0, 1)))
                run_concurrently(choose_flaps(testbed, generator, roles), generator)
                testbed.expect_service(Kind.WRITE, "an outage of placement and a member")


def run_rejoin_episode(testbed: Testbed, generator: random.Random) -> None:
    """While recovery is paused, a returning member restores its pairs and none is replaced."""
    def get_members() -> list[set[str]]:
        replies = [testbed.cluster.run_client("volume", "show", volume.id)
                   for volume in testbed.volumes]
        return [{reply["primary"], reply["mirror"]} for reply in replies]

    testbed.cluster.run_client("recovery", "pause", "--zone", ZONE)
    time.sleep(GRANT_SECONDS + 0.5)
    members = get_members()
    name = choose_member(testbed, generator, testbed.volumes[0])
    with interrupt_process(testbed, name, generator.choice(METHODS)):
        expect_degraded_reads(testbed, "an outage of a member")
        time.sleep(generator.uniform(0, 3))
    testbed.expect_service(Kind.WRITE, "a pause of recovery, after a server's return")
    testbed.expect_outcome("the members after a pause of recovery", get_members(), members)
    testbed.cluster.run_client("recovery", "resume", "--zone", ZONE)


def run_server_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    name = choose_member(testbed, generator, testbed.volumes[0])
    with interrupt_process(testbed, name, generator.choice(METHODS)):
        testbed.expect_service(Kind.WRITE, "an outage of a member")


def run_standby_episode(testbed: Testbed, generator: random.Random) -> None:
    """Adds unchecked data to a volume so that a full copy shows, and loses its members."""
    volume = testbed.volumes[0]
    testbed.record.fault_names.append("standby")
    size_bytes = volume.size_bytes + STANDBY_BYTES
    grow_export(testbed, volume, size_bytes)
    connection = connect_to_export(volume.uri)
    data = os.urandom(4 * MIB)
    for offset in range(volume.size_bytes, size_bytes, len(data)):
        connection.pwrite(data, offset)
    connection.shutdown()

    def get_status() -> Any:
        return testbed.cluster.run_client("recovery", "status", "--zone", ZONE)

    def has_current_standby() -> bool:
        standby = testbed.cluster.run_client("volume", "show", volume.id)["standby_status"]
        return standby is not None and standby["state"] == "current"

    for _ in range(2):
        wait_until(has_current_standby, STANDBY_TIMEOUT_SECONDS, "a current standby")
        log_event(f"{volume.id} has a standby")
        time.sleep(generator.uniform(0, 3))
        copied_bytes = get_status()["copied_bytes_total"]
        run_server_loss_episode(testbed, generator)
        testbed.expect_outcome(
            "a standby saves most of the copy",
            get_status()["copied_bytes_total"] - copied_bytes < STANDBY_BYTES / 2, True)
        testbed.wait_for_recovery()
        assert volume.client
        volume.client.request_scan()
        time.sleep(2)
    recreate_volume(testbed, volume, generator)


AVAILABILITY_EPISODES: dict[str, tuple[Episode, int]] = {
    "control_plane_outage": (run_control_plane_outage_episode, 2),
    "placement_outage": (run_placement_outage_episode, 2),
    "controller_grants": (run_controller_grants_episode, 2),
    "rejoin": (run_rejoin_episode, 2),
    "server_loss": (run_server_loss_episode, 2),
    "standby": (run_standby_episode, 2),
}

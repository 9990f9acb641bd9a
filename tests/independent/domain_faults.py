"""Episodes that lose a failure domain of a nearly full zone. They need `--domains`."""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import AGENTS, API, ApiConnection, wait_until
from independent.faults import (
    DEFAULT_BUDGET, GRANT_SECONDS, HOLD_SECONDS, Episode, accept_rebuild, back_up_etcd_at_random,
    erase_directory, flap_process, get_names, interrupt_process, interrupt_roles, lose_etcd,
    prepare_etcd_loss, run_concurrently)
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE
from independent.modeled_volume import compare_content, read_detached
from independent.network_faults import cut_links, get_other_names
from independent.record import ZERO_VALUE, Interval, Kind
from independent.tenant import Tenant
from independent.testbed import MIB, NBD, VHOST_USER_BLK, ZONE, Testbed, Volume, log_event

PROVISIONED_SHARE = 0.85
# Two domains have room for this much of each volume, but not for the volumes' sizes.
INITIAL_WRITTEN_SHARE = 0.35
TENANT_SIZES = (8 * MIB, 12 * MIB, 12 * MIB + 5 * BLOCK_SIZE)
TENANT_SEGMENT_SIZE = 4 * MIB
SPARSE_VOLUME_SIZE = 8 * MIB
EXPLANATION_INTERVAL_SECONDS = 10


class FullZone:
    """Partly written tenants that take most of the zone's capacity."""

    def __init__(self, testbed: Testbed, generator: random.Random) -> None:
        self.testbed = testbed
        self.cluster = testbed.cluster
        self.api = ApiConnection(testbed.cluster)
        self.generator = generator
        self.tenants: list[Tenant] = []
        self.is_aborted = threading.Event()
        self.executor = ThreadPoolExecutor(max_workers=256)
        self.writers: dict[str, Future[None]] = {}
        # Their recorded clients start with the fill, so overlapping requests wait for credit.
        self.sparse_volumes = [
            Volume(f"sparse-{generator.getrandbits(32)}", BLOCK_LAYOUT, SPARSE_VOLUME_SIZE, 6,
                   AGENTS[1], protocol=protocol) for protocol in (NBD, VHOST_USER_BLK)]

    def add_tenant(self, size_bytes: int, *options: str) -> Tenant:
        if "--from-snapshot" not in options:  # A clone is encrypted if its source is.
            options += tuple(self.testbed.choose_encryption_options())
        volume_id = self.cluster.run_client(
            "volume", "create", f"tenant-{self.generator.getrandbits(32)}", "--zone", ZONE,
            "--size", str(size_bytes), *options)["id"]
        tenant = Tenant(self.testbed, volume_id, [ZERO_VALUE] * (size_bytes // BLOCK_SIZE),
                        protocol=(NBD, VHOST_USER_BLK)[len(self.tenants) % 2],
                        is_aborted=self.is_aborted)
        log_event(f"created the tenant {volume_id} with {size_bytes} bytes {' '.join(options)}")
        tenant.attach_volume()
        self.tenants.append(tenant)
        return tenant

    def add_clone(self) -> None:
        """Its source keeps the snapshot, and then grows."""
        source = self.add_tenant(TENANT_SIZES[0] // 2)
        source.fill_volume(self.generator, INITIAL_WRITTEN_SHARE)
        name = f"{source.id}@origin"
        self.cluster.run_client("snapshot", "create", name)
        source.snapshots[name] = list(source.values)
        clone = self.add_tenant(TENANT_SIZES[0], "--from-snapshot", name)
        clone.set_content(source.values, len(clone.values))
        clone.written_chunks = set(source.written_chunks)
        source.detach_volume()
        self.cluster.run_client("volume", "resize", source.id, "--size", str(TENANT_SIZES[0]))
        source.set_content(source.values, len(clone.values))
        source.attach_volume()

    def provision_zone(self, provisioned_share: float, written_share: float) -> None:
        for volume in self.sparse_volumes:
            self.testbed.create_idle_volume(volume)
            self.testbed.volumes.append(volume)
        self.add_clone()
        self.add_tenant(TENANT_SIZES[1], "--segment-size", str(TENANT_SEGMENT_SIZE))
        capacity_bytes = self.cluster.run_client(
            "recovery", "status", "--zone", ZONE)["capacity_bytes"]
        for size_bytes in itertools.cycle(TENANT_SIZES):
            total_bytes = (sum(volume.size_bytes for volume in self.testbed.volumes)
                           + sum(len(tenant.values) for tenant in self.tenants) * BLOCK_SIZE)
            if 2 * (total_bytes + size_bytes) > provisioned_share * capacity_bytes:
                break
            self.add_tenant(size_bytes)
        self.start_writers(partial(Tenant.fill_volume, written_share=written_share))
        self.wait_for_writers("the first writes")

    def start_writers(self, write: Callable[[Tenant, random.Random], None]) -> None:
        self.writers = {
            tenant.id: self.executor.submit(write, tenant, random.Random(self.generator.random()))
            for tenant in self.tenants}

    def start_fill(self) -> None:
        for volume in self.sparse_volumes:
            self.testbed.start_client(volume)
        self.start_writers(partial(Tenant.fill_volume, written_share=1.0))

    def list_waiting_ids(self) -> list[str]:
        """Raises the error of a writer that has failed."""
        for writer in self.writers.values():
            if writer.done():
                writer.result()
        return [volume_id for volume_id, writer in self.writers.items() if not writer.done()]

    def wait_for_writers(self, description: str) -> None:
        explanation_time = time.monotonic() + EXPLANATION_INTERVAL_SECONDS

        def are_writers_done() -> bool:
            nonlocal explanation_time
            waiting_ids = self.list_waiting_ids()
            if waiting_ids and time.monotonic() > explanation_time:
                explanation = self.cluster.run_client("volume", "explain", waiting_ids[0])
                log_event(f"waiting for {len(waiting_ids)} writers, such as {explanation}")
                explanation_time = time.monotonic() + EXPLANATION_INTERVAL_SECONDS
            return not waiting_ids

        wait_until(are_writers_done, RECOVERY_TIMEOUT_SECONDS, description)
        log_event(f"completed {description}")

    def list_volumes(self) -> dict[str, Any]:
        """By id. It is empty while the zone does not answer."""
        page = self.api.call("GET", f"/v1/volumes?zone={ZONE}") or {"volumes": []}
        return {volume["id"]: volume for volume in page["volumes"]}

    def wait_for_exhaustion(self) -> None:
        """Two domains cannot store all chunks, so some write has to wait, and to name the cause."""
        def is_wait_named() -> bool:
            if any(volume["is_waiting_for_disk_space"] for volume in self.list_volumes().values()):
                return True
            # Without a target for their re-mirrors, too few writers may be left to fill a disk.
            status = self.api.call("GET", f"/v1/zones/{ZONE}/recovery") or {"entries": []}
            return any(entry["reason"] == "no_space" and entry["has_waiting_writer"]
                       for entry in status["entries"])

        wait_until(is_wait_named, RECOVERY_TIMEOUT_SECONDS, "a write that waits for space")
        log_event(f"a disk is full, and {len(self.list_waiting_ids())} writers are not done")

    def has_copies_outside(self, names: list[str]) -> bool:
        """Different domains are only a preference, so a pair may be within the lost one."""
        volumes = self.list_volumes().values()
        return bool(volumes) and all({pair["primary"], pair["mirror"]} - set(names)
                                     for volume in volumes for pair in volume["segments"])

    def release_volumes(self) -> bool:
        """Returns whether none is unavailable. A release covers only the servers that are up."""
        self.cluster.run_client("recovery", "release-awaited", "--force", "--zone", ZONE)
        volumes = self.list_volumes().values()
        return bool(volumes) and all(volume["health"] != "unavailable" for volume in volumes)

    def compare_reads(self) -> None:
        self.start_writers(lambda tenant, _: tenant.compare_head())
        self.wait_for_writers("the last reads")
        for tenant in self.tenants:
            for name, values in tenant.snapshots.items():
                compare_content(self.testbed, name, read_detached(self.testbed, name), values)

    def compare_replicas(self) -> None:
        """Kills all servers, and exports each tenant from each member's disk."""
        testbed = self.testbed
        list(self.executor.map(Tenant.wait_until_healthy, self.tenants))
        testbed.set_budget("0")  # Volumes are still moving off the overcommitted disks.
        time.sleep(GRANT_SECONDS)
        processes = self.cluster.get_processes()
        with interrupt_roles(testbed, ["server"], "kill"):
            volumes = {volume["id"]: volume for volume
                       in self.cluster.run_client("volume", "list", "--zone", ZONE)["volumes"]}
            for tenant, role in itertools.product(self.tenants, ("primary", "mirror")):
                pairs = volumes[tenant.id]["segments"]
                compare_content(testbed, f"the {role} of {tenant.id}", b"".join(
                    testbed.export_replica(tenant.id, Path(processes[pair[role]]["data_directory"]),
                                           index, has_segments=len(pairs) > 1)
                    for index, pair in enumerate(pairs)), tenant.values)
        testbed.set_budget(DEFAULT_BUDGET)

    def delete_volumes(self) -> None:
        list(self.executor.map(Tenant.delete_volume, self.tenants))
        for volume in self.sparse_volumes:
            self.testbed.stop_client(volume)
            self.cluster.run_client("volume", "detach", volume.id, agent=volume.agent)
            start = time.monotonic()
            image = read_detached(self.testbed, volume.id)
            self.testbed.record_image(volume, image, start, time.monotonic())
            self.testbed.volumes = [other for other in self.testbed.volumes if other is not volume]
            self.cluster.run_client("volume", "delete", volume.id, "--purge")


def configure_recovery(testbed: Testbed, *options: str) -> None:
    testbed.cluster.run_client("recovery", "configure", "--zone", ZONE, *options)


@contextlib.contextmanager
def fill_zone(testbed: Testbed, generator: random.Random,
              provisioned_share: float = PROVISIONED_SHARE,
              written_share: float = INITIAL_WRITTEN_SHARE) -> Iterator[FullZone]:
    """At the exit, every tenant must finish its fill and have exactly its content."""
    testbed.measure_leaked_space()
    configure_recovery(testbed, "--standby-threshold", "1MiB")
    zone = FullZone(testbed, generator)
    try:
        zone.provision_zone(provisioned_share, written_share)
        yield zone
        zone.wait_for_writers("the fill after the domain's return")
        testbed.wait_for_recovery()
        zone.compare_reads()
        zone.compare_replicas()
        zone.delete_volumes()
    finally:
        zone.is_aborted.set()
        zone.executor.shutdown()
    configure_recovery(testbed, "--standby-threshold", "0")


def choose_domain(testbed: Testbed, generator: random.Random) -> list[str]:
    """Returns the names of its servers and control processes."""
    processes = testbed.cluster.get_processes()
    domain = processes[generator.choice(get_names(testbed, "server"))]["domain"]
    return [name for name, process in processes.items()
            if process["zone"] == ZONE and process["domain"] == domain]


def choose_expendable_domain(zone: FullZone, generator: random.Random) -> list[str]:
    """Like choose_domain, but every pair has a replica outside it."""
    names: list[str] = []

    def try_domain() -> bool:
        names[:] = choose_domain(zone.testbed, generator)
        return zone.has_copies_outside(names)

    wait_until(try_domain, RECOVERY_TIMEOUT_SECONDS, "a domain that holds no whole pair")
    return names


@contextlib.contextmanager
def lose_domain(testbed: Testbed, names: list[str], method: str) -> Iterator[None]:
    """`method` is that of interrupt_process, or "cut"."""
    testbed.record.fault_names.append("domain_loss")
    if method != "cut":
        with interrupt_together(testbed, names, method):
            yield
        return
    with cut_links(testbed, [*get_other_names(testbed, names), API], names, "drop", True):
        start = time.monotonic()
        yield
        testbed.record.downtimes += [Interval(name, start, time.monotonic()) for name in names]


@contextlib.contextmanager
def interrupt_together(testbed: Testbed, names: list[str], method: str) -> Iterator[None]:
    """Pauses all first, so that no copy goes to a server that is about to fail."""
    processes = testbed.cluster.get_processes()
    for name in names:
        os.kill(processes[name]["pid"], signal.SIGSTOP)
    start = time.monotonic()
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(interrupt_process(testbed, name, method))
        testbed.record.disruptions += [Interval(name, start, time.monotonic()) for name in names]
        yield


def list_survivors(testbed: Testbed, lost_names: list[str], *roles: str) -> list[str]:
    return [name for role in roles for name in get_names(testbed, role) if name not in lost_names]


def crash_survivors(testbed: Testbed, lost_names: list[str], *roles: str) -> None:
    with interrupt_together(testbed, list_survivors(testbed, lost_names, *roles), "kill"):
        pass


def choose_method(testbed: Testbed, generator: random.Random) -> str:
    return generator.choice(["kill", "pause"] + ["cut"] * bool(testbed.cluster.router_namespace))


def run_domain_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """The tenants fill the survivors, which then crash."""
    loaded_volumes = list(testbed.volumes)
    with fill_zone(testbed, generator) as zone, contextlib.ExitStack() as domain_loss:
        names = choose_expendable_domain(zone, generator)
        domain_loss.enter_context(lose_domain(testbed, names, choose_method(testbed, generator)))
        zone.start_fill()
        zone.wait_for_exhaustion()
        # These need no new chunks. The others may lack a target for their re-mirror.
        paired_volumes = [volume for volume in loaded_volumes if not any(
            {pair["primary"], pair["mirror"]} & set(names)
            for pair in testbed.cluster.run_client("volume", "show", volume.id)["segments"])]
        crash_survivors(testbed, names, "server", "agent")
        for kind in (Kind.READ, Kind.WRITE):
            testbed.expect_volume_service(paired_volumes, kind, "the restart of full disks")


def run_domain_promotion_episode(testbed: Testbed, generator: random.Random) -> None:
    """Every writer resumes without the domain, because the survivors can store all data."""
    loaded_volumes = list(testbed.volumes)
    with fill_zone(testbed, generator) as zone, contextlib.ExitStack() as domain_loss:
        names = choose_expendable_domain(zone, generator)
        domain_loss.enter_context(lose_domain(testbed, names, choose_method(testbed, generator)))
        zone.start_writers(Tenant.write_unshared_chunk)
        zone.wait_for_writers("a write of each tenant without the domain")
        testbed.expect_volume_service(loaded_volumes, Kind.WRITE, "the loss of a domain")
        zone.start_fill()


def run_domain_loss_during_fill_episode(testbed: Testbed, generator: random.Random) -> None:
    """Survivors flap meanwhile. The domain may return with empty disks, or the next may follow."""
    with fill_zone(testbed, generator) as zone:
        zone.start_fill()
        for index in range(generator.choice((1, 2, 3))):
            names = choose_domain(testbed, generator)
            method = choose_method(testbed, generator)
            time.sleep(generator.uniform(0, 1))
            with lose_domain(testbed, names, method):
                # After an earlier loss, the domain may hold the only complete copy of a snapshot.
                if index == 0 and method == "kill" and zone.has_copies_outside(names):
                    for name in sorted(set(names) & set(get_names(testbed, "server"))):
                        erase_directory(testbed, name)
                survivors = list_survivors(testbed, names, "server", "controller", "placement",
                                           "agent")
                run_concurrently([partial(flap_process, testbed, name)
                                  for name in generator.sample(survivors, 3)], generator)


def run_domain_power_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """All servers and agents crash, one domain stays dead, and the operator releases its peers."""
    loaded_volumes = list(testbed.volumes)
    with fill_zone(testbed, generator) as zone, contextlib.ExitStack() as domain_loss:
        names = choose_expendable_domain(zone, generator)
        with interrupt_together(testbed, list_survivors(testbed, names, "server", "agent"), "kill"):
            domain_loss.enter_context(lose_domain(testbed, names, "kill"))
        wait_until(zone.release_volumes, RECOVERY_TIMEOUT_SECONDS, "the release of all volumes")
        testbed.expect_volume_service(loaded_volumes, Kind.WRITE, "the loss of a domain's power")
        zone.start_fill()
        zone.wait_for_exhaustion()


def run_domain_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """etcd is lost while the survivors are full, and the domain's servers have outdated configs."""
    prepare_etcd_loss(testbed)
    names = sorted(set(choose_domain(testbed, generator)) & set(get_names(testbed, "server")))
    with fill_zone(testbed, generator) as zone:
        backup_path = back_up_etcd_at_random(testbed, generator)
        with lose_domain(testbed, names, choose_method(testbed, generator)):
            zone.start_fill()
            time.sleep(generator.uniform(1, 6))
            lose_etcd(testbed, backup_path, generator)
            if generator.random() < 0.5:
                crash_survivors(testbed, names, "server")
            time.sleep(generator.choice(HOLD_SECONDS))
        accept_rebuild(testbed, [tenant.id for tenant in zone.tenants])


DOMAIN_EPISODES: dict[str, tuple[Episode, int]] = {
    "domain_loss": (run_domain_loss_episode, 2),
    "domain_promotion": (run_domain_promotion_episode, 2),
    "domain_loss_during_fill": (run_domain_loss_during_fill_episode, 4),
    "domain_power_loss": (run_domain_power_loss_episode, 2),
    "domain_etcd_loss": (run_domain_etcd_loss_episode, 1),
}

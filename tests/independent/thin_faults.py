"""Episodes in which tenants exhaust a thinly provisioned zone. They need `--domains`."""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial

from independent.cluster import CommandError
from independent.domain_faults import (
    FullZone, choose_domain, choose_method, configure_recovery, crash_survivors, fill_zone,
    list_survivors, lose_domain)
from independent.faults import (
    Episode, accept_rebuild, back_up_etcd_at_random, erase_data, flap_process, get_names,
    lose_etcd, prepare_etcd_loss, repeat_command, run_concurrently)
from independent.layout import BLOCK_SIZE
from independent.record import Kind
from independent.tenant import BLOCKS_PER_CHUNK, REQUEST_BLOCK_COUNTS, Tenant
from independent.testbed import Testbed, log_event

OVERCOMMIT_RATIO = 2
PROVISIONED_SHARE = 1.3
INITIAL_WRITTEN_SHARE = 0.3
CHECKED_TENANT_COUNT = 8
MAX_SNAPSHOT_COUNT = 2
SPACE_ERRORS = ("space", "room")
TRANSIENT_ERRORS = ("degraded", "pending", "repeat the revert", "unavailable", "rebuil")


def try_command(tenant: Tenant, *arguments: str) -> bool:
    """Returns False if the command is refused for lack of space, and so has no effect."""
    start_time = time.monotonic()
    try:
        repeat_command(tenant.testbed, TRANSIENT_ERRORS, *arguments)
    except CommandError as error:
        # A loss of etcd forgets the idempotency key of a create that has taken effect.
        if "already has a snapshot" in str(error) and any(
                loss_time > start_time for loss_time in tenant.testbed.record.etcd_loss_times):
            return True
        if not any(text in str(error) for text in SPACE_ERRORS):
            raise
        log_event(str(error))
        tenant.testbed.record.fault_names.append("space_refusal")
        return False
    log_event(" ".join(arguments))
    tenant.testbed.record.fault_names.append("_".join(arguments[:2]))
    return True


def rotate_snapshots(tenant: Tenant, generator: random.Random) -> None:
    if len(tenant.snapshots) >= MAX_SNAPSHOT_COUNT:
        name = generator.choice(list(tenant.snapshots))
        repeat_command(tenant.testbed, TRANSIENT_ERRORS, "snapshot", "delete", name)
        del tenant.snapshots[name]
    name = f"{tenant.id}@snapshot-{generator.getrandbits(32)}"
    if try_command(tenant, "snapshot", "create", name):
        tenant.snapshots[name] = list(tenant.values)


def revert_tenant(tenant: Tenant, generator: random.Random) -> None:
    if not tenant.snapshots:
        return
    name = generator.choice(list(tenant.snapshots))
    tenant.detach_volume()
    if try_command(tenant, "volume", "revert", name):
        tenant.set_content(tenant.snapshots[name], len(tenant.values))
    tenant.attach_volume()


def grow_tenant(tenant: Tenant, generator: random.Random) -> None:
    block_count = len(tenant.values) + generator.randint(1, 4 * BLOCKS_PER_CHUNK)
    tenant.detach_volume()
    if try_command(tenant, "volume", "resize", tenant.id, "--size", str(block_count * BLOCK_SIZE)):
        tenant.set_content(tenant.values, block_count)
    tenant.attach_volume()


def run_tenant(is_stopped: threading.Event, tenant: Tenant, generator: random.Random) -> None:
    while not is_stopped.wait(generator.uniform(0, 0.1)):
        if generator.random() < 0.15:
            generator.choice((rotate_snapshots, rotate_snapshots, revert_tenant, grow_tenant))(
                tenant, generator)
        if tenant.list_unwritten_chunks():
            tenant.write_new_chunk(generator)
        tenant.run_request(
            generator.choice((Kind.READ, Kind.READ, Kind.WRITE, Kind.WRITE, Kind.TRIM, Kind.ZERO)),
            generator.randrange(len(tenant.values)), generator.choice(REQUEST_BLOCK_COUNTS))


class Ballast:
    """Tenants that fill their volumes, and whose purge lets the others continue."""

    def __init__(self, zone: FullZone, tenants: list[Tenant]) -> None:
        self.fills: list[tuple[Tenant, threading.Event, Future[None]]] = []
        for tenant in tenants:
            assert tenant.device
            is_aborted = tenant.device.is_aborted = threading.Event()
            self.fills.append((tenant, is_aborted, zone.executor.submit(
                tenant.fill_volume, random.Random(zone.generator.random()), 1.0)))

    def abort_fills(self) -> None:
        for _, is_aborted, _ in self.fills:
            is_aborted.set()

    def purge_volumes(self, volume_count: int) -> None:
        for _ in range(min(volume_count, len(self.fills))):
            tenant, is_aborted, fill = self.fills.pop()
            is_aborted.set()
            with contextlib.suppress(InterruptedError):
                fill.result()
            tenant.delete_volume()


@contextlib.contextmanager
def exhaust_zone(testbed: Testbed, generator: random.Random,
                 written_share: float = INITIAL_WRITTEN_SHARE,
                 before_fill: Callable[[], None] = lambda: None
                 ) -> Iterator[tuple[FullZone, Ballast]]:
    """At the exit, the operator purges the ballast, and every waiting request must complete."""
    configure_recovery(testbed, "--overcommit", str(OVERCOMMIT_RATIO))
    with fill_zone(testbed, generator, PROVISIONED_SHARE, written_share) as zone:
        for volume in zone.sparse_volumes:
            testbed.start_client(volume)
        before_fill()
        is_stopped = threading.Event()
        # The first three are the clone's source, the clone and the segmented volume.
        ballast_tenants = zone.tenants[CHECKED_TENANT_COUNT:]
        del zone.tenants[CHECKED_TENANT_COUNT:]
        zone.start_writers(partial(run_tenant, is_stopped))
        time.sleep(generator.uniform(1, 4))
        ballast = Ballast(zone, ballast_tenants)
        try:
            yield zone, ballast
        finally:
            is_stopped.set()
            ballast.abort_fills()
        ballast.purge_volumes(len(ballast_tenants))
    configure_recovery(testbed, "--overcommit", "1")


def run_thin_crash_episode(testbed: Testbed, generator: random.Random) -> None:
    """All servers crash repeatedly while the disks are full, and while purges free space."""
    loaded_volumes = list(testbed.volumes)
    with exhaust_zone(testbed, generator) as (zone, ballast):
        zone.wait_for_exhaustion()
        for _ in range(5):
            ballast.purge_volumes(generator.randrange(4))
            time.sleep(generator.uniform(0, 3))
            crash_survivors(testbed, [], "server", *["agent"] * generator.randrange(2))
            testbed.expect_volume_service(loaded_volumes, Kind.READ, "the restart of full disks")


def run_thin_domain_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """The disks fill up during the loss of a domain, and the survivors flap and crash."""
    with exhaust_zone(testbed, generator) as (zone, ballast):
        for index in range(2):
            names = choose_domain(testbed, generator)
            with lose_domain(testbed, names, choose_method(testbed, generator)):
                if index == 0:
                    zone.wait_for_exhaustion()
                survivors = list_survivors(testbed, names, "server", "controller", "placement")
                run_concurrently([partial(flap_process, testbed, name)
                                  for name in generator.sample(survivors, 3)], generator)
                crash_survivors(testbed, names, "server")
                time.sleep(generator.uniform(1, 4))
            ballast.purge_volumes(generator.randrange(3, 10))
            time.sleep(generator.uniform(0, 4))


def run_thin_disk_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """A full disk is replaced by an empty one."""
    with exhaust_zone(testbed, generator) as (zone, ballast):
        zone.wait_for_exhaustion()
        erase_data(testbed, generator.choice(get_names(testbed, "server")), generator)
        for _ in range(3):
            time.sleep(generator.uniform(1, 3))
            ballast.purge_volumes(generator.randrange(5))


def run_thin_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """Without a backup, the rebuild resets the ratio of the overcommitted disks to 1."""
    prepare_etcd_loss(testbed)
    with exhaust_zone(testbed, generator) as (zone, ballast):
        backup_path = back_up_etcd_at_random(testbed, generator)
        zone.wait_for_exhaustion()
        lose_etcd(testbed, backup_path, generator)
        if generator.random() < 0.5:
            crash_survivors(testbed, [], "server")
        accept_rebuild(testbed, [tenant.id for tenant in zone.tenants]
                       + [tenant.id for tenant, _, _ in ballast.fills])
        ballast.purge_volumes(generator.randrange(10))
        time.sleep(generator.uniform(1, 4))


THIN_EPISODES: dict[str, tuple[Episode, int]] = {
    "thin_crash": (run_thin_crash_episode, 2),
    "thin_domain_loss": (run_thin_domain_loss_episode, 3),
    "thin_disk_loss": (run_thin_disk_loss_episode, 1),
    "thin_etcd_loss": (run_thin_etcd_loss_episode, 1),
}

"""Episodes that need a network namespace for each process."""

import contextlib
import random
import time
from collections.abc import Iterator
from functools import partial

from independent.client import connect_to_export
from independent.cluster import AGENTS
from independent.faults import (
    DEFAULT_BUDGET, GRANT_SECONDS, HOLD_SECONDS, METHODS, Episode, Fault, choose_flaps,
    choose_member, choose_roles, get_names, interrupt_process, interrupt_roles, move_attachment,
    read_new_snapshot, run_concurrently)
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE
from independent.migration_faults import migrate_volume
from independent.modeled_volume import WRITE_IDS, create_modeled_volume, decode_image, read_export
from independent.network import VERDICTS, RecoveryMeter, install_rules, make_cut_rules
from independent.record import BudgetPeriod, CounterSample, Interval, Kind
from independent.testbed import MIB, ZONE, Testbed, log_event

ROLES = ("server", "controller", "placement", "etcd", "agent")


def get_other_names(testbed: Testbed, names: list[str]) -> list[str]:
    return [name for role in ROLES for name in get_names(testbed, role) if name not in names]


@contextlib.contextmanager
def cut_links(testbed: Testbed, senders: list[str], receivers: list[str], verdict: str,
              is_two_way: bool) -> Iterator[None]:
    testbed.record.fault_names.append(f"partition_{verdict}")
    log_event(f"{verdict} {senders} {'<->' if is_two_way else '->'} {receivers}")
    with install_rules(testbed.cluster,
                       make_cut_rules(testbed.cluster, senders, receivers, verdict, is_two_way)):
        yield
    log_event(f"heal {senders} {receivers}")


def isolate_server(testbed: Testbed, name: str, generator: random.Random) -> None:
    """A server that no server or agent reaches can store no update, so it is down for P3."""
    roles = generator.choice((ROLES, ("server", "agent"), ("server",)))
    others = [other for role in roles for other in get_names(testbed, role) if other != name]
    with cut_links(testbed, others, [name], generator.choice(("drop", "reset")),
                   generator.random() < 0.7):
        start = time.monotonic()
        time.sleep(generator.choice(HOLD_SECONDS))
        if "agent" in roles:
            testbed.record.downtimes.append(Interval(name, start, time.monotonic()))


def flap_random_links(testbed: Testbed, generator: random.Random) -> None:
    for _ in range(generator.randint(1, 3)):
        names = get_names(testbed, generator.choice((*ROLES, "server", "controller")))
        side = generator.sample(names, generator.randint(1, len(names) - 1))
        others = get_other_names(testbed, side)
        sides = [side, generator.sample(others, generator.randint(1, len(others)))]
        generator.shuffle(sides)
        with cut_links(testbed, sides[0], sides[1], generator.choice(list(VERDICTS)),
                       generator.random() < 0.5):
            time.sleep(generator.choice(HOLD_SECONDS))


def run_partition_episode(testbed: Testbed, generator: random.Random) -> None:
    faults: list[Fault] = [partial(flap_random_links, testbed)] * generator.randint(0, 2)
    name = choose_member(testbed, generator, generator.choice(testbed.volumes))
    faults.append(partial(isolate_server, testbed, name))
    if generator.random() < 0.4:
        faults += choose_flaps(testbed, generator, choose_roles(generator, "agent"))
    run_concurrently(faults, generator)


def run_split_brain_episode(testbed: Testbed, generator: random.Random) -> None:
    """Leaves a primary with only its client, while the volume is attached and written elsewhere."""
    volume = generator.choice(testbed.volumes)
    side = [testbed.cluster.run_client("volume", "show", volume.id)["primary"], volume.agent]
    partition = cut_links(testbed, side, get_other_names(testbed, side),
                          generator.choice(("drop", "reset")), True)
    move_attachment(testbed, volume, generator, partition)


def begin_wire_period(testbed: Testbed, generator: random.Random) -> BudgetPeriod:
    testbed.record.fault_names.append("budget")
    period = BudgetPeriod(generator.choice((5, 6)) * MIB)
    testbed.set_budget(f"{period.bytes_per_second}B/s")
    time.sleep(GRANT_SECONDS + 0.5)
    testbed.record.wire_periods.append(period)
    return period


def sample_meter(meter: RecoveryMeter, period: BudgetPeriod, duration_seconds: float) -> None:
    deadline = time.monotonic() + duration_seconds
    while (start := time.monotonic()) < deadline:
        byte_count = meter.read_byte_count()
        period.samples.append(CounterSample(start, time.monotonic(), byte_count))
        time.sleep(0.05)


def run_wire_budget_episode(testbed: Testbed, generator: random.Random) -> None:
    """Meters a slow copy on the wire, through a failure of either placement instance."""
    period = begin_wire_period(testbed, generator)

    def sample_wire(generator: random.Random) -> None:
        name = choose_member(testbed, generator, testbed.volumes[0])
        with RecoveryMeter(testbed.cluster) as meter, interrupt_process(testbed, name, "kill"):
            sample_meter(meter, period, 8)

    run_concurrently([sample_wire, *choose_flaps(testbed, generator, ["placement"])], generator)
    testbed.set_budget(DEFAULT_BUDGET)


def run_relay_episode(testbed: Testbed, generator: random.Random) -> None:
    """Cuts all links between servers, meters the relays, and then fails a relayed member."""
    period = begin_wire_period(testbed, generator)
    servers = get_names(testbed, "server")
    with cut_links(testbed, servers, servers, generator.choice(("drop", "reset")), False):
        with RecoveryMeter(testbed.cluster) as meter:
            sample_meter(meter, period, 4)
        testbed.expect_service(Kind.WRITE, "a cut of all links between servers")
        testbed.set_budget(DEFAULT_BUDGET)
        name = choose_member(testbed, generator, generator.choice(testbed.volumes))
        run_concurrently([partial(isolate_server, testbed, name),
                          *choose_flaps(testbed, generator, choose_roles(generator, "agent"))],
                         generator)
        testbed.expect_service(Kind.WRITE, "a cut of all links, after a member's return")


def run_wire_grants_episode(testbed: Testbed, generator: random.Random) -> None:
    """Meters a slow copy while the grants pass from placement to the controller, and back."""
    testbed.record.fault_names.append("controller_grants")
    period = begin_wire_period(testbed, generator)
    name = choose_member(testbed, generator, testbed.volumes[0])
    with RecoveryMeter(testbed.cluster) as meter, interrupt_process(testbed, name, "kill"):
        sample_meter(meter, period, generator.uniform(0, 1.5))
        with interrupt_roles(testbed, ["placement"], generator.choice(("kill", "pause"))):
            sample_meter(meter, period, generator.uniform(5, 7))
        sample_meter(meter, period, 4)
    testbed.set_budget(DEFAULT_BUDGET)


def run_relayed_calls_episode(testbed: Testbed, generator: random.Random) -> None:
    """Relays start without a control plane. They then carry a snapshot, a fence and a migration."""
    testbed.record.fault_names.append("relayed_calls")
    servers = get_names(testbed, "server")
    # A move that was about to finish would leave its volume sealed.
    testbed.cluster.run_client("recovery", "pause", "--zone", ZONE)
    time.sleep(GRANT_SECONDS)
    testbed.wait_for_recovery()
    with contextlib.ExitStack() as link_outage:
        with interrupt_roles(testbed, ["placement", "controller"], "kill"):
            link_outage.enter_context(
                cut_links(testbed, servers, servers, generator.choice(("drop", "reset")), False))
            testbed.expect_service(Kind.WRITE, "a cut of all links without a control plane")
        testbed.cluster.run_client("recovery", "resume", "--zone", ZONE)
        volumes = generator.sample(testbed.volumes, 3)
        read_new_snapshot(testbed, volumes[0], generator)
        move_attachment(testbed, volumes[1], generator)
        migrate_volume(testbed, volumes[2], generator)
        testbed.expect_service(Kind.WRITE, "a cut of all links, after changes of the writers")


def run_dirty_copy_episode(testbed: Testbed, generator: random.Random) -> None:
    """A former primary with writes that never committed becomes the target of a delta copy."""
    testbed.record.fault_names.append("dirty_copy")
    with create_modeled_volume(testbed, generator, 8 * MIB, testbed.has_segments) as volume:
        testbed.set_budget("0")
        time.sleep(GRANT_SECONDS)
        primary, mirror = (volume.get_configuration()[role] for role in ("primary", "mirror"))
        unanswered_values = {block: next(WRITE_IDS) for block in range(0, len(volume.values), 256)}
        connection = connect_to_export(volume.uri)
        with contextlib.ExitStack() as primary_outage:
            # A primary logs a write only once the mirror has answered a small message.
            with cut_links(testbed, [primary, AGENTS[0]], [mirror], "drop_large", True):
                for block, value in unanswered_values.items():
                    connection.aio_pwrite(
                        bytearray(BLOCK_LAYOUT.encode_cell(block, value)), block * BLOCK_SIZE)
                time.sleep(1)
                with interrupt_process(testbed, AGENTS[0], "kill"):
                    primary_outage.enter_context(interrupt_process(testbed, primary, "kill"))
            testbed.set_budget(DEFAULT_BUDGET)
            volume.update_blocks(generator, 2)
            values = decode_image(read_export(volume.uri))
            for block, value in unanswered_values.items():
                if values[block] == value:  # The first read decides whether it has applied.
                    volume.values[block] = value
        time.sleep(2)
        name = volume.get_configuration()[generator.choice(("primary", "mirror"))]
        with interrupt_process(testbed, name, generator.choice(METHODS)):
            volume.update_blocks(generator, 2)
        volume.compare_replicas()


NETWORK_EPISODES: dict[str, tuple[Episode, int]] = {
    "dirty_copy": (run_dirty_copy_episode, 2),
    "partition": (run_partition_episode, 8),
    "relay": (run_relay_episode, 4),
    "relayed_calls": (run_relayed_calls_episode, 2),
    "split_brain": (run_split_brain_episode, 4),
    "wire_budget": (run_wire_budget_episode, 1),
    "wire_grants": (run_wire_grants_episode, 2),
}

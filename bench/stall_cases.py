"""The clusters, volumes and failures that bench.stall measures."""

from dataclasses import dataclass, replace

from harness import GIB, MIB
from scenarios.parameters import MEGABYTE, SIZES, Parameters


@dataclass(frozen=True)
class Failure:
    role: str  # "primary" or "mirror".
    kind: str  # One of the kinds of `fail_server`.
    volume_index: int = 0  # Whose member fails. The large volumes come first.


@dataclass(frozen=True)
class Case:
    parameters: Parameters
    # Each trial has new volumes and one run of the load, because placement limits how often a
    # volume is copied.
    trials: tuple[tuple[Failure, ...], ...]
    has_standby: bool = False
    # If set, the small volumes only witness the first volume's copy: those on the failed server
    # are idle, and the others share its source and its target.
    has_witnesses: bool = False
    # If set, the large volumes start empty, and the load scatters its writes over all of them.
    is_sparse: bool = False


# A quiet period precedes each failure. It outlasts the 5 s after its start in which a server is no
# source.
SINGLE = replace(
    SIZES["full"], server_counts=(4,), volume_counts=(0,), large_volume_sizes=(64 * MIB,),
    server_capacity=16 * GIB, server_bandwidth=1250 * MEGABYTE, budget_fraction=1, iops=1000,
    load_thread_count=1, quiet_seconds=5, writer_fraction=1)
LARGE = replace(SINGLE, server_counts=(3,), large_volume_sizes=(8 * GIB,), iops=5000,
                quiet_seconds=20)
# Each server holds 200 replicas.
CROWDED = replace(SINGLE, server_counts=(6,), volume_counts=(600,), volume_size=4 * MIB,
                  large_volume_sizes=(), iops=10_000, load_thread_count=2, budget_fraction=0.2)
FULL = replace(SIZES["full"], server_counts=SIZES["full"].server_counts[:1], quiet_seconds=5)

PRIMARY_KILLED = Failure("primary", "killed")
EACH_FAILURE = tuple((Failure(role, kind),)
                     for kind in ("paused", "cut off", "killed") for role in ("primary", "mirror"))


def create_copy_case(megabytes_per_second: int, size: int) -> Case:
    """The granted rate is half of a server's bandwidth."""
    parameters = replace(
        SINGLE, server_counts=(3,), volume_counts=(9,), volume_size=16 * MIB,
        large_volume_sizes=(size,), server_bandwidth=2 * megabytes_per_second * MEGABYTE,
        iops=2000)
    return Case(parameters, ((Failure("mirror", "killed"),),), has_witnesses=True)


CASES = {
    "single": Case(SINGLE, EACH_FAILURE),
    # With almost nothing to copy, the stall is the sum of its other parts.
    "tiny": Case(replace(SINGLE, large_volume_sizes=(MIB,)), EACH_FAILURE),
    "copy-60": create_copy_case(60, 256 * MIB),
    "copy-250": create_copy_case(250, GIB),
    "copy-625": create_copy_case(625, 2 * GIB),
    "copy-5000": create_copy_case(5000, 2 * GIB),
    "default-budget": Case(replace(SINGLE, budget_fraction=0.2), ((PRIMARY_KILLED,),)),
    "small-budget": Case(replace(CROWDED, volume_counts=(60,), iops=2000, budget_fraction=0.007,
                                 copy_fraction=0.0018),
                         ((PRIMARY_KILLED,),)),
    "crowded-killed": Case(CROWDED, ((PRIMARY_KILLED,),)),
    "crowded-paused": Case(CROWDED, ((Failure("primary", "paused"),),)),
    "sparse": Case(replace(LARGE, large_volume_sizes=(64 * GIB,), server_capacity=128 * GIB),
                   ((Failure("mirror", "killed"),),), is_sparse=True),
    "large": Case(replace(LARGE, quiet_seconds=5), ((PRIMARY_KILLED,),)),
    "large-standby": Case(LARGE, ((PRIMARY_KILLED,),), has_standby=True),
    "full": Case(FULL, ((Failure("primary", "paused", 2), Failure("mirror", "cut off", 3),
                         PRIMARY_KILLED),)),
}

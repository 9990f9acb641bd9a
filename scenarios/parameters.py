"""The cluster, the data and the load of each size."""

from dataclasses import dataclass

from harness import GIB, KIB, MIB

MEGABYTE = 1_000_000
# The part of a server's bandwidth that the budget sets aside for rejoin: kRejoinShare in
# src/protocol/timing.h, and 4% more for bursts.
REJOIN_SHARE = 0.0052
# What both hops of a zone's whole peak load take of it: 5.3% of the default budget.
RELAY_SHARE = 0.0106
# A server allocates a replica's space in units of this.
CHUNK_SIZE = 256 * KIB
BLOCK_SIZE = 4 * KIB
# Above kMaxForwardedBytes in src/replication/replicator.cc.
LARGE_WRITE_SIZE = CHUNK_SIZE + BLOCK_SIZE
# A server keeps a standby that nobody continues for this long, and then only as a cache.
ABANDONED_COPY_SECONDS = 15
ZONES = ("a", "b", "c")
# The streams of the standbys count against the copy limit. They get half of it, ask for half as
# much again as the tenants write, and take at least 64 KiB/s on each server.
MIN_COPY_RATE_PER_SERVER = 256 * KIB
COPY_RATE_PER_IOPS = 3 * 0.75 * 13 * KIB
# Above it, three copies of every volume do not fit.
MAX_STANDBY_WRITTEN_FRACTION = 0.7
# A variant of every scenario.
NO_STANDBYS = "no-standbys"


@dataclass(frozen=True)
class Parameters:
    """Faults happen in zone a. Tuples have one value for each zone. Sizes are in bytes."""

    server_counts: tuple[int, ...]
    volume_counts: tuple[int, ...]
    volume_size: int
    fill_sizes: tuple[int, ...]
    server_capacity: int
    server_bandwidth: int
    iops: int
    load_thread_count: int
    api_calls_per_second: int
    # Multiplies the durations of the faults.
    time_scale: float
    quiet_seconds: float
    writer_fraction: float = 0.25
    # Whether every writer writes at the start of each fault. With few volumes, chance would
    # otherwise decide whether a write meets a failure before its detection.
    writes_at_mark: bool = False
    # This many writers of zone a then write more than a primary forwards before it logs.
    large_mark_write_count: int = 0
    # Whether the load's clients lose their state at the start of each fault, as in a power loss.
    restarts_at_mark: bool = False
    # The budget of each zone, as a fraction of the sum of its servers' bandwidths.
    budget_fraction: float = 0.2
    # If not None, a lower limit for copies alone, as a fraction of the same sum.
    copy_fraction: float | None = None
    # Servers of zone a that are stopped while the volumes are created, for a scenario to add.
    added_server_count: int = 0
    # If not 0, replaces the fill size of the affected volumes that have a writer.
    affected_fill_size: int = 0
    # Whether every second volume of zone a gets only half of its fill size.
    has_half_fills: bool = False
    # Fully written volumes in zone a, each with a writer.
    large_volume_sizes: tuple[int, ...] = ()
    # Of each zone. See `dev up --domains`.
    domain_count: int = 0
    # Of each volume, in a scenario that derives its fill sizes from it.
    written_fraction: float | None = None
    # Beyond its fill, each volume of zone a gets one block in every chunk up to this offset.
    sparse_fill_size: int = 0
    # Whether domain-loss shortens its outage and lowers its load, until the copy limit that it
    # needs can also keep the standbys current.
    fits_streams: bool = False
    # One of the scenario's `variants`.
    variant: str | None = None
    log_size_limit: int = 48 * MIB
    caller_count: int = 10_000
    backlog_request_count: int = 200_000
    race_count: int = 10_000
    # Of the control plane and the load generators, which would have hosts of their own. Each server
    # is a session, so at 0 the generators together get the processor share of one server.
    control_niceness: int = 0
    # Of zones b and c, the API and its probe, which would share no host with zone a. At 0 on two
    # cores, zone a's recovery keeps them waiting for a processor (journal/test-reliability.md).
    healthy_zone_niceness: int = 0

    @property
    def has_standbys(self) -> bool:
        """Whether the zones keep the default, which is a standby for each volume that has room."""
        return self.variant != NO_STANDBYS

    @property
    def filled_bytes(self) -> int:
        """What the fill writes to each volume of zone a."""
        sparse_size = max(self.sparse_fill_size - self.fill_sizes[0], 0)
        return self.fill_sizes[0] + sparse_size // CHUNK_SIZE * BLOCK_SIZE

    @property
    def budget_bytes_per_second(self) -> float:
        server_count = self.server_counts[0] + self.added_server_count
        return self.budget_fraction * server_count * self.server_bandwidth

    @property
    def copy_bytes_per_second(self) -> float:
        """The copy limit, or the part of the default budget that is not set aside for rejoin."""
        if self.copy_fraction is not None:
            return self.budget_bytes_per_second * self.copy_fraction / self.budget_fraction
        return self.budget_bytes_per_second * (1 - REJOIN_SHARE / self.budget_fraction)


SIZES = {
    # 23 replicas on servers that hold 25.
    "small": Parameters(
        server_counts=(14, 5, 5), volume_counts=(161, 30, 30), volume_size=4 * MIB,
        fill_sizes=(512 * KIB, 64 * KIB, 64 * KIB), server_capacity=100 * MIB,
        server_bandwidth=10 * MEGABYTE, iops=300, load_thread_count=1, api_calls_per_second=25,
        time_scale=0.05, quiet_seconds=2, writer_fraction=0.5, writes_at_mark=True,
        caller_count=500, backlog_request_count=20_000, race_count=100, healthy_zone_niceness=-12),
    # The stand-in's replicas and load for each server, with a sixteenth of its servers.
    "medium": Parameters(
        server_counts=(60, 3, 3), volume_counts=(2400, 3, 3), volume_size=64 * MIB,
        fill_sizes=(512 * KIB, 64 * KIB, 64 * KIB), server_capacity=87 * 64 * MIB,
        server_bandwidth=125 * MEGABYTE, iops=900, load_thread_count=2, api_calls_per_second=25,
        time_scale=0.2, quiet_seconds=5, log_size_limit=6 * MIB, healthy_zone_niceness=-12),
    "full": Parameters(
        server_counts=(20, 3, 3), volume_counts=(200, 4, 4), volume_size=64 * MIB,
        fill_sizes=(64 * MIB, MIB, MIB), server_capacity=8 * GIB, server_bandwidth=125 * MEGABYTE,
        iops=5000, load_thread_count=4, api_calls_per_second=200, time_scale=1, quiet_seconds=10,
        large_volume_sizes=(4 * GIB, 4 * GIB), race_count=200),
    # 80 replicas on servers that hold 87. A full-size log would take 48 GB in all.
    "stand-in": Parameters(
        server_counts=(334, 333, 333), volume_counts=(13_360, 13_320, 13_320),
        volume_size=64 * MIB, fill_sizes=(512 * KIB, 64 * KIB, 64 * KIB),
        server_capacity=87 * 64 * MIB, server_bandwidth=125 * MEGABYTE, iops=15_000,
        load_thread_count=8, api_calls_per_second=200, time_scale=1, quiet_seconds=15,
        log_size_limit=6 * MIB, control_niceness=-12),
}

import random
from abc import ABC, abstractmethod
from dataclasses import replace

from harness import MIB, Process
from scenarios.measures import compute_quantile
from scenarios.parameters import (
    COPY_RATE_PER_IOPS, MEGABYTE, MIN_COPY_RATE_PER_SERVER, NO_STANDBYS, REJOIN_SHARE, Parameters)
from scenarios.run import Run
from scenarios.testbed import Testbed

STORM_FRACTION = 0.3


class Scenario(ABC):
    """The runner calls the methods in the order of their definition."""

    # Whether volumes with both members on `victims` are reported apart, as unavailable.
    are_victims_unreadable = True
    # Whether all volumes of zone a count as affected, and not only those on `victims`.
    is_whole_zone_affected = False
    # Whether zones b and c take API calls throughout, for the check of P5.
    has_api_probe = True
    # Of the fullest server's capacity, at any time. The loss of 30% of a zone leaves the others at
    # 131% on average, and a server of a small zone may hold three times its share of the standbys.
    max_provisioned_percentage = 210
    # Descriptions, by the values of --variant.
    variants = {NO_STANDBYS: "no volume has a standby, so that every re-mirror is a full copy"}

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        return parameters

    def __init__(self, testbed: Testbed, generator: random.Random) -> None:
        """Volumes with a member on one of `victims` are the affected ones."""
        self.victims = self.choose_victims(testbed.servers, generator)

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return generator.sample(servers, round(STORM_FRACTION * len(servers)))

    def prepare_zone(self, testbed: Testbed) -> None:
        """Runs once the volumes are filled, before anything is measured."""

    def count_standbys(self, parameters: Parameters) -> int:
        """Returns the number of volumes of zone a that should have one."""
        return parameters.volume_counts[0] + len(parameters.large_volume_sizes)

    @abstractmethod
    def inject_faults(self, run: Run) -> None:
        """Runs under load, and ends every fault before it returns."""

    @abstractmethod
    def evaluate(self, run: Run) -> None:
        """Adds the scenario's own checks, targets and measures, after the load has stopped."""


def limit_bandwidth(parameters: Parameters, size: str) -> Parameters:
    """Scales the bandwidth down with the stored bytes, so that the 20% budget limits the copies.

    The streams of standbys carry the tenants' load, which is not scaled.
    """
    if size == "full" or parameters.has_standbys:
        return parameters
    return replace(parameters, server_bandwidth=MEGABYTE // 2 if size == "stand-in" else MEGABYTE)


def limit_copy_rate(parameters: Parameters, size: str) -> Parameters:
    """Scales down the copies' part of the budget, and leaves rejoin its share of 1 Gbit/s.

    The stored bytes are a small fraction of real ones, but the writes in flight are not, and
    neither are the streams of the standbys.
    """
    if size == "full":
        return parameters
    # The stand-in's 2.9 MB/s would copy the affected volumes in 21 minutes, like a real zone.
    copy_share = 0.00007 if size == "stand-in" else 0.0006
    if parameters.has_standbys:
        server_count = parameters.server_counts[0]
        copy_share += max(server_count * MIN_COPY_RATE_PER_SERVER,
                          parameters.iops * COPY_RATE_PER_IOPS) / (server_count * 125 * MEGABYTE)
    if size == "small":
        # The spare space then takes twice the bytes of a second's budget, so P4 can be violated.
        parameters = replace(parameters, fill_sizes=(MIB, *parameters.fill_sizes[1:]))
    return replace(parameters, server_bandwidth=125 * MEGABYTE,
                   budget_fraction=REJOIN_SHARE + copy_share, copy_fraction=copy_share)


def find_maximum(values: list[float]) -> float | None:
    return compute_quantile(values, 1)

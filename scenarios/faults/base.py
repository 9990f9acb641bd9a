import random
from abc import ABC, abstractmethod
from dataclasses import replace

from harness import MIB, Process
from scenarios.measures import compute_quantile
from scenarios.parameters import MEGABYTE, REJOIN_SHARE, Parameters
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
    # Whether zone a keeps the default, which is a standby for every volume that has room for one.
    has_standbys = False
    # Of the fullest server's capacity, at any time. The loss of 30% of a zone leaves the others at
    # 131% on average, and a server of a small zone may hold three times its share of the standbys.
    max_provisioned_percentage = 210
    # Descriptions, by the values of --variant.
    variants: dict[str, str] = {}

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

    @abstractmethod
    def inject_faults(self, run: Run) -> None:
        """Runs under load, and ends every fault before it returns."""

    @abstractmethod
    def evaluate(self, run: Run) -> None:
        """Adds the scenario's own checks, targets and measures, after the load has stopped."""


def limit_bandwidth(parameters: Parameters, size: str) -> Parameters:
    """Scales the bandwidth down with the stored bytes, so that the 20% budget limits the copies."""
    if size == "full":
        return parameters
    return replace(parameters, server_bandwidth=MEGABYTE // 2 if size == "stand-in" else MEGABYTE)


def limit_copy_rate(parameters: Parameters, size: str) -> Parameters:
    """Scales down the copies' part of the budget, and leaves rejoin its share of 1 Gbit/s.

    The stored bytes are a small fraction of real ones, but the writes in flight are not.
    """
    if size == "full":
        return parameters
    # The stand-in's 2.9 MB/s would copy the affected volumes in 21 minutes, like a real zone.
    copy_share = 0.00007 if size == "stand-in" else 0.0006
    if size == "small":
        # The spare space then takes twice the bytes of a second's budget, so P4 can be violated.
        parameters = replace(parameters, fill_sizes=(MIB, *parameters.fill_sizes[1:]))
    return replace(parameters, server_bandwidth=125 * MEGABYTE,
                   budget_fraction=REJOIN_SHARE + copy_share, copy_fraction=copy_share)


def find_maximum(values: list[float]) -> float | None:
    return compute_quantile(values, 1)

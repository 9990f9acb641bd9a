"""One of a zone's three failure domains loses power, with its control host, and returns."""

import math
import random
import time
from dataclasses import replace

from harness import MIB, Process
from scenarios.faults.base import Scenario, find_maximum
from scenarios.faults.link_flap import PERIOD_SECONDS
from scenarios.measures import compute_counter_increase, summarize_stalls
from scenarios.parameters import (
    ABANDONED_COPY_SECONDS, CHUNK_SIZE, COPY_RATE_PER_IOPS, MAX_STANDBY_WRITTEN_FRACTION, MEGABYTE,
    MIN_COPY_RATE_PER_SERVER, REJOIN_SHARE, Parameters)
from scenarios.run import Run
from scenarios.testbed import CONTROL_PLANE_ROLES, Testbed, get_names, wait_for_api

DOMAIN_COUNT = 3
OUTAGE_SECONDS = 300
PROVISIONED_FRACTION = 0.92
# A standby and a credit each take at least 1 MiB, which would distort the fill of smaller volumes.
VOLUME_SIZE = 64 * MIB
SMALL_SERVER_COUNT = 9
COPY_FLOOR_PER_OUTAGE = 1.25


def is_in_lost_domain(process: Process) -> bool:
    """The first one, as `dev up --domains` deals them, also in a control without labels."""
    return int(process.name.rsplit("-", 1)[1]) % DOMAIN_COUNT == 1


def compute_copy_floor(parameters: Parameters, volume_count: int) -> float:
    return volume_count * parameters.filled_bytes / parameters.copy_bytes_per_second


def compute_lost_bytes(parameters: Parameters) -> float:
    return 2 * parameters.volume_counts[0] * parameters.filled_bytes / DOMAIN_COUNT


def compute_outage_seconds(parameters: Parameters) -> float:
    seconds = OUTAGE_SECONDS * parameters.time_scale
    if not parameters.fits_streams:
        return seconds
    return min(seconds,
               compute_lost_bytes(parameters) / COPY_FLOOR_PER_OUTAGE
               / (parameters.server_counts[0] * MIN_COPY_RATE_PER_SERVER))


class DomainLoss(Scenario):
    """Volumes that lose both members count in every figure."""

    are_victims_unreadable = False
    # The survivors average 138%, and placement spreads the standbys evenly.
    max_provisioned_percentage = 165
    variants = Scenario.variants | {
        "leaders": "the domain has the leaders of the controller, placement and etcd",
        "placement": "placement is down as well",
        "flap": "the domain keeps its power, and again and again reaches nothing",
        "no-domains": "the servers have no labels, which must fail",
    }

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        """Scales the copy limit, so that copying the lost data would outlast the outage."""
        written_fraction = parameters.written_fraction or 0.5
        written_size = math.ceil(round(written_fraction * VOLUME_SIZE) / CHUNK_SIZE) * CHUNK_SIZE
        # The rest has one block in each chunk, so that three copies fit on one machine.
        fill_size = min(written_size, {"small": 2 * MIB, "full": VOLUME_SIZE}.get(size, CHUNK_SIZE))
        server_count = (SMALL_SERVER_COUNT if size == "small"
                        else math.ceil(parameters.server_counts[0] / DOMAIN_COUNT) * DOMAIN_COUNT)
        slot_count = math.ceil(
            2 * parameters.volume_counts[0] / parameters.server_counts[0] / PROVISIONED_FRACTION)
        volume_count = int(PROVISIONED_FRACTION * slot_count * server_count / 2)
        parameters = replace(
            parameters, server_counts=(server_count, 3, 3), volume_counts=(volume_count, 3, 3),
            fill_sizes=(fill_size, *parameters.fill_sizes[1:]), sparse_fill_size=written_size,
            written_fraction=written_fraction)
        copy_rate = compute_lost_bytes(parameters) / (
            COPY_FLOOR_PER_OUTAGE * compute_outage_seconds(parameters))
        bandwidth = 125 * MEGABYTE
        copy_fraction = copy_rate / (server_count * bandwidth)
        return replace(
            parameters, domain_count=0 if parameters.variant == "no-domains" else DOMAIN_COUNT,
            iops=(min(parameters.iops, round(copy_rate / COPY_RATE_PER_IOPS))
                  if parameters.fits_streams else parameters.iops),
            volume_size=VOLUME_SIZE, large_volume_sizes=(),
            server_capacity=slot_count * VOLUME_SIZE,
            writer_fraction=1, writes_at_mark=True, server_bandwidth=bandwidth,
            budget_fraction=REJOIN_SHARE + copy_fraction, copy_fraction=copy_fraction)

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return list(filter(is_in_lost_domain, servers))

    def prepare_zone(self, testbed: Testbed) -> None:
        variant = testbed.parameters.variant
        for role in CONTROL_PLANE_ROLES:
            testbed.move_leader(next(
                process for process in testbed.select_processes(role)
                if is_in_lost_domain(process) == (variant == "leaders")))

    def inject_faults(self, run: Run) -> None:
        testbed = run.testbed
        processes = [process for process in testbed.select_processes("server", *CONTROL_PLANE_ROLES)
                     if is_in_lost_domain(process)
                     or (run.parameters.variant, process.role) == ("placement", "placement")]
        self.forecast = self._get_forecast(testbed)
        self.outage_seconds = compute_outage_seconds(run.parameters)
        self.started_at = run.record_event(f"a domain with {len(self.victims)} servers is lost")
        if run.parameters.variant == "flap":
            self._flap_links(run, processes)
        else:
            # A host without power resets no connection, so its peers have to wait for timeouts.
            testbed.firewall.set_isolated(processes)
            testbed.kill_processes(processes)
            self._observe_outage(run, self.outage_seconds)
        self.returned_at = run.record_event("the domain returns")
        testbed.firewall.set_isolated([])
        testbed.start_processes(processes)
        self.redundant_at = run.wait_for_redundancy()
        time.sleep(run.scale_duration(120, minimum_seconds=ABANDONED_COPY_SECONDS))
        self.final_listing = testbed.list_volumes()

    def _get_forecast(self, testbed: Testbed) -> dict[str, object] | None:
        """What `domain check-stop` says."""
        if not (domain := self.victims[0].domain):
            return None
        forecast = wait_for_api(
            lambda: testbed.api.call("GET", f"/v1/zones/a/domains/{domain}/stop-forecast"),
            "placement forecasts the loss")
        return {name: forecast[name] for name in (
            "may_stop", "expected_stall_seconds", "long_stall_count", "no_target_count")}

    def _observe_outage(self, run: Run, seconds: float) -> None:
        mark_index = run.add_mark()
        with run.record_early_write_gates(mark_index, self.victims):
            time.sleep(seconds)
        self.outage_listing = run.record_write_gate(mark_index, self.victims)

    def _flap_links(self, run: Run, processes: list[Process]) -> None:
        """The whole domain follows one schedule, as when its uplink flaps."""
        shortest, longest = PERIOD_SECONDS[0], run.scale_duration(PERIOD_SECONDS[1], 4)
        while True:
            down_seconds, up_seconds = (
                shortest * (longest / shortest) ** run.random.random() for _ in range(2))
            run.testbed.firewall.set_isolated(processes)
            self._observe_outage(run, down_seconds)
            if time.monotonic() + up_seconds >= self.started_at + self.outage_seconds:
                return
            run.testbed.firewall.set_isolated([])
            time.sleep(up_seconds)

    def evaluate(self, run: Run) -> None:
        result = run.result
        victim_names = get_names(self.victims)
        affected_ids = run.initial_listing.find_volumes_on(victim_names)
        result.add_check("volumes that lost both replicas",
                         len(run.initial_listing.find_volumes_on(victim_names, member_count=2)))
        read_stall = find_maximum(run.list_stalls(affected_ids, self.started_at, kind="read_stall"))
        # Reads that wait for the domain's return stall for about the whole outage.
        result.add_check("reads resume before the domain returns: read stall max, s", read_stall,
                         "<=", 0.8 * self.outage_seconds)
        result.add_target("read stall: max, s", read_stall, "<=", 5)
        stalls = summarize_stalls(run.list_stalls(affected_ids, self.started_at))
        waiting_ids = self.outage_listing.find_volumes_on(victim_names)
        self._evaluate_write_stall(run, stalls, affected_ids - waiting_ids)
        result.measures["fault"] = {
            "write_stall": stalls, "outage_seconds": self.outage_seconds,
            "forecast": self.forecast,
            "affected_volume_count": len(affected_ids),
            "volume_count_waiting_at_the_return": len(waiting_ids),
            "copy_floor_seconds": compute_copy_floor(run.parameters, len(affected_ids)),
            "recovery_bytes": compute_counter_increase(
                run.monitor.counters, self.started_at, self.returned_at)}
        self._evaluate_return(run, affected_ids)

    def _evaluate_write_stall(
        self, run: Run, stalls: dict[str, float | None], recovered_ids: set[str]
    ) -> None:
        if (run.parameters.written_fraction or 0) > MAX_STANDBY_WRITTEN_FRACTION:
            floor = compute_copy_floor(run.parameters, len(recovered_ids))
            run.result.add_target(
                "write stall of the volumes that found space: max, s",
                find_maximum(run.list_stalls(recovered_ids, self.started_at)), "<=", 1.25 * floor)
            return
        election_seconds = 3 if run.parameters.variant in ("leaders", "placement") else 0
        for name, limit in (("p99", 5), ("max", 10)):
            run.result.add_target(f"write stall over the whole fault: {name}, s",
                                  stalls[f"{name}_seconds"], "<=", limit + election_seconds)

    def _evaluate_return(self, run: Run, affected_ids: set[str]) -> None:
        domains = {server.name: server.domain or server.name for server in run.testbed.servers}
        run.result.add_target("volumes with both replicas in one domain after the return", sum(
            len({domains[name] for name in self.final_listing.get_members(volume_id)}) == 1
            for volume_id in run.fill_sizes), "<=", 0)
        sent_bytes = compute_counter_increase(
            run.monitor.counters, self.returned_at, self.final_listing.started_at)
        run.result.measures["after_the_return"] = {
            "seconds_to_full_redundancy": self.redundant_at - self.returned_at,
            "recovery_bytes": sent_bytes,
            "affected_stored_bytes": len(affected_ids) * run.parameters.filled_bytes}

"""A server's link or disk is slow, lossy or hung, while the server still sends heartbeats."""

import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress, nullcontext
from dataclasses import dataclass, replace
from threading import Event

from harness import Process
from scenarios.faults.base import Scenario
from scenarios.measures import summarize_stalls
from scenarios.parameters import Parameters
from scenarios.run import Run
from scenarios.testbed import Testbed, wait_for_api

IMPAIRMENT_KINDS = ("lossy link", "slow link", "hung disk", "slow disk")
DETECTION_SECONDS = 10
# A slow disk is frozen for this long at a time, and works for a few milliseconds in between.
FREEZE_SECONDS = 0.3


def run_command(*arguments: object) -> None:
    subprocess.run([str(argument) for argument in arguments], check=True)


@contextmanager
def mount_own_file_system(testbed: Testbed, server: Process) -> Iterator[None]:
    """Runs the server on a loop device, so that a freeze affects no other process."""
    directory = server.data_directory
    image_path, saved_directory = directory.with_suffix(".image"), directory.with_suffix(".saved")

    def copy_disk(source: object, target: object) -> None:
        run_command("cp", "--sparse=always", f"{source}/disk", f"{target}/disk")

    testbed.cluster.stop_processes(server.name)
    run_command("truncate", "--size", 2 * testbed.parameters.server_capacity, image_path)
    run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", image_path)
    directory.rename(saved_directory)
    directory.mkdir()
    run_command("mount", "-o", "loop,noinit_itable", image_path, directory)
    try:
        copy_disk(saved_directory, directory)
        testbed.start_processes([server])
        yield
        testbed.cluster.stop_processes(server.name)
        copy_disk(directory, saved_directory)
    finally:
        run_command("umount", "--lazy", directory)
    saved_directory.replace(directory)
    testbed.start_processes([server])


@contextmanager
def freeze_disk(server: Process) -> Iterator[None]:
    run_command("fsfreeze", "--freeze", server.data_directory)
    try:
        yield
    finally:
        run_command("fsfreeze", "--unfreeze", server.data_directory)


@contextmanager
def slow_down_disk(server: Process) -> Iterator[None]:
    is_ended = Event()

    def freeze_repeatedly() -> None:
        while not is_ended.is_set():
            with freeze_disk(server):
                is_ended.wait(FREEZE_SECONDS)

    with ThreadPoolExecutor(max_workers=1) as executor:
        loop = executor.submit(freeze_repeatedly)
        try:
            yield
        finally:
            is_ended.set()
        loop.result()


@contextmanager
def impair_server(testbed: Testbed, server: Process, kind: str) -> Iterator[None]:
    with ExitStack() as cleanup:
        if kind == "lossy link":
            testbed.firewall.set_lossy([server])
            cleanup.callback(testbed.firewall.set_lossy, [])
        elif kind == "slow link":
            cleanup.enter_context(testbed.firewall.throttle_links([server], "256kbit", "300ms"))
        elif kind == "hung disk":
            cleanup.enter_context(freeze_disk(server))
        else:
            cleanup.enter_context(slow_down_disk(server))
        yield


def wait_for_evacuation(run: Run, server: Process, volume_ids: set[str], deadline: float) -> None:
    """Polls the volumes one by one, because listing a large zone takes seconds."""
    def has_left(volume_id: str) -> bool:
        volume = run.testbed.api.call("GET", f"/v1/volumes/{volume_id}")
        return server.name not in (volume["primary"], volume["mirror"])

    with suppress(TimeoutError):
        wait_for_api(lambda: all(map(has_left, volume_ids)), f"{server.name} is evacuated",
                     deadline - time.monotonic())


@dataclass(frozen=True)
class Impairment:
    kind: str
    server: Process
    start: float
    end: float
    affected_ids: set[str]
    # Until no written volume had a member on the server. None if one had at the end.
    evacuation_seconds: float | None
    limit_seconds: float


class GrayFailure(Scenario):
    are_victims_unreadable = False

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        if size != "small":
            return parameters
        # A server stays out of use for 30 s after its fault, so all four victims are out at once.
        # They are 1% of the stand-in's zone but 29% of this one, which 8% spare cannot replace.
        return replace(parameters, server_capacity=3 * parameters.server_capacity // 2)

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return generator.sample(servers, len(IMPAIRMENT_KINDS))

    def inject_faults(self, run: Run) -> None:
        self.impairments = []
        for server, kind in zip(self.victims, IMPAIRMENT_KINDS):
            with ExitStack() as preparation:
                if kind.endswith("disk"):
                    preparation.enter_context(mount_own_file_system(run.testbed, server))
                    run.wait_for_redundancy()
                    time.sleep(1)
                self.impairments.append(self._impair_server(run, server, kind))
            run.wait_for_redundancy()

    def _impair_server(self, run: Run, server: Process, kind: str) -> Impairment:
        listing = run.testbed.list_volumes()
        limit_seconds = DETECTION_SECONDS + 1.25 * run.compute_copy_floor(listing, server)
        affected_ids = listing.find_volumes_on([server.name])
        start = run.record_event(f"{server.name}: {kind}")
        with impair_server(run.testbed, server, kind):
            mark_index = run.add_mark()
            deadline = start + limit_seconds + run.scale_duration(20, minimum_seconds=1)
            with (run.record_early_write_gates(mark_index, [server]) if kind == "hung disk"
                  else nullcontext()):
                wait_for_evacuation(run, server, affected_ids & run.writer_ids, deadline)
            waited_seconds = time.monotonic() - start
            time.sleep(max(0, deadline - time.monotonic()))
            last_listing = (run.record_write_gate(mark_index, [server]) if kind == "hung disk"
                            else run.testbed.list_volumes())
            end = time.monotonic()
        remaining_ids = last_listing.find_volumes_on([server.name]) & run.writer_ids
        evacuation_seconds = None if remaining_ids else waited_seconds
        return Impairment(kind, server, start, end, affected_ids, evacuation_seconds, limit_seconds)

    def evaluate(self, run: Run) -> None:
        for impairment in self.impairments:
            start, end = impairment.start, impairment.end
            writer_ids = impairment.affected_ids & run.writer_ids
            run.result.add_target(
                f"{impairment.kind}: no written volume has a member on the server, s",
                impairment.evacuation_seconds, "<=", impairment.limit_seconds)
            down_names = {name for sample in run.monitor.zone if start <= sample.time <= end
                          for name in sample.down_server_names}
            run.result.add_target(f"{impairment.kind}: healthy servers declared failed",
                                  len(down_names - {impairment.server.name}), "<=", 0)
            run.result.measures[impairment.kind] = {
                "write_stall": summarize_stalls(run.list_stalls(writer_ids, start, end))}

"""A cluster with volumes under load, and the observers that fill the record."""

import contextlib
import itertools
import logging
import math
import os
import threading
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.client import Client, ClientOptions, Workload
from independent.cluster import AGENTS, API, ApiConnection, Cluster, CommandError, wait_until
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE, SECTOR_LAYOUT, UNALIGNED_LAYOUT, Layout
from independent.plaintext import list_plaintext_files
from independent.record import (
    ApiCall, KeptCopy, Kind, Membership, Operation, Outcome, Record, ServicePeriod, VolumeHistory)
from independent.vhost_user_workload import VhostUserWorkload
from scenarios.resources import set_session_niceness

MIB = 1 << 20
CHUNK_SIZE = 256 << 10
# Layout, size and queue depth. The last volume exceeds the window of a hot volume.
VOLUME_SHAPES = ((BLOCK_LAYOUT, 16 * MIB, 6), (SECTOR_LAYOUT, MIB, 6), (UNALIGNED_LAYOUT, MIB, 6),
                 (BLOCK_LAYOUT, 4 * MIB, 48))
SEGMENT_SIZE = MIB
# Each has a boundary between segments, and a resize of the last two adds a segment.
SEGMENTED_VOLUME_SHAPES = ((BLOCK_LAYOUT, 16 * MIB, 6), (BLOCK_LAYOUT, 4 * MIB, 48),
                           (SECTOR_LAYOUT, 2 * MIB, 6), (UNALIGNED_LAYOUT, 2 * MIB - BLOCK_SIZE, 6))
NBD, VHOST_USER_BLK = "nbd", "vhost-user-blk"
ZONE = "a"
HEALTHY_ZONE = "b"
# Of the healthy zone, the API and its probe, which would share no host with the faulty zone.
HEALTHY_ZONE_NICENESS = -12
PROBE_INTERVAL_SECONDS = 0.05
EXPLANATION_INTERVAL_SECONDS = 7
# A copy that is kept for any other reason must be released without an operator.
OPERATOR_REASONS = ("later_writes", "other_history")


def log_event(message: str) -> None:
    logging.getLogger(__name__).info("%.4f %s", time.monotonic(), message)


@dataclass
class Volume:
    name: str
    layout: Layout
    size_bytes: int
    queue_depth: int
    agent: str
    id: str = ""
    attachment: int = 0
    uri: str = ""
    client: Client | None = None
    is_destination: bool = False  # Of a live migration.
    protocol: str = NBD  # With another one, `uri` is the path of its socket.


class Testbed:
    def __init__(self, cluster: Cluster, seed: int, requests_per_second: float,
                 has_segments: bool) -> None:
        self.has_segments = has_segments
        self.encrypts_all_volumes = False
        shapes = SEGMENTED_VOLUME_SHAPES if has_segments else VOLUME_SHAPES
        self.cluster = cluster
        self.seed = seed
        self.requests_per_second = requests_per_second
        self.record = Record()
        self.volumes = [Volume(f"volume-{index}", *shape, AGENTS[index % len(AGENTS)])
                        for index, shape in enumerate(shapes)]
        self.client_indexes = itertools.count(1)
        self.creation_numbers = itertools.count(seed)
        self.is_finished = threading.Event()
        self.disk_images: dict[str, Path] = {}
        # Of the previous episode and the present one.
        self.server_pids: deque[dict[str, int]] = deque(maxlen=2)
        self.rolled_back_servers: deque[set[str]] = deque(maxlen=2)

    def choose_encryption_options(self) -> list[str]:
        """Encrypts every second volume, and the seed decides which."""
        return ["--encrypt"] if self.cluster.key_file and next(self.creation_numbers) % 2 else []

    def enable_default_encryption(self) -> None:
        self.cluster.run_client("encryption", "set-default", "on", "--zone", ZONE)
        self.encrypts_all_volumes = True

    def expect_no_plaintext(self, directory: Path) -> None:
        """Has no effect in a run with plaintext volumes, whose cells have the same data."""
        if self.encrypts_all_volumes:
            self.expect_outcome(f"the files in {directory} with plaintext",
                                list_plaintext_files(directory), [])

    def create_volume(self, volume: Volume) -> None:
        self.create_idle_volume(volume)
        self.start_client(volume, should_fill=True)

    def create_idle_volume(self, volume: Volume) -> None:
        volume_id = self.cluster.run_client(
            "volume", "create", volume.name, "--zone", ZONE, "--size", str(volume.size_bytes),
            *["--segment-size", str(SEGMENT_SIZE)] * self.has_segments,
            *self.choose_encryption_options())["id"]
        log_event(f"created {volume.name} as {volume_id}")
        self.record.volumes[volume_id] = VolumeHistory(volume.layout.cells_per_block)
        if self.has_segments:
            cell_count = volume.layout.get_cell_count(SEGMENT_SIZE)
            self.record.volumes[volume_id].cells_per_segment = cell_count
        volume.id = volume_id
        self.attach_volume(volume)

    def request_export(self, volume: Volume, agent: str, *options: str) -> str:
        if volume.protocol != NBD:  # The previous release lacks the option.
            options += ("--protocol", volume.protocol)
        reply = self.cluster.run_client("volume", "attach", volume.id, *options, agent=agent)
        return str(reply["nbd_uri" if volume.protocol == NBD else "vhost_user_socket"])

    def attach_volume(self, volume: Volume) -> None:
        volume.uri = self.request_export(volume, volume.agent)
        volume.attachment += 1

    def start_client(self, volume: Volume, should_fill: bool = False,
                     is_read_only: bool = False) -> None:
        index = next(self.client_indexes)
        volume.client = Client(ClientOptions(
            index, self.seed * 1000 + index, volume.uri, volume.attachment, volume.layout,
            volume.size_bytes, self.requests_per_second, volume.queue_depth, should_fill,
            self.cluster.directory / f"client-{index}.pickle", is_read_only, volume.is_destination,
            self.record.volumes[volume.id].cells_per_segment),
            Workload if volume.protocol == NBD else VhostUserWorkload)

    def stop_client(self, volume: Volume) -> None:
        client, volume.client = volume.client, None
        if client:
            self.record.volumes[volume.id].operations += client.stop()

    def set_budget(self, budget: str, *options: str) -> None:
        log_event(f"budget {budget} {' '.join(options)}")
        self.cluster.run_client("recovery", "set-budget", "--zone", ZONE, budget, *options)

    def expect_outcome(self, description: str, actual: object, expected: object) -> None:
        self.record.outcomes.append(Outcome(description, actual, expected))

    def expect_refusal(self, description: str, *arguments: str, agent: str = AGENTS[0]) -> None:
        try:
            self.cluster.run_client(*arguments, agent=agent)
        except CommandError as error:
            log_event(str(error))
        else:
            self.expect_outcome(description, "success", "a refusal")

    def expect_service(self, kind: Kind, fault: str, volume_count: int | None = None) -> None:
        """Waits for a new request of `kind` to succeed on the first `volume_count` volumes."""
        self.expect_volume_service(self.volumes[:volume_count], kind, fault)

    def expect_volume_service(self, volumes: list[Volume], kind: Kind, fault: str) -> None:
        start = time.monotonic()
        with contextlib.suppress(TimeoutError):  # check_availability reports it.
            wait_until(lambda: all(volume.client and volume.client.has_succeeded_since(kind, start)
                                   for volume in volumes), RECOVERY_TIMEOUT_SECONDS, fault)
        period = ServicePeriod(kind, start, time.monotonic(), fault)
        log_event(f"waited {period.end - start:.2f} s for a {kind.value} during {fault}")
        for volume in volumes:
            self.record.volumes[volume.id].service_periods.append(period)

    def observe_memberships(self) -> None:
        api = ApiConnection(self.cluster)
        while not self.is_finished.wait(0.1):
            for volume_id in [volume.id for volume in self.volumes]:
                start = time.monotonic()
                if reply := api.call("GET", f"/v1/volumes/{volume_id}"):
                    end = time.monotonic()
                    # A segment has no epoch while a rebuild lacks its record.
                    self.record.volumes[volume_id].memberships += [
                        Membership(start, end, pair["epoch"], (pair["primary"], pair["mirror"]),
                                   index)
                        for index, pair in enumerate(self.list_pairs(reply)) if pair["epoch"]]

    def list_pairs(self, configuration: Any) -> list[Any]:
        return list(configuration["segments"]) if self.has_segments else [configuration]

    def make_segment_option(self, segment_index: int) -> list[str]:
        return ["--segment", str(segment_index)] * self.has_segments

    def probe_healthy_zone(self) -> None:
        """Takes volumes through their life cycle. A failed call skips the rest of its cycle."""
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), HEALTHY_ZONE_NICENESS)
        api = ApiConnection(self.cluster)
        collection = f"/v1/zones/{HEALTHY_ZONE}/volumes"
        for index in itertools.count():
            path = f"{collection}/probe-{index}"
            for name, method, target, body in (
                    ("create", "POST", collection, {"name": f"probe-{index}", "size_bytes": MIB}),
                    ("attach", "POST", f"{path}/attach", {"host": "probe"}),
                    ("show", "GET", path, None),
                    ("detach", "POST", f"{path}/detach", {"host": "probe"}),
                    ("delete", "DELETE", path + "?purge=true",
                     None)):
                if self.is_finished.wait(PROBE_INTERVAL_SECONDS):
                    return
                start = time.monotonic()
                is_successful = api.call(method, target, body) is not None
                self.record.healthy_zone_calls.append(
                    ApiCall(name, start, time.monotonic(), is_successful))
                if not is_successful:
                    break

    def wait_for_recovery(self, expected_exit: str = "") -> None:
        """Waits until every volume acknowledges a new write and is then reported healthy."""
        start = time.monotonic()
        explanation_time = start + EXPLANATION_INTERVAL_SECONDS
        api = ApiConnection(self.cluster)

        def is_recovered(volume: Volume) -> bool:
            if volume.client and not volume.client.has_succeeded_since(Kind.WRITE, start):
                return False
            reply = api.call("GET", f"/v1/volumes/{volume.id}")
            return bool(reply and reply["health"] == "healthy")

        def are_all_recovered() -> bool:
            nonlocal explanation_time
            volume = next(itertools.filterfalse(is_recovered, self.volumes), None)
            if volume and time.monotonic() > explanation_time:
                explanation_time += EXPLANATION_INTERVAL_SECONDS
                log_event(f"waiting for {api.call('GET', f'/v1/volumes/{volume.id}/explanation')}")
            return volume is None

        try:
            wait_until(are_all_recovered, RECOVERY_TIMEOUT_SECONDS,
                       "all volumes to be healthy and writable")
        finally:
            self.record.unexpected_exits += [
                name for name, process in self.cluster.get_processes().items()
                if process["pid"] is None and name != expected_exit]
        self.record.recovery_seconds.append(time.monotonic() - start)
        log_event(f"recovered in {time.monotonic() - start:.2f} s")

    def get_server_pids(self) -> dict[str, int]:
        return {name: process["pid"] for name, process in self.cluster.get_processes().items()
                if process["role"] == "server"}

    def prioritize_healthy_zone(self) -> None:
        """Has no effect without root."""
        for name, process in self.cluster.get_processes().items():
            if name == API or process["zone"] == HEALTHY_ZONE:
                with contextlib.suppress(PermissionError):
                    set_session_niceness(process["pid"], HEALTHY_ZONE_NICENESS)

    def begin_episode(self) -> None:
        self.prioritize_healthy_zone()  # The previous episode may have restarted the API.
        self.server_pids.append(self.get_server_pids())
        self.rolled_back_servers.append(set())

    def list_kept_copies(self, volume: Volume) -> list[Any]:
        reply = self.cluster.run_client("volume", "explain", volume.id)
        return list(reply["kept_copies"])

    def discard_kept_copies(self) -> None:
        """Acts as the operator for the copies that need one. check_kept_copies judges them."""
        for volume in self.volumes:
            for copy in self.list_kept_copies(volume):
                if copy["reason"] not in OPERATOR_REASONS:
                    continue
                log_event(f"discard {copy} of {volume.id}")
                restarts = self.get_server_pids().items() - self.server_pids[0].items()
                self.record.kept_copies.append(KeptCopy(
                    volume.id, copy["server"], copy["reason"], {name for name, _ in restarts},
                    any(copy["server"] in names for names in self.rolled_back_servers)))
                options = ["--epoch", str(copy["member_epoch"]), "--last-sequence",
                           str(copy["last_sequence"])]
                options += ["--set-aside"] if copy.get("is_set_aside") else []
                self.cluster.run_client("volume", "discard-copy", volume.id, "--from",
                                        copy["server"], "--accept-data-loss", *options,
                                        *self.make_segment_option(copy["segment"]))

    def measure_leaked_space(self) -> None:
        expected_bytes = 2 * CHUNK_SIZE * sum(
            math.ceil(volume.size_bytes / CHUNK_SIZE) for volume in self.volumes)

        def is_space_released() -> bool:
            self.discard_kept_copies()
            status = self.cluster.run_client("recovery", "status", "--zone", ZONE)
            self.record.leaked_bytes = status["provisioned_bytes"] - expected_bytes
            return self.record.leaked_bytes == 0

        wait_until(is_space_released, RECOVERY_TIMEOUT_SECONDS, "the release of unused replicas")

    def export_replica(self, volume_id: str, data_directory: Path, segment_index: int = 0,
                       has_segments: bool | None = None) -> bytes:
        """`has_segments` is for a volume whose layout does not follow `--segments`."""
        options = ["--segment", str(segment_index)] * (
            self.has_segments if has_segments is None else has_segments)
        if self.cluster.key_file:
            options += ["--key-file", str(self.cluster.key_file)]
        image_path = self.cluster.directory / "export.raw"
        # Only the later release reads the disks of both.
        program = next(iter(self.cluster.upgraded_programs.values()), None)
        try:
            self.cluster.run_program("volume", "export", volume_id, "--output", str(image_path),
                                     "--disk", str(data_directory / "disk"), *options,
                                     program=program)
            return image_path.read_bytes()
        finally:
            image_path.unlink(missing_ok=True)

    def record_image(self, volume: Volume, image: bytes, start: float, end: float,
                     is_snapshot: bool = False) -> None:
        """Records `image` as a read of the whole volume."""
        values = volume.layout.decode_cells(
            0, volume.layout.get_cell_count(volume.size_bytes), image)
        self.record.volumes[volume.id].operations.append(
            Operation(Kind.READ, volume.attachment, 0, values, start, end, None, is_snapshot))

"""A volume with one sequential writer, so that its exact content is known at all times.

The volumes under load are soon rewritten, which hides a block that a copy has missed.
"""

import contextlib
import itertools
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.client import connect_to_export
from independent.cluster import wait_until
from independent.faults import get_data_directory, interrupt_roles
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE
from independent.record import ZERO_VALUE, Comparison
from independent.testbed import MIB, SEGMENT_SIZE, ZONE, Testbed, log_event

READ_SIZE = 8 * MIB
WRITE_IDS = itertools.count(1)


def wait_for_reply(connection: Any, cookie: int) -> None:
    """Raises nbd.Error if the request has failed."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not connection.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no NBD reply within {RECOVERY_TIMEOUT_SECONDS} s")
        connection.poll(100)


def decode_image(image: bytes) -> list[int]:
    return BLOCK_LAYOUT.decode_cells(0, len(image) // BLOCK_SIZE, image)


def read_export(uri: str) -> bytes:
    connection = connect_to_export(uri)
    size_bytes = connection.get_size()
    buffers = []
    for offset in range(0, size_bytes, READ_SIZE):
        buffers.append(bytearray(min(READ_SIZE, size_bytes - offset)))
        wait_for_reply(connection, connection.aio_pread(buffers[-1], offset))
    connection.shutdown()
    return b"".join(buffers)


def read_detached(testbed: Testbed, name: str) -> bytes:
    """`name` is the id of a detached volume, or ID@SNAPSHOT."""
    image = read_export(testbed.cluster.run_client(
        "volume", "attach", name, *["--read-only"] * ("@" in name))["nbd_uri"])
    testbed.cluster.run_client("volume", "detach", name, "--force")
    return image


def compare_content(testbed: Testbed, description: str, image: bytes,
                    expected_values: list[int]) -> None:
    pairs = itertools.zip_longest(decode_image(image), expected_values)
    testbed.record.comparisons.append(Comparison(
        f"{description} at {time.monotonic():.4f}",
        {block: pair for block, pair in enumerate(pairs) if pair[0] != pair[1]}))


@dataclass
class ModeledVolume:
    testbed: Testbed
    id: str
    values: list[int]  # The id of the last write to each block.
    uri: str = ""
    snapshots: dict[str, list[int]] = field(default_factory=dict)

    def attach_volume(self) -> None:
        self.uri = self.testbed.cluster.run_client("volume", "attach", self.id)["nbd_uri"]

    def detach_volume(self) -> None:
        self.testbed.cluster.run_client("volume", "detach", self.id, "--force")

    def delete_volume(self) -> None:
        self.detach_volume()
        self.testbed.cluster.run_client("volume", "delete", self.id, "--purge")

    def get_configuration(self) -> Any:
        return self.testbed.cluster.run_client("volume", "show", self.id)

    def set_content(self, values: list[int], block_count: int) -> None:
        self.values = values + [ZERO_VALUE] * (block_count - len(values))

    def update_blocks(self, generator: random.Random, request_count: int) -> None:
        """Writes, trims or zeroes random ranges."""
        connection = connect_to_export(self.uri)
        for _ in range(request_count):
            block = generator.randrange(len(self.values))
            count = min(generator.choice((1, 3, 20, 64, 200)), len(self.values) - block)
            values = [next(WRITE_IDS) if generator.random() < 0.7 else ZERO_VALUE] * count
            if values[0] == ZERO_VALUE:
                send_request = generator.choice((connection.aio_trim, connection.aio_zero))
                cookie = send_request(count * BLOCK_SIZE, block * BLOCK_SIZE)
            else:
                cookie = connection.aio_pwrite(
                    bytearray(BLOCK_LAYOUT.encode_cells(block, values)), block * BLOCK_SIZE)
            wait_for_reply(connection, cookie)
            self.values[block:block + count] = values
        connection.shutdown()

    def wait_until_healthy(self) -> None:
        """Includes the snapshots."""
        def is_healthy() -> bool:
            snapshots = self.testbed.cluster.run_client("snapshot", "list", self.id)["snapshots"]
            return all(entry["health"] == "healthy"
                       for entry in (self.get_configuration(), *snapshots))

        wait_until(is_healthy, RECOVERY_TIMEOUT_SECONDS, f"{self.id} and its snapshots to heal")

    def compare_reads(self) -> None:
        compare_content(self.testbed, self.id, read_export(self.uri), self.values)
        for name, values in self.snapshots.items():
            compare_content(self.testbed, name, read_detached(self.testbed, name), values)

    def compare_replicas(self) -> None:
        """Kills all servers, and exports the volume from each member's disk."""
        testbed = self.testbed
        self.wait_until_healthy()
        pairs = testbed.list_pairs(self.get_configuration())
        with interrupt_roles(testbed, ["server"], "kill"):
            for role in ("primary", "mirror"):
                compare_content(testbed, f"the {role} of {self.id}", b"".join(
                    testbed.export_replica(self.id, get_data_directory(testbed, pair[role]), index)
                    for index, pair in enumerate(pairs)), self.values)


@contextlib.contextmanager
def create_modeled_volume(testbed: Testbed, generator: random.Random, size_bytes: int,
                          has_segments: bool) -> Iterator[ModeledVolume]:
    volume_id = testbed.cluster.run_client(
        "volume", "create", f"modeled-{generator.getrandbits(32)}", "--zone", ZONE, "--size",
        str(size_bytes), *["--segment-size", str(SEGMENT_SIZE)] * has_segments,
        *testbed.choose_encryption_options())["id"]
    log_event(f"created the modeled volume {volume_id}")
    volume = ModeledVolume(testbed, volume_id, [ZERO_VALUE] * (size_bytes // BLOCK_SIZE))
    volume.attach_volume()
    volume.update_blocks(generator, 60)
    yield volume
    volume.delete_volume()

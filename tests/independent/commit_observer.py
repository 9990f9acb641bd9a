"""Samples the committed configurations in etcd, which the API may report a lease term late.

The reads are linearizable, so a configuration that replaces a sampled one committed after the
sample's start. A watch would give only the latest time of a commit, and P3 needs the earliest.
"""

import base64
import contextlib
import functools
import http.client
import itertools
import json
import ssl
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

from harness.namespace import enter_namespace
from independent.record import Membership
from independent.testbed import ZONE, Testbed

SAMPLE_INTERVAL_SECONDS = 0.005
# Between the stored samples of an unchanged configuration. Its first and last are always stored.
STORED_INTERVAL_SECONDS = 0.1
READ_TIMEOUT_SECONDS = 0.25
MAX_SEGMENT_COUNT = 1024  # A segment's id is its volume's id plus its index.


class PairRecord(NamedTuple):
    pair_id: int
    version: int
    epoch: int
    node_ids: tuple[int, int]
    is_in_force: bool


def parse_message(data: bytes) -> dict[int, list[Any]]:
    """Returns the values of a protobuf message by field number, as integers or bytes."""
    stream = iter(data)

    def read_varint(byte: int) -> int:
        return byte if byte < 0x80 else (byte & 0x7F) | read_varint(next(stream)) << 7

    fields: dict[int, list[Any]] = defaultdict(list)
    for first_byte in stream:
        number, wire_type = divmod(read_varint(first_byte), 8)
        if wire_type == 0:
            fields[number].append(read_varint(next(stream)))
        elif wire_type == 2:
            fields[number].append(bytes(itertools.islice(stream, read_varint(next(stream)))))
        else:
            value = bytes(itertools.islice(stream, {1: 8, 5: 4}[wire_type]))
            fields[number].append(int.from_bytes(value, "little"))
    return fields


@functools.lru_cache(maxsize=4096)
def parse_volume_record(data: bytes) -> PairRecord:
    fields = parse_message(data)
    pair_id, version, epoch, primary_id, mirror_id, is_deleted, is_unconfirmed = (
        sum(fields[number]) for number in (1, 2, 3, 4, 5, 13, 22))
    return PairRecord(pair_id, version, epoch, (primary_id, mirror_id),
                      not is_deleted and not is_unconfirmed)


@functools.lru_cache(maxsize=256)
def parse_node_record(data: bytes) -> tuple[int, str]:
    """Returns the node's id and its server's name."""
    member = parse_message(parse_message(parse_message(data)[1][0])[1][0])
    return member[1][0], member[2][0].decode()


def append_sample(samples: list[Membership], sample: Membership) -> None:
    if (len(samples) >= 2 and samples[-1].start - samples[-2].start < STORED_INTERVAL_SECONDS
            and len({(item.epoch, item.members) for item in (*samples[-2:], sample)}) == 1):
        samples.pop()
    samples.append(sample)


class CommitObserver:
    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.server_names: dict[int, str] = {}
        self.connections: list[http.client.HTTPSConnection] = []

    def connect_to_members(self) -> None:
        for process in self.testbed.cluster.get_processes().values():
            if process["role"] == "etcd" and process["zone"] == ZONE:
                directory = Path(process["config_path"]).parent
                context = ssl.create_default_context(cafile=directory / "ca.pem")
                context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
                self.connections.append(http.client.HTTPSConnection(
                    process["address"], timeout=READ_TIMEOUT_SECONDS, context=context))

    def read_ranges(self, ranges: list[tuple[str, str]]) -> list[list[bytes]] | None:
        """Returns the values in each range at one revision, or None if the member failed."""
        body = json.dumps({"success": [
            {"request_range": {"key": base64.b64encode(start.encode()).decode(),
                               "range_end": base64.b64encode(end.encode()).decode()}}
            for start, end in ranges]})
        connection, namespace = self.connections[0], self.testbed.cluster.router_namespace
        with contextlib.suppress(OSError, http.client.HTTPException):
            with enter_namespace(namespace) if namespace else contextlib.nullcontext():
                connection.request("POST", "/v3/kv/txn", body)
            response = connection.getresponse()
            if response.status == 200:
                return [[base64.b64decode(entry.get("value", ""))
                         for entry in reply["response_range"].get("kvs", [])]
                        for reply in json.load(response)["responses"]]
        connection.close()
        self.connections.append(self.connections.pop(0))
        return None

    def sample_commits(self) -> None:
        volume_ids = {int(volume.id.rpartition("-")[2], 16): volume.id
                      for volume in self.testbed.volumes}
        start = time.monotonic()
        values = self.read_ranges([
            ("controller/format", ""), ("controller/rebuild", ""), ("nodes/", "nodes0"),
            ("deferred/", "deferred0"),
            *((f"volumes/{number:016x}", f"volumes/{number + MAX_SEGMENT_COUNT:016x}")
              for number in volume_ids)])
        end = time.monotonic()
        if values is None:
            return
        formats, rebuilds, nodes, batches, *volumes = values
        if rebuilds or not formats or formats[0].startswith(b"restoring"):
            return  # etcd may have the outdated records of a backup.
        self.server_names.update(map(parse_node_record, nodes))
        # A pair's record is the highest version in its own key and in the deferred batches.
        records = sorted(map(parse_volume_record, itertools.chain(
            *volumes, *(parse_message(batch)[1] for batch in batches))))
        for record in {record.pair_id: record for record in records}.values():
            for number, volume_id in volume_ids.items():
                index = record.pair_id - number
                if record.is_in_force and 0 <= index < MAX_SEGMENT_COUNT:
                    primary, mirror = (self.server_names.get(id, "") for id in record.node_ids)
                    append_sample(
                        self.testbed.record.volumes[volume_id].commits.setdefault(index, []),
                        Membership(start, end, record.epoch, (primary, mirror), index))

    def observe_commits(self) -> None:
        self.connect_to_members()
        while not self.testbed.is_finished.wait(SAMPLE_INTERVAL_SECONDS):
            self.sample_commits()

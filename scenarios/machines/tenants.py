"""Fills, loads and verifies one machine's share of the volumes."""

import json
import logging
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path
from typing import Any

from harness import BINARY_DIRECTORY, Cli
from scenarios.machines.records import CLOCK_OFFSET, append_record
from scenarios.operator_api import ApiUnavailableError, OperatorApi

# Of the volumes that were created for the run. The API probes have others.
NAME_PREFIX = "tenant-"
# The most writes that one machine records. Each volume gets an equal part.
WRITE_SAMPLE_COUNT = 400_000
# Larger requests from all peers take over 0.5 s each on a slow machine, which fails its links.
FILL_REQUEST_SIZE = "256KiB"


def list_tenant_volumes(api: OperatorApi, zone: str, **filters: str) -> list[Any]:
    volumes = api.list_volumes(zone, **filters).volumes.values()
    return sorted((volume for volume in volumes if volume["name"].startswith(NAME_PREFIX)),
                  key=itemgetter("id"))


@dataclass(frozen=True)
class Tenant:
    """Uses the client library with the PEM files in `tls_directory`, or else the local agent."""

    config_path: Path
    zone: str
    tls_directory: Path | None

    def list_volumes(self, **filters: str) -> list[Any]:
        """Retries, because the API sheds calls when hundreds of machines start together."""
        while True:
            try:
                return list_tenant_volumes(OperatorApi(self.config_path), self.zone, **filters)
            except ApiUnavailableError as error:
                logging.warning("%s", error)
            time.sleep(random.uniform(1, 3))

    @contextmanager
    def attach_volumes(self, volumes: Sequence[Any]) -> Iterator[list[Any]]:
        yield [{"id": volume["id"]} | self._change_attachment(volume["id"], "attach")
               for volume in volumes]
        for volume in volumes:
            self._change_attachment(volume["id"], "detach")

    def run_generator(self, attachments: Sequence[Any], *options: object) -> Any:
        """Returns the generator's report. SIGTERM ends its load phase, and SIGUSR1 sets a mark."""
        if self.tls_directory is not None:
            options += ("--tls-directory", self.tls_directory)
        with tempfile.TemporaryDirectory() as directory:
            volume_path, report_path = Path(directory, "volumes"), Path(directory, "report")
            volume_path.write_text("".join(json.dumps(volume) + "\n" for volume in attachments))
            command = (BINARY_DIRECTORY / "bulkhead-load", "--volumes", volume_path, "--output",
                       report_path, "--threads", 1, *options)
            with subprocess.Popen([str(argument) for argument in command]) as generator:
                for number in (signal.SIGTERM, signal.SIGUSR1):
                    signal.signal(number, lambda number, _: generator.send_signal(number))
            return json.loads(report_path.read_text())

    def _change_attachment(self, volume_id: str, verb: str) -> Any:
        if self.tls_directory is None:
            return Cli(self.config_path).run("volume", verb, volume_id)
        for _ in range(20):
            with suppress(ApiUnavailableError):
                return self._call_api(volume_id, verb)
            time.sleep(random.uniform(1, 3))
        return self._call_api(volume_id, verb)

    def _call_api(self, volume_id: str, verb: str) -> Any:
        return OperatorApi(self.config_path).call(
            "POST", f"/v1/volumes/{volume_id}/{verb}", {"host": socket.gethostname()})


def sweep_volumes(
    tenant: Tenant, servers: Sequence[Any], fill_size: int | None, output_directory: Path,
    is_filled: bool,
) -> None:
    """Fills, unless `is_filled`, and reads back the volumes whose primary is one of `servers`."""
    volumes = [volume for server in servers for volume in tenant.list_volumes(server=server["name"])
               if volume["primary"] == server["name"]]
    if not volumes:
        return
    with tenant.attach_volumes(volumes) as attachments:
        report = tenant.run_generator(
            [attachment | {"prefill_bytes": fill_size or volume["size_bytes"]}
             for attachment, volume in zip(attachments, volumes)],
            "--iops", 0, "--duration", "1ms", "--prefill-request-size", FILL_REQUEST_SIZE,
            *(["--prefilled"] if is_filled else []))
        append_record(output_directory, "verify" if is_filled else "fill",
                      summary=report["summary"], violations=report["violations"],
                      volume_ids=[volume["id"] for volume in volumes])


def record_digests(servers: Sequence[Any], output_directory: Path) -> None:
    """The `servers` must be stopped."""
    names = {server["data_path"]: server["name"] for server in servers}
    output = subprocess.run([BINARY_DIRECTORY / "bulkhead-replica-digest", *names],
                            check=True, stdout=subprocess.PIPE, text=True).stdout
    for replica in map(json.loads, output.splitlines()):
        append_record(output_directory, "digest", server=names[replica.pop("path")], **replica)


def apply_load(
    tenant: Tenant, name_prefix: str, seed: int, writer_fraction: float, iops_per_volume: float,
    fill_size: int | None, output_directory: Path,
) -> None:
    """Runs until SIGTERM. SIGUSR1 makes every writer write at once."""
    volumes = tenant.list_volumes(search=name_prefix)
    writers = random.Random(seed).sample(volumes, round(writer_fraction * len(volumes)))
    with tenant.attach_volumes(writers) as attachments:
        record_load(output_directory, tenant.run_generator(
            attachments, "--iops", iops_per_volume * len(volumes), "--seed", seed,
            "--write-at-mark", "--record-writes", "--stall-threshold", "100ms",
            "--progress-timeout", "300s",
            *(["--working-set", f"{fill_size}B"] if fill_size else [])))


def record_load(output_directory: Path, report: Any) -> None:
    def convert_waits(waits: list[list[float]]) -> list[list[float]]:
        return [[round(bound + CLOCK_OFFSET, 4) for bound in wait] for wait in waits]

    append_record(output_directory, "load", summary=report["summary"],
                  violations=report["violations"], start=report["start"] + CLOCK_OFFSET)
    for volume in report["volumes"]:
        writes = volume["writes"]
        sample = random.sample(
            writes, min(len(writes), WRITE_SAMPLE_COUNT // len(report["volumes"])))
        append_record(
            output_directory, "writer", id=volume["id"], writes=convert_waits(sorted(sample)),
            weight=len(writes) / max(len(sample), 1),
            **{kind: {"intervals": convert_waits(volume[kind]["intervals"])}
               for kind in ("write_stall", "read_stall")})

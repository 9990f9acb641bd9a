"""Fills, loads and verifies one machine's share of the volumes."""

import json
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from operator import itemgetter
from pathlib import Path
from typing import Any

from harness import BINARY_DIRECTORY
from scenarios.machines.records import CLOCK_OFFSET, append_record
from scenarios.operator_api import ApiUnavailableError, OperatorApi

# Of the volumes that `bulkhead-api-load bulk` created for the run. The API probes have others.
NAME_PREFIX = "tenant-"
WRITER_FRACTION = 0.25
IOPS_PER_VOLUME = 2.9


def list_tenant_volumes(api: OperatorApi, zones: Sequence[str]) -> list[Any]:
    volumes = (volume for zone in zones for volume in api.list_volumes(zone).volumes.values())
    return sorted((volume for volume in volumes if volume["name"].startswith(NAME_PREFIX)),
                  key=itemgetter("id"))


def wait_for_detach(api: OperatorApi, zones: Sequence[str], host: str) -> list[Any]:
    """Returns the volumes once the phase that attached them to `host` has ended on all machines."""
    while True:
        with suppress(ApiUnavailableError):
            volumes = list_tenant_volumes(api, zones)
            if all(volume["attached_host"] != host for volume in volumes):
                return volumes
        time.sleep(2)


@contextmanager
def attach_volumes(api: OperatorApi, volumes: Sequence[Any], host: str) -> Iterator[list[Any]]:
    yield [api.call("POST", f"/v1/volumes/{volume['id']}/attach", {"host": host})
           for volume in volumes]
    for volume in volumes:
        api.call("POST", f"/v1/volumes/{volume['id']}/detach", {"host": host})


def run_generator(attachments: Sequence[Any], tls_directory: Path, *options: object) -> Any:
    """Returns the generator's report. SIGTERM ends its load phase."""
    with tempfile.TemporaryDirectory() as directory:
        volume_path, report_path = Path(directory, "volumes.jsonl"), Path(directory, "report.json")
        volume_path.write_text("".join(json.dumps(volume) + "\n" for volume in attachments))
        command = (BINARY_DIRECTORY / "bulkhead-load", "--volumes", volume_path, "--output",
                   report_path, "--tls-directory", tls_directory, "--threads", 1, *options)
        with subprocess.Popen([str(argument) for argument in command]) as generator:
            signal.signal(signal.SIGTERM, lambda *_: generator.terminate())
        return json.loads(report_path.read_text())


def sweep_volumes(
    api: OperatorApi, server: Any, tls_directory: Path, output_directory: Path, is_filled: bool
) -> None:
    """Fills, unless `is_filled`, and reads back the volumes whose primary is the local `server`."""
    volumes = [volume for volume in wait_for_detach(api, [server["zone"]], "load")
               if volume["primary"] == server["name"]]
    if not volumes:
        return
    with attach_volumes(api, volumes, "sweep") as attachments:
        report = run_generator(
            attachments, tls_directory, "--prefill", f"{volumes[0]['size_bytes']}B", "--iops", 0,
            "--duration", "1ms", *(["--prefilled"] if is_filled else []))
        append_record(output_directory, "verify" if is_filled else "fill",
                      summary=report["summary"], violations=report["violations"],
                      volume_ids=[volume["id"] for volume in volumes])


def record_digests(server: Any, output_directory: Path) -> None:
    """The local `server` must be stopped."""
    output = subprocess.run([BINARY_DIRECTORY / "bulkhead-replica-digest", server["data_path"]],
                            check=True, stdout=subprocess.PIPE, text=True).stdout
    for replica in map(json.loads, output.splitlines()):
        append_record(output_directory, "digest", server=server["name"], **replica)


def apply_load(
    api: OperatorApi, zones: Sequence[str], share_index: int, share_count: int,
    tls_directory: Path, output_directory: Path,
) -> None:
    """Runs until SIGTERM."""
    volumes = wait_for_detach(api, zones, "sweep")[share_index::share_count]
    writers = random.Random(share_index).sample(volumes, round(WRITER_FRACTION * len(volumes)))
    with attach_volumes(api, writers, "load") as attachments:
        record_load(output_directory, run_generator(
            attachments, tls_directory, "--iops", IOPS_PER_VOLUME * len(volumes),
            "--seed", share_index, "--record-writes", "--stall-threshold", "100ms"))


def record_load(output_directory: Path, report: Any) -> None:
    def convert_waits(waits: list[list[float]]) -> list[list[float]]:
        return [[round(bound + CLOCK_OFFSET, 4) for bound in wait] for wait in waits]

    append_record(output_directory, "load", summary=report["summary"],
                  violations=report["violations"], start=report["start"] + CLOCK_OFFSET)
    for volume in report["volumes"]:
        append_record(
            output_directory, "writer", id=volume["id"], writes=convert_waits(volume["writes"]),
            **{kind: {"intervals": convert_waits(volume[kind]["intervals"])}
               for kind in ("write_stall", "read_stall")})

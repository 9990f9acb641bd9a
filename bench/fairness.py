"""Measures a quiet tenant's latency beside another tenant's load, for each program in turn."""

import argparse
import asyncio
import contextlib
import functools
import http.client
import itertools
import json
import multiprocessing
import os
import socket
import ssl
import struct
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import nbd

from bench.measurement import Job, format_range, has_purge_option, print_header, print_row, run_fio
from harness import KIB, MIB, Cluster
from harness.api import Api
from harness.cli import BINARY_DIRECTORY, Cli

VOLUMES_PATH = "/v1/zones/a/volumes"
FLOOD_VOLUME_COUNT = 16
FLOOD_VOLUME_SIZE = 64 * MIB
SPARSE_VOLUME_SIZE = 1024 * MIB
WARMUP_SECONDS = 1
NBD_READ, NBD_BLOCK_STATUS = 0, 7

# Runs for the given seconds, and returns its requests per second.
Flood = Callable[[float], float]


@dataclass(frozen=True)
class ProgramCli(Cli):
    program: Path = Path()

    @property
    def executable(self) -> Path:
        return self.program


class ApiConnection:
    def __init__(self, api: Api) -> None:
        self.headers = {"Authorization": f"Bearer {api.token}"}
        self.connection = http.client.HTTPSConnection(
            api.address, context=ssl.create_default_context(cafile=api.ca_path), timeout=30)

    def send_request(self, method: str, path: str, body: Any = None) -> int:
        self.connection.request(method, path, body and json.dumps(body), self.headers)
        response = self.connection.getresponse()
        response.read()
        return response.status


def connect_nbd(uri: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(uri)
    return handle


def stay_idle(seconds: float) -> float:
    time.sleep(seconds)
    return 0


def run_fio_flood(job: Job, uris: list[str], seconds: float) -> float:
    return run_fio(job, [f"--uri={uri}" for uri in uris], seconds, "--ioengine=nbd").iops


def pipeline_requests(uri: str, command: int, length: int, reads_replies: bool,
                      seconds: float) -> float:
    handle = connect_nbd(uri)
    requests = struct.pack(">IHHQQI", 0x25609513, 0, command, 0, 0, length) * 64
    batch_count = 0
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.setblocking(True)

        def discard_replies() -> None:
            with contextlib.suppress(OSError):
                while connection.recv(MIB):
                    pass

        if reads_replies:
            threading.Thread(target=discard_replies, daemon=True).start()
        threading.Timer(seconds, connection.shutdown, [socket.SHUT_RDWR]).start()
        with contextlib.suppress(OSError):
            while True:
                connection.sendall(requests)
                batch_count += 1
    return 64 * batch_count / seconds


def repeat_create(api: Api, body: str, connection_count: int, seconds: float) -> float:
    request = (f"POST {VOLUMES_PATH} HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {api.token}\r\n"
               f"Content-Length: {len(body)}\r\n\r\n{body}").encode()
    host, port = api.address.rsplit(":", 1)
    context = ssl.create_default_context(cafile=api.ca_path)
    deadline = time.monotonic() + seconds

    async def run_connection() -> int:
        reader, writer = await asyncio.open_connection(host, port, ssl=context)
        reply_count = 0
        while time.monotonic() < deadline:
            writer.write(request)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
            reply_count += 1
        return reply_count

    async def run_connections() -> int:
        return sum(await asyncio.gather(*(run_connection() for _ in range(connection_count))))

    return asyncio.run(run_connections()) / seconds


def create_and_delete(api: Api, has_purge: bool, seconds: float) -> float:
    connection, deadline = ApiConnection(api), time.monotonic() + seconds
    query = "?purge=true" if has_purge else ""
    cycle_count = 0
    while time.monotonic() < deadline:
        statuses = (
            connection.send_request("POST", VOLUMES_PATH, {"name": "brief", "size_bytes": MIB}),
            connection.send_request("DELETE", f"{VOLUMES_PATH}/brief{query}"))
        if statuses != (201, 200):
            raise RuntimeError(f"create and delete returned {statuses}, expected (201, 200)")
        cycle_count += 1
    return cycle_count / seconds


def attach_volume(cluster: Cluster, api: Api, agent: str, name: str, size: int) -> str:
    """Creates a volume with the token of `api`, and returns its NBD URI."""
    assert ApiConnection(api).send_request(
        "POST", VOLUMES_PATH, {"name": name, "size_bytes": size}) == 201
    config_path = cluster.create_cli_for_agent(agent).config_path
    assert config_path is not None
    config_path.write_text(config_path.read_text().replace(Api.load(config_path).token, api.token))
    cli = ProgramCli(config_path, program=cluster.cli.executable)
    return str(cli.run("volume", "attach", f"a/{name}")["nbd_uri"])


def prepare_cases(cluster: Cluster) -> dict[str, tuple[Callable[[], object] | None, Flood]]:
    """Returns the quiet tenant's request and the other tenant's load, by name."""
    operator = Api.load(cluster.config_path)
    loud, quiet = (Api(operator.address, operator.ca_path,
                       cluster.cli.run("token", "issue", name)["token"]) for name in "lq")
    uris = [attach_volume(cluster, loud, "agent-1", f"flood{index}", FLOOD_VOLUME_SIZE)
            for index in range(FLOOD_VOLUME_COUNT)]
    sparse_uri = attach_volume(cluster, loud, "agent-1", "sparse", SPARSE_VOLUME_SIZE)
    sparse_volume = connect_nbd(sparse_uri)
    for offset in range(0, SPARSE_VOLUME_SIZE, 256 * KIB):
        sparse_volume.pwrite(b"s" * 4 * KIB, offset)
    sparse_volume.shutdown()
    for uri, offset in itertools.product(uris, range(0, FLOOD_VOLUME_SIZE, 16 * MIB)):
        connect_nbd(uri).pwrite(b"f" * 16 * MIB, offset)
    neighbor = connect_nbd(attach_volume(cluster, quiet, "agent-2", "neighbor", MIB))

    def write_block() -> None:
        neighbor.pwrite(b"n" * 4 * KIB, 0)

    def call_api(*arguments: Any) -> int:
        return connect_quiet_api().send_request(*arguments)

    connect_quiet_api = functools.cache(lambda: ApiConnection(quiet))
    get_volume = functools.partial(call_api, "GET", f"{VOLUMES_PATH}/neighbor")
    oversized = {"name": "oversized", "size_bytes": 1024 * 1024 * MIB}
    nested_body = '{"a":' + "[" * 4000 + "]" * 4000 + "}"
    cases: dict[str, tuple[Callable[[], object] | None, Flood]] = {
        "write-quiet": (write_block, stay_idle),
        "write-block-status": (write_block, functools.partial(
            pipeline_requests, sparse_uri, NBD_BLOCK_STATUS, SPARSE_VOLUME_SIZE, True)),
        "write-unread-replies": (write_block, functools.partial(
            pipeline_requests, uris[0], NBD_READ, MIB, False)),
        "api-quiet": (get_volume, stay_idle),
        "api-invalid-bodies": (
            get_volume, functools.partial(repeat_create, loud, nested_body, 200)),
        "api-tombstones": (get_volume, functools.partial(
            create_and_delete, loud, has_purge_option(cluster.cli))),
        "api-full-zone": (functools.partial(call_api, "POST", VOLUMES_PATH, oversized),
                          functools.partial(repeat_create, loud, json.dumps(oversized), 50)),
    }
    for job in (Job("1m-x1", "write", MIB, 1, 16), Job("1m-x16", "write", MIB, 16, 16),
                Job("4k-x16", "randwrite", 4 * KIB, 16, 32),
                Job("1m-reads-x16", "read", MIB, 16, 16)):
        flood = functools.partial(run_fio_flood, job, uris)
        cases |= {f"write-{job.name}": (write_block, flood), f"peak-{job.name}": (None, flood)}
    return cases


def measure_case(send_request: Callable[[], object] | None, flood: Flood,
                 seconds: float) -> tuple[float, float, float]:
    """Returns the median and p99 of `send_request` in milliseconds, and the flood's rate."""
    if send_request is None:
        return 0, 0, flood(seconds)
    latencies = []
    with multiprocessing.Pool(1) as pool:
        rate = pool.apply_async(flood, [seconds + WARMUP_SECONDS])
        measured_from = time.monotonic() + WARMUP_SECONDS
        while (started_at := time.monotonic()) < measured_from + seconds:
            send_request()
            if (finished_at := time.monotonic()) > measured_from:
                latencies.append(1000 * (finished_at - started_at))
            time.sleep(0.002)
        latencies.sort()
        return latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100], rate.get()


@contextlib.contextmanager
def start_cluster(program: Path, parent_directory: Path | None) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="fairness-bench-", dir=parent_directory) as directory:
        cluster = Cluster(Path(directory) / "cluster", zones=1, servers_per_zone=2, agents=2,
                          server_capacity="3GiB")
        cluster.cli = ProgramCli(cluster.config_path, program=program.resolve())
        with cluster:
            yield cluster


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.fairness", description=__doc__)
    parser.add_argument("--programs", type=Path, nargs="+", default=[BINARY_DIRECTORY / "bulkhead"])
    parser.add_argument("--cases", nargs="+", default=["write", "peak", "api"],
                        help="prefixes of the names of the cases")
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=3, help="of each run")
    options = parser.parse_args()
    print_header("Case", "Program", "Quiet tenant's p50, ms", "p99, ms", "Load's requests/s")
    with contextlib.ExitStack() as stack:
        cases = {program: prepare_cases(stack.enter_context(
            start_cluster(program, options.directory))) for program in options.programs}
        for name in cases[options.programs[0]]:
            if not name.startswith(tuple(options.cases)):
                continue
            samples = defaultdict(list)
            for program in options.programs * options.repeat_count:
                samples[program].append(measure_case(*cases[program][name], options.seconds))
            for program, values in samples.items():
                print_row(name, str(program), *map(format_range, zip(*values)))


if __name__ == "__main__":
    main()

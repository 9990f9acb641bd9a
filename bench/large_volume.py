"""Copies, promotes, compares and deletes a volume with the chunk table of terabytes of data."""

import argparse
import signal
import socket
import struct
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness import GIB, KIB, Cluster, connect_nbd, generate_data, wait_until
from harness.metrics import read_metrics

CHUNK_SIZE = 256 * KIB
BLOCK_SIZE = 4 * KIB
BATCH_REQUEST_COUNT = 512
NBD_REPLY_SIZE = 16
TIMEOUT_SECONDS = 300


def create_empty_chunks(uri: str, size: int) -> None:
    """Each write of zeros crosses a chunk boundary, so it adds two rows and no data block."""
    zeros = bytes(2 * BLOCK_SIZE)
    offsets = range(CHUNK_SIZE - BLOCK_SIZE, size, 2 * CHUNK_SIZE)
    # libnbd's Python binding is too slow for millions of requests.
    with ThreadPoolExecutor(1) as pool, socket.socket(socket.AF_UNIX) as connection:
        connection.connect(uri.split("socket=")[1])
        replies = connection.makefile("rb")
        replies.read(18)
        connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))  # NBD_OPT_EXPORT_NAME
        replies.read(10)
        pending_replies = pool.submit(replies.read, NBD_REPLY_SIZE * len(offsets))
        for start in range(0, len(offsets), BATCH_REQUEST_COUNT):
            connection.sendall(b"".join(
                struct.pack(">IHHQQI", 0x25609513, 0, 1, 0, offset, len(zeros)) + zeros
                for offset in offsets[start:start + BATCH_REQUEST_COUNT]))
        if pending_replies.result() != struct.pack(">IIQ", 0x67446698, 0, 0) * len(offsets):
            raise RuntimeError(f"a write of zeros to {uri} failed")


@contextmanager
def measure_phase(cluster: Cluster, name: str) -> Iterator[None]:
    """The metric covers one to two minutes, so a phase's figure includes earlier phases."""
    start = time.monotonic()
    yield
    end = time.monotonic()
    turns = {server.name: read_metrics(cluster, server.name)["longest_loop_turn_seconds"]
             for server in cluster.list_processes("server") if server.pid}
    print(f"{name}: {end - start:.2f} s from {start:.3f}; longest turn",
          ", ".join(f"{server} {1000 * turn:.1f} ms" for server, turn in turns.items()), flush=True)


def wait_for_standby(cluster: Cluster, server_name: str) -> None:
    wait_until(lambda: bool(cluster.get_volume("large")["standby_server"] == server_name),
               f"{server_name} has the standby", TIMEOUT_SECONDS)

    def is_copy_idle() -> bool:
        copied_bytes: int = cluster.get_recovery_status()["copied_bytes_total"]
        time.sleep(10)
        return bool(cluster.get_recovery_status()["copied_bytes_total"] == copied_bytes)

    wait_until(is_copy_idle, "the standby has caught up", TIMEOUT_SECONDS)


def measure_volume(cluster: Cluster, size: int, data_chunk_count: int) -> None:
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby", "off")
    volume = cluster.create_volume("large", size)
    print("primary", volume["primary"], "mirror", volume["mirror"], flush=True)
    uri = cluster.attach_volume("large")
    block = generate_data(BLOCK_SIZE)
    with measure_phase(cluster, "fill"):
        create_empty_chunks(uri, size)
        handle = connect_nbd(uri)
        data_offsets = range(0, size, size // CHUNK_SIZE // data_chunk_count * CHUNK_SIZE)
        for offset in data_offsets:
            handle.pwrite(block, offset)
    with measure_phase(cluster, "copy"):
        cluster.cli.run("recovery", "configure", "--zone", "a", "--standby", "on",
                        "--standby-threshold", "1MiB")
        server_names = {server.name for server in cluster.list_processes("server")}
        wait_for_standby(cluster, *server_names - {volume["primary"], volume["mirror"]})
    # The only other target is the former member, which compares its chunks with the source's.
    for role in ("mirror", "primary"):
        victim = cluster.get_volume("large")[role]
        with measure_phase(cluster, f"promote after the kill of the {role}, {victim}"):
            cluster.send_signal(signal.SIGKILL, victim)
            handle.pwrite(block, 0)
        cluster.stop_processes(victim)
        with measure_phase(cluster, "compare"):
            cluster.start_processes(victim)
            wait_for_standby(cluster, victim)
    if any(handle.pread(BLOCK_SIZE, offset) != block for offset in data_offsets[::16]):
        raise RuntimeError("a block differs from the written data")
    handle.shutdown()
    with measure_phase(cluster, "delete"):
        cluster.cli.run("volume", "detach", "large")
        cluster.cli.run("volume", "delete", "large", "--purge")
        time.sleep(20)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="needs about 2.5 GiB for each TiB")
    parser.add_argument("--gib", type=int, default=2048, help="the volume's size")
    parser.add_argument("--data-chunks", type=int, default=16384, help="chunks with a data block")
    parser.add_argument("--logs", type=Path, help="an existing directory for the daemons' logs")
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, servers_per_zone=3, metrics=True,
                  server_capacity=f"{options.gib * 3 // 2}GiB", recovery_budget="100%") as cluster):
        try:
            measure_volume(cluster, options.gib * GIB, options.data_chunks)
        finally:
            for name, text in cluster.read_logs().items() if options.logs else ():
                (options.logs / f"{name}.log").write_text(text)


if __name__ == "__main__":
    main()

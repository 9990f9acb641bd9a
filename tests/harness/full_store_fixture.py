"""Writes an archive of one store that is 92% full, for tests/unit/storage/migration_test.cc.

BULKHEAD_BUILD_DIRECTORY=BUILD_OF_THE_RELEASE PYTHONPATH=tests /usr/bin/python3 \\
    -m harness.full_store_fixture tests/fixtures/NAME.tar.xz

The archive has the server's `disk` and, for each volume, `SIZE_BYTES.tags` with the 64-bit value
that fills each block.
"""

import argparse
import itertools
import random
import shutil
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness import KIB, Cluster, connect_nbd, write_range
from harness.format_fixture import BLOCK_SIZE, run_command

CAPACITY = "16MiB"
CHUNK_SIZE = 256 * KIB
CHUNK_COUNTS = (8, 19, 32)  # 59 of 64.
OVERWRITE_COUNT = 500


class TaggedVolume:
    def __init__(self, cluster: Cluster, size: int, new_tags: Iterator[int]) -> None:
        name = f"volume-{size}"
        cluster.create_volume(name, size)
        self.size = size
        self.tags = [0] * (size // BLOCK_SIZE)
        self._handle = connect_nbd(cluster.attach_volume(name))
        self._new_tags = new_tags

    def write_blocks(self, index: int, block_count: int) -> None:
        tags = list(itertools.islice(self._new_tags, block_count))
        data = b"".join(struct.pack("<Q", tag) * (BLOCK_SIZE // 8) for tag in tags)
        write_range(self._handle, data, index * BLOCK_SIZE)
        self.tags[index:index + block_count] = tags

    def trim_blocks(self, index: int, block_count: int) -> None:
        self._handle.trim(block_count * BLOCK_SIZE, index * BLOCK_SIZE)
        self.tags[index:index + block_count] = [0] * block_count


def write_fixture(archive_path: Path, directory: Path) -> None:
    content_directory = directory / "content"
    content_directory.mkdir()
    generator = random.Random(1)
    new_tags = itertools.count(1)
    with Cluster(directory / "cluster", zones=1, servers_per_zone=2,
                 server_capacity=CAPACITY) as cluster:
        volumes = [TaggedVolume(cluster, count * CHUNK_SIZE, new_tags) for count in CHUNK_COUNTS]
        for volume in volumes:
            volume.write_blocks(0, len(volume.tags))
        # The kill precedes the checkpoint of the last mutations, so only the log has them.
        for number in range(OVERWRITE_COUNT):
            volume = generator.choice(volumes)
            block_count = generator.randint(1, 4)
            mutate_blocks = volume.trim_blocks if number % 10 == 0 else volume.write_blocks
            mutate_blocks(generator.randrange(len(volume.tags) - block_count), block_count)
        servers = cluster.list_processes("server")
        cluster.kill_processes(*(server.name for server in servers))
        shutil.move(servers[0].data_directory / "disk", content_directory)
    for volume in volumes:
        (content_directory / f"{volume.size}.tags").write_bytes(
            struct.pack(f"<{len(volume.tags)}Q", *volume.tags))
    run_command("tar", "--create", "--xz", "--sparse", "--file", archive_path,
                "--directory", content_directory, ".")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive_path", type=Path)
    with tempfile.TemporaryDirectory(prefix="fixture-") as directory:
        write_fixture(parser.parse_args().archive_path, Path(directory))


if __name__ == "__main__":
    main()

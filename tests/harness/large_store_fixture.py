"""Writes an archive of one disk whose checksum directory exceeds a block of the manifest.

BULKHEAD_BUILD_DIRECTORY=BUILD_OF_THE_RELEASE PYTHONPATH=tests /usr/bin/python3 \\
    -m harness.large_store_fixture tests/fixtures/NAME.tar.xz

The archive has the server's `disk` and the `volume_id`. Each chunk of that volume starts with
BLOCK, and is otherwise unwritten.
"""

import argparse
import tempfile
from pathlib import Path

from harness import KIB, MIB, Cluster, connect_nbd, write_range
from harness.format_fixture import run_command

BLOCK = b"x" * 4 * KIB
BLOCK_OFFSETS = range(0, 6144 * MIB, 256 * KIB)


def write_fixture(archive_path: Path, directory: Path) -> None:
    with Cluster(directory / "cluster", zones=1, servers_per_zone=2, server_capacity="7GiB",
                 set=["server.log_size_limit=6MiB"]) as cluster:
        volume = cluster.create_volume("large", BLOCK_OFFSETS.stop)
        handle = connect_nbd(cluster.attach_volume("large"))
        for offset in BLOCK_OFFSETS:
            write_range(handle, BLOCK, offset)
        server = cluster.list_processes("server")[0]
        cluster.stop_processes(server.name)
        (server.data_directory / "volume_id").write_text(volume["id"])
        run_command("tar", "--create", "--xz", "--sparse", "--file", archive_path,
                    "--directory", server.data_directory, "disk", "volume_id")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive_path", type=Path)
    with tempfile.TemporaryDirectory(prefix="fixture-") as directory:
        write_fixture(parser.parse_args().archive_path, Path(directory))


if __name__ == "__main__":
    main()

"""Writes and unpacks archives of the stored state of a small zone, which later versions must open.

PYTHONPATH=tests /usr/bin/python3 -m harness.format_fixture tests/fixtures/format-2.tar.xz
"""

import argparse
import hashlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness import KIB, MIB, Cluster, Process, connect_nbd, write_range

CLUSTER_OPTIONS: dict[str, Any] = {"zones": 1, "servers_per_zone": 3, "server_capacity": "64MiB"}
BUDGET = "35%"
BLOCK_SIZE = 4 * KIB


def run_command(*arguments: object) -> None:
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")


class FixtureVolume:
    """An attached volume, and the content that it should have."""

    def __init__(self, cluster: Cluster, name: str, size: int) -> None:
        self.name = name
        self.id = cluster.create_volume(name, size)["id"]
        self.content = bytearray(size)
        self._handle = connect_nbd(cluster.attach_volume(name))
        self._write_count = 0

    def write_pattern(self, offset: int, size: int) -> None:
        """Every block of every write differs, and the archive still compresses."""
        self._write_count += 1
        data = b"".join(f"{self.name} {self._write_count} {start}".encode().ljust(BLOCK_SIZE, b".")
                        for start in range(offset, offset + size, BLOCK_SIZE))[:size]
        write_range(self._handle, data, offset)
        self.content[offset:offset + size] = data

    def trim_range(self, offset: int, size: int) -> None:
        self._handle.trim(size, offset)
        self.content[offset:offset + size] = bytes(size)

    def disconnect(self) -> None:
        self._handle.shutdown()


def populate_zone(cluster: Cluster) -> list[FixtureVolume]:
    cluster.set_budget(BUDGET)
    cluster.create_volume("deleted", MIB)
    cluster.cli.run("volume", "delete", "deleted")
    volumes = [FixtureVolume(cluster, name, 4 * MIB)
               for name in ("empty", "sparse", "detached", "moved")]
    _, sparse, detached, moved = volumes
    sparse.write_pattern(MIB, 2 * MIB)
    sparse.trim_range(MIB + 8 * KIB, 600 * KIB)
    sparse.write_pattern(512, 1024)
    detached.write_pattern(0, 4 * MIB)
    detached.disconnect()
    cluster.cli.run("volume", "detach", detached.name)
    cluster.cli.run("volume", "resize", detached.name, "--size", 6 * MIB)
    detached.content += bytes(2 * MIB)
    moved.write_pattern(0, 4 * MIB)
    old_primary = cluster.get_volume(moved.name)["primary"]
    cluster.kill_processes(old_primary)
    moved.write_pattern(MIB, 64 * KIB)
    cluster.start_processes(old_primary)
    for volume in volumes:
        cluster.wait_for_health(volume.name)
    return volumes


def save_etcd_snapshot(member: Process, path: Path) -> None:
    directory = member.config_path.parent
    run_command("etcdctl", "--endpoints", f"https://{member.address}",
                "--cacert", directory / "ca.pem", "--cert", directory / "certificate.pem",
                "--key", directory / "key.pem", "snapshot", "save", path)


def restore_etcd_snapshot(member: Process, path: Path) -> None:
    config = json.loads(member.config_path.read_text())
    directory = path.with_name(member.name)
    run_command("etcdctl", "snapshot", "restore", path, "--data-dir", directory, *(
        f"--{key}={config[key]}" for key in (
            "name", "initial-cluster", "initial-cluster-token", "initial-advertise-peer-urls")))
    shutil.rmtree(member.data_directory / "member")
    shutil.move(directory / "member", member.data_directory)


def list_data_directories(cluster: Cluster) -> dict[str, Path]:
    return {process.name: process.data_directory for process in cluster.list_processes()
            if process.role in ("server", "agent")}


def write_fixture(archive_path: Path, directory: Path) -> None:
    """The archive has no key or certificate. `directory` is for temporary files."""
    content_directory = directory / "content"
    content_directory.mkdir()
    with Cluster(directory / "cluster", **CLUSTER_OPTIONS) as cluster:
        volumes = populate_zone(cluster)
        # The kill precedes the checkpoint of these writes, so only the logs have them.
        for volume in volumes[1::2]:
            volume.write_pattern(3 * MIB - 4 * KIB, 12 * KIB)
        save_etcd_snapshot(cluster.list_processes("etcd")[0], content_directory / "etcd.db")
        cluster.kill_processes(*(process.name for process in cluster.list_processes()))
        for name, data_directory in list_data_directories(cluster).items():
            data_directory.rename(content_directory / name)
        shutil.copy(cluster.directory / "pki/a.id", content_directory)
    (content_directory / "manifest.json").write_text(json.dumps({"budget": BUDGET, "volumes": {
        volume.name: {"id": volume.id, "size_bytes": len(volume.content),
                      "is_attached": volume.name != "detached",
                      "sha256": hashlib.sha256(volume.content).hexdigest()}
        for volume in volumes}}))
    run_command("tar", "--create", "--xz", "--sparse", "--file", archive_path,
                "--directory", content_directory, ".")


def install_fixture(archive_path: Path, cluster: Cluster, directory: Path) -> Any:
    """Replaces the data of a stopped cluster that has CLUSTER_OPTIONS. Returns the manifest."""
    run_command("tar", "--extract", "--no-same-owner", "--file", archive_path,
                "--directory", directory)
    for member in cluster.list_processes("etcd"):
        restore_etcd_snapshot(member, directory / "etcd.db")
    for name, data_directory in list_data_directories(cluster).items():
        shutil.rmtree(data_directory)
        shutil.move(directory / name, data_directory)
        (data_directory / "agent.origin").unlink(missing_ok=True)  # The agent's state has moved.
    if (directory / "a.id").exists():
        # The disks name their zone. A process without a configuration gets a new certificate.
        shutil.copy(directory / "a.id", cluster.directory / "pki")
        for process in cluster.list_processes():
            process.config_path.unlink()
    return json.loads((directory / "manifest.json").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive_path", type=Path)
    with tempfile.TemporaryDirectory(prefix="fixture-") as directory:
        write_fixture(parser.parse_args().archive_path, Path(directory))


if __name__ == "__main__":
    main()

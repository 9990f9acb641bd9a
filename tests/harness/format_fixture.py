"""Writes and unpacks archives of the stored state of a small zone, which later versions must open.

PYTHONPATH=tests /usr/bin/python3 -m harness.format_fixture tests/fixtures/NAME.tar.xz
"""

import argparse
import hashlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness import KIB, MIB, Cluster, Process, connect_nbd, wait_until, write_range

CLUSTER_OPTIONS: dict[str, Any] = {"zones": 1, "servers_per_zone": 3, "server_capacity": "64MiB"}
BUDGET = "35%"
BLOCK_SIZE = 4 * KIB


def run_command(*arguments: object) -> None:
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")


class FixtureVolume:
    """An attached volume, and the content that it should have."""

    def __init__(self, cluster: Cluster, name: str, content: bytes, *options: object) -> None:
        self.name = name
        self.id = cluster.cli.run("volume", "create", name, "--zone", "a", "--size", len(content),
                                  *options)["id"]
        self.content = bytearray(content)
        self.snapshots: dict[str, bytes] = {}
        self._cluster = cluster
        self.handle = connect_nbd(cluster.attach_volume(name))
        self._write_count = 0

    def generate_pattern(self, offset: int, size: int) -> bytes:
        """Every block of every write differs, and the archive still compresses."""
        self._write_count += 1
        return b"".join(f"{self.name} {self._write_count} {start}".encode().ljust(BLOCK_SIZE, b".")
                        for start in range(offset, offset + size, BLOCK_SIZE))[:size]

    def write_pattern(self, offset: int, size: int) -> None:
        data = self.generate_pattern(offset, size)
        write_range(self.handle, data, offset)
        self.content[offset:offset + size] = data

    def trim_range(self, offset: int, size: int) -> None:
        self.handle.trim(size, offset)
        self.content[offset:offset + size] = bytes(size)

    def create_snapshot(self, name: str) -> None:
        self._cluster.cli.run("snapshot", "create", f"{self.name}@{name}")
        self.snapshots[name] = bytes(self.content)

    def delete_snapshot(self, name: str) -> None:
        self._cluster.cli.run("snapshot", "delete", f"{self.name}@{name}")
        del self.snapshots[name]

    def create_clone(self, name: str, snapshot_name: str) -> "FixtureVolume":
        return FixtureVolume(self._cluster, name, self.snapshots[snapshot_name],
                             "--from-snapshot", f"{self.name}@{snapshot_name}")

    def revert_to(self, name: str) -> None:
        self.disconnect()
        self._cluster.cli.run("volume", "detach", self.name)
        self._cluster.cli.run("volume", "revert", f"{self.name}@{name}")
        self.handle = connect_nbd(self._cluster.attach_volume(self.name))
        self.content = bytearray(self.snapshots[name])

    def disconnect(self) -> None:
        self.handle.shutdown()


def populate_zone(cluster: Cluster) -> list[FixtureVolume]:
    cluster.set_budget(BUDGET)
    cluster.create_volume("deleted", MIB)
    cluster.cli.run("volume", "delete", "deleted")
    volumes = [FixtureVolume(cluster, name, bytes(4 * MIB))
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


def add_snapshots_and_clones(cluster: Cluster) -> list[FixtureVolume]:
    image = FixtureVolume(cluster, "image", bytes(4 * MIB))
    image.write_pattern(0, 3 * MIB)
    image.create_snapshot("first")
    image.write_pattern(8 * KIB, 4 * KIB)
    image.trim_range(MIB, 600 * KIB)
    image.create_snapshot("deleted")
    clone = image.create_clone("clone", "deleted")
    image.delete_snapshot("deleted")
    image.write_pattern(2 * MIB, MIB)
    image.create_snapshot("abandoned")
    image.revert_to("first")
    clone.write_pattern(12 * KIB, 8 * KIB)
    clone.create_snapshot("base")
    nested = clone.create_clone("nested", "base")
    segmented = FixtureVolume(cluster, "segmented", bytes(4 * MIB), "--segment-size", 3 * MIB)
    segmented.write_pattern(2 * MIB, 2 * MIB)
    segmented.create_snapshot("base")
    volumes = [image, clone, nested, segmented, segmented.create_clone("segmented-clone", "base")]
    # A restart checkpoints the above, and leaves the later snapshot and clone in the logs alone.
    cluster.set_budget("0")
    for server in cluster.list_processes("server"):
        cluster.restart_processes(server.name)
        for volume in volumes:
            cluster.wait_for_health(volume.name)
    cluster.set_budget(BUDGET)
    image.write_pattern(0, 8 * KIB)
    image.create_snapshot("last")
    return [*volumes, image.create_clone("last-clone", "last")]


def list_etcdctl_arguments(member: Process) -> list[str | Path]:
    directory = member.config_path.parent
    return ["etcdctl", "--endpoints", f"https://{member.address}", "--cacert", directory / "ca.pem",
            "--cert", directory / "certificate.pem", "--key", directory / "key.pem"]


def save_etcd_snapshot(member: Process, path: Path) -> None:
    run_command(*list_etcdctl_arguments(member), "snapshot", "save", path)


def restore_etcd_snapshot(member: Process, path: Path) -> None:
    config = json.loads(member.config_path.read_text())
    directory = path.with_name(member.name)
    run_command("etcdctl", "snapshot", "restore", path, "--data-dir", directory, *(
        f"--{key}={config[key]}" for key in (
            "name", "initial-cluster", "initial-cluster-token", "initial-advertise-peer-urls")))
    shutil.rmtree(member.data_directory / "member")
    shutil.move(directory / "member", member.data_directory)


def conceal_restore(cluster: Cluster) -> None:
    """The snapshot only carries etcd's latest state, so the zone must open without a rebuild."""
    members = cluster.list_processes("etcd")
    names = [member.name for member in members]
    cluster.start_processes(*names)
    command = [*list_etcdctl_arguments(members[0]), "put", "controller/restored-raft-index", "0"]
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0,
               "etcd accepts a write", 60)
    cluster.stop_processes(*names)


def list_data_directories(cluster: Cluster) -> dict[str, Path]:
    return {process.name: process.data_directory for process in cluster.list_processes()
            if process.role in ("server", "agent")}


def capture_zone(cluster: Cluster, content_directory: Path) -> None:
    """Kills the cluster, and moves its stored state to `content_directory`."""
    save_etcd_snapshot(cluster.list_processes("etcd")[0], content_directory / "etcd.db")
    cluster.kill_processes(*(process.name for process in cluster.list_processes() if process.pid))
    for name, data_directory in list_data_directories(cluster).items():
        data_directory.rename(content_directory / name)
    if (cluster.directory / "pki/a.id").exists():
        shutil.copy(cluster.directory / "pki/a.id", content_directory)


def create_archive(archive_path: Path, content_directory: Path) -> None:
    run_command("tar", "--create", "--xz", "--sparse", "--file", archive_path,
                "--directory", content_directory, ".")


def write_fixture(archive_path: Path, directory: Path) -> None:
    """The archive has no key or certificate. `directory` is for temporary files."""
    content_directory = directory / "content"
    content_directory.mkdir()
    with Cluster(directory / "cluster", **CLUSTER_OPTIONS) as cluster:
        volumes = populate_zone(cluster)
        volumes += add_snapshots_and_clones(cluster)
        # The kill precedes the checkpoint of these writes, so only the logs have them.
        for volume in volumes[1::2]:
            volume.write_pattern(3 * MIB - 4 * KIB, 12 * KIB)
        capture_zone(cluster, content_directory)
    (content_directory / "manifest.json").write_text(json.dumps({"budget": BUDGET, "volumes": {
        volume.name: {"id": volume.id, "size_bytes": len(volume.content),
                      "is_attached": volume.name != "detached",
                      "sha256": hashlib.sha256(volume.content).hexdigest(),
                      "snapshots": {name: hashlib.sha256(content).hexdigest()
                                    for name, content in volume.snapshots.items()}}
        for volume in volumes}}))
    create_archive(archive_path, content_directory)


def extract_archive(archive_path: Path, directory: Path) -> Any:
    """Returns the manifest."""
    run_command("tar", "--extract", "--no-same-owner", "--file", archive_path,
                "--directory", directory)
    return json.loads((directory / "manifest.json").read_text())


def install_zone_identity(cluster: Cluster, directory: Path) -> None:
    """The disks name their zone. A process without a configuration gets a new certificate."""
    if (directory / "a.id").exists():
        shutil.copy(directory / "a.id", cluster.directory / "pki")
        for process in cluster.list_processes():
            process.config_path.unlink()


def install_data(cluster: Cluster, directory: Path) -> None:
    """Replaces the data of a stopped cluster by that of the archive extracted in `directory`."""
    for member in cluster.list_processes("etcd"):
        restore_etcd_snapshot(member, directory / "etcd.db")
    conceal_restore(cluster)
    for name, data_directory in list_data_directories(cluster).items():
        shutil.rmtree(data_directory)
        if not (directory / name).exists():
            continue  # The server gets a blank disk.
        shutil.move(directory / name, data_directory)
        (data_directory / "agent.origin").unlink(missing_ok=True)  # The agent's state has moved.


def install_fixture(archive_path: Path, cluster: Cluster, directory: Path) -> Any:
    """Replaces the data of a stopped cluster that has CLUSTER_OPTIONS. Returns the manifest."""
    manifest = extract_archive(archive_path, directory)
    install_data(cluster, directory)
    install_zone_identity(cluster, directory)
    return manifest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive_path", type=Path)
    with tempfile.TemporaryDirectory(prefix="fixture-") as directory:
        write_fixture(parser.parse_args().archive_path, Path(directory))


if __name__ == "__main__":
    main()

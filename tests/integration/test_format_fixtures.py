"""This version opens the disks, etcd records and agent state that earlier ones have written."""

import hashlib

import pytest

from harness import (
    REPOSITORY_ROOT, Cli, connect_nbd, generate_data, read_range, wait_until, write_range,
)
from harness.format_fixture import CLUSTER_OPTIONS, install_fixture, run_command


def read_digests(uris):
    handles = {name: connect_nbd(uri) for name, uri in uris.items()}
    return {name: hashlib.sha256(read_range(handle, handle.get_size())).hexdigest()
            for name, handle in handles.items()}


@pytest.mark.sanitize
@pytest.mark.parametrize("archive_name", [
    "format-2.tar.xz", "format-3.tar.xz", "format-3-snapshots.tar.xz", "format-4.tar.xz",
    "format-5.tar.xz"])
def test_both_replicas_of_every_volume_have_their_data(start_cluster, tmp_path, archive_name):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.stop()
    manifest = install_fixture(REPOSITORY_ROOT / "tests/fixtures" / archive_name, cluster, tmp_path)
    cluster.start()
    # A copy could replace a replica that this version has failed to read.
    cluster.cli.run("recovery", "pause", "--zone", "a")

    volumes = manifest["volumes"]
    assert {volume["name"]: (volume["id"], volume["size_bytes"])
            for volume in cluster.cli.run("volume", "list")["volumes"]} == {
        name: (volume["id"], volume["size_bytes"]) for name, volume in volumes.items()}
    assert cluster.get_recovery_status()["budget"] == manifest["budget"]
    # The agent has loaded its attachments, but they hold the addresses of the original cluster.
    for name, volume in volumes.items():
        if volume["is_attached"]:
            cluster.cli.run("volume", "detach", name)
    uris = {name: cluster.attach_volume(name) for name in volumes}
    expected_digests = {name: volume["sha256"] for name, volume in volumes.items()}
    snapshot_digests = {f"{name}@{snapshot}": digest for name, volume in volumes.items()
                        for snapshot, digest in volume.get("snapshots", {}).items()}
    snapshot_uris = {name: cluster.cli.run("volume", "attach", name, "--read-only")["nbd_uri"]
                     for name in snapshot_digests}
    for server in cluster.list_processes("server"):
        for name in volumes:
            cluster.wait_for_health(name)
        cluster.kill_processes(server.name)
        assert read_digests(uris | snapshot_uris) == expected_digests | snapshot_digests
        cluster.start_processes(server.name)

    data = generate_data(64 * 1024)
    for uri in uris.values():
        write_range(connect_nbd(uri), data)
        assert read_range(connect_nbd(uri), len(data)) == data
    assert read_digests(snapshot_uris) == snapshot_digests

    def have_zone_labels():
        cluster.stop()
        identities = {
            cluster.cli.run("disk", "show", server.data_directory / "disk")["zone_identity"]
            for server in cluster.list_processes("server")}
        cluster.start()
        return identities == {(cluster.directory / "pki/a.id").read_text().strip()}

    wait_until(have_zone_labels, "every disk's label names the zone", 60)


def test_format_2_disk_with_over_4_gib_of_chunks_opens(tmp_path):
    run_command("tar", "--extract", "--directory", tmp_path, "--file",
                REPOSITORY_ROOT / "tests/fixtures/format-2-large-store.tar.xz")
    disk = Cli(tmp_path / "unused.toml").run("disk", "show", tmp_path / "disk")
    assert disk["error"] is None
    # A disk of format 2 does not name its zone.
    assert disk["replicas"] == [(tmp_path / "volume_id").read_text().replace("-a-", "-*-")]

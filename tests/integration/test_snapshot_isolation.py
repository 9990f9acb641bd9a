"""No tenant can read or change another's snapshot or clone."""

import dataclasses
import json
import re
import subprocess
from typing import Any

import pytest

from harness import BINARY_DIRECTORY, MIB, connect_nbd, generate_data, read_range, write_range
from harness.api import Api
from harness.cli import Cli

PRIVATE_DATA = generate_data(2 * MIB)


@dataclasses.dataclass
class Tenant:
    """It has a volume db with a snapshot one, and a clone of that."""

    api: Api
    cli: Cli
    volume: Any
    clone: Any


def create_tenant(cluster, name, data):
    api = Api.load(cluster.config_path).create_tenant(name)
    config_path = cluster.directory / f"client-{name}.toml"
    config_path.write_text(re.sub(r"(?m)^token\w* = .*$", f'token = "{api.token}"',
                                  cluster.config_path.read_text()))
    config_path.chmod(0o600)
    cli = Cli(config_path)
    volume = cli.run("volume", "create", "db", "--zone", "a", "--size", len(data))
    write_range(connect_nbd(cli.run("volume", "attach", "db")["nbd_uri"]), data)
    cli.run("snapshot", "create", "db@one")
    clone = cli.run("volume", "create", "copy", "--zone", "a", "--from-snapshot", "db@one")
    cli.run("snapshot", "create", "copy@one")
    assert volume["tenant"] == clone["tenant"] == name
    return Tenant(api, cli, volume, clone)


@pytest.mark.sanitize
def test_tenant_reaches_only_its_own_snapshots_and_clones(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2)
    own_data = generate_data(len(PRIVATE_DATA), 1)
    owner = create_tenant(cluster, "acme", PRIVATE_DATA)
    other = create_tenant(cluster, "other", own_data)

    for volume_id in (owner.volume["id"], owner.clone["id"]):
        path = f"/v1/volumes/{volume_id}"
        source = {"volume_id": volume_id, "snapshot": "one"}
        for request in (
                ("GET", path), ("POST", path + "/attach", {"host": "host"}),
                ("GET", path + "/snapshots"), ("POST", path + "/snapshots", {"name": "two"}),
                ("POST", path + "/snapshots/one/attach"), ("POST", path + "/snapshots/one/revert"),
                ("DELETE", path + "/snapshots/one"),
                ("POST", "/v1/zones/a/volumes",
                 {"name": "foreign", "size_bytes": len(PRIVATE_DATA), "source": source})):
            assert other.api.send(*request).status == 404, request
        assert "no volume" in other.cli.run_failing(
            "volume", "attach", volume_id + "@one", "--read-only")

    # Equal names, on the same servers and the same agent, lead each tenant to its own data.
    for tenant, expected in ((owner, PRIVATE_DATA), (other, own_data)):
        for arguments in (("db@one", "--read-only"), ("copy@one", "--read-only"), ("copy",)):
            uri = tenant.cli.run("volume", "attach", *arguments)["nbd_uri"]
            assert read_range(connect_nbd(uri), len(expected)) == expected

    # The servers accept a snapshot's secret for that snapshot alone.
    def run_library(attachment):
        (tmp_path / "attachment.json").write_text(json.dumps(attachment))
        return subprocess.run(
            [BINARY_DIRECTORY / "increment_counter", tmp_path / "attachment.json",
             cluster.get_process("agent-1").config_path.parent],
            capture_output=True, text=True, timeout=60).stderr

    attachment, own_attachment = (
        tenant.api.call("POST", "/v1/zones/a/volumes/db/snapshots/one/attach")
        for tenant in (owner, other))
    assert "read-only" in run_library(attachment)
    attachment["config"]["attachment_secret"] = own_attachment["config"]["attachment_secret"]
    assert "PERMISSION_DENIED" in run_library(attachment)


def test_space_of_a_deleted_snapshot_and_clone_reads_as_zeros(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    owner = create_tenant(cluster, "acme", PRIVATE_DATA)
    owner.cli.run("volume", "detach", "db", "--force")
    for name in ("db", "copy"):
        owner.cli.run("volume", "delete", name, "--purge")

    # One block in each chunk makes the store allocate nearly every extent again.
    size, chunk_size, block = 56 * MIB, MIB // 4, b"x" * 4096
    cluster.cli.run("volume", "create", "new", "--zone", "a", "--size", size, "--retries", 100)
    handle = connect_nbd(cluster.attach_volume("new"))
    for offset in range(0, size, chunk_size):
        write_range(handle, block, offset)
    expected = block.ljust(chunk_size, b"\0") * (size // chunk_size)
    assert read_range(handle, size) == expected

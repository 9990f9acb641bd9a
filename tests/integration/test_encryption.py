"""Encrypted volumes under the key file: their data path, backups, exports and rotation."""

import base64
import json
import subprocess

import nbd
import pytest

from harness import KIB, MIB, Cli, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.api import Api
from harness.encryption import decrypt_image, unwrap_data_key
from harness.etcd_loss import accept_rebuild, list_names, lose_etcd, restore_etcd
from harness.vhost_user_client import VhostUserDisk
from test_attachment_identity import call_agent, list_attachments
from test_live_migration import with_each_layout
from test_previous_release import RELEASED_PROGRAM

SIZE = 4 * MIB
MARKER = b"plaintext of an encrypted volume"
# It crosses a boundary of segments, and is aligned at neither end.
OFFSET = 2 * MIB - 100 * KIB - 7
DATA = (MARKER + generate_data(999)) * 300
IMAGE = (bytes(OFFSET) + DATA).ljust(SIZE, b"\0")
needs_release = pytest.mark.skipif(
    not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")


def create_written_volume(cluster, name="db", options=("--encrypt",), data=DATA):
    """Leaves it attached, with a snapshot "s" and without a client."""
    volume = cluster.cli.run("volume", "create", name, "--zone", "a", "--size", SIZE, *options)
    handle = connect_nbd(cluster.attach_volume(volume["id"]))
    write_range(handle, data, OFFSET)
    handle.shutdown()
    cluster.cli.run("snapshot", "create", f"{volume['id']}@s")
    return volume


def read_volume(cluster, name, *options):
    """Attaches it, unless it is attached."""
    handle = connect_nbd(cluster.cli.run("volume", "attach", name, *options)["nbd_uri"])
    image = read_range(handle, SIZE)
    handle.shutdown()
    return image


def make_attach_body(cluster, agent="agent-1"):
    return (call_agent(cluster, agent, "GET", "/v1/host")[1]
            | call_agent(cluster, agent, "GET", "/v1/public-key")[1])


def back_up(cluster, url, snapshot="db@s"):
    return cluster.cli.run("backup", "create", snapshot, "--to", url)


def list_restore_arguments(backup, url, name, *options):
    return ["backup", "restore", backup["id"], "--from", url, "--name", name, "--zone", "a",
            *options]


def list_export_arguments(cluster, volume, output_path, index=0):
    """The pair's mirror must be stopped."""
    disk = cluster.get_process(volume["segments"][index]["mirror"]).data_directory / "disk"
    return ["volume", "export", volume["id"], "--disk", disk, "--output", output_path,
            *(["--segment", index] if volume["segment_size_bytes"] else [])]


def find_files(directory, patterns):
    """Searches the decompressed content of a backup's objects too."""
    for path in filter(lambda path: path.is_file(), directory.rglob("*")):
        content = path.read_bytes()
        if content[8:16] == b"BULKHEAD" and "store" in path.parts:
            content += subprocess.check_output(["zstd", "-dc"], input=content)
        if any(pattern in content for pattern in patterns):
            yield path


def list_encodings(key):
    parts = [key[:32], key[32:]]
    return [*parts, *(part.hex().encode() for part in parts), key.hex().upper().encode(),
            *(base64.b64encode(key[start:start + 30]) for start in range(3))]


def test_no_file_holds_the_plaintext_or_the_data_key(start_cluster, tmp_path):
    url = (tmp_path / "store").as_uri()
    cluster = start_cluster(server_capacity="32MiB", servers_per_zone=3, set=[
        f"api.backup_stores.main.url={url}", f"api.audit_log={tmp_path / 'audit.log'}"])
    volume = create_written_volume(cluster, options=["--encrypt", "--standby", "reserved"])
    cluster.cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@s")
    disk = VhostUserDisk(cluster.cli.run(
        "volume", "attach", "clone", "--protocol", "vhost-user-blk")["vhost_user_socket"])
    assert disk.read_range(8 * KIB, 2 * MIB) == IMAGE[2 * MIB:][:8 * KIB]
    disk.write_range(DATA[:512], 512)
    disk.close()
    backup = back_up(cluster, "store://main")
    cluster.cli.run(*list_restore_arguments(backup, "store://main", "restored"))
    for name, *options in (["db"], ["db@s", "--read-only"], ["restored"]):
        assert read_volume(cluster, name, *options) == IMAGE
    cluster.restart_processes("agent-1")

    # The control shows that the search finds what a disk or a backup holds.
    control_marker = MARKER.upper()
    create_written_volume(cluster, "control", [], DATA.replace(MARKER, control_marker))
    back_up(cluster, url, "control@s")
    cluster.stop()
    found_names = {path.suffix or path.name for path in find_files(tmp_path, [control_marker])}
    assert found_names == {"disk", ".pack"}
    key = unwrap_data_key(cluster.directory / "wrapping.key", "operator", volume["wrapped_key"])
    assert list(find_files(tmp_path, [MARKER, *list_encodings(key)])) == []


@pytest.mark.sanitize
@with_each_layout
def test_zeros_clones_reverts_and_failover(cluster, layout):
    volume = create_written_volume(cluster, options=["--encrypt", *layout])
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(cluster.attach_volume("db"))
    extents = []
    handle.block_status(MIB, 0, lambda context, offset, entries, error: extents.extend(entries))
    assert extents == [MIB, nbd.STATE_HOLE | nbd.STATE_ZERO]

    cluster.kill_processes(volume["primary"])
    handle.zero(20 * KIB, OFFSET + 100)
    expected = IMAGE[:OFFSET + 100] + bytes(20 * KIB) + IMAGE[OFFSET + 100 + 20 * KIB:]
    cluster.start_processes(volume["primary"])
    cluster.cli.run("volume", "resize", "db", "--size", 2 * SIZE)
    cluster.restart_processes("agent-1")
    assert read_range(handle, SIZE) == expected
    handle.shutdown()
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, DATA, SIZE + OFFSET)
    assert read_range(handle, SIZE, SIZE) == IMAGE
    handle.shutdown()

    assert read_volume(cluster, "db@s", "--read-only") == IMAGE
    clone = cluster.cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@s")
    assert clone["wrapped_key"] == volume["wrapped_key"]
    assert read_volume(cluster, "clone") == IMAGE
    cluster.cli.run("volume", "detach", "db")
    cluster.cli.run("volume", "revert", "db@s")
    assert read_volume(cluster, "db") == IMAGE


@with_each_layout
def test_key_outlives_etcd_and_opens_an_export(cluster, layout, tmp_path):
    create_written_volume(cluster, options=["--encrypt", *layout])
    cluster.cli.run("volume", "detach", "db")
    lose_etcd(cluster)
    restore_etcd(cluster, None)
    accept_rebuild(cluster)
    volume = cluster.wait_for_health("db")
    assert read_volume(cluster, "db") == IMAGE

    cluster.stop()
    key_file = cluster.directory / "wrapping.key"

    def export_image(*options):
        image = b""
        for index in range(len(volume["segments"])):
            result = Cli().run(
                *list_export_arguments(cluster, volume, tmp_path / "image", index), *options)
            assert result["wrapped_key"] == volume["wrapped_key"]
            image += (tmp_path / "image").read_bytes()
            (tmp_path / "image").unlink()
        return image

    assert export_image("--key-file", key_file) == IMAGE
    assert export_image("--api-config", cluster.get_process("api-1").config_path) == IMAGE
    key = unwrap_data_key(key_file, "operator", volume["wrapped_key"])
    assert decrypt_image(key, export_image("--ciphertext")) == IMAGE

    export = list_export_arguments(cluster, volume, tmp_path / "image")
    assert "is encrypted" in Cli().run_failing(*export)
    key_file.write_text("ab" * 32)
    assert "lacks wrapping key" in Cli().run_failing(*export, "--key-file", key_file)
    assert not (tmp_path / "image").exists()


def test_restore_into_a_new_region_needs_the_key_only_to_attach(start_cluster, tmp_path):
    url = (tmp_path / "store").as_uri()
    first = start_cluster()
    create_written_volume(first)
    back_up(first, url)
    write_range(connect_nbd(first.attach_volume("db")), MARKER)
    first.cli.run("snapshot", "create", "db@later")
    backup = back_up(first, url, "db@later")
    assert backup["is_encrypted"] and backup["base_id"]
    first.stop()

    second = start_cluster()
    restore = list_restore_arguments(backup, url, "db", "--segment-size", "1MiB")
    assert "key of tenant operator" in second.cli.run_failing(*restore, "--tenant", "bob")
    second.cli.run(*restore)
    assert "lacks wrapping key" in second.cli.run_failing("volume", "attach", "db")
    assert second.get_volume("db")["attached_host"] is None
    with (second.directory / "wrapping.key").open("a") as key_file:
        key_file.write((first.directory / "wrapping.key").read_text())
    second.start()
    assert read_volume(second, "db") == MARKER + IMAGE[len(MARKER):]


def test_no_new_volume_is_plaintext_against_the_option_or_the_default(start_cluster, tmp_path):
    url = (tmp_path / "store").as_uri()
    cluster = start_cluster(set=f"api.backup_stores.main.url={url}")
    cli = cluster.cli
    assert not create_written_volume(cluster, options=[])["is_encrypted"]
    backup = back_up(cluster, url)
    clone = ("volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@s")
    assert "would share the plaintext" in cli.run_failing(*clone, "--encrypt")
    assert cli.run(
        *list_restore_arguments(backup, "store://main", "asked", "--encrypt"))["is_encrypted"]
    Api.load(cluster.config_path).call("POST", "/v1/zones/a/volumes", {
        "name": "interrupted", "size_bytes": SIZE, "restoring_from": backup["id"]})
    assert "is not encrypted" in cli.run_failing(
        *list_restore_arguments(backup, url, "interrupted", "--encrypt"))

    assert cli.run("encryption", "show", "--zone", "a") == {"is_default": False}
    cli.run("encryption", "set-default", "ON", "--zone", "a")
    assert cli.run("encryption", "show", "--zone", "a") == {"is_default": True}
    assert cluster.create_volume("new")["is_encrypted"]
    assert "would share the plaintext" in cli.run_failing(*clone)
    assert cli.run(*list_restore_arguments(backup, url, "default"))["is_encrypted"]
    for name in ("asked", "default"):
        assert read_volume(cluster, name) == IMAGE


def test_rotation_rewrites_no_data_and_loses_no_key(cluster):
    old_key = create_written_volume(cluster)["wrapped_key"]
    cluster.create_volume("plain")
    key_file = cluster.directory / "wrapping.key"
    wrapping_key = Cli().run("encryption", "rotate", "--key-file", key_file)["wrapping_key"]
    cluster.start()
    assert cluster.cli.run("encryption", "rewrap", "--zone", "a")["rewrapped_count"] == 1
    new_key = cluster.get_volume("db")["wrapped_key"]
    assert new_key.startswith(wrapping_key) and new_key.split(":")[2] == old_key.split(":")[2]
    assert wrapping_key in cluster.cli.run_text("volume", "rewrap", "db")
    assert "is not encrypted" in cluster.cli.run_failing("volume", "rewrap", "plain")

    key_file.write_text(key_file.read_text().split()[0])
    cluster.start()
    cluster.cli.run("volume", "detach", "db")
    assert read_volume(cluster, "db") == IMAGE
    key_file.unlink()
    assert "lacks the current wrapping key" in Cli().run_failing(
        "dev", "up", "--dir", cluster.directory)


def test_only_the_addressed_agent_opens_an_attachment(start_cluster):
    cluster = start_cluster(agents=2)
    api = Api.load(cluster.config_path)
    create_written_volume(cluster)
    create_written_volume(cluster, "plain", [])
    own, other = (make_attach_body(cluster, f"agent-{number}") for number in (1, 2))

    def add_attachment(path, body, agent="agent-1"):
        reply = api.call("POST", f"/v1/zones/a/volumes/{path}/attach", body)
        return reply, *call_agent(cluster, agent, "POST", "/v1/attachments", reply)

    for name in ("db", "plain"):
        cluster.cli.run("volume", "detach", name)
        assert add_attachment(name, own | {"seal": True}, "agent-2")[1] == 409
        reply, _, result = add_attachment(name, own | {"seal": True})
        assert "attachment_secret" not in json.dumps(reply)
        assert read_range(connect_nbd(result["attachment"]["nbd_uri"]), SIZE) == IMAGE
    for body, cause in [({"public_key": other["public_key"]}, "sealed to another key"),
                        ({"ciphertext": True}, "does not serve ciphertext")]:
        assert cause in add_attachment("db/snapshots/s", body)[2]["error"]
    for body, status in [({"public_key": None}, 409), ({"public_key": "00" * 32}, 400),
                         ({"public_key": None, "seal": True}, 400), ({"ciphertext": True}, 400)]:
        assert api.send("POST", "/v1/zones/a/volumes/db/attach", own | body).status == status

    # Without its key, the agent serves the plaintext volume, and the other after a new attach.
    key_path = cluster.get_process("agent-1").data_directory / "agent.key"
    key_path.chmod(0o644)
    cluster.restart_processes("agent-1")
    assert [entry["name"] for entry in list_attachments(cluster)] == ["plain"]
    assert "agent.key" in cluster.cli.run_failing("volume", "attach", "db")
    cluster.stop_processes("agent-1")
    key_path.unlink()
    cluster.start_processes("agent-1")
    assert [entry["name"] for entry in list_attachments(cluster)] == ["plain"]
    assert read_volume(cluster, "db") == IMAGE


def test_tenant_cannot_use_the_key_of_another(cluster):
    volume = create_written_volume(cluster, options=["--encrypt", "--tenant", "alice"])
    assert "key of tenant alice" in cluster.cli.run_failing(
        "volume", "create", "clone", "--zone", "a", "--from-snapshot", f"{volume['id']}@s")
    bob = Api.load(cluster.config_path).create_tenant("bob")
    bob.call("POST", "/v1/zones/a/volumes", {
        "name": "v", "size_bytes": SIZE, "restoring_from": "x",
        "wrapped_key": volume["wrapped_key"]})
    identity = make_attach_body(cluster)
    response = bob.send("POST", "/v1/zones/a/volumes/v/attach", identity | {"restoring_from": "x"})
    assert "does not belong to tenant bob" in response.body["error"]["cause"]


def replace_program(cluster, program, *names):
    cluster.stop_processes(*names)
    Cli(program=program).run("dev", "start", "--dir", cluster.directory, *names)


@needs_release
def test_programs_of_the_previous_release_are_refused(cluster, tmp_path):
    url = (tmp_path / "store").as_uri()
    create_written_volume(cluster)
    backup = back_up(cluster, url)
    old_cli = Cli(cluster.config_path, program=RELEASED_PROGRAM)
    assert "is encrypted" in old_cli.run_failing("backup", "create", "db@s", "--to", url)
    assert "format version 2" in old_cli.run_failing(*list_restore_arguments(backup, url, "copy"))

    identity = make_attach_body(cluster)
    reply = Api.load(cluster.config_path).call("POST", "/v1/zones/a/volumes/db/attach", identity)
    replace_program(cluster, RELEASED_PROGRAM, "agent-1")
    assert list_attachments(cluster) == []
    assert "upgrade" in call_agent(cluster, "agent-1", "POST", "/v1/attachments", reply)[1]["error"]
    assert "is encrypted" in cluster.cli.run_failing("volume", "attach", "db")
    replace_program(cluster, None, "agent-1")
    cluster.cli.run("volume", "detach", "db")

    cluster.cli.run("encryption", "set-default", "on", "--zone", "a")
    replace_program(cluster, RELEASED_PROGRAM, *list_names(cluster, "api"))
    for arguments in (["attach", "db"], ["attach", "db@s", "--read-only"],
                      ["create", "new", "--zone", "a", "--size", SIZE]):
        assert "upgrade the API" in cluster.cli.run_failing("volume", *arguments)


@needs_release
def test_zone_encrypts_only_after_its_upgrade(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, servers_per_zone=2)
    cluster.cli = Cli(cluster.config_path)
    create = ("volume", "create", "db", "--zone", "a", "--size", SIZE, "--encrypt")
    for roles in (["api"], ["controller", "placement"]):
        replace_program(cluster, None, *list_names(cluster, *roles))
        assert "needs feature level 4" in cluster.cli.run_failing(*create)
    assert cluster.cli.run("volume", "list")["volumes"] == []
    cluster.stop()
    cluster.start()
    wait_until(lambda: cluster.cli.try_run(*create).returncode == 0, "the level has risen", 60)
    assert read_volume(cluster, "db") == bytes(SIZE)

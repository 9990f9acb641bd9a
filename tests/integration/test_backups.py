"""Backups to a directory and to an S3 server, through the command line."""

import contextlib
import json
import os
import re
import stat
import subprocess
import time
from pathlib import Path

import pytest

from harness import KIB, MIB, Cli, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.api import Api
from harness.cli import BINARY_DIRECTORY
from harness.s3_server import BUCKET, REGION

PACK_SIZE = 4 * MIB
RELEASED_PROGRAM = BINARY_DIRECTORY.parent / "releases" / "8bbe6a0d" / "bulkhead"


class Store:
    def __init__(self, url, directory, s3_server=None):
        self.url, self.directory, self.s3_server = url, directory, s3_server

    def count_packs(self):
        # MinIO keeps each object in a directory of its name.
        return sum(name.endswith(".pack") for _, directories, files in os.walk(self.directory)
                   for name in directories + files)


@pytest.fixture
def directory_store(tmp_path):
    return Store((tmp_path / "new" / "back ups").as_uri(), tmp_path / "new" / "back ups")


@pytest.fixture
def s3_store(s3_server):
    return Store(f"s3://{BUCKET}/a b+c&d=é%2F/~", s3_server.directory / "data" / BUCKET, s3_server)


@pytest.fixture(params=["directory_store", "s3_store"])
def store(request):
    return request.getfixturevalue(request.param)


class Source:
    """An attached volume of zone a, and the content that it should have."""

    def __init__(self, cluster, name, size, *options):
        self.cli, self.name, self.content = cluster.cli, f"a/{name}", bytearray(size)
        self.cli.run("volume", "create", name, "--zone", "a", "--size", size, *options)
        self.attach()

    def attach(self):
        self.handle = connect_nbd(self.cli.run("volume", "attach", self.name)["nbd_uri"])

    def detach(self):
        self.handle.shutdown()
        self.cli.run("volume", "detach", self.name)

    def write(self, data, offset=0):
        write_range(self.handle, data, offset)
        self.content[offset:offset + len(data)] = data

    def trim(self, length, offset):
        self.handle.trim(length, offset)
        self.content[offset:offset + length] = bytes(length)

    def take_snapshot(self, name):
        self.cli.run("snapshot", "create", f"{self.name}@{name}")
        return f"{self.name}@{name}"

    def back_up(self, name, store, *options):
        """The result has the expected `content` too."""
        backup = self.cli.run("backup", "create", self.take_snapshot(name), "--to", store.url,
                              *options)
        return backup | {"content": bytes(self.content)}


def create_tenant(cluster, name, has_agent=True):
    token = cluster.cli.run("token", "issue", name)["token"]
    config = re.sub(r"(?m)^token = .*$", f'token = "{token}"', cluster.config_path.read_text())
    path = cluster.config_path.with_name(f"{name}.toml")
    path.touch(0o600)
    path.write_text(config if has_agent else re.sub(r"(?m)^agent_socket = .*$", "", config))
    return Cli(path)


def read_volume(cli, name):
    attachment = cli.run("volume", "attach", name)
    handle = connect_nbd(attachment["nbd_uri"])
    content = read_range(handle, attachment["size_bytes"])
    handle.shutdown()
    cli.run("volume", "detach", name)
    return content


def make_restore_command(backup, store, name, zone="a"):
    return ["backup", "restore", backup["id"], "--from", store.url, "--name", name, "--zone", zone]


def check_restore(cli, backup, store, zone="b", *options):
    volume = cli.run(*make_restore_command(backup, store, backup["id"], zone), *options)
    assert volume["restoring_from"] is None
    assert read_volume(cli, volume["id"]) == backup["content"]
    cli.run("volume", "delete", volume["id"], "--purge")
    return volume


@contextlib.contextmanager
def start_command(cli, *arguments):
    """Kills the command if it is still running at the end."""
    with subprocess.Popen([cli.executable, *map(str, arguments), "--json"], env=cli.environment,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_result(process):
    output, errors = process.communicate(timeout=120)
    assert process.returncode == 0, errors
    return json.loads(output)


def wait_for_progress(process, phase):
    assert any(line.startswith(phase) for line in process.stderr), f"no progress of {phase}"


@pytest.mark.sanitize
def test_incrementals_follow_changes_and_outlive_their_bases(shared_cluster, volume_name, store):
    cli = shared_cluster.cli
    source = Source(shared_cluster, volume_name, 64 * MIB)
    source.write(generate_data(8 * MIB) + b"text" * MIB)
    first = source.back_up("one", store)
    assert first["base_id"] is None and 8 * MIB < first["uploaded_bytes"] < 8 * MIB + 64 * KIB

    for index in range(20):
        source.write(generate_data(4 * KIB, index + 1), index * 400 * KIB)
    source.trim(MIB, 9 * MIB)
    second = source.back_up("two", store)
    assert second["base_id"] == first["id"] and second["uploaded_bytes"] < 128 * KIB

    source.write(generate_data(12 * MIB, 99))
    third = source.back_up("three", store)
    listed = Cli().run("backup", "list", "--from", store.url)
    assert [entry["id"] for entry in listed["backups"]] == [first["id"], second["id"], third["id"]]
    assert "two" in cli.run_text("backup", "list", "--from", store.url)

    check_restore(cli, first, store)
    cli.run("backup", "delete", first["id"], "--from", store.url)
    assert "was deleted" in cli.run_failing("backup", "verify", first["id"], "--from", store.url)
    cli.run("backup", "verify", second["id"], "--from", store.url)
    check_restore(cli, second, store)
    cli.run("backup", "delete", second["id"], "--from", store.url)
    assert store.count_packs() == 12 * MIB // PACK_SIZE
    check_restore(cli, third, store)
    cli.run("backup", "delete", third["id"], "--from", store.url)
    assert store.count_packs() == 0


def test_backup_is_right_after_each_change_of_its_volume(
        shared_cluster, volume_name, directory_store):
    cli, store = shared_cluster.cli, directory_store
    source = Source(shared_cluster, volume_name, 4 * MIB)
    source.write(generate_data(2 * MIB))
    small = source.back_up("small", store)

    source.detach()
    cli.run("volume", "resize", source.name, "--size", 8 * MIB)
    source.attach()
    source.content += bytes(4 * MIB)
    source.write(generate_data(2 * MIB, 1), 3 * MIB)
    resized = source.back_up("resized", store)
    assert resized["changed_bytes"] == 2 * MIB

    source.detach()
    cli.run("volume", "revert", f"{source.name}@small")
    source.attach()
    source.content[:] = small["content"] + bytes(4 * MIB)
    reverted = source.back_up("reverted", store)
    assert reverted["base_id"] == resized["id"]

    # The only base is of a later, larger snapshot.
    cli.run("backup", "delete", small["id"], "--from", store.url)
    older = cli.run("backup", "create", f"{source.name}@small", "--to", store.url)
    assert older["base_id"] == resized["id"]

    for name in ("small", "resized", "reverted"):
        cli.run("snapshot", "delete", f"{source.name}@{name}")
    source.write(b"x" * 4 * KIB)
    same_snapshot_name = source.back_up("reverted", store)
    full = source.back_up("full", store, "--full")

    source.detach()
    cli.run("volume", "delete", source.name)
    source = Source(shared_cluster, volume_name, 8 * MIB)
    source.write(b"y" * 4 * KIB, 5 * MIB)
    same_volume_name = source.back_up("reverted", store)
    for backup in (same_snapshot_name, full, same_volume_name):
        assert backup["base_id"] is None
    for backup in (resized, reverted, small | older, same_snapshot_name, full, same_volume_name):
        check_restore(cli, backup, store)


def test_segmented_volume_keeps_its_layout_or_gets_another(
        shared_cluster, volume_name, directory_store):
    cli, store = shared_cluster.cli, directory_store
    source = Source(shared_cluster, volume_name, 160 * MIB, "--segment-size", 64 * MIB)
    for boundary in (64 * MIB, 128 * MIB):
        source.write(generate_data(6 * MIB, boundary), boundary - 3 * MIB)
    first = source.back_up("one", store)

    source.detach()
    cli.run("volume", "resize", source.name, "--size", 200 * MIB)
    source.attach()
    source.content += bytes(40 * MIB)
    source.trim(MIB, 129 * MIB)
    for offset in (64 * MIB - 4 * KIB, 160 * MIB - 4 * KIB, 192 * MIB - 4 * KIB):
        source.write(generate_data(8 * KIB, offset), offset)
    second = source.back_up("two", store)
    assert second["base_id"] == first["id"] and 24 * KIB < second["uploaded_bytes"] < 32 * KIB
    assert len(check_restore(cli, second, store)["segments"]) == 4
    assert len(check_restore(cli, first, store, "c", "--segment-size", 0)["segments"]) == 1


def test_killed_create_and_restore_resume(shared_cluster, volume_name, store):
    cli = shared_cluster.cli
    source = Source(shared_cluster, volume_name, 48 * MIB)
    source.write(generate_data(48 * MIB))
    create = ["backup", "create", source.take_snapshot("one"), "--to", store.url]
    with start_command(cli, *create, "--rate-limit", "4MiB/s") as process:
        wait_for_progress(process, "uploading")
    listed = cli.run("backup", "list", "--from", store.url)
    (interrupted,) = listed["unusable_backups"]
    assert (listed["backups"], interrupted["state"]) == ([], "incomplete")
    restore = make_restore_command(interrupted, store, volume_name, "b")
    assert "incomplete" in cli.run_failing(*restore)
    backup = cli.run(*create)
    assert backup["id"] == interrupted["id"] and backup["uploaded_bytes"] < 45 * MIB

    name = f"b/{volume_name}"
    with start_command(cli, *restore, "--rate-limit", "4MiB/s") as process:
        wait_for_progress(process, "restoring")
    assert cli.run("volume", "show", name)["restoring_from"] == backup["id"]
    assert "--force" not in cli.run_failing("volume", "attach", name)
    cli.run("volume", "detach", name, "--force")
    assert "not verified" in cli.run_failing("volume", "attach", name)
    assert "not verified" in cli.run_failing("snapshot", "create", f"{name}@one")
    with start_command(cli, *restore, "--rate-limit", "4MiB/s") as superseded:
        wait_for_progress(superseded, "restoring")
        assert cli.run(*restore)["downloaded_bytes"] <= 44 * MIB
        assert superseded.wait(120) == 1
    assert read_volume(cli, name) == source.content
    assert "already exists" in cli.run_failing(*restore)


def test_transfers_continue_through_the_failure_of_either_member(cluster, directory_store):
    cli, store = cluster.cli, directory_store
    source = Source(cluster, "db", 24 * MIB)
    source.write(generate_data(24 * MIB))
    snapshot = source.take_snapshot("one")

    def run_through_failure(command, phase, volume, role):
        with start_command(cli, *command, "--rate-limit", "8MiB/s", "--retries", 100) as process:
            wait_for_progress(process, phase)
            server = cluster.get_volume(volume)[role]
            cluster.kill_processes(server)
            result = wait_for_result(process)
        cluster.start_processes(server)
        cluster.wait_for_health(volume)
        return result

    backup = run_through_failure(
        ["backup", "create", snapshot, "--to", store.url], "uploading", "db", "primary")
    for name, phase, role in (("one", "restoring", "primary"), ("two", "restoring", "mirror"),
                              ("three", "verifying", "primary")):
        run_through_failure(make_restore_command(backup, store, name), phase, name, role)
        assert read_volume(cli, name) == source.content


def test_backup_restores_into_a_new_region_unless_it_is_damaged(start_cluster, directory_store):
    store = directory_store
    old_region = start_cluster(servers_per_zone=2)
    source = Source(old_region, "db", 4 * MIB)
    source.write(generate_data(3 * MIB))
    backup = source.back_up("one", store)
    old_region.stop()
    verify = ["backup", "verify", backup["id"], "--from", store.url]
    assert "--offline" in old_region.cli.run_failing(*verify, "--retries", 0)
    old_region.cli.run(*verify, "--offline")
    (pack,) = store.directory.rglob("*.pack")
    assert subprocess.check_output(["zstd", "-dc", pack]) == backup["content"][:3 * MIB]

    cli = start_cluster(servers_per_zone=2).cli
    intact = pack.read_bytes()
    pack.write_bytes(intact[:MIB] + bytes([intact[MIB] ^ 1]) + intact[MIB + 1:])
    assert "checksum" in cli.run_failing(*verify)
    assert pack.name in cli.run_failing(*make_restore_command(backup, store, backup["id"]))
    assert "not verified" in cli.run_failing("volume", "attach", backup["id"])
    pack.write_bytes(intact)
    assert check_restore(cli, backup, store, "a")["is_resumed"]


def test_incremental_stays_small_after_both_members_are_replaced(
        shared_cluster, volume_name, directory_store):
    cli, store = shared_cluster.cli, directory_store
    source = Source(shared_cluster, volume_name, 16 * MIB)
    source.write(generate_data(16 * MIB))
    base = source.back_up("base", store)
    for index in range(8):
        source.write(generate_data(4 * KIB, index + 1), index * 2 * MIB)
    source.trim(4 * KIB, MIB)
    volume = cli.run("volume", "show", source.name)
    for role in ("primary", "mirror"):
        cli.run("volume", "move", source.name, "--from", volume[role])
        wait_until(lambda: cli.run("snapshot", "list", source.name)["snapshots"][0]["health"]
                   == "healthy", "both members hold the base")
    backup = source.back_up("moved", store)
    assert backup["base_id"] == base["id"] and backup["uploaded_bytes"] < MIB
    check_restore(cli, backup, store)


def test_create_fails_when_its_snapshot_is_deleted(shared_cluster, volume_name, directory_store):
    cli, store = shared_cluster.cli, directory_store
    source = Source(shared_cluster, volume_name, 64 * MIB)
    source.write(generate_data(64 * MIB))
    snapshot = source.take_snapshot("one")
    with start_command(
            cli, "backup", "create", snapshot, "--to", store.url, "--rate-limit", "4MiB/s",
            "--threads", 2) as process:
        wait_for_progress(process, "uploading")
        cli.run("snapshot", "delete", snapshot)
        source.write(generate_data(MIB, 1), 63 * MIB)
        source.take_snapshot("one")
        assert process.wait(120) == 1
    backup = cli.run("backup", "create", snapshot, "--to", store.url)
    assert not backup["is_resumed"]
    check_restore(cli, backup | {"content": source.content}, store)


def test_tenant_reaches_only_its_own_backups(shared_cluster, directory_store):
    store = directory_store
    owner, other = (create_tenant(shared_cluster, f"backup-{name}") for name in ("owner", "other"))
    volume = owner.run("volume", "create", "db", "--zone", "a", "--size", MIB)
    owner.run("snapshot", "create", "a/db@one")
    create = ["backup", "create", f"{volume['id']}@one", "--to", store.url]
    backup = owner.run(*create)
    assert other.run("backup", "list", "--from", store.url)["backups"] == []
    for command in (create, make_restore_command(backup, store, "copy"),
                    ["backup", "verify", backup["id"], "--from", store.url],
                    ["backup", "delete", backup["id"], "--from", store.url]):
        assert re.search("not found|no volume", other.run_failing(*command))
        other.run_failing(*command, "--tenant", "backup-owner")
    for path in (store.directory.parent, *store.directory.parent.rglob("*")):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0
    for cli, name in ((owner, "copy"), (shared_cluster.cli, "operators-copy")):
        assert cli.run(*make_restore_command(backup, store, name))["tenant"] == "backup-owner"


def test_s3_credentials_for_a_tenants_prefix_reach_no_other_backup(
        shared_cluster, volume_name, s3_server, monkeypatch):
    store = Store(f"s3://{BUCKET}/eu", None)
    foreign = Source(shared_cluster, volume_name, MIB).back_up("one", store)
    tenant = create_tenant(shared_cluster, volume_name)
    for name, value in s3_server.create_session(f"eu/tenant-{volume_name}/").items():
        monkeypatch.setenv(name, value)
    tenant.run("volume", "create", "db", "--zone", "a", "--size", MIB)
    tenant.run("snapshot", "create", "a/db@one")
    backup = tenant.run("backup", "create", "a/db@one", "--to", store.url)
    tenant.run(*make_restore_command(backup, store, "copy"))
    tenant.run("backup", "delete", backup["id"], "--from", store.url)
    for options in ([], ["--tenant", foreign["tenant"]]):
        assert "AccessDenied" in Cli().run_failing(
            "backup", "verify", foreign["id"], "--from", store.url, *options)


def wait_for_job(api, job):
    def find_end():
        current = api.call("GET", f"/v1/backup-jobs/{job['id']}")
        return current if current["state"] != "running" else None

    return wait_until(find_end, f"{job['id']} has ended", 120)


@pytest.mark.sanitize
def test_tenant_with_only_a_token_uses_the_regions_store(start_cluster, s3_server, tmp_path):
    key_path = tmp_path / "s3.key"
    key_path.touch(0o600)
    key_path.write_text(s3_server.secret_key + "\r\n")
    settings = {"url": f"s3://{BUCKET}/eu", "endpoint": f"http://{s3_server.address}",
                "region": REGION, "access_key_id": "bulkhead", "secret_access_key_file": key_path}
    cluster = start_cluster(servers_per_zone=2, set=[
        f"api.backup_stores.main.{key}={value}" for key, value in settings.items()])
    store, backups = Store("store://main", None), "/v1/backup-stores/main/backups"
    owner_cli = create_tenant(cluster, "owner", has_agent=False)
    owner = Api.load(owner_cli.config_path)
    other = Api.load(cluster.config_path).create_tenant("other")
    volume = owner_cli.run("volume", "create", "db", "--zone", "a", "--size", 8 * MIB)
    content = generate_data(8 * MIB)
    write_range(connect_nbd(cluster.attach_volume(volume["id"])), content)
    owner_cli.run("snapshot", "create", "db@one")
    assert "store://" in owner_cli.run_failing("backup", "create", "db@one", "--to", "s3://b")

    assert owner.call("GET", "/v1/backup-stores") == {"stores": ["main"]}
    create = ("POST", backups, {"volume_id": volume["id"], "snapshot": "one"},
              {"Idempotency-Key": "create"})
    job = wait_for_job(owner, owner.call(*create))
    assert job["progress"] == {"phase": "uploading", "done_bytes": 8 * MIB, "total_bytes": 8 * MIB}
    assert owner.call(*create) == job
    backup = job["result"]
    target = f"{backups}/{backup['id']}"

    assert other.call("GET", backups)["backups"] == []
    assert other.call("GET", f"{backups}?volume_id={volume['id']}")["backups"] == []
    for method in ("GET", "DELETE"):
        assert other.send(method, f"/v1/backup-jobs/{job['id']}").status == 404
    restore = ("POST", f"{target}/restore", {"zone": "a", "name": "copy"})
    for method, path, body in (create[:3], restore, ("POST", f"{target}/verify", None),
                               ("DELETE", target, None)):
        assert wait_for_job(other, other.call(method, path, body))["error"]["code"] == "not_found"
        assert other.send(method, f"{path}?tenant=owner", body).status in (400, 403)
    assert other.send("GET", f"{backups}?tenant=owner").status == 403

    assert [entry["id"] for entry in owner.call("GET", backups)["backups"]] == [backup["id"]]
    restored = wait_for_job(owner, owner.call(*restore))["result"]
    assert read_volume(cluster.cli, restored["id"]) == content
    second = owner_cli.run("backup", "create", "db@one", "--to", store.url)
    assert second["base_id"] == backup["id"]
    assert wait_for_job(owner, owner.call("DELETE", target))["state"] == "succeeded"
    owner_cli.run("backup", "verify", second["id"], "--from", store.url)
    restored = owner_cli.run(*make_restore_command(second, store, "second"))
    assert read_volume(cluster.cli, restored["id"]) == content
    for url in (store.url, settings["url"]):
        listed = cluster.cli.run("backup", "list", "--from", url, "--volume-id", volume["id"])
        assert [entry["id"] for entry in listed["backups"]] == [second["id"]]
    owner_cli.run("backup", "delete", second["id"], "--from", store.url)
    assert "[main]" in owner_cli.run_failing("backup", "list", "--from", "store://missing")


def test_jobs_are_limited_and_cancelled_and_outlast_their_api_instance(
        start_cluster, directory_store):
    cluster = start_cluster(servers_per_zone=2, set=[
        f"api.backup_stores.main.url={directory_store.url}", "api.max_backup_jobs=2",
        "api.backup_stores.main.rate_limit=16MiB/s"])
    cli, store = cluster.cli, Store("store://main", None)
    source = Source(cluster, "db", 64 * MIB)
    source.write(generate_data(64 * MIB))
    create = ["backup", "create", source.take_snapshot("one"), "--to", store.url, "--retries", 100]
    with start_command(cli, *create, "--rate-limit", "1MiB/s") as process:
        (job,) = wait_until(lambda: cli.run("backup", "status")["jobs"], "the job runs")
        assert job["id"] in cli.run_text("backup", "status")
        assert cli.run("backup", "cancel", job["id"])["state"] == "cancelled"
        assert process.wait(120) == 1 and "cancelled" in process.stderr.read()

    tenant = create_tenant(cluster, "acme")
    with start_command(cli, *create, "--rate-limit", "8MiB/s") as process:
        wait_for_progress(process, "uploading")
        cluster.kill_processes("api-1")
        cluster.start_processes("api-1")
        backup = wait_for_result(process) | {"content": source.content}
    assert backup["is_resumed"] and backup["uploaded_bytes"] < 64 * MIB
    started_at = time.monotonic()
    cli.run("backup", "verify", backup["id"], "--from", store.url, "--rate-limit", "1GiB/s")
    assert time.monotonic() - started_at >= 4
    check_restore(cli, backup, directory_store, "a")

    volume = cli.run(*make_restore_command(backup, directory_store, "db"), "--tenant", "acme")
    tenant.run("snapshot", "create", "db@one")
    tenant_api, operator = Api.load(tenant.config_path), Api.load(cluster.config_path)

    def start_job(api, rate):
        return api.send("POST", "/v1/backup-stores/main/backups",
                        {"volume_id": volume["id"], "snapshot": "one", "bytes_per_second": rate})

    assert start_job(tenant_api, 1).status == 400
    first = start_job(tenant_api, MIB).body
    assert start_job(tenant_api, MIB).body["id"] == first["id"]
    assert [start_job(api, MIB + extra).status
            for api, extra in ((tenant_api, 1), (operator, 1), (operator, 2))] == [429, 202, 503]
    assert [job["id"] for job in tenant.run("backup", "status")["jobs"]] == [first["id"]]
    children_path = Path("/proc/{0}/task/{0}/children".format(cluster.get_process("api-1").pid))
    assert len(children_path.read_text().split()) == 2
    for job in cli.run("backup", "status")["jobs"]:
        cli.run("backup", "cancel", job["id"])
    wait_until(lambda: not children_path.read_text(), "the workers have exited")


def test_s3_transfer_outlasts_a_restart_of_the_store(shared_cluster, volume_name, s3_store):
    cli, server = shared_cluster.cli, s3_store.s3_server
    store = Store(f"s3://{BUCKET}", s3_store.directory)
    source = Source(shared_cluster, volume_name, 24 * MIB)
    source.write(generate_data(24 * MIB))
    with start_command(cli, "backup", "create", source.take_snapshot("one"), "--to", store.url,
                       "--rate-limit", "8MiB/s") as process:
        wait_until(store.count_packs, "a pack is stored")
        server.kill()
        server.start()
        backup = wait_for_result(process) | {"content": source.content}
    # These keys sort first, and push the backup to the second page of a listing.
    series = backup["id"].split("-")[1]
    assert server.send_request("PUT", f"{BUCKET}/tenant-operator/{series}/manifests/-[1-1001]")
    check_restore(cli, backup, store)


def test_bad_store_settings_name_their_cause(s3_store, tmp_path, monkeypatch):
    def list_failing(url=s3_store.url, **variables):
        with monkeypatch.context() as context:
            for name, value in variables.items():
                context.setenv(name, value)
            return Cli().run_failing("backup", "list", "--from", url)

    assert Cli().run("backup", "list", "--from", s3_store.url)["backups"] == []
    assert "SignatureDoesNotMatch" in list_failing(AWS_SECRET_ACCESS_KEY="wrong")
    assert "AWS_ACCESS_KEY_ID" in list_failing(AWS_ACCESS_KEY_ID="")
    assert "AWS_ENDPOINT_URL" in list_failing(AWS_ENDPOINT_URL="")
    assert "AWS_REGION" in list_failing(AWS_REGION="other-1")
    assert "NoSuchBucket" in list_failing("s3://missing")
    assert "file:///ABSOLUTE/PATH" in list_failing(str(tmp_path))
    assert "No such file" in list_failing((tmp_path / "missing").as_uri())
    assert "not a backup id" in Cli().run_failing("backup", "verify", "..", "--from", s3_store.url)
    s3_store.s3_server.kill()
    assert s3_store.s3_server.address in list_failing()


def test_restore_ignores_the_zones_default_layout(cluster, directory_store):
    source = Source(cluster, "db", 8 * MIB)
    backup = cluster.cli.run("backup", "create", source.take_snapshot("one"),
                             "--to", directory_store.url)
    cluster.cli.run("layout", "set", "--zone", "a", "--segment-size", "2MiB", "--above", "4MiB")
    cluster.cli.run(*make_restore_command(backup, directory_store, "restored"))
    assert cluster.get_volume("restored")["segment_size_bytes"] == 0


def test_resumed_restore_of_an_incremental_downloads_nothing_that_the_volume_has(
    shared_cluster, volume_name, store
):
    size = 24 * MIB
    source = Source(shared_cluster, volume_name, size)
    source.write(generate_data(size))
    source.back_up("one", store)
    for offset in range(0, size, MIB):  # No pack of the first backup is still used as a whole.
        source.write(generate_data(4 * KIB, 1), offset)
    backup = source.back_up("two", store)
    restore = make_restore_command(backup, store, backup["id"])
    with start_command(source.cli, *restore, "--rate-limit", "3MiB/s") as process:
        wait_for_progress(process, "verifying")
    volume = check_restore(source.cli, backup, store, "a")
    assert (volume["is_resumed"], volume["downloaded_bytes"]) == (True, 0)


@pytest.mark.skipif(not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")
def test_previous_release_verifies_a_new_backup(shared_cluster, volume_name, directory_store):
    source = Source(shared_cluster, volume_name, PACK_SIZE + MIB)
    source.write(os.urandom(PACK_SIZE + 4 * KIB))  # Incompressible packs are the largest.
    backup = source.back_up("one", directory_store)
    subprocess.run([RELEASED_PROGRAM, "backup", "verify", backup["id"], "--from",
                    directory_store.url, "--offline"], check=True, timeout=60)

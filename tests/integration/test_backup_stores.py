"""Backups on stores that are full, not mounted, or cache or refuse the lookup of a missing key."""

import contextlib
import os
import shutil
import subprocess
import threading
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import pytest

from harness import MIB, generate_data, wait_until
from harness.api import Api
from harness.tmpfs import mount_tmpfs
from test_backups import Source, Store, check_restore, read_volume

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")


def make_store(directory):
    directory.mkdir()
    return Store(directory.as_uri(), directory)


@pytest.fixture
def source(shared_cluster, volume_name):
    source = Source(shared_cluster, volume_name, 4 * MIB)
    source.write(generate_data(4 * MIB))
    return source


@contextlib.contextmanager
def mount_with_cached_lookups(directory, mount_point):
    with subprocess.Popen(["bindfs", "-f", "--no-allow-other", "-o", "negative_timeout=600",
                           directory, mount_point]) as process:
        try:
            wait_until(lambda: os.path.ismount(mount_point), "the store is mounted")
            yield
        finally:
            subprocess.run(["umount", "--lazy", mount_point])
            process.kill()


@needs_root
def test_cached_lookup_hides_no_deletion_of_the_base(source, tmp_path):
    store, mounted_store = make_store(tmp_path / "store"), make_store(tmp_path / "mount")
    base = source.back_up("base", store)
    (manifests,) = store.directory.glob("*/*/manifests")
    shutil.copytree(manifests, tmp_path / "manifests")
    create = ["backup", "create", source.take_snapshot("next"), "--to"]
    with mount_with_cached_lookups(store.directory, mounted_store.directory):
        source.cli.run("backup", "list", "--from", mounted_store.url)
        # Another host's deletion has only the manifests left to remove.
        source.cli.run("backup", "delete", base["id"], "--from", store.url)
        shutil.copytree(tmp_path / "manifests", manifests)
        result = source.cli.try_run(*create, mounted_store.url)
    if result.returncode != 0:
        assert "caches no failed lookups" in result.stderr
        source.cli.run(*create, store.url)
    (backup,) = source.cli.run("backup", "list", "--from", store.url)["backups"]
    check_restore(source.cli, backup | {"content": source.content}, store)


@needs_root
def test_backup_is_deleted_from_a_full_store(source, tmp_path):
    store = make_store(tmp_path / "store")
    with mount_tmpfs(store.directory, "12m"):
        first = source.back_up("first", store)
        second = source.back_up("second", store, "--full")
        with pytest.raises(OSError, match="No space"):
            (store.directory / "other").write_bytes(bytes(12 * MIB))
        source.cli.run("backup", "delete", first["id"], "--from", store.url)
        assert shutil.disk_usage(store.directory).free >= 4 * MIB
        source.cli.run("backup", "verify", second["id"], "--from", store.url)


@needs_root
def test_backup_is_deleted_from_a_store_without_free_inodes(source, tmp_path):
    store = make_store(tmp_path / "store")
    inode_count = 100
    with mount_tmpfs(store.directory, f"12m,nr_inodes={inode_count}"):
        backup = source.back_up("first", store)
        with pytest.raises(OSError, match="No space"):
            for index in range(inode_count):
                (store.directory / f"other-{index}").touch()
        source.cli.run("backup", "delete", backup["id"], "--from", store.url)
        assert shutil.disk_usage(store.directory).used < MIB


@needs_root
@pytest.mark.parametrize("subdirectory", ["", "backups"])
def test_store_is_refused_until_its_file_system_is_mounted(source, tmp_path, subdirectory):
    mount_point, table_path = make_store(tmp_path / "mount").directory, tmp_path / "fstab"
    table_path.write_text(f"tmpfs {mount_point} tmpfs defaults 0 0\n")
    command = [source.cli.executable, "backup", "create", source.take_snapshot("one"), "--to",
               (mount_point / subdirectory).as_uri()]

    def create_backup():
        script = f'mount --bind {table_path} /etc/fstab && exec "$@"'
        return subprocess.run(["unshare", "--mount", "sh", "-c", script, "sh", *command],
                              env=source.cli.environment, capture_output=True, text=True)

    assert "is not mounted" in create_backup().stderr
    assert not list(mount_point.iterdir())
    with mount_tmpfs(mount_point, "12m"):
        assert create_backup().returncode == 0


def test_stray_file_in_a_store_hides_no_backup(source, tmp_path):
    store = make_store(tmp_path / "store")
    backup = source.back_up("one", store)
    (store.directory / "tenant-acme.tar").touch()
    listing = source.cli.run("backup", "list", "--from", store.url)
    assert [entry["id"] for entry in listing["backups"]] == [backup["id"]]


def test_api_makes_no_directory_for_a_store(start_cluster, tmp_path):
    directory = tmp_path / "store"
    cluster = start_cluster(servers_per_zone=2,
                            set=[f"api.backup_stores.main.url={directory.as_uri()}"])
    create = ["backup", "create", Source(cluster, "db", MIB).take_snapshot("one"), "--to",
              "store://main"]
    cluster.cli.run(*create)
    shutil.rmtree(directory)
    assert "cannot open the backup store" in cluster.cli.run_failing(*create)
    assert not directory.exists()


def test_job_of_a_replaced_snapshot_is_not_joined(start_cluster, tmp_path):
    store = make_store(tmp_path / "store")
    cluster = start_cluster(servers_per_zone=2, set=[f"api.backup_stores.main.url={store.url}"])
    api, source = Api.load(cluster.config_path), Source(cluster, "db", 64 * MIB)
    source.write(generate_data(64 * MIB))
    body = {"volume_id": cluster.get_volume("db")["id"], "snapshot": "latest",
            "bytes_per_second": MIB}

    def start_job():
        return api.send("POST", "/v1/backup-stores/main/backups", body)

    snapshot = source.take_snapshot("latest")
    first_id = start_job().body["id"]
    assert start_job().body["id"] == first_id
    cluster.cli.run("snapshot", "delete", snapshot)
    assert start_job().body["state"] == "failed"
    source.take_snapshot("latest")
    assert start_job().body["id"] != first_id


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "nightly"}], ids=["keyless", "keyed"])
def test_restore_of_a_revoked_token_is_not_joined(start_cluster, tmp_path, headers):
    store = make_store(tmp_path / "store")
    cluster = start_cluster(servers_per_zone=2, set=[f"api.backup_stores.main.url={store.url}"])
    api, source = Api.load(cluster.config_path), Source(cluster, "db", 8 * MIB)
    source.write(generate_data(8 * MIB))
    backup = source.back_up("one", store)
    path = f"/v1/backup-stores/main/backups/{backup['id']}/restore"
    body = {"zone": "a", "name": "restored", "bytes_per_second": MIB}
    tenant = api.call("GET", "/v1/tokens/self")["tenant"]
    old_token = api.call("POST", "/v1/tokens", {"tenant": tenant, "role": "operator"})

    def get_job(job_id):
        return api.call("GET", f"/v1/backup-jobs/{job_id}")

    old_id = replace(api, token=old_token["token"]).call("POST", path, body, headers)["id"]
    wait_until(lambda: get_job(old_id)["progress"], "the job has attached its volume")
    api.call("DELETE", f"/v1/tokens/{old_token['claims']['id']}")
    job_id = api.call("POST", path, body, headers)["id"]
    wait_until(lambda: get_job(job_id)["state"] != "running", "the job ends")
    assert get_job(job_id)["error"] is None
    assert get_job(old_id)["error"]["code"] == "unauthenticated"
    assert read_volume(cluster.cli, "a/restored") == source.content


class RefusingS3Handler(BaseHTTPRequestHandler):
    """A bucket in memory that answers 403 for a missing key, and 500 for data while it is full."""

    def send_reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "Content-Length" not in self.headers:
            self.send_reply(411, b"<Error><Code>MissingContentLength</Code></Error>")
        elif self.server.is_put_denied:
            self.send_reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        elif len(self.server.objects) >= self.server.max_object_count:
            self.send_reply(403, b"<Error><Code>QuotaExceeded</Code></Error>")
        elif content and self.server.is_full:
            self.send_reply(500, b"<Error><Code>InternalError</Code></Error>")
        else:
            self.server.objects[unquote(self.path)] = content
            self.send_reply(200)

    def do_DELETE(self):
        self.server.objects.pop(unquote(self.path), None)
        self.send_reply(204)

    def do_GET(self):
        url = urlsplit(self.path)
        if url.query:
            prefix = dict(parse_qsl(url.query))["prefix"]
            directory = f"{url.path}/{prefix}"
            names = {path.removeprefix(directory).split("/")[0]
                     for path in list(self.server.objects) if path.startswith(directory)}
            entries = "".join(f"<Contents><Key>{prefix}{name}</Key></Contents>" for name in names)
            self.send_reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}"
                                 "</ListBucketResult>".encode())
        elif (content := self.server.objects.get(unquote(url.path))) is not None:
            self.send_reply(200, content)
        else:
            self.send_reply(403, b"<Error><Code>AccessDenied</Code></Error>")


@pytest.fixture
def s3_server(monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), RefusingS3Handler) as server:
        server.objects, server.is_full = {}, False
        server.is_put_denied, server.max_object_count = False, 1000
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
        yield server
        server.shutdown()


def test_s3_store_may_refuse_the_read_of_a_missing_key(source, s3_server):
    store = Store("s3://backups/eu", None)
    base = source.back_up("base", store)
    assert source.back_up("next", store)["base_id"] == base["id"]


def test_backup_is_deleted_from_a_full_s3_store(source, s3_server):
    store = Store("s3://backups/eu", None)
    backup = source.back_up("one", store)
    s3_server.is_full = True
    source.cli.run("backup", "delete", backup["id"], "--from", store.url)
    assert not any(s3_server.objects.values())
    assert source.cli.run("backup", "list", "--from", store.url)["backups"] == []


def test_backup_is_deleted_from_a_bucket_at_its_quota(source, s3_server):
    store = Store("s3://backups/eu", None)
    backup = source.back_up("one", store)
    s3_server.max_object_count = len(s3_server.objects)
    source.cli.run("backup", "delete", backup["id"], "--from", store.url)
    assert not any(s3_server.objects.values())


def test_backup_stays_valid_if_a_bucket_over_its_quota_refuses_the_deletion(source, s3_server):
    store = Store("s3://backups/eu", None)
    backup = source.back_up("one", store)
    s3_server.max_object_count = 0
    error = source.cli.run_failing("backup", "delete", backup["id"], "--from", store.url)
    source.cli.run("backup", "verify", backup["id"], "--from", store.url)
    assert "intact" in error and "quota" in error

    s3_server.max_object_count = 1000
    assert source.back_up("two", store)["base_id"] == backup["id"]
    source.cli.run("backup", "delete", backup["id"], "--from", store.url)


def test_refused_deletion_removes_nothing(source, s3_server):
    store = Store("s3://backups/eu", None)
    backup = source.back_up("one", store)
    objects = dict(s3_server.objects)
    s3_server.is_put_denied = True
    error = source.cli.run_failing("backup", "delete", backup["id"], "--from", store.url)
    assert "AccessDenied" in error and s3_server.objects == objects

"""Encrypted volumes under Vault's transit engine."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cli, connect_nbd, read_range, wait_until, write_range
from harness.api import Api
from harness.metrics import read_metrics
from harness.vault_server import VaultServer
from test_encryption import (
    IMAGE, MARKER, SIZE, back_up, create_written_volume, list_export_arguments,
    list_restore_arguments, make_attach_body, read_volume,
)
from test_live_migration import with_each_layout

WAITING_CALL_COUNT = 40  # More than the API's connections to Vault.


@pytest.fixture
def vault(tmp_path):
    with VaultServer(tmp_path) as server:
        yield server


def test_destroyed_key_ends_only_its_tenants_volumes_and_backups(start_cluster, vault, tmp_path):
    url = (tmp_path / "store").as_uri()
    cluster = start_cluster(set=vault.list_settings())
    cli = cluster.cli
    alice, bob = (create_written_volume(cluster, options=["--encrypt", "--tenant", tenant])["id"]
                  for tenant in ("alice.", "bob"))
    backup = back_up(cluster, url, f"{alice}@s")
    assert backup["wrapped_key"].startswith("vault:v1:")
    vault.rotate_key("alice.")
    assert cli.run("volume", "rewrap", alice)["wrapped_key"].startswith("vault:v2:")
    assert read_volume(cluster, cli.run(*list_restore_arguments(backup, url, "v1"))["id"]) == IMAGE

    handle = connect_nbd(cluster.attach_volume(alice))
    vault.destroy_key("alice.")
    assert read_range(handle, SIZE) == IMAGE
    handle.shutdown()
    cli.run("volume", "detach", alice)
    restored = cli.run(*list_restore_arguments(backup, url, "restored"))["id"]
    for _ in range(2):
        for arguments in ([alice], [f"{alice}@s", "--read-only"], [restored]):
            assert "may have been destroyed" in cli.run_failing("volume", "attach", *arguments)
        # It makes Vault create another key of the same name.
        vault.call("POST", "transit/encrypt/bulkhead-alice.-volumes", {"plaintext": "AA=="})
    assert read_volume(cluster, bob) == IMAGE

    volume = cluster.get_volume(bob)
    cluster.stop()
    Cli().run(*list_export_arguments(cluster, volume, tmp_path / "image"),
              "--api-config", cluster.get_process("api-1").config_path)
    assert (tmp_path / "image").read_bytes() == IMAGE


def test_lost_key_is_not_replaced_while_a_volume_needs_it(start_cluster, vault):
    cluster = start_cluster(zones=2, servers_per_zone=2, set=vault.list_settings())
    cli = cluster.cli
    create = ("volume", "create", "new", "--size", SIZE, "--encrypt", "--zone")
    cli.run("volume", "create", "db", "--zone", "a", "--size", SIZE, "--encrypt")
    vault.destroy_key("operator")
    for _ in range(2):
        wait_until(lambda: not cli.run("volume", "list")["unreachable_zones"],
                   "the API reaches both zones")
        for zone in "ab":
            assert "restore Vault" in cli.run_failing(*create, zone)
        cluster.restart_processes("api-1")
    cli.run("volume", "delete", "a/db")
    cli.run(*create, "a")
    assert read_volume(cluster, "a/new") == bytes(SIZE)


@with_each_layout
def test_hung_vault_delays_only_calls_that_need_a_key(start_cluster, vault, tmp_path, layout):
    url = (tmp_path / "store").as_uri()
    cluster = start_cluster(agents=2, metrics=True, set=vault.list_settings())
    cli, api = cluster.cli, Api.load(cluster.config_path)
    create_written_volume(cluster, options=["--encrypt", *layout])
    cli.run("volume", "create", "idle", "--zone", "a", "--size", SIZE, "--encrypt")
    source_uri = cluster.attach_volume("db")
    destination = connect_nbd(cluster.create_cli_for_agent("agent-2").run(
        "volume", "attach", "db", "--migrate")["nbd_uri"])
    identity = make_attach_body(cluster)

    vault.set_paused(True)
    with ThreadPoolExecutor(WAITING_CALL_COUNT) as pool:
        attaches = [pool.submit(api.send, "POST", "/v1/zones/a/volumes/idle/attach", identity)
                    for _ in range(WAITING_CALL_COUNT)]
        create_written_volume(cluster, "plain", [])
        write_range(destination, MARKER)
        cli.run("volume", "hand-back", "db")
        cluster.kill_processes("agent-1")
        cluster.start_processes("agent-1")
        source = connect_nbd(source_uri)
        write_range(source, b"P")
        assert read_range(source, SIZE) == b"P" + MARKER[1:] + IMAGE[len(MARKER):]
        cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@s")
        cli.run(*list_restore_arguments(back_up(cluster, url), url, "restored"))
    # On a busy machine, the zone's bulkhead may shed some of them first.
    assert {attach.result().status for attach in attaches} - {429} == {503}
    assert cluster.get_volume("idle")["attached_host"] is None
    assert "waits for the key service" in cli.run_text("volume", "explain", "idle")
    assert read_metrics(cluster, "api-1")["api_failed_key_calls_total"] > 0

    vault.set_paused(False)
    assert read_volume(cluster, "restored") == IMAGE
    assert cli.run("volume", "explain", "idle")["key_service_error"] is None


def test_waiting_key_calls_of_one_zone_delay_no_other_zone(start_cluster, vault):
    cluster = start_cluster(zones=2, servers_per_zone=2, set=vault.list_settings())
    api, identity = Api.load(cluster.config_path), make_attach_body(cluster)
    tenants = {zone: api.create_tenant(f"tenant-{zone}") for zone in "ab"}
    for zone, tenant in tenants.items():
        tenant.call("POST", f"/v1/zones/{zone}/volumes",
                    {"name": "db", "size_bytes": SIZE, "encrypt": True})
    waiting_calls, release, handle_call = [], threading.Event(), vault.mock.handle_call

    def hold_calls_of_zone_a(method, path, body):
        if "tenant-a" in path[1]:
            waiting_calls.append(path)
            release.wait()
        return handle_call(method, path, body)

    vault.mock.handle_call = hold_calls_of_zone_a
    with ThreadPoolExecutor(WAITING_CALL_COUNT) as pool:
        attaches = [pool.submit(tenants["a"].send, "POST", "/v1/zones/a/volumes/db/attach",
                                identity, {"Bulkhead-Timeout-Ms": "10000"})
                    for _ in range(WAITING_CALL_COUNT)]
        try:
            wait_until(lambda: len(waiting_calls) >= 16, "zone a's connections are busy")
            tenants["b"].call("POST", "/v1/zones/b/volumes/db/attach", identity)
            assert not all(attach.done() for attach in attaches)
        finally:
            release.set()


def test_api_leaves_the_connections_of_a_sealed_node(start_cluster, vault):
    cluster = start_cluster(servers_per_zone=2, set=vault.list_settings())
    api, identity = Api.load(cluster.config_path), make_attach_body(cluster)
    # The mock has one thread for each connection.
    threads, handle_call = set(), vault.mock.handle_call

    def record_thread(*arguments):
        threads.add(threading.current_thread())
        return handle_call(*arguments)

    vault.mock.handle_call = record_thread
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", SIZE, "--encrypt")
    vault.mock.handle_call = lambda *arguments: (
        (503, {"errors": ["Vault is sealed"]}) if threading.current_thread() in threads
        else handle_call(*arguments))
    attach = ("POST", "/v1/zones/a/volumes/db/attach", identity)
    assert "sealed" in api.send(*attach).body["error"]["cause"]
    api.call(*attach)


def test_volumes_move_from_the_key_file_to_vault(cluster, vault):
    create_written_volume(cluster)
    process = cluster.get_process("api-1")
    with process.config_path.open("a") as config:
        config.write(f"[encryption.vault]\nurl = '{vault.url}'\n"
                     f"token_file = '{vault.token_path}'\n")
    cluster.restart_processes("api-1")
    token = vault.token_path.read_text()
    vault.token_path.write_text("expired")
    assert "HTTP status 403" in wait_until(
        lambda: (error := cluster.cli.run_failing("volume", "rewrap", "db", "--retries", 0))
        and "Vault" in error and error, "the API has reached the zone")
    vault.token_path.write_text(token)
    assert cluster.cli.run("volume", "rewrap", "db")["wrapped_key"].startswith("vault:v1:")
    process.config_path.with_name("wrapping.key").unlink()
    cluster.cli.run("volume", "detach", "db")
    assert read_volume(cluster, "db") == IMAGE

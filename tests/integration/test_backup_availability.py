"""Backups through the API go on while a zone is down, and after a CA was replaced."""

from harness import MIB, generate_data, wait_until
from harness.api import Api
from test_backups import Source, Store, check_restore, start_command, wait_for_result

STORE = Store("store://main", None)


def start_cluster_with_store(start_cluster, tmp_path, zone_count):
    return start_cluster(zones=zone_count, servers_per_zone=2,
                         set=f"api.backup_stores.main.url={(tmp_path / 'store').as_uri()}")


def test_restarted_api_restores_the_backup_of_a_lost_zone(start_cluster, tmp_path):
    cluster = start_cluster_with_store(start_cluster, tmp_path, 2)
    source = Source(cluster, "db", MIB)
    source.write(generate_data(MIB))
    backup = source.back_up("one", STORE)
    processes = cluster.list_processes()
    cluster.stop_processes(*(process.name for process in processes if process.zone == "a"))
    cluster.restart_processes(*(process.name for process in processes if process.role == "api"))

    listing = cluster.cli.run("backup", "list", "--from", STORE.url)
    assert [entry["id"] for entry in listing["backups"]] == [backup["id"]]
    check_restore(cluster.cli, backup, STORE, "b")
    api = Api.load(cluster.config_path)
    assert api.send("DELETE", f"/v1/backup-stores/main/backups/{backup['id']}").status == 503


def test_running_job_trusts_a_new_authority(start_cluster, tmp_path):
    cluster = start_cluster_with_store(start_cluster, tmp_path, 1)
    source = Source(cluster, "db", MIB)
    source.write(generate_data(MIB))
    snapshot = source.take_snapshot("one")
    api = cluster.list_processes("api")[0]
    ca_path = api.config_path.parent / "backup-credentials" / "ca.pem"
    authorities = ca_path.read_text()
    servers_authority = (cluster.directory / "pki" / "a.servers.crt").read_text()
    ca_path.write_text(authorities.replace(servers_authority, ""))
    with start_command(cluster.cli, "backup", "create", snapshot, "--to", STORE.url) as process:
        wait_until(lambda: "TLS handshake failed" in api.log_path.read_text(),
                   "the job does not trust the servers", 60)
        ca_path.write_text(authorities)
        backup = wait_for_result(process)
    check_restore(cluster.cli, backup | {"content": source.content}, STORE, "a")

"""A backup or restore that is repeated on another API instance has no second effect."""

from dataclasses import replace

from harness import MIB, connect_nbd, generate_data, wait_until, write_range
from harness.retrying_api import RetryingApi

VOLUMES = "/v1/zones/a/volumes"
BACKUPS = "/v1/backup-stores/main/backups"


def start_two_api_instances(start_cluster, tmp_path):
    """Returns one tenant's client for each instance, and the body of a backup request."""
    cluster = start_cluster(servers_per_zone=2, apis=2,
                            set=f"api.backup_stores.main.url={(tmp_path / 'store').as_uri()}")
    first = RetryingApi.load(cluster.config_path).create_tenant("owner")
    second = replace(RetryingApi.load(cluster.config_path, 1), token=first.token)
    volume = first.call("POST", VOLUMES, {"name": "db", "size_bytes": MIB})
    write_range(connect_nbd(cluster.attach_volume(volume["id"])), generate_data(MIB))
    first.call("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
    wait_until(lambda: second.send("GET", f"{VOLUMES}/db").status == 200, "both know the token", 60)
    return first, second, {"volume_id": volume["id"], "snapshot": "one"}


def run_job(api, path, body, key):
    job = api.call("POST", path, body, {"Idempotency-Key": key})

    def get_ended_job():
        current = api.call("GET", f"/v1/backup-jobs/{job['id']}")
        return current["state"] != "running" and current

    return wait_until(get_ended_job, f"job {job['id']} has ended", 120)


def test_backup_repeated_on_another_instance_has_no_second_effect(start_cluster, tmp_path):
    first, second, body = start_two_api_instances(start_cluster, tmp_path)
    ids = [run_job(api, BACKUPS, body, "backup")["result"]["id"] for api in (first, second)]
    assert ids[0] == ids[1]
    assert run_job(second, BACKUPS, body, "other")["result"]["id"] != ids[0]


def test_restore_repeated_on_another_instance_succeeds(start_cluster, tmp_path):
    first, second, body = start_two_api_instances(start_cluster, tmp_path)
    backup = run_job(first, BACKUPS, body, "backup")["result"]
    restore = (f"{BACKUPS}/{backup['id']}/restore", {"zone": "a", "name": "copy"}, "restore")
    volume_id = run_job(first, *restore)["result"]["id"]
    job = run_job(second, *restore)
    assert job["state"] == "succeeded", job["error"]
    assert job["result"]["id"] == volume_id
    assert run_job(second, *restore[:2], "other")["error"]["code"] == "already_exists"

"""A listing, a backup or a restore that takes several calls has the result of a single one."""

from dataclasses import replace

from harness import KIB, MIB, connect_nbd, generate_data, wait_until, write_range
from harness.known_issue import check_promise, mark_known_issue
from harness.retrying_api import RetryingApi
from test_backups import start_command, wait_for_progress

VOLUMES = "/v1/zones/a/volumes"
BACKUPS = "/v1/backup-stores/main/backups"


@mark_known_issue("A rename between two pages omits a volume from a listing, or repeats it")
def test_listing_has_each_renamed_volume_once(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    api = RetryingApi.load(cluster.config_path)
    expected_ids = sorted(cluster.create_volume(name, MIB)["id"] for name in "bcde")
    page = api.call("GET", "/v1/volumes?page_size=2")
    volumes = page["volumes"]
    api.call("PATCH", f"{VOLUMES}/e", {"name": "a"})
    api.call("PATCH", f"{VOLUMES}/b", {"name": "f"})
    while token := page["next_page_token"]:
        page = api.call("GET", f"/v1/volumes?page_size=2&page_token={token}")
        volumes += page["volumes"]
    ids = sorted(volume["id"] for volume in volumes)
    check_promise(ids == expected_ids, f"listed {ids}; expected {expected_ids}")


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


@mark_known_issue("A backup's idempotency key makes a second backup on another API instance")
def test_backup_repeated_on_another_instance_has_no_second_effect(start_cluster, tmp_path):
    first, second, body = start_two_api_instances(start_cluster, tmp_path)
    ids = [run_job(api, BACKUPS, body, "backup")["result"]["id"] for api in (first, second)]
    check_promise(ids[0] == ids[1], f"one key made the backups {ids}")


@mark_known_issue("A restore that has succeeded fails when it is repeated on another API instance")
def test_restore_repeated_on_another_instance_succeeds(start_cluster, tmp_path):
    first, second, body = start_two_api_instances(start_cluster, tmp_path)
    backup = run_job(first, BACKUPS, body, "backup")["result"]
    restore = (f"{BACKUPS}/{backup['id']}/restore", {"zone": "a", "name": "copy"}, "restore")
    assert run_job(first, *restore)["state"] == "succeeded"
    job = run_job(second, *restore)
    check_promise(job["state"] == "succeeded", f"the repetition ended with {job['error']}")


@mark_known_issue("A resumed restore of an incremental backup downloads its data again")
def test_resumed_restore_downloads_nothing_that_the_volume_has(start_cluster, tmp_path):
    size = 24 * MIB
    cluster = start_cluster(servers_per_zone=2)
    url = (tmp_path / "store").as_uri()
    cluster.create_volume("db", size)
    handle = connect_nbd(cluster.attach_volume("db"))

    def create_backup(snapshot):
        cluster.cli.run("snapshot", "create", snapshot)
        return cluster.cli.run("backup", "create", snapshot, "--to", url)

    write_range(handle, generate_data(size))
    create_backup("a/db@one")
    for offset in range(0, size, MIB):  # No pack of the first backup is still used as a whole.
        write_range(handle, generate_data(4 * KIB, 1), offset)
    backup = create_backup("a/db@two")
    restore = ("backup", "restore", backup["id"], "--from", url, "--name", "copy", "--zone", "a")
    with start_command(cluster.cli, *restore, "--rate-limit", "3MiB/s") as process:
        wait_for_progress(process, "verifying")
    result = cluster.cli.run(*restore)
    assert result["is_resumed"]
    check_promise(result["downloaded_bytes"] < size // 4,
                  f"downloaded {result['downloaded_bytes']} bytes, although none was missing")

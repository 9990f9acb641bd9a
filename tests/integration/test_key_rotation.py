"""No documented step or copied file destroys a wrapping key that a volume needs."""

from concurrent.futures import ThreadPoolExecutor

from harness import MIB, Cli, wait_until
from harness.api import Api
from harness.etcd_loss import list_names
from harness.metrics import read_metrics
from test_encryption import (
    IMAGE, RELEASED_PROGRAM, SIZE, back_up, create_written_volume, list_restore_arguments,
    needs_release, read_volume, replace_program,
)

REWRAP = ("encryption", "rewrap", "--zone", "a")


def get_key_path(cluster):
    return cluster.get_process("api-1").config_path.with_name("wrapping.key")


def rotate_key(cluster):
    return Cli().run("encryption", "rotate", "--key-file", get_key_path(cluster))["wrapping_key"]


def get_key_name(volume):
    return volume["wrapped_key"].rsplit(":", 2)[0]


def test_api_keeps_the_keys_of_an_overwritten_file(start_cluster):
    cluster = start_cluster(metrics=True)
    create_written_volume(cluster)
    cluster.cli.run("volume", "detach", "db")
    cluster.stop_processes("api-1")
    key_path = get_key_path(cluster)
    old_content = key_path.read_text()
    key_path.write_text("ab" * 32)
    cluster.start_processes("api-1")
    assert read_volume(cluster, "db") == IMAGE
    assert read_metrics(cluster, "api-1")["api_replaced_wrapping_keys"] == 1

    replaced_path = cluster.get_process("api-1").data_directory / "replaced-wrapping.key"
    assert replaced_path.read_text() == old_content
    key_path.write_text("ab" * 32 + "\n" + old_content)
    wait_until(lambda: read_metrics(cluster, "api-1")["api_replaced_wrapping_keys"] == 0,
               "the alert ends")
    key_path.write_text("ab" * 32)
    cluster.cli.run("volume", "detach", "db")
    assert "lacks wrapping key" in cluster.cli.run_failing("volume", "attach", "db")


def test_rewrap_covers_clones_that_are_created_meanwhile(cluster):
    cli = cluster.cli
    create_written_volume(cluster, "source")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda index: cli.run(
            "volume", "create", f"other-{index:03}", "--zone", "a", "--size", MIB, "--encrypt"),
            range(150)))
        key_name = rotate_key(cluster)
        rewrap = pool.submit(cli.run, *REWRAP)
        wait_until(lambda: get_key_name(cluster.get_volume("a/other-000")) == key_name,
                   "the first rewrap")
        cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "a/source@s")
        assert [key["name"] for key in rewrap.result()["wrapping_keys"]] == [key_name]
    assert get_key_name(cluster.get_volume("clone")) == key_name


def test_clone_that_waits_for_placement_gets_the_rewrapped_key(start_cluster):
    cluster = start_cluster(metrics=True)
    create_written_volume(cluster, "source")
    placements = list_names(cluster, "placement")
    api = Api.load(cluster.config_path)
    body = {"name": "clone", "size_bytes": SIZE,
            "source": {"volume_id": cluster.get_volume("source")["id"], "snapshot": "s"}}
    key_name = rotate_key(cluster)
    cluster.pause_processes(*placements)
    with ThreadPoolExecutor(1) as pool:
        headers = {"Idempotency-Key": "clone", "Bulkhead-Timeout-Ms": "10000"}
        create = ("POST", "/v1/zones/a/volumes", body, headers)
        call = pool.submit(api.send, *create)
        wait_until(lambda: call.done() or any(
            value for name, value in read_metrics(cluster, "api-1").items()
            if name.startswith("api_calls_in_flight") and "allocation" in name),
            "the controller has the call")
        cluster.cli.run("volume", "rewrap", "a/source")
        cluster.resume_processes(*placements)
    wait_until(lambda: api.send(*create).status == 201, "the clone exists", 60)
    assert get_key_name(cluster.get_volume("clone")) == key_name


def test_rotation_ends_with_a_count_of_what_needs_the_old_key(cluster, tmp_path):
    cli, url = cluster.cli, (tmp_path / "store").as_uri()
    old_name = get_key_name(create_written_volume(cluster))
    backup = back_up(cluster, url)
    check = (*REWRAP, "--old-key", old_name)
    assert "every API instance has the new one" in cli.run_failing(*check)
    assert "Write a name such as" in cli.run_failing(*REWRAP, "--old-key", old_name[:-1])
    cli.run("volume", "detach", "db")
    cli.run("volume", "delete", "db")

    new_name = rotate_key(cluster)
    assert get_key_name(cli.run(*list_restore_arguments(backup, url, "restored"))) == new_name
    assert "until the deleted volumes are purged" in cli.run_failing(*check)
    cli.run("volume", "undelete", "db")
    assert cli.run(*check)["wrapping_keys"] == [
        {"name": new_name, "volume_count": 2, "deleted_volume_count": 0}]
    key_path = get_key_path(cluster)
    key_path.write_text(key_path.read_text().split()[0])
    assert read_volume(cluster, "db") == read_volume(cluster, "restored") == IMAGE


@needs_release
def test_rewrap_fails_through_an_api_without_encryption(cluster):
    create_written_volume(cluster)
    replace_program(cluster, RELEASED_PROGRAM, "api-1")
    assert "does not know encryption" in cluster.cli.run_failing(*REWRAP)

"""The client library without an agent, through the example program and the load generator."""

import json
import subprocess

import pytest

from harness import BINARY_DIRECTORY, TenantLoad, connect_nbd, read_range
from harness.api import Api


def attach_to_library(cluster, name):
    volume = cluster.create_volume(name)
    return Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{volume['id']}/attach", {"host": "library"})


def attach_to_agent(cluster, name):
    cluster.create_volume(name)
    return {"id": name, "nbd_uri": cluster.attach_volume(name)}


def test_example_program_counts_until_it_is_detached(shared_cluster, volume_name, tmp_path):
    attachment_path = tmp_path / "attachment.json"
    attachment_path.write_text(json.dumps(attach_to_library(shared_cluster, volume_name)))
    command = [BINARY_DIRECTORY / "increment_counter", attachment_path,
               shared_cluster.get_process("agent-1").config_path.parent]

    def run_example():
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    assert [run_example().stdout for _ in range(2)] == ["1\n", "2\n"]
    shared_cluster.cli.run("volume", "detach", volume_name, "--force")
    assert "PERMISSION_DENIED" in run_example().stderr


def test_example_program_writes_an_encrypted_volume(shared_cluster, volume_name):
    volume = shared_cluster.cli.run(
        "volume", "create", volume_name, "--zone", "a", "--size", "1MiB", "--encrypt")
    subprocess.run([BINARY_DIRECTORY / "write_encrypted_volume", shared_cluster.config_path,
                    shared_cluster.get_process("agent-1").config_path.parent, volume["id"], "text"],
                   check=True, timeout=60)
    assert read_range(connect_nbd(shared_cluster.attach_volume(volume["id"])), 5) == b"text\0"


def test_example_program_clones_an_attached_volume(shared_cluster, volume_name, tmp_path):
    def run_example(name, *arguments):
        return subprocess.check_output([BINARY_DIRECTORY / name, *arguments], text=True, timeout=60)

    def increment_counter(attachment):
        (tmp_path / "attachment.json").write_text(attachment)
        return int(run_example("increment_counter", tmp_path / "attachment.json",
                               shared_cluster.get_process("agent-1").config_path.parent))

    config_path = shared_cluster.config_path
    volume_id = shared_cluster.create_volume(volume_name)["id"]
    original = run_example("attach_volume", config_path, volume_id)
    assert [increment_counter(original) for _ in range(2)] == [1, 2]
    clone_id = run_example("clone_volume", config_path, volume_id, volume_name + "-c").strip()
    clone = run_example("attach_volume", config_path, clone_id)
    assert [increment_counter(entry) for entry in (original, original, clone)] == [3, 4, 3]


@pytest.mark.parametrize("attach", [attach_to_library, attach_to_agent])
def test_load_measures_the_stall_of_a_lone_replica_and_verifies_all_data(cluster, attach):
    volume = attach(cluster, "data")
    cluster.set_budget("0")
    primary = cluster.get_volume("data")["primary"]
    with TenantLoad(cluster, [volume], iops=500, prefill="8MiB") as load:
        cluster.kill_processes(primary)
        killed_at = load.add_mark()
        cluster.wait_for_health("data", "degraded")
        restarted_at = load.add_mark()
        cluster.start_processes(primary)
        cluster.wait_for_health("data")
        report = load.stop()
    assert report["is_passed"], report["violations"]
    (result,) = report["volumes"]
    assert result["first_ack_after_mark"][0] > restarted_at
    assert result["write_stall"]["seconds"] > 0.5 * (restarted_at - killed_at)


@pytest.mark.parametrize("attach", [attach_to_library, attach_to_agent])
def test_load_detects_dropped_writes(shared_cluster, volume_name, attach):
    volume = attach(shared_cluster, volume_name)
    with TenantLoad(
        shared_cluster, [volume], injected_bugs=["drop_acknowledged_write"], duration="1s",
    ) as load:
        report = load.wait_for_report()
    assert not report["is_passed"]
    assert "has version" in report["violations"][0]["message"]

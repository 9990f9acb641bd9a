"""Guards of a snapshot's last copy, and reverts that meet a failure or a lack of space."""

from typing import Any

import pytest

from harness import (
    MIB, Cluster, connect_nbd, generate_data, read_range, wait_until, write_range)


def get_snapshot_health(cluster: Cluster) -> Any:
    return cluster.cli.run("snapshot", "list", "a/db")["snapshots"][0]["health"]


def create_diverged_volume(cluster: Cluster, size: int, segment_size: int = 0) -> bytes:
    """Returns the content of db@first. The detached volume holds only zeros."""
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", size,
                    "--segment-size", segment_size)
    handle, data = connect_nbd(cluster.attach_volume("db")), generate_data(size)
    write_range(handle, data)
    cluster.cli.run("snapshot", "create", "db@first")
    handle.trim(size, 0)
    handle.shutdown()
    cluster.cli.run("volume", "detach", "db", "--force")
    return data


def test_last_holder_of_a_snapshot_is_neither_stopped_nor_removed(cluster: Cluster) -> None:
    cli, size = cluster.cli, 64 * MIB
    data = create_diverged_volume(cluster, size)
    # The fetch then takes minutes, and the copy of the empty volume no time.
    cli.run("recovery", "set-budget", "1MiB/s", "--zone", "a")
    volume = cluster.get_volume("db")
    holder = volume["primary"]
    cluster.kill_processes(volume["mirror"])
    cluster.wait_for_health("db", excluded_server=volume["mirror"])

    def refuses_stop() -> bool:
        return "a snapshot of" in cli.try_run("server", "check-stop", holder, "--zone", "a").stderr
    wait_until(refuses_stop, "check-stop names the snapshot")
    assert cli.run("status")["zones"][0]["summary"]["degraded_snapshot_volume_count"] == 1
    for verb in ("drain", "remove"):
        assert "snapshot" in cli.run_failing("server", verb, volume["mirror"], "--zone", "a")

    cluster.set_budget("20%")
    wait_until(lambda: get_snapshot_health(cluster) == "healthy", "the fetch")
    cli.run("server", "remove", volume["mirror"], "--zone", "a")
    reader = connect_nbd(cli.run("volume", "attach", "db@first", "--read-only")["nbd_uri"])
    assert read_range(reader, size) == data


@pytest.mark.parametrize("segment_size", [0, MIB])
def test_recorded_revert_completes_after_a_remirror(cluster: Cluster, segment_size: int) -> None:
    data = create_diverged_volume(cluster, 4 * MIB, segment_size)
    # The controller has not noticed the pause yet, so it accepts the revert.
    cluster.pause_processes(mirror := cluster.get_volume("db")["segments"][0]["mirror"])
    error = cluster.cli.run_failing("volume", "revert", "db@first", "--retries", 0)
    if "degraded" in error:
        pytest.skip("the machine was so slow that the revert was refused before it was recorded")
    assert "is recorded" in error
    cluster.kill_processes(mirror)
    wait_until(lambda: not cluster.get_volume("db")["pending_operations"], "the revert")
    assert read_range(connect_nbd(cluster.attach_volume("db")), len(data)) == data

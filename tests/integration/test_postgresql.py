"""PostgreSQL on ext4 on a volume, through nbdfuse and a loop device."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import pytest

from harness import MIB, Cluster
from harness.metrics import wait_for_leader
from harness.postgresql import (
    COMMAND_TIMEOUT_SECONDS, Database, create_database, mount_device, open_block_device,
    run_command)
from harness.s3_server import BUCKET

GROUP_SNAPSHOT_COUNT = int(os.environ.get("BULKHEAD_GROUP_SNAPSHOT_COUNT", 2))
BALANCE_QUERY = """
    SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(delta) FROM pgbench_history),
        (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches)"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounts and loop devices need root")


@pytest.fixture
def work_directory():
    """Unlike tmp_path, the user postgres can enter it."""
    with tempfile.TemporaryDirectory(prefix="bulkhead-postgresql-") as name:
        shutil.chown(name, "postgres")
        yield Path(name)


def run_pgbench_through_faults(cluster, database, fuse):
    """Ends with the loss of the host's caches. Returns the number of acknowledged commits."""
    with database.start("pgbench", "--client=4", "--time=600", "--no-vacuum", text=True,
                        stdout=subprocess.PIPE) as pgbench:
        database.wait_for_commits()
        for role in ("primary", "mirror", "placement"):
            volume = cluster.wait_for_health("database")
            victims = [volume[role]] if role in volume else [
                wait_for_leader(cluster, role), volume["primary"]]
            cluster.kill_processes(*victims)
            cluster.wait_for_health("database", excluded_server=victims[-1])
            database.wait_for_commits()
            cluster.start_processes(*victims)
        assert pgbench.poll() is None, "pgbench met an error"
        fuse.kill()
        output, _ = pgbench.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    return int(re.search(r"actually processed: (\d+)", output)[1])


def recover_database(uri, work_directory):
    """Checks the database and its file system, and returns the number of pgbench's commits."""
    with open_block_device(uri, work_directory / "second-fuse") as (device, fuse):
        with mount_device(device, fuse, work_directory / "second"):
            database = Database(work_directory / "second" / "data", work_directory)
            with database.serve() as server:
                found_count = database.count_commits()
                assert len(set(database.query(BALANCE_QUERY))) == 1
                database.run("pg_amcheck", "--install-missing", "--heapallindexed", "postgres")
                server.send_signal(signal.SIGINT)
                assert server.wait(COMMAND_TIMEOUT_SECONDS) == 0
            database.run("pg_checksums", "--check")
        run_command("e2fsck", "-f", "-n", device)
    return found_count


def test_no_commit_is_lost_through_server_and_placement_failures(start_cluster, work_directory):
    cluster = start_cluster(metrics=True)
    cluster.create_volume("database", 512 * MIB)
    uri = cluster.attach_volume("database")
    with create_database(uri, work_directory) as (database, fuse):
        acknowledged_count = run_pgbench_through_faults(cluster, database, fuse)
    found_count = recover_database(uri, work_directory)
    print(f"{acknowledged_count} commits acknowledged, {found_count} found")
    assert found_count >= acknowledged_count >= 400


def take_snapshot_during_failover(cluster, snapshot):
    """Returns the wall times of the call and of its return."""
    cluster.wait_for_health("a/database")
    cluster.set_budget("0")  # The failover cannot end before the call has begun.
    cluster.kill_processes(cluster.get_volume("a/database")["primary"])
    with ThreadPoolExecutor() as executor:
        call_time = time.time()
        call = executor.submit(
            cluster.cli.run, "snapshot", "create", snapshot, "--timeout", "120s", "--retries", 100)
        cluster.wait_for_health("a/database", "degraded")
        assert not wait([call], timeout=1).done, "one member confirmed the snapshot"
        cluster.set_budget("20%")
        call.result()
    return call_time, time.time()


def read_transaction_times(work_directory):
    """The start and end time of each commit in pgbench's log."""
    (log_path,) = work_directory.glob("pgbench_log.*")
    for line in log_path.read_text().splitlines():
        _, _, latency_microseconds, _, seconds, microseconds = map(int, line.split())
        end_time = seconds + microseconds / 1e6
        yield end_time - latency_microseconds / 1e6, end_time


def test_backup_of_a_snapshot_taken_during_a_failover_restores_into_another_zone(
        start_cluster, work_directory, s3_server):
    cluster = start_cluster(zones=2, servers_per_zone=3)
    cli, url = cluster.cli, f"s3://{BUCKET}/postgresql"
    cluster.create_volume("database", 512 * MIB)
    with create_database(cluster.attach_volume("a/database"), work_directory) as (database, _):
        with database.start("pgbench", "--client=4", "--time=600", "--no-vacuum", "--log",
                            stdout=subprocess.DEVNULL) as pgbench:
            database.wait_for_commits()
            cli.run("snapshot", "create", "a/database@base")
            base = cli.run("backup", "create", "a/database@base", "--to", url)
            database.wait_for_commits()
            call_time, return_time = take_snapshot_during_failover(cluster, "a/database@failover")
            backup = cli.run("backup", "create", "a/database@failover", "--to", url)
            database.wait_for_commits()
            pgbench.send_signal(signal.SIGALRM)  # As when its time is up, it flushes its log.
            assert pgbench.wait(COMMAND_TIMEOUT_SECONDS) == 0
    assert backup["base_id"] == base["id"]
    cli.run("backup", "delete", base["id"], "--from", url)
    cluster.stop_processes(*(process.name for process in cluster.list_processes(zone="a")))

    cli.run("backup", "restore", backup["id"], "--from", url, "--name", "database", "--zone", "b")
    found_count = recover_database(cluster.attach_volume("b/database"), work_directory)
    transactions = list(read_transaction_times(work_directory))
    min_count = sum(end_time < call_time for _, end_time in transactions)
    max_count = sum(start_time < return_time for start_time, _ in transactions)
    print(f"{min_count} commits acknowledged before the snapshot, {found_count} found, "
          f"{max_count} begun before its return, {len(transactions)} in all")
    assert 200 <= min_count <= found_count <= max_count < len(transactions)


@contextlib.contextmanager
def mount_data_and_wal(cluster: Cluster, directory: Path, suffix: str = "") -> Iterator[None]:
    """Without `suffix`, the volumes are new. Others are the clones with that suffix."""
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        for name in ("data", "wal"):
            device, fuse = stack.enter_context(
                open_block_device(cluster.attach_volume(name + suffix), directory / f"{name}-fuse"))
            if not suffix:
                run_command("mkfs.ext4", "-q", "-b", "4096", "-E", "nodiscard", device)
            stack.enter_context(mount_device(device, fuse, directory / name))
            shutil.chown(directory / name, "postgres")
        yield


def recover_clones(cluster: Cluster, work_directory: Path, snapshot: str) -> int:
    """Checks the clones of the snapshots, and returns the number of pgbench's commits."""
    suffix = f"-{snapshot}"
    for name in ("data", "wal"):
        cluster.cli.run("volume", "create", name + suffix, "--zone", "a",
                        "--from-snapshot", f"{name}@{snapshot}")
    try:
        with mount_data_and_wal(cluster, work_directory / snapshot, suffix):
            database = Database(work_directory / snapshot / "data" / "files", work_directory)
            with database.serve():
                assert len(set(database.query(BALANCE_QUERY))) == 1, "the balances differ"
                database.run("pg_amcheck", "--install-missing", "--heapallindexed", "postgres")
                return database.count_commits()
    finally:
        for name in ("data", "wal"):
            cluster.cli.run("volume", "detach", name + suffix, "--force")
            cluster.cli.run("volume", "delete", name + suffix, "--purge")


def test_database_on_two_volumes_recovers_from_group_snapshots(
        start_cluster: Any, work_directory: Path) -> None:
    cluster = start_cluster(servers_per_zone=3, set="agent.thread_count=2")
    cli, directory = cluster.cli, work_directory / "source"
    for name, option in [("data", "--segment-size=64MiB"), ("wal", "--encrypt")]:
        cli.run("volume", "create", name, "--zone", "a", "--size", "256MiB", option)
    (work_directory / "checkpoint.sql").write_text("CHECKPOINT;")
    commit_ranges = []
    with mount_data_and_wal(cluster, directory):
        database = Database(directory / "data" / "files", work_directory)
        database.run("initdb", "--data-checksums", "--auth=peer", "--wal-segsize=1", "-N",
                     "--waldir", directory / "wal" / "files")
        (directory / "data" / "files" / "pg_wal").unlink()
        (directory / "data" / "files" / "pg_wal").symlink_to("../../wal/files")
        run_command("sync", "--file-system", directory / "data", directory / "wal")
        with database.serve(), contextlib.ExitStack() as stack:
            database.run("pgbench", "--initialize", "--quiet")
            # Only a checkpoint makes the data volume depend on recent WAL.
            for option in ("--client=4", "--file=checkpoint.sql"):
                stack.enter_context(database.start("pgbench", option, "--time=600", "--no-vacuum",
                                                   stdout=subprocess.DEVNULL))
            for index in range(GROUP_SNAPSHOT_COUNT):
                database.wait_for_commits()
                min_count = database.count_commits()
                cli.run("snapshot", "create-group", f"group-{index}", "data", "wal")
                # The commit of each client may be durable and not yet visible.
                commit_ranges.append(range(min_count, database.count_commits() + 5))
                cli.run("snapshot", "create", f"wal@control-{index}")
                if index == 0:
                    database.run("psql", "-Xc", "CHECKPOINT")
                cli.run("snapshot", "create", f"data@control-{index}")
    failed_indexes = []
    for index, commit_range in enumerate(commit_ranges):
        assert recover_clones(cluster, work_directory, f"group-{index}") in commit_range
        try:
            recover_clones(cluster, work_directory, f"control-{index}")
        except (AssertionError, subprocess.CalledProcessError) as error:
            print(f"control {index}: {error}")
            failed_indexes.append(index)
    print(f"{len(failed_indexes)} of {len(commit_ranges)} pairs of snapshots in turn have failed")
    assert 0 in failed_indexes

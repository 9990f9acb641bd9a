"""A restarted server serves nothing that an old disk could get wrong, and waits no longer."""

import shutil
import subprocess
import time

import nbd
import pytest

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.metrics import read_metrics, wait_for_leader
from harness.nbd_client import poll_command

BLOCK_SIZE = 4 * KIB
OLD_BLOCK = generate_data(BLOCK_SIZE, seed=1)
NEW_BLOCK = generate_data(BLOCK_SIZE, seed=2)


class WrittenVolume:
    def __init__(self, start_cluster):
        self.cluster = start_cluster(metrics=True, servers_per_zone=3, server_capacity="32MiB")
        self.cluster.create_volume("db", MIB)
        self.uri = self.cluster.attach_volume("db")
        self.handle = connect_nbd(self.uri)
        write_range(self.handle, OLD_BLOCK)
        self.members = self.cluster.wait_for_health("db")
        self.primary, self.mirror = self.members["primary"], self.members["mirror"]
        self.controllers = [process.name for process in self.cluster.list_processes("controller")]
        self.agent = self.cluster.list_processes("agent")[0].name

    def get_disk_path(self, server):
        return self.cluster.get_process(server).data_directory / "disk"

    def save_disk(self, server, image_path):
        subprocess.run(["cp", "--sparse=always", self.get_disk_path(server), image_path],
                       check=True)

    def start_read(self):
        """Returns a function that waits for the block, and returns None after its timeout."""
        handle = connect_nbd(self.uri)
        buffer = nbd.Buffer(BLOCK_SIZE)
        command = handle.aio_pread(buffer, 0)
        return lambda seconds: (
            buffer.to_bytearray() if poll_command(handle, command, seconds) else None)

    def wait_for_remedy(self, awaited_server):
        def has_remedy():
            result = self.cluster.cli.try_run("volume", "show", "a/db")
            return (f"start {awaited_server}, or run `bulkhead server remove {awaited_server} "
                    "--force --zone a`") in result.stdout

        wait_until(has_remedy, f"the volume names {awaited_server}")

    def restart_with_lost_write(self, damaged, intact, image_path):
        """Only `intact`, which stays down, has the acknowledged NEW_BLOCK."""
        self.cluster.kill_processes(*self.controllers)
        self.save_disk(damaged, image_path)
        write_range(self.handle, NEW_BLOCK)
        self.cluster.kill_processes(damaged, intact, self.agent)
        shutil.move(image_path, self.get_disk_path(damaged))
        self.cluster.start_processes(damaged, self.agent, *self.controllers)


@pytest.fixture
def volume(start_cluster):
    return WrittenVolume(start_cluster)


@pytest.mark.parametrize("role", ["primary", "mirror"])
def test_old_disk_without_a_witness_waits_for_its_peer(volume, tmp_path, role):
    cluster = volume.cluster
    damaged = volume.members[role]
    intact = volume.mirror if role == "primary" else volume.primary
    volume.restart_with_lost_write(damaged, intact, tmp_path / "image")

    wait_for_block = volume.start_read()
    assert wait_for_block(8) is None
    volume.wait_for_remedy(intact)
    series = f'zone_awaiting_pairs{{awaited_server="{intact}"}}'
    wait_until(lambda: read_metrics(cluster, wait_for_leader(cluster, "controller")).get(series),
               "the metric names the server")
    cluster.start_processes(intact)
    assert wait_for_block(60) == NEW_BLOCK
    cluster.wait_for_health("db")


def test_snapshot_of_an_old_disk_waits_and_has_the_acknowledged_write(volume, tmp_path):
    cluster = volume.cluster
    volume.restart_with_lost_write(volume.primary, volume.mirror, tmp_path / "image")
    volume.wait_for_remedy(volume.mirror)
    cluster.cli.run("volume", "detach", "a/db", "--force")
    assert "is recorded" in cluster.cli.run_failing("snapshot", "create", "a/db@daily")

    cluster.start_processes(volume.mirror)
    clone = ("volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@daily")
    wait_until(lambda: cluster.cli.try_run(*clone).returncode == 0, "the snapshot is cloned")
    assert read_range(connect_nbd(cluster.attach_volume("clone")), BLOCK_SIZE) == NEW_BLOCK


def test_stored_detach_is_no_witness_after_a_revert(volume, tmp_path):
    cluster = volume.cluster
    cluster.cli.run("snapshot", "create", "a/db@good")
    write_range(volume.handle, NEW_BLOCK)
    volume.handle.shutdown()
    cluster.cli.run("volume", "detach", "a/db")
    cluster.pause_processes(volume.primary)
    volume.save_disk(volume.primary, tmp_path / "image")
    cluster.resume_processes(volume.primary)
    cluster.cli.run("volume", "revert", "a/db@good")
    cluster.kill_processes(*volume.controllers)
    cluster.kill_processes(volume.primary, volume.mirror)
    shutil.move(tmp_path / "image", volume.get_disk_path(volume.primary))
    cluster.start_processes(volume.primary, *volume.controllers)

    # The controller may also have stored a later mark, which makes the replica suspect.
    wait_until(lambda: f"{volume.mirror} is down" in cluster.cli.try_run(
        "volume", "show", "a/db").stdout, "the mirror is down")
    time.sleep(2)
    assert cluster.cli.run("volume", "show", "a/db")["health"] == "unavailable"
    cluster.start_processes(volume.mirror)
    cluster.wait_for_health("db")
    assert read_range(connect_nbd(cluster.attach_volume("db")), BLOCK_SIZE) == OLD_BLOCK


@pytest.mark.parametrize("role", ["primary", "mirror"])
def test_writer_is_a_witness_for_either_member(volume, role):
    volume.cluster.kill_processes(*volume.controllers)
    volume.cluster.kill_processes(volume.primary, volume.mirror)
    volume.cluster.start_processes(volume.members[role], *volume.controllers)
    write_range(volume.handle, NEW_BLOCK, BLOCK_SIZE)
    assert read_range(volume.handle, 2 * BLOCK_SIZE) == OLD_BLOCK + NEW_BLOCK


def test_idle_writer_is_a_witness(volume):
    volume.cluster.kill_processes(*volume.controllers)
    volume.cluster.kill_processes(volume.primary, volume.mirror)
    volume.cluster.start_processes(volume.mirror, *volume.controllers)
    volume.cluster.wait_for_health("db", excluded_server=volume.primary)
    assert read_range(volume.handle, BLOCK_SIZE) == OLD_BLOCK


def test_writer_is_a_witness_for_a_blank_segment(volume):
    cluster = volume.cluster
    blank = cluster.cli.run("volume", "create", "segmented", "--zone", "a", "--size", "2MiB",
                            "--segment-size", "1MiB")["segments"][1]
    handle = connect_nbd(cluster.attach_volume("segmented"))
    write_range(handle, OLD_BLOCK)
    cluster.kill_processes(*volume.controllers)
    cluster.kill_processes(blank["primary"], blank["mirror"])
    cluster.start_processes(blank["primary"], *volume.controllers)
    write_range(handle, NEW_BLOCK, MIB)
    assert read_range(handle, 2 * BLOCK_SIZE, MIB) == NEW_BLOCK + bytes(BLOCK_SIZE)


def test_forced_removal_releases_the_peer(volume):
    cluster = volume.cluster
    cluster.kill_processes(*volume.controllers)
    cluster.kill_processes(volume.primary, volume.mirror, volume.agent)
    cluster.start_processes(volume.primary, volume.agent, *volume.controllers)
    volume.wait_for_remedy(volume.mirror)
    cluster.cli.run("server", "remove", volume.mirror, "--zone", "a", "--force")
    assert volume.start_read()(60) == OLD_BLOCK
    cluster.wait_for_health("db", excluded_server=volume.mirror)


@pytest.mark.parametrize("statement", [
    ["configure", "--witness-timeout", "2s"], ["release-awaited", "--force"]])
def test_operators_statement_releases_the_volume(volume, statement):
    cluster = volume.cluster
    cluster.kill_processes(*volume.controllers)
    cluster.kill_processes(volume.primary, volume.mirror, volume.agent)
    cluster.start_processes(volume.mirror, volume.agent, *volume.controllers)
    volume.wait_for_remedy(volume.primary)
    assert "restored from an image" in cluster.cli.try_run(
        "recovery", "release-awaited", "--zone", "a").stderr
    assert cluster.get_volume("db")["health"] == "unavailable"
    result = cluster.cli.run("recovery", *statement, "--zone", "a")
    if statement[0] == "release-awaited":
        assert result == {
            "awaited_servers": [volume.primary], "released_count": 1, "refused_count": 0}
    assert volume.start_read()(60) == OLD_BLOCK
    cluster.wait_for_health("db", excluded_server=volume.primary)


def test_witness_timeout_is_off_until_it_is_set(volume):
    def configure(*options):
        result = volume.cluster.cli.run("recovery", "configure", "--zone", "a", *options)
        return result["settings"]["witness_timeout_seconds"]

    assert configure() == 0
    assert configure("--witness-timeout", "90s") == configure() == 90
    for value in ("0s", "10ms", "48h", "soon"):
        assert volume.cluster.cli.try_run(
            "recovery", "configure", "--zone", "a", "--witness-timeout", value).returncode != 0
    assert configure() == 90
    assert configure("--witness-timeout", "Off") == 0


def test_release_refuses_an_image_from_before_the_standbys_watermark(volume, tmp_path):
    cluster = volume.cluster
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby-threshold", "1B")
    standby = next(server for server in cluster.list_processes("server")
                   if server.name not in (volume.primary, volume.mirror))

    def wait_until_standby_has(block):
        def has_block():
            write_range(volume.handle, block)
            return block in volume.get_disk_path(standby.name).read_bytes()

        wait_until(has_block, "the standby has the block")

    wait_until_standby_has(OLD_BLOCK)
    cluster.kill_processes(*volume.controllers)
    volume.save_disk(volume.primary, tmp_path / "image")
    # The second one shows that the pass which sent the first has ended.
    wait_until_standby_has(generate_data(BLOCK_SIZE, seed=3))
    wait_until_standby_has(NEW_BLOCK)
    cluster.kill_processes(volume.primary, volume.mirror, volume.agent)
    shutil.move(tmp_path / "image", volume.get_disk_path(volume.primary))
    cluster.start_processes(volume.primary, volume.agent, *volume.controllers)
    volume.wait_for_remedy(volume.mirror)
    result = cluster.cli.run("recovery", "release-awaited", "--force", "--zone", "a")
    assert (result["released_count"], result["refused_count"]) == (0, 1)
    cluster.start_processes(volume.mirror)
    assert volume.start_read()(60) == NEW_BLOCK


@pytest.mark.parametrize("witness", ["clean_stop", "exit_of_peer", "exit_of_paused_peer"])
def test_stored_witness_needs_no_operator(volume, witness):
    def wait_for_failover():
        wait_until(lambda: read_metrics(cluster, volume.mirror)['server_replicas{role="primary"}'],
                   "the mirror is the primary")

    cluster = volume.cluster
    cluster.cli.run("recovery", "pause", "--zone", "a")
    cluster.kill_processes(volume.agent)
    if witness == "clean_stop":
        cluster.kill_processes(*volume.controllers)
        cluster.kill_processes(volume.primary)
        cluster.stop_processes(volume.mirror)
        cluster.start_processes(*volume.controllers)
    else:
        if witness == "exit_of_paused_peer":
            # It leaves the failover's config unread, so its exit resets its session's connection.
            cluster.pause_processes(volume.primary)
            wait_for_failover()
        cluster.kill_processes(volume.primary)
        # The mirror stores the exit before the failover's config.
        wait_for_failover()
        time.sleep(1)
        cluster.kill_processes(volume.mirror)
    cluster.start_processes(volume.mirror, volume.agent)
    cluster.cli.run("recovery", "resume", "--zone", "a")
    assert volume.start_read()(60) == OLD_BLOCK
    cluster.wait_for_health("db", excluded_server=volume.primary)


def test_old_disk_that_forgot_a_cutover_waits_for_the_controller(volume, tmp_path):
    cluster = volume.cluster
    volume.save_disk(volume.primary, tmp_path / "image")
    cluster.kill_processes(volume.mirror)
    write_range(volume.handle, NEW_BLOCK)
    new_mirror = cluster.wait_for_health("db", excluded_server=volume.mirror)["mirror"]
    cluster.kill_processes(*volume.controllers)
    cluster.kill_processes(volume.primary, new_mirror, volume.agent)
    shutil.move(tmp_path / "image", volume.get_disk_path(volume.primary))
    cluster.start_processes(volume.primary, volume.mirror)

    time.sleep(7)  # Earlier releases rejoin after 5 s.
    for server in (volume.primary, volume.mirror):
        assert read_metrics(cluster, server)["server_degraded_replicas"] == 1
    cluster.start_processes(new_mirror, volume.agent, *volume.controllers)
    assert volume.start_read()(60) == NEW_BLOCK

"""Tenant I/O through the failure of a server or of the control plane."""

import subprocess
import sys

import nbd
import pytest

from harness import (KIB, MIB, REPOSITORY_ROOT, Cli, FioJob, connect_nbd, generate_data,
                     poll_command, read_range, wait_until, write_range)

VOLUME_SIZE = 64 * MIB
# fio uses the range below this offset. Probes and data that is never rewritten are above it.
FIO_SIZE = 32 * MIB


def create_full_volume(cluster, name="volume"):
    """Returns the volume, its NBD URI, an open handle and its content."""
    volume = cluster.create_volume(name, VOLUME_SIZE)
    uri = cluster.attach_volume(name)
    handle = connect_nbd(uri)
    data = generate_data(VOLUME_SIZE)
    write_range(handle, data)
    return volume, uri, handle, data


def wait_for_fio_progress(handle):
    for _ in range(2):
        before = read_range(handle, FIO_SIZE)
        wait_until(lambda: read_range(handle, FIO_SIZE) != before, "fio has written")


def start_write(handle, data, offset=0):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)


@pytest.mark.sanitize
@pytest.mark.parametrize("role", ["primary", "mirror"])
@pytest.mark.parametrize("fault", ["kill", "pause", "restart", "crash_and_restart"])
def test_fio_verifies_through_a_fault(cluster, role, fault):
    volume, uri, handle, data = create_full_volume(cluster)
    server = volume[role]
    with FioJob(uri, size=FIO_SIZE, time_based=1, runtime=600) as job:
        wait_for_fio_progress(handle)
        if fault == "pause":
            cluster.pause_processes(server)
        elif fault == "restart":
            cluster.stop_processes(server)
        else:
            cluster.kill_processes(server)
        if fault in ("kill", "pause"):
            cluster.wait_for_health("volume", excluded_server=server)
            wait_for_fio_progress(handle)
        if fault == "pause":
            cluster.resume_processes(server)
        elif fault != "kill":
            cluster.start_processes(server)
        wait_for_fio_progress(handle)
        cluster.wait_for_health("volume")
        assert job.is_running()
        report = job.stop()
    assert report["write"]["total_ios"] > 0 and report["read"]["total_ios"] > 0
    assert read_range(handle, VOLUME_SIZE - FIO_SIZE, FIO_SIZE) == data[FIO_SIZE:]


def test_fio_verification_detects_a_wrong_block(cluster):
    _, uri, handle, _ = create_full_volume(cluster)
    options = {"size": MIB, "bsrange": "4k-4k", "verify_backlog": None}
    with FioJob(uri, **options) as job:
        job.wait_for_report()
    with FioJob(uri, verify_only=1, **options) as job:
        job.wait_for_report()
    write_range(handle, bytes(512), 513 * KIB)
    with FioJob(uri, verify_only=1, **options) as job, pytest.raises(RuntimeError):
        job.wait_for_report()


def test_qemu_img_compares_equal_after_the_primary_is_killed(cluster, tmp_path):
    volume = cluster.create_volume("volume", VOLUME_SIZE)
    uri = cluster.attach_volume("volume")
    image = tmp_path / "image.raw"
    image.write_bytes(generate_data(VOLUME_SIZE))
    # The rate limit keeps the conversion running during the kill.
    command = ["qemu-img", "convert", "-n", "-r", "32M", "-f", "raw", "-O", "raw", image, uri]
    with subprocess.Popen(command) as job:
        handle = connect_nbd(uri)
        wait_until(lambda: any(read_range(handle, 4 * KIB)), "qemu-img has written")
        cluster.kill_processes(volume["primary"])
        assert job.wait(timeout=60) == 0
    subprocess.run(["qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri], check=True)


def test_write_waits_for_the_mirror_when_the_budget_is_zero(cluster):
    """A current standby is no second copy until its cutover, which needs a grant."""
    volume, _, handle, data = create_full_volume(cluster)
    cluster.wait_for_current_standby("volume")
    cluster.set_budget("0")
    wait_until(lambda: cluster.get_recovery_status()["granted_bytes_per_second"] == 0,
               "the standby's grant has ended")
    cluster.kill_processes(volume["mirror"])
    cluster.wait_for_health("volume", "degraded")

    block = generate_data(4 * KIB, seed=1)
    write = start_write(handle, block)
    assert not poll_command(handle, write, timeout_seconds=4)
    assert read_range(handle, VOLUME_SIZE - MIB, MIB) == data[MIB:]
    assert not poll_command(handle, write, timeout_seconds=0)
    status = cluster.get_recovery_status()
    assert (status["queued_count"], status["active_count"]) == (1, 0)

    cluster.start_processes(volume["mirror"])
    assert poll_command(handle, write, timeout_seconds=30)
    recovered = cluster.wait_for_health("volume")
    assert {recovered["primary"], recovered["mirror"]} == {volume["primary"], volume["mirror"]}
    assert cluster.get_recovery_status()["copied_bytes_total"] == status["copied_bytes_total"]
    assert read_range(handle, VOLUME_SIZE) == block + data[len(block):]


def test_paused_former_primary_serves_nothing_after_it_resumes(start_cluster):
    """A request from the former attachment waits in the socket of the paused former primary."""
    cluster = start_cluster(agents=2)
    volume, _, old_handle, data = create_full_volume(cluster)
    # With the mirror paused too, no failover can answer the requests before the agent is paused.
    cluster.pause_processes(volume["primary"], volume["mirror"])
    stale_read = old_handle.aio_pread(nbd.Buffer(4 * KIB), 0)
    stale_write = start_write(old_handle, b"\xee" * 4 * KIB, MIB)
    assert not poll_command(old_handle, stale_read, timeout_seconds=0.1)
    cluster.pause_processes("agent-1")
    cluster.resume_processes(volume["mirror"])

    cluster.cli.run("volume", "detach", "volume", "--force")
    new_cli = cluster.create_cli_for_agent("agent-2")
    new_handle = connect_nbd(new_cli.run("volume", "attach", "volume")["nbd_uri"])
    new_data = generate_data(2 * MIB, seed=1)
    write_range(new_handle, new_data)
    cluster.resume_processes(volume["primary"], "agent-1")

    for cookie in (stale_read, stale_write):
        with pytest.raises(nbd.Error):
            poll_command(old_handle, cookie, timeout_seconds=30)
    assert read_range(new_handle, VOLUME_SIZE) == new_data + data[len(new_data):]


def test_force_detached_client_gets_nothing_through_after_it_resumes(start_cluster):
    cluster = start_cluster(agents=2)
    _, _, old_handle, data = create_full_volume(cluster)
    cluster.pause_processes("agent-1")
    stale_write = start_write(old_handle, b"\xee" * 4 * KIB)
    stale_read = old_handle.aio_pread(nbd.Buffer(4 * KIB), MIB)

    new_cli = cluster.create_cli_for_agent("agent-2")
    assert "agent-1" in new_cli.run_failing("volume", "attach", "volume")
    new_cli.run("volume", "detach", "volume", "--force")
    new_handle = connect_nbd(new_cli.run("volume", "attach", "volume")["nbd_uri"])
    new_data = generate_data(2 * MIB, seed=1)
    write_range(new_handle, new_data)
    cluster.resume_processes("agent-1")

    for cookie in (stale_write, stale_read):
        with pytest.raises(nbd.Error):
            poll_command(old_handle, cookie, timeout_seconds=30)
    assert read_range(new_handle, VOLUME_SIZE) == new_data + data[len(new_data):]


def test_io_continues_without_the_control_plane(cluster):
    _, uri, handle, _ = create_full_volume(cluster)
    cluster.kill_processes(*(
        process.name for process in cluster.list_processes()
        if process.role not in ("server", "agent")))
    # Outlasts every lease.
    with FioJob(uri, size=FIO_SIZE, time_based=1, runtime=4) as job:
        assert job.wait_for_report()["read"]["total_ios"] > 0
    write_range(handle, b"x" * 4 * KIB)
    assert read_range(handle, 4 * KIB) == b"x" * 4 * KIB


def test_demo_verifies_its_data_and_prints_the_stall():
    output = subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "tools/demo/demo.py", "--bulkhead", Cli().executable],
        stdout=subprocess.PIPE, text=True, check=True, timeout=300).stdout
    assert "match what was written" in output and "Write stall" in output

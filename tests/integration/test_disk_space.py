"""Freed space returns to the file system or device, and preallocated space is reserved."""

import contextlib
import errno
import os
import shutil
import subprocess

import nbd
import pytest

from harness import (
    MIB, connect_nbd, generate_data, poll_command, read_range, wait_until, write_range)
from harness.loop_device import attach_loop_device
from harness.placement import disable_optional_copies, limit_placement
from harness.tmpfs import mount_tmpfs
from test_agent_upgrade import start_write

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounts and loop devices need root")
DATA = generate_data(32 * MIB)


def attach_new_volume(cluster, name, size):
    cluster.create_volume(name, size)
    return cluster.cli.run("volume", "attach", name)["nbd_uri"]


def delete_volume(cluster, name):
    cluster.cli.try_run("volume", "detach", name, "--force")  # It stays pending on a full disk.
    cluster.cli.run("volume", "delete", name, "--purge")


def get_allocated_bytes(path):
    return path.stat().st_blocks * 512


@contextlib.contextmanager
def move_disk(server, mount, temporary_directory):
    """Moves the disk of a stopped server into the file system that `mount` provides."""
    path = server.data_directory / "disk"
    subprocess.run(["mv", path, temporary_directory / "disk"], check=True)
    with mount:
        subprocess.run(["cp", "--sparse=always", temporary_directory / "disk", path], check=True)
        yield path


@contextlib.contextmanager
def mount_btrfs(directory, image_path):
    subprocess.run(["truncate", "--size=256M", image_path], check=True)
    subprocess.run(["mkfs.btrfs", "--quiet", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def enable_preallocation(server):
    server.config_path.write_text(
        server.config_path.read_text().replace("preallocate = false", "preallocate = true"))


def fill_file_system(directory):
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=64K", "conv=fsync"])
    assert shutil.disk_usage(directory).free < 2 * MIB


def get_start_error(cluster, server):
    return subprocess.run([cluster.cli.executable, "server", "--config", server.config_path],
                          capture_output=True, text=True, timeout=60).stderr


@pytest.mark.parametrize("medium", ["file", pytest.param("device", marks=needs_root)])
def test_trimmed_and_deleted_space_is_returned(start_cluster, tmp_path, medium):
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB")
    path = cluster.get_process("a-server-1").data_directory / "disk"
    with contextlib.ExitStack() as stack:
        if medium == "device":
            cluster.stop_processes("a-server-1")
            link, path = path, shutil.move(path, tmp_path / "disk")
            link.symlink_to(stack.enter_context(attach_loop_device(path)))
            cluster.start()
        handles = {name: connect_nbd(attach_new_volume(cluster, name, len(DATA)))
                   for name in ("trimmed", "kept", "deleted")}
        for handle in handles.values():
            write_range(handle, DATA)
        assert get_allocated_bytes(path) > 90 * MIB
        handles["trimmed"].trim(len(DATA), 0)
        wait_until(lambda: get_allocated_bytes(path) < 72 * MIB, "the trim is discarded", 60)
        delete_volume(cluster, "deleted")
        wait_until(lambda: get_allocated_bytes(path) < 40 * MIB, "the volume is discarded", 60)
        cluster.kill_processes("a-server-2")
        assert read_range(handles["kept"], len(DATA)) == DATA


@needs_root
@pytest.mark.parametrize("restarts", [False, True])
def test_deleting_a_volume_frees_full_file_systems(start_cluster, tmp_path, restarts):
    cluster = start_cluster(servers_per_zone=2, server_capacity="1GiB")
    servers = cluster.list_processes("server")
    names = [server.name for server in servers]
    cluster.stop_processes(*names)
    with contextlib.ExitStack() as stack:
        for server in servers:
            stack.enter_context(
                move_disk(server, mount_tmpfs(server.data_directory, "80m"), tmp_path))
        cluster.start()
        small = connect_nbd(attach_new_volume(cluster, "small", 8 * MIB))
        write_range(small, DATA[:MIB])
        large = connect_nbd(attach_new_volume(cluster, "large", 512 * MIB))
        for index in range(96):
            large.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(DATA[:MIB])), index * MIB)

        def are_both_full():
            while large.poll(100):
                pass
            return all(os.strerror(errno.ENOSPC) in cluster.read_logs()[name] for name in names)

        wait_until(are_both_full, "both file systems are full", 60)
        if restarts:
            cluster.kill_processes(*names)
            cluster.cli.try_run("dev", "start", "--dir", cluster.directory, *names)
        delete_volume(cluster, "large")
        wait_until(lambda: all(shutil.disk_usage(server.data_directory).free > 32 * MIB
                               for server in servers), "the space is free", 60)
        cluster.wait_for_health("small")
        assert read_range(small, MIB) == DATA[:MIB]
        write_range(small, DATA[-8 * MIB:])
        assert read_range(small, 8 * MIB) == DATA[-8 * MIB:]


@needs_root
def test_cached_copy_leaves_a_nearly_full_file_system_to_a_writer(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=3)
    server = cluster.get_process("a-server-1")
    cluster.stop_processes(server.name)
    with move_disk(server, mount_tmpfs(server.data_directory, "160m"), tmp_path) as path:
        cluster.start()
        disable_optional_copies(cluster)
        with limit_placement(cluster, [server.name, "a-server-2"]):
            moved, kept = (connect_nbd(attach_new_volume(cluster, name, 3 * len(DATA)))
                           for name in ("moved", "kept"))
        write_range(moved, DATA * 3)
        cluster.cli.run("volume", "move", "moved", "--from", server.name)
        with limit_placement(cluster, [server.name, "a-server-2"]):
            wait_until(lambda: get_allocated_bytes(path) < len(DATA), "the copy is evicted", 30)
            write_range(kept, DATA * 3)
        assert read_range(moved, len(DATA)) == DATA


@needs_root
def test_existing_sparse_file_is_preallocated_or_refused(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    server = cluster.get_process("a-server-1")
    uri = attach_new_volume(cluster, "db", len(DATA))
    write_range(connect_nbd(uri), DATA[:MIB])
    cluster.stop_processes(server.name)
    enable_preallocation(server)
    with move_disk(server, mount_tmpfs(server.data_directory, "96m"), tmp_path) as path:
        fill_file_system(path.parent)
        assert "is sparse, and preallocating it needs" in get_start_error(cluster, server)
        (path.parent / "filler").unlink()
        cluster.start()
        assert get_allocated_bytes(path) >= path.stat().st_size
        cluster.wait_for_health("db")
        cluster.kill_processes("a-server-2")
        assert read_range(connect_nbd(uri), MIB) == DATA[:MIB]


@needs_root
@pytest.mark.skipif(not os.path.exists("/sys/fs/btrfs"), reason="the kernel has no btrfs")
def test_preallocated_file_is_overwritten_on_a_full_btrfs(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    server = cluster.get_process("a-server-1")
    cluster.stop_processes(server.name)
    enable_preallocation(server)
    mount = mount_btrfs(server.data_directory, tmp_path / "btrfs")
    with move_disk(server, mount, tmp_path) as path:
        assert "copy-on-write" in get_start_error(cluster, server)
        path.unlink()
        cluster.cli.run("disk", "format", "--config", server.config_path)
        cluster.start()
        handle = connect_nbd(attach_new_volume(cluster, "db", len(DATA)))
        fill_file_system(path.parent)
        for data in (DATA, DATA[::-1], DATA):
            write_range(handle, data)
        assert os.strerror(errno.ENOSPC) not in cluster.read_logs()[server.name]
        assert read_range(handle, len(DATA)) == DATA


@needs_root
def test_cached_copy_leaves_a_suddenly_full_file_system_to_a_writer(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=3)
    server = cluster.get_process("a-server-1")
    members = [server.name, "a-server-2"]
    cluster.stop_processes(server.name)
    with move_disk(server, mount_tmpfs(server.data_directory, "320m"), tmp_path) as path:
        cluster.start()
        disable_optional_copies(cluster)
        with limit_placement(cluster, members):
            moved, kept = (connect_nbd(attach_new_volume(cluster, name, len(DATA)))
                           for name in ("moved", "kept"))
        write_range(moved, DATA)
        cluster.cli.run("volume", "move", "moved", "--from", server.name)
        wait_until(lambda: not cluster.cli.run("volume", "explain", "moved")["kept_copies"],
                   "the former member is a cached copy", 60)
        with limit_placement(cluster, members):
            cluster.pause_processes(server.name)
            fill_file_system(path.parent)
            cluster.resume_processes(server.name)
            assert poll_command(kept, start_write(kept, generate_data(8 * MIB), 0), 10)

"""Another program fills the file system of a sparse data file between two of the server's polls."""

from harness import MIB, connect_nbd, generate_data, poll_command, wait_until, write_range
from harness.known_issue import check_promise, mark_known_issue
from harness.placement import disable_optional_copies, limit_placement
from harness.tmpfs import mount_tmpfs
from test_agent_upgrade import start_write
from test_disk_space import attach_new_volume, fill_file_system, move_disk, needs_root

SIZE = 32 * MIB


@needs_root
@mark_known_issue("A server cannot evict its cached copies from a file system that fills at once")
def test_cached_copy_leaves_a_suddenly_full_file_system_to_a_writer(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=3)
    server = cluster.get_process("a-server-1")
    members = [server.name, "a-server-2"]
    cluster.stop_processes(server.name)
    with move_disk(server, mount_tmpfs(server.data_directory, "320m"), tmp_path) as path:
        cluster.start()
        disable_optional_copies(cluster)
        with limit_placement(cluster, members):
            moved, kept = (connect_nbd(attach_new_volume(cluster, name, SIZE))
                           for name in ("moved", "kept"))
        write_range(moved, generate_data(SIZE))
        cluster.cli.run("volume", "move", "moved", "--from", server.name)
        wait_until(lambda: not cluster.cli.run("volume", "explain", "moved")["kept_copies"],
                   "the former member is a cached copy", 60)
        with limit_placement(cluster, members):
            cluster.pause_processes(server.name)
            fill_file_system(path.parent)
            cluster.resume_processes(server.name)
            check_promise(poll_command(kept, start_write(kept, generate_data(8 * MIB), 0), 10),
                          "a write of 8 MiB has waited 10 s beside a cached copy of 32 MiB")

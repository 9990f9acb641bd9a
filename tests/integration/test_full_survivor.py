"""An overcommitted disk that fills up has volumes moved to disks with physical room."""

from harness import MIB, connect_nbd, generate_data, write_range

VOLUME_SIZE = 4 * MIB
VOLUME_COUNT = 41  # The zone is 85% provisioned.


def test_uneven_writers_continue_without_a_domain_in_a_half_empty_zone(start_cluster):
    cluster = start_cluster(zones=1, servers_per_zone=6, domains=3, server_capacity="64MiB")
    handles = {}
    for index in range(VOLUME_COUNT):
        cluster.create_volume(f"v{index}", VOLUME_SIZE)
        handles[f"v{index}"] = connect_nbd(cluster.attach_volume(f"v{index}"))
    cluster.pause_processes("a-server-1", "a-server-4")
    cluster.kill_processes("a-server-1", "a-server-4")
    for handle in handles.values():
        write_range(handle, generate_data(4096))

    volumes = cluster.cli.run("volume", "list", "--zone", "a")["volumes"]
    names_by_server = {}
    for volume in volumes:
        for role in ("primary", "mirror"):
            names_by_server.setdefault(volume[role], []).append(volume["name"])
    for name in max(names_by_server.values(), key=len):
        write_range(handles[name], generate_data(VOLUME_SIZE), timeout_seconds=15)

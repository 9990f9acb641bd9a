"""Small volumes move away so that a large one can be re-mirrored."""

from harness import KIB, MIB, connect_nbd, generate_data, wait_until, write_range
from harness.placement import disable_optional_copies, limit_placement


def check_write_after_failure(cluster):
    """Fills all volumes first, so that no disk has room even for the large one's data."""
    for volume in cluster.cli.run("volume", "list")["volumes"]:
        write_range(connect_nbd(cluster.attach_volume(volume["name"])),
                    generate_data(volume["size_bytes"]))
    wait_until(lambda: cluster.get_volume("large")["used_bytes"]
               == cluster.get_volume("large")["size_bytes"], "the data is reported")
    handle = connect_nbd(cluster.attach_volume("large"))
    cluster.kill_processes("a-server-1")
    write_range(handle, generate_data(4 * KIB, 1), timeout_seconds=45)
    assert handle.pread(4 * KIB, 0) == generate_data(4 * KIB, 1)


def test_volumes_of_all_shards_of_a_disk_move_to_make_room(start_cluster):
    """Each target lacks 28 MiB, and each of its shards holds about 10 MiB."""
    cluster = start_cluster(servers_per_zone=5, server_capacity="64MiB", shards=4)
    disable_optional_copies(cluster)
    with limit_placement(cluster, ["a-server-1", "a-server-2"]):
        cluster.create_volume("large", 52 * MIB)
    for first, second in ((3, 4), (4, 5), (3, 5)):
        with limit_placement(cluster, [f"a-server-{first}", f"a-server-{second}"]):
            for index in range(5):
                cluster.create_volume(f"small-{first}-{second}-{index}", 4 * MIB)
    check_write_after_failure(cluster)


def test_volume_whose_peer_has_all_free_space_is_passed_over(start_cluster):
    """Each target lacks 12 MiB. Its largest volume has no server to move to."""
    cluster = start_cluster(servers_per_zone=4, server_capacity="64MiB", shards=1)
    disable_optional_copies(cluster)
    with limit_placement(cluster, ["a-server-1", "a-server-2"]):
        cluster.create_volume("large", 16 * MIB)
    for number in (3, 4):
        with limit_placement(cluster, ["a-server-2", f"a-server-{number}"]):
            cluster.create_volume(f"medium-{number}", 6 * MIB)
    with limit_placement(cluster, ["a-server-3", "a-server-4"]):
        for index in range(12):
            cluster.create_volume(f"small-{index}", 4 * MIB + 512 * KIB)
    check_write_after_failure(cluster)

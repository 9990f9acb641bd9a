"""Small volumes move away so that a large one can be re-mirrored."""

from harness import KIB, MIB, connect_nbd, generate_data, write_range
from harness.placement import disable_optional_copies, limit_placement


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
    handle = connect_nbd(cluster.attach_volume("large"))
    write_range(handle, generate_data(4 * KIB))
    cluster.kill_processes("a-server-1")
    write_range(handle, generate_data(4 * KIB, 1), timeout_seconds=45)
    assert handle.pread(4 * KIB, 0) == generate_data(4 * KIB, 1)

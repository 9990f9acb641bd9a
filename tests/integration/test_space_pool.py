"""The shards of a disk share its space, so a volume is not limited to one shard's part."""

from harness import MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.zone_load import list_servers

OPTIONS = {"shards": 4, "server_capacity": "128MiB"}


def test_volume_is_created_grown_copied_and_exported_beyond_one_shards_part(
        start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=3, **OPTIONS)
    cluster.create_volume("large", "48MiB")
    cluster.cli.run("volume", "resize", "large", "--size", "112MiB")
    uri = cluster.attach_volume("large")
    data = generate_data(112 * MIB)
    write_range(connect_nbd(uri), data)

    lost_server = cluster.get_volume("large")["primary"]
    cluster.kill_processes(lost_server)
    volume = cluster.wait_for_health("large", excluded_server=lost_server)
    members = [volume["primary"], volume["mirror"]]
    cluster.kill_processes(*members)
    cluster.start_processes(*members)
    assert read_range(connect_nbd(uri), len(data)) == data

    for name in members:
        cluster.stop_processes(name)
        image_path = tmp_path / f"{name}.img"
        cluster.cli.run("volume", "export", volume["id"], "--output", image_path,
                        "--disk", cluster.get_process(name).data_directory / "disk")
        assert image_path.read_bytes() == data


def test_shards_together_accept_no_more_than_the_disk(start_cluster):
    cluster = start_cluster(servers_per_zone=2, **OPTIONS)
    cluster.create_volume("first", "80MiB")
    cluster.cli.run_failing("volume", "create", "second", "--zone", "a", "--size", "64MiB")
    cluster.create_volume("second", "32MiB")
    cluster.cli.run_failing("volume", "resize", "second", "--size", "64MiB")
    data_by_uri = {cluster.attach_volume(name): generate_data(size * MIB)
                   for name, size in (("first", 80), ("second", 32))}
    for uri, data in data_by_uri.items():
        write_range(connect_nbd(uri), data)
    for uri, data in data_by_uri.items():
        assert read_range(connect_nbd(uri), len(data)) == data
    wait_until(lambda: all((server["capacity_bytes"], server["provisioned_bytes"])
                           == (128 * MIB, 112 * MIB) for server in list_servers(cluster).values()),
               "each server reports both volumes")

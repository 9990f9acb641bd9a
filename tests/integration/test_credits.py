"""Members that hold only their rows and a credit, and standbys that are promoted beyond a disk's
provisioned capacity."""

from harness import KIB, MIB, connect_nbd, generate_data, wait_until, write_range
from harness.metrics import read_metrics
from harness.nbd_client import poll_command, read_range
from harness.placement import limit_placement
from harness.space import start_write, write_until_waiting

BLOCK = generate_data(4 * KIB, 99)


def sum_server_metric(cluster, name, servers):
    return sum(read_metrics(cluster, server)[f"server_{name}"] for server in servers)


def wait_for_standbys(cluster, names, byte_count):
    wait_until(lambda: all(cluster.get_volume(name)["standby_server"] for name in names),
               "every volume has a standby", 120)
    wait_until(lambda: cluster.get_recovery_status()["copied_bytes_total"] >= byte_count,
               "the standbys are copied", 120)


def test_every_standby_is_promoted_when_a_third_of_a_full_zone_is_lost(start_cluster):
    """The zone is 90% provisioned and half written, so the survivors have no room for the sizes."""
    cluster = start_cluster(servers_per_zone=9, server_capacity="256MiB", domains=3, metrics=True)
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby-threshold", "1MiB")
    names = [f"volume-{index}" for index in range(65)]
    data = generate_data(8 * MIB)
    handles = {}
    for name in names:
        cluster.create_volume(name, 16 * MIB)
        handles[name] = connect_nbd(cluster.attach_volume(name))
        write_range(handles[name], data)
    wait_for_standbys(cluster, names, len(names) * len(data))
    servers = cluster.cli.run("server", "list", "--zone", "a")["servers"]
    lost = [server["name"] for server in servers if server["domain"] == servers[0]["domain"]]
    survivors = [server["name"] for server in servers if server["name"] not in lost]
    wait_until(lambda: sum_server_metric(cluster, "committed_bytes", lost + survivors)
               <= 2 * len(names) * 10 * MIB, "the credits are small")

    cluster.kill_processes(*lost)
    cookies = {name: start_write(handles[name], BLOCK, 12 * MIB) for name in names}
    for name in names:
        assert poll_command(handles[name], cookies[name], 45), f"{name} is blocked"
    assert sum_server_metric(cluster, "provisioned_bytes", survivors) > 6 * 256 * MIB

    cluster.start_processes(*lost)
    wait_until(lambda: all(sum_server_metric(cluster, "provisioned_bytes", [server]) <= 256 * MIB
                           for server in survivors), "no disk exceeds its capacity", 180)
    for handle in handles.values():
        assert read_range(handle, len(data)) == data
        assert read_range(handle, len(BLOCK), 12 * MIB) == BLOCK


def test_full_overcommitted_disk_delays_only_new_chunks_and_loses_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="128MiB", metrics=True)
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby-threshold", "1MiB",
                    "--rebalancing", "off")
    with limit_placement(cluster, ["a-server-1", "a-server-2"]):
        cluster.create_volume("promoted", 48 * MIB)
    with limit_placement(cluster, ["a-server-2", "a-server-3"]):
        cluster.create_volume("neighbor", 64 * MIB)
    with limit_placement(cluster, ["a-server-1", "a-server-3"]):
        cluster.create_volume("large", 56 * MIB)
    names = ["promoted", "neighbor", "large"]
    handles = {name: connect_nbd(cluster.attach_volume(name)) for name in names}
    data = generate_data(64 * MIB)
    for handle in handles.values():
        write_range(handle, data[:8 * MIB])
    wait_for_standbys(cluster, names, 3 * 8 * MIB)

    # Both survivors now hold 168 MiB of volumes.
    cluster.kill_processes("a-server-1")
    write_range(handles["neighbor"], data)
    write_range(handles["large"], data[:48 * MIB])
    handle = handles["promoted"]
    offset, cookie = write_until_waiting(cluster, "promoted", handle, data[:48 * MIB], 8 * MIB)
    assert offset < 16 * MIB
    assert "waits for disk space" in cluster.cli.run_text("volume", "explain", "promoted")
    assert sum_server_metric(cluster, "pairs_waiting_for_space", ["a-server-2", "a-server-3"]) == 1

    cluster.kill_processes("a-server-2", "a-server-3")
    cluster.start_processes("a-server-2", "a-server-3")
    overwrite = generate_data(8 * MIB, 1)
    for name in names:
        write_range(connect_nbd(cluster.attach_volume(name)), overwrite)

    cluster.start_processes("a-server-1")
    assert poll_command(handle, cookie, 120)
    offset += MIB
    write_range(handle, data[offset:48 * MIB], offset, timeout_seconds=120)
    for name, size in (("promoted", 48 * MIB), ("neighbor", 64 * MIB), ("large", 48 * MIB)):
        assert read_range(handles[name], size) == overwrite + data[len(overwrite):size]


def test_nothing_is_lost_when_tenants_fill_every_volume_while_a_domain_is_down(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="64MiB", domains=3, shards=2,
                            metrics=True)
    cluster.cli.run("recovery", "configure", "--zone", "a", "--standby-threshold", "1MiB")
    size = 14 * MIB
    contents = {f"volume-{index}": generate_data(size, index) for index in range(6)}
    handles = {}
    for name, data in contents.items():
        cluster.create_volume(name, size)
        handles[name] = connect_nbd(cluster.attach_volume(name))
        write_range(handles[name], data[:6 * MIB])
        handles[name].trim(2 * MIB, 4 * MIB)
    wait_for_standbys(cluster, contents, len(contents) * 4 * MIB)
    survivors = ["a-server-2", "a-server-3"]

    cluster.kill_processes("a-server-1")
    for name, data in contents.items():
        write_range(handles[name], data[:MIB])
    writes = {name: write_until_waiting(cluster, name, handles[name], data, 4 * MIB)
              for name, data in contents.items()}
    waiting_names = [name for name, (_, cookie) in writes.items() if cookie is not None]
    assert waiting_names
    assert "waits for disk space" in cluster.cli.run_text("volume", "explain", waiting_names[-1])
    assert sum_server_metric(cluster, "committed_bytes", survivors) >= 2 * 60 * MIB

    cluster.kill_processes(*survivors)
    cluster.start_processes(*survivors)
    for name, data in contents.items():
        handle = connect_nbd(cluster.attach_volume(name))
        assert read_range(handle, writes[name][0]) == data[:writes[name][0]]
        write_range(handle, BLOCK)
        volume = cluster.get_volume(name)
        assert sorted([volume["primary"], volume["mirror"]]) == survivors

    cluster.start_processes("a-server-1")
    for name, (offset, cookie) in writes.items():
        if cookie is not None:
            assert poll_command(handles[name], cookie, 180), f"{name} is blocked"
            write_range(handles[name], contents[name][offset + MIB:], offset + MIB, 180)
    for name, data in contents.items():
        assert read_range(handles[name], size) == BLOCK + data[len(BLOCK):]

"""Where clones are placed, and what that costs."""

import collections
import concurrent.futures

from harness import MIB, connect_nbd, generate_data, read_range, wait_until, write_range

IMAGE_SIZE = 2 * MIB
IMAGE_DATA = generate_data(IMAGE_SIZE)


def create_image(cluster):
    """Returns the servers of the new snapshot image@base."""
    volume = cluster.create_volume("image", IMAGE_SIZE)
    handle = connect_nbd(cluster.attach_volume("image"))
    write_range(handle, IMAGE_DATA)
    handle.shutdown()
    cluster.cli.run("volume", "detach", "image")
    cluster.cli.run("snapshot", "create", "image@base")
    return get_members(volume)


def create_clone(cluster, name, *options, source="image@base"):
    return cluster.cli.run("volume", "create", name, "--zone", "a", "--from-snapshot", source,
                           "--retries", 100, "--timeout", "120s", *options)


def get_members(volume):
    return {volume["primary"], volume["mirror"]}


def read_clone(cluster, name):
    return read_range(connect_nbd(cluster.attach_volume(name)), IMAGE_SIZE)


def test_clones_spread_for_one_fetch_per_server_and_outlive_the_source(start_cluster):
    cluster = start_cluster(servers_per_zone=5)
    cluster.disable_standbys()
    image_servers = create_image(cluster)
    assert get_members(create_clone(cluster, "clone-0")) == image_servers
    assert cluster.get_recovery_status()["copied_bytes_total"] == 0
    names = [f"clone-{index}" for index in range(1, 56)]
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        clones = list(executor.map(lambda name: create_clone(cluster, name), names))

    counts = collections.Counter(server for clone in clones for server in get_members(clone))
    assert len(counts) >= 4
    wait_until(lambda: cluster.get_recovery_status()["copied_bytes_total"] >= 2 * IMAGE_SIZE,
               "the fetches are counted")
    assert cluster.get_recovery_status()["copied_bytes_total"] <= 3 * IMAGE_SIZE
    cluster.cli.run("snapshot", "delete", "image@base")
    cluster.cli.run("volume", "delete", "image")
    cluster.kill_processes(*image_servers)
    remote = next(clone for clone in clones if not get_members(clone) & image_servers)
    cluster.restart_processes(*get_members(remote))
    assert read_clone(cluster, remote["name"]) == IMAGE_DATA


def test_spreading_waits_for_the_budget_and_observes_spread_groups_and_drains(start_cluster):
    cluster = start_cluster(servers_per_zone=5)
    cluster.disable_standbys()
    image_servers = create_image(cluster)
    group = ("--spread-group", "web")
    assert get_members(create_clone(cluster, "first", *group)) == image_servers
    cluster.set_budget("0")
    assert "being copied to further servers" in cluster.cli.run_failing(
        "volume", "create", "second", "--zone", "a", "--from-snapshot", "image@base", *group,
        "--retries", 0)
    assert cluster.get_recovery_status()["copied_bytes_total"] == 0
    cluster.set_budget("20%")
    second_servers = get_members(create_clone(cluster, "second", *group))
    assert not second_servers & image_servers
    assert read_clone(cluster, "second") == IMAGE_DATA
    assert "spread group" in cluster.cli.run_failing(
        "volume", "create", "third", "--zone", "a", "--from-snapshot", "image@base", *group,
        "--timeout", "120s")

    drained_server = min(second_servers)
    cluster.cli.run("server", "drain", drained_server, "--zone", "a")
    for index in range(4):
        assert drained_server not in get_members(create_clone(cluster, f"late-{index}"))


def test_chain_of_clones_ends_with_an_error(cluster):
    create_image(cluster)
    source = "image@base"
    for index in range(16):
        create_clone(cluster, f"clone-{index}", source=source)
        source = f"clone-{index}@base"
        cluster.cli.run("snapshot", "create", source)
    assert "chain of 16 clones" in cluster.cli.run_failing(
        "volume", "create", "last", "--zone", "a", "--from-snapshot", source)
    assert read_clone(cluster, "clone-15") == IMAGE_DATA


def test_clone_takes_the_space_of_deleted_volumes(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    create_image(cluster)
    for index in range(4):
        create_clone(cluster, f"clone-{index}", "--size", 24 * MIB)
        assert read_clone(cluster, f"clone-{index}") == IMAGE_DATA
        cluster.cli.run("volume", "detach", f"clone-{index}", "--force")
        cluster.cli.run("volume", "delete", f"clone-{index}")
    cluster.cli.run("volume", "undelete", "clone-3")
    assert read_clone(cluster, "clone-3") == IMAGE_DATA
    assert "no volume" in cluster.cli.run_failing("volume", "undelete", "clone-0")


def test_clone_has_the_layout_of_its_source(cluster):
    create_image(cluster)
    cluster.cli.run("layout", "set", "--zone", "a", "--segment-size", MIB, "--above", MIB)
    assert len(create_clone(cluster, "whole")["segments"]) == 1
    assert "that of its source" in cluster.cli.run_failing(
        "volume", "create", "other", "--zone", "a", "--from-snapshot", "image@base",
        "--segment-size", MIB)
    assert read_clone(cluster, "whole") == IMAGE_DATA


def test_segments_of_clones_spread_and_outlive_the_source(start_cluster):
    cluster = start_cluster(servers_per_zone=6)
    cluster.disable_standbys()
    data = generate_data(5 * MIB // 2)
    image = cluster.cli.run("volume", "create", "image", "--zone", "a", "--size", len(data),
                            "--segment-size", MIB)
    write_range(connect_nbd(cluster.attach_volume("image")), data)
    cluster.cli.run("snapshot", "create", "image@base")
    cluster.cli.run("volume", "detach", "image", "--force")
    assert "that of its source" in cluster.cli.run_failing(
        "volume", "create", "other", "--zone", "a", "--from-snapshot", "image@base",
        "--segment-size", 2 * MIB)
    larger = create_clone(cluster, "larger", "--size", 5 * MIB)
    assert len(larger["segments"]) == 5
    assert list(map(get_members, larger["segments"][:3])) == list(
        map(get_members, image["segments"]))
    assert cluster.get_recovery_status()["copied_bytes_total"] == 0

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        clones = list(executor.map(lambda index: create_clone(cluster, f"clone-{index}"),
                                   range(27)))

    def list_spread_clones(index):
        """A new clone takes the least used holders, so any one may be on the image's servers."""
        return [clone for clone in clones
                if get_members(clone["segments"][index]) != get_members(image["segments"][index])]

    assert all(len(list_spread_clones(index)) >= 4 for index in range(3))
    spread = list_spread_clones(2)[0]

    handle = connect_nbd(cluster.attach_volume("larger"))
    write_range(handle, b"clone", MIB - 2)
    write_range(handle, b"end", 5 * MIB - 3)
    expected = (data[:MIB - 2] + b"clone" + data[MIB + 3:]).ljust(5 * MIB - 3, b"\0") + b"end"
    cluster.cli.run("snapshot", "create", "larger@one", "--retries", 100)
    create_clone(cluster, "nested", source="larger@one")
    cluster.cli.run("volume", "delete", "image", "--purge")
    cluster.kill_processes(spread["segments"][2]["primary"])
    for name, content in ((spread["name"], data), ("larger", expected), ("nested", expected)):
        handle = connect_nbd(cluster.attach_volume(name))
        assert read_range(handle, handle.get_size()) == content


def test_clone_into_another_zone_is_refused_with_the_alternative(shared_cluster, volume_name):
    shared_cluster.create_volume(volume_name, MIB)
    shared_cluster.cli.run("snapshot", "create", f"a/{volume_name}@base")
    error = shared_cluster.cli.run_failing(
        "volume", "create", volume_name, "--zone", "b", "--from-snapshot", f"a/{volume_name}@base")
    assert "a clone must be in zone a" in error and "restore it with --zone b" in error

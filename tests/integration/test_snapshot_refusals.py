"""Snapshots, reverts, clones and moves are refused if they do not fit, and only then."""

from harness import (MIB, connect_nbd, generate_data, poll_command, read_range,
                     write_range)
from harness.placement import disable_optional_copies
from harness.retrying_api import RetryingApi

VOLUMES = "/v1/zones/a/volumes"
FIRST_PAIR = ["a-server-1", "a-server-2"]
SECOND_PAIR = ["a-server-3", "a-server-4"]


def send_clone_request(api, source, name):
    return api.send("POST", VOLUMES, {"name": name, "size_bytes": source["size_bytes"],
                                      "source": {"volume_id": source["id"], "snapshot": "one"}})


def check_has_space(response):
    assert response.status < 300, response.body


def test_revert_of_a_trimmed_volume_needs_no_space(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    api = RetryingApi.load(cluster.config_path)
    cluster.create_volume("db", 40 * MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, generate_data(MIB))
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
    write_range(handle, generate_data(39 * MIB), MIB)
    assert poll_command(handle, handle.aio_trim(40 * MIB, 0), 60)
    handle.shutdown()
    cluster.cli.run("volume", "detach", "db")
    check_has_space(api.send("POST", f"{VOLUMES}/db/snapshots/one/revert"))


def test_large_blank_volume_is_cloned_onto_empty_servers(start_cluster):
    cluster = start_cluster(server_capacity="128MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    volume = cluster.create_volume("db", 80 * MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), generate_data(MIB))
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
    check_has_space(send_clone_request(api, volume, "clone"))
    assert read_range(connect_nbd(cluster.attach_volume("clone")), 2 * MIB) == (
        generate_data(MIB) + bytes(MIB))

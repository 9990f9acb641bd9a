"""The retries of ApiClient, which the command line uses."""

import socket
from concurrent.futures import ThreadPoolExecutor


def test_retry_leaves_an_instance_that_cannot_reach_the_zone(start_cluster):
    cluster = start_cluster(servers_per_zone=2, apis=2)
    volume = cluster.create_volume("data")
    path = cluster.get_process("api-1").config_path
    with socket.socket() as first, socket.socket() as second:
        for controller, unused in zip(cluster.list_processes("controller"), (first, second)):
            unused.bind(("127.0.0.1", 0))
            path.write_text(path.read_text().replace(
                controller.address, f"127.0.0.1:{unused.getsockname()[1]}"))
        cluster.restart_processes("api-1")
        with ThreadPoolExecutor(16) as executor:  # Each command begins with a random instance.
            shown = executor.map(cluster.get_volume, ["a/data"] * 16)
            assert {entry["id"] for entry in shown} == {volume["id"]}

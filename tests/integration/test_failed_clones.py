"""A clone whose create fails is not left behind."""

import os

from harness import MIB, connect_nbd, wait_until, write_range
from harness.api import Api
from test_disk_faults import DATA, corrupt_block


def test_failed_clone_leaves_no_volume(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="32MiB")
    cluster.set_budget("0")
    volume = cluster.create_volume("db", MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), DATA)
    cluster.cli.run("snapshot", "create", "db@one")
    api = Api.load(cluster.config_path)

    def create_clone(name):
        source = {"volume_id": volume["id"], "snapshot": "one"}
        body = {"name": name, "size_bytes": MIB, "source": source}
        return api.send("POST", "/v1/zones/a/volumes", body, {"Idempotency-Key": name})

    def is_listed(name):
        return name in [entry["name"] for entry in cluster.cli.run("volume", "list")["volumes"]]

    def try_record_clone():
        """Returns its name. The controller records a clone only until it notices the pause."""
        name = f"clone-{os.urandom(4).hex()}"
        cluster.resume_processes(volume["mirror"])
        cluster.wait_for_health("db")
        cluster.pause_processes(volume["mirror"])
        assert create_clone(name).status == 503
        return is_listed(name) and name

    name = wait_until(try_record_clone, "a clone is recorded", 300)
    cluster.kill_processes(volume["mirror"])
    corrupt_block(cluster, volume["primary"])
    cluster.set_budget("20%")

    def find_final_response():
        response = create_clone(name)
        return response if response.status != 503 else None

    response = wait_until(find_final_response, "the create has ended", 120)
    assert response.status < 300 or not is_listed(name), response.body

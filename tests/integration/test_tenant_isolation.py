"""One tenant's refused or waiting creates do not make another tenant's creates fail."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from harness import GIB, MIB, connect_nbd, generate_data, write_range
from harness.api import Api
from harness.known_issue import repeat_for
from harness.placement import limit_placement
from harness.retrying_api import RetryingApi

VOLUMES = "/v1/zones/a/volumes"
CLONE_COUNT = 200


def create_tenants(cluster):
    admin = replace(RetryingApi.load(cluster.config_path), validates_responses=False)
    return admin.create_tenant("busy"), admin.create_tenant("other")


@pytest.mark.parametrize("is_resize", [False, True])
def test_refused_segments_leave_the_space_to_another_tenant(start_cluster, is_resize):
    cluster = start_cluster(server_capacity="1GiB")
    busy, other = create_tenants(cluster)
    body = {"name": "large", "size_bytes": 64 * MIB, "segment_size_bytes": 64 * MIB}
    if is_resize:
        busy.call("POST", VOLUMES, body)
    for attempt in repeat_for(4):
        refusal = (busy.send("PATCH", f"{VOLUMES}/large", {"size_bytes": 4 * GIB}) if is_resize
                   else busy.send("POST", VOLUMES, body | {"size_bytes": 4 * GIB}))
        assert refusal.status == 507, refusal.body
        response = other.send("POST", VOLUMES, {"name": f"db-{attempt}", "size_bytes": 256 * MIB})
        assert response.status != 507, f"an empty zone answered {response.body}"
        other.call("DELETE", f"{VOLUMES}/db-{attempt}?purge=true")


def test_waiting_clones_leave_a_slot_to_another_tenant(start_cluster):
    cluster = start_cluster(server_capacity="16GiB")
    busy, other = create_tenants(cluster)
    image = busy.call("POST", VOLUMES, {"name": "image", "size_bytes": GIB})
    write_range(connect_nbd(cluster.attach_volume(image["id"])), generate_data(8 * MIB))
    busy.call("POST", f"{VOLUMES}/image/snapshots", {"name": "one"})
    cluster.set_budget("0")  # The clones beyond the holders' limit wait for the fetch.
    is_stopping = threading.Event()

    def repeat_clone_request(index):
        body = {"name": f"clone-{index}", "size_bytes": GIB,
                "source": {"volume_id": image["id"], "snapshot": "one"}}
        # The API's in-flight limit falls once for each round of timeouts.
        headers = {"Idempotency-Key": body["name"], "Bulkhead-Timeout-Ms": "2500"}
        while not is_stopping.wait(1):
            if Api.send(busy, "POST", VOLUMES, body, headers).status < 300:
                return

    with ThreadPoolExecutor(CLONE_COUNT) as executor:
        try:
            executor.map(repeat_clone_request, range(CLONE_COUNT))
            for attempt in repeat_for(20):
                time.sleep(1)  # Each quick reply raises the limit.
                response = Api.send(other, "POST", VOLUMES,
                                    {"name": f"db-{attempt}", "size_bytes": MIB})
                assert "too slow to take the call" not in str(response.body), \
                    f"the create was rejected with {response.body}"
        finally:
            is_stopping.set()


def test_segments_that_lack_a_second_server_release_their_reservations(start_cluster):
    """The zone has the bytes, so some segments are placed before one is refused."""
    cluster = start_cluster(servers_per_zone=3, server_capacity="1GiB")
    busy, other = create_tenants(cluster)
    with limit_placement(cluster, ["a-server-1", "a-server-2"]):
        cluster.create_volume("filler", 768 * MIB)
    body = {"name": "large", "size_bytes": 576 * MIB, "segment_size_bytes": 64 * MIB}
    assert busy.send("POST", VOLUMES, body).status == 507
    other.call("POST", VOLUMES, {"name": "db", "size_bytes": 200 * MIB})

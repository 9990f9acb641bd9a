"""A listing that takes several calls has the result of a single one."""

from harness import MIB
from harness.retrying_api import RetryingApi

VOLUMES = "/v1/zones/a/volumes"


def test_listing_has_each_renamed_volume_once(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    api = RetryingApi.load(cluster.config_path)
    expected_ids = sorted(cluster.create_volume(name, MIB)["id"] for name in "bcde")
    page = api.call("GET", "/v1/volumes?page_size=2")
    volumes = page["volumes"]
    api.call("PATCH", f"{VOLUMES}/e", {"name": "a"})
    api.call("PATCH", f"{VOLUMES}/b", {"name": "f"})
    while token := page["next_page_token"]:
        page = api.call("GET", f"/v1/volumes?page_size=2&page_token={token}")
        volumes += page["volumes"]
    ids = sorted(volume["id"] for volume in volumes)
    assert ids == expected_ids

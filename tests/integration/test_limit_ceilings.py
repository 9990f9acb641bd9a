from typing import Any

from harness import MIB, Cluster
from harness.api import Api

VOLUMES_PATH = "/v1/zones/a/volumes"


def set_limits(api: Api, volume: Any, **limits: int) -> Any:
    return api.call("PATCH", f"/v1/volumes/{volume['id']}", {"limits": limits})["limits"]


def test_tenant_cannot_exceed_or_remove_an_operators_limits(shared_cluster: Cluster) -> None:
    operator = Api.load(shared_cluster.config_path)
    tenant = operator.create_tenant("limited")
    volume = tenant.call("POST", VOLUMES_PATH, {"name": "v", "size_bytes": MIB})
    path = f"/v1/volumes/{volume['id']}"
    ceilings = set_limits(operator, volume, iops=100)
    assert tenant.call("GET", path)["limit_ceilings"] == ceilings

    refusal = tenant.send("PATCH", path, {"limits": {"iops": 101}})
    assert refusal.status == 403 and "ceiling of 100" in refusal.body["error"]["cause"]
    assert set_limits(tenant, volume, iops=50, bytes_per_second=MIB) == {
        "iops": 50, "bytes_per_second": MIB}
    assert set_limits(tenant, volume) == {"iops": 100, "bytes_per_second": 0}

    set_limits(operator, volume)
    assert set_limits(tenant, volume, iops=101)["iops"] == 101


def test_quota_bounds_limits_unless_an_operator_sets_them(shared_cluster: Cluster) -> None:
    operator = Api.load(shared_cluster.config_path)
    token = shared_cluster.cli.run(
        "token", "issue", "bounded", "--max-iops=200", "--max-bandwidth=1MiB/s")["token"]
    tenant = Api(operator.address, operator.ca_path, token)
    request = {"name": "v", "size_bytes": MIB}
    refusal = tenant.send("POST", VOLUMES_PATH, request | {"limits": {"bytes_per_second": MIB + 1}})
    assert refusal.status == 403 and "quota" in refusal.body["error"]["cause"]
    volume = tenant.call("POST", VOLUMES_PATH, request)
    assert volume["limits"] == set_limits(tenant, volume) == {"iops": 200, "bytes_per_second": MIB}

    set_limits(operator, volume, iops=500)
    assert set_limits(tenant, volume, iops=400) == {"iops": 400, "bytes_per_second": MIB}


def test_clone_inherits_a_lowered_ceiling_but_not_a_raised_one(shared_cluster: Cluster) -> None:
    operator = Api.load(shared_cluster.config_path)
    token = shared_cluster.cli.run("token", "issue", "cloning", "--max-bandwidth=1MiB/s")["token"]
    tenant = Api(operator.address, operator.ca_path, token)
    volume = tenant.call("POST", VOLUMES_PATH, {"name": "v", "size_bytes": MIB})
    set_limits(operator, volume, iops=100, bytes_per_second=2 * MIB)
    tenant.call("POST", f"/v1/volumes/{volume['id']}/snapshots", {"name": "s"})
    request = {"name": "clone", "size_bytes": MIB,
               "source": {"volume_id": volume["id"], "snapshot": "s"}}
    assert tenant.send("POST", VOLUMES_PATH, request | {"limits": {"iops": 101}}).status == 403
    clone = tenant.call("POST", VOLUMES_PATH, request)
    assert clone["limits"] == set_limits(tenant, clone) == {"iops": 100, "bytes_per_second": MIB}

import json
import secrets
import time
import tomllib
from collections.abc import Callable
from dataclasses import replace

from harness import MIB, Cluster, wait_until
from harness.api import Api


def is_accepted(api: Api) -> bool:
    return api.send("GET", "/v1/tokens/self").status == 200


def test_token_expires(shared_cluster: Cluster) -> None:
    started_at = time.time()
    tenant = Api.load(shared_cluster.config_path).create_tenant("brief", lifetime_seconds=3)
    wait_until(lambda: not is_accepted(tenant), "the token expires")
    assert time.time() >= int(started_at) + 3  # The time of expiry is in whole seconds.
    assert "expired" in tenant.send("GET", "/v1/volumes").body["error"]["cause"]


def test_revocation_reaches_every_instance_and_zone(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(zones=2, servers_per_zone=3, apis=2)
    first, second = (Api.load(cluster.config_path, index) for index in range(2))
    tenant = first.create_tenant("acme")
    token_id = tenant.call("GET", "/v1/tokens/self")["id"]
    tenant_at_second = replace(second, token=tenant.token)
    volume = tenant.call("POST", "/v1/zones/a/volumes", {"name": "v", "size_bytes": MIB})
    assert tenant_at_second.call("GET", "/v1/zones/a/volumes/v")["id"] == volume["id"]

    controllers = {
        zone: [process.name for process in cluster.list_processes("controller", zone)]
        for zone in "ab"
    }
    cluster.stop_processes(*controllers["b"])
    assert first.call("DELETE", f"/v1/tokens/{token_id}")["pending_zones"] == ["b"]
    assert not is_accepted(tenant)
    wait_until(lambda: not is_accepted(tenant_at_second), "the second instance refuses the token")

    cluster.start_processes(*controllers["b"])
    wait_until(lambda: not second.call("DELETE", f"/v1/tokens/{token_id}")["pending_zones"],
               "zone b stores the revocation")

    # Only the zone that first missed the revocation can tell the restarted instances.
    cluster.stop()
    cluster.start()
    instances = [process.name for process in cluster.list_processes("api")]
    cluster.stop_processes(*controllers["a"], *instances)
    cluster.start_processes(*instances)
    wait_until(lambda: first.send("GET", "/v1/zones/b/servers").status == 200, "zone b is served")
    assert "revoked" in tenant.send("GET", "/v1/volumes").body["error"]["cause"]


def test_signing_key_is_rotated_without_a_restart(cluster: Cluster) -> None:
    config_path = cluster.list_processes("api")[0].config_path
    key_path = config_path.parent / tomllib.loads(config_path.read_text())["token_key"]
    old_operator = Api.load(cluster.config_path)
    new_key = secrets.token_hex(32)

    key_path.write_text(f"{new_key}\n{key_path.read_text()}")
    wait_until(lambda: "new token keys" in cluster.read_logs()["api-1"], "the keys are loaded")
    new_operator = old_operator.create_tenant("operator", role="operator")
    assert is_accepted(old_operator) and is_accepted(new_operator)

    key_path.write_text(new_key)
    wait_until(lambda: not is_accepted(old_operator), "the old key is withdrawn")
    key_path.write_text("damaged")
    wait_until(lambda: "keeping the previous" in cluster.read_logs()["api-1"], "it is refused")
    assert is_accepted(new_operator)


def test_audit_log_has_changes_and_no_secret(cluster: Cluster) -> None:
    operator = Api.load(cluster.config_path)
    tenant = operator.create_tenant("acme")
    token_id = tenant.call("GET", "/v1/tokens/self")["id"]
    volume = tenant.call("POST", "/v1/zones/a/volumes", {"name": "v", "size_bytes": MIB})
    attachment = tenant.call("POST", "/v1/zones/a/volumes/v/attach", {"host": "h"})
    assert tenant.send("PUT", "/v1/zones/a/recovery/budget", {"budget": "0"}).status == 403
    assert operator.send("DELETE", f"/v1/tokens/{tenant.token}").status == 400
    cluster.stop()

    logs = cluster.read_logs()
    records = [json.loads(line) for line in logs["api-1"].splitlines() if line.startswith("{")]
    assert [(record["tenant"], record["status"], record["subject_id"]) for record in records] == [
        ("operator", 201, token_id), ("acme", 201, volume["id"]), ("acme", 200, volume["id"]),
        ("acme", 403, ""), ("operator", 400, ""),
    ]
    for secret in (operator.token, tenant.token, attachment["config"]["attachment_secret"]):
        assert not any(secret in log for log in logs.values())

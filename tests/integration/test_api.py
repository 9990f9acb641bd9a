"""The API's contract. `Api` validates every response against docs/openapi.yaml."""

import json
import os
import re
import subprocess
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
import yaml

from harness import BINARY_DIRECTORY, MIB, REPOSITORY_ROOT, Cluster, connect_nbd
from harness.api import Api, load_openapi_document

VOLUMES = "/v1/zones/a/volumes"


@pytest.fixture
def operator(shared_cluster: Cluster) -> Api:
    return Api.load(shared_cluster.config_path)


@pytest.fixture
def tenant(operator: Api, volume_name: str) -> Api:
    return operator.create_tenant(volume_name)


def create_volume(api: Api, name: str, zone: str = "a") -> Any:
    return api.call("POST", f"/v1/zones/{zone}/volumes", {"name": name, "size_bytes": MIB})


@pytest.mark.parametrize("addressing", ["id", "name"])
def test_volume_lifecycle(operator: Api, volume_name: str, addressing: str) -> None:
    volume = create_volume(operator, volume_name)
    path = f"/v1/volumes/{volume['id']}" if addressing == "id" else f"{VOLUMES}/{volume_name}"
    assert operator.call("GET", path)["id"] == volume["id"]
    assert operator.call("GET", path + "/explanation")["volume"]["id"] == volume["id"]
    status = operator.call("PUT", path + "/priority", {"is_prioritized": True})
    assert volume["id"] in status["prioritized_volume_ids"]

    updated = operator.call("PATCH", path, {"size_bytes": 2 * MIB, "limits": {"iops": 500}})
    assert (updated["size_bytes"], updated["limits"]["iops"]) == (2 * MIB, 500)

    secret = operator.call("POST", path + "/attach", {"host": "h1"})["config"]["attachment_secret"]
    assert secret not in str(operator.call("GET", path))
    assert operator.send("POST", path + "/attach", {"host": "h2"}).status == 409
    assert operator.send("POST", path + "/detach", {"host": "h2"}).status == 409
    assert operator.send("DELETE", path).status == 409
    assert operator.call("POST", path + "/detach", {"force": True})["attached_host"] is None

    operator.call("DELETE", path)
    assert operator.send("GET", path).error_code == "not_found"


def test_repeated_call_has_no_second_effect(tenant: Api) -> None:
    body = {"name": "v", "size_bytes": MIB}
    first = tenant.call("POST", VOLUMES, body, {"Idempotency-Key": "create"})
    assert tenant.call("POST", VOLUMES, body, {"Idempotency-Key": "create"})["id"] == first["id"]
    assert tenant.send("POST", VOLUMES, body).error_code == "already_exists"

    tenant.call("DELETE", f"{VOLUMES}/v", headers={"Idempotency-Key": "delete"})
    successor = create_volume(tenant, "v")
    tenant.call("DELETE", f"{VOLUMES}/v", headers={"Idempotency-Key": "delete"})
    assert tenant.call("GET", f"{VOLUMES}/v")["id"] == successor["id"]


@pytest.mark.parametrize("page_size", [1, 2, 100])
def test_pages_list_each_volume_once(tenant: Api, page_size: int) -> None:
    expected_ids = [create_volume(tenant, f"v{n}", zone)["id"] for n, zone in enumerate("aaacc")]
    listed_ids, page_token = [], ""
    while page_token is not None:
        page = tenant.call("GET", f"/v1/volumes?page_size={page_size}&page_token={page_token}")
        assert len(page["volumes"]) <= page_size and not page["unreachable_zones"]
        listed_ids += [volume["id"] for volume in page["volumes"]]
        page_token = page["next_page_token"]
    assert sorted(listed_ids) == sorted(expected_ids)
    assert len(tenant.call("GET", "/v1/volumes?zone=c")["volumes"]) == 2


def test_second_tenant_cannot_reach_a_volume(operator: Api, tenant: Api, volume_name: str) -> None:
    volume = create_volume(tenant, "private")
    other = operator.create_tenant(volume_name + "-2")
    assert other.call("GET", "/v1/volumes")["volumes"] == []
    for path in (f"/v1/volumes/{volume['id']}", f"{VOLUMES}/private"):
        for method, suffix, body in [
            ("GET", "", None), ("GET", "/explanation", None), ("DELETE", "", None),
            ("PATCH", "", {"size_bytes": 2 * MIB}), ("POST", "/attach", {"host": "h"}),
            ("POST", "/detach", {"force": True}),
        ]:
            assert other.send(method, path + suffix, body).error_code == "not_found"

    assert create_volume(other, "private")["id"] != volume["id"]
    unchanged = tenant.call("GET", f"{VOLUMES}/private")
    assert (unchanged["size_bytes"], unchanged["attached_host"]) == (MIB, None)


def test_server_refuses_another_tenants_attachment_secret(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create_volume("private", MIB)
    handle = connect_nbd(cluster.attach_volume("private"))
    handle.pwrite(b"p" * MIB, 0)
    operator = Api.load(cluster.config_path)
    volume = cluster.get_volume("private")
    holder = {"host": volume["attached_host"], "agent_id": volume["attached_agent_id"]}
    private = operator.call("POST", f"{VOLUMES}/private/attach", holder)
    other = operator.create_tenant("other")
    create_volume(other, "own")
    own = other.call("POST", f"{VOLUMES}/own/attach", {"host": "h"})

    def write_directly(attachment: Any) -> "subprocess.CompletedProcess[str]":
        (tmp_path / "attachment.json").write_text(json.dumps(attachment))
        return subprocess.run(
            [BINARY_DIRECTORY / "bulkhead-load", "--volumes", tmp_path / "attachment.json",
             "--tls-directory", cluster.get_process("agent-1").config_path.parent,
             "--prefill", "1MiB", "--duration", "100ms", "--progress-timeout", "10s"],
            capture_output=True, text=True, timeout=60)

    assert write_directly(own).returncode == 0
    private["config"]["attachment_secret"] = own["config"]["attachment_secret"]
    refused = write_directly(private)
    assert refused.returncode != 0 and "attachment" in refused.stdout + refused.stderr
    assert handle.pread(MIB, 0) == b"p" * MIB


def test_every_documented_operation_has_a_unique_id_and_the_timeout_header() -> None:
    paths = load_openapi_document()["paths"]
    ids = [item[method]["operationId"]
           for item in paths.values() for method in item.keys() - {"parameters"}]
    assert len(ids) == len(set(ids))
    for template in paths.keys() - {"/healthz"}:
        assert {"$ref": "#/components/parameters/Timeout"} in paths[template]["parameters"]


def test_every_documented_operation_checks_the_token(tenant: Api) -> None:
    for template, operations in load_openapi_document()["paths"].items():
        path = re.sub(r"\{\w+\}", "x", template)
        for method in operations.keys() - {"parameters"}:
            is_public = operations[method].get("security") == []
            for token in ("", tenant.token[:-4] + "AAAA"):
                response = replace(tenant, token=token).send(method.upper(), path)
                assert response.status == (200 if is_public else 401), (method, path)
            is_denied = tenant.send(method.upper(), path).error_code == "permission_denied"
            assert is_denied == ("(operators)" in operations[method]["summary"]), (method, path)


def test_every_documented_operation_refuses_an_unknown_field(operator: Api) -> None:
    values = {"{zone}": "a", "{volume_id}": "vol-a-0-5f3a9c0e12d4b768"}
    for template, operations in load_openapi_document()["paths"].items():
        path = re.sub(r"\{\w+\}", lambda match: values.get(match[0], "x"), template)
        for method in operations.keys() - {"parameters"}:
            if operations[method].get("security") != []:
                response = operator.send(method.upper(), path, {"revision": "1"})
                assert response.status == 400, (method, path)
                assert "'revision' is unknown" in response.body["error"]["cause"], (method, path)


def test_calls_without_a_key_displace_no_key(tenant: Api) -> None:
    path = "/v1/volumes/" + create_volume(tenant, "data")["id"]
    first_call = ("PATCH", path, {"limits": {"iops": 100}}, {"Idempotency-Key": "first"})
    tenant.call(*first_call)
    for _ in range(20):
        tenant.call("PATCH", path, {"limits": {"iops": 200}})
    assert "after the idempotency key's call" in tenant.send(*first_call).body["error"]["cause"]
    assert tenant.call("GET", path)["limits"]["iops"] == 200


def test_repeated_snapshot_create_returns_no_later_snapshot(tenant: Api) -> None:
    path = f"/v1/volumes/{create_volume(tenant, 'data')['id']}/snapshots"
    first_call = ("POST", path, {"name": "daily"}, {"Idempotency-Key": "first"})
    assert tenant.call(*first_call) == tenant.call(*first_call)
    tenant.call("DELETE", path + "/daily")
    tenant.call("POST", path, {"name": "daily"})
    assert tenant.send(*first_call).status == 409


@pytest.mark.parametrize("size_bytes, status", [(1 << 40, 507), (1 << 43, 403)])
def test_limits_apply_although_the_resize_is_refused(
        operator: Api, volume_name: str, size_bytes: int, status: int) -> None:
    tenant = operator.create_tenant(volume_name, quota={"size_bytes": 1 << 41})
    path = "/v1/volumes/" + create_volume(tenant, "data")["id"]
    for _ in range(2):
        assert tenant.send("PATCH", path, {"size_bytes": size_bytes, "limits": {"iops": 77}},
                           {"Idempotency-Key": "grow"}).status == status
    assert tenant.call("GET", path)["limits"]["iops"] == 77


def test_quota_bounds_count_and_size(operator: Api, volume_name: str) -> None:
    tenant = operator.create_tenant(volume_name, quota={"volume_count": 2, "size_bytes": 3 * MIB})
    create_volume(tenant, "v1")
    create_volume(tenant, "v2")
    for method, path, body in [
        ("POST", VOLUMES, {"name": "v3", "size_bytes": MIB}),
        ("PATCH", f"{VOLUMES}/v1", {"size_bytes": 3 * MIB}),
    ]:
        assert tenant.send(method, path, body).error_code == "quota_exceeded"
    tenant.call("DELETE", f"{VOLUMES}/v2")
    create_volume(tenant, "v3")


@pytest.mark.parametrize(("method", "path", "body", "expected_status", "expected_cause"), [
    ("POST", VOLUMES, b"{", 400, "not a JSON object"),
    ("POST", VOLUMES, b'{"name": "\xff"}', 400, "not a JSON object"),
    ("POST", VOLUMES, b"[" * 4000 + b"]" * 4000, 400, "not a JSON object"),
    ("POST", VOLUMES, b" " * MIB, 413, "exceeds 8192 bytes"),
    ("POST", VOLUMES, {"name": "v"}, 400, "'size_bytes'"),
    ("POST", VOLUMES, {"name": "v", "size": MIB}, 400, "'size' is unknown"),
    ("POST", VOLUMES, {"name": "v", "size_bytes": "1MiB"}, 400, "integer"),
    ("POST", VOLUMES, {"name": "v", "size_bytes": 1000}, 400, "multiple of 4096"),
    ("POST", VOLUMES, {"name": "v", "size_bytes": 2**60}, 400, "16 TiB"),
    ("POST", VOLUMES, {"name": "v", "size_bytes": 2**43}, 507, ""),
    ("POST", VOLUMES, {"name": "../v", "size_bytes": MIB}, 400, "'../v' is invalid"),
    ("POST", "/v1/zones/z/volumes", {"name": "v", "size_bytes": MIB}, 404, "zones are a, b, c"),
    ("GET", f"{VOLUMES}/%ff%0a", None, 400, "is invalid"),
    ("GET", f"{VOLUMES}/%zz", None, 400, "percent-encoded"),
    ("GET", "/v1/volumes/v", None, 400, "not a volume id"),
    ("GET", "/v1/volumes?page_size=0", None, 400, "from 1 to 1000"),
    ("GET", "/v1/volumes?page_token=x", None, 400, "page_token"),
    ("GET", "/v1/volumes?zome=a", None, 400, "'zome' is unknown"),
    ("GET", "/v1/volumes?zone=z", None, 404, "zones are a, b, c"),
    ("GET", "/" + "x" * 10_000, None, 431, "exceeds 8192 bytes"),
    ("GET", "/v2/volumes", None, 404, "/v2/volumes"),
    ("PUT", "/v1/volumes", None, 405, "does not allow PUT"),
    ("PUT", "/v1/zones/a/recovery/budget", {"budget": "150%"}, 400, "150%"),
    ("PATCH", "/v1/zones/a/recovery", {"server_cap": 2}, 400, "server_cap"),
    ("PUT", "/v1/zones/a/servers/s/mode", {"mode": "off"}, 400, "in_service"),
    ("DELETE", "/v1/zones/a/servers/s", None, 404, "no server s"),
    ("POST", "/v1/tokens", {"tenant": "t", "role": "root"}, 400, "tenant or operator"),
    ("POST", "/v1/tokens", {"tenant": "t", "lifetime_seconds": 2**63}, 400, "lifetime_seconds"),
    ("DELETE", "/v1/tokens/x", None, 400, "hexadecimal"),
], ids=lambda value: ascii(value)[:30])
def test_bad_input_gets_an_error_that_names_the_cause(
    operator: Api, method: str, path: str, body: Any, expected_status: int, expected_cause: str
) -> None:
    response = operator.send(method, path, body)
    assert response.status == expected_status
    assert expected_cause in response.body["error"]["cause"]


@pytest.mark.parametrize("headers", [
    {"Idempotency-Key": "k" * 129}, {"Idempotency-Key": "\xff"}, {"Bulkhead-Timeout-Ms": "soon"},
])
def test_bad_header_is_refused(operator: Api, headers: dict[str, str]) -> None:
    response = operator.send("DELETE", f"{VOLUMES}/v", headers=headers)
    assert response.status == 400
    assert next(iter(headers)) in response.body["error"]["cause"]


def test_operator_calls(cluster: Cluster) -> None:
    api = Api.load(cluster.config_path)
    assert api.call("GET", "/v1/zones") == {"zones": ["a"]}
    assert api.call("GET", "/v1/status")["zones"][0]["summary"]["up_server_count"] == 4
    name = api.call("GET", "/v1/zones/a/servers")["servers"][0]["name"]

    api.call("PUT", "/v1/zones/a/recovery/budget", {"budget": "500MiB/s"})
    assert api.call("GET", "/v1/zones/a/recovery")["budget_bytes_per_second"] == 500 * MIB
    assert api.call("PATCH", "/v1/zones/a/recovery", {"is_paused": True})["settings"]["is_paused"]
    status = api.call("PUT", f"/v1/zones/a/servers/{name}/mode", {"mode": "draining"})
    assert (name, "draining") in [(server["name"], server["mode"]) for server in status["servers"]]
    assert api.send("DELETE", f"/v1/zones/a/servers/{name}").error_code == "conflict"


def test_late_drain_does_not_undo_a_later_resume(cluster: Cluster) -> None:
    api = Api.load(cluster.config_path)
    name = api.call("GET", "/v1/zones/a/servers")["servers"][0]["name"]
    revision = api.call("GET", "/v1/zones/a/recovery")["settings_revision"]
    target = f"/v1/zones/a/servers/{name}/mode?settings_revision="
    # The resume changes nothing, because the drain has not arrived yet.
    resumed = api.call("PUT", target + revision, {"mode": "in_service"})
    response = api.send("PUT", target + revision, {"mode": "draining"})
    assert (response.status, response.error_code) == (412, "revision_mismatch")
    budget_target = "/v1/zones/a/recovery/budget?settings_revision=" + revision
    assert api.send("PUT", budget_target, {"budget": "0"}).status == 412

    repeated = api.call("PUT", target + revision, {"mode": "in_service"})
    assert repeated["settings_revision"] == resumed["settings_revision"]
    assert "draining" not in [server["mode"] for server in repeated["servers"]]
    assert api.send("PUT", target + "0", {"mode": "draining"}).status == 400


def test_examples_in_the_documentation_run(cluster: Cluster, tmp_path: Path) -> None:
    page = (REPOSITORY_ROOT / "docs/reference/api.md").read_text()
    blocks = re.findall(r"```sh\n(.*?)```", page, re.S)
    result = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", "\n".join(blocks)], cwd=tmp_path, text=True,
        env=os.environ | {"BULKHEAD_CONFIG": str(cluster.config_path)}, capture_output=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert '"attachment_secret"' in result.stdout and '"pending_zones":[]' in result.stdout


def test_openapi_document_has_no_duplicate_keys():
    """PyYAML takes the last one, but other parsers refuse the document."""
    def list_duplicate_keys(node):
        if isinstance(node, yaml.SequenceNode):
            return [key for item in node.value for key in list_duplicate_keys(item)]
        if not isinstance(node, yaml.MappingNode):
            return []
        keys = [key.value for key, _ in node.value]
        return [f"{key.value} in line {key.start_mark.line + 1}" for key, _ in node.value
                if keys.count(key.value) > 1] + [
            key for _, value in node.value for key in list_duplicate_keys(value)]

    text = (REPOSITORY_ROOT / "docs" / "openapi.yaml").read_text()
    assert list_duplicate_keys(yaml.compose(text)) == []

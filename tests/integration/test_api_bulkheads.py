import resource
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack

import pytest

from harness import MIB, Cluster, wait_until
from harness.api import Api, ApiLoad, load_openapi_document


# A caller whose handshake waits 10 s for a processor gets no response.
@pytest.mark.exclusive
def test_hung_zone_is_rejected_and_named_while_others_work(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(zones=2, servers_per_zone=3)
    api = Api.load(cluster.config_path)
    body = {"name": "v", "size_bytes": MIB}
    key = {"Idempotency-Key": "create"}
    controllers = [process.name for process in cluster.list_processes("controller", "a")]
    cluster.pause_processes(*controllers)

    load_openapi_document()  # Parsing it takes longer than the call, whose validation needs it.
    started_at = time.monotonic()
    response = api.send("POST", "/v1/zones/a/volumes", body, key | {"Bulkhead-Timeout-Ms": "200"})
    assert (response.status, response.error_code) == (503, "timeout")
    assert time.monotonic() - started_at < 1.2 and "Retry-After" in response.headers

    with ApiLoad(cluster.config_path, "retry", "--zone", "a", "--callers", 1500, "--seconds", 60,
                 "--ignore-retry-after") as storm:
        healthy = ApiLoad(cluster.config_path, "rate", "--zones", "b", "--rate", 50, "--seconds", 8,
                          "--connections", 16).wait_for_result()
        api.call("POST", "/v1/zones/b/volumes", body)
        page = api.call("GET", "/v1/volumes")
        status = api.call("GET", "/v1/status")
        rejected = storm.stop()
    assert healthy["error_count"] == 0, healthy["first_error"]
    assert rejected["call_count"] > 0 and rejected["count_by_status"].keys() <= {"429", "503"}
    assert rejected["missing_retry_after_count"] == 0
    assert ([volume["zone"] for volume in page["volumes"]], page["unreachable_zones"]) == (
        ["b"], ["a"])
    assert [zone["summary"] is None for zone in status["zones"]] == [True, False]

    # The first create may or may not have taken effect; its key makes that invisible.
    cluster.resume_processes(*controllers)
    wait_until(lambda: api.send("POST", "/v1/zones/a/volumes", body, key).status == 201,
               "the circuit closes")


def test_silent_connections_do_not_use_up_the_listener(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(set=["api.max_connections=16"])
    api = Api.load(cluster.config_path)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    host, _, port = api.address.rpartition(":")
    with ExitStack() as stack:
        for _ in range(1500):
            stack.enter_context(socket.create_connection((host, int(port))))
        started_at = time.monotonic()
        assert api.call("GET", "/v1/zones") == {"zones": ["a"]}
        assert time.monotonic() - started_at < 8, "the handshake timeout alone takes 10 s"

"""Episodes that check the replies of the API while the control plane fails."""

import asyncio
import contextlib
import random
import ssl
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.client import CONTEXT
from independent.cluster import ApiConnection, Cluster, Reply
from independent.faults import (
    Episode, choose_flaps, interrupt_process, interrupt_roles, run_concurrently)
from independent.record import Interval, Rejection
from independent.testbed import MIB, ZONE, Testbed
from harness.namespace import enter_namespace

COLLECTION = f"/v1/zones/{ZONE}/volumes"
CALL_SECONDS = 6
SICK_SECONDS = 8
SICK_CALLER_COUNT = 600
PUBLIC_KEY = "09" + "00" * 31  # The base point of X25519. Nothing opens the sealed data key.


def call_until_final(cluster: Cluster, token: str | None, method: str, path: str,
                     body: object = None, idempotency_key: str | None = None) -> Reply:
    api = ApiConnection(cluster, token)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while True:
        reply = api.send_request(method, path, body, idempotency_key)
        if reply.status not in (0, 429, 503) or time.monotonic() > deadline:
            return reply
        time.sleep(0.05)


def issue_token(cluster: Cluster, tenant: str) -> tuple[str, str]:
    """Returns the id and the text of a token with a quota of two volumes."""
    document = call_until_final(cluster, None, "POST", "/v1/tokens",
                                {"tenant": tenant, "quota": {"volume_count": 2}}).document
    return document["claims"]["id"], document["token"]


def exercise_volume(testbed: Testbed, token: str, other_token: str, name: str) -> None:
    """Races and repeats the calls of a volume's life cycle. Keys start with the volume's name."""
    path = f"{COLLECTION}/{name}"

    def call(method: str, target: str, body: object = None, key: str = "") -> Reply:
        if testbed.encrypts_all_volumes and "/attach" in target and isinstance(body, dict):
            body = body | {"public_key": PUBLIC_KEY}
        return call_until_final(testbed.cluster, token, method, target, body, f"{name}/{key}")

    def expect(description: str, actual: object, expected: object) -> None:
        testbed.expect_outcome(f"{name}: {description}", actual, expected)

    def race(description: str, target: str, bodies: list[dict[str, object]],
             expected_statuses: list[int]) -> list[Reply]:
        with ThreadPoolExecutor() as executor:
            replies = list(executor.map(
                lambda index: call("POST", target, bodies[index], f"{description} {index}"),
                range(len(bodies))))
        expect(description, sorted(reply.status for reply in replies), expected_statuses)
        return replies

    creation: dict[str, object] = {"name": name, "size_bytes": MIB}
    replies = race("create", COLLECTION, [creation] * 2, [201, 409])
    create_key = f"create {int(replies[0].status != 201)}"
    replies = race("create up to the quota", COLLECTION,
                   [creation | {"name": f"{name}-{index}"} for index in range(2)], [201, 403])
    for index, reply in enumerate(replies):
        expect("delete after a create", call("DELETE", f"{path}-{index}", key="delete").status,
               200 if reply.status == 201 else 404)
    expect("another tenant's delete", call_until_final(
        testbed.cluster, other_token, "DELETE",
        f"/v1/volumes/{call('GET', path).document.get('id')}").status, 404)

    replies = race("attach", f"{path}/attach", [{"host": "0"}, {"host": "1"}], [200, 409])
    host = str(int(replies[0].status != 200))
    expect("delete while attached", call("DELETE", path, key="early delete").status, 409)
    expect("attach by a namesake", call(
        "POST", f"{path}/attach", {"host": host, "agent_id": "other"}, "namesake").status, 409)
    expect("forced detach of another host", call(
        "POST", f"{path}/detach", {"force": True, "host": "2"}, "other host").status, 409)
    revision = call("GET", path).document.get("revision")
    call("POST", f"{path}/detach", {"force": True}, "detach")
    expect("late attach", call(
        "POST", f"{path}/attach?revision={revision}", {"host": host}, "late attach").status, 412)
    expect("repeated attach",
           call("POST", f"{path}/attach", {"host": host}, f"attach {host}").status, 409)
    expect("host after a repeated attach", call("GET", path).document.get("attached_host"), None)
    call("POST", f"{path}/attach", {"host": "2"}, "attach 2")
    expect("repeated detach", call("POST", f"{path}/detach", {"force": True}, "detach").status, 409)
    expect("host after a repeated detach", call("GET", path).document.get("attached_host"), "2")
    expect("detach", call("POST", f"{path}/detach", {"host": "2"}, "detach 2").status, 200)

    expect("resize", call("PATCH", path, {"size_bytes": 2 * MIB}, "resize").status, 200)
    expect("reused key", call("PATCH", path, {"size_bytes": 3 * MIB}, "resize").status, 409)
    volume = call("GET", path).document
    expect("state after a resize", (volume.get("size_bytes"), volume.get("pending_operations")),
           (2 * MIB, []))

    expect("delete", call("DELETE", path, key="delete").status, 200)
    call("POST", COLLECTION, creation, create_key)
    expect("show after a repeated create", call("GET", path).status, 404)
    expect("create again", call("POST", COLLECTION, creation, "create again").status, 201)
    call("DELETE", path, key="delete")
    expect("delete after a repeated one", call("DELETE", path, key="delete again").status, 200)


def run_api_episode(testbed: Testbed, generator: random.Random) -> None:
    testbed.record.fault_names.append("api_calls")
    cluster = testbed.cluster
    tenant = f"tenant-{generator.getrandbits(32)}"
    token_id, token = issue_token(cluster, tenant)
    other_token = issue_token(cluster, "other")[1]

    def exercise_volumes(generator: random.Random) -> None:
        deadline = time.monotonic() + CALL_SECONDS
        while time.monotonic() < deadline:
            exercise_volume(testbed, token, other_token, f"volume-{generator.getrandbits(32)}")

    roles = generator.sample(("controller", "etcd", "api", "placement", "server"), 3)
    run_concurrently([exercise_volumes, *choose_flaps(testbed, generator, roles)], generator)
    # A volume that can be restored keeps its space, which would count as a leak.
    for volume in cluster.run_client("volume", "list-deleted", "--zone", ZONE,
                                     "--tenant", tenant)["volumes"]:
        cluster.run_client("volume", "delete", volume["id"], "--purge")
    call_until_final(cluster, None, "DELETE", f"/v1/tokens/{token_id}")
    with interrupt_process(testbed, "api-1", "kill"):
        pass
    testbed.expect_outcome("a revoked token after a restart of the API",
                           call_until_final(cluster, token, "GET", f"{COLLECTION}/absent").status,
                           401)


async def call_repeatedly(reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                          request: bytes) -> list[Rejection]:
    rejections: list[Rejection] = []
    deadline = time.monotonic() + SICK_SECONDS
    while (start := time.monotonic()) < deadline:
        writer.write(request)
        try:
            header = (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 15)).decode().lower()
        except (OSError, EOFError):
            return [*rejections, Rejection(time.monotonic() - start, 0, None)]
        fields = dict(line.split(": ", 1) for line in header.strip().splitlines()[1:])
        await reader.readexactly(int(fields["content-length"]))
        rejections.append(
            Rejection(time.monotonic() - start, int(header.split()[1]), fields.get("retry-after")))
        await asyncio.sleep(0.5)
    return rejections


def flood_zone(cluster: Cluster) -> list[Rejection]:
    """The calls name an absent volume, so that none changes anything once the zone resumes.

    With a thread for each caller, the wait for the interpreter's lock would count as latency.
    """
    config = tomllib.loads((cluster.directory / "client.toml").read_text())
    host, port = config["api"][0].split(":")
    context = ssl.create_default_context(cafile=config["ca"])
    requests = [
        f"{method} {COLLECTION}/{path} HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {config['token']}\r\n\r\n{body}".encode()
        for method, path, body in (("POST", "absent/attach", '{"host": "flood"}'),
                                   ("PATCH", "absent", '{"size_bytes": 4096}'))]

    async def run_callers() -> list[Rejection]:
        streams = [await asyncio.open_connection(host, port, ssl=context)
                   for _ in range(SICK_CALLER_COUNT)]
        return sum(await asyncio.gather(*(
            call_repeatedly(reader, writer, requests[index % 2])
            for index, (reader, writer) in enumerate(streams))), [])

    namespace = cluster.router_namespace
    with enter_namespace(namespace) if namespace else contextlib.nullcontext():
        return asyncio.run(run_callers())


def run_sick_zone_episode(testbed: Testbed, generator: random.Random) -> None:
    """The callers have their own process, so that they do not delay the healthy zone's probe."""
    testbed.record.fault_names.append("sick_zone")
    with (interrupt_roles(testbed, ["controller", "placement", "etcd"], "pause"),
          ProcessPoolExecutor(1, CONTEXT) as executor):
        start = time.monotonic()
        testbed.record.rejections += executor.submit(flood_zone, testbed.cluster).result()
        testbed.record.sick_periods.append(Interval(ZONE, start, time.monotonic()))


API_EPISODES: dict[str, tuple[Episode, int]] = {
    "api": (run_api_episode, 3),
    "sick_zone": (run_sick_zone_episode, 1),
}

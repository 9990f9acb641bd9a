"""Events, rates, used bytes and the listings that an operator searches with."""

import datetime

import pytest

from harness import KIB, MIB, connect_nbd, poll_command, wait_until, write_range
from harness.api import Api
from harness.metrics import wait_for_leader


def list_events(cluster, *arguments):
    return cluster.cli.run("events", "--zone", "a", *arguments)["events"]


def list_names(cluster, *arguments):
    return [volume["name"] for volume in cluster.cli.run("volume", *arguments)["volumes"]]


def test_events_name_a_failure_its_copy_and_its_stall_after_a_change_of_leader(start_cluster):
    cluster = start_cluster(metrics=True, recovery_budget="0")
    cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, b"x" * 4 * KIB)
    primary = cluster.get_volume("db")["primary"]
    since = datetime.datetime.now(datetime.UTC).isoformat()
    cluster.kill_processes(primary)
    cookie = handle.aio_pwrite(b"y" * 4 * KIB, 0)
    wait_until(lambda: cluster.get_volume("db")["client_wait_seconds"] > 3, "the write waits")
    cluster.set_budget("20%")
    assert poll_command(handle, cookie, 60)

    def find_event(kind):
        return next((event for event in list_events(cluster, "--volume", "db", "--since", since)
                     if event["kind"] == kind and event["other_server"] == primary), None)

    stall = wait_until(lambda: find_event("stall"), "the stall is recorded")
    assert stall["cause"] == "out_of_sync" and stall["duration_seconds"] > 3
    expected = [find_event(kind) for kind in ("failover", "wait", "copy")]
    assert [event["cause"] for event in expected] == ["member_down"] * 3
    assert expected[2]["server"] == cluster.get_volume("db")["mirror"]

    cluster.kill_processes(wait_for_leader(cluster, "controller"))
    events = list_events(cluster, "--since", "1h")
    assert [event for event in events if event in expected] == expected
    assert ("server_down", primary) in [(event["kind"], event["server"]) for event in events]
    assert f"because {primary} was down" in cluster.cli.run_text("events", "--zone", "a")
    assert list_events(cluster, "--since", "2999-01-01") == []
    assert "is no time" in cluster.cli.run_failing("events", "--zone", "a", "--since", "lately")


def test_throttled_volume_is_explained_and_listed_among_the_busiest(cluster):
    cluster.create_volume("idle")
    cluster.cli.run("volume", "create", "slow", "--zone", "a", "--size", "64MiB", "--iops", 50)
    handle = connect_nbd(cluster.attach_volume("slow"))

    def find_throttled_volume():
        cookies = [handle.aio_pwrite(bytes(4 * KIB), index * 4 * KIB) for index in range(200)]
        assert poll_command(handle, cookies[149], 60)
        volume = cluster.get_volume("slow")
        activity = volume["activity"]
        return activity["is_throttled"] and activity["write_iops"] > 40 and volume

    volume = wait_until(find_throttled_volume, "the limit is reported", 60)
    assert volume["activity"]["write_latency_seconds"] > 0.5
    wait_until(lambda: find_throttled_volume() and "limits hold it back"
               in cluster.cli.run_text("volume", "explain", "slow"), "explain names the limit", 60)
    for arguments in ([], ["--order", "bandwidth", "--server", volume["mirror"]]):
        wait_until(lambda: find_throttled_volume()
                   and list_names(cluster, "top", "--zone", "a", *arguments) == ["slow"],
                   "only the busy volume is listed", 60)
    cluster.cli.run("volume", "set-limits", "slow", "--iops", 0)
    assert "limits hold it back" not in cluster.cli.run_text("volume", "explain", "slow")


@pytest.mark.sanitize
def test_operator_acts_for_a_tenant_and_bills_it(cluster):
    api = Api.load(cluster.config_path)
    acme, other = api.create_tenant("acme"), api.create_tenant("other")
    cluster.create_volume("db")
    for name, layout in (("db", []), ("logs", ["--segment-size", "16MiB"])):
        cluster.cli.run("volume", "create", name, "--zone", "a", "--size", "64MiB",
                        "--tenant", "acme", *layout)
    volume = acme.call("GET", "/v1/zones/a/volumes/logs")
    assert cluster.cli.run("volume", "show", "logs", "--tenant", "acme")["id"] == volume["id"]
    handle = connect_nbd(cluster.attach_volume(volume["id"]))
    write_range(handle, b"x" * 2 * MIB, 15 * MIB)
    wait_until(lambda: cluster.get_volume(volume["id"])["used_bytes"] == 2 * MIB, "it is measured")

    totals = {"tenant": "acme", "volume_count": 2, "size_bytes": 128 * MIB, "used_bytes": 2 * MIB,
              "snapshot_bytes": 0, "charged_bytes": 128 * MIB, "unmeasured_pair_count": 0}
    wait_until(lambda: acme.call("GET", "/v1/zones/a/usage")["tenants"] == [totals],
               "the totals are complete")
    assert cluster.cli.run("usage", "--zone", "a")["tenants"][0] == totals
    host = cluster.get_volume(volume["id"])["attached_host"]
    assert list_names(cluster, "list", "--tenant", "acme") == ["db", "logs"]
    assert list_names(cluster, "list", "--host", host) == ["logs"]
    assert list_names(cluster, "list", "--search", "OG") == ["logs"]

    for path in ("/v1/zones/a/usage", "/v1/zones/a/volumes/db", "/v1/volumes"):
        assert other.send("GET", path + "?tenant=acme").status == 403
    assert other.call("GET", "/v1/volumes?search=acme")["volumes"] == []
    assert other.send("GET", f"/v1/volumes/{volume['id']}/events").status == 404
    assert other.send("GET", "/v1/zones/a/events").status == 403
    acme.call("GET", f"/v1/volumes/{volume['id']}/events")
    api.call("GET", "/v1/zones/a/top-volumes")

    handle.shutdown()
    cluster.cli.run("volume", "detach", volume["id"])
    cluster.cli.run("volume", "delete", volume["id"])
    wait_until(lambda: acme.call("GET", "/v1/zones/a/usage")["tenants"][0]["used_bytes"] == 0,
               "the deleted volume is not billed")


def test_operator_changes_a_tenants_volume_by_name(shared_cluster, volume_name):
    def run_for_tenant(*arguments):
        return shared_cluster.cli.run(*arguments, "--tenant", "acme")

    own_volume = shared_cluster.create_volume(volume_name, MIB)
    volume = run_for_tenant("volume", "create", volume_name, "--zone", "a", "--size", MIB)
    name = f"a/{volume_name}"
    assert run_for_tenant("volume", "label", name, "team=db")["id"] == volume["id"]
    assert run_for_tenant("volume", "protect", name, "--undo")["id"] == volume["id"]
    run_for_tenant("recovery", "prioritize", name)
    assert volume["id"] in shared_cluster.get_recovery_status()["prioritized_volume_ids"]
    run_for_tenant("recovery", "prioritize", name, "--undo")
    run_for_tenant("volume", "rename", name, f"{volume_name}2")
    run_for_tenant("volume", "rename", f"{name}2", volume_name)
    run_for_tenant("volume", "delete", name)
    run_for_tenant("volume", "delete", name, "--purge")
    assert shared_cluster.get_volume(name)["revision"] == own_volume["revision"]

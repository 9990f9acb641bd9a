"""Spread groups, racks and domains, and what placement tells an operator or a tenant in advance."""

import json

from harness import GIB, MIB, connect_nbd, generate_data, wait_until, write_range
from harness.api import Api


def get_members(cluster, name):
    volume = cluster.get_volume(name)
    return {volume["primary"], volume["mirror"]}


def list_create_arguments(name, size, *options):
    return ["volume", "create", name, "--zone", "a", "--size", size, *options]


def test_spread_group_yields_only_to_a_writer_and_is_then_repaired(cluster):
    for name in ("first", "second"):
        volume = cluster.cli.run(*list_create_arguments(name, 8 * MIB, "--spread-group", "db"))
        assert volume["spread_group"] == "db"
    assert not get_members(cluster, "first") & get_members(cluster, "second")
    assert "spread group" in cluster.cli.run_failing(
        *list_create_arguments("third", 8 * MIB, "--spread-group", "db"))
    handle = connect_nbd(cluster.attach_volume("second"))
    data = generate_data(2 * MIB)
    write_range(handle, data[:MIB])

    cluster.kill_processes(volume["mirror"])
    wait_until(lambda: "spread_group" in cluster.get_recovery_status()["queued_count_by_reason"],
               "the idle volume waits for a server of its own")
    write_range(handle, data[MIB:], MIB)
    assert get_members(cluster, "first") & get_members(cluster, "second")
    wait_until(lambda: cluster.get_recovery_status()["spread_violation_count"] == 1,
               "the violation is reported")
    assert any(cluster.get_volume(name)["violates_spread_group"] for name in ("first", "second"))

    cluster.start_processes(volume["mirror"])
    wait_until(lambda: cluster.get_recovery_status()["spread_violation_count"] == 0,
               "the violation is repaired", 60)
    assert not get_members(cluster, "first") & get_members(cluster, "second")
    assert handle.pread(len(data), 0) == data


def test_check_stop_refuses_the_last_live_copy_and_a_long_stall(cluster):
    cluster.disable_standbys()
    volume = cluster.create_volume("volume", 16 * MIB)
    write_range(connect_nbd(cluster.attach_volume("volume")), generate_data(16 * MIB))
    api = Api.load(cluster.config_path)
    check = ["server", "check-stop", volume["primary"], "--zone", "a"]
    wait_until(lambda: cluster.cli.run(*check)["written_count"] == 1, "the write is reported")
    forecast = api.call("GET", f"/v1/zones/a/servers/{volume['primary']}/stop-forecast")
    assert forecast["may_stop"] and 0 < forecast["expected_stall_seconds"] < 2
    assert "if the leading controller stops too" in cluster.cli.run_text(*check)

    cluster.cli.run("recovery", "set-budget", "--zone", "a", "20%", "--copy-limit", "256KiB/s")
    wait_until(lambda: "longer than 30 s" in cluster.cli.try_run(*check).stderr,
               "the stall follows the stored bytes and the copy limit")
    cluster.cli.run("recovery", "pause", "--zone", "a")
    assert "would wait until" in cluster.cli.run_failing(*check)

    cluster.kill_processes(volume["mirror"])
    wait_until(lambda: cluster.get_recovery_status()["degraded_count"] == 1, "placement knows")
    result = cluster.cli.try_run(*check, "--json")
    assert result.returncode == 1 and "no live copy" in result.stderr
    assert json.loads(result.stdout)["unavailable_volume_ids"] == [volume["id"]]
    assert "no server named" in cluster.cli.run_failing("server", "check-stop", "x", "--zone", "a")


def test_rack_is_prepared_drained_and_resumed_as_a_whole(start_cluster):
    # The first rack of a local cluster gets a second server only after 16 racks have one.
    cluster = start_cluster(servers_per_zone=17, server_capacity="256MiB")
    names = {server.name for server in cluster.list_processes("server")
             if server.rack == "a-rack-1"}
    assert len(names) == 2

    def list_servers():
        return cluster.cli.run("server", "list", "--zone", "a")["servers"]

    volumes = [cluster.create_volume(f"volume-{index}", 16 * MIB) for index in range(34)]
    written = next(volume["name"] for volume in volumes
                   if names & {volume["primary"], volume["mirror"]})
    handle = connect_nbd(cluster.attach_volume(written))
    data = generate_data(MIB)
    write_range(handle, data)

    cluster.cli.run("rack", "maintenance", "A-Rack-1", "--zone", "a")
    assert {server["name"] for server in list_servers() if server["mode"] == "maintenance"} == names
    assert not names & get_members(cluster, written)
    forecast = Api.load(cluster.config_path).call("GET", "/v1/zones/a/racks/a-rack-1/stop-forecast")
    assert set(forecast["servers"]) == names
    assert forecast["pair_count"] > 0 and forecast["expected_stall_seconds"] == 0

    drained = cluster.cli.run("rack", "drain", "a-rack-1", "--zone", "a")["servers"]
    assert [server["primary_count"] + server["mirror_count"] for server in drained] == [0, 0]
    cluster.cli.run("rack", "resume", "a-rack-1", "--zone", "a")
    assert {server["mode"] for server in list_servers()} == {"in_service"}
    assert handle.pread(len(data), 0) == data
    assert "has no rack" in cluster.cli.run_failing("rack", "drain", "x", "--zone", "a")


def test_volumes_spread_over_domains_and_a_domain_is_drained_as_a_whole(start_cluster):
    cluster = start_cluster(domains=3, servers_per_zone=6, server_capacity="256MiB")
    domains = {process.name: process.domain for process in cluster.list_processes("server")}
    servers = cluster.cli.run("server", "list", "--zone", "a")["servers"]
    assert {server["name"]: server["domain"] for server in servers} == domains
    assert len({process.domain for process in cluster.list_processes("etcd")}) == 3
    names = [cluster.create_volume(f"volume-{index}", 8 * MIB)["name"] for index in range(24)]

    def list_domain_pairs():
        return [{domains[server] for server in get_members(cluster, name)} for name in names]

    assert all(len(pair) == 2 for pair in list_domain_pairs())
    cluster.cli.run("domain", "maintenance", "A-Domain-1", "--zone", "a", "--restart-only")
    check = ("domain", "check-stop", "a-domain-2", "--zone", "a")
    wait_until(lambda: "no live copy" in cluster.cli.try_run(*check).stderr, "the stop is refused")
    forecast = json.loads(cluster.cli.try_run(*check, "--json").stdout)
    assert sorted(forecast["absent_servers"]) == ["a-server-1", "a-server-4"]

    drained = cluster.cli.run("domain", "drain", "a-domain-1", "--zone", "a")["servers"]
    assert [server["primary_count"] + server["mirror_count"] for server in drained] == [0, 0]
    assert all(pair == {"a-domain-2", "a-domain-3"} for pair in list_domain_pairs())
    cluster.cli.run("domain", "resume", "a-domain-1", "--zone", "a")
    status = cluster.get_recovery_status()
    assert (status["domain_count"], status["shared_domain_count"], status["servers"]) == (3, 0, [])
    assert "has no domain" in cluster.cli.run_failing("domain", "drain", "x", "--zone", "a")


def test_zone_spreads_its_volumes_and_standbys_once_it_is_labeled(start_cluster):
    cluster = start_cluster(
        servers_per_zone=6, server_capacity="256MiB", set=["placement.rebalance_delay=1s"])
    configure = ("recovery", "configure", "--zone", "a")
    cluster.cli.run(*configure, "--rebalancing", "off", "--standby-threshold", "1MiB")
    names = [cluster.create_volume(f"volume-{index}", 8 * MIB)["name"] for index in range(24)]
    handles = [connect_nbd(cluster.attach_volume(name)) for name in names]
    data = generate_data(MIB)
    for handle in handles:
        write_range(handle, data)

    servers = cluster.list_processes("server")
    # The first volume's members share a domain, whichever they are.
    first_members = get_members(cluster, names[0])
    servers.sort(key=lambda server: server.name not in first_members)
    domains = {server.name: f"room-{index // 2}" for index, server in enumerate(servers)}
    for server in servers:
        label = f'domain = "{domains[server.name]}"\n'
        server.config_path.write_text(label + server.config_path.read_text())
        cluster.restart_processes(server.name)
    wait_until(lambda: cluster.get_recovery_status()["shared_domain_count"] > 0, "it is reported")
    for handle in handles:
        write_range(handle, data)
    cluster.cli.run(*configure, "--rebalancing", "on")

    def is_spread(name):
        volume = cluster.get_volume(name)
        holders = (volume["primary"], volume["mirror"], volume["standby_server"])
        return {domains.get(holder) for holder in holders} == set(domains.values())

    wait_until(lambda: all(map(is_spread, names)), "all copies are spread", timeout_seconds=120)
    assert all(handle.pread(len(data), 0) == data for handle in handles)


def test_server_list_shows_versions(shared_cluster):
    version = shared_cluster.cli.run("--version")["version"]
    servers = Api.load(shared_cluster.config_path).call("GET", "/v1/zones/a/servers")["servers"]
    assert {server["version"] for server in servers} == {version}
    assert f"{version} (level " in shared_cluster.cli.run_text("server", "list", "--zone", "a")


def test_max_size_is_the_largest_that_a_create_accepts(start_cluster):
    cluster = start_cluster(server_capacity="1GiB")
    tenant = Api.load(cluster.config_path).create_tenant("small", quota={"size_bytes": GIB // 2})
    tenant.call("POST", "/v1/zones/a/volumes", {"name": "volume", "size_bytes": 300 * MIB})
    assert cluster.cli.run("volume", "max-size", "--zone", "a")["size_bytes"] == GIB
    assert tenant.call("GET", "/v1/zones/a/max-volume-size") == {
        "size_bytes": 212 * MIB, "limited_by": "quota"}
    # First a server's space is the limit, and then the zone's reserve.
    for name in ("first", "second"):
        size = cluster.cli.run("volume", "max-size", "--zone", "a")["size_bytes"]
        cluster.cli.run_failing(*list_create_arguments(name, size + MIB))
        cluster.create_volume(name, size)
    assert cluster.cli.run("volume", "max-size", "--zone", "a")["size_bytes"] == 0


def test_bad_placement_options_are_named(shared_cluster, volume_name):
    for option, value, expected in [("--standby", "on", "not auto, reserved or off"),
                                    ("--spread-group", "a b", "spread_group")]:
        arguments = list_create_arguments(volume_name, MIB, option, value)
        assert expected in shared_cluster.cli.run_failing(*arguments)

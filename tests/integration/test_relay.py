"""Writes continue through the client while no server reaches any other."""

import os
import time

import nbd
import pytest

from harness import (KIB, MIB, TenantLoad, connect_nbd, generate_data, poll_command, read_range,
                     wait_until, write_range)
from harness.metrics import read_metrics
from scenarios.network import Firewall
from scenarios.operator_api import OperatorApi

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def create_firewall(cluster):
    firewall = Firewall(cluster.get_router_namespace())
    firewall.install_rules(cluster.list_processes("server"), cluster.list_processes("placement"))
    return firewall


def wait_for_relay(cluster, is_relayed):
    def has_state():
        volume = cluster.get_volume("volume")
        return volume["health"] == "healthy" and volume["is_relayed"] == is_relayed

    wait_until(has_state, f"the volume is healthy with is_relayed={is_relayed}")


@pytest.mark.parametrize("has_standby", [True, False])
def test_agent_relays_until_the_link_heals_and_not_with_a_budget_of_zero(
        start_cluster, has_standby):
    cluster = start_cluster(netns=True)
    if not has_standby:
        cluster.disable_standbys()  # Only then does the count of copied bytes show a re-mirror.
    firewall = create_firewall(cluster)
    volume = cluster.create_volume("volume")
    assert not volume["is_relayed"]
    handle = connect_nbd(cluster.attach_volume("volume"))
    write_range(handle, generate_data(MIB, seed=1))
    if has_standby:
        cluster.wait_for_current_standby("volume")
    firewall.set_partitioned(cluster.list_processes("server"))
    data = generate_data(16 * MIB)
    write_range(handle, data)
    wait_for_relay(cluster, True)
    assert "relayed" in cluster.cli.run_text("volume", "show", "volume")

    cluster.set_budget("0")
    cluster.wait_for_health("volume", "degraded")
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data[:4 * KIB])), len(data))
    assert not poll_command(handle, cookie, 2)
    cluster.set_budget("20%")
    assert poll_command(handle, cookie, 60)

    firewall.set_partitioned([])
    wait_for_relay(cluster, False)
    if has_standby:
        cluster.wait_for_current_standby("volume")
    else:
        assert cluster.get_recovery_status()["copied_bytes_total"] == 0
    healed = cluster.get_volume("volume")
    assert {healed["primary"], healed["mirror"]} == {volume["primary"], volume["mirror"]}
    cluster.kill_processes(healed["primary"])
    assert read_range(handle, len(data) + 4 * KIB) == data + data[:4 * KIB]


def test_library_relays(start_cluster):
    cluster = start_cluster(netns=True)
    firewall = create_firewall(cluster)
    volume_id = cluster.create_volume("volume")["id"]
    attachment = OperatorApi(cluster.config_path).call(
        "POST", f"/v1/volumes/{volume_id}/attach", {"host": "library"})
    with TenantLoad(cluster, [attachment], iops=500, prefill="8MiB") as load:
        firewall.set_partitioned(cluster.list_processes("server"))
        wait_for_relay(cluster, True)
        load.add_mark()
        report = load.stop()
    assert report["is_passed"], report["violations"]
    assert firewall.read_counters()[2] > 0


@pytest.mark.parametrize("injected_bugs", [[], ["relay_ignores_budget"]])
def test_both_hops_stay_within_the_budget(start_cluster, injected_bugs):
    """A delayed process only lowers the rate, and the control exceeds it by far."""
    budget_bytes_per_second = 2 * MIB
    cluster = start_cluster(netns=True, injected_bugs=injected_bugs,
                            recovery_budget=f"{budget_bytes_per_second}B/s")
    firewall = create_firewall(cluster)
    cluster.create_volume("volume")
    handle = connect_nbd(cluster.attach_volume("volume"))
    wait_until(lambda: cluster.get_recovery_status()["rejoin_bytes_per_second"]
               < budget_bytes_per_second, "every server has its standing rate")
    firewall.set_partitioned(cluster.list_processes("server"))
    data = generate_data(32 * MIB if injected_bugs else 4 * MIB)
    start = time.monotonic()
    write_range(handle, data)
    wire_bytes = firewall.read_counters()[0]
    assert wire_bytes >= 2 * len(data)
    is_within_budget = wire_bytes <= budget_bytes_per_second * (time.monotonic() - start)
    assert is_within_budget == (not injected_bugs)


def test_charges_cover_the_handshakes_and_the_close(start_cluster):
    """The client has never talked to the mirror, so that handshake resumes no session."""
    cluster = start_cluster(netns=True, metrics=True)
    firewall = create_firewall(cluster)
    cluster.create_volume("volume")
    handle = connect_nbd(cluster.attach_volume("volume"))
    servers = cluster.list_processes("server")
    firewall.set_partitioned(servers)
    write_range(handle, generate_data(4 * KIB))
    firewall.set_partitioned([])
    wait_for_relay(cluster, False)
    wire_bytes = firewall.read_counters()[2]
    charged_bytes = sum(value for server in servers
                        for name, value in read_metrics(cluster, server.name).items()
                        if name.startswith("server_relayed_bytes_total"))
    assert 0 < wire_bytes <= charged_bytes

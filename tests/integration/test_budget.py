"""The configured budget bounds recovery, whatever the servers' bandwidth."""

import mmap
import os
import re
import time

import pytest

from harness import MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.metrics import read_metrics
from test_relay import create_firewall


def test_budget_below_the_rejoin_shares_is_reported_and_mostly_left_to_copies(start_cluster):
    cluster = start_cluster(servers_per_zone=6)
    assert cluster.set_budget("24MiB/s")["budget_bytes_per_second"] == 24 * MIB
    wait_until(lambda: cluster.get_recovery_status()["rejoin_bytes_per_second"] < 1.5 * MIB,
               "the servers lower their standing rejoin rates")
    volume = cluster.create_volume("volume", "8MiB")
    write_range(connect_nbd(cluster.attach_volume("volume")), generate_data(8 * MIB))
    mirror = cluster.get_volume(volume["name"])["mirror"]
    cluster.kill_processes(mirror)
    cluster.wait_for_health("volume", excluded_server=mirror)


def test_copy_limit_lasts_until_the_next_budget(cluster):
    status = cluster.cli.run(
        "recovery", "set-budget", "--zone", "a", "20%", "--copy-limit", "5MiB/s")
    assert status["copy_limit_bytes_per_second"] == 5 * MIB
    assert cluster.set_budget("20%")["copy_limit_bytes_per_second"] is None


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_repairs_stay_within_the_rate_that_a_budget_of_zero_reports(start_cluster):
    cluster = start_cluster(netns=True, servers_per_zone=2, server_capacity="64MiB",
                            set=["server.bandwidth=400MiB/s"])
    firewall = create_firewall(cluster)
    primary = cluster.create_volume("volume", "8MiB")["primary"]
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = b"damaged-block".ljust(4096, b".") * 2048
    write_range(handle, data)
    output = cluster.cli.run_text("recovery", "set-budget", "--zone", "a", "0")
    rate_text = re.search(r"may still send (([\d.]+) ?MiB/s)", output)
    assert rate_text and f"rejoin only, {rate_text[1]}" in cluster.cli.run_text("status")

    with (cluster.get_process(primary).data_directory / "disk").open("r+b") as disk:
        with mmap.mmap(disk.fileno(), 0) as content:
            for offset in [match.start() for match in re.finditer(b"damaged-block", content)]:
                content[offset] ^= 1
    start_time, start_bytes = time.monotonic(), firewall.read_counters()[0]
    assert read_range(handle, len(data)) == data
    wire_bytes = firewall.read_counters()[0] - start_bytes
    assert len(data) / 2 < wire_bytes <= float(rate_text[2]) * MIB * (time.monotonic() - start_time)


def test_no_metric_of_placement_names_a_volume(start_cluster):
    cluster = start_cluster(metrics=True)
    cluster.cli.run("recovery", "set-budget", "--zone", "a", "20%", "--copy-limit", "300KiB/s")
    cluster.create_volume("volume", "32MiB")
    write_range(connect_nbd(cluster.attach_volume("volume")), generate_data(32 * MIB))

    def list_long_stall_series():
        return [series for process in cluster.list_processes("placement")
                for series, value in read_metrics(cluster, process.name).items()
                if series.startswith("zone_expected_stall_seconds") and value > 30]

    assert "vol" not in "".join(wait_until(list_long_stall_series, "a long stall is forecast"))

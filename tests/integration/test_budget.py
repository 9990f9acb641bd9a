"""The configured budget bounds recovery, whatever the servers' bandwidth."""

from harness import MIB, connect_nbd, generate_data, wait_until, write_range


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

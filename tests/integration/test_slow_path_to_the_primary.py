import json
import os
import subprocess

import pytest

from harness import MIB, connect_nbd, generate_data, poll_command, write_range
from test_agent_upgrade import start_write

# An overloaded machine can cause a failover of its own, but hardly in each round.
ROUND_COUNT = 4


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_client_leaves_a_primary_whose_path_is_very_slow(start_cluster):
    cluster = start_cluster(netns=True)
    hosts = {process.name: process.host for process in cluster.list_processes()}

    def run_in_router(*command):
        return subprocess.check_output(
            ["ip", "netns", "exec", cluster.get_router_namespace(), *command])

    cluster.create_volume("db", "8MiB")
    handle = connect_nbd(cluster.attach_volume("db"))
    for _ in range(ROUND_COUNT):
        write_range(handle, b"data")
        primary = cluster.wait_for_health("db")["primary"]
        host = hosts[primary]
        device = json.loads(run_in_router("ip", "-j", "route", "get", host))[0]["dev"]
        for command in (f"qdisc add dev {device} root handle 1: htb",
                        f"class add dev {device} parent 1: classid 1:1 htb rate 2Mbit",
                        f"qdisc add dev {device} parent 1:1 pfifo limit 1000"):
            run_in_router("tc", *command.split())
        run_in_router("nft", f"""
            table ip faults {{
              chain forward {{
                type filter hook forward priority 0
                ip saddr {hosts["agent-1"]} ip daddr {host} meta priority set 1:1
              }}
            }}""")
        cookie = start_write(handle, generate_data(8 * MIB), 0)
        assert poll_command(handle, cookie, 15), "no reply within 15 s"
        assert cluster.get_volume("db")["primary"] != primary
        run_in_router("nft", "delete table ip faults")
        run_in_router("tc", "qdisc", "del", "dev", device, "root")

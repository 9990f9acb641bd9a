import os
import subprocess

import nbd
import pytest

from harness import connect_nbd, poll_command, read_range, write_range

# An overloaded machine can cause a failover of its own, but hardly in each round.
ROUND_COUNT = 3


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_destination_that_is_cut_off_from_the_primary_reads(start_cluster):
    cluster = start_cluster(netns=True, agents=2)
    nft_command = ["ip", "netns", "exec", cluster.get_router_namespace(), "nft"]
    hosts = {process.name: process.host for process in cluster.list_processes()}
    cluster.create_volume("db", "1MiB")
    write_range(connect_nbd(cluster.attach_volume("db")), b"data")
    attachment = cluster.create_cli_for_agent("agent-2").run("volume", "attach", "db", "--migrate")
    destination = connect_nbd(attachment["nbd_uri"])

    for _ in range(ROUND_COUNT):
        assert read_range(destination, 4) == b"data"
        primary = cluster.wait_for_health("db")["primary"]
        subprocess.run([*nft_command, f"""
            table ip faults {{
              chain forward {{
                type filter hook forward priority 0
                ip saddr {hosts["agent-2"]} ip daddr {hosts[primary]} drop
              }}
            }}"""], check=True)
        cookie = destination.aio_pread(nbd.Buffer(4), 0)
        assert poll_command(destination, cookie, 8), "no reply within 8 s"
        subprocess.run([*nft_command, "delete table ip faults"], check=True)

"""The controller grants copies while no server reaches a placement service that runs."""

import os
import re

import nbd
import pytest

from harness import KIB, connect_nbd, generate_data, poll_command, wait_until, write_range
from harness.placement import disable_optional_copies
from test_relay import create_firewall

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def test_writes_resume_while_no_server_reaches_placement(start_cluster):
    cluster = start_cluster(netns=True)
    firewall = create_firewall(cluster)
    disable_optional_copies(cluster)
    mirror = cluster.create_volume("volume")["mirror"]
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(4 * KIB)
    write_range(handle, data)

    firewall.set_unreachable(cluster.list_processes("placement"))
    cluster.kill_processes(mirror)
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), len(data))
    assert poll_command(handle, cookie, 60)

    def count_placement_terms():
        logs = "".join(cluster.read_logs().values())
        return len(re.findall("(?<!no longer )leading placement", logs))

    term_count = count_placement_terms()
    firewall.set_unreachable([])
    wait_until(lambda: count_placement_terms() > term_count, "a placement service leads again")
    cluster.create_volume("later")

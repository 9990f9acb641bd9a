"""Clusters in which some processes run release 0.2.0."""

import nbd
import pytest

from harness import MIB, connect_nbd, write_range
from harness.known_issue import check_promise, mark_known_issue
from test_mixed_pairs import RELEASED_PROGRAM, ReleasedCli
from test_snapshot_attachments import is_readable

pytestmark = pytest.mark.skipif(not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")


@mark_known_issue("An agent that returns to release 0.2.0 drops its attachments")
def test_attachment_survives_the_agents_return_to_the_old_release(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    cluster.create_volume("db", MIB)
    uri = cluster.attach_volume("db")
    write_range(connect_nbd(uri), b"data")
    cluster.stop_processes("agent-1")
    ReleasedCli(cluster.config_path).run("dev", "start", "--dir", cluster.directory, "agent-1")
    try:
        handle = connect_nbd(uri)
    except nbd.Error:
        handle = None
    check_promise(handle is not None and is_readable(handle), f"{uri} serves no data")

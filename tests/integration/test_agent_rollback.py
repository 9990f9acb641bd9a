"""An agent that goes back to release 0.2.0, which cannot read later attachment files."""

import pytest

from harness import MIB, connect_nbd, read_range, write_range
from test_mixed_pairs import RELEASED_PROGRAM, ReleasedCli

pytestmark = pytest.mark.skipif(not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")


def test_old_agent_serves_a_detached_volume_and_leaves_the_other_attachment_intact(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    uris = {}
    for name in ("detached", "attached"):
        cluster.create_volume(name, MIB)
        uris[name] = cluster.attach_volume(name)
        handle = connect_nbd(uris[name])
        write_range(handle, name.encode())
        handle.shutdown()
    cluster.cli.run("volume", "detach", "detached")
    cluster.stop_processes("agent-1")

    released_cli = ReleasedCli(cluster.config_path)
    released_cli.run("dev", "start", "--dir", cluster.directory, "agent-1")
    uri = released_cli.run("volume", "attach", "detached")["nbd_uri"]
    assert read_range(connect_nbd(uri), 8) == b"detached"

    cluster.stop_processes("agent-1")
    cluster.start_processes("agent-1")
    assert read_range(connect_nbd(uris["attached"]), 8) == b"attached"

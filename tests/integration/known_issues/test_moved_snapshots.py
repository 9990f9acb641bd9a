"""A move removes the only member that holds a snapshot."""

from harness import MIB, connect_nbd, generate_data, write_range
from harness.known_issue import check_promise, mark_known_issue, repeat_for

VOLUME_SIZE = 32 * MIB


@mark_known_issue("A snapshot is unavailable after both members have moved, until one fetches it")
def test_snapshot_stays_available_while_both_members_are_drained(start_cluster):
    cluster = start_cluster(servers_per_zone=5)
    volume = cluster.create_volume("v", VOLUME_SIZE)
    handle = connect_nbd(cluster.attach_volume("v"))
    write_range(handle, generate_data(VOLUME_SIZE))
    cluster.cli.run("snapshot", "create", "v@s")
    # The moves then copy no data, and a fetch of the snapshot outlasts the test.
    handle.zero(VOLUME_SIZE, 0)
    cluster.set_budget("256KiB/s")
    for role in ("mirror", "primary"):
        cluster.cli.run("server", "drain", volume[role], "--zone", "a", "--no-wait")

    for _ in repeat_for(90):
        (snapshot,) = cluster.cli.run("snapshot", "list", "v")["snapshots"]
        check_promise(snapshot["health"] != "unavailable", "the snapshot is unavailable")

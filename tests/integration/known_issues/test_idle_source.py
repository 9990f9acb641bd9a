"""A live migration whose source has an idle session."""

import nbd

from harness import connect_nbd, poll_command, read_range, wait_until
from harness.known_issue import check_promise, mark_known_issue
from test_idle_sessions import SESSION_CHECK_SECONDS, attach_destination


@mark_known_issue("An idle session that has not written does not ping its primary")
def test_destination_reads_after_the_primary_of_an_idle_source_fell_silent(start_cluster):
    cluster = start_cluster(agents=2, servers_per_zone=3)
    primary = cluster.create_volume("data")["primary"]
    source = connect_nbd(cluster.attach_volume("data"))
    read_range(source, 7)
    cluster.pause_processes(primary)

    def is_mirrored_again():
        volume = cluster.get_volume("data")
        members = (volume["primary"], volume["mirror"])
        return volume["health"] == "healthy" and primary not in members

    wait_until(is_mirrored_again, "a pair without the paused server", 120)
    destination = attach_destination(cluster)
    is_complete = poll_command(destination, destination.aio_pread(nbd.Buffer(7), 0),
                               4 * SESSION_CHECK_SECONDS)
    cluster.resume_processes(primary)
    check_promise(is_complete, "no reply within four session checks")

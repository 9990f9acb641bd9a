"""The origin of a clone keeps its space although no volume reads it."""

from harness import MIB, connect_nbd, generate_data, wait_until, write_range
from harness.known_issue import check_promise_within, mark_known_issue

VOLUME_SIZE = 16 * MIB


@mark_known_issue("A purged volume keeps the chunks that all of its clones have overwritten")
def test_overwritten_origin_of_a_purged_volume_is_freed(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")

    def list_provisioned_bytes():
        return [server["provisioned_bytes"]
                for server in cluster.cli.run("server", "list", "--zone", "a")["servers"]]

    cluster.create_volume("source", VOLUME_SIZE)
    source = connect_nbd(cluster.attach_volume("source"))
    write_range(source, generate_data(VOLUME_SIZE, seed=1))
    source.shutdown()
    cluster.cli.run("volume", "detach", "source")
    cluster.cli.run("snapshot", "create", "source@copy")
    cluster.cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "source@copy")
    # A report from before the clone would satisfy the check below.
    wait_until(lambda: min(list_provisioned_bytes()) >= 2 * VOLUME_SIZE,
               "both servers report the clone")
    cluster.cli.run("volume", "delete", "source", "--purge")
    write_range(connect_nbd(cluster.attach_volume("clone")), generate_data(VOLUME_SIZE, seed=2))

    check_promise_within(lambda: max(list_provisioned_bytes()) < 1.5 * VOLUME_SIZE,
                         "the servers hold only the clone", 8)

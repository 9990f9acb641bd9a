"""`volume explain` and the agent's log name the cause and the remedy of a client's wait."""

import nbd

from harness import MIB, connect_nbd, poll_command, wait_until, write_range
from test_agent_upgrade import start_write
from test_live_migration import Migration, with_each_layout
from test_segment_writers import attach_on_both_agents, find_other_segment, share_attachment


def wait_for_explanation(cluster, name, *phrases):
    def has_phrases():
        explanation = " ".join(cluster.cli.run_text("volume", "explain", name).split())
        return all(phrase in explanation for phrase in phrases)

    wait_until(has_phrases, f"the explanation contains {phrases}", 60)


def wait_for_log(cluster, agent, phrase):
    wait_until(lambda: phrase in cluster.read_logs()[agent], f"{agent} logs {phrase!r}", 60)


def test_first_write_of_a_second_client_names_the_absent_controller(start_cluster):
    cluster = start_cluster(agents=2, set="agent.name=host")
    first, second = map(connect_nbd, attach_on_both_agents(cluster, cluster.create_volume("db")))
    write_range(first, b"first")
    controllers = [process.name for process in cluster.list_processes("controller")]
    cluster.kill_processes(*controllers)
    cookie = start_write(second, b"second", 0)
    wait_for_log(cluster, "agent-2", "start the zone's controller")
    cluster.start_processes(*controllers)
    assert poll_command(second, cookie, 60)


def test_write_to_a_healthy_segment_names_the_claim_of_a_degraded_one(start_cluster):
    cluster, uris = share_attachment(start_cluster)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    cluster.cli.run("volume", "resize", "db", "--size", 16 * MIB)
    first, second = map(connect_nbd, uris)
    write_range(first, b"first")
    segments = cluster.get_volume("db")["segments"]
    server = segments[-1]["mirror"]
    cluster.pause_processes("agent-1")
    cluster.kill_processes(server)
    cookie = start_write(second, b"second", find_other_segment(segments, server)["offset"])
    wait_for_explanation(cluster, "db", f"{server} is down", "claim of the segments")
    wait_for_log(cluster, "agent-2", "claim of the segments")
    cluster.start_processes(server)
    assert poll_command(second, cookie, 60)
    cluster.wait_for_health("db")


@with_each_layout
def test_read_of_a_migration_peer_names_the_absent_agent(start_cluster, layout):
    cluster = start_cluster(agents=2)
    destination = Migration(cluster, layout).attach_destination()
    cluster.pause_processes("agent-1")
    cookie = destination.aio_pread(nbd.Buffer(7), 0)
    wait_for_explanation(cluster, "data", "host agent-2 waits for a read",
                         "host agent-1 has the write access", "start that agent")
    wait_for_log(cluster, "agent-2", "start that agent")
    cluster.resume_processes("agent-1")
    assert poll_command(destination, cookie, 60)
    cluster.wait_for_health("data")

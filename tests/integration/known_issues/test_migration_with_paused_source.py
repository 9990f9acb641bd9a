from harness import connect_nbd, poll_command, read_range
from harness.known_issue import check_promise, mark_known_issue
from test_agent_upgrade import start_write
from test_live_migration import Migration

WRITE_COUNT = 600  # More than the agent sends to the primary at once.


@mark_known_issue("A paused source's abandoned writes change blocks that the destination has read")
def test_destination_reads_after_the_abandoned_writes_of_a_paused_source(start_cluster):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster)
    destination = migration.attach_destination()
    cluster.cli.run("volume", "set-limits", "data", "--iops", "2")
    writer = connect_nbd(migration.source_uri)
    cookies = [start_write(writer, b"n" * 4096, index * 8192) for index in range(WRITE_COUNT)]
    assert poll_command(writer, cookies[6], 60)
    cluster.pause_processes("agent-1")
    del writer
    cluster.cli.run("volume", "set-limits", "data", "--iops", "0")
    offset = (WRITE_COUNT - 1) * 8192
    first_content = read_range(destination, 1, offset)
    cluster.resume_processes("agent-1")
    second_content = read_range(migration.source, 1, offset)
    check_promise(first_content == second_content, f"read {first_content}, then {second_content}")

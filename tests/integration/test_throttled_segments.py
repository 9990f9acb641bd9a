"""The activity of a segmented volume includes its waits in the agent."""

from harness import MIB, connect_nbd, poll_command, wait_until
from test_agent_upgrade import start_write

SEGMENT_COUNT = 16
IOPS_LIMIT = 8  # No segment reaches it alone, so the requests wait only in the agent.
MEASURED_WRITE_COUNT = 8 * IOPS_LIMIT


def test_segmented_volume_reports_that_it_is_throttled(cluster):
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", SEGMENT_COUNT * MIB,
                    "--segment-size", MIB, "--iops", IOPS_LIMIT)
    handle = connect_nbd(cluster.attach_volume("db"))

    def start_segment_write(index):
        return start_write(handle, b"x" * 4096, index % SEGMENT_COUNT * MIB)

    # Each segment always has one outstanding write.
    cookies = [start_segment_write(index) for index in range(SEGMENT_COUNT)]
    for index in range(MEASURED_WRITE_COUNT):
        assert poll_command(handle, cookies[index], 60)
        cookies.append(start_segment_write(index))
    activity = wait_until(lambda: cluster.get_volume("db").get("activity"), "db has an activity")
    assert activity["is_throttled"], activity

"""A server that keeps a former member's copy is the only possible target of a re-mirror."""

import json
import mmap

from harness import KIB, MIB, connect_nbd, generate_data, poll_command, read_range, wait_until
from harness import write_range
from harness.known_issue import check_promise, mark_known_issue, repeat_for
from harness.placement import disable_optional_copies
from test_agent_upgrade import start_write
from test_kept_copies import NEW_BLOCK, get_disk_path, list_kept_copies, start_written_volume

CHUNK = generate_data(256 * KIB, 3)  # A whole chunk skips the log, so the disk has it once.


def keep_copies_on_all_other_servers(start_cluster):
    """Promotes a former member, so that the two old members keep copies of another history."""
    cluster, volume, handle = start_written_volume(start_cluster, 4)
    former = volume["mirror"]
    cluster.kill_processes(former)
    write_range(handle, NEW_BLOCK)
    volume = cluster.wait_for_health("db", excluded_server=former)
    old_members = [volume["primary"], volume["mirror"]]
    cluster.kill_processes(*old_members)
    cluster.start_processes(former)
    promotion = ("volume", "promote", "a/db", "--from", former, "--accept-data-loss")
    wait_until(lambda: cluster.cli.try_run(*promotion).returncode == 0, "the copy is promoted", 60)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, NEW_BLOCK)
    cluster.start_processes(*old_members)
    wait_until(lambda: list_kept_copies(cluster) == dict.fromkeys(old_members, "other_history"),
               "the old members keep their copies", 60)
    return cluster, cluster.wait_for_health("db")["mirror"], handle


@mark_known_issue("Writes wait for an operator if a former member is the only target")
def test_former_member_that_supplied_a_bad_block_takes_the_re_mirror(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="32MiB")
    disable_optional_copies(cluster)
    cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, CHUNK)
    volume = cluster.wait_for_health("db")
    source, former = volume["primary"], volume["mirror"]
    cluster.kill_processes(former)
    with get_disk_path(cluster, source).open("r+b") as disk, mmap.mmap(disk.fileno(), 0) as content:
        offset = content.find(CHUNK[:4 * KIB])
        assert offset >= 0
        content[offset] ^= 1
    write_range(handle, NEW_BLOCK, len(CHUNK))
    volume = cluster.wait_for_health("db", excluded_server=former)
    wait_until(lambda: cluster.get_volume("db")["bad_block_count"], "the block is marked", 60)
    cluster.kill_processes(*{volume["primary"], volume["mirror"]} - {source})
    cluster.start_processes(former)
    assert read_range(handle, len(CHUNK)) == CHUNK
    check_promise(poll_command(handle, start_write(handle, NEW_BLOCK, len(CHUNK)), 10),
                  f"a write waited 10 s although {source} and {former} are up")


@mark_known_issue("check-stop takes a server that keeps a copy for a target")
def test_check_stop_refuses_a_stop_that_leaves_only_kept_copies_as_targets(start_cluster):
    cluster, mirror, handle = keep_copies_on_all_other_servers(start_cluster)

    def get_forecast():
        """Returns the result only if it covers the volume as a healthy and written one."""
        write_range(handle, NEW_BLOCK)
        result = cluster.cli.try_run("server", "check-stop", mirror, "--zone", "a", "--json")
        forecast = json.loads(result.stdout or "{}")
        return forecast.get("written_count") and not forecast["unavailable_count"] and result

    for _ in repeat_for(60):  # Placement may not yet count the old members as up.
        if wait_until(get_forecast, "the forecast has the volume", 60).returncode == 0:
            cluster.stop_processes(mirror)
            check_promise(poll_command(handle, start_write(handle, NEW_BLOCK, 0), 8),
                          "check-stop permitted the stop, and a write has waited 8 s")
            return


@mark_known_issue("volume explain calls the wait for a server with a kept copy retry_delay")
def test_wait_for_an_operator_is_not_explained_as_a_retry_delay(start_cluster):
    cluster, mirror, handle = keep_copies_on_all_other_servers(start_cluster)
    cluster.kill_processes(mirror)
    cookie = start_write(handle, NEW_BLOCK, 0)
    if poll_command(handle, cookie, 5):
        return
    for _ in repeat_for(60):
        explanation = cluster.cli.run_text("volume", "explain", "a/db", "--json")
        check_promise("retry_delay" not in explanation, explanation)

"""The only possible target of a re-mirror has no space beside the copy that it keeps."""

from harness import MIB, poll_command
from harness.known_issue import check_promise, mark_known_issue
from test_agent_upgrade import start_write
from test_kept_copies import NEW_BLOCK
from test_kept_copy_targets import keep_copies_on_all_other_servers


@mark_known_issue("Setting a kept copy aside reserves its whole size, however little data it has")
def test_nearly_blank_kept_copy_is_set_aside_on_a_full_server(start_cluster):
    cluster, mirror, handle = keep_copies_on_all_other_servers(start_cluster, 24 * MIB)
    cluster.kill_processes(mirror)
    check_promise(poll_command(handle, start_write(handle, NEW_BLOCK, 0), 8),
                  "no acknowledgement within 8 s")

import nbd

from harness import MIB, poll_command
from harness.known_issue import check_promise, mark_known_issue
from test_agent_memory import fill_memory_pool


@mark_known_issue("A large read with a simple reply waits while stalled volumes fill the pool")
def test_large_simple_read_completes_while_stalled_volumes_fill_the_pool(start_cluster):
    _, uri, stalled_handles = fill_memory_pool(start_cluster)
    handle = nbd.NBD()
    handle.set_request_structured_replies(False)
    handle.connect_uri(uri)
    cookie = handle.aio_pread(nbd.Buffer(32 * MIB), 0)
    check_promise(poll_command(handle, cookie, 5), "no reply within 5 s")

"""A server on a device that answers no request."""

import re
import signal

from harness import MIB, connect_nbd, poll_command, wait_until, write_range
from independent.cluster import halt_process
from independent.disk_faults import open_device
from test_agent_upgrade import start_write
from test_disk_faults import get_disk_path
from test_disk_space import needs_root


@needs_root
def test_server_with_a_hung_disk_exits_on_sigterm(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, server_capacity="32MiB")
    server = cluster.get_process("a-server-1")
    cluster.stop_processes(server.name)
    with open_device(get_disk_path(cluster, server.name), tmp_path, 0) as device:
        server.config_path.write_text(re.sub(
            "^data_path.*", f'data_path = "{device.path}"', server.config_path.read_text(),
            flags=re.MULTILINE))
        cluster.start()
        cluster.create_volume("db", MIB)
        handle = connect_nbd(cluster.attach_volume("db"))
        write_range(handle, b"old")
        halt_process(device.nbdkit_pid, signal.SIGSTOP)
        assert not poll_command(handle, start_write(handle, b"new", 0), 1)
        cluster.send_signal(signal.SIGTERM, server.name)
        wait_until(lambda: cluster.get_process(server.name).pid is None, "the server exits", 20)
    assert "a disk has not answered" in cluster.read_logs()[server.name]

"""Two hosts have a volume open during a live migration, and exactly one of them writes."""

import contextlib
import json
import socket
import tempfile
from pathlib import Path

import nbd
import pytest

from harness import MIB, connect_nbd, poll_command, read_range, wait_until, write_range
from harness.api import Api
from harness.linux_guest import LinuxGuest
from test_agent_upgrade import start_write
from test_attachment_identity import call_agent, list_attachments, rename_agent
from test_qemu_guest import (
    VERIFY_FILES, WRITE_ROUND, check_file_system, create_file_system, list_disk_options,
)

LAST_SEGMENT = 6 * MIB
with_each_layout = pytest.mark.parametrize("layout", [[], ["--segment-size", "2MiB"]],
                                           ids=["one pair", "segments"])


class Migration:
    """Volume "data" with a client on agent-1, its source, and on agent-2, its destination."""

    def __init__(self, cluster, layout=()):
        self.cluster = cluster
        self.destination_cli = cluster.create_cli_for_agent("agent-2")
        cluster.cli.run("volume", "create", "data", "--zone", "a", "--size", "8MiB", *layout)
        self.source_uri = cluster.attach_volume("data")
        self.source = connect_nbd(self.source_uri)
        write_range(self.source, b"initial")
        write_range(self.source, b"initial", LAST_SEGMENT)

    def attach_destination(self):
        return connect_nbd(
            self.destination_cli.run("volume", "attach", "data", "--migrate")["nbd_uri"])

    def get_hosts(self):
        """Returns the host that may write, and the one that may only read."""
        volume = self.cluster.get_volume("data")
        return volume["attached_host"], (volume["migration"] or {}).get("read_only_host")


def test_migration_back_is_refused_until_the_source_has_detached(start_cluster):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster)
    write_range(migration.attach_destination(), b"DEST")
    migrate_back = ("volume", "attach", "data", "--migrate")
    assert "is in a live migration" in cluster.cli.run_failing(*migrate_back)
    migration.source.shutdown()
    wait_until(lambda: cluster.cli.try_run("volume", "detach", "data").returncode == 0, "step 3")
    write_range(connect_nbd(cluster.cli.run(*migrate_back)["nbd_uri"]), b"BACK")
    assert migration.get_hosts() == ("agent-1", "agent-2")


@pytest.mark.sanitize
@with_each_layout
def test_first_write_hands_over_and_only_a_call_hands_back(start_cluster, layout):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster, layout)
    source, destination = migration.source, migration.attach_destination()
    write_range(source, b"source1")
    assert read_range(destination, 7) == b"source1"
    assert migration.get_hosts() == ("agent-1", "agent-2")

    write_range(destination, b"DEST")
    assert migration.get_hosts() == ("agent-2", "agent-1")
    held_write = start_write(source, b"held", LAST_SEGMENT)
    exiting_client = connect_nbd(migration.source_uri)
    assert not poll_command(exiting_client, start_write(exiting_client, b"gone", 4096), 0.5)
    cluster.restart_processes("agent-1", "agent-2")
    write_range(destination, b"DESTINATION", LAST_SEGMENT)
    assert read_range(source, 7) == b"DESTce1"
    assert not source.aio_command_completed(held_write)

    for _ in range(2):
        cluster.cli.run("volume", "hand-back", "data")
    assert migration.get_hosts() == ("agent-1", None)
    with pytest.raises(nbd.Error):
        write_range(destination, b"fenced")
    assert poll_command(source, held_write, 60)
    assert read_range(source, 11, LAST_SEGMENT) == b"heldINATION"
    assert read_range(source, 7) == b"DESTce1"
    assert cluster.attach_volume("data") == migration.source_uri


@with_each_layout
def test_cancelled_migration_leaves_the_source_and_a_finished_one_the_destination(
        start_cluster, layout):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster, layout)
    cancelled = migration.attach_destination()
    assert "not the source" in migration.destination_cli.run_failing("volume", "hand-back", "data")
    cluster.cli.run("volume", "hand-back", "data")
    migration.attach_destination().shutdown()
    with pytest.raises(nbd.Error):
        write_range(cancelled, b"fenced")
    migration.destination_cli.run("volume", "detach", "data")
    assert migration.get_hosts() == ("agent-1", None)
    write_range(migration.source, b"source")

    destination = migration.attach_destination()
    migration.source.shutdown()
    cluster.cli.run("volume", "detach", "data")
    assert migration.get_hosts() == ("agent-2", None)
    write_range(destination, b"D")
    # Later writes do not depend on the control plane.
    cluster.kill_processes(*(process.name for process in cluster.list_processes("controller")))
    cluster.restart_processes("agent-2")
    write_range(destination, b"D", LAST_SEGMENT)
    assert read_range(destination, 7) == b"Dourcel"
    assert read_range(destination, 7, LAST_SEGMENT) == b"Dnitial"


@pytest.mark.sanitize
@pytest.mark.parametrize("is_handed_back_first", [False, True])
def test_source_never_repeats_a_write_from_before_the_handover(start_cluster, is_handed_back_first):
    cluster = start_cluster(agents=2, servers_per_zone=2)
    migration = Migration(cluster)
    source, destination = migration.source, migration.attach_destination()
    mirror = cluster.get_volume("data")["mirror"]
    cluster.kill_processes(mirror)
    cookie = start_write(source, b"s" * 4096, 0)
    wait_until(lambda: cluster.get_recovery_status()["waiting_writer_count"], "the write is sent")
    cluster.pause_processes("agent-1")
    cluster.start_processes(mirror)
    cluster.wait_for_health("data")
    cluster.restart_processes(cluster.get_volume("data")["primary"])
    write_range(destination, b"D" * 4096)
    if not is_handed_back_first:
        cluster.resume_processes("agent-1")
        read_range(source, 1, MIB)
    Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{cluster.get_volume('data')['id']}/hand-back", {"host": "agent-1"})
    cluster.resume_processes("agent-1")
    with contextlib.suppress(nbd.Error):  # The write fails unless it was acknowledged.
        assert poll_command(source, cookie, 60)
    write_range(source, b"s")
    assert read_range(source, 4096) == b"s" + b"D" * 4095


@with_each_layout
def test_agent_stores_a_hand_back_before_it_replies(start_cluster, layout):
    cluster = start_cluster(agents=2)
    destination = Migration(cluster, layout).attach_destination()
    cluster.kill_processes("agent-1")
    write_range(destination, b"DEST")
    api, volume_id = Api.load(cluster.config_path), cluster.get_volume("data")["id"]
    api.call("POST", f"/v1/volumes/{volume_id}/hand-back", {"host": "agent-1"})
    holder = {"host": "agent-1", "agent_id": cluster.get_volume("data")["attached_agent_id"]}
    reply = api.call("POST", f"/v1/volumes/{volume_id}/attach", holder)
    # The source's agent can learn of the hand-back only from `reply`.
    for role in ("controller", "server"):
        cluster.kill_processes(*(process.name for process in cluster.list_processes(role)))
    cluster.start_processes("agent-1")

    assert call_agent(cluster, "agent-1", "POST", "/v1/attachments", reply)[0] == 200
    cluster.kill_processes("agent-1")
    state_path, = cluster.get_process("agent-1").data_directory.rglob(f"{volume_id}.json")
    state = json.loads(state_path.read_text())
    for config in [state["config"], *state.get("segments", [])]:
        assert config["attachment_number"] == reply["config"]["attachment_number"] == "3"


def test_held_write_of_a_client_that_exits_never_applies(start_cluster):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster)
    write_range(migration.attach_destination(), b"DEST")
    assert "hand it back" in migration.destination_cli.run_failing("volume", "detach", "data")
    exiting_client = connect_nbd(migration.source_uri)
    assert not poll_command(exiting_client, start_write(exiting_client, b"gone", 0), 0.5)
    del exiting_client
    assert read_range(migration.source, 4) == b"DEST"
    cluster.cli.run("volume", "hand-back", "data")
    write_range(migration.source, b"s", 4)
    assert read_range(migration.source, 5) == b"DESTs"


@with_each_layout
def test_degraded_volume_migrates_and_its_write_waits_for_the_second_copy(start_cluster, layout):
    cluster = start_cluster(agents=2, servers_per_zone=3)
    cluster.set_budget("0")  # The third server stores the attach, and gets no copy.
    migration = Migration(cluster, layout)
    primary = cluster.get_volume("data")["primary"]
    cluster.kill_processes(primary)
    destination = migration.attach_destination()
    assert read_range(destination, 7) == read_range(destination, 7, LAST_SEGMENT) == b"initial"
    cookie = start_write(destination, b"DEST", 0)
    wait_until(lambda: migration.get_hosts() == ("agent-2", "agent-1"), "the handover")
    assert read_range(destination, 7, LAST_SEGMENT) == b"initial"
    assert not destination.aio_command_completed(cookie)
    cluster.start_processes(primary)
    assert poll_command(destination, cookie, 60)
    assert read_range(migration.source, 7) == b"DESTial"


def test_third_host_is_refused_and_a_forced_detach_fences_both(start_cluster):
    cluster = start_cluster(agents=3)
    migration = Migration(cluster)
    destination = migration.attach_destination()
    assert "between hosts agent-1 and agent-2" in cluster.create_cli_for_agent(
        "agent-3").run_failing("volume", "attach", "data", "--migrate")
    cluster.cli.run("volume", "detach", "data", "--force")
    assert migration.get_hosts() == (None, None)
    for handle in (migration.source, destination):
        with pytest.raises(nbd.Error):
            read_range(handle, 1)


@with_each_layout
@pytest.mark.parametrize("has_rebooted", [False, True])
def test_evacuated_host_drops_its_idle_attachments(start_cluster, layout, has_rebooted):
    cluster = start_cluster(agents=2, servers_per_zone=2)
    Migration(cluster, layout)
    (cluster.kill_processes if has_rebooted else cluster.pause_processes)("agent-1")
    # Without their connections, the servers cannot tell the agent.
    cluster.restart_processes(*(server.name for server in cluster.list_processes("server")))
    cluster.wait_for_health("data")
    cluster.cli.run("volume", "detach", "data", "--force")
    (cluster.start_processes if has_rebooted else cluster.resume_processes)("agent-1")
    wait_until(
        lambda: call_agent(cluster, "agent-1", "GET", "/v1/attachments")[1] == {"attachments": []},
        "the agent lists no attachment")


@pytest.mark.parametrize("write_count", [60, 600], ids=["at the server", "in the agent"])
def test_destination_reads_after_the_writes_of_a_client_that_has_exited(start_cluster, write_count):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster)
    destination = migration.attach_destination()
    cluster.cli.run("volume", "set-limits", "data", "--iops", "5")
    writer = connect_nbd(migration.source_uri)
    cookies = [start_write(writer, b"n" * 4096, index * 8192) for index in range(write_count)]
    assert poll_command(writer, cookies[10], 60)
    del writer
    # This call counts the clients, so the agent has seen the exit.
    target = f"/v1/attachments/{list_attachments(cluster)[0]['id']}/settle"
    assert call_agent(cluster, "agent-1", "POST", target)[0] == 409
    offset = (write_count - 1) * 8192
    buffer = nbd.Buffer(4096)
    cookie = destination.aio_pread(buffer, offset)
    is_complete = poll_command(destination, cookie, 2)
    cluster.cli.run("volume", "set-limits", "data", "--iops", "300")
    assert is_complete or poll_command(destination, cookie, 60)
    assert buffer.to_bytearray() == read_range(migration.source, 4096, offset)


@pytest.mark.parametrize("fault", ["pause", "upgrade", "failover"])
def test_destination_reads_after_the_abandoned_writes_of_an_absent_source(start_cluster, fault):
    write_count = 600  # More than the agent sends to the primary at once.
    cluster = start_cluster(agents=2)
    migration = Migration(cluster)
    destination = migration.attach_destination()
    cluster.cli.run("volume", "set-limits", "data", "--iops", "2")
    writer = connect_nbd(migration.source_uri)
    cookies = [start_write(writer, b"n" * 4096, index * 8192) for index in range(write_count)]
    assert poll_command(writer, cookies[6], 60)
    if fault != "upgrade":
        cluster.pause_processes("agent-1")
    del writer
    if fault == "failover":
        cluster.kill_processes(cluster.get_volume("data")["primary"])
    offset = (write_count - 1) * 8192
    buffer = nbd.Buffer(4096)
    cookie = destination.aio_pread(buffer, offset)
    if fault == "upgrade":
        cluster.restart_processes("agent-1")
    cluster.cli.run("volume", "set-limits", "data", "--iops", "0")
    is_complete = poll_command(destination, cookie, 4)
    if fault != "upgrade":
        cluster.resume_processes("agent-1")
    assert is_complete or poll_command(destination, cookie, 60)
    assert buffer.to_bytearray() == read_range(migration.source, 4096, offset)


def test_forced_detach_of_a_dead_source_releases_the_reads_of_the_destination(start_cluster):
    cluster = start_cluster(agents=2)
    destination = Migration(cluster).attach_destination()
    cluster.kill_processes("agent-1")
    buffer = nbd.Buffer(7)
    cookie = destination.aio_pread(buffer, 0)
    cluster.cli.run("volume", "detach", "data", "--force", "--host", "agent-1")
    assert poll_command(destination, cookie, 30)
    assert buffer.to_bytearray() == b"initial"


def test_source_reads_after_a_hand_back_that_follows_the_death_of_the_primary(start_cluster):
    cluster = start_cluster(agents=2)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    migration = Migration(cluster, ["--standby", "off"])
    destination = migration.attach_destination()
    write_range(destination, b"DEST")
    assert read_range(destination, 4) == b"DEST"
    cluster.kill_processes(cluster.get_volume("data")["primary"])
    cluster.cli.run("volume", "hand-back", "data")
    assert read_range(migration.source, 7, timeout_seconds=15) == b"DESTial"


def test_later_writes_of_a_throttled_source_do_not_delay_the_destination(start_cluster):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster)
    source, destination = migration.source, migration.attach_destination()
    cluster.cli.run("volume", "set-limits", "data", "--iops", "100")
    read_cookie, write_cookies = None, []
    for index in range(2000):
        write_cookies.append(start_write(source, b"w" * 4096, index % 128 * 8192))
        if len(write_cookies) == 64:
            assert poll_command(source, write_cookies.pop(0), 60)
        if index == 250:  # The burst has been used up.
            read_cookie = destination.aio_pread(nbd.Buffer(MIB), 0)
        if read_cookie:
            destination.poll(0)
            if destination.aio_command_completed(read_cookie):
                return
    pytest.fail("the read waits for writes that were sent after it")


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_destination_reads_after_the_primary_of_an_idle_source_falls_silent(
        start_cluster, is_handed_over):
    cluster = start_cluster(agents=2)
    cluster.cli.run("recovery", "pause", "--zone", "a")
    migration = Migration(cluster, ["--standby", "off"])
    destination = migration.attach_destination()
    primary = cluster.get_volume("data")["primary"]
    cluster.pause_processes(primary, *["agent-1"] * is_handed_over)
    wait_until(lambda: cluster.get_volume("data")["primary"] != primary, "the failover")
    if is_handed_over:
        start_write(destination, b"DEST", MIB)
        wait_until(lambda: migration.get_hosts()[0] == "agent-2", "the handover")
        cluster.resume_processes("agent-1")
    assert read_range(destination, 7, LAST_SEGMENT, timeout_seconds=25) == b"initial"
    cluster.kill_processes(primary)


@with_each_layout
@pytest.mark.parametrize("upgrade_count", [0, 2])
def test_exit_of_a_client_fails_no_other_write_that_waits_for_the_handover(
        start_cluster, layout, upgrade_count):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster, layout)
    destination, exiting_client = migration.attach_destination(), migration.attach_destination()
    controllers = [process.name for process in cluster.list_processes("controller")]
    cluster.stop_processes(*controllers)
    cookie = start_write(destination, b"DEST", 0)
    assert not poll_command(exiting_client, start_write(exiting_client, b"gone", LAST_SEGMENT), 0.5)
    for _ in range(upgrade_count):
        cluster.restart_processes("agent-2")
    del exiting_client
    assert not poll_command(destination, cookie, 0.5)
    cluster.start_processes(*controllers)
    assert poll_command(destination, cookie, 60)
    assert read_range(destination, 7) == b"DESTial"
    assert read_range(destination, 7, LAST_SEGMENT) == b"initial"


@with_each_layout
def test_hand_back_reaches_a_renamed_source_that_has_missed_the_handover(start_cluster, layout):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster, layout)
    rename_agent(cluster, "agent-1", "renamed")
    source = connect_nbd(migration.source_uri)
    write_range(source, b"source")
    destination = migration.attach_destination()
    volume = cluster.get_volume("data")
    primary = (volume.get("segments") or [volume])[0]["primary"]
    cluster.pause_processes(primary)
    write_range(destination, b"DEST")
    cluster.cli.run("volume", "hand-back", "data")
    write_range(source, b"b" * 4096)
    cluster.kill_processes(primary)


def test_delete_with_the_number_of_an_earlier_destination_leaves_a_later_one(start_cluster):
    cluster = start_cluster(agents=2)
    migration = Migration(cluster)
    migration.attach_destination()
    first = list_attachments(cluster, "agent-2")[0]
    target = f"/v1/attachments/{first['id']}?attachment_number={first['attachment_number']}"
    cluster.cli.run("volume", "hand-back", "data")
    assert call_agent(cluster, "agent-2", "DELETE", target)[0] == 200
    assert not list_attachments(cluster, "agent-2")
    destination = migration.attach_destination()
    assert call_agent(cluster, "agent-2", "DELETE", target) == (200, {"was_attached": False})
    assert read_range(destination, 7) == b"initial"


def call_qmp(path, command, **arguments):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(120)
        wait_until(lambda: connection.connect_ex(str(path)) == 0, "QEMU listens")
        request = json.dumps({"execute": command, "arguments": arguments, "id": 1})
        connection.sendall(b'{"execute": "qmp_capabilities"}' + request.encode())
        with connection.makefile() as lines:
            reply = next(reply for reply in map(json.loads, lines) if "id" in reply)
    assert "return" in reply, reply
    return reply["return"]


def test_writing_guest_survives_a_failed_migration_and_two_finished_ones(start_cluster, tmp_path):
    cluster = start_cluster(agents=2)
    clis = [cluster.cli, cluster.create_cli_for_agent("agent-2")]

    def start_qemu(name, uri, *options):
        (tmp_path / name).mkdir()
        guest = LinuxGuest(tmp_path / name, [
            *list_disk_options(uri, "data", 3600), *options,
            "-qmp", f"unix:{socket_directory / name},server=on,wait=off"])
        stack.push(guest)
        return guest

    def migrate_guest(source_name, name, cli):
        uri = cli.run("volume", "attach", "data", "--migrate")["nbd_uri"]
        guest = start_qemu(name, uri, "-S", "-incoming", "defer")
        channel = f"unix:{socket_directory}/{name}-memory"
        call_qmp(socket_directory / name, "migrate-incoming", uri=channel)
        call_qmp(socket_directory / source_name, "migrate", uri=channel)
        wait_until(lambda: call_qmp(socket_directory / name, "query-status")["status"] == "paused",
                   "the memory is copied", 180)
        return guest

    def wait_for_writes(guest):
        guest.run_command("rm -f /progress; until [ -e /progress ]; do sleep 0.1; done")
        guest.run_command("rm /progress; until [ -e /progress ]; do sleep 0.1; done")

    with contextlib.ExitStack() as stack:
        socket_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        name, guest = "first", start_qemu("first", create_file_system(cluster, "data", tmp_path))
        guest.finish_command()
        guest.run_command("mount /dev/vda /mnt")
        write_round = WRITE_ROUND.replace("256k", "4k")
        guest.run_command(
            f"while [ ! -e /stop ] && {write_round}; do touch /progress; sleep 0.05; done &")
        wait_for_writes(guest)

        failed_guest = migrate_guest(name, "failed", clis[1])
        failed_guest.qemu.kill()
        clis[0].run("volume", "hand-back", "data")
        call_qmp(socket_directory / name, "cont")
        wait_for_writes(guest)

        for next_name, index in (("second", 1), ("third", 0)):
            next_guest = migrate_guest(name, next_name, clis[index])
            call_qmp(socket_directory / next_name, "cont")
            wait_for_writes(next_guest)
            assert cluster.get_volume("data")["attached_host"] == f"agent-{index + 1}"
            guest.qemu.kill()
            guest.qemu.wait()
            clis[1 - index].run("volume", "detach", "data")
            name, guest = next_name, next_guest
        guest.run_command("touch /stop; wait")
        assert guest.run_command(VERIFY_FILES).count("OK") >= 8
        guest.run_command("umount /mnt")
    check_file_system(cluster.attach_volume("data"), tmp_path)

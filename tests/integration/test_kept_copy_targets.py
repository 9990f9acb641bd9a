"""The only possible target of a re-mirror keeps a copy of the volume, or is its stale member."""

import http.server
import json
import mmap
import ssl
import threading

from harness import KIB, MIB, connect_nbd, generate_data, poll_command, read_range, wait_until
from harness import write_range
from harness.cli import Cli
from harness.known_issue import repeat_for
from harness.metrics import read_metrics
from harness.placement import disable_optional_copies
from test_agent_upgrade import start_write
from test_durability import copy_directory
from test_kept_copies import BLOCK_SIZE, NEW_BLOCK, OLD_BLOCK, get_disk_path, list_kept_copies

CHUNK = generate_data(256 * KIB, 3)  # A whole chunk skips the log, so the disk has it once.


def keep_copies_on_all_other_servers(start_cluster, size_bytes, data=b"", **cluster_options):
    """Promotes a former member, so that the two old members keep copies of another history."""
    cluster = start_cluster(metrics=True, servers_per_zone=4,
                            **{"server_capacity": "32MiB", **cluster_options})
    cluster.create_volume("db", size_bytes)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, OLD_BLOCK + data)
    volume = cluster.wait_for_health("db")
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
    write_range(handle, NEW_BLOCK, BLOCK_SIZE)
    cluster.start_processes(*old_members)
    wait_until(lambda: list_kept_copies(cluster) == dict.fromkeys(old_members, "other_history"),
               "the old members keep their copies", 60)
    return cluster, cluster.wait_for_health("db")["mirror"], handle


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
    assert poll_command(handle, start_write(handle, NEW_BLOCK, len(CHUNK)), 10)
    cluster.wait_for_health("db")
    cluster.kill_processes(source)
    assert read_range(handle, len(CHUNK)) == CHUNK


def test_stale_replica_is_rebuilt_without_a_spare_server(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2, server_capacity="32MiB")
    volume = cluster.create_volume("db", 24 * MIB)
    server = cluster.get_process(volume["mirror"])
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, b"old")
    cluster.stop_processes(server.name)
    copy_directory(server.data_directory, tmp_path / "backup")
    cluster.start_processes(server.name)
    for _ in range(3):  # A write commits its predecessors, which a rejoin then cannot deliver.
        write_range(handle, b"new")
    cluster.stop_processes(server.name)
    copy_directory(tmp_path / "backup", server.data_directory)
    cluster.start_processes(server.name)
    assert read_range(handle, 3) == b"new"
    assert poll_command(handle, start_write(handle, b"end", 3), 10)
    cluster.wait_for_health("db")
    cluster.kill_processes(volume["primary"])
    assert read_range(handle, 6) == b"newend"


def test_copy_of_another_history_is_set_aside_for_a_re_mirror(start_cluster, tmp_path):
    cluster, mirror, handle = keep_copies_on_all_other_servers(start_cluster, MIB)
    cluster.kill_processes(mirror)
    assert poll_command(handle, start_write(handle, OLD_BLOCK, 0), 10)
    volume = cluster.wait_for_health("db", excluded_server=mirror)
    target = volume["mirror"]

    def list_set_aside_servers():
        copies = cluster.cli.run("volume", "explain", "a/db")["kept_copies"]
        return [copy["server"] for copy in copies if copy["is_set_aside"]]

    wait_until(lambda: list_set_aside_servers() == [target], "the copy is listed", 60)
    (copy,) = [copy for copy in cluster.cli.run("volume", "explain", "a/db")["kept_copies"]
               if copy["is_set_aside"]]
    assert read_metrics(cluster, target)['server_kept_copies{reason="other_history"}'] == 1
    cluster.stop_processes(target)
    disk = cluster.cli.run("disk", "show", get_disk_path(cluster, target))
    assert disk["replicas"] == 2 * [volume["id"]]
    cluster.cli.run("volume", "export", volume["id"], "--set-aside", "--disk",
                    get_disk_path(cluster, target), "--output", tmp_path / "image")
    assert (tmp_path / "image").read_bytes() == NEW_BLOCK.ljust(MIB, b"\0")
    result = cluster.cli.try_run("volume", "export", volume["id"], "--disk",
                                 get_disk_path(cluster, target), "--output", tmp_path / "member")
    assert result.returncode == 0
    assert (tmp_path / "member").read_bytes() == (OLD_BLOCK + NEW_BLOCK).ljust(MIB, b"\0")
    options = f"--epoch {copy['member_epoch']} --last-sequence {copy['last_sequence']}"
    assert f"another copy of the volume; export it with {options}\n" in result.stderr

    cluster.start_processes(target)
    discard = ("volume", "discard-copy", "a/db", "--from", target, "--accept-data-loss",
               "--set-aside", *options.split())
    wait_until(lambda: cluster.cli.try_run(*discard).returncode == 0, "the copy is discarded", 60)
    assert target not in list_kept_copies(cluster)
    assert read_range(handle, 2 * BLOCK_SIZE) == OLD_BLOCK + NEW_BLOCK


def test_kept_copy_beside_a_member_on_another_shard_is_exported(start_cluster, tmp_path):
    cluster, mirror, handle = keep_copies_on_all_other_servers(
        start_cluster, MIB, server_capacity="128MiB", shards=2)
    cluster.kill_processes(mirror)
    assert poll_command(handle, start_write(handle, OLD_BLOCK, 0), 10)
    volume = cluster.wait_for_health("db", excluded_server=mirror)
    target = volume["mirror"]
    copies = cluster.cli.run("volume", "explain", "a/db")["kept_copies"]
    (copy,) = [copy for copy in copies if copy["server"] == target]
    assert not copy["is_set_aside"]
    cluster.stop_processes(target)

    export = ("volume", "export", volume["id"], "--disk", get_disk_path(cluster, target),
              "--output", tmp_path / "image")
    options = f"--epoch {copy['member_epoch']} --last-sequence {copy['last_sequence']}"
    for arguments in ((), ("--epoch", "1000")):
        result = cluster.cli.try_run(*export, *arguments)
        assert result.returncode != 0 and options in result.stderr
    cluster.cli.run(*export, *options.split())
    assert (tmp_path / "image").read_bytes() == NEW_BLOCK.ljust(MIB, b"\0")

    cluster.start_processes(target)
    discard = ("volume", "discard-copy", "a/db", "--from", target, "--accept-data-loss",
               "--epoch", copy["member_epoch"], "--last-sequence")
    assert cluster.cli.try_run(*discard, "1000").returncode != 0
    wait_until(lambda: cluster.cli.try_run(*discard, str(copy["last_sequence"])).returncode == 0,
               "the copy is discarded", 60)


def test_one_of_several_copies_on_a_server_must_be_selected(shared_cluster, tmp_path):
    """A stand-in for the API lists a copy on each of three shards."""
    copies = [{"server": "s", "segment": 0, "is_up": True, "reason": "later_writes",
               "member_epoch": epoch, "last_sequence": sequence}
              for epoch, sequence in ((5, 9), (3, 7), (2, 7))]
    volume = {"id": "vol-a-0-0000000000000100", "zone": "a", "name": "db", "revision": None,
              "segments": [{"epoch": 6}]}
    selectors = []

    class KeptCopiesHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps({**volume, "volume": volume, "kept_copies": copies}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            selectors.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.do_GET()

    api = shared_cluster.get_process("api-1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(
        api.config_path.with_name("certificate.pem"), api.config_path.with_name("key.pem"))
    with http.server.ThreadingHTTPServer((api.host, 0), KeptCopiesHandler) as listener:
        listener.socket = context.wrap_socket(listener.socket, server_side=True)
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        config_path = tmp_path / "client.toml"
        config_path.touch(mode=0o600)
        config_path.write_text(f'api = ["{api.host}:{listener.server_port}"]\n'
                               f'ca = "{api.config_path.with_name("ca.pem")}"\ntoken = "t"\n')
        cli = Cli(config_path)
        for action in ("promote", "discard-copy"):
            command = ("volume", action, volume["id"], "--from", "s", "--accept-data-loss")
            assert "keeps 3 copies" in cli.run_failing(*command)
            assert "--epoch 2 --last-sequence 7 or --epoch 3 --last-sequence 7" in cli.run_failing(
                *command, "--last-sequence", 7)
            assert "no kept copy" in cli.run_failing(*command, "--epoch", 4)
            assert not selectors
            cli.run(*command, "--epoch", 2, "--last-sequence", 7)
            assert selectors.pop() == {"server": "s", "segment": 0, "member_epoch": 2,
                                       "last_sequence": 7, "is_set_aside": False}
        for options in (("--epoch", 5), ("--last-sequence", 9)):
            assert "--epoch 5 --last-sequence 9" in cli.run_failing(*command, *options)
        assert not selectors

        copies[:] = [{**copies[0], "segment": index, "hidden_copy_count": 1,
                      "is_set_aside": False} for index in (0, 1)]
        volume["segments"] *= 2
        for action in ("promote", "discard-copy"):
            command = ("volume", action, volume["id"], "--from", "s", "--accept-data-loss")
            assert "--segment 0 or --segment 1" in cli.run_failing(*command)
            assert not selectors
            cli.run(*command, "--segment", 1, "--epoch", 5, "--last-sequence", 9)
            assert selectors.pop() == {
                "server": "s", "segment": 1, "member_epoch": 5, "last_sequence": 9,
                "is_set_aside": False}

        # The command that has discarded a former member finds the copy that it hid.
        copies[:] = [{**copies[0], "is_set_aside": True}]
        command = ("volume", "discard-copy", volume["id"], "--from", "s", "--accept-data-loss")
        numbers = ("--epoch", 5, "--last-sequence", 9)
        for options in ((), numbers, ("--set-aside",), ("--set-aside", *numbers[:2]),
                        ("--set-aside", *numbers[2:])):
            assert "--set-aside --epoch 5 --last-sequence 9" in cli.run_failing(*command, *options)
        assert "--set-aside --epoch 5 --last-sequence 9" in cli.run_failing(*command[:-1])
        assert not selectors
        copies[0]["hidden_copy_count"] = 0
        cli.run(*command, "--set-aside", *numbers)
        assert selectors.pop() == {"server": "s", "segment": 0, "member_epoch": 5,
                                   "last_sequence": 9, "is_set_aside": True}
        for other in ({"member_epoch": 3}, {"is_set_aside": False}):
            copies[:] = [{**copies[0], "member_epoch": 5, **other}]
            assert "no kept copy" in cli.run_failing(*command, "--set-aside", *numbers)
        assert not selectors
        listener.shutdown()


def test_image_of_a_nearly_blank_copy_fits_on_a_full_server(start_cluster):
    cluster, mirror, handle = keep_copies_on_all_other_servers(start_cluster, 24 * MIB)
    cluster.kill_processes(mirror)
    assert poll_command(handle, start_write(handle, NEW_BLOCK, 0), 30)


def test_image_that_fits_only_in_physical_space_overcommits_its_server(start_cluster):
    data = generate_data(12 * MIB)
    cluster, mirror, handle = keep_copies_on_all_other_servers(start_cluster, 24 * MIB, data=data)
    servers = list_kept_copies(cluster)
    cluster.kill_processes(mirror)
    assert poll_command(handle, start_write(handle, NEW_BLOCK, 0), 30)
    assert read_range(handle, MIB, len(OLD_BLOCK) + MIB) == data[MIB:2 * MIB]
    wait_until(lambda: list_kept_copies(cluster) == servers, "both copies are still kept", 60)


def test_kept_copy_without_space_beside_it_is_forecast_and_explained(start_cluster):
    cluster, mirror, handle = keep_copies_on_all_other_servers(
        start_cluster, 24 * MIB, data=generate_data(20 * MIB))

    def get_forecast():
        """Returns the result only if it covers the volume as a healthy and written one."""
        write_range(handle, NEW_BLOCK)
        result = cluster.cli.try_run("server", "check-stop", mirror, "--zone", "a", "--json")
        forecast = json.loads(result.stdout or "{}")
        return forecast.get("written_count") and not forecast["unavailable_count"] and result

    # Placement hears of the copies' writes a moment after the controller.
    wait_until(lambda: (result := get_forecast()) and result.returncode != 0,
               "the forecast refuses the stop", 60)
    for _ in repeat_for(2):
        assert wait_until(get_forecast, "the forecast has the volume", 60).returncode != 0
    cluster.kill_processes(mirror)
    cookie = start_write(handle, NEW_BLOCK, 0)

    def get_wait_reason():
        return (cluster.cli.run("volume", "explain", "a/db")["recovery"] or {}).get("reason")

    wait_until(lambda: get_wait_reason() == "kept_copy", "the wait is explained", 60)
    for _ in repeat_for(5):
        assert get_wait_reason() != "retry_delay"
    server = min(list_kept_copies(cluster))
    cluster.cli.run("volume", "discard-copy", "a/db", "--from", server, "--accept-data-loss",
                    *cluster.get_copy_options("a/db", server))
    assert poll_command(handle, cookie, 30)


def test_purge_of_a_kept_copy_is_reported(start_cluster):
    cluster, _, handle = keep_copies_on_all_other_servers(start_cluster, MIB)
    servers = sorted(list_kept_copies(cluster))
    handle.shutdown()
    cluster.cli.run("volume", "detach", "a/db")
    cluster.cli.run("volume", "delete", "a/db", "--purge")

    def list_reported_servers():
        events = cluster.cli.run("events", "--zone", "a")["events"]
        return sorted(event["server"] for event in events if event["kind"] == "copy_purged")

    wait_until(lambda: list_reported_servers() == servers, "both copies have an event", 60)
    for server in servers:
        assert read_metrics(cluster, server)["server_purged_kept_copies_total"] == 1


def test_volume_with_a_kept_copy_is_not_purged_for_space(start_cluster):
    cluster, _, handle = keep_copies_on_all_other_servers(start_cluster, 24 * MIB)
    servers = list_kept_copies(cluster)
    volume_id = cluster.get_volume("db")["id"]
    handle.shutdown()
    cluster.cli.run("volume", "detach", "a/db")
    cluster.cli.run("volume", "delete", "a/db")
    cluster.cli.run_failing("volume", "create", "new", "--zone", "a", "--size", 24 * MIB)
    assert [volume["id"] for volume in cluster.cli.run("volume", "list-deleted")["volumes"]] == [
        volume_id]
    for server in servers:
        cluster.cli.run("volume", "discard-copy", volume_id, "--from", server, "--accept-data-loss",
                        *cluster.get_copy_options(volume_id, server))
    for name in ("new", "newer"):
        cluster.create_volume(name, 24 * MIB)
    assert cluster.cli.run("volume", "list-deleted")["volumes"] == []

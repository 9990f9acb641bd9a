"""Bad input gets an error that names the cause, and harms nothing."""

import socket
import ssl
import struct
import tomllib

import nbd
import pytest

from harness import MIB, Cli, connect_nbd, generate_data, read_range, write_range

pytestmark = pytest.mark.sanitize


@pytest.fixture
def unharmed_volume(shared_cluster, volume_name):
    """Yields a volume and its URI, and then checks its data and that no process has exited."""
    volume = shared_cluster.create_volume(volume_name, MIB)
    uri = shared_cluster.attach_volume(volume["id"])
    data = generate_data(MIB)
    write_range(connect_nbd(uri), data)
    yield volume, uri
    assert read_range(connect_nbd(uri), MIB) == data
    assert all(process.pid for process in shared_cluster.list_processes())


@pytest.mark.parametrize("name, zone, size, cause", [
    ("bad", "a", "0", "out of range"),
    ("bad", "a", "64", "write the unit"),
    ("bad", "a", "-1G", "negative"),
    ("bad", "a", "1,5GiB", "comma"),
    ("bad", "a", "64 parsecs", "unit is unknown"),
    ("bad", "a", "17TiB", "out of range"),
    ("bad", "a", "9" * 30, "too many digits"),
    ("bad", "a", "1TiB", "zone"),
    ("bad", "z", "1M", "zone"),
    ("bad", "../a", "1M", "zone"),
    ("", "a", "1M", "NAME is required"),
    ("bad/name", "a", "1M", "name"),
    ("bad name", "a", "1M", "name"),
    ("bad\x1b[2J", "a", "1M", "name"),
    ("bad" * 30, "a", "1M", "name"),
])
def test_create_refuses_bad_arguments(shared_cluster, name, zone, size, cause):
    error = shared_cluster.cli.run_failing(
        "volume", "create", name, "--zone", zone, f"--size={size}")
    assert cause in error and "\x1b" not in error
    volumes = shared_cluster.cli.run("volume", "list")["volumes"]
    assert not [volume for volume in volumes if volume["name"].startswith("bad")]


def test_refused_operations_leave_a_volume_intact(shared_cluster, unharmed_volume):
    name = unharmed_volume[0]["name"]
    run_failing = shared_cluster.cli.run_failing
    assert "exists" in run_failing("volume", "create", name, "--zone", "a", "--size", "2M")
    assert "attached" in run_failing("volume", "delete", name)
    assert "cannot shrink" in run_failing("volume", "resize", name, "--size", "4K")
    assert "100%" in run_failing("recovery", "set-budget", "--zone", "a", "120%")
    assert "not found" in run_failing("volume", "show", name + "x")


def test_nbd_requests_past_the_end_fail_and_keep_the_connection(unharmed_volume):
    handle = connect_nbd(unharmed_volume[1])
    handle.set_strict_mode(0)
    for send_request in (
        lambda: handle.pread(4096, MIB - 512),
        lambda: handle.pwrite(b"x" * 4096, MIB - 512),
        lambda: handle.zero(4096, 2**64 - 512),
        lambda: handle.trim(2 * MIB, 0),
    ):
        with pytest.raises(nbd.Error) as error:
            send_request()
        assert error.value.errno in ("EINVAL", "ENOSPC")
    assert len(handle.pread(512, 0)) == 512


def wait_for_close(connection):
    """Raises TimeoutError if the peer keeps the connection open."""
    try:
        while connection.recv(65536):
            pass
    except (ConnectionError, ssl.SSLError):
        pass


def make_nbd_write_header(length):
    return struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, length)


@pytest.mark.parametrize("request_bytes", [
    pytest.param(b"\xff" * 28, id="wrong_magic"),
    pytest.param(make_nbd_write_header(4096)[:10], id="truncated_header"),
    pytest.param(make_nbd_write_header(4096) + b"x" * 100, id="truncated_payload"),
    pytest.param(make_nbd_write_header(2**32 - 1) + b"x" * 100, id="oversized_payload"),
])
def test_malformed_nbd_request_ends_only_its_connection(unharmed_volume, request_bytes):
    handle = connect_nbd(unharmed_volume[1])
    with socket.fromfd(handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.settimeout(10)
        connection.sendall(request_bytes)
        connection.shutdown(socket.SHUT_WR)
        wait_for_close(connection)


def test_plaintext_caller_is_disconnected(shared_cluster, unharmed_volume):
    for name in (unharmed_volume[0]["primary"], "a-controller-1", "a-placement-1", "api-1"):
        process = shared_cluster.get_process(name)
        with socket.create_connection((process.host, process.port), timeout=10) as connection:
            connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
            wait_for_close(connection)


@pytest.mark.parametrize("frame, is_complete", [
    pytest.param(struct.pack("<II", 2**32 - 1, 0), True, id="oversized_message"),
    pytest.param(struct.pack("<II", 0, MIB + 1), True, id="oversized_payload"),
    pytest.param(struct.pack("<II", 64, 0) + b"\xff" * 64, True, id="invalid_message"),
    pytest.param(b"\x01", False, id="truncated_header"),
    pytest.param(struct.pack("<II", 64, 4096) + b"\x00", False, id="truncated_message"),
])
def test_malformed_frame_ends_only_its_connection(
        shared_cluster, unharmed_volume, frame, is_complete):
    credentials = shared_cluster.get_process("a-server-1").config_path.parent
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.check_hostname = False
    context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    server = shared_cluster.get_process(unharmed_volume[0]["primary"])
    for port in (server.port, server.recovery_port):
        plain_connection = socket.create_connection((server.host, port), timeout=10)
        with context.wrap_socket(plain_connection) as connection:
            assert connection.recv(16).startswith(b"BULKHEAD")
            connection.sendall(b"BULKHEAD" + struct.pack("<HHI", 1, 1, 0) + frame)
            if is_complete:
                wait_for_close(connection)


@pytest.mark.parametrize("name", ["a-server-1", "a-controller-1", "a-placement-1", "api-1",
                                  "agent-1"])
@pytest.mark.parametrize("edit_text, cause", [
    (lambda text: "colour = 1\n" + text, '"colour": it is unknown'),
    (lambda text: text.replace("name =", "Name ="), 'write it as "name"'),
    (lambda text: text + "[tls", "invalid TOML"),
    (lambda text: text.replace("ca.pem", "absent.pem"), "absent.pem"),
])
def test_daemon_refuses_a_bad_configuration(shared_cluster, name, edit_text, cause):
    process = shared_cluster.get_process(name)
    path = process.config_path.with_name("edited.toml")
    path.write_text(edit_text(process.config_path.read_text()))
    assert cause in Cli().run_failing(process.role, "--config", path)


def test_second_server_on_the_same_disk_is_refused(shared_cluster, unharmed_volume):
    server = shared_cluster.get_process(unharmed_volume[0]["primary"])
    assert "disk" in Cli().run_failing("server", "--config", server.config_path)


def test_formatted_disk_keeps_its_capacity_and_refuses_another_shard_count(cluster):
    server = cluster.get_process("a-server-1")
    config = server.config_path.read_text()
    cluster.stop_processes(server.name)
    server.config_path.write_text(config.replace("shard_count = 1", "shard_count = 2"))
    assert "formatted with shard_count = 1" in Cli().run_failing(
        "server", "--config", server.config_path)

    assert "blank disk" not in server.log_path.read_text()
    server.config_path.write_text(config.replace('capacity = "', 'capacity = "1'))
    cluster.start_processes(server.name)
    assert "changing capacity takes a blank disk" in server.log_path.read_text()


def test_client_configuration_errors_name_the_cause(shared_cluster, tmp_path):
    text = shared_cluster.config_path.read_text()
    config = tomllib.loads(text)
    path = tmp_path / "client.toml"

    def get_error(edited_text):
        path.write_text(edited_text)
        return Cli(path).run_failing("volume", "list", "--retries", 0)

    assert "BULKHEAD_CONFIG" in Cli().run_failing("volume", "list")
    assert "No such file" in Cli(path).run_failing("volume", "list")
    assert "token" in get_error(text.replace(config["token"], config["token"][:-8]))
    assert "port" in get_error(text.replace(config["api"][0], "localhost"))
    assert "`ca`" in get_error(text.replace("region.crt", "a.servers.crt"))

    path.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", " \r\n").encode())
    assert Cli(path).run("volume", "list")["unreachable_zones"] == []


def test_volume_name_in_the_form_of_an_id_is_refused(shared_cluster):
    message = shared_cluster.cli.run_failing(
        "volume", "create", "vol-a-0-5f3a9c0e12d4b768", "--zone", "a", "--size", "1MiB")
    assert "form of a volume id" in message

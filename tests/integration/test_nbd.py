"""NBD as real clients use it."""

import json
import random
import socket
import struct
import subprocess
from urllib.parse import unquote

import nbd
import pytest

from harness import GIB, KIB, MIB, FioJob, connect_nbd, generate_data, read_range, write_range

VOLUME_SIZE = 128 * MIB


def run_tool(*arguments):
    return subprocess.check_output(list(map(str, arguments)), text=True, timeout=120)


@pytest.fixture
def uri(shared_cluster, volume_name):
    shared_cluster.create_volume(volume_name, VOLUME_SIZE)
    return shared_cluster.attach_volume(volume_name)


@pytest.fixture
def sparse_image(tmp_path):
    path = tmp_path / "source.raw"
    with path.open("wb") as image:
        image.truncate(VOLUME_SIZE)
        for offset in (0, 40 * MIB, VOLUME_SIZE - 3 * MIB):
            image.seek(offset)
            image.write(generate_data(3 * MIB, offset))
    return path


def test_nbdinfo_lists_the_export_and_its_features(uri, volume_name):
    info = json.loads(run_tool("nbdinfo", "--json", "--list", uri))
    (export,) = info["exports"]
    assert (export["export-name"], export["export-size"]) == (volume_name, VOLUME_SIZE)
    assert export["contexts"] == ["base:allocation"]
    for feature in ("flush", "fua", "trim", "zero", "fast_zero", "multi_conn", "df"):
        assert export[f"can_{feature}"], feature


@pytest.mark.sanitize
@pytest.mark.parametrize("is_structured", [True, False])
def test_unaligned_requests_match_a_model(uri, is_structured):
    handle = nbd.NBD()
    handle.set_request_structured_replies(is_structured)
    handle.connect_uri(uri)
    generator = random.Random(1)
    expected = bytearray(4 * MIB)
    for _ in range(400):
        length = generator.randint(1, generator.choice([512, 10 * KIB, 10 * KIB, 2 * MIB]))
        offset = generator.randrange(generator.choice([16 * KIB, len(expected) - length]))
        action = generator.choice(["write", "write", "read", "zero", "trim"])
        if action == "read":
            assert handle.pread(length, offset) == expected[offset:offset + length]
        elif action == "write":
            expected[offset:offset + length] = data = generator.randbytes(length)
            handle.pwrite(data, offset, nbd.CMD_FLAG_FUA)
        else:
            expected[offset:offset + length] = bytes(length)
            getattr(handle, action)(length, offset)
    handle.flush()
    assert handle.pread(len(expected), 0) == expected


def test_handshake_of_the_kernel_client(uri):
    """Without fixed newstyle, libnbd sends NBD_OPT_EXPORT_NAME, as old nbd-client versions do."""
    handle = nbd.NBD()
    handle.set_handshake_flags(0)
    handle.connect_uri(uri)
    handle.pwrite(b"x" * 512, 512)
    assert handle.pread(1024, 0) == bytes(512) + b"x" * 512


@pytest.mark.parametrize("options", [
    {"rw": "write", "bs": "512", "size": "2M", "iodepth": 32},
    {"rw": "randwrite", "bs": "512", "size": "1M", "iodepth": 32},
    {"rw": "write", "bs": "64M", "iodepth": 2},
], ids=["sequential-sectors", "random-sectors", "largest-payload"])
def test_fio_verifies(uri, options):
    with FioJob(uri, bsrange=None, **options) as job:
        report = job.wait_for_report()
    assert report["read"]["io_bytes"] == report["write"]["io_bytes"] > 0


def test_connections_write_different_sectors_of_one_block(uri):
    handles = [connect_nbd(uri) for _ in range(8)]
    for seed in range(20):
        data = generate_data(4096, seed)
        for index, handle in enumerate(handles):
            sector = bytearray(data[index * 512:(index + 1) * 512])
            handle.aio_pwrite(nbd.Buffer.from_bytearray(sector), index * 512, lambda error: 1)
        for handle in handles:
            while handle.aio_in_flight():
                handle.poll(-1)
        assert handles[0].pread(4096, 0) == data


def test_qemu_img_converts_compares_and_maps(uri, sparse_image):
    write_range(connect_nbd(uri), generate_data(MIB), 20 * MIB)
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", sparse_image, uri)
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", sparse_image, uri)
    extents = json.loads(run_tool("qemu-img", "map", "--output=json", "-f", "raw", uri))
    assert [(extent["start"], extent["length"]) for extent in extents if not extent["zero"]] == [
        (0, 3 * MIB), (40 * MIB, 3 * MIB), (VOLUME_SIZE - 3 * MIB, 3 * MIB)]


def test_nbdcopy_round_trip(uri, sparse_image, tmp_path):
    run_tool("nbdcopy", "--flush", sparse_image, uri)
    run_tool("nbdcopy", uri, tmp_path / "copy.raw")
    assert (tmp_path / "copy.raw").read_bytes() == sparse_image.read_bytes()


def test_trim_and_block_status_cover_a_large_volume(shared_cluster, volume_name):
    size = 6 * GIB
    shared_cluster.create_volume(volume_name, size, zone="b")
    uri = shared_cluster.attach_volume(volume_name)
    handle = connect_nbd(uri)

    def list_data_offsets():
        extents = json.loads(run_tool("nbdinfo", "--map", "--json", uri))
        assert sum(extent["length"] for extent in extents) == size
        return [extent["offset"] for extent in extents if extent["type"] == 0]

    write_range(handle, generate_data(MIB), 5 * GIB)
    assert list_data_offsets() == [5 * GIB]
    handle.trim(3 * GIB, 3 * GIB)
    assert list_data_offsets() == []
    assert read_range(handle, MIB, 5 * GIB) == bytes(MIB)


@pytest.mark.sanitize
def test_bad_requests_get_errors_and_change_nothing(uri):
    handle = connect_nbd(uri)
    handle.set_strict_mode(0)
    data = generate_data(4096)
    handle.pwrite(data, VOLUME_SIZE - 4096)
    for send_request, expected_errno in [
        (lambda: handle.pread(2, VOLUME_SIZE - 1), "EINVAL"),
        (lambda: handle.pwrite(b"xx", VOLUME_SIZE - 1), "ENOSPC"),
        (lambda: handle.zero(8192, VOLUME_SIZE - 4096), "ENOSPC"),
        (lambda: handle.trim(8192, 2**64 - 4096), "EINVAL"),
        (lambda: handle.pwrite(b"x", VOLUME_SIZE - 1, 1 << 12), "EINVAL"),
        (lambda: handle.cache(1, 0), "EINVAL"),
    ]:
        with pytest.raises(nbd.Error) as error:
            send_request()
        assert error.value.errno == expected_errno
    assert handle.pread(4096, VOLUME_SIZE - 4096) == data


@pytest.mark.sanitize
@pytest.mark.parametrize("request_bytes", [
    b"not an NBD request, though long enough",
    struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 4096) + b"x" * 4095,
    struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 2**32 - 1) + b"x" * 4096,
], ids=["wrong-magic", "truncated-write", "oversized-write"])
def test_broken_stream_is_closed_and_writes_nothing(uri, request_bytes):
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(30)
        client.connect(unquote(uri.partition("socket=")[2]))
        client.sendall(struct.pack(">IQII", 3, 0x49484156454F5054, 1, 0) + request_bytes)
        client.shutdown(socket.SHUT_WR)
        greeting_size, export_reply_size = 18, 10
        assert len(client.makefile("rb").read()) == greeting_size + export_reply_size
    assert read_range(connect_nbd(uri), 4096) == bytes(4096)

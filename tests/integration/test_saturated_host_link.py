"""Volumes that together fill the link of their compute host."""

import json
import os
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from harness import MIB, connect_nbd, generate_data, write_range
from harness.known_issue import check_promise, mark_known_issue
from harness.zone_load import attach_volumes

VOLUME_COUNT = 30
LINK_BITS_PER_SECOND = 100_000_000
AVAILABLE_ALGORITHMS = Path("/proc/sys/net/ipv4/tcp_available_congestion_control").read_text()

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def set_congestion_control(cluster, algorithm):
    for process in cluster.list_processes("server"):
        prefix = ["ip", "-n", process.namespace]
        (route,) = json.loads(
            subprocess.check_output([*prefix, "-j", "route", "show", "default"], timeout=30))
        subprocess.run([*prefix, "route", "change", "default", "via", route["gateway"],
                        "congctl", algorithm], check=True, timeout=30)


def limit_link_to_agent(cluster):
    prefix = ["ip", "netns", "exec", cluster.get_router_namespace()]
    routes = subprocess.check_output(
        [*prefix, "ip", "-j", "route", "get", cluster.get_process("agent-1").host], timeout=30)
    subprocess.run([*prefix, "tc", "qdisc", "replace", "dev", json.loads(routes)[0]["dev"], "root",
                    "tbf", "rate", f"{LINK_BITS_PER_SECOND}bit", "burst", "256k",
                    "latency", "50ms"], check=True, timeout=30)


def check_shares(start_cluster, algorithm, seconds, snapshot_count=0):
    cluster = start_cluster(netns=True, servers_per_zone=10, shards=2, set="agent.thread_count=1")
    set_congestion_control(cluster, algorithm)
    handles = [connect_nbd(volume["nbd_uri"])
               for volume in attach_volumes(cluster, VOLUME_COUNT, 2 * MIB)]
    for handle in handles:
        write_range(handle, generate_data(2 * MIB))
    for index in range(snapshot_count):
        name = f"volume-{index}@base"
        cluster.cli.run("snapshot", "create", name)
        handles.append(
            connect_nbd(cluster.cli.run("volume", "attach", name, "--read-only")["nbd_uri"]))
    fair_interval_seconds = len(handles) * MIB * 8 / LINK_BITS_PER_SECOND
    limit_link_to_agent(cluster)
    buffer = nbd.Buffer(MIB)
    cookies = {(handle, offset): handle.aio_pread(buffer, offset)
               for handle in handles for offset in (0, MIB)}
    started_at = time.monotonic()
    reply_times = dict.fromkeys(handles, started_at)
    while (now := time.monotonic()) < started_at + seconds:
        for (handle, offset), cookie in cookies.items():
            while handle.poll(0):
                pass
            if handle.aio_command_completed(cookie):
                reply_times[handle] = now
                cookies[handle, offset] = handle.aio_pread(buffer, offset)
        wait_seconds = now - min(reply_times.values())
        check_promise(wait_seconds < 3 * fair_interval_seconds,
                      f"a volume has had no reply for {wait_seconds:.1f} s")
        time.sleep(0.01)


def test_each_volume_gets_a_third_of_its_fair_share_of_a_saturated_link(start_cluster):
    check_shares(start_cluster, "cubic", seconds=120)


@mark_known_issue("Readers of snapshots take a saturated host link from the volumes")
def test_each_volume_gets_that_share_beside_readers_of_snapshots(start_cluster):
    check_shares(start_cluster, "cubic", seconds=120, snapshot_count=10)


@pytest.mark.skipif("bbr" not in AVAILABLE_ALGORITHMS.split(), reason="the kernel lacks BBR")
@mark_known_issue("With BBR, a volume can wait over 10 s when its host's link becomes saturated")
def test_each_volume_gets_that_share_with_bbr(start_cluster):
    # The long wait follows most first bursts, but not all.
    for _ in range(6):
        check_shares(start_cluster, "bbr", seconds=20)

"""Observes one machine's network: its recovery traffic, and when its links return."""

import ctypes
import math
import select
import socket
import struct
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from scenarios.machines.records import append_record, get_time
from scenarios.network import ETHERNET_HEADER_SIZE

SLOTS_PER_SECOND = 20
PROBE_PORT = 7999
OUTAGE_SECONDS = 0.5

# From the Linux headers.
ETH_P_ALL, ETH_P_IP = 0x0003, 0x0800
SO_ATTACH_FILTER, SO_RCVBUFFORCE, SO_TIMESTAMP = 26, 33, 29
SOL_PACKET, PACKET_STATISTICS = 263, 6
SKF_AD_PROTOCOL, SKF_AD_PKTTYPE = 0xfffff000, 0xfffff004


def open_capture(first_port: int, last_port: int) -> socket.socket:
    """Returns a socket that receives 4 bytes of each outgoing TCP packet from or to those ports."""
    # Classic BPF: (opcode, jump if true, jump if false, operand).
    instructions = [
        (0x20, 0, 0, SKF_AD_PKTTYPE), (0x15, 0, 12, socket.PACKET_OUTGOING),
        (0x20, 0, 0, SKF_AD_PROTOCOL), (0x15, 0, 10, ETH_P_IP),
        (0x30, 0, 0, 9), (0x15, 0, 8, socket.IPPROTO_TCP),
        (0xb1, 0, 0, 0),  # The length of the IP header.
        (0x48, 0, 0, 0), (0x35, 0, 1, first_port), (0x25, 0, 3, last_port),
        (0x48, 0, 0, 2), (0x35, 0, 2, first_port), (0x25, 1, 0, last_port),
        (0x06, 0, 0, 4), (0x06, 0, 0, 0)]
    program = ctypes.create_string_buffer(
        b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
    capture.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                       struct.pack("HP", len(instructions), ctypes.addressof(program)))
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    return capture


def meter_traffic(zone: str, ports: Sequence[int], interface: str, output_directory: Path) -> None:
    """Records the bytes that this machine sends from or to the recovery `ports`, until killed.

    On a compute host, those are the second hop of the relay.
    """
    capture = open_capture(*ports)
    capture.bind((interface, ETH_P_ALL))
    while True:
        time.sleep(0.25)
        sizes: dict[int, int] = {}
        clock_step = time.time() - get_time()
        while select.select([capture], [], [], 0)[0]:
            header, ((_, _, timestamp),), _, _ = capture.recvmsg(4, 64)
            seconds, microseconds = struct.unpack("ll", timestamp)
            slot = math.floor((seconds + microseconds / 1e6 - clock_step) * SLOTS_PER_SECOND)
            sizes[slot] = sizes.get(slot, 0) + int.from_bytes(header[2:]) + ETHERNET_HEADER_SIZE
        _, missed_count = struct.unpack("II", capture.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
        if sizes:
            append_record(output_directory, "traffic", zone=zone, sizes=list(sizes.items()),
                          missed_count=missed_count)


def probe_links(server: Any, hosts: Sequence[str], seconds: float, output_directory: Path) -> None:
    """Exchanges datagrams with the same command on `hosts`, and records the end of each outage."""
    addresses = [(socket.gethostbyname(host), PROBE_PORT) for host in hosts]
    last_heartbeat_at: dict[str, float] = {}
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind((server["address"].rpartition(":")[0], PROBE_PORT))
        for _ in range(round(seconds * SLOTS_PER_SECOND)):
            for address in addresses:
                probe.sendto(server["name"].encode(), address)
            deadline = get_time() + 1 / SLOTS_PER_SECOND
            while select.select([probe], [], [], max(0, deadline - get_time()))[0]:
                sender, now = probe.recv(256).decode(), get_time()
                if now - last_heartbeat_at.get(sender, 0) > OUTAGE_SECONDS:
                    append_record(output_directory, "link", time=now,
                                  servers=[sender, server["name"]])
                last_heartbeat_at[sender] = now

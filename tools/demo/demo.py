#!/usr/bin/python3
"""Kills the primary of a volume under a writing NBD client, then verifies every block."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import nbd

MIB = 1024 * 1024
BLOCK_SIZE = 4096
VOLUME_SIZE = 64 * MIB
LOAD_SECONDS = 1.0
RECOVERY_TIMEOUT_SECONDS = 60


class DemoError(Exception):
    pass


class Demo:
    def __init__(self, executable: str, directory: Path) -> None:
        self.executable = executable
        self.directory = str(directory)
        self.environment = os.environ | {"BULKHEAD_CONFIG": str(directory / "client.toml")}
        self.handle = nbd.NBD()
        self.expected_data = bytearray(os.urandom(VOLUME_SIZE))

    def run_quietly(self, *arguments: str) -> str:
        result = subprocess.run(
            [self.executable, *arguments], env=self.environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise DemoError(f"`bulkhead {' '.join(arguments)}` failed:\n{result.stderr}")
        return result.stdout.strip()

    def run_and_show(self, *arguments: str) -> str:
        print(f"$ bulkhead {' '.join(arguments)}", flush=True)
        output = self.run_quietly(*arguments)
        print(*(f"  {line}" for line in output.splitlines()), sep="\n", flush=True)
        return output

    def run_for_json(self, *arguments: str) -> Any:
        return json.loads(self.run_quietly(*arguments, "--json"))

    def write_random_block(self) -> float:
        """Returns the seconds until the write was acknowledged."""
        offset = random.randrange(0, VOLUME_SIZE, BLOCK_SIZE)
        block = bytearray(os.urandom(BLOCK_SIZE))
        start = time.monotonic()
        cookie = self.handle.aio_pwrite(nbd.Buffer.from_bytearray(block), offset)
        while not self.handle.aio_command_completed(cookie):
            if time.monotonic() - start > RECOVERY_TIMEOUT_SECONDS:
                raise DemoError(f"a write was not acknowledged in {RECOVERY_TIMEOUT_SECONDS} s")
            self.handle.poll(100)
        self.expected_data[offset:offset + BLOCK_SIZE] = block
        return time.monotonic() - start

    def write_random_blocks(self) -> list[float]:
        """Keeps writing for LOAD_SECONDS after the first write, and returns all latencies."""
        latencies = [self.write_random_block()]
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            latencies.append(self.write_random_block())
        return latencies

    def kill_primary(self) -> str:
        name: str = self.run_for_json("volume", "show", "a/demo")["primary"]
        processes = self.run_for_json("dev", "status", "--dir", self.directory)["processes"]
        pid = next(process["pid"] for process in processes if process["name"] == name)
        print(f"$ kill -9 {pid}  # {name}", flush=True)
        os.kill(pid, signal.SIGKILL)
        return name

    def verify_data(self) -> None:
        for offset in range(0, VOLUME_SIZE, MIB):
            if self.handle.pread(MIB, offset) != self.expected_data[offset:offset + MIB]:
                raise DemoError(f"the 1 MiB at offset {offset} differs from what was written")

    def run(self) -> None:
        print("1. Start a region of three zones on this machine")
        self.run_and_show("dev", "up", "--dir", self.directory)

        print("\n2. Create a volume, attach it and fill it over NBD")
        self.run_and_show("volume", "create", "demo", "--zone", "a", "--size", "64MiB")
        self.handle.connect_uri(self.run_and_show("volume", "attach", "demo"))
        for offset in range(0, VOLUME_SIZE, MIB):
            self.handle.pwrite(self.expected_data[offset:offset + MIB], offset)
        before = sorted(self.write_random_blocks())
        print(f"Wrote 64 MiB, then {len(before)} random blocks with a median latency of "
              f"{before[len(before) // 2] * 1000:.2f} ms.")

        print("\n3. Kill the primary and keep writing")
        killed_server = self.kill_primary()
        after = self.write_random_blocks()
        print(f"{len(after)} more writes were acknowledged, and none failed.")

        print("\n4. The mirror took over, and the volume was copied to a new mirror")
        self.run_and_show("volume", "show", "demo")
        self.run_and_show("recovery", "status", "--zone", "a")
        volume = self.run_for_json("volume", "show", "a/demo")
        if killed_server in (volume["primary"], volume["mirror"]):
            raise DemoError(f"the volume still has a replica on {killed_server}")

        print("\n5. Read everything back")
        self.verify_data()
        self.handle.shutdown()
        print("All 64 MiB match what was written.")
        print(f"\nWrite stall: {max(after):.2f} s (detection, failover and a full copy).")

    def stop_cluster(self) -> None:
        if Path(self.directory, "cluster.json").exists():
            self.run_quietly("dev", "down", "--dir", self.directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bulkhead", default="bulkhead", help="path of the bulkhead program")
    executable = parser.parse_args().bulkhead
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory(prefix="bulkhead-demo-") as directory:
            demo = Demo(executable, Path(directory))
            try:
                demo.run()
            finally:
                demo.stop_cluster()
    except (DemoError, nbd.Error, FileNotFoundError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("Interrupted. The cluster is stopped and deleted.")
    print("The cluster is stopped and deleted.")


if __name__ == "__main__":
    main()

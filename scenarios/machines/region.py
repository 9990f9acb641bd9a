"""Generates a region with several servers on each machine, which an inventory cannot describe."""

import json
import subprocess
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from harness import BINARY_DIRECTORY

# Server i of a machine listens on these ports plus i.
FIRST_PORT, FIRST_RECOVERY_PORT = 8000, 9000
MAX_SERVERS_PER_HOST = FIRST_RECOVERY_PORT - FIRST_PORT


def format_toml_lines(table: Mapping[str, Any], prefix: str = "") -> Iterator[str]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from format_toml_lines(value, f"{prefix}{json.dumps(key)}.")
        else:
            yield f"{prefix}{json.dumps(key)} = {json.dumps(value)}\n"


def generate_region(
    inventory: Any, directory: Path, servers_per_host: int, server_settings: Mapping[str, Any]
) -> None:
    """Server i of HOST is named server-si-HOST, and its files are in hosts/HOST/server-i."""
    if not 1 <= servers_per_host <= MAX_SERVERS_PER_HOST:
        raise ValueError(
            f"servers_per_host is {servers_per_host}, outside 1 to {MAX_SERVERS_PER_HOST}")
    servers = []
    for zone in inventory["zones"].values():
        for rack, hosts in zone["racks"].items():
            rack_servers = [(host, index) for host in hosts for index in range(servers_per_host)]
            zone["racks"][rack] = [f"s{index}-{host}" for host, index in rack_servers]
            servers += rack_servers
    directory.mkdir(mode=0o700, parents=True)
    inventory_path = directory / "inventory.toml"
    inventory_path.write_text("".join(format_toml_lines(inventory)))
    subprocess.run([BINARY_DIRECTORY / "bulkhead", "region", "generate", "--inventory",
                    inventory_path, "--dir", directory], check=True)
    for host, index in servers:
        source = directory / "hosts" / f"s{index}-{host}"
        (directory / "hosts" / host).mkdir(exist_ok=True)
        daemon = (source / "server").rename(directory / "hosts" / host / f"server-{index}")
        source.rmdir()
        config = tomllib.loads((daemon / "config.toml").read_text())
        config |= {"address": f"{host}:{FIRST_PORT + index}",
                   "recovery_address": f"{host}:{FIRST_RECOVERY_PORT + index}",
                   "data_path": f"{config['data_path']}-{config['name']}", **server_settings}
        if index > 0:
            config.pop("metrics_address", None)
        elif "metrics_address" in config:
            config["metrics_address"] = config["metrics_address"].removeprefix("s0-")
        (daemon / "config.toml").write_text("".join(format_toml_lines(config)))

"""Samples what one machine's processors, network and disk do."""

import os
import time
from pathlib import Path

from scenarios.machines.host import Host, find_pid, read_config
from scenarios.machines.records import append_record, get_time

SAMPLE_INTERVAL_SECONDS = 0.5
SECTOR_SIZE = 512
PROCESSOR_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_counters(pid: int, interface: str, device_path: Path) -> dict[str, float]:
    """All are cumulative: seconds, or bytes."""
    tick_rate = os.sysconf("SC_CLK_TCK")
    ticks = Path("/proc/stat").read_text().split()[1:]
    daemon = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    disk = (device_path / "stat").read_text().split()
    network = Path("/sys/class/net", interface, "statistics")
    return {state: int(count) / tick_rate for state, count in zip(PROCESSOR_STATES, ticks)} | {
        "daemon": (int(daemon[11]) + int(daemon[12])) / tick_rate,
        "disk_busy": int(disk[9]) / 1000,
        "read_bytes": int(disk[2]) * SECTOR_SIZE, "written_bytes": int(disk[6]) * SECTOR_SIZE,
        "sent_bytes": int((network / "tx_bytes").read_text()),
        "received_bytes": int((network / "rx_bytes").read_text())}


def sample_usage(host: Host, interface: str, seconds: float, output_directory: Path) -> None:
    """The machine must run one server."""
    (daemon,) = host.list_daemons(["server"])
    config, pid = read_config(daemon), find_pid(daemon, output_directory)
    if pid is None:
        raise RuntimeError(f"the server of {daemon} is not running")
    device = Path(config["data_path"]).stat().st_dev
    device_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
    deadline = get_time() + seconds
    while get_time() < deadline:
        counters = read_counters(pid, interface, device_path)
        append_record(output_directory, "usage", server=config["name"], time=round(get_time(), 3),
                      **counters)
        time.sleep(SAMPLE_INTERVAL_SECONDS)

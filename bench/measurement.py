import json
import multiprocessing
import os
import signal
import statistics
import subprocess
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

from harness import KIB, MIB, Cli, Cluster
from harness.api import Api

Result = TypeVar("Result")


@dataclass(frozen=True)
class Job:
    name: str
    pattern: str  # As fio's `rw`.
    request_size: int
    volume_count: int
    queue_depth: int
    is_skewed: bool = False
    range_size: int | None = None  # Confines the job to the start of each volume.
    fio_options: tuple[str, ...] = ()

    @property
    def is_write(self) -> bool:
        return "write" in self.pattern or self.pattern == "randrw"

    @property
    def is_portable(self) -> bool:
        """Whether O_DIRECT files and the load generator can run it too."""
        return self.request_size % (4 * KIB) == 0 and not (self.range_size or self.fio_options)


@dataclass(frozen=True)
class Sample:
    iops: float
    mean_us: float
    p99_us: float
    p999_us: float
    max_us: float
    server_cpu_us: float | None = None  # For each request, over all servers.
    # For each request, and for a write also for each replica.
    written_block_count: float | None = None
    disk_request_count: float | None = None


def run_fio(job: Job, targets: Sequence[str], seconds: float, *options: str) -> Sample:
    """`targets` has one fio option for each volume, which names its file or URI."""
    command = [
        "fio", "--output-format=json", "--thread", "--group_reporting", "--lat_percentiles=1",
        "--randrepeat=0", "--norandommap", "--time_based", f"--runtime={round(seconds * 1000)}ms",
        f"--rw={job.pattern}", f"--bs={job.request_size}", f"--iodepth={job.queue_depth}",
        *job.fio_options, *options]
    if job.is_skewed:
        command.append("--random_distribution=zipf:0.99")
    if job.range_size:
        command.append(f"--size={job.range_size}")
    for index, target in enumerate(targets[:job.volume_count]):
        command += [f"--name=job{index}", target]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    report = json.loads(output[output.index("{"):])["jobs"][0]["write" if job.is_write else "read"]
    latency = report["lat_ns"]
    return Sample(report["iops"], latency["mean"] / 1000, latency["percentile"]["99.000000"] / 1000,
                  latency["percentile"]["99.900000"] / 1000, latency["max"] / 1000)


def run_with_build(build_directory: Path, function: Callable[[], Result]) -> Result:
    """The harness chooses its binaries when it is imported, so each run has a new process."""
    os.environ["BULKHEAD_BUILD_DIRECTORY"] = str(build_directory.resolve())
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), signal.signal,
                             (signal.SIGTERM, signal.default_int_handler)) as executor:
        return executor.submit(function).result()


def load_api(cluster: Cluster) -> Api:
    """The responses of an older version do not match the current OpenAPI document."""
    return replace(Api.load(cluster.config_path), validates_responses=False)


def set_standbys(cluster: Cluster, is_enabled: bool) -> None:
    """Earlier versions have a higher default threshold, and version 0.1.0 refuses the field."""
    threshold = {"standby_threshold_bytes": MIB} if is_enabled else {}
    load_api(cluster).call(
        "PATCH", "/v1/zones/a/recovery", {"is_standby_enabled": is_enabled, **threshold})


def has_purge_option(cli: Cli) -> bool:
    """Before version 0.3.0, every delete was a purge, and the option is refused."""
    return "--purge" in cli.run_text("volume", "delete", "--help")


def get_cpu_seconds(pids: Iterable[int]) -> float:
    """Includes the io_uring worker threads."""
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def get_written_bytes(pids: Iterable[int]) -> int:
    """Counts what reaches a block device, and so nothing on tmpfs."""
    lines = [line for pid in pids for line in Path(f"/proc/{pid}/io").read_text().splitlines()]
    return sum(int(line.split()[1]) for line in lines if line.startswith("write_bytes:"))


def get_resident_mib(pid: int) -> float:
    page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE") / MIB


def format_range(values: Sequence[float]) -> str:
    """The median, and the range in parentheses."""
    def format_value(value: float) -> str:
        return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

    low, median, high = map(format_value, (min(values), statistics.median(values), max(values)))
    return f"{median} ({low}-{high})" if len(values) > 1 else median


def print_row(*cells: str) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)


def print_header(*cells: str) -> None:
    print_row(*cells)
    print("|---" * len(cells) + "|")

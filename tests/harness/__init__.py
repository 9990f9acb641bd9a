"""Drives local clusters through the command line, for tests, scenarios and benchmarks."""

from harness.cli import BINARY_DIRECTORY, REPOSITORY_ROOT, Cli, CliError
from harness.cluster import Cluster, Process
from harness.fio import FioJob
from harness.nbd_client import connect_nbd, generate_data, poll_command, read_range, write_range
from harness.tenant_load import TenantLoad
from harness.waiting import wait_until

KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB

__all__ = [
    "BINARY_DIRECTORY", "GIB", "KIB", "MIB", "REPOSITORY_ROOT", "Cli", "CliError", "Cluster",
    "FioJob", "Process", "connect_nbd", "generate_data", "poll_command", "read_range",
    "TenantLoad", "wait_until", "write_range",
]

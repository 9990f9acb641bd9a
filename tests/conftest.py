"""Options and fixtures that control the timing of all process tests."""

import os
from collections.abc import Iterator

import pytest

from harness.process_delays import delay_processes


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--delay-seed", type=int,
        help="pause random daemons for two seconds each, except in exclusive tests")


def list_reserved_cores() -> list[int]:
    """Divides the cores evenly among pytest's workers."""
    cores = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    share = len(cores) // worker_count
    return cores[worker_index * share:(worker_index + 1) * share] or cores


@pytest.fixture(autouse=True)
def control_timing(request: pytest.FixtureRequest) -> Iterator[None]:
    seed = request.config.getoption("--delay-seed")
    if request.node.get_closest_marker("exclusive"):
        all_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, list_reserved_cores())  # The test's processes inherit it.
        yield
        os.sched_setaffinity(0, all_cores)
    elif seed is not None:
        with delay_processes(f"{seed} {request.node.nodeid}"):
            yield
    else:
        yield

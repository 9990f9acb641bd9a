"""Pauses daemons at random, to show that a test's result does not depend on scheduling."""

import contextlib
import os
import random
import signal
import threading
from collections.abc import Iterator

from harness.cli import CliError
from harness.cluster import Cluster, is_paused

# Longer than the failure detector's timeout, so a delay can cause a failover and a copy.
DELAY_SECONDS = 2
MAX_INTERVAL_SECONDS = 3


def delay_one_process(
    generator: random.Random, cluster: Cluster, has_ended: threading.Event
) -> None:
    processes = [process for process in cluster.list_processes() if process.pid]
    if not processes:
        return
    # Servers decide most results, and are a minority of the processes.
    weights = [4 if process.role == "server" else 1 for process in processes]
    (process,) = generator.choices(processes, weights)
    assert process.pid is not None
    # The lock keeps this from resuming a process that the test pauses meanwhile.
    with cluster.signal_lock:
        if is_paused(process.pid):
            return
        print(f"delaying {process.name}")
        os.kill(process.pid, signal.SIGSTOP)
        has_ended.wait(DELAY_SECONDS)
        os.kill(process.pid, signal.SIGCONT)


@contextlib.contextmanager
def delay_processes(seed: str) -> Iterator[None]:
    """Delays one process of a running cluster at a time, for the duration of the context."""
    generator = random.Random(seed)
    has_ended = threading.Event()

    def run() -> None:
        while not has_ended.wait(generator.uniform(0, MAX_INTERVAL_SECONDS)):
            if clusters := list(Cluster.running_clusters):
                # The test may stop the process or the cluster at any moment.
                with contextlib.suppress(ProcessLookupError, CliError):
                    delay_one_process(generator, generator.choice(clusters), has_ended)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()

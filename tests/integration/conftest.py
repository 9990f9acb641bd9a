import itertools
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from harness import Cluster
from harness.packages import MissingProgramError, install_conda_packages
from harness.s3_server import S3Server

QUOTED_LOG_LINE_COUNT = 15


def destroy_clusters(clusters: list[Cluster]) -> None:
    """Fails if a daemon crashed. pytest shows the printed logs only for a failed test."""
    crashes = []
    for cluster in clusters:
        if (cluster.directory / "cluster.json").exists():
            cluster.stop()
        crashes += cluster.find_crashes()
        for name, log in cluster.read_logs().items():
            if "etcd" not in name:
                print(f"--- {name}", *log.splitlines()[-QUOTED_LOG_LINE_COUNT:], sep="\n")
        cluster.destroy()
    assert not crashes


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts a cluster with the given `dev up` options. By default it has one zone."""
    clusters = []
    numbers = itertools.count(1)

    def start(directory: Path | None = None, **options: Any) -> Cluster:
        directory = directory or tmp_path / f"cluster-{next(numbers)}"
        cluster = Cluster(directory, **({"zones": 1} | options))
        clusters.append(cluster)
        cluster.start()
        return cluster

    yield start
    destroy_clusters(clusters)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Zone a with four servers, for one test."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Zones a, b and c, for tests that inject no fault and use volume names of their own."""
    cluster = Cluster(tmp_path_factory.mktemp("shared"), servers_per_zone=3)
    try:
        cluster.start()
        yield cluster
    finally:
        destroy_clusters([cluster])


@pytest.fixture
def s3_server(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[S3Server]:
    """The test's environment names it as the S3 endpoint."""
    try:
        server = S3Server(tmp_path / "s3")
    except MissingProgramError as error:
        if os.environ.get("BULKHEAD_REQUIRE_S3"):
            raise
        pytest.skip(str(error))
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    with server:
        yield server
    shutil.rmtree(server.directory / "data")


@pytest.fixture
def orchestrator_directory() -> Path:
    """The programs of Kubernetes and Nomad."""
    try:
        return install_conda_packages("orchestrators", [
            "kubernetes-server=1.34", "kubernetes-node=1.34", "kubernetes-client=1.34",
            "nomad=1.11"])
    except MissingProgramError as error:
        if os.environ.get("BULKHEAD_REQUIRE_ORCHESTRATORS"):
            raise
        pytest.skip(str(error))


@pytest.fixture
def volume_name(request: pytest.FixtureRequest) -> str:
    """A valid volume name that no other test uses."""
    return f"{request.function.__name__[:50]}-{os.urandom(4).hex()}"

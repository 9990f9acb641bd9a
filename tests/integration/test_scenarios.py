"""Every scenario at the small size, and the controls that show that its checks can fail."""

import json
import os
import subprocess
import sys

import pytest

from harness import REPOSITORY_ROOT
from harness.tmpfs import mount_tmpfs
from scenarios.faults import SCENARIOS

pytestmark = [
    pytest.mark.exclusive,  # Every scenario checks P5.
    pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root"),
]
# Their bugs are in the pacing, the order or the completion of full copies.
CONTROLS_OF_FULL_COPIES = ("isolation-flap", "link-flap", "mass-loss", "placement-outage")


@pytest.fixture
def data_directory(tmp_path):
    """A tmpfs. On a shared disk, any other writer would delay the healthy zones' etcd."""
    directory = tmp_path / "data"
    directory.mkdir()
    with mount_tmpfs(directory, "4g"):
        yield directory


def run_scenario(name, data_directory, output_directory, *options):
    """Returns the exit code, the violated checks and the missed targets, each as "NAME: VALUE"."""
    command = ["-m", "scenarios", name, "--data-directory", data_directory,
               "--output-directory", output_directory, *options]
    with subprocess.Popen([sys.executable, *command], cwd=REPOSITORY_ROOT) as process:
        try:
            process.wait(timeout=900)
        except subprocess.TimeoutExpired:
            # SIGKILL would leave the cluster behind.
            process.terminate()
            raise
    result = json.loads((output_directory / "result.json").read_text())
    assert "<svg" in (output_directory / "report.html").read_text()
    violated, missed = (
        [f"{criterion['name']}: {criterion['value']}"
         for criterion in result[kind] if not criterion["is_met"]]
        for kind in ("checks", "targets"))
    return process.returncode, violated, missed


# The soak takes 90 minutes.
@pytest.mark.parametrize("name", [name for name in SCENARIOS if name != "soak"])
def test_scenario_violates_no_promise(data_directory, name):
    output_directory = REPOSITORY_ROOT / "results" / f"{name}-small"
    exit_code, violated, _ = run_scenario(name, data_directory, output_directory)
    assert (exit_code, violated) == (0, [])


@pytest.mark.parametrize("name, variant", [
    ("random-faults", "some-standbys"),
    ("random-faults", "no-standbys"),
    ("server-failure", "no-standbys"),
    ("link-flap", "no-standbys"),
    ("isolation-flap", "no-standbys"),
    ("mass-loss", "no-standbys"),
    ("link-cut", "no-standbys"),
    ("placement-outage", "no-standbys"),
])
def test_scenario_with_full_copies_violates_no_promise(data_directory, name, variant):
    output_directory = REPOSITORY_ROOT / "results" / f"{name}-small-{variant}"
    exit_code, violated, _ = run_scenario(
        name, data_directory, output_directory, f"--variant={variant}")
    assert (exit_code, violated) == (0, [])


def test_domain_loss_without_labels_loses_both_replicas(data_directory, tmp_path):
    exit_code, violated, _ = run_scenario(
        "domain-loss", data_directory, tmp_path, "--variant=no-domains")
    assert exit_code == 1
    assert [name.split(":")[0] for name in violated] == [
        "volumes that lost both replicas", "reads resume before the domain returns"]


@pytest.mark.parametrize("name, bugs, expected_prefixes", [
    ("isolation-flap", "naive_recovery", ["P4", "recovery traffic after the heal"]),
    ("link-flap", "naive_recovery", ["bytes copied or rejoined"]),
    ("mass-loss", "ignore_grant_rate", ["P4"]),
    ("sick-zone", "shared_worker_pool", ["P5"]),
    # Without the second bug, the write already waits for the mirror's confirmation.
    ("server-failure", "acknowledge_without_mirror log_write_under_lease", ["P3"]),
    ("placement-outage", "promote_incomplete_copy forget_placed_pairs",
     ["P1", "create backlog: duplicate creates"]),
    ("link-cut", "catch_up_without_data", ["P1"]),
])
def test_injected_bug_fails_its_check(data_directory, tmp_path, name, bugs, expected_prefixes):
    options = [f"--inject-bug={bug}" for bug in bugs.split()]
    if name in CONTROLS_OF_FULL_COPIES:
        options.append("--variant=no-standbys")
    if name == "placement-outage":
        # Servers keep the former member of a volume whose members differ. After about 50 races,
        # those copies fill the zone, and each further race waits for space.
        options.append("--races=20")
    exit_code, violated, missed = run_scenario(name, data_directory, tmp_path, *options)
    assert exit_code == 1
    for prefix in expected_prefixes:
        assert any(criterion.startswith(prefix) for criterion in violated + missed)

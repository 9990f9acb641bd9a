"""What release 0.5.0 left behind: a standby with data that was zeroed, and members that differ."""

import nbd
import pytest

from harness import BINARY_DIRECTORY, KIB, MIB, Cli, connect_nbd, generate_data, poll_command
from harness import read_range, wait_until, write_range
from harness.etcd_loss import list_names
from harness.metrics import read_metrics

RELEASED_PROGRAM = BINARY_DIRECTORY.parent / "releases" / "0db2700d" / "bulkhead"
pytestmark = pytest.mark.skipif(not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")

ZEROED_SIZE = 256 * KIB
INITIAL_SIZE = 8 * MIB
MAX_ATTEMPT_COUNT = 5


def explain_volume(cluster, name):
    return cluster.cli.run("volume", "explain", name)


def get_standby_status(cluster, name):
    return explain_volume(cluster, name)["standby_status"] or {}


def wait_for_current_standby(cluster, name):
    def is_current():
        status = get_standby_status(cluster, name)
        return status.get("state") == "current" and status["is_consistent"]

    wait_until(is_current, "the standby is current", 120)


def zero_range(handle):
    assert poll_command(handle, handle.aio_zero(ZEROED_SIZE, 0), 60)


def try_build_wrong_standby(cluster, name, image_path):
    """Zeroes a chunk twice beside the last pass, and stops the standby between the two trims."""
    cluster.cli.run("recovery", "set-budget", "--zone", "a", "20%", "--copy-limit", "2MiB/s")
    volume = cluster.create_volume(name, 32 * MIB)
    handle = connect_nbd(cluster.attach_volume(name))
    write_range(handle, generate_data(INITIAL_SIZE))
    wait_until(lambda: get_standby_status(cluster, name).get("missing_bytes", INITIAL_SIZE)
               < INITIAL_SIZE - MIB, "the standby has the first chunk", 120)
    zero_range(handle)
    write_range(handle, generate_data(12 * MIB, seed=1), 16 * MIB)
    zero_range(handle)

    def has_begun_stream():
        status = get_standby_status(cluster, name)
        return status.get("state") in ("lagging", "current") and status["missing_bytes"] < 9 * MIB

    wait_until(has_begun_stream, "the stream has passed the first trim", 120)
    standby = explain_volume(cluster, name)["standby_server"]
    cluster.restart_processes(standby)
    cluster.set_budget("20%")
    write_range(handle, generate_data(4 * KIB), MIB)
    wait_for_current_standby(cluster, name)
    cluster.stop_processes(standby)
    export = cluster.cli.try_run("volume", "export", volume["id"], "--output", image_path,
                                 "--disk", cluster.get_process(standby).data_directory / "disk")
    cluster.start_processes(standby)
    is_wrong = export.returncode == 0 and any(image_path.read_bytes()[:ZEROED_SIZE])
    return handle if is_wrong else None


@pytest.fixture
def wrong_standby(start_cluster, tmp_path):
    """A zone of 0.5.0, a volume whose standby is wrong, and its handle."""
    cluster = start_cluster(program=RELEASED_PROGRAM, servers_per_zone=3, server_capacity="256MiB",
                            metrics=True)
    # The release's bug is a race, which a stalled machine can miss.
    for name in (f"db-{index}" for index in range(MAX_ATTEMPT_COUNT)):
        if handle := try_build_wrong_standby(cluster, name, tmp_path / name):
            wait_for_current_standby(cluster, name)
            return cluster, name, handle
    pytest.fail("release 0.5.0 has built no wrong standby")


def upgrade_processes(cluster, *roles):
    """Copies wait meanwhile, so that no restart makes the standby a member."""
    names = list_names(cluster, *roles)
    cluster.set_budget("0")
    cluster.cli = Cli(cluster.config_path)
    for name in names:
        cluster.stop_processes(name)
        cluster.start_processes(name)
    wait_until(lambda: cluster.cli.try_run(
        "recovery", "set-budget", "--zone", "a", "20%").returncode == 0, "copies may run", 60)


def sum_metric(cluster, metric_name):
    return sum(read_metrics(cluster, server)[f"server_{metric_name}"]
               for server in list_names(cluster, "server"))


def read_from_each_member(cluster, name, handle):
    primary = cluster.wait_for_health(name)["primary"]
    contents = [read_range(handle, ZEROED_SIZE)]
    cluster.cli.run("server", "maintenance", primary, "--zone", "a", "--restart-only")
    wait_until(lambda: cluster.get_volume(name)["primary"] != primary, "the roles are swapped", 60)
    return [*contents, read_range(handle, ZEROED_SIZE)]


def replace_primary(cluster, name, handle):
    primary = cluster.wait_for_health(name)["primary"]
    cluster.kill_processes(primary)
    write_range(handle, generate_data(4 * KIB), MIB)
    cluster.wait_for_health(name, excluded_server=primary)
    return primary


@pytest.mark.parametrize("is_complete", [False, True], ids=["in_the_remirror", "in_the_background"])
def test_wrong_standby_is_corrected_before_it_becomes_a_member(wrong_standby, is_complete):
    cluster, name, handle = wrong_standby
    # Controllers of 0.5.0 hold the feature level, and with it the background comparison.
    other_roles = ["controller", "placement", "api"] if is_complete else []
    upgrade_processes(cluster, "server", *other_roles)
    cluster.wait_for_health(name)
    wait_for_current_standby(cluster, name)
    if is_complete:
        wait_until(lambda: sum_metric(cluster, "uncompared_replicas") == 0, "all are compared", 120)
    replace_primary(cluster, name, handle)
    assert read_from_each_member(cluster, name, handle) == [bytes(ZEROED_SIZE)] * 2


def test_members_that_differ_fail_reads_until_an_operator_chooses(wrong_standby):
    cluster, name, handle = wrong_standby
    cluster.start_processes(replace_primary(cluster, name, handle))
    right_member = cluster.wait_for_health(name)["primary"]
    cluster.cli.run("snapshot", "create", f"{name}@old")
    upgrade_processes(cluster, "controller", "placement", "api", "server")

    conflict_count = ZEROED_SIZE // (4 * KIB) + 1
    wait_until(lambda: sum_metric(cluster, "conflicts") == 2 * conflict_count
               and cluster.get_volume(name)["conflict_count"] == conflict_count,
               "both members report the blocks and the snapshot", 120)
    with pytest.raises(nbd.Error):
        read_range(handle, ZEROED_SIZE)
    assert read_range(handle, 4 * KIB, MIB) == generate_data(4 * KIB)
    attachment = cluster.cli.run("volume", "attach", f"{name}@old", "--read-only")
    snapshot = connect_nbd(attachment["nbd_uri"])
    with pytest.raises(nbd.Error):
        read_range(snapshot, ZEROED_SIZE)
    assert "replicas differ" in cluster.cli.run_failing("snapshot", "create", f"{name}@new")

    cluster.wait_for_health(name)
    choice = ("volume", "resolve-conflicts", name, "--keep")
    assert "--accept-data-loss" in cluster.cli.run_failing(*choice, right_member)
    assert "is no member" in cluster.cli.run_failing(*choice, "a-server-9", "--accept-data-loss")
    cluster.cli.run(*choice, right_member, "--accept-data-loss")
    assert sum_metric(cluster, "conflicts") == 0
    wait_until(lambda: cluster.cli.run("snapshot", "list", name)["snapshots"][0]["health"]
               == "healthy", "the other member has fetched the snapshot", 60)
    assert read_range(snapshot, ZEROED_SIZE) == bytes(ZEROED_SIZE)
    assert read_from_each_member(cluster, name, handle) == [bytes(ZEROED_SIZE)] * 2

"""Copies and repairs between servers of this release and of 0.4.0, at feature level 3."""

import itertools

import nbd
import pytest

from harness import BINARY_DIRECTORY, MIB, Cli, connect_nbd, poll_command, read_range, wait_until
from harness import write_range
from harness.counters import (
    PERSISTENT, check_counters, encode_counter, open_writer, read_counter, write_counters)
from harness.etcd_loss import list_names
from harness.placement import disable_optional_copies
from test_disk_faults import BAD_OFFSET, BLOCK_SIZE, DATA, corrupt_block

RELEASED_PROGRAM = BINARY_DIRECTORY.parent / "releases" / "8bbe6a0d" / "bulkhead"
pytestmark = pytest.mark.skipif(not RELEASED_PROGRAM.exists(), reason="needs `make build-releases`")

ROLES = ("source", "former_member", "target")
with_each_mix = pytest.mark.parametrize(
    "upgraded_roles", [roles for count in (1, 2) for roles in itertools.combinations(ROLES, count)],
    ids="+".join)


class MixedZone:
    """Its control plane and the servers in `upgraded_roles` run this release."""

    def __init__(self, start_cluster, upgraded_roles, **options):
        self.cluster = cluster = start_cluster(
            program=RELEASED_PROGRAM, servers_per_zone=3, server_capacity="32MiB", **options)
        disable_optional_copies(cluster)
        volume = cluster.create_volume("db", 2 * MIB)
        self.handle = connect_nbd(cluster.attach_volume("db"))
        write_range(self.handle, DATA)
        members = [volume["primary"], volume["mirror"]]
        self.source, self.former_member = members
        (self.target,) = set(list_names(cluster, "server")) - set(members)
        self.upgraded_names = {*list_names(cluster, "controller", "placement"),
                               *(getattr(self, role) for role in upgraded_roles)}
        cluster.set_budget("0")
        for name in sorted(self.upgraded_names):
            cluster.stop_processes(name)
            self.start_process(name)
            cluster.wait_for_health("db")
        wait_until(lambda: cluster.cli.try_run(
            "recovery", "set-budget", "--zone", "a", "20%").returncode == 0, "copies may run", 60)

    def start_process(self, name):
        cli = Cli(program=None if name in self.upgraded_names else RELEASED_PROGRAM)
        cli.run("dev", "start", "--dir", self.cluster.directory, name)

    def lose_block_of_both_members(self):
        """The source and the target then have an error marker, and the former member is down."""
        self.cluster.kill_processes(self.former_member)
        corrupt_block(self.cluster, self.source)
        write_range(self.handle, DATA[:BLOCK_SIZE], MIB)
        self.cluster.wait_for_health("db", excluded_server=self.former_member)
        cookie = self.handle.aio_pread(nbd.Buffer(BLOCK_SIZE), BAD_OFFSET)
        assert not poll_command(self.handle, cookie, 1)

    def check_data(self):
        assert read_range(self.handle, MIB + BLOCK_SIZE) == DATA + DATA[:BLOCK_SIZE]


@with_each_mix
def test_former_member_repairs_both_members(start_cluster, upgraded_roles):
    zone = MixedZone(start_cluster, upgraded_roles)
    zone.lose_block_of_both_members()
    zone.start_process(zone.former_member)
    zone.check_data()
    wait_until(lambda: not zone.cluster.cli.run("volume", "explain", "db")["kept_copies"]
               and not zone.cluster.get_volume("db")["bad_block_count"], "both are repaired", 60)
    zone.cluster.kill_processes(zone.former_member, zone.source)
    zone.check_data()


@with_each_mix
def test_copy_onto_the_former_member_keeps_the_lost_block(start_cluster, upgraded_roles):
    zone = MixedZone(start_cluster, upgraded_roles)
    zone.lose_block_of_both_members()
    zone.cluster.kill_processes(zone.source)
    zone.start_process(zone.former_member)
    write_range(zone.handle, DATA[:BLOCK_SIZE], MIB)
    zone.cluster.wait_for_health("db", excluded_server=zone.source)
    zone.check_data()
    zone.cluster.kill_processes(zone.target)
    zone.check_data()


def test_encrypted_connections_carry_data_between_the_releases(start_cluster):
    """The agent and the mirror use OpenSSL's AES-GCM, and the primary may use ipsec-mb's."""
    zone = MixedZone(start_cluster, ["source"], encryption="always")
    write_range(zone.handle, DATA[:BLOCK_SIZE], MIB)
    write_range(zone.handle, DATA)
    zone.check_data()
    zone.cluster.kill_processes(zone.source)
    zone.check_data()


def test_pending_snapshots_complete_and_an_old_agent_never_cuts_a_group(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, servers_per_zone=2)
    old_cli, cli, names = cluster.cli, Cli(cluster.config_path), ("plain", "segmented")
    for name, segment_size in zip(names, (0, MIB)):
        old_cli.run("volume", "create", name, "--zone", "a", "--size", 2 * MIB,
                    "--segment-size", segment_size)
    writers = [open_writer(cluster.attach_volume(name)) for name in names]
    for write in writers:
        write(encode_counter(1))
    cluster.kill_processes("a-server-2")
    for name in names:
        cluster.wait_for_health(name, "degraded")
        assert "is recorded" in old_cli.run_failing("snapshot", "create", f"{name}@old",
                                                    "--retries", 0)

    def upgrade_processes(*process_names):
        cluster.stop_processes(*process_names)
        cli.run("dev", "start", "--dir", cluster.directory, *process_names)

    upgrade_processes(*list_names(cluster, "controller", "placement", "api"))
    create_group = ("snapshot", "create-group", "new", *names, *PERSISTENT)
    assert "need feature level 4" in cli.run_failing(*create_group)
    cluster.start_processes("a-server-2")
    for name in names:
        wait_until(lambda: cli.run("snapshot", "list", name)["snapshots"][0]["health"] == "healthy",
                   "the pending snapshot is taken", 60)
        assert read_counter(cluster, f"{name}@old") == 1

    for name in list_names(cluster, "server"):
        upgrade_processes(name)
    wait_until(lambda: cli.try_run("snapshot", "create-group", "idle", *names).returncode == 0,
               "the servers cut the idle volumes", 60)
    with write_counters(writers):
        result = cli.try_run(*create_group)
    # The servers succeed only if the writer has paused between their two cuts.
    if result.returncode == 0:
        check_counters([read_counter(cluster, f"{name}@new") for name in names])
    else:
        assert "no client has cut them" in result.stderr

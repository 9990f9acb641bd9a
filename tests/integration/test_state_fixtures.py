"""This version opens zones that a release has left in the middle of a failure or an operation."""

import shutil

import nbd
import pytest

from harness import REPOSITORY_ROOT, connect_nbd, generate_data, poll_command, read_range
from harness import wait_until, write_range
from harness.etcd_loss import accept_rebuild, list_names, lose_etcd, restore_etcd
from harness.format_fixture import BLOCK_SIZE, extract_archive, install_data, install_zone_identity
from harness.state_fixture import BAD_OFFSET, compute_digest

FIXTURE_DIRECTORY = REPOSITORY_ROOT / "tests/fixtures"


def list_fixtures(*states):
    return [str(path.relative_to(FIXTURE_DIRECTORY)).removesuffix(".tar.xz")
            for state in states for path in sorted(FIXTURE_DIRECTORY.glob(f"*/{state}.tar.xz"))]


class OpenedFixture:
    """A cluster with the data of an archive. Only its etcd runs at first."""

    def __init__(self, start_cluster, directory, name, spare_server_count=0):
        self.directory = directory
        self.manifest = extract_archive(FIXTURE_DIRECTORY / f"{name}.tar.xz", directory)
        options = self.manifest["cluster_options"]
        options["servers_per_zone"] += spare_server_count
        self.cluster = cluster = start_cluster(**options)
        cluster.stop()
        # `dev up` issues the certificates for the archive's zone identity.
        install_zone_identity(cluster, directory)
        for process in cluster.list_processes():
            if process.role in ("etcd", "server"):
                shutil.rmtree(process.data_directory)
        cluster.start()
        cluster.stop()
        install_data(cluster, directory)
        agent = cluster.get_process("agent-1")
        for path in agent.data_directory.glob("*.json"):
            path.write_text(path.read_text().replace(self.manifest["host"], agent.host))
        cluster.start_processes(*list_names(cluster, "etcd"))

    def start_zone(self, absent_servers):
        config_path = self.cluster.list_processes("controller")[0].config_path
        wait_until(lambda: self.cluster.cli.try_run(
            "etcd", "migrate", "--controller-config", config_path).returncode == 0, "a migration")
        names = list_names(self.cluster, "controller", "placement", "server", "api", "agent")
        self.cluster.start_processes(*set(names) - set(absent_servers))
        wait_until(lambda: self.cluster.cli.try_run(
            "recovery", "status", "--zone", "a").returncode == 0, "the zone serves", 60)
        for server in self.manifest["lost_servers"]:
            self.cluster.force_removal(server)

    def check_exports(self):
        """The servers with kept copies must be stopped."""
        for copy in self.manifest["kept_copies"]:
            image_path = self.directory / "image"
            self.cluster.cli.run(
                "volume", "export", self.manifest["id"], "--output", image_path, "--disk",
                self.cluster.get_process(copy["server"]).data_directory / "disk",
                *["--set-aside"] * copy["is_set_aside"])
            assert compute_digest(image_path.read_bytes()) == copy["sha256"], copy
            image_path.unlink()

    def attach_images(self):
        """Returns the expected digest for each NBD URI. The volume's own is the first."""
        def attach_image(*arguments):
            result = self.cluster.cli.try_run("volume", "attach", *arguments)
            return result.returncode == 0 and result.stdout.strip()

        digests = {wait_until(lambda: attach_image("a/db"), "db is attached", 60):
                   self.manifest["sha256"]}
        for name, digest in self.manifest["snapshots"].items():
            digests[wait_until(lambda: attach_image(f"a/db@{name}", "--read-only"),
                               f"db@{name} is attached", 60)] = digest
        return digests

    def check_both_members(self, digests):
        """Reads everything from each member alone."""
        cluster = self.cluster
        cluster.cli.run("recovery", "pause", "--zone", "a")
        # A member finds a bad block only when it reads it, and may need the other one's server.
        for _ in range(2):
            primary = cluster.wait_for_health("a/db")["primary"]
            assert read_digests(digests) == digests
            cluster.stop_processes(primary)
            wait_until(lambda: cluster.get_volume("a/db")["primary"] != primary, "a failover")
            cluster.start_processes(primary)
        wait_until(lambda: is_complete(cluster), "both members have all data", 60)
        volume = cluster.get_volume("a/db")
        members = [volume["primary"], volume["mirror"]]
        cluster.stop_processes(*set(list_names(cluster, "server")) - set(members))
        for member in members:
            cluster.kill_processes(member)
            assert read_digests(digests) == digests
            cluster.start_processes(member)
            cluster.wait_for_health("a/db")


def read_digests(uris):
    handles = {uri: connect_nbd(uri) for uri in uris}
    return {uri: compute_digest(read_range(handle, handle.get_size()))
            for uri, handle in handles.items()}


def is_complete(cluster):
    volume = cluster.get_volume("a/db")
    snapshots = cluster.cli.run("snapshot", "list", "a/db")["snapshots"]
    return (volume["health"] == "healthy" and not volume["bad_block_count"]
            and not volume["pending_operations"]
            and all(snapshot["health"] == "healthy" for snapshot in snapshots))


@pytest.mark.parametrize("name", list_fixtures("*"))
def test_zone_opens_with_all_its_data(start_cluster, tmp_path, name):
    fixture = OpenedFixture(start_cluster, tmp_path, name)
    cluster, manifest = fixture.cluster, fixture.manifest
    fixture.check_exports()
    fixture.start_zone(manifest["lost_servers"])
    copied_bytes = cluster.get_recovery_status()["copied_bytes_total"]
    cluster.set_budget("20%")
    expected_digests = fixture.attach_images()
    digests = read_digests(expected_digests)
    assert digests == expected_digests or list(digests.values()) == [
        manifest.get("sha256_with_unacknowledged_write")]
    wait_until(lambda: is_complete(cluster), "both members have all data", 60)
    if "max_copied_bytes" in manifest:
        copied_bytes = wait_until(
            lambda: cluster.get_recovery_status()["copied_bytes_total"] - copied_bytes,
            "the copy is counted")
        assert copied_bytes <= manifest["max_copied_bytes"]
    if "listed_reason" in manifest:
        expected_copies = {(copy["server"], manifest["listed_reason"], copy["is_set_aside"])
                           for copy in manifest["kept_copies"]}
        wait_until(lambda: expected_copies == {
            (copy["server"], copy["reason"], copy["is_set_aside"])
            for copy in cluster.cli.run("volume", "explain", "a/db")["kept_copies"]
            if copy["server"] not in manifest["lost_servers"]}, "the kept copies are listed", 60)
    fixture.check_both_members(digests)

    handle, data = connect_nbd(next(iter(digests))), generate_data(BLOCK_SIZE)
    write_range(handle, data)
    assert read_range(handle, len(data)) == data
    if "listed_reason" in manifest:
        cluster.stop()
        fixture.check_exports()


@pytest.mark.parametrize("name", list_fixtures(
    "error-markers", "kept-blocks", "needed-snapshots", "preserved-head"))
def test_former_member_supplies_a_pair_that_has_formed_without_it(start_cluster, tmp_path, name):
    fixture = OpenedFixture(start_cluster, tmp_path, name, spare_server_count=1)
    cluster, manifest = fixture.cluster, fixture.manifest
    fixture.start_zone(manifest["lost_servers"] + manifest["suppliers"])
    cluster.set_budget("20%")
    cluster.wait_for_health("a/db")
    if manifest["snapshots"]:
        snapshots = cluster.cli.run("snapshot", "list", "a/db")["snapshots"]
        assert [snapshot["health"] for snapshot in snapshots] == ["unavailable"]
    else:
        handle = connect_nbd(cluster.attach_volume("a/db"))
        read_range(handle, BLOCK_SIZE)
        assert not poll_command(handle, handle.aio_pread(nbd.Buffer(BLOCK_SIZE), BAD_OFFSET), 1)
    cluster.start_processes(*manifest["suppliers"])
    digests = fixture.attach_images()
    assert read_digests(digests) == digests


@pytest.mark.parametrize("name", list_fixtures("backups"))
def test_backups_of_etcd_and_of_the_volume_are_restored(start_cluster, tmp_path, name):
    fixture = OpenedFixture(start_cluster, tmp_path, name)
    cluster = fixture.cluster
    cluster.start_processes(*list_names(cluster, "controller", "placement", "api", "agent"))
    lose_etcd(cluster)
    restore_etcd(cluster, tmp_path / "etcd.backup", *list_names(cluster, "server"))
    accept_rebuild(cluster)

    url = (tmp_path / "backups").as_uri()
    backups = fixture.manifest.get("backups", {})
    digests = {}
    for backup_id, digest in backups.items():
        cluster.cli.run("backup", "verify", backup_id, "--from", url)
        cluster.cli.run("backup", "restore", backup_id, "--from", url, "--zone", "a",
                        "--name", f"restored-{len(digests)}")
        digests[cluster.attach_volume(f"restored-{len(digests)}")] = digest
    assert read_digests(digests) == digests
    if backups:
        assert {backup["id"] for backup in cluster.cli.run("backup", "list", "--from", url)[
            "backups"]} == set(backups)
    wait_until(lambda: is_complete(cluster), "both members have all data", 60)
    fixture.check_both_members(fixture.attach_images())

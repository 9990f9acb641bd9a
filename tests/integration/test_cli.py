"""The command line's contract with scripts, and the operator's commands."""

import json
import re
import shlex
import subprocess

import pytest

from harness import (MIB, REPOSITORY_ROOT, Cli, connect_nbd, generate_data, read_range,
                     wait_until, write_range)
from harness.api import Api


def list_commands(prefix=()):
    """Maps each command and group to its help text."""
    text = Cli().run_text(*prefix, "--help")
    commands = {prefix: text}
    for name in re.findall(r"^  ([a-z][a-z-]*)  ", text, re.MULTILINE):
        commands |= list_commands((*prefix, name))
    return commands


def test_every_command_has_json_an_example_and_documentation():
    reference = (REPOSITORY_ROOT / "docs/reference/cli.md").read_text()
    commands = list_commands()
    assert ("dev", "up") in commands
    for words, text in commands.items():
        assert "--json" in text and max(map(len, text.splitlines())) <= 100
        assert Cli().run_text("help", *words) == text
        example = shlex.split(text.partition("Example:\n")[2].partition(">")[0])
        assert tuple(example[:len(words) + 1]) == ("bulkhead", *words)
        if "COMMAND [OPTIONS]" not in text:
            assert all(word in text.partition("Example:")[0] for word in example if "--" in word)
            assert f"`{' '.join(words)}" in reference


@pytest.mark.parametrize("arguments, cause", [
    ((), "subcommand is required"),
    (("volume", "craete"), 'unknown command "craete"; the commands are create, list'),
    (("volume", "list", "--zoen", "a"), "unknown option --zoen"),
    (("volume", "resize", "db", "--size", "1", "GiB"), 'unexpected argument "GiB"'),
    (("volume", "create", "db", "--zone", "a"), "--size is required"),
    (("dev", "stop", "--dir", "cluster"), "PROCESS is required"),
    (("server",), "--config is required"),
])
def test_malformed_command_line_exits_with_2(arguments, cause):
    result = Cli().try_run(*arguments)
    assert (result.returncode, result.stdout) == (2, "")
    assert cause in result.stderr and "--help" in result.stderr


@pytest.mark.parametrize("typed, expected", [
    ("vol", ["volume"]), ("volume de", ["detach", "delete"]), ("volume detach db --f", ["--force"]),
])
def test_completion_offers_commands_and_options(typed, expected):
    script = Cli().run_text("completion") + f"""
        COMP_WORDS=(bulkhead {typed}); COMP_CWORD={len(typed.split())}
        _bulkhead; echo "${{COMPREPLY[@]}}"
    """
    assert subprocess.check_output(["bash", "-c", script], text=True).split() == expected


@pytest.mark.sanitize
def test_volume_lifecycle(shared_cluster, volume_name):
    cli = shared_cluster.cli
    volume = cli.run("volume", "create", volume_name, "--zone", " B ", "--size", "1.5 mib")
    assert (volume["zone"], volume["size_bytes"]) == ("b", 3 * MIB // 2)
    servers = {process.name for process in shared_cluster.list_processes("server", "b")}
    assert len({volume["primary"], volume["mirror"]} & servers) == 2
    for reference in (volume_name, f"b/{volume_name}", volume["id"]):
        assert cli.run("volume", "show", reference)["id"] == volume["id"]
    table = cli.run_text("volume", "list")
    assert re.search(rf"b +{volume_name} +operator +1.5 MiB +healthy", table)
    assert volume["id"] in table
    assert volume["id"] in cli.run_text("volume", "list", "--server", volume["mirror"])
    assert volume["id"] not in cli.run_text("volume", "list", "--server", "a-server-1")
    assert "server list" in cli.try_run("volume", "list", "--server", "misspelled").stderr
    assert volume["id"] not in cli.run_text("volume", "list", "--unhealthy")
    assert "healthy and writable" in cli.run_text("volume", "explain", volume_name)

    uri = cli.run_text("volume", "attach", volume_name).strip()
    assert shared_cluster.attach_volume(volume_name) == uri
    assert "`bulkhead volume detach" in cli.run_failing("volume", "delete", volume_name)
    assert cli.run("volume", "resize", volume_name, "--size", "10MB")["size_bytes"] == 10_002_432
    wait_until(lambda: connect_nbd(uri).get_size() == 10_002_432, "NBD has the new size")

    cli.run("volume", "set-limits", volume_name, "--iops", 500)
    limits = cli.run("volume", "set-limits", volume_name, "--bandwidth", "8Mbit")["limits"]
    assert limits == {"iops": 500, "bytes_per_second": 1_000_000}
    Api.load(shared_cluster.config_path).call(
        "PATCH", f"/v1/volumes/{volume['id']}", {"limits": {"iops": 2**32 + 1}})
    limits = cli.run("volume", "set-limits", volume_name, "--bandwidth", 0)["limits"]
    assert limits == {"iops": 2**32 + 1, "bytes_per_second": 0}

    assert cli.run("volume", "detach", volume_name)["attached_host"] is None
    assert volume["id"] in cli.run("recovery", "prioritize", volume_name)["prioritized_volume_ids"]
    cli.run("volume", "delete", volume_name)
    assert "not found" in cli.run_failing("volume", "show", volume_name)
    status = cli.run("recovery", "prioritize", volume["id"], "--undo")
    assert volume["id"] not in status["prioritized_volume_ids"]


def test_common_options_may_precede_the_command(shared_cluster):
    output = Cli().run_text("--json", "--config", shared_cluster.config_path, "status")
    assert [zone["zone"] for zone in json.loads(output)["zones"]] == ["a", "b", "c"]


def test_name_in_two_zones_must_be_qualified(shared_cluster, volume_name):
    for zone in "ac":
        shared_cluster.create_volume(volume_name, MIB, zone)
    error = shared_cluster.cli.run_failing("volume", "delete", volume_name)
    assert f"a/{volume_name} or c/{volume_name}" in error
    assert shared_cluster.cli.run("volume", "show", volume_name, "--zone", "c")["zone"] == "c"


def test_commands_work_while_a_zone_and_an_api_instance_are_down(start_cluster):
    cluster = start_cluster(zones=2, servers_per_zone=2, apis=2)
    for name, zone in (("both", "a"), ("both", "b"), ("single", "a")):
        cluster.create_volume(name, MIB, zone)
    cluster.pause_processes("b-controller-1", "b-controller-2")
    cluster.kill_processes("api-1")
    cli = cluster.cli

    listing = cli.run("volume", "list")
    assert (len(listing["volumes"]), listing["unreachable_zones"]) == (2, ["b"])
    assert "zone b" in cli.run_text("status")
    assert "zone b did not answer" in cli.try_run("volume", "attach", "single").stderr
    assert cluster.get_volume("a/single")["attached_host"] == "agent-1"
    # The volume of zone b may be the one that is meant.
    assert "a/both" in cli.run_failing("volume", "delete", "both", "--retries", 0)
    error = cli.run_failing("volume", "show", "b/both", "--timeout", "2s")
    assert "zone b" in error and "`bulkhead status`" in error and "Retry-After" not in error
    cli.run("volume", "delete", "a/both")


def test_token_is_issued_limited_and_revoked(shared_cluster, volume_name, tmp_path):
    issued = shared_cluster.cli.run("token", "issue", volume_name, "--max-volumes", 1)
    path = tmp_path / "tenant.toml"
    path.write_text(re.sub(
        r"token = .*", f'token = "{issued["token"]}"', shared_cluster.config_path.read_text()))
    tenant = Cli(path)
    assert tenant.run("token", "show") == issued["claims"]
    assert issued["claims"]["quota"] == {
        "volume_count": 1, "size_bytes": 32 * 2**40, "iops": 0, "bytes_per_second": 0}
    tenant.run("volume", "create", "first", "--zone", "a", "--size", "1M")
    tenant.run("snapshot", "create-group", "monday", "first")
    assert "quota" in tenant.run_failing("volume", "create", "second", "--zone=a", "--size=1M")
    assert "operator" in tenant.run_failing("recovery", "pause", "--zone", "a")
    shared_cluster.cli.run("token", "revoke", issued["claims"]["id"])
    assert "revoked" in tenant.run_failing("volume", "list")


def test_paused_recovery_is_explained_and_resumes(cluster):
    cli = cluster.cli
    volume = cluster.create_volume("volume", MIB)
    assert "rejoin needs" in cli.run_text("recovery", "set-budget", "--zone", "a", "0")
    assert "rejoin only" in cli.run_text("status")
    assert "rejoin needs" not in cli.run_text("recovery", "set-budget", "--zone", "a", "50MiB/s")
    settings = cli.run("recovery", "configure", "--zone", "a", "--rebalancing", "Off")["settings"]
    assert settings["is_rebalancing_enabled"] is False
    cli.run("recovery", "pause", "--zone", "a")
    cluster.kill_processes(volume["mirror"])
    cluster.wait_for_health("volume", "degraded")
    status = cli.run("recovery", "prioritize", "volume")
    assert status["prioritized_volume_ids"] == [volume["id"]]
    wait_until(
        lambda: "bulkhead recovery resume --zone a" in cli.run_text("volume", "explain", "volume"),
        "the pause is explained")
    overview = cli.run_text("status")
    assert "paused" in overview and "bulkhead volume list --zone a --unhealthy" in overview
    assert volume["id"] in cli.run_text("volume", "list", "--zone", "a", "--unhealthy")

    cluster.attach_volume("volume")
    assert "reads wait too" not in cli.run_text("volume", "explain", "volume")
    cli.run("volume", "detach", "volume", "--force")
    assert "reads wait too" in cli.run_text("volume", "explain", "volume")
    recovery = cli.run_text("recovery", "status", "--zone", "a")
    assert volume["id"] in recovery
    assert re.search(r"Lacking a replica +1\nWriters waiting for a copy +0\n", recovery)
    cli.run("recovery", "resume", "--zone", "a")
    cluster.wait_for_health("volume", excluded_server=volume["mirror"])


def test_forced_removal_explains_why_the_server_stays_listed(cluster):
    server = cluster.create_volume("volume", MIB)["mirror"]
    cluster.cli.run("recovery", "pause", "--zone", "a")
    cluster.kill_processes(server)
    removal = ("server", "remove", server, "--zone", "a", "--force")
    output = wait_until(lambda: cluster.cli.try_run(*removal).stdout, "the server is removed", 60)
    assert "as down until its replicas are replaced" in output
    assert server in cluster.cli.run_text("server", "list", "--zone", "a")


def test_label_error_mentions_removal_only_for_an_existing_label(shared_cluster, volume_name):
    cli = shared_cluster.cli
    error = cli.run_failing("schedule", "create", volume_name, "--zone", "a", "--label", "app",
                            "--every", "1d", "--keep", 1)
    assert "KEY=VALUE" in error and "remove" not in error
    cli.run("volume", "create", volume_name, "--zone", "a", "--size", MIB, "--label", "app=db")
    assert "KEY= to remove it" in cli.run_failing("volume", "label", volume_name, "app")


def test_server_is_maintained_drained_and_removed(cluster):
    cli = cluster.cli
    server = cluster.create_volume("volume", 8 * MIB)["primary"]
    handle = connect_nbd(cluster.attach_volume("volume"))
    data = generate_data(8 * MIB)
    write_range(handle, data)

    def get_modes():
        servers = cli.run("server", "list", "--zone", "a")["servers"]
        return {entry["name"]: entry["mode"] for entry in servers}

    assert "no server" in cli.run_failing("server", "drain", "absent", "--zone", "a")
    cli.run("server", "maintenance", server, "--zone", "a", "--restart-only")
    assert cluster.get_volume("volume")["mirror"] == server
    assert get_modes()[server] == "maintenance"
    cli.run("server", "resume", server, "--zone", "a")
    assert get_modes()[server] == "in_service"

    cli.run("server", "drain", server, "--zone", "a")
    volume = cluster.get_volume("volume")
    assert server not in (volume["primary"], volume["mirror"])
    cluster.stop_processes(server)
    wait_until(
        lambda: cli.try_run("server", "remove", server, "--zone", "a").returncode == 0,
        "the controller knows that the server is stopped")
    assert server not in get_modes()
    cluster.start_processes(server)
    assert wait_until(lambda: get_modes().get(server), "it has joined again") == "in_service"
    assert read_range(handle, len(data)) == data


def test_volume_is_exported_from_a_killed_server(cluster, tmp_path):
    volume = cluster.create_volume("volume", 8 * MIB)
    data = generate_data(MIB)
    write_range(connect_nbd(cluster.attach_volume("volume")), data, 2 * MIB)
    disk = cluster.get_process(volume["mirror"]).data_directory / "disk"
    arguments = ("volume", "export", volume["id"], "--disk", disk, "--output", tmp_path / "image")
    assert str(disk) in Cli().run_failing(*arguments)
    cluster.kill_processes(volume["mirror"])
    wait_until(lambda: Cli().try_run(*arguments).returncode == 0, "the disk's lock is released")
    assert (tmp_path / "image").read_bytes() == bytes(2 * MIB) + data + bytes(5 * MIB)
    assert "exists" in Cli().run_failing(*arguments)

"""A region configured from an inventory, and the Debian packages."""

import contextlib
import os
import random
import signal
import ssl
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest

from harness import (BINARY_DIRECTORY, MIB, REPOSITORY_ROOT, Cli, connect_nbd, generate_data,
                     read_range, wait_until, write_range)

NOBODY = 65534


def write_inventory(path, network, zones="a"):
    """Every machine is a loopback address, and keeps its state beside its configuration."""
    path.write_text(f"""
        api = ["{network}.1"]
        agents = ["{network}.2"]
        state_directory = "state"
        socket_directory = "{path.parent}/run"
        [server]
        data_path = ["disk", "second-disk"]
        capacity = "128MiB"
        bandwidth = "1Gbit"
        allow_memory_disk = true
    """ + "".join(f"""
        [zones.{zone}]
        control = ["{network}.{tens}1", "{network}.{tens}2", "{network}.{tens}3"]
        racks = {{first = ["{network}.{tens}1"], second = ["{network}.{tens}4"]}}
    """ for tens, zone in enumerate(zones, start=1)))


@contextlib.contextmanager
def run_daemon(process):
    """Uses the command line of the systemd unit."""
    config_path = Path(process["config_path"])
    command = [Cli().executable, process["role"], "--config", config_path]
    if process["role"] == "etcd":
        command = ["etcd", "--config-file", config_path.name]
    if process["role"] == "server":
        Cli().run("disk", "format", "--config", config_path)
    with subprocess.Popen(command, cwd=config_path.parent) as daemon:
        try:
            yield daemon
        finally:
            daemon.kill()


def read_certificates(directory):
    return {path: path.read_text() for path in directory.glob("hosts/*/*/certificate.pem")}


def test_generated_region_serves_volumes_and_reloads_certificates():
    network = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bulkhead-")))
        write_inventory(directory / "inventory.toml", network)
        options = ("--inventory", directory / "inventory.toml", "--dir", directory / "region")
        region = Cli().run("region", "generate", *options)
        daemons = {
            process["role"]: stack.enter_context(run_daemon(process))
            for process in region["processes"]}
        cli = Cli(Path(region["client_config"]))
        create = ("volume", "create", "db", "--zone", "a", "--size", "1M")
        wait_until(lambda: cli.try_run(*create).returncode == 0, "the zone is ready", 60)
        handle = connect_nbd(cli.run("volume", "attach", "db")["nbd_uri"])
        write_range(handle, generate_data(MIB))
        assert read_range(handle, MIB) == generate_data(MIB)
        subprocess.run(
            ["curl", "--fail", "--noproxy", "*", "--cacert", "ca.pem", "--cert", "certificate.pem",
             "--key", "key.pem", f"https://{network}.1:7303/healthz"],
            cwd=directory / "region/monitoring", check=True)

        before = read_certificates(directory / "region")
        Cli().run("region", "reissue", *options, "--host", f"{network}.1")
        after = read_certificates(directory / "region")
        [changed_path] = [path for path in before if before[path] != after[path]]
        daemons["api"].send_signal(signal.SIGHUP)
        wait_until(
            lambda: ssl.get_server_certificate((f"{network}.1", 7443)) == after[changed_path],
            "the API presents its new certificate")
        assert cli.run("volume", "show", "db")["health"] == "healthy"


def test_adding_a_zone_changes_only_the_regional_credentials(tmp_path):
    options = ("--inventory", tmp_path / "inventory.toml", "--dir", tmp_path / "region")
    write_inventory(tmp_path / "inventory.toml", "127.1.1")
    assert "no certificate authorities" in Cli().run_failing("region", "reissue", *options)
    Cli().run("region", "generate", *options)
    before = read_certificates(tmp_path / "region")
    Cli().run("region", "generate", *options)
    assert read_certificates(tmp_path / "region") == before

    write_inventory(tmp_path / "inventory.toml", "127.1.1", zones="ab")
    Cli().run("region", "generate", *options)
    after = read_certificates(tmp_path / "region")
    assert {path.parent.name for path in before if before[path] != after[path]} == {"api", "agent"}
    new_authority = (tmp_path / "region/pki/b.servers.crt").read_text()
    assert new_authority in (tmp_path / "region/hosts/127.1.1.2/agent/ca.pem").read_text()


def test_generate_removes_unlisted_hosts_and_never_replaces_the_token_key(tmp_path):
    options = ("--inventory", tmp_path / "inventory.toml", "--dir", tmp_path / "region")
    for zones in ("ab", "a"):
        write_inventory(tmp_path / "inventory.toml", "127.1.1", zones)
        region = Cli().run("region", "generate", *options)
        assert ({path.name for path in tmp_path.glob("region/hosts/*")}
                == {process["host"] for process in region["processes"]})
    (tmp_path / "region/token.key").unlink()
    assert "no token key" in Cli().run_failing("region", "generate", *options)


def test_generate_adds_a_wrapping_key_to_a_region_and_never_replaces_one(tmp_path):
    write_inventory(tmp_path / "inventory.toml", "127.1.1", "a")
    generate = ("region", "generate", "--inventory", tmp_path / "inventory.toml",
                "--dir", tmp_path / "region")
    Cli().run(*generate)
    key_path = tmp_path / "region/wrapping.key"
    copy_paths = list(tmp_path.glob("region/hosts/*/api/wrapping.key"))
    assert {path.read_text() for path in copy_paths} == {key_path.read_text()}
    key_path.write_text("ab" * 32)
    assert "lacks the current wrapping key" in Cli().run_failing(*generate)

    for path in (key_path, *copy_paths):
        path.unlink()
    assert "Back it up" in Cli().try_run(*generate).stderr
    assert {path.read_text() for path in copy_paths} == {key_path.read_text()}


@pytest.mark.parametrize("extensions", [["crt"], ["crt", "key"]])
def test_generate_never_replaces_a_ca_whose_files_are_missing(tmp_path, extensions):
    options = ("--inventory", tmp_path / "inventory.toml", "--dir", tmp_path / "region")
    write_inventory(tmp_path / "inventory.toml", "127.1.1")
    Cli().run("region", "generate", *options)
    for extension in extensions:
        (tmp_path / f"region/pki/a.servers.{extension}").unlink()
    before = {path: path.read_bytes() for path in tmp_path.glob("region/pki/*")}
    assert "a.servers.crt is missing" in Cli().run_failing("region", "generate", *options)
    assert {path: path.read_bytes() for path in tmp_path.glob("region/pki/*")} == before


def test_every_step_of_a_ca_rotation_trusts_the_certificates_of_the_step_before(tmp_path):
    write_inventory(tmp_path / "inventory.toml", "127.1.1")
    for name in ("region", "scratch"):
        Cli().run("region", "generate", "--inventory", tmp_path / "inventory.toml",
                  "--dir", tmp_path / name)
    server_path = tmp_path / "region/hosts/127.1.1.14/server"

    def is_trusted(certificate, authorities):
        (tmp_path / "ca.pem").write_text(authorities)
        return subprocess.run(["openssl", "verify", "-CAfile", tmp_path / "ca.pem"],
                              input=certificate, text=True).returncode == 0

    def read_credentials():
        return [(server_path / name).read_text() for name in ("certificate.pem", "ca.pem")]

    first_certificate = read_credentials()[0]
    for step in ("cp ../../scratch/pki/a.servers.$e a.servers@new.$e",
                 "mv a.servers.$e a.servers@old.$e; mv a.servers@new.$e a.servers.$e",
                 "rm a.servers@old.$e"):
        old_certificate, old_authorities = read_credentials()
        subprocess.run(f"for e in crt key; do {step}; done", shell=True, check=True,
                       cwd=tmp_path / "region/pki")
        Cli().run("region", "reissue", "--inventory", tmp_path / "inventory.toml",
                  "--dir", tmp_path / "region")
        certificate, authorities = read_credentials()
        assert is_trusted(certificate, old_authorities) and is_trusted(old_certificate, authorities)
    assert not is_trusted(first_certificate, authorities)


def test_server_group_overrides_only_its_keys_on_its_hosts(tmp_path):
    Cli().run("region", "generate", "--inventory", REPOSITORY_ROOT / "deploy/inventory.toml",
              "--dir", tmp_path)
    usual, large = (
        tomllib.loads((tmp_path / f"hosts/203.0.113.{number}/server/config.toml").read_text())
        for number in (11, 31))
    assert (usual["capacity"], large["capacity"]) == (f"{7 * 2**39}B", f"{7 * 2**40}B")
    assert usual["data_path"] == large["data_path"] == ["/dev/bulkhead1", "/dev/bulkhead2"]


def generate_region(directory, extra_text="", *options):
    write_inventory(directory / "inventory.toml", "127.0.0")
    with (directory / "inventory.toml").open("a") as inventory:
        inventory.write(extra_text)
    return Cli().try_run("region", "generate", "--inventory", directory / "inventory.toml",
                         "--dir", directory / "region", *options)


def read_config(directory, host_number, role):
    return tomllib.loads(
        (directory / f"region/hosts/127.0.0.{host_number}/{role}/config.toml").read_text())


def test_settings_apply_to_all_roles_then_to_a_role_and_then_to_a_host(tmp_path):
    result = generate_region(tmp_path, """
        [settings]
        server = {log_level = "error", trust_lease_clock = true}
        all = {log_level = "warning", tls.encryption = "always"}
        api.audit_log = "/var/log/audit's \\"log\\""
        agent.thread_count = 3
        [host_settings.noisy]
        hosts = ["127.0.0.11"]
        all.log_level = "debug"
        server.scrub_rate = "1MiB/s"
    """)
    assert result.returncode == 0, result.stderr
    api, server, noisy_server = (read_config(tmp_path, *process)
                                 for process in ((1, "api"), (14, "server"), (11, "server")))
    assert (api["audit_log"], api["log_level"]) == ('/var/log/audit\'s "log"', "warning")
    assert (api["tls"]["encryption"], api["tls"]["ca"]) == ("always", "ca.pem")
    assert read_config(tmp_path, 2, "agent")["thread_count"] == 3
    assert (server["log_level"], server["trust_lease_clock"]) == ("error", True)
    assert "scrub_rate" not in server
    assert (noisy_server["log_level"], noisy_server["scrub_rate"]) == ("debug", "1MiB/s")
    assert read_config(tmp_path, 11, "controller")["log_level"] == "debug"


@pytest.mark.parametrize("text, cause", [
    ('[settings.api]\naudit-log = "x"', 'write it as "audit_log"'),
    ('[settings.all]\naudit_log = "x"', 'key "audit_log": it is unknown'),
    ('[settings.server]\nscrub_rate = "fast"', "scrub_rate"),
    ("[settings.agent]\nthread_count = 0", "from 1 to 256"),
    ('[settings.placement]\nrebalance_delay = true', "rebalance_delay"),
    ('[settings.controller]\nlog_level = "loud"', "log_level"),
    ('[settings.server]\nzone = "b"', "derived"),
    ('[settings.etcd]\nlog_level = "info"', "expected all, server"),
    ('[settings]\nlog_level = "info"', "expected a table"),
    ('[host_settings.x]\nhosts = ["127.0.0.99"]\nall.log_level = "info"', "has no role"),
    ('[host_settings.x]\nhosts = ["127.0.0.14"]\napi.audit_log = "x"', "none of the hosts"),
])
def test_bad_setting_is_refused_before_any_file_is_written(tmp_path, text, cause):
    result = generate_region(tmp_path, text)
    assert result.returncode == 1 and cause in result.stderr
    assert not (tmp_path / "region").exists()


@pytest.mark.parametrize("has_digests", [True, False])
def test_generate_drops_no_edit_silently(tmp_path, has_digests):
    """A directory of 0.4.0 has no digests."""
    assert generate_region(tmp_path).returncode == 0
    if not has_digests:
        (tmp_path / "region/generated.json").unlink(missing_ok=True)
    path = tmp_path / "region/hosts/127.0.0.1/api/config.toml"
    edited_text = 'audit_log = "audit.log"\n' + path.read_text()
    path.write_text(edited_text)
    result = generate_region(tmp_path)
    assert result.returncode == 1 and "api/config.toml, which would lose audit_log" in result.stderr
    assert path.read_text() == edited_text

    settings = '[settings.api]\naudit_log = "audit.log"'
    assert "region/replaced" in generate_region(tmp_path, settings, "--replace-edited").stderr
    assert (tmp_path / "region/replaced/hosts/127.0.0.1/api/config.toml").read_text() == edited_text
    assert read_config(tmp_path, 1, "api")["audit_log"] == "audit.log"
    # A change of the inventory is no edit, and a changed value is one.
    assert generate_region(tmp_path).stderr == ""
    assert "audit_log" not in read_config(tmp_path, 1, "api")
    path.write_text(path.read_text().replace(":7443", ":443"))
    assert generate_region(tmp_path).returncode == 1


def test_api_hosts_get_the_backup_stores_and_an_agents_credentials(tmp_path):
    inventory_path = REPOSITORY_ROOT / "deploy/inventory.toml"
    Cli().run("region", "generate", "--inventory", inventory_path, "--dir", tmp_path)
    directory = tmp_path / "hosts/192.0.2.1/api"
    config, inventory = (
        tomllib.loads(path.read_text()) for path in (directory / "config.toml", inventory_path))
    assert config["backup_stores"] == inventory["backup_stores"]
    assert (directory / "backup-credentials/key.pem").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("old, new, cause", [
    ('"198.51.100.12"', '"198.51.100.11"', "listed twice"),
    ('"198.51.100.12"', '"../escape"', "not an IPv4 address or a DNS name"),
    (', "198.51.100.3"', "", "3 IPv4 addresses"),
    ('"198.51.100.12"', '"198.51.100.256"', "not an IPv4 address or a DNS name"),
    ('"3.5TiB"', "3500", "write the unit"),
    ('"10Gbit"', "10", "unit is missing"),
    ('"10Gbit"', '"10G"', "bits or bytes"),
    ("racks.a2", "racks.A1", "only in letter case"),
    ("racks.a1", 'racks."a.1"', "must not contain '.'"),
    ('hosts = ["203.0.113.31"', 'hosts = ["203.0.113.99"', "in no rack"),
    ('racks = ["a3"], ', "", 'rack "a3" is in no domain'),
    ('racks = ["a3"]', 'racks = ["a3", "A2"]', "in the two domains"),
    ('racks = ["a3"]', 'racks = ["a3", "a4"]', 'has no rack "a4"'),
    ("domains.room-3", "domains.ROOM-2", "only in letter case"),
    (', control = ["198.51.100.3"]', "", "198.51.100.3 is in no domain"),
    ('"198.51.100.2"]}\ndomains.room-3 = {racks = ["a3"], control = ["198.51.100.3"]',
     '"198.51.100.2", "198.51.100.3"]}\ndomains.room-3 = {racks = ["a3"]',
     "control hosts are in 2 of its 3 domains"),
    ("zones.b", "zones.B", "lowercase"),
    ("shard_count", "shards", "unknown"),
    ("s3://backups", "backups", "s3://BUCKET/PREFIX"),
    ("endpoint =", "end_point =", "unknown"),
    ('"20%"', '"20"', "percentage or a rate"),
])
def test_bad_inventory_is_refused_before_any_file_is_written(tmp_path, old, new, cause):
    example_path = REPOSITORY_ROOT / "deploy/inventory.toml"
    Cli().run("region", "generate", "--inventory", example_path, "--dir", tmp_path / "example")
    (tmp_path / "inventory.toml").write_text(example_path.read_text().replace(old, new))
    assert cause in Cli().run_failing(
        "region", "generate", "--inventory", tmp_path / "inventory.toml", "--dir", tmp_path / "new")
    assert not (tmp_path / "new").exists()


def test_packages_run_the_demo_without_root_and_build_the_example(shared_cluster, volume_name):
    with tempfile.TemporaryDirectory(prefix="bulkhead-") as name:
        root = Path(name)
        root.chmod(0o755)
        subprocess.run(
            ["cpack", "--config", BINARY_DIRECTORY.parent / "CPackConfig.cmake", "-B", root],
            check=True)
        for package in root.glob("*.deb"):
            subprocess.run(["dpkg", "--extract", package, root], check=True)
        for path in ("lib/systemd/system/bulkhead@.service",
                     "share/doc/bulkhead/docs/reference/cli.md",
                     "share/bash-completion/completions/bulkhead"):
            assert (root / "usr" / path).stat().st_size > 0

        user = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}
        output = subprocess.check_output(
            [root / "usr/bin/bulkhead-demo"], cwd="/", text=True,
            env={"PATH": f"{root}/usr/bin:/usr/bin:/bin"}, **user)
        assert "match what was written" in output

        examples = root / "usr/share/doc/libbulkhead-dev/examples"
        with open(examples / "CMakeLists.txt", "a") as file:
            file.write("add_library(plugin SHARED increment_counter.cc)\n"
                       "target_link_libraries(plugin PRIVATE Bulkhead::client -Wl,-z,defs)\n")
        subprocess.run(
            ["cmake", "-G", "Ninja", "-S", examples,
             "-B", root / "build", f"-DCMAKE_PREFIX_PATH={root}/usr"], check=True)
        subprocess.run(["cmake", "--build", root / "build"], check=True)
        volume = shared_cluster.create_volume(volume_name, MIB)
        (root / "attachment.json").write_bytes(subprocess.check_output(
            [root / "build/attach_volume", shared_cluster.config_path, volume["id"]]))
        command = [root / "build/increment_counter", root / "attachment.json",
                   shared_cluster.get_process("agent-1").config_path.parent]
        assert [subprocess.check_output(command) for _ in range(2)] == [b"1\n", b"2\n"]
        shared_cluster.cli.run("snapshot", "create", f"{volume['id']}@one")
        url = (root / "backups").as_uri()
        backup_id = subprocess.check_output(
            [root / "build/back_up_snapshot", shared_cluster.config_path, command[2], volume["id"],
             "one", url], text=True)
        assert Cli().run("backup", "verify", backup_id.strip(), "--from", url)["data_bytes"] > 0

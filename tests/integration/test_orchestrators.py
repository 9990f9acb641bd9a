"""The CSI plugin under Kubernetes and Nomad, in a network namespace with only loopback."""

import json
import os
import shutil
from pathlib import Path

import pytest

from harness import BINARY_DIRECTORY, MIB, REPOSITORY_ROOT, Cli, Cluster, wait_until
from harness.agent_guest import start_ublk_host
from harness.csi_plugin import ZONE_KEY, CsiPlugin, write_tenant_config
from harness.kubernetes import (API_ADDRESS, Kubernetes, find_container_programs,
                                write_node_files)
from harness.linux_guest import Kernel, UBLK_KERNEL, copy_programs, download_kernel
from harness.sandbox import Sandbox, has_cgroup_v1
from test_ublk import kill_agent, upgrade_agent

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not has_cgroup_v1(),
                                reason="the sandbox needs root and cgroup v1")
NODE_KERNEL = Kernel(UBLK_KERNEL.metapackage_name, BINARY_DIRECTORY.parent / "guest-kernel-node",
                     (*UBLK_KERNEL.module_names, "loop", "overlay"))
# Numbers the lines of a file, and syncs each, until the test creates the file `stop`.
WRITER_SCRIPT = ("count=0; until [ -e /data/stop ]; do count=$((count + 1)); "
                 "echo $count >> /data/lines; sync /data/lines; sleep 0.05; done; echo $count")
READER_SCRIPT = "seq $(wc -l < /data/lines) | cmp - /data/lines; wc -l < /data/lines"
NOMAD_CONFIG = """
data_dir = "/var/lib/nomad"
bind_addr = "127.0.0.1"
disable_update_check = true
advertise {
  http = "127.0.0.1"
  rpc = "127.0.0.1"
  serf = "127.0.0.1"
}
consul {
  auto_advertise = false
  server_auto_join = false
  client_auto_join = false
}
server {
  enabled = true
  bootstrap_expect = 1
}
client {
  enabled = true
  network_interface = "lo"
  cpu_total_compute = 4000
  reservable_cores = "CORES"
  chroot_env { "/bin/busybox" = "/bin/busybox" }
  options {
    "fingerprint.denylist" = "env_aws,env_gce,env_azure,env_digitalocean,consul,vault"
    "driver.allowlist" = "raw_exec,exec"
  }
}
plugin "raw_exec" {
  config { enabled = true }
}
"""


@pytest.fixture(scope="module")
def container_programs():
    """Its scope makes it download them and the guest's kernel before the sandbox is entered."""
    download_kernel(NODE_KERNEL)
    return find_container_programs()


@pytest.fixture
def sandbox(tmp_path_factory, orchestrator_directory):
    """The test's thread is in its network, and so is everything that the test starts."""
    directory = tmp_path_factory.mktemp("host")
    with Sandbox(directory, is_host=True) as sandbox, sandbox.enter_network():
        yield sandbox
    shutil.rmtree(directory)


@pytest.fixture
def cluster(sandbox, start_cluster) -> Cluster:
    return start_cluster()


@pytest.fixture
def tenant_config(sandbox, cluster) -> Path:
    return write_tenant_config(cluster, sandbox.directory / "client.toml", "orchestrator")


@pytest.fixture
def kubernetes(sandbox, orchestrator_directory, tenant_config) -> Kubernetes:
    kubernetes = Kubernetes(sandbox, orchestrator_directory,
                            CsiPlugin(sandbox, "controller", client_config=tenant_config))
    kubernetes.install_driver()
    return kubernetes


def wait_for_more_lines(run_command, directory):
    def count_lines():
        return int(run_command(f"cat {directory}/lines 2> /dev/null | wc -l"))

    goal = count_lines() + 5
    wait_until(lambda: count_lines() >= goal, "the workload has written more lines", 120, 0.2)


def kill_primary(cluster, volume_id):
    primary = cluster.wait_for_health(volume_id)["primary"]
    cluster.kill_processes(primary)
    cluster.wait_for_health(volume_id, excluded_server=primary)


def get_pod_directory(claim):
    return f"/var/lib/kubelet/pods/*/volumes/kubernetes.io~csi/{claim}/mount"


def test_a_pod_writes_through_a_killed_primary(sandbox, cluster, kubernetes, container_programs):
    """The node plugin runs from the shipped image and manifest, with nbdfuse."""
    write_node_files(sandbox.resolve_path("/"), "nbdfuse")
    # The agent's URIs name its own directory, which is /run/bulkhead on a real host.
    agent_directory = cluster.get_process("agent-1").control_socket.parent
    sandbox.run("mount", "--mkdir", "--bind", agent_directory, "/run/bulkhead")
    kubernetes.run_kubectl("patch", "-nbulkhead", "daemonset/bulkhead-node", "--patch", json.dumps(
        {"spec": {"template": {"spec": {
            "volumes": [{"name": "sockets", "hostPath": {"path": str(agent_directory)}}],
            "containers": [{"name": "plugin", "volumeMounts": [
                {"name": "sockets", "mountPath": str(agent_directory)}]}]}}}}))
    sandbox.environment["PATH"] += "".join(f":{path.parent}" for path in container_programs)
    # kubelet does not repeat a failed registration by itself.
    cluster.stop_processes("agent-1")
    sandbox.start("node", "sh", "/etc/node/start")
    kubernetes.wait_until(lambda: "cannot reach the agent" in sandbox.read_log("node"),
                          "the registration has failed")
    cluster.start_processes("agent-1")
    assert kubernetes.wait_for_node_id().startswith("agent-1:")
    assert kubernetes.list_objects("nodes")[0]["metadata"]["labels"][ZONE_KEY] == "a"

    def run_command(command):
        return sandbox.run("sh", "-c", command)

    volume_id = kubernetes.create_claim("data", encrypt="true")
    kubernetes.create_claim("raw", None)
    kubernetes.start_pod("writer", ["data", "raw"],
                         f"echo raw-block | dd of=/raw conv=fsync status=none; {WRITER_SCRIPT}")
    kubernetes.wait_for_container("writer", "running")
    wait_for_more_lines(run_command, get_pod_directory("data"))
    kill_primary(cluster, volume_id)
    wait_for_more_lines(run_command, get_pod_directory("data"))
    run_command(f"cd {get_pod_directory('data')} && touch stop")
    line_count = kubernetes.finish_pod("writer")
    assert cluster.get_volume(volume_id)["attached_host"] is None

    kubernetes.start_pod("reader", ["data", "raw"], f"head -n 1 /raw; {READER_SCRIPT}")
    assert kubernetes.finish_pod("reader") == "raw-block\n" + line_count


def test_a_pod_on_ublk_survives_restarts_of_the_agent_and_the_plugin(
        sandbox, cluster, kubernetes, container_programs, orchestrator_directory):
    """A second pod then uses the expanded volume and a new one through the kernel's NBD client."""
    root = sandbox.directory / "initramfs"
    write_node_files(root, "ublk")
    (root / "usr/bin").mkdir(parents=True)
    programs = [*container_programs, orchestrator_directory / "kubelet", Path("/bin/mount")]
    copy_programs(list(map(str, programs)), root)
    for program in programs:
        (root / program.relative_to("/")).rename(root / "usr/bin" / program.name)
    with start_ublk_host(cluster, sandbox.directory, NODE_KERNEL, memory_size="3G",
                         other_addresses=[API_ADDRESS]) as guest:
        guest.run_command("ip address add 192.0.2.2/32 dev eth0; echo 192.0.2.2 node1 > /etc/hosts")
        guest.run_command("sysctl -qw vm.overcommit_memory=1 kernel.panic=10 "
                          "kernel.panic_on_oops=1")
        guest.run_command("for path in /var/log /var/lib/containerd /var/lib/kubelet; do "
                          "mkdir $path; mount -t tmpfs tmpfs $path; done")
        # runc cannot leave the initramfs with pivot_root, but it can leave a bind mount of it.
        guest.run_command("mount --make-rprivate / && mount --rbind / /mnt && "
                          "mount --make-rshared /mnt")
        guest.run_command("PATH=/usr/bin:/bin chroot /mnt sh /etc/node/start > /dev/ttyS1 2>&1 &")
        kubernetes.wait_for_node_id()
        volume_id = kubernetes.create_claim("data")
        kubernetes.start_pod("writer", ["data"], WRITER_SCRIPT)
        kubernetes.wait_for_container("writer", "running")
        guest.run_command("grep -q '^/dev/ublkb.*/pods/' /proc/mounts")

        def restart_plugin(guest):
            """Its successor uses NBD for the volumes that it stages."""
            guest.run_command("sed -i s/ublk/nbd/ /etc/bulkhead/csi/config.toml")
            guest.run_command("pid=$(pidof bulkhead-csi) && kill -9 $pid && until "
                              "pidof bulkhead-csi | grep -vx $pid; do sleep 0.2; done")

        directory = "/mnt" + get_pod_directory("data")
        for inject_fault in (kill_agent, restart_plugin, upgrade_agent,
                             lambda _: kill_primary(cluster, volume_id)):
            inject_fault(guest)
            wait_for_more_lines(guest.run_command, directory)
        guest.run_command(f"(cd {directory} && touch stop)")
        line_count = kubernetes.finish_pod("writer")

        kubernetes.controller.call_until_done("ControllerExpandVolume", volume_id=volume_id,
                                              capacity_range={"required_bytes": 256 * MIB})
        kubernetes.create_claim("blank")
        kubernetes.start_pod("reader", ["data", "blank"],
                             "[ $(grep -c ^/dev/nbd /proc/mounts) = 2 ]; touch /blank/file; "
                             f"[ $(stat -fc %b /data) -gt {200 * MIB // 4096} ]; {READER_SCRIPT}")
        assert kubernetes.finish_pod("reader") == line_count
        guest.run_command("! ls /sys/block/nbd*/backend && ! ls /dev/ublkb*")


def test_nomad_creates_clones_expands_and_deletes_volumes(
        sandbox, cluster, tenant_config, orchestrator_directory):
    sandbox.environment["PATH"] = (
        f"{BINARY_DIRECTORY}:{orchestrator_directory}:{sandbox.environment['PATH']}")
    config_directory = sandbox.resolve_path("/etc/bulkhead/csi")
    config_directory.mkdir(parents=True, exist_ok=True)
    (config_directory / "controller.toml").write_text(
        f'[controller]\nclient_config = "{tenant_config}"')
    (config_directory / "node.toml").write_text(
        '[node]\nzone = "a"\nprotocol = "nbdfuse"\n'
        f'agent_socket = "{cluster.get_process("agent-1").control_socket}"')
    (sandbox.directory / "nomad.hcl").write_text(NOMAD_CONFIG.replace(
        "CORES", sandbox.run("cat", "/sys/fs/cgroup/cpuset/cpuset.cpus").strip()))
    sandbox.start("nomad", "nomad", "agent", "-config", sandbox.directory / "nomad.hcl")

    def query_nomad(path):
        result = sandbox.try_run("nomad", "operator", "api", "-X", "GET", f"/v1/{path}")
        return json.loads(result.stdout) if result.stdout[:1] in ("[", "{") else {}

    def wait_for_nomad(get_value, description):
        return wait_until(get_value, description, 120, 0.3)

    def create_volume(name, size, source=""):
        sandbox.run("nomad", "volume", "create", "-", input_text=f"""
            id = "{name}"\nname = "{name}"\ntype = "csi"\nplugin_id = "bulkhead"
            capacity_min = "{size}"\n{source}
            capability {{
              access_mode = "single-node-writer"\nattachment_mode = "file-system"
            }}""")
        return query_nomad(f"volume/csi/{name}")["ExternalID"]

    def start_job(name, volume_name, script):
        sandbox.run("nomad", "job", "run", "-detach", "-json", "-", input_text=json.dumps({"Job": {
            "ID": name, "Type": "batch", "TaskGroups": [{
                "Name": "test", "RestartPolicy": {"Attempts": 0},
                "ReschedulePolicy": {"Attempts": 0},
                "Volumes": {"data": {
                    "Name": "data", "Type": "csi", "Source": volume_name,
                    "AccessMode": "single-node-writer", "AttachmentMode": "file-system"}},
                "Tasks": [{"Name": "test", "Driver": "exec",
                           "VolumeMounts": [{"Volume": "data", "Destination": "/data"}],
                           "Config": {"command": "/bin/busybox", "args": [
                               "sh", "-ec", f"until [ -w /data ]; do sleep 0.1; done; {script}"]}}]
            }]}}))

    def finish_job(name):
        allocation = wait_for_nomad(lambda: [
            allocation for allocation in query_nomad(f"job/{name}/allocations")
            if allocation["ClientStatus"] in ("complete", "failed")], f"job {name} has ended")[0]
        assert allocation["ClientStatus"] == "complete", allocation["TaskStates"]
        return sandbox.run("nomad", "alloc", "logs", allocation["ID"])

    def run_command(command):
        return sandbox.run("sh", "-c", command)

    wait_for_nomad(lambda: [node for node in query_nomad("nodes") if node["Status"] == "ready"],
                   "the node is ready")
    for plugin_type in ("controller", "node"):
        sandbox.run("nomad", "job", "run", "-detach", f"-var=type={plugin_type}",
                    "-var=data_directory=/var/lib/nomad",
                    REPOSITORY_ROOT / "deploy/nomad/plugin.hcl")
    wait_for_nomad(lambda: all(query_nomad("plugin/csi/bulkhead").get(f"{kind}Healthy")
                               for kind in ("Controllers", "Nodes")), "the plugins are healthy")

    volume_id = create_volume("source", "64MiB")
    start_job("writer", "source", WRITER_SCRIPT)
    directory = "/var/lib/nomad/client/csi/node/bulkhead/per-alloc/*/source/*"
    # Nomad runs the task as `nobody`, and leaves the owner of the volume's root to the user.
    wait_for_nomad(lambda: sandbox.try_run(
        "sh", "-c", f"mountpoint {directory} && chown nobody {directory}").returncode == 0,
        "the volume is mounted")
    wait_for_more_lines(run_command, directory)
    kill_primary(cluster, volume_id)
    wait_for_more_lines(run_command, directory)
    run_command(f"cd {directory} && touch stop")
    line_count = finish_job("writer")
    wait_for_nomad(lambda: not cluster.get_volume(volume_id)["attached_host"], "it is detached")

    sandbox.run("nomad", "volume", "snapshot", "create", "source", "first")
    snapshot_id = f"{volume_id}@csi-first"
    assert "csi-first" in sandbox.run("nomad", "volume", "snapshot", "list", "-plugin=bulkhead",
                                      "-verbose")
    create_volume("restored", "64MiB", f'snapshot_id = "{snapshot_id}"')
    create_volume("cloned", "64MiB", f'clone_id = "{volume_id}"')
    assert cluster.get_volume(create_volume("source", "128MiB"))["size_bytes"] == 128 * MIB
    for name in ("restored", "cloned"):
        start_job(name, name, READER_SCRIPT)
    assert [finish_job(name) for name in ("restored", "cloned")] == [line_count] * 2

    sandbox.run("nomad", "volume", "snapshot", "delete", "bulkhead", snapshot_id)
    for name in ("source", "restored", "cloned"):
        wait_for_nomad(lambda: sandbox.try_run("nomad", "volume", "delete", name).returncode == 0,
                       f"volume {name} is deleted")
    assert Cli(tenant_config).run("volume", "list")["volumes"] == []

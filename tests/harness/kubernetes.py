"""Kubernetes with one node, inside a sandbox with `is_host`, or with its node in a guest."""

import hashlib
import io
import json
import shutil
import subprocess
import tarfile
from pathlib import Path
from typing import Any

from harness.cli import BINARY_DIRECTORY, REPOSITORY_ROOT, Cli
from harness.csi_plugin import CsiPlugin, make_capability
from harness.linux_guest import copy_programs
from harness.packages import unpack_debian_packages
from harness.sandbox import Sandbox
from harness.waiting import wait_until

MANIFEST_DIRECTORY = REPOSITORY_ROOT / "deploy/kubernetes"
API_ADDRESS = "127.0.0.1:6443"
WORKLOAD_IMAGE = "localhost/busybox:test"
TIMEOUT_SECONDS = 240
KUBECONFIG = {
    "apiVersion": "v1", "kind": "Config", "current-context": "test",
    "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
    "clusters": [{"name": "test", "cluster": {"server": f"https://{API_ADDRESS}",
                                              "insecure-skip-tls-verify": True}}],
    "users": [{"name": "test", "user": {"token": "test-token"}}]}
KUBELET_CONFIG = {
    "apiVersion": "kubelet.config.k8s.io/v1beta1", "kind": "KubeletConfiguration",
    "address": "0.0.0.0", "cgroupDriver": "cgroupfs", "cgroupsPerQOS": False,
    "enforceNodeAllocatable": [], "failSwapOn": False, "makeIPTablesUtilChains": False,
    "oomScoreAdj": 0, "protectKernelDefaults": True, "resolvConf": "", "healthzPort": 0,
    "volumePluginDir": "/var/lib/kubelet/flex", "evictionHard": {"memory.available": "1Mi"},
    "imageGCHighThresholdPercent": 100, "localStorageCapacityIsolation": False,
    "authentication": {"webhook": {"enabled": False}}, "authorization": {"mode": "AlwaysAllow"},
    "containerRuntimeEndpoint": "unix:///run/containerd/containerd.sock"}
CONTAINERD_CONFIG = f"""version = 2
disabled_plugins = ["io.containerd.internal.v1.opt"]
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "{WORKLOAD_IMAGE}"
stream_server_address = "0.0.0.0"
restrict_oom_score_adj = true
disable_apparmor = true
disable_hugetlb_controller = true
cni.conf_dir = "/etc/node/cni"
"""
# A node is not ready without a network plugin, but the pods use the host's network.
CNI_CONFIG = {"cniVersion": "0.4.0", "name": "unused", "plugins": [{"type": "loopback"}]}
START_NODE_SCRIPT = """
containerd --log-level warn --config /etc/node/containerd.toml &
until ctr version > /dev/null 2>&1; do sleep 0.2; done
for image in /etc/node/*.tar; do ctr -n k8s.io images import $image && rm $image; done
exec kubelet --config /etc/node/kubelet.json --kubeconfig /etc/node/kubeconfig.json \
  --hostname-override node1
"""


def find_container_programs() -> list[Path]:
    root = unpack_debian_packages("containerd", ["containerd", "runc"])
    return [root / "usr/sbin/runc", *(root / "usr/bin" / name for name in (
        "containerd", "containerd-shim-runc-v2", "ctr"))]


def write_image(path: Path, name: str, root: Path, entrypoint: list[str]) -> None:
    layer = subprocess.check_output(["tar", "-C", root, "-c", "."])
    config = {"architecture": "amd64", "os": "linux", "config": {"Entrypoint": entrypoint},
              "rootfs": {"type": "layers",
                         "diff_ids": ["sha256:" + hashlib.sha256(layer).hexdigest()]}}
    manifest = [{"Config": "config.json", "RepoTags": [name], "Layers": ["layer.tar"]}]
    with tarfile.open(path, "w") as archive:
        for member_name, content in (("layer.tar", layer),
                                     ("config.json", json.dumps(config).encode()),
                                     ("manifest.json", json.dumps(manifest).encode())):
            member = tarfile.TarInfo(member_name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))


def write_node_files(root: Path, protocol: str) -> None:
    """Writes what /etc/node/start needs, and the node plugin's configuration."""
    directory = root / "etc/node"
    (directory / "cni").mkdir(parents=True)
    for name, content in {"kubeconfig.json": json.dumps(KUBECONFIG),
                          "kubelet.json": json.dumps(KUBELET_CONFIG),
                          "cni/10.conflist": json.dumps(CNI_CONFIG),
                          "containerd.toml": CONTAINERD_CONFIG, "start": START_NODE_SCRIPT}.items():
        (directory / name).write_text(content)
    busybox_root = directory / "busybox"
    busybox_root.mkdir()
    copy_programs(["/bin/busybox"], busybox_root)
    for name in {*subprocess.check_output(["busybox", "--list"], text=True).split()} - {"busybox"}:
        (busybox_root / "bin" / name).symlink_to("busybox")
    write_image(directory / "busybox.tar", WORKLOAD_IMAGE, busybox_root, ["/bin/sleep", "1d"])
    shutil.rmtree(busybox_root)
    subprocess.run([MANIFEST_DIRECTORY / "build-image", BINARY_DIRECTORY,
                    "localhost/bulkhead-csi:" + Cli().run("--version")["version"],
                    directory / "plugin.tar"], check=True)
    (root / "etc/bulkhead/csi").mkdir(parents=True, exist_ok=True)
    (root / "etc/bulkhead/csi/config.toml").write_text(
        f'[node]\nzone = "a"\nprotocol = "{protocol}"\n'
        'registration_socket = "/var/lib/kubelet/plugins_registry/bulkhead.csi.sock"\n')


class Kubernetes:
    """No package has the sidecars, so its methods make their calls to `controller`."""

    def __init__(self, sandbox: Sandbox, program_directory: Path, controller: CsiPlugin) -> None:
        self.sandbox = sandbox
        self.controller = controller
        self.volumes: dict[str, tuple[str, Any]] = {}
        directory = sandbox.directory
        (directory / "kubeconfig.json").write_text(json.dumps(KUBECONFIG))
        (directory / "tokens.csv").write_text("test-token,admin,admin,system:masters\n")
        sandbox.environment["KUBECONFIG"] = str(directory / "kubeconfig.json")
        sandbox.environment["PATH"] += f":{program_directory}"
        key_path = directory / "account.key"
        sandbox.run("openssl", "genrsa", "-out", key_path, 2048)
        sandbox.start("kube-etcd", "etcd", "--data-dir=/var/lib/etcd", "--logger=zap",
                      "--log-level=error", "--listen-peer-urls=http://127.0.0.1:2380",
                      *(f"--{kind}-client-urls=http://127.0.0.1:2379"
                        for kind in ("listen", "advertise")))
        sandbox.start(
            "kube-apiserver", "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379",
            "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--allow-privileged",
            "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/24",
            f"--cert-dir={directory}/certificates", f"--token-auth-file={directory}/tokens.csv",
            "--authorization-mode=RBAC", "--service-account-issuer=https://localhost",
            f"--service-account-key-file={key_path}",
            f"--service-account-signing-key-file={key_path}")
        wait_until(lambda: sandbox.try_run("kubectl", "get", "--raw=/readyz").returncode == 0,
                   "the API server is ready", TIMEOUT_SECONDS, 0.5)
        options = [f"--kubeconfig={directory}/kubeconfig.json", "--leader-elect=false",
                   "--secure-port=0"]
        sandbox.start("kube-controller-manager", "kube-controller-manager", *options,
                      "--flex-volume-plugin-dir=/var/lib/flex", "--node-monitor-grace-period=10m",
                      f"--root-ca-file={directory}/certificates/apiserver.crt")
        sandbox.start("kube-scheduler", "kube-scheduler", *options)

    def run_kubectl(self, *arguments: object, input_text: str = "") -> str:
        return self.sandbox.run("kubectl", *arguments, input_text=input_text)

    def create_object(self, kind: str, name: str, spec: Any) -> None:
        self.run_kubectl("create", "-f-", input_text=json.dumps(
            {"apiVersion": "v1", "kind": kind, "metadata": {"name": name}, "spec": spec}))

    def list_objects(self, kind: str) -> Any:
        return json.loads(self.run_kubectl("get", kind, "--all-namespaces", "-ojson"))["items"]

    def install_driver(self) -> None:
        self.run_kubectl("apply", "-k", MANIFEST_DIRECTORY)
        self.run_kubectl("scale", "-nbulkhead", "deployment/bulkhead-controller", "--replicas=0")

    def wait_for_node_id(self) -> str:
        return str(self.wait_until(lambda: [
            driver["nodeID"] for node in self.list_objects("csinodes")
            for driver in node["spec"]["drivers"] or []], "the plugin has registered")[0])

    def create_claim(self, name: str, file_system: str | None = "ext4", **parameters: str) -> str:
        """Returns the volume's id. Without `file_system`, it is a raw block volume."""
        capability = make_capability(file_system)
        volume = self.controller.call_until_done(
            "CreateVolume", name=name, capacity_range={"required_bytes": 64 << 20},
            volume_capabilities=[capability], parameters=parameters)["volume"]
        self.volumes[name] = volume["volume_id"], capability
        size = {"storage": volume["capacity_bytes"]}
        common = {"accessModes": ["ReadWriteOnce"], "storageClassName": "bulkhead",
                  "volumeMode": "Filesystem" if file_system else "Block"}
        ((key, zone),) = volume["accessible_topology"][0]["segments"].items()
        self.create_object("PersistentVolume", name, {
            **common, "capacity": size, "csi": {
                "driver": "bulkhead.csi", "volumeHandle": volume["volume_id"],
                "fsType": file_system},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [
                {"key": key, "operator": "In", "values": [zone]}]}]}}})
        self.create_object("PersistentVolumeClaim", name,
                           {**common, "volumeName": name, "resources": {"requests": size}})
        return str(volume["volume_id"])

    def start_pod(self, name: str, claims: list[str], script: str) -> None:
        """Each claim appears as /NAME. The script's output is the termination message."""
        is_block = {claim: "block" in self.volumes[claim][1] for claim in claims}
        self.create_object("Pod", name, {
            "hostNetwork": True, "restartPolicy": "Never", "terminationGracePeriodSeconds": 1,
            "automountServiceAccountToken": False,
            "volumes": [{"name": claim, "persistentVolumeClaim": {"claimName": claim}}
                        for claim in claims],
            "containers": [{
                "name": "test", "image": WORKLOAD_IMAGE, "imagePullPolicy": "Never",
                "command": ["/bin/sh", "-ec", f"exec > /dev/termination-log 2>&1; {script}"],
                "volumeMounts": [{"name": claim, "mountPath": f"/{claim}"}
                                 for claim in claims if not is_block[claim]],
                "volumeDevices": [{"name": claim, "devicePath": f"/{claim}"}
                                  for claim in claims if is_block[claim]]}]})

    def reconcile_attachments(self) -> None:
        """Does the work of external-attacher."""
        for attachment in self.list_objects("volumeattachments"):
            volume_id, capability = self.volumes[
                attachment["spec"]["source"]["persistentVolumeName"]]
            if "deletionTimestamp" in attachment["metadata"]:
                self.controller.call_until_done(
                    "ControllerUnpublishVolume", volume_id=volume_id,
                    node_id=attachment["metadata"]["annotations"]["node-id"])
                self.patch_attachment(attachment, {"metadata": {"finalizers": None}})
            elif not attachment["status"]["attached"]:
                node_id = self.list_objects("csinodes")[0]["spec"]["drivers"][0]["nodeID"]
                self.patch_attachment(attachment, {"metadata": {
                    "finalizers": ["test/attacher"], "annotations": {"node-id": node_id}}})
                context = self.controller.call_until_done(
                    "ControllerPublishVolume", volume_id=volume_id, node_id=node_id,
                    volume_capability=capability)["publish_context"]
                self.patch_attachment(attachment, {"status": {
                    "attached": True, "attachmentMetadata": context}}, "--subresource=status")

    def patch_attachment(self, attachment: Any, patch: Any, *options: str) -> None:
        self.run_kubectl("patch", "volumeattachment", attachment["metadata"]["name"],
                         "--type=merge", "--patch", json.dumps(patch), *options)

    def wait_until(self, get_value: Any, description: str) -> Any:
        def reconcile_and_get_value() -> Any:
            if self.volumes:
                self.reconcile_attachments()
            return get_value()

        try:
            return wait_until(reconcile_and_get_value, description, TIMEOUT_SECONDS, 0.5)
        except TimeoutError:
            print(self.run_kubectl("describe", "pods", "--all-namespaces"))
            raise

    def wait_for_container(self, pod_name: str, state: str) -> Any:
        """Returns the details of `state`, or of the container's earlier termination."""
        def get_details() -> Any:
            pod = json.loads(self.run_kubectl("get", "pod", pod_name, "-ojson"))
            states = pod["status"].get("containerStatuses", [{"state": {}}])[0]["state"]
            return states.get(state) or states.get("terminated")

        return self.wait_until(get_details, f"pod {pod_name} is {state}")

    def finish_pod(self, name: str) -> str:
        """Returns its output, once its volumes are detached."""
        result = self.wait_for_container(name, "terminated")
        assert result["exitCode"] == 0, result
        self.run_kubectl("delete", "pod", name, "--wait=false")
        self.wait_until(lambda: not self.list_objects("volumeattachments"), "all are detached")
        return str(result.get("message", ""))

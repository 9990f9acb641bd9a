"""The CSI plugin's calls, sent by the test itself. The nodes use nbdfuse and loop devices."""

import base64
import json
import os
import random
import re
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from google.protobuf import descriptor_pb2

from harness import GIB, MIB, Cli, Cluster, connect_nbd, read_range, wait_until, write_range
from harness.csi_plugin import (ZONE_KEY, CsiError, CsiPlugin, compile_descriptors,
                                make_capability, write_tenant_config)
from harness.etcd_loss import accept_rebuild, list_names, lose_etcd, restore_etcd
from harness.sandbox import Sandbox

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")
EXT4, XFS, BLOCK = make_capability(), make_capability("xfs"), make_capability(None)


def make_create_fields(name, size=32 * MIB, capability=EXT4, **fields):
    return {"name": name, "capacity_range": {"required_bytes": size},
            "volume_capabilities": [capability], **fields}


def make_topology(*zones):
    return [{"segments": {ZONE_KEY: zone}} for zone in zones]


@dataclass
class Driver:
    cluster: Cluster
    cli: Cli  # Of the controller plugin's tenant.
    sandbox: Sandbox
    controller: CsiPlugin
    node: CsiPlugin

    def create_volume(self, *arguments, **fields):
        return self.controller.call_until_done(
            "CreateVolume", **make_create_fields(*arguments, **fields))["volume"]["volume_id"]

    def get_node_id(self, node=None):
        return (node or self.node).call("NodeGetInfo")["node_id"]

    def attach_volume(self, volume_id, capability=EXT4, node=None):
        """Returns the fields of NodeStageVolume."""
        node = node or self.node
        context = self.controller.call_until_done(
            "ControllerPublishVolume", volume_id=volume_id, node_id=self.get_node_id(node),
            volume_capability=capability)["publish_context"]
        (node.directory / volume_id).mkdir(exist_ok=True)
        return {"volume_id": volume_id, "publish_context": context, "volume_capability": capability,
                "staging_target_path": str(node.directory / volume_id)}

    def mount_volume(self, volume_id, capability=EXT4, node=None):
        """Returns the target's path outside the sandbox."""
        node = node or self.node
        fields = self.attach_volume(volume_id, capability, node)
        for _ in range(2):
            node.call("NodeStageVolume", **fields)
            node.call("NodePublishVolume", **self.make_publish_fields(volume_id, capability, node))
        return self.sandbox.resolve_path(node.directory / f"{volume_id}.target")

    def make_publish_fields(self, volume_id, capability=EXT4, node=None):
        path = (node or self.node).directory / volume_id
        return {"volume_id": volume_id, "volume_capability": capability,
                "staging_target_path": str(path), "target_path": f"{path}.target"}

    def unmount_volume(self, volume_id, node=None):
        node = node or self.node
        path = node.directory / volume_id
        for _ in range(2):
            node.call("NodeUnpublishVolume", volume_id=volume_id, target_path=f"{path}.target")
            node.call("NodeUnstageVolume", volume_id=volume_id, staging_target_path=str(path))
        assert not re.search(f"{node.directory}/\\S*{volume_id}",
                             self.sandbox.run("cat", "/proc/mounts"))

    def detach_volume(self, volume_id):
        self.unmount_volume(volume_id)
        self.controller.call_until_done("ControllerUnpublishVolume", volume_id=volume_id,
                                        node_id=self.get_node_id())

    def get_statistics(self, volume_id, node=None):
        node = node or self.node
        return node.call("NodeGetVolumeStats", volume_id=volume_id,
                         volume_path=f"{node.directory / volume_id}.target")

    def access_directly(self, volume_id, action):
        result = action(connect_nbd(self.cli.run("volume", "attach", volume_id)["nbd_uri"]))
        self.cli.run("volume", "detach", volume_id, "--force")
        return result


@pytest.fixture
def start_driver(tmp_path_factory, volume_name):
    directory = tmp_path_factory.mktemp("csi")  # Short enough for a socket's path.
    with Sandbox(directory) as sandbox:
        def start(cluster):
            config_path = write_tenant_config(cluster, directory / "client.toml", volume_name)
            return Driver(cluster, Cli(config_path), sandbox,
                          CsiPlugin(sandbox, "controller", client_config=config_path),
                          CsiPlugin(sandbox, "node-1",
                                    agent_socket=cluster.get_process("agent-1").control_socket))

        yield start


@pytest.fixture
def driver(shared_cluster, start_driver):
    return start_driver(shared_cluster)


def write_durably(path, data):
    with open(path, "r+b" if path.exists() else "wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())


def extract_descriptor(program, package):
    """A Go program holds its descriptors either as they are, or compressed with gzip."""
    content = program.read_bytes()
    marker = b".proto\x12" + bytes([len(package)]) + package.encode()
    for match in re.finditer(b"\x1f\x8b\x08\0\0\0\0\0\x02\xff", content):
        try:
            candidate = zlib.decompressobj(31).decompress(content[match.start():match.end() + MIB])
        except zlib.error:
            continue
        if marker in candidate[:200]:
            return descriptor_pb2.FileDescriptorProto.FromString(candidate)
    start = content.index(marker) + len(".proto")
    return descriptor_pb2.FileDescriptorProto.FromString(
        content[start:content.index(b"b\x06proto3", start)])


def list_definitions(scope, prefix=""):
    for service in getattr(scope, "service", []):
        for method in service.method:
            yield service.name, method.name, method.input_type, method.output_type
    for enum in scope.enum_type:
        yield from ((prefix, enum.name, value.name, value.number) for value in enum.value)
    for field in getattr(scope, "field", []):
        yield (prefix, field.name, field.number, field.label, field.type, field.type_name,
               field.HasField("oneof_index"))
    for message in scope.nested_type if prefix else scope.message_type:
        yield from list_definitions(message, f"{prefix}.{message.name}")


@pytest.mark.parametrize("program, package", [
    ("kubelet", "csi.v1"), ("nomad", "csi.v1"), ("kubelet", "pluginregistration")])
def test_every_definition_equals_that_of_a_real_client(orchestrator_directory, program, package):
    own = set(list_definitions(
        next(file for file in compile_descriptors() if file.package == package)))
    real = set(list_definitions(extract_descriptor(orchestrator_directory / program, package)))
    assert own and own - real == set()


def test_create_applies_the_class_and_the_topology_and_is_idempotent(driver):
    controller = driver.controller
    name = "a name that is not valid in Bulkhead"
    fields = make_create_fields(
        name, 32 * MIB - 1, accessibility_requirements={
            "requisite": make_topology("a", "b"), "preferred": make_topology("b")},
        parameters={"iops": "900", "bandwidth": "20MiB/s", "standby": "off", "encrypt": "True",
                    "spread_group": "group", "segment_size": "16MiB",
                    "csi.storage.k8s.io/pv/name": "ignored"})
    volume = controller.call_until_done("CreateVolume", **fields)["volume"]
    assert volume["accessible_topology"] == make_topology("b")
    shown = driver.cli.run("volume", "show", volume["volume_id"])
    assert (shown["size_bytes"], shown["is_encrypted"], shown["standby"], shown["limits"]) == (
        32 * MIB, True, "off", {"iops": 900, "bytes_per_second": 20 * MIB})
    assert (shown["spread_group"], len(shown["segments"])) == ("group", 2)

    controller.kill_and_start()
    fields["accessibility_requirements"]["preferred"] = make_topology("a")
    assert controller.call("CreateVolume", **fields)["volume"] == volume
    for change in ({"capacity_range": {"required_bytes": GIB}}, {"parameters": {}}):
        assert controller.get_code("CreateVolume", **fields | change) == "ALREADY_EXISTS"
    controller.call_until_done("ControllerExpandVolume", volume_id=volume["volume_id"],
                               capacity_range={"required_bytes": 48 * MIB})
    assert controller.call("CreateVolume", **fields)["volume"] == volume | {
        "capacity_bytes": str(48 * MIB)}
    for _ in range(2):
        controller.call("DeleteVolume", volume_id=volume["volume_id"])
    fields["accessibility_requirements"]["preferred"] = make_topology("b")
    # Placement counts the purged volume in its spread group until kInventoryTimeout at the latest.
    recreated = controller.call_until_done("CreateVolume", **fields)["volume"]
    assert recreated["volume_id"] != volume["volume_id"]

    driver.cli.run("volume", "create", "by-hand", "--zone", "a", "--size", 32 * MIB)
    assert controller.get_code("CreateVolume", **make_create_fields("by-hand")) == "ALREADY_EXISTS"
    with pytest.raises(CsiError, match='INVALID_ARGUMENT: parameter "encrypted".*known keys'):
        driver.create_volume("typo", parameters={"encrypted": "true"})
    assert controller.get_code("CreateVolume", **make_create_fields(
        "shared", capability=make_capability("", 5))) == "INVALID_ARGUMENT"

    first_page = controller.call("ListVolumes", max_entries=1)
    second_page = controller.call("ListVolumes", starting_token=first_page["next_token"])
    assert [len(page["entries"]) for page in (first_page, second_page)] == [1, 1]
    assert int(controller.call("GetCapacity", accessible_topology=make_topology("c")[0])[
        "maximum_volume_size"]) > GIB
    assert controller.call("GetCapacity", accessible_topology=make_topology("z")[0])[
        "available_capacity"] == "0"


def test_snapshots_and_clones_hold_the_files_of_their_source(driver):
    controller = driver.controller
    source_id = driver.create_volume("source", capability=XFS, parameters={"encrypt": "true"})
    path = driver.mount_volume(source_id, XFS) / "file"
    write_durably(path, b"first")
    snapshots = [controller.call_until_done("CreateSnapshot", source_volume_id=source_id,
                                            name=name)["snapshot"] for name in "aab"]
    assert snapshots[0] == snapshots[1] and snapshots[0]["ready_to_use"]
    write_durably(path, b"second")
    sources = {b"first": {"snapshot": {"snapshot_id": snapshots[0]["snapshot_id"]}},
               b"second": {"volume": {"volume_id": source_id}}}
    for content, source in sources.items():
        fields = make_create_fields(content.decode(), 600 * MIB, XFS, volume_content_source=source)
        assert controller.get_code("CreateVolume", **fields | {
            "capacity_range": {"limit_bytes": MIB}}) == "OUT_OF_RANGE"
        clone = controller.call_until_done("CreateVolume", **fields)["volume"]
        assert controller.call("CreateVolume", **fields)["volume"] == clone
        assert clone["content_source"] == source
        assert (driver.mount_volume(clone["volume_id"]) / "file").read_bytes() == content
        assert int(driver.get_statistics(clone["volume_id"])["usage"][0]["total"]) > 500 * MIB
        driver.detach_volume(clone["volume_id"])

    page = controller.call("ListSnapshots", max_entries=1)
    rest = controller.call("ListSnapshots", starting_token=page["next_token"])
    assert [entry["snapshot"] for entry in page["entries"] + rest["entries"]] == snapshots[1:]
    driver.detach_volume(source_id)
    assert controller.get_code("DeleteVolume", volume_id=source_id) == "FAILED_PRECONDITION"
    for snapshot in snapshots:
        controller.call("DeleteSnapshot", snapshot_id=snapshot["snapshot_id"])
    controller.call("DeleteVolume", volume_id=source_id)
    assert controller.get_code("ControllerGetVolume", volume_id=source_id) == "NOT_FOUND"
    targets = re.findall(f'"target":"(/v1/volumes/{source_id}[^"]*)"',
                         driver.cluster.get_process("api-1").log_path.read_text())
    assert any("/snapshots" in target for target in targets)
    assert [target for target in targets if "?revision=" not in target] == []


def test_a_clone_does_not_use_the_snapshot_of_an_abandoned_request(start_cluster, start_driver):
    driver = start_driver(start_cluster())
    source_id = driver.create_volume("source")
    source = {"volume_content_source": {"volume": {"volume_id": source_id}}}
    placement_names = list_names(driver.cluster, "placement")
    driver.cluster.kill_processes(*placement_names)
    assert driver.controller.get_code(
        "CreateVolume", **make_create_fields("clone", **source)) == "UNAVAILABLE"
    assert len(driver.controller.call("ListSnapshots")["entries"]) == 1
    driver.cluster.start_processes(*placement_names)
    driver.access_directly(source_id, lambda handle: write_range(handle, b"x" * 4096, 0))
    clone_id = driver.create_volume("clone", **source)
    assert driver.access_directly(clone_id, lambda handle: read_range(handle, 4096)) == b"x" * 4096
    assert driver.controller.call("ListSnapshots")["entries"] == []


def test_a_repeated_clone_continues_the_fetch_of_its_snapshot(start_cluster, start_driver):
    driver = start_driver(start_cluster(servers_per_zone=4))
    group = {"spread_group": "group"}
    source_id = driver.create_volume("source", parameters=group)
    driver.access_directly(source_id, lambda handle: write_range(handle, b"x" * MIB, 0))
    fields = {"parameters": group, "volume_content_source": {"volume": {"volume_id": source_id}}}
    driver.cluster.set_budget("0")
    snapshot_ids = set()
    for _ in range(2):
        with pytest.raises(CsiError, match="UNAVAILABLE.*being copied to further servers"):
            driver.controller.call("CreateVolume", **make_create_fields("clone", **fields))
        snapshot_ids.add(
            driver.cli.run("snapshot", "list", source_id)["snapshots"][0]["snapshot_id"])
    assert len(snapshot_ids) == 1
    driver.cluster.set_budget("20%")
    clone_id = driver.create_volume("clone", **fields)
    assert driver.access_directly(clone_id, lambda handle: read_range(handle, MIB)) == b"x" * MIB


def test_a_clone_does_not_use_the_snapshot_of_a_pending_request_of_another_size(
        start_cluster, start_driver):
    driver = start_driver(start_cluster(servers_per_zone=4))
    group = {"spread_group": "group"}
    source_id = driver.create_volume("source", parameters=group)
    driver.access_directly(source_id, lambda handle: write_range(handle, b"x" * MIB, 0))
    fields = {"parameters": group, "volume_content_source": {"volume": {"volume_id": source_id}}}
    driver.cluster.set_budget("0")
    with pytest.raises(CsiError, match="UNAVAILABLE.*being copied to further servers"):
        driver.controller.call("CreateVolume", **make_create_fields("clone", **fields))
    driver.cluster.set_budget("20%")
    driver.access_directly(source_id, lambda handle: write_range(handle, b"y" * 4096, 0))
    clone_id = driver.create_volume("clone", 64 * MIB, **fields)
    assert driver.access_directly(clone_id, lambda handle: read_range(handle, 4096)) == b"y" * 4096


def test_a_create_can_be_repeated_after_a_loss_of_etcd(start_cluster, start_driver):
    driver = start_driver(start_cluster())
    source_id = driver.create_volume("source")
    source = {"volume_content_source": {"volume": {"volume_id": source_id}}}
    clone_id = driver.create_volume("clone", **source)
    lose_etcd(driver.cluster)
    restore_etcd(driver.cluster, None)
    accept_rebuild(driver.cluster)
    assert driver.create_volume("source") == source_id
    assert driver.create_volume("clone", **source) == clone_id
    assert driver.controller.get_code(
        "CreateVolume", **make_create_fields("clone")) == "ALREADY_EXISTS"


def test_a_published_raw_device_keeps_its_number(start_cluster, start_driver):
    """The kernel would give the number to the next volume, which the target would then show."""
    driver = start_driver(start_cluster())
    volume_id = driver.create_volume("raw", capability=BLOCK)
    target = driver.mount_volume(volume_id, BLOCK)
    fields = driver.attach_volume(volume_id, BLOCK)
    driver.node.kill_and_start()
    with pytest.raises(CsiError, match="FAILED_PRECONDITION.*still published"):
        driver.node.call("NodeUnstageVolume", volume_id=volume_id,
                         staging_target_path=fields["staging_target_path"])
    write_durably(target, b"kept")

    driver.cluster.kill_processes("agent-1")
    driver.cluster.start_processes("agent-1")
    with pytest.raises(CsiError, match="FAILED_PRECONDITION.*still published"):
        driver.node.call("NodeStageVolume", **fields)
    driver.unmount_volume(volume_id)
    with driver.mount_volume(volume_id, BLOCK).open("rb") as file:
        assert file.read(4) == b"kept"
    driver.detach_volume(volume_id)


def test_unpublish_flushes_a_raw_device_that_is_still_open(driver):
    """Only the last close of a device flushes it, and that may follow the disconnection."""
    volume_id = driver.create_volume("buffered", capability=BLOCK)
    target = driver.mount_volume(volume_id, BLOCK)
    number = target.stat().st_rdev
    name = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve().name
    with open(f"/dev/{name}", "rb"):
        with target.open("r+b") as file:
            file.write(b"x" * 4096)
        driver.node.call("NodeUnpublishVolume", volume_id=volume_id,
                         target_path=driver.make_publish_fields(volume_id)["target_path"])
        clone_id = driver.create_volume(
            "flushed", volume_content_source={"volume": {"volume_id": volume_id}})
    assert driver.access_directly(clone_id, lambda handle: read_range(handle, 4096)) == b"x" * 4096
    driver.detach_volume(volume_id)


def test_publish_needs_a_staged_volume_and_keeps_its_mode(driver):
    volume_id = driver.create_volume("files")
    target = driver.mount_volume(volume_id)
    write_durably(target / "file", b"kept")
    fields = driver.make_publish_fields(volume_id)
    assert driver.node.get_code("NodePublishVolume", **fields, readonly=True) == "ALREADY_EXISTS"
    assert driver.node.get_code("NodePublishVolume", **fields | {
        "staging_target_path": str(driver.node.directory)}) == "FAILED_PRECONDITION"
    unstage_fields = {key: fields[key] for key in ("volume_id", "staging_target_path")}
    assert driver.node.get_code("NodeUnstageVolume", **unstage_fields) == "FAILED_PRECONDITION"
    write_durably(target / "file", b"kept!")
    driver.unmount_volume(volume_id)
    assert not target.exists()

    driver.node.call("NodeStageVolume", **driver.attach_volume(volume_id))
    driver.node.call("NodePublishVolume", **fields, readonly=True)
    assert (target / "file").read_bytes() == b"kept!"
    with pytest.raises(OSError, match="Read-only"):
        write_durably(target / "file", b"lost")
    driver.unmount_volume(volume_id)
    with pytest.raises(CsiError, match="holds ext4, but fs_type is xfs"):
        driver.mount_volume(volume_id, XFS)
    driver.detach_volume(volume_id)


@pytest.mark.parametrize("capability", [XFS, BLOCK], ids=["xfs", "block"])
def test_a_device_that_cannot_grow_in_use_grows_at_the_next_stage(driver, capability):
    volume_id = driver.create_volume("growing", 300 * MIB, capability)
    target = driver.mount_volume(volume_id, capability)
    path = target if capability is BLOCK else target / "file"
    write_durably(path, b"kept")
    fields = {"volume_id": volume_id, "capacity_range": {"required_bytes": 600 * MIB}}
    for _ in range(2):
        assert driver.controller.call_until_done("ControllerExpandVolume", **fields) == {
            "capacity_bytes": str(600 * MIB), "node_expansion_required": True}
    fields["volume_path"] = driver.make_publish_fields(volume_id)["target_path"]
    with pytest.raises(CsiError, match="FAILED_PRECONDITION.*still has 300 MiB"):
        driver.node.call("NodeExpandVolume", **fields)
    driver.unmount_volume(volume_id)
    driver.mount_volume(volume_id, capability)
    assert driver.node.call("NodeExpandVolume", **fields) == {"capacity_bytes": str(600 * MIB)}
    assert int(driver.get_statistics(volume_id)["usage"][0]["total"]) > 500 * MIB
    with path.open("rb") as file:
        assert file.read(4) == b"kept"
    driver.detach_volume(volume_id)


def test_a_volume_without_a_superblock_is_not_formatted_if_it_holds_data(driver):
    """The data lies where the node does not look, and is too new for the servers' reports."""
    volume_id = driver.create_volume("damaged")
    driver.access_directly(volume_id, lambda handle: write_range(handle, b"x" * 4096, 13 * MIB))
    source = {"volume": {"volume_id": volume_id}}
    clone_id = driver.create_volume("damaged-clone", volume_content_source=source)
    for damaged_id in (clone_id, volume_id):
        with pytest.raises(CsiError, match="FAILED_PRECONDITION: the volume holds data"):
            driver.mount_volume(damaged_id)
        driver.detach_volume(damaged_id)
        content = driver.access_directly(damaged_id, lambda handle: read_range(handle, 32 * MIB))
        assert content.strip(b"\0") == b"x" * 4096


@pytest.mark.skipif(Path("/dev/ublk-control").exists(), reason="this host has ublk")
def test_a_node_without_ublk_names_the_cause_and_the_alternative(driver):
    node = CsiPlugin(driver.sandbox, "ublk", protocol="ublk",
                     agent_socket=driver.cluster.get_process("agent-1").control_socket)
    for method in ("Probe", "NodeGetInfo"):
        with pytest.raises(CsiError, match='FAILED_PRECONDITION.*Linux 6.12.*protocol to "nbd"'):
            node.call(method)


def test_every_call_can_be_repeated_after_a_crash_of_the_plugin(driver):
    """The delay before the kill grows until a call has finished before it."""
    generator = random.Random(1)

    def call_through_crashes(plugin, method, **fields):
        delay_seconds = generator.uniform(0.002, 0.01)
        with ThreadPoolExecutor() as executor:
            while True:
                code = executor.submit(plugin.get_code, method, **fields)
                time.sleep(delay_seconds)
                plugin.kill_and_start()
                if code.result() == "OK":
                    return plugin.call(method, **fields)
                assert code.result() in ("UNAVAILABLE", "ABORTED")
                delay_seconds *= 1.6

    controller, node = driver.controller, driver.node
    source = {}
    for name in ("original", "clone"):
        volume_id = call_through_crashes(controller, "CreateVolume", **make_create_fields(
            name, **source))["volume"]["volume_id"]
        attach_fields = {"volume_id": volume_id, "node_id": driver.get_node_id()}
        call_through_crashes(controller, "ControllerPublishVolume", **attach_fields,
                             volume_capability=EXT4)
        call_through_crashes(node, "NodeStageVolume", **driver.attach_volume(volume_id))
        fields = driver.make_publish_fields(volume_id)
        call_through_crashes(node, "NodePublishVolume", **fields)
        path = driver.sandbox.resolve_path(fields["target_path"]) / "file"
        if not source:
            write_durably(path, b"kept")
        assert path.read_bytes() == b"kept"
        call_through_crashes(node, "NodeUnpublishVolume", volume_id=volume_id,
                             target_path=fields["target_path"])
        call_through_crashes(node, "NodeUnstageVolume", volume_id=volume_id,
                             staging_target_path=fields["staging_target_path"])
        call_through_crashes(controller, "ControllerUnpublishVolume", **attach_fields)
        assert volume_id not in driver.sandbox.run("cat", "/proc/mounts")
        source = {"volume_content_source": {"volume": {"volume_id": volume_id}}}
    volumes = driver.cli.run("volume", "list")["volumes"]
    assert sorted(volume["name"] for volume in volumes) == ["clone", "original"]
    assert controller.call("ListSnapshots")["entries"] == []


def test_a_mount_program_does_not_outlive_the_plugin(driver):
    (driver.sandbox.directory / "mount").write_text("#!/bin/sh\nexec sleep 600\n")
    (driver.sandbox.directory / "mount").chmod(0o755)
    driver.sandbox.environment["PATH"] = (
        f"{driver.sandbox.directory}:{driver.sandbox.environment['PATH']}")
    driver.node.kill_and_start()
    fields = driver.attach_volume(driver.create_volume("slow"))

    def is_mounting():
        return driver.sandbox.try_run("pgrep", "--full", "^sleep 600").returncode == 0

    with ThreadPoolExecutor() as executor:
        executor.submit(driver.node.get_code, "NodeStageVolume", **fields)
        wait_until(is_mounting, "the program runs")
        assert driver.node.get_code("NodeStageVolume", **fields) == "ABORTED"
        driver.node.kill_and_start()
    wait_until(lambda: not is_mounting(), "the program has ended", 10)
    driver.detach_volume(fields["volume_id"])


def test_a_volume_moves_to_another_node_only_after_the_fence(start_cluster, start_driver):
    cluster = start_cluster(agents=2)
    driver = start_driver(cluster)
    controller = driver.controller
    other_node = CsiPlugin(driver.sandbox, "node-2",
                           agent_socket=cluster.get_process("agent-2").control_socket)
    volume_id = driver.create_volume("moving", parameters={"standby": "off"})
    path = driver.mount_volume(volume_id) / "file"
    write_durably(path, b"first")
    stale_fields = driver.attach_volume(volume_id)
    attachment = json.loads(stale_fields["publish_context"]["attachment"])
    assert b"secret" not in base64.b64decode(attachment["sealed_document"]) + json.dumps(
        attachment).encode()
    assert not driver.get_statistics(volume_id)["volume_condition"]["abnormal"]

    old_holder, new_holder = ({"volume_id": volume_id, "node_id": driver.get_node_id(node)}
                              for node in (driver.node, other_node))
    with pytest.raises(CsiError, match="FAILED_PRECONDITION.*agent-1"):
        controller.call("ControllerPublishVolume", **new_holder, volume_capability=EXT4)
    controller.call("ControllerUnpublishVolume", **new_holder)
    write_durably(path, b"second")

    # Members that do not answer cannot confirm the fence, neither at once nor for a repetition.
    volume = driver.cli.run("volume", "show", volume_id)
    cluster.pause_processes(volume["primary"], volume["mirror"])
    for _ in range(2):
        assert controller.get_code("ControllerUnpublishVolume", **old_holder) == "UNAVAILABLE"
        controller.kill_and_start()
    wait_until(lambda: controller.call("ControllerGetVolume", volume_id=volume_id)[
        "status"]["volume_condition"]["abnormal"], "the volume is abnormal")
    cluster.resume_processes(volume["primary"], volume["mirror"])
    controller.call_until_done("ControllerUnpublishVolume", **old_holder)
    with pytest.raises(OSError):
        write_durably(path, b"fenced")
    assert driver.get_statistics(volume_id)["volume_condition"]["abnormal"]

    new_path = driver.mount_volume(volume_id, node=other_node) / "file"
    assert new_path.read_bytes() == b"second"
    controller.call("ControllerUnpublishVolume", **old_holder)
    write_durably(new_path, b"third!")
    driver.unmount_volume(volume_id)
    # The old node can no longer read the volume, and must not take it for a blank one.
    assert driver.node.get_code("NodeStageVolume", **stale_fields) != "OK"
    driver.unmount_volume(volume_id)

    # An NBD device does not survive a crash of the agent, but the next stage replaces it.
    cluster.kill_processes("agent-2")
    cluster.start_processes("agent-2")
    assert driver.get_statistics(volume_id, other_node)["volume_condition"]["abnormal"]
    driver.unmount_volume(volume_id, other_node)
    assert (driver.mount_volume(volume_id, node=other_node) / "file").read_bytes() == b"third!"
    driver.unmount_volume(volume_id, other_node)


def test_a_read_only_mount_option_prevents_the_formatting(driver):
    volume_id = driver.create_volume("blank")
    capability = EXT4 | {"mount": {"mount_flags": ["rw", "noatime,ro"]}}
    with pytest.raises(CsiError, match="cannot be formatted read-only"):
        driver.mount_volume(volume_id, capability)
    driver.detach_volume(volume_id)


def test_raw_data_is_not_erased_by_the_repetition_of_an_interrupted_format(driver):
    volume_id = driver.create_volume("interrupted")
    marker = f"Bulkhead's CSI plugin is formatting this volume.\n{volume_id} 1\n".encode()
    driver.access_directly(volume_id, lambda handle: write_range(handle, marker))
    with driver.mount_volume(volume_id, BLOCK).open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"x" * 4096, 13 * MIB)
        os.fsync(file.fileno())
    driver.unmount_volume(volume_id)
    with pytest.raises(CsiError, match="FAILED_PRECONDITION: the volume holds data"):
        driver.mount_volume(volume_id)
    driver.detach_volume(volume_id)


def test_a_zone_that_the_api_does_not_know_confirms_nothing(driver):
    volume_id, other_id = (f"vol-z-0-{number:016x}" for number in (1 << 20, 2 << 20))
    calls = [("DeleteVolume", {"volume_id": other_id}),
             ("ControllerUnpublishVolume", {"volume_id": volume_id}),
             ("DeleteSnapshot", {"snapshot_id": f"{volume_id}@csi-first"}),
             ("ListSnapshots", {"source_volume_id": volume_id}),
             ("CreateVolume", make_create_fields("twice", accessibility_requirements={
                 "requisite": make_topology("a", "z"), "preferred": make_topology("a")}))]
    with ThreadPoolExecutor() as executor:
        codes = executor.map(lambda call: driver.controller.get_code(call[0], **call[1]), calls)
    assert list(codes) == ["UNAVAILABLE"] * len(calls)


def test_a_repetition_succeeds_only_once_its_change_outlives_etcd(start_cluster, start_driver):
    driver = start_driver(start_cluster())
    controller = driver.controller
    deleted_id, first_id, second_id = (driver.create_volume(name) for name in ("a", "b", "c"))
    snapshot_id = controller.call_until_done(
        "CreateSnapshot", source_volume_id=first_id, name="first")["snapshot"]["snapshot_id"]
    snapshot_fields = {"source_volume_id": second_id, "name": "second"}
    controller.call_until_done("CreateSnapshot", **snapshot_fields)
    server_names = list_names(driver.cluster, "server")
    driver.cluster.kill_processes(*server_names)
    wait_until(lambda: driver.cli.run("snapshot", "list", second_id)["snapshots"][0]["health"]
               == "unavailable", "no server is known to hold the snapshot")
    listing = controller.call("ListSnapshots", source_volume_id=second_id)
    assert not listing["entries"][0]["snapshot"]["ready_to_use"]
    calls = [("DeleteVolume", {"volume_id": deleted_id}),
             ("DeleteSnapshot", {"snapshot_id": snapshot_id}),
             ("CreateSnapshot", snapshot_fields),
             ("ControllerExpandVolume",
              {"volume_id": second_id, "capacity_range": {"required_bytes": 32 * MIB}})]

    def list_codes(call):
        return {controller.get_code(call[0], **call[1]) for _ in range(2)}

    with ThreadPoolExecutor() as executor:
        for call, codes in zip(calls, executor.map(list_codes, calls)):
            assert codes <= {"UNAVAILABLE", "ABORTED"}, call
    driver.cluster.start_processes(*server_names)
    for method, fields in calls:
        controller.call_until_done(method, **fields)


def test_the_plugin_registers_again_when_its_agent_has_a_new_id(start_cluster, start_driver):
    driver = start_driver(start_cluster())
    node, agent = driver.node, driver.cluster.get_process("agent-1")
    socket_path = node.directory / "registration.sock"
    config_path = node.directory / "config.toml"
    config_path.write_text(config_path.read_text().replace(
        "[node]", f'[node]\nregistration_socket = "{socket_path}"'))
    node.kill_and_start()
    wait_until(socket_path.exists, "the plugin registers")
    # The link keeps the inode's number from being reused.
    first_socket = node.directory / "first.sock"
    os.link(socket_path, first_socket)
    driver.cluster.kill_processes("agent-1")
    next(agent.data_directory.rglob("agent.key")).unlink()
    driver.cluster.start_processes("agent-1")
    wait_until(lambda: first_socket.stat().st_nlink == 1 and socket_path.exists(),
               "the plugin has a new registration socket", 60)

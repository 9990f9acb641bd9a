"""Episodes that make an orchestrator's CSI calls through faults. They need `--csi`.

The nodes use nbdfuse, whose devices do not survive a crash of the agent, so no agent fails.
"""

import contextlib
import os
import random
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness.csi_plugin import CsiError, CsiPlugin, make_capability
from harness.sandbox import Sandbox
from independent.checks import RECOVERY_TIMEOUT_SECONDS
from independent.cluster import AGENTS
from independent.faults import (
    Episode, accept_rebuild, back_up_etcd_at_random, choose_flaps, choose_roles, lose_etcd,
    prepare_etcd_loss, run_concurrently)
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE
from independent.modeled_volume import WRITE_IDS, compare_content
from independent.record import ZERO_VALUE
from independent.testbed import MIB, ZONE, Testbed, log_event

VOLUME_SIZE = 16 * MIB  # The minimum for ext4.
DATA_BLOCK_COUNT = 256
TRANSIENT_CODES = ("UNAVAILABLE", "ABORTED", "DEADLINE_EXCEEDED", "RESOURCE_EXHAUSTED")


@dataclass
class Claim:
    """A volume whose data is a file on ext4, or the start of its raw block device."""

    id: str
    capability: Any
    size_bytes: int
    values: list[int]
    node: CsiPlugin
    snapshots: dict[str, list[int]] = field(default_factory=dict)


class Orchestrator:
    """Repeats each call while its error is transient, and once more after its success."""

    def __init__(self, testbed: Testbed, sandbox: Sandbox, generator: random.Random) -> None:
        self.testbed = testbed
        self.sandbox = sandbox
        self.generator = generator
        cluster = testbed.cluster
        # `ip netns exec` would also copy the mounts, and so keep the devices busy.
        namespace = cluster.router_namespace
        command = [*["nsenter", f"--net=/run/netns/{namespace}"] * bool(namespace), cluster.program]
        self.controller = CsiPlugin(sandbox, "controller", cluster.directory / "client.toml",
                                    command=command)
        self.nodes = [
            CsiPlugin(sandbox, agent, agent_socket=cluster.get_processes()[agent]["control_socket"],
                      command=command) for agent in AGENTS]
        self.node_ids = {node: node.call("NodeGetInfo")["node_id"] for node in self.nodes}
        self.claims: list[Claim] = []

    def try_call(self, plugin: CsiPlugin, method: str, **fields: Any) -> Any:
        """Returns the reply, or the first CsiError that is not transient."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while True:
            try:
                return plugin.call(method, **fields)
            except CsiError as error:
                log_event(f"{method} on {plugin.name}: {error}")
                if error.code not in TRANSIENT_CODES or time.monotonic() > deadline:
                    return error
            time.sleep(0.2)

    def call_plugin(self, plugin: CsiPlugin, method: str, **fields: Any) -> Any:
        self.testbed.record.fault_names.append(method)
        log_event(f"{method} {fields.get('volume_id', '')} on {plugin.name}")
        replies = []
        for _ in range(2):
            replies.append(self.try_call(plugin, method, **fields))
            if isinstance(replies[-1], CsiError):
                raise replies[-1]
        if method != "ControllerPublishVolume":  # Each sealed reply has its own random key.
            self.testbed.expect_outcome(f"the repetition of {method}", replies[1], replies[0])
        return replies[0]

    def expect_refusal(self, method: str, **fields: Any) -> None:
        reply = self.try_call(self.controller, method, **fields)
        self.testbed.expect_outcome(f"{method} of {fields['volume_id']}",
                                    getattr(reply, "code", "OK"), "FAILED_PRECONDITION")

    def make_name(self) -> str:
        return f"claim-{self.generator.getrandbits(32)}"

    def get_data_path(self, claim: Claim) -> Path:
        target = self.sandbox.resolve_path(claim.node.directory / f"{claim.id}.target")
        return target if "block" in claim.capability else target / "data"

    def write_blocks(self, claim: Claim, block: int, values: list[int]) -> None:
        with open(os.open(self.get_data_path(claim), os.O_WRONLY | os.O_CREAT), "wb", 0) as file:
            os.pwrite(file.fileno(), BLOCK_LAYOUT.encode_cells(block, values), block * BLOCK_SIZE)
            os.fsync(file.fileno())
        claim.values[block:block + len(values)] = values

    def update_data(self, claim: Claim) -> None:
        for _ in range(4):
            count = self.generator.choice((1, 3, 64))
            self.write_blocks(claim, self.generator.randrange(DATA_BLOCK_COUNT - count),
                              [next(WRITE_IDS)] * count)

    def compare_data(self, claim: Claim) -> None:
        with self.get_data_path(claim).open("rb") as file:
            compare_content(self.testbed, f"the claim {claim.id}",
                            file.read(len(claim.values) * BLOCK_SIZE), claim.values)

    def mount_claim(self, claim: Claim) -> None:
        """A new device has no cached data, so the comparison reads the volume."""
        fields = {"volume_id": claim.id, "volume_capability": claim.capability}
        reply = self.call_plugin(self.controller, "ControllerPublishVolume", **fields,
                                 node_id=self.node_ids[claim.node])
        path = claim.node.directory / claim.id
        path.mkdir(exist_ok=True)
        fields["staging_target_path"] = str(path)
        self.call_plugin(claim.node, "NodeStageVolume", **fields, **reply)
        self.call_plugin(claim.node, "NodePublishVolume", **fields, target_path=f"{path}.target")
        if claim.values:
            self.compare_data(claim)

    def unmount_claim(self, claim: Claim) -> None:
        path = claim.node.directory / claim.id
        self.call_plugin(claim.node, "NodeUnpublishVolume", volume_id=claim.id,
                         target_path=f"{path}.target")
        self.call_plugin(claim.node, "NodeUnstageVolume", volume_id=claim.id,
                         staging_target_path=str(path))

    def detach_claim(self, claim: Claim) -> None:
        self.call_plugin(self.controller, "ControllerUnpublishVolume", volume_id=claim.id,
                         node_id=self.node_ids[claim.node])

    def add_claim(self, capability: Any, size_bytes: int, values: list[int],
                  **fields: Any) -> Claim:
        volume = self.call_plugin(
            self.controller, "CreateVolume", name=self.make_name(), **fields,
            capacity_range={"required_bytes": size_bytes}, volume_capabilities=[capability])
        claim = Claim(volume["volume"]["volume_id"], capability, size_bytes, list(values),
                      self.generator.choice(self.nodes))
        self.claims.append(claim)
        self.mount_claim(claim)
        return claim

    def create_claim(self, file_system: str | None) -> None:
        parameters = {"zone": ZONE}
        if self.generator.random() < 0.5:
            parameters["segment_size"] = "4MiB"
        if self.testbed.choose_encryption_options():
            parameters["encrypt"] = "true"
        claim = self.add_claim(make_capability(file_system), VOLUME_SIZE, [], parameters=parameters)
        self.write_blocks(claim, 0, [ZERO_VALUE] * DATA_BLOCK_COUNT)
        self.update_data(claim)

    def delete_claim(self, claim: Claim) -> None:
        self.unmount_claim(claim)
        self.detach_claim(claim)
        if claim.snapshots:
            self.expect_refusal("DeleteVolume", volume_id=claim.id)
        for snapshot_id in claim.snapshots:
            self.call_plugin(self.controller, "DeleteSnapshot", snapshot_id=snapshot_id)
        self.call_plugin(self.controller, "DeleteVolume", volume_id=claim.id)
        self.testbed.cluster.run_client("volume", "delete", claim.id, "--purge")
        self.claims.remove(claim)

    def move_claim(self, claim: Claim) -> None:
        """The node counts as failed, so its workload still has the device after the detach."""
        other_node = self.nodes[1 - self.nodes.index(claim.node)]
        self.expect_refusal("ControllerPublishVolume", volume_id=claim.id,
                            node_id=self.node_ids[other_node], volume_capability=claim.capability)
        self.detach_claim(claim)
        former_claim = Claim(claim.id, claim.capability, 0, [], claim.node)
        claim.node = other_node
        self.mount_claim(claim)
        with contextlib.suppress(OSError):
            self.write_blocks(former_claim, 0, [next(WRITE_IDS)])
        self.testbed.expect_outcome(f"the writes of the former node to {claim.id}",
                                    former_claim.values, [])
        self.unmount_claim(former_claim)
        self.detach_claim(former_claim)  # A late repetition must not fence the new node.

    def expand_claim(self, _: Claim) -> None:
        """Takes the raw claim, because a mounted ext4 grows only with CAP_SYS_RESOURCE."""
        claim = next(claim for claim in self.claims if "block" in claim.capability)
        claim.size_bytes += MIB
        fields = {"volume_id": claim.id, "capacity_range": {"required_bytes": claim.size_bytes}}
        self.call_plugin(self.controller, "ControllerExpandVolume", **fields)
        self.unmount_claim(claim)
        self.mount_claim(claim)
        reply = self.call_plugin(claim.node, "NodeExpandVolume", **fields,
                                 volume_path=f"{claim.node.directory / claim.id}.target")
        self.testbed.expect_outcome(f"the size of {claim.id}", int(reply["capacity_bytes"]),
                                    claim.size_bytes)

    def create_snapshot(self, claim: Claim) -> None:
        snapshot = self.call_plugin(self.controller, "CreateSnapshot", source_volume_id=claim.id,
                                    name=self.make_name())["snapshot"]
        claim.snapshots[snapshot["snapshot_id"]] = list(claim.values)

    def restore_snapshot(self, claim: Claim) -> None:
        if not claim.snapshots:
            self.create_snapshot(claim)
            self.update_data(claim)
        snapshot_id, values = self.generator.choice(list(claim.snapshots.items()))
        self.delete_claim(self.add_claim(claim.capability, claim.size_bytes, values,
                                         volume_content_source={
                                             "snapshot": {"snapshot_id": snapshot_id}}))

    def replace_with_clone(self, claim: Claim) -> None:
        self.add_claim(claim.capability, claim.size_bytes, claim.values,
                       volume_content_source={"volume": {"volume_id": claim.id}})
        self.delete_claim(claim)

    def run_steps(self, generator: random.Random) -> None:
        steps = [self.move_claim, self.expand_claim, self.create_snapshot, self.restore_snapshot,
                 self.replace_with_clone]
        for step in generator.sample(steps, len(steps)):
            step(generator.choice(self.claims))
            for claim in self.claims:
                self.update_data(claim)

    def run_steps_with_crashes(self, generator: random.Random) -> None:
        """Only the controller plugin crashes, because an nbdfuse device ends with its plugin."""
        is_finished = threading.Event()

        def run_steps(generator: random.Random) -> None:
            try:
                self.run_steps(generator)
            finally:
                is_finished.set()

        def crash_plugin(generator: random.Random) -> None:
            for _ in range(12):
                if is_finished.wait(generator.uniform(0, 1)):
                    return
                self.testbed.record.fault_names.append("kill_plugin")
                self.controller.kill_and_start()

        run_concurrently([run_steps, crash_plugin], generator)

    def check_listings(self) -> None:
        """A repeated call must have left no second volume or snapshot."""
        volumes = self.testbed.cluster.run_client("volume", "list", "--zone", ZONE)["volumes"]
        self.testbed.expect_outcome(
            "the volumes from CSI", {volume["id"] for volume in volumes
                                     if volume["name"].startswith("claim-")},
            {claim.id for claim in self.claims})
        for claim in self.claims:
            entries = self.call_plugin(
                self.controller, "ListSnapshots", source_volume_id=claim.id)["entries"]
            self.testbed.expect_outcome(
                f"the snapshots of {claim.id}",
                {entry["snapshot"]["snapshot_id"] for entry in entries}, set(claim.snapshots))


@contextlib.contextmanager
def start_orchestrator(testbed: Testbed, generator: random.Random) -> Iterator[Orchestrator]:
    """It has a claim with ext4 and a raw one. Both are staged again and compared at the exit."""
    directory = Path(tempfile.mkdtemp(prefix="csi-", dir=testbed.cluster.directory))
    with Sandbox(directory) as sandbox:
        orchestrator = Orchestrator(testbed, sandbox, random.Random(generator.random()))
        try:
            for file_system in ("ext4", None):
                orchestrator.create_claim(file_system)
            yield orchestrator
            for claim in orchestrator.claims:
                orchestrator.move_claim(claim)
            orchestrator.check_listings()
            for claim in list(orchestrator.claims):
                orchestrator.delete_claim(claim)
        finally:
            sandbox.log_names.clear()  # The sandbox would print them beside the run's result.


def run_csi_episode(testbed: Testbed, generator: random.Random) -> None:
    with start_orchestrator(testbed, generator) as orchestrator:
        run_concurrently([orchestrator.run_steps_with_crashes,
                          *choose_flaps(testbed, generator, choose_roles(generator))], generator)


def run_csi_etcd_loss_episode(testbed: Testbed, generator: random.Random) -> None:
    """The claims move and get snapshots after etcd's backup, and stay mounted through the loss."""
    prepare_etcd_loss(testbed)
    with start_orchestrator(testbed, generator) as orchestrator:
        backup_path = back_up_etcd_at_random(testbed, generator)
        for claim in orchestrator.claims:
            orchestrator.move_claim(claim)
            orchestrator.create_snapshot(claim)
        lose_etcd(testbed, backup_path, generator)
        for claim in orchestrator.claims:
            orchestrator.update_data(claim)
        accept_rebuild(testbed, [claim.id for claim in orchestrator.claims])
        orchestrator.run_steps_with_crashes(generator)


CSI_EPISODES: dict[str, tuple[Episode, int]] = {
    "csi": (run_csi_episode, 2),
    "csi_etcd_loss": (run_csi_etcd_loss_episode, 1),
}

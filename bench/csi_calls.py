"""Times the CSI plugin's calls on a local cluster, with nbdfuse. It needs root.

PYTHONPATH=tests python3 -m bench.csi_calls
"""

import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from harness import GIB, Cluster
from harness.csi_plugin import CsiPlugin, make_capability, write_tenant_config
from harness.sandbox import Sandbox

REPETITION_COUNT = 5
CASES = (("ext4", 1), ("ext4", 1024), ("xfs", 1), ("xfs", 1024))


def run_lifecycle(plugin: CsiPlugin, file_system: str, size: int) -> dict[str, float]:
    """Returns the seconds of each step."""
    durations = {}

    def time_call(step: str, method: str, **fields: Any) -> Any:
        start = time.monotonic()
        reply = plugin.call_until_done(method, **fields)
        durations[step] = time.monotonic() - start
        return reply

    capability = make_capability(file_system)
    volume_id = time_call("create", "CreateVolume", name="timed", volume_capabilities=[capability],
                          capacity_range={"required_bytes": size})["volume"]["volume_id"]
    attachment = {"volume_id": volume_id, "node_id": plugin.call("NodeGetInfo")["node_id"]}
    context = time_call("attach", "ControllerPublishVolume", **attachment,
                        volume_capability=capability)
    staging = {"volume_id": volume_id, "staging_target_path": str(plugin.directory / "staging")}
    target = {"volume_id": volume_id, "target_path": str(plugin.directory / "target")}
    for step in ("first stage", "later stage"):
        time_call(step, "NodeStageVolume", **staging, **context, volume_capability=capability)
        time_call("publish", "NodePublishVolume", **staging | target, volume_capability=capability)
        plugin.call("NodeUnpublishVolume", **target)
        time_call("unstage", "NodeUnstageVolume", **staging)
    snapshot = time_call("snapshot", "CreateSnapshot", source_volume_id=volume_id, name="timed")
    time_call("expand", "ControllerExpandVolume", volume_id=volume_id,
              capacity_range={"required_bytes": 2 * size})
    if file_system == "xfs":  # resize2fs would need CAP_SYS_RESOURCE.
        time_call("growing stage", "NodeStageVolume", **staging, **context,
                  volume_capability=capability)
        plugin.call("NodeUnstageVolume", **staging)
    time_call("detach", "ControllerUnpublishVolume", **attachment)
    plugin.call("DeleteSnapshot", snapshot_id=snapshot["snapshot"]["snapshot_id"])
    time_call("delete", "DeleteVolume", volume_id=volume_id)
    return durations


def main() -> None:
    with (tempfile.TemporaryDirectory() as name,
          Cluster(Path(name, "cluster"), zones=1, server_capacity="8TiB") as cluster,
          Sandbox(Path(name)) as sandbox):
        plugin = CsiPlugin(sandbox, "plugin",
                           write_tenant_config(cluster, Path(name, "client.toml"), "bench"),
                           cluster.get_process("agent-1").control_socket)
        for file_system, size_gib in CASES:
            samples = defaultdict(list)
            for _ in range(REPETITION_COUNT):
                for step, seconds in run_lifecycle(plugin, file_system, size_gib * GIB).items():
                    samples[step].append(1000 * seconds)
            for step, values in samples.items():
                print(f"{file_system} {size_gib} GiB, {step}: median "
                      f"{statistics.median(values):.0f} ms, maximum {max(values):.0f} ms")
        sandbox.log_names.clear()


if __name__ == "__main__":
    main()

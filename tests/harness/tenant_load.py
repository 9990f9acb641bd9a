import json
import signal
import subprocess
import tempfile
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.cli import BINARY_DIRECTORY, Cli
from harness.cluster import Cluster


class TenantLoad:
    """Runs `bulkhead-load` (docs/internals/load-generator.md) as a background client on agent-1.

    `volumes` are attach replies or {"nbd_uri": ...}. `options` are those of the program, such as
    iops=1000 and prefill="1MiB". Entering the context waits until the prefill is complete.
    """

    def __init__(
        self, cluster: Cluster, volumes: Iterable[Mapping[str, Any]],
        injected_bugs: Sequence[str] = (), **options: object,
    ) -> None:
        self._directory = tempfile.TemporaryDirectory(prefix="bulkhead-load-")
        self._report_path = Path(self._directory.name) / "report.json"
        volume_path = Path(self._directory.name) / "volumes.jsonl"
        volume_path.write_text("".join(json.dumps(volume) + "\n" for volume in volumes))
        agent = cluster.get_process("agent-1")
        command = ["ip", "netns", "exec", agent.namespace] if agent.namespace else []
        command += [
            str(BINARY_DIRECTORY / "bulkhead-load"), f"--volumes={volume_path}",
            f"--tls-directory={agent.config_path.parent}", f"--output={self._report_path}"]
        for name, value in options.items():
            option = "--" + name.replace("_", "-")
            if value is not False:
                command.append(option if value is True else f"{option}={value}")
        self._process = subprocess.Popen(
            command, env=Cli(injected_bugs=injected_bugs).environment, stdout=subprocess.PIPE,
            text=True)

    def __enter__(self) -> "TenantLoad":
        self._wait_for_event("started")
        return self

    def __exit__(self, *exception_details: object) -> None:
        self._process.kill()
        self._process.communicate()
        self._directory.cleanup()

    def add_mark(self) -> float:
        """Returns the mark's time. The report has each volume's first acknowledgement after it."""
        self._process.send_signal(signal.SIGUSR1)
        return float(self._wait_for_event("marked")["time"])

    def wait_for_report(self) -> Any:
        """Returns the report, with `is_passed` added: no violation, and all was read back."""
        self._wait_for_event("finished")
        is_passed = self._process.wait() == 0
        return json.loads(self._report_path.read_text()) | {"is_passed": is_passed}

    def stop(self) -> Any:
        """Ends a load that has no duration, and is otherwise like wait_for_report."""
        self._process.terminate()
        return self.wait_for_report()

    def _wait_for_event(self, name: str) -> Any:
        for line in self._process.stdout or []:
            if (event := json.loads(line))["event"] == name:
                return event
        raise RuntimeError(
            f"bulkhead-load exited with {self._process.wait()} before the event {name}")

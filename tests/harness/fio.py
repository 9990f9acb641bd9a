import json
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

# Random writes of mixed sizes. Each block is read back and verified soon after it is written.
DEFAULT_OPTIONS: dict[str, object] = {
    "rw": "randwrite", "bsrange": "4k-64k", "iodepth": 16, "verify": "crc32c",
    "verify_backlog": 64, "verify_fatal": 1, "serialize_overlap": 1,
}


class FioJob:
    """One fio job on an NBD URI, running in the background. An option set to None is left out."""

    def __init__(self, uri: str, **options: object) -> None:
        self._directory = tempfile.TemporaryDirectory(prefix="bulkhead-fio-")
        self._report_path = Path(self._directory.name) / "report.json"
        self._process = subprocess.Popen(
            ["fio", "--output-format=json", f"--output={self._report_path}", "--name=job",
             "--thread", "--ioengine=nbd", f"--uri={uri}",
             *(f"--{name}={value}" for name, value in (DEFAULT_OPTIONS | options).items()
               if value is not None)],
            cwd=self._directory.name, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def __enter__(self) -> "FioJob":
        return self

    def __exit__(self, *exception_details: object) -> None:
        self._process.kill()
        self._process.wait()
        self._directory.cleanup()

    def is_running(self) -> bool:
        return self._process.poll() is None

    def wait_for_report(self, timeout_seconds: float = 120) -> Any:
        """Returns the job's report, or raises if it met an I/O error or a wrong block."""
        return self._collect_report(timeout_seconds, expected_exit_codes=(0,))

    def stop(self, timeout_seconds: float = 60) -> Any:
        """Ends the job early, and is otherwise like wait_for_report."""
        self._process.send_signal(signal.SIGINT)
        return self._collect_report(timeout_seconds, expected_exit_codes=(0, 128))

    def _collect_report(self, timeout_seconds: float, expected_exit_codes: tuple[int, ...]) -> Any:
        output, _ = self._process.communicate(timeout=timeout_seconds)
        text = self._report_path.read_text()
        if self._process.returncode not in expected_exit_codes:
            raise RuntimeError(f"fio exited with {self._process.returncode}: {output}{text[:500]}")
        # fio writes its messages before the JSON document.
        job = json.loads(text[text.index("{"):])["jobs"][0]
        if job["error"] != 0:
            raise RuntimeError(f"fio reported error {job['error']}: {output}")
        return job

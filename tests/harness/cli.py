import json
import os
import shlex
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = REPOSITORY_ROOT / os.environ.get("BULKHEAD_BUILD_DIRECTORY", "build") / "bin"


class CliError(RuntimeError):
    pass


@dataclass(frozen=True)
class Cli:
    """Runs `program`, by default `bulkhead`, or `bulkhead-test` if there are `injected_bugs`."""

    config_path: Path | None = None
    injected_bugs: Sequence[str] = ()
    program: Path | None = None

    @property
    def executable(self) -> Path:
        name = "bulkhead-test" if self.injected_bugs else "bulkhead"
        return self.program or BINARY_DIRECTORY / name

    @property
    def environment(self) -> dict[str, str]:
        return os.environ | {
            "BULKHEAD_CONFIG": str(self.config_path or ""),
            "BULKHEAD_INJECTED_BUGS": ",".join(self.injected_bugs),
        }

    def try_run(
        self, *arguments: object, timeout_seconds: float = 300
    ) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [str(self.executable), *map(str, arguments)], env=self.environment,
            stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_seconds,
        )

    def run_text(self, *arguments: object) -> str:
        """Returns the standard output, or raises CliError."""
        result = self.try_run(*arguments)
        if result.returncode != 0:
            raise CliError(
                f"{shlex.join(result.args)} exited with {result.returncode}:\n{result.stderr}")
        return result.stdout

    def run(self, *arguments: object) -> Any:
        """Adds --json and returns the parsed output, or raises CliError."""
        return json.loads(self.run_text(*arguments, "--json"))

    def run_failing(self, *arguments: object) -> str:
        """Returns the standard error of a command that must fail without crashing."""
        result = self.try_run(*arguments)
        if result.returncode not in (1, 2):
            raise CliError(
                f"expected {shlex.join(result.args)} to exit with 1 or 2, not "
                f"{result.returncode}:\n{result.stdout}{result.stderr}")
        return result.stderr

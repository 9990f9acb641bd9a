"""Failure scenarios on real processes, checked from outside (docs/internals/scenarios.md)."""

import sys
from pathlib import Path

# The scenarios share the package `harness` with the integration tests.
sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

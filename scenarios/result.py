"""What a run found: checks that must hold, targets, and other measures."""

from dataclasses import dataclass, field
from typing import Any, Literal

Comparison = Literal["<=", ">="]


@dataclass(frozen=True)
class Criterion:
    """`value` is None if it could not be measured, which counts as not met."""

    name: str
    value: float | None
    comparison: Comparison
    limit: float
    is_met: bool

    @classmethod
    def evaluate(
        cls, name: str, value: float | None, comparison: Comparison, limit: float
    ) -> "Criterion":
        is_met = value is not None and (value <= limit if comparison == "<=" else value >= limit)
        return cls(name, value, comparison, limit, is_met)

    def format_values(self) -> str:
        return f"{format_number(self.value)} ({self.comparison} {format_number(self.limit)})"


def format_number(value: float | None) -> str:
    if value is None:
        return "not measured"
    return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.3g}"


@dataclass
class Result:
    """A failed check is a violation, and fails the run. A missed target is only reported."""

    scenario: str
    size: str
    seed: int
    injected_bugs: list[str]
    parameters: dict[str, Any]
    format_version: int = 1
    checks: list[Criterion] = field(default_factory=list)
    targets: list[Criterion] = field(default_factory=list)
    measures: dict[str, Any] = field(default_factory=dict)
    # Times are seconds since the start of the load.
    events: list[tuple[float, str]] = field(default_factory=list)
    # Plot title, then series name, then (time, value) points.
    timelines: dict[str, dict[str, list[tuple[float, float]]]] = field(default_factory=dict)

    def add_check(
        self, name: str, value: float | None, comparison: Comparison = "<=", limit: float = 0
    ) -> None:
        self.checks.append(Criterion.evaluate(name, value, comparison, limit))

    def add_target(
        self, name: str, value: float | None, comparison: Comparison, limit: float
    ) -> None:
        self.targets.append(Criterion.evaluate(name, value, comparison, limit))

    @property
    def is_passed(self) -> bool:
        return all(check.is_met for check in self.checks)

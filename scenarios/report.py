"""Writes a result as JSON, as text and as a self-contained HTML page."""

import html
import io
import json
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from scenarios.result import Criterion, Result, format_number
from scenarios.timelines import RECOVERY_TRAFFIC

MAX_MARKED_EVENT_COUNT = 16
STYLE = """
body { font: 14px system-ui, sans-serif; max-width: 1200px; margin: 2em auto; color: #222 }
td { padding: 2px 12px 2px 0; border-bottom: 1px solid #eee }
.met { color: #17702e } .unmet { color: #b3261e; font-weight: bold }
svg { width: 100%; height: auto }
"""


def write_result(result: Result, output_directory: Path) -> None:
    document = {"is_passed": result.is_passed} | asdict(result)
    (output_directory / "result.json").write_text(json.dumps(document) + "\n")
    (output_directory / "report.html").write_text(render_page(result))


def list_verdicts(result: Result) -> Iterator[tuple[str, Criterion]]:
    yield from (("ok" if check.is_met else "VIOLATED", check) for check in result.checks)
    yield from (("met" if target.is_met else "MISSED", target) for target in result.targets)


def format_summary(result: Result) -> str:
    return "\n".join(f"{verdict:9}{criterion.name}: {criterion.format_values()}"
                     for verdict, criterion in list_verdicts(result))


def render_page(result: Result) -> str:
    title = html.escape(" ".join([result.scenario, result.size, *result.injected_bugs]))
    verdict_rows = "".join(
        f'<tr><td class="{"met" if criterion.is_met else "unmet"}">{verdict}'
        f"<td>{html.escape(criterion.name)}<td>{html.escape(criterion.format_values())}"
        for verdict, criterion in list_verdicts(result))
    return f"""<!doctype html><html lang="en"><meta charset="utf-8">
<title>{title}</title><style>{STYLE}</style>
<h1>{title}: {"passed" if result.is_passed else "FAILED"}</h1>
<table>{verdict_rows}</table>
<h2>Timeline</h2>{render_plots(result)}
<details><summary>Events</summary>{render_table({
    f"{time} s": description for time, description in result.events})}</details>
<details><summary>Measures</summary>{render_table(result.measures)}</details>
<details><summary>Parameters</summary>{render_table(result.parameters)}</details>
"""


def flatten_values(values: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    for name, value in values.items():
        if isinstance(value, Mapping):
            yield from flatten_values(value, f"{prefix}{name} / ")
        else:
            yield prefix + name, format_number(value) if type(value) in (int, float) else str(value)


def render_table(values: Mapping[str, Any]) -> str:
    return "<table>" + "".join(f"<tr><td>{html.escape(name)}<td>{html.escape(text)}"
                               for name, text in flatten_values(values)) + "</table>"


def split_at_gaps(points: Sequence[Sequence[float]]) -> tuple[list[float], list[float]]:
    """Returns the times and the values, with a NaN to break the line where samples are missing."""
    times: list[float] = []
    values: list[float] = []
    for time, value in points:
        if times and time - times[-1] > max(2, 10 * (points[-1][0] - points[0][0]) / len(points)):
            times.append(time)
            values.append(math.nan)
        times.append(time)
        values.append(value)
    return times, values


def draw_plot(axes: Any, title: str, series: Mapping[str, Any], events: Sequence[Any]) -> None:
    for name, points in series.items():
        is_limit = (title, name) == (RECOVERY_TRAFFIC, "budget")
        style = {"color": "black", "linestyle": "--"} if is_limit else {}
        axes.plot(*split_at_gaps(points), label=name, linewidth=1.2, **style)
    if len(events) <= MAX_MARKED_EVENT_COUNT:
        for time, _ in events:
            axes.axvline(time, color="gray", linewidth=0.5, linestyle=":")
    axes.set_title(title, loc="left", fontsize=11)
    axes.set_ylim(bottom=0)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(fontsize=8, frameon=False)


def render_plots(result: Result) -> str:
    row_count = (len(result.timelines) + 1) // 2
    figure = Figure(figsize=(13, 2.4 * row_count), layout="constrained")
    first_axes = None
    for index, (title, series) in enumerate(result.timelines.items(), start=1):
        axes = figure.add_subplot(row_count, 2, index, sharex=first_axes)
        first_axes = first_axes or axes
        draw_plot(axes, title, series, result.events)
    figure.supxlabel("Seconds since the start of the load. Dotted lines are events.", fontsize=10)
    image = io.StringIO()
    figure.savefig(image, format="svg")
    return image.getvalue()[image.getvalue().index("<svg"):]

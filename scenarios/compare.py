"""Draws the timelines of several results side by side, on the same scales."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from scenarios.report import draw_plot
from scenarios.timelines import RECOVERY_TRAFFIC, STALLED_VOLUMES

PLOT_TITLES = (RECOVERY_TRAFFIC, STALLED_VOLUMES, STALLED_VOLUMES)
# The last row shows these seconds around an event.
ZOOM_SECONDS = (-2, 8)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m scenarios.compare", description=__doc__)
    parser.add_argument("results", nargs="+", type=Path, help="result.json files")
    parser.add_argument("--output", type=Path, required=True, help="a PNG or SVG file")
    parser.add_argument("--zoom-event", default="links healed", help="for the last row")
    arguments = parser.parse_args()

    results = [json.loads(path.read_text()) for path in arguments.results]
    figure = Figure(figsize=(6.5 * len(results), 8.5), layout="constrained")
    grid = figure.subplots(len(PLOT_TITLES), len(results), squeeze=False)
    for row, title in zip(grid, PLOT_TITLES):
        series = [result["timelines"][title] for result in results]
        peak = max(value for lines in series for points in lines.values() for _, value in points)
        for axes, result, lines in zip(row, results, series):
            draw_plot(axes, title, lines, result["events"])
            axes.set_ylim(0, 1.05 * peak)
            axes.set_xlabel("Seconds")
    for top_axes, bottom_axes, result in zip(grid[0], grid[-1], results):
        heading = ", ".join(result["injected_bugs"]).replace("_", " ").capitalize() or "Bulkhead"
        top_axes.text(0.5, 1.2, heading, transform=top_axes.transAxes, ha="center", fontsize=15,
                      fontweight="bold")
        event_times = {description: time for time, description in result["events"]}
        if arguments.zoom_event not in event_times:
            parser.error(f"--zoom-event must be one of {list(event_times)}")
        origin = event_times[arguments.zoom_event]
        offsets = range(ZOOM_SECONDS[0], ZOOM_SECONDS[1] + 1)
        bottom_axes.set_xlim(origin + offsets[0], origin + offsets[-1])
        bottom_axes.set_xticks([origin + offset for offset in offsets], map(str, offsets))
        bottom_axes.set_xlabel(f"Seconds after the event: {arguments.zoom_event}")
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()

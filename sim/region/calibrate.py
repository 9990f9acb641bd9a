#!/usr/bin/python3
"""Repeats measured scenario runs in bulkhead-region, and prints the model's error."""

import argparse
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

SEED_COUNT = 3
# The defaults of bulkhead-load.
WRITE_FRACTION = 0.75
WRITER_SKEW = 0.9


def find_event_times(result: Any, text: str) -> list[float]:
    return [time for time, description in result["events"] if text in description]


def describe_faults(result: Any) -> dict[str, float]:
    """Returns the options that give the model's faults the timing of the measured run."""
    start = result["events"][0][0]

    def get_delay(text: str) -> float:
        return float(find_event_times(result, text)[0] - start)

    scenario = result["scenario"]
    if scenario == "mass-loss":
        return {"expansion-delay": get_delay("servers added"), "outage": get_delay("return")}
    if scenario == "link-flap":
        return {"outage": get_delay("healed"), "cut-duration": get_delay("flapping"),
                "max-flap-period": max(30 * result["parameters"]["time_scale"], 4)}
    if scenario == "link-cut":
        return {"outage": get_delay("healed")}
    if scenario == "power-blip":
        return {"outage": get_delay("restored")}
    raise SystemExit(f"error: the model cannot repeat the faults of scenario {scenario}; "
                     "use mass-loss, link-flap, link-cut or power-blip")


def describe_zone(parameters: Any) -> dict[str, float]:
    server_count, volume_count = parameters["server_counts"][0], parameters["volume_counts"][0]
    capacity = server_count * parameters["server_capacity"]
    # The stand-in's added servers are registered from the start, so they count towards the budget.
    budget_factor = 1 + parameters["added_server_count"] / server_count
    return {
        "servers": server_count, "volumes": volume_count,
        "bandwidth": parameters["server_bandwidth"],
        "budget-bytes": round(parameters["budget_fraction"] * budget_factor * server_count
                              * parameters["server_bandwidth"]),
        "mean-size": parameters["volume_size"], "size-sigma": 0,
        "fill": 2 * volume_count * parameters["volume_size"] / capacity,
        "stored": parameters["fill_sizes"][0],
        "affected-writer-stored": parameters["affected_fill_size"],
        "writers": parameters["writer_fraction"], "writer-skew": WRITER_SKEW,
        "write-rate": WRITE_FRACTION * parameters["iops"] / sum(parameters["volume_counts"]),
        "warm-up": parameters["quiet_seconds"]}


def read_measured_figures(result: Any) -> dict[str, float]:
    """The keys are those of the model's output."""
    measures = result["measures"]
    stall = measures["affected volumes"]["write_stall"]
    figures = {
        "stall_p50": stall["p50_seconds"], "stall_p99": stall["p99_seconds"],
        "stall_max": stall["max_seconds"],
        "exposure_volume_seconds": measures["exposure_volume_seconds"],
        "recovery_bytes": measures["recovery_traffic"]["total_bytes"],
        "peak_bytes_per_second": measures["recovery_traffic"]["peak_bytes_per_second"]}
    if "heal" in measures:
        figures["cutover_count"] = measures["heal"]["copy_count"]
    for target in result["targets"]:
        if target["name"].startswith("budget used while") and target["value"] is not None:
            figures["budget_use_while_waiting"] = target["value"] / 100
    # A zone without a controller measures no exposure.
    return {name: value for name, value in figures.items() if value}


def run_model(program: Path, result: Any, seed: int) -> Any:
    options = describe_zone(result["parameters"]) | describe_faults(result) | {"seed": seed}
    arguments = [f"--{name}={value}" for name, value in options.items()]
    return json.loads(subprocess.run([str(program), result["scenario"], *arguments],
                                     stdout=subprocess.PIPE, check=True).stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="result.json files of stand-in runs")
    parser.add_argument("--program", type=Path, default=Path("build/bin/bulkhead-region"))
    options = parser.parse_args()
    print(f"| Scenario | Figure | Measured | Model, mean of {SEED_COUNT} seeds | Error |")
    print("|---|---|---|---|---|")
    for path in options.results:
        result = json.loads(path.read_text())
        runs = [run_model(options.program, result, seed) for seed in range(1, SEED_COUNT + 1)]
        for name, measured in read_measured_figures(result).items():
            modeled = statistics.mean(run.get(name, float("nan")) for run in runs)
            error = f"{modeled / measured - 1:+.0%}"
            print(f"| {result['scenario']} | {name} | {measured:.3g} | {modeled:.3g} | {error} |")


if __name__ == "__main__":
    main()

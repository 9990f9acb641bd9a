#!/usr/bin/python3
"""Runs bulkhead-region over policy variants and prints the tables of journal/recovery-policy.md."""

import argparse
import json
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

NO_STANDBY = "--standby 0 --warm-up 5"
STALLS = "stall_mean stall_p50 stall_p99 stall_max share_over_30s"
POOLED = "server-failures --failures 100 --instant-warm-up"
POOLED_FIGURES = ("stall_p50 stall_p99 stall_max stall_max_limit share_over_30s share_cut_off "
                  "share_over_stall_limit accurate_forecast_share low_forecast_share")
SCENARIOS = ["server-failure", "link-flap", "link-cut", "mass-loss", "placement-outage",
             "control-plane-outage", "power-blip", "gray-failure"]
SCENARIO_FIGURES = (
    f"writer_count {STALLS} exposure_volume_seconds copied_bytes cutover_count peak_budget_use "
    "budget_use_while_waiting heal_seconds first_grant_seconds evacuation_seconds scheduler_cores "
    "longest_scheduler_seconds")


@dataclass(frozen=True)
class Comparison:
    arguments: str
    variants: list[str]
    figures: str
    seed_count: int = 1


COMPARISONS = {
    "order": Comparison(
        f"mass-loss {NO_STANDBY}",
        ["", "--shortest-first 0", "--writer-first 0", "--tenant-weight 0", "--tenant-weight 1",
         "--aging-time 1000000"],
        f"{STALLS} stall_over_optimal writers_queued_at_return budget_use_while_waiting"),
    "hold-down": Comparison(
        f"link-flap --writers 0.01 {NO_STANDBY}",
        ["--correlated-hold-down 4", "--correlated-hold-down 15", "",
         "--correlated-hold-down 300"],
        "copied_bytes exposure_volume_seconds stall_mean max_copies_per_volume "
        "budget_use_while_waiting"),
    "peers": Comparison(
        f"server-failure {NO_STANDBY}",
        [f"--peer-limit {limit}" for limit in (4, 16, 32, 64, 128, 600)],
        f"mean_peer_count {STALLS} stall_over_optimal exposure_volume_seconds", seed_count=8),
    "standby": Comparison(
        "server-failure --warm-up 1500",
        [NO_STANDBY, "", "--standby-threshold 24GiB"],
        f"standby_count quiet_budget_use {STALLS} write_share_over_30s", seed_count=4),
    "standby-mass-loss": Comparison(
        "mass-loss --warm-up 1500", ["", "--standby-threshold 24GiB"],
        f"standby_count {STALLS} write_share_over_30s peak_budget_use"),
    "stall-targets": Comparison(
        POOLED,
        ["", "--writers 1 --outage 90", "--writers 1 --written 0.5 --outage 30 --warm-up 240"],
        f"standby_count no_target_count {POOLED_FIGURES}"),
    "domain-targets": Comparison(
        "--writers 1 --instant-warm-up --warm-up 40 --domains 3 --commit-rate 40000 --outage 300 "
        "--restoration-time 0",
        [*(f"domain-loss --written {fraction}" for fraction in (0.5, 0.7, 0.85, 1)),
         *(f"{scenario} --written 0.5" for scenario in (
             "domain-loss-with-leaders", "domain-flap", "random-loss", "domain-loss --standby 0",
             "server-failure --largest-volumes 3", "rack-loss --largest-volumes 3"))],
        f"{STALLS} unavailable_count forecast_no_target_count peak_budget_use", seed_count=3),
    "segments": Comparison(
        f"{POOLED} --servers 100 --volumes 20000 --rack-size 4 --budget 1 --segment-size 64GiB",
        [f"--large-volume {size} {mode}" for mode in ("--reserved-standby", "--standby 0")
         for size in ("64GiB", "1TiB", "16TiB")],
        POOLED_FIGURES),
    "layouts": Comparison(
        "--instant-warm-up",
        [f"{scenario} --standby {standby} {layout}"
         for scenario in ("server-failure", "second-failure", "rack-loss", "mass-loss")
         for layout in ("", "--segment-size 64GiB") for standby in (0, 1)],
        f"{STALLS} large_stall_mean exposure_volume_seconds standby_bytes cutover_count "
        "unavailable_count large_unavailable_share"),
    "region": Comparison("--warm-up 1500", SCENARIOS, SCENARIO_FIGURES),
    "ten-times": Comparison(
        f"--servers 6000 --volumes 1400000 {NO_STANDBY}", SCENARIOS, SCENARIO_FIGURES),
}


def run_variant(program: Path, arguments: str, seed: int) -> dict[str, float]:
    """Raises CalledProcessError if the scenario violates a promise."""
    output = subprocess.run([str(program), *arguments.split(), f"--seed={seed}"],
                            stdout=subprocess.PIPE, check=True).stdout
    figures: dict[str, float] = json.loads(output)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("comparison", choices=COMPARISONS)
    parser.add_argument("--program", type=Path, default=Path("build/bin/bulkhead-region"))
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    comparison = COMPARISONS[options.comparison]
    names = comparison.figures.split()
    with ThreadPoolExecutor(options.jobs) as pool:
        futures = {
            variant: [
                pool.submit(run_variant, options.program, f"{comparison.arguments} {variant}", seed)
                for seed in range(1, comparison.seed_count + 1)]
            for variant in comparison.variants}
        print(f"`{comparison.arguments}`, mean of {comparison.seed_count} seeds\n")
        print("| variant |", " | ".join(names), "|\n|---" + "|---" * len(names) + "|")
        for variant, runs in futures.items():
            means = [statistics.mean(run.result().get(name, float("nan")) for run in runs)
                     for name in names]
            print(f"| {variant or 'default'} |", " | ".join(f"{mean:.4g}" for mean in means), "|",
                  flush=True)


if __name__ == "__main__":
    main()

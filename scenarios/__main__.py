"""Runs one scenario. Exits with 1 if a check is violated."""

import argparse
import logging
import os
import signal
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from harness import REPOSITORY_ROOT
from scenarios.faults import SCENARIOS
from scenarios.faults.base import Scenario
from scenarios.faults.random_faults import RANDOM_FAULTS_SECONDS
from scenarios.parameters import SIZES
from scenarios.report import format_summary, write_result
from scenarios.runner import run_scenario


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m scenarios", description=__doc__)
    parser.add_argument("name", choices=SCENARIOS)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--seed", type=int, default=1, help="of the victims, faults and load")
    parser.add_argument("--inject-bug", action="append", default=[], metavar="BUG",
                        help="run the daemons of bulkhead-test with this bug, as a control")
    parser.add_argument("--iops", type=int, help="replaces the size's tenant load")
    parser.add_argument("--written", type=float, dest="written_fraction", metavar="FRACTION",
                        help="of each volume, in domain-loss (default: 0.5)")
    parser.add_argument("--fit-streams", action="store_true", default=None, dest="fits_streams",
                        help="in domain-loss, a shorter outage and a lower load, at which the "
                             "copy limit can keep the standbys current")
    parser.add_argument("--races", type=int, dest="race_count", metavar="COUNT",
                        help="in placement-outage, replaces the size's number of races")
    parser.add_argument("--variant", help="; ".join(dict.fromkeys(
        f"{'' if variant in Scenario.variants else name + ' '}{variant}: {description}"
        for name, scenario in SCENARIOS.items()
        for variant, description in scenario.variants.items())))
    duration = parser.add_mutually_exclusive_group()
    duration.add_argument("--time-scale", type=float, help="multiplies the faults' full durations")
    duration.add_argument("--seconds", type=float, help="the duration of random-faults or soak")
    parser.add_argument("--data-directory", type=Path, default=Path(tempfile.gettempdir()),
                        help="holds the cluster during the run (default: %(default)s)")
    parser.add_argument("--output-directory", type=Path, help="default: results/NAME-SIZE")
    arguments = parser.parse_args()
    if arguments.seconds is not None:
        if arguments.name not in ("random-faults", "soak"):
            parser.error("--seconds applies only to random-faults and soak; use --time-scale")
        arguments.time_scale = arguments.seconds / RANDOM_FAULTS_SECONDS
    if arguments.variant not in (None, *SCENARIOS[arguments.name].variants):
        parser.error(f"{arguments.name} has no variant {arguments.variant!r}; see --help")
    if arguments.written_fraction is not None and (
            arguments.name != "domain-loss" or not 0 < arguments.written_fraction <= 1):
        parser.error("--written applies only to domain-loss, and is above 0 and at most 1")
    if arguments.fits_streams and arguments.name != "domain-loss":
        parser.error("--fit-streams applies only to domain-loss")
    if arguments.race_count is not None and (
            arguments.name != "placement-outage" or arguments.race_count < 1):
        parser.error("--races applies only to placement-outage, and is at least 1")
    if os.geteuid() != 0:
        parser.error("network namespaces and nftables need root; run the command with sudo")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    # Both unwind the stack, which removes the cluster.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)

    override_names = (
        "iops", "time_scale", "written_fraction", "variant", "fits_streams", "race_count")
    overrides = {name: value for name in override_names
                 if (value := getattr(arguments, name)) is not None}
    # A scenario may derive other parameters from the overrides, but does not replace them.
    parameters = replace(SCENARIOS[arguments.name].adjust_parameters(
        replace(SIZES[arguments.size], **overrides), arguments.size), **overrides)
    output_directory = arguments.output_directory or REPOSITORY_ROOT / "results" / "-".join(
        filter(None, [arguments.name, arguments.size, arguments.variant, *arguments.inject_bug]))
    output_directory.mkdir(parents=True, exist_ok=True)
    for name in ("result.json", "report.html"):
        (output_directory / name).unlink(missing_ok=True)

    result = run_scenario(arguments.name, arguments.size, parameters, arguments.seed,
                          arguments.inject_bug, arguments.data_directory, output_directory)
    write_result(result, output_directory)
    print(format_summary(result))
    print(f"{'Passed' if result.is_passed else 'FAILED'}: {output_directory / 'report.html'}")
    return 0 if result.is_passed else 1


if __name__ == "__main__":
    sys.exit(main())

"""The command line: `python3 -m scenarios.machines --help`."""

import argparse
import json
import sys
import tomllib
from pathlib import Path
from typing import Any

from scenarios.machines import links, monitor, report, tenants
from scenarios.operator_api import OperatorApi


def read_toml(path: str) -> Any:
    return tomllib.loads(Path(path).read_text())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m scenarios.machines")
    parser.add_argument("--records", type=Path, required=True, help="the directory of records")
    commands = parser.add_subparsers(dest="command", required=True)
    options: dict[str, Any] = {
        "--server": {"type": read_toml, "help": "the config.toml of this machine's server"},
        "--client": {"type": lambda path: OperatorApi(Path(path)), "help": "a client.toml"},
        "--tls-directory": {"type": Path, "help": "an agent's three PEM files"},
        "--zones": {"nargs": "+"},
        "--share": {"type": int, "nargs": 2, "metavar": ("INDEX", "COUNT")},
        "--interface": {},
        "--hosts": {"nargs": "+"},
        "--seconds": {"type": float},
        "--faults": {"type": read_toml, "help": "one table of report.Fault's fields per fault"}}
    for name, description, flags in (
        ("fill", "write this server's primaries in full", "--server --client --tls-directory"),
        ("verify", "read this server's primaries in full", "--server --client --tls-directory"),
        ("digest", "hash the replicas of this stopped server", "--server"),
        ("load", "apply verified load until SIGTERM", "--client --tls-directory --zones --share"),
        ("meter", "count this server's recovery traffic", "--server --interface"),
        ("probe", "record when this server's links return", "--server --hosts --seconds"),
        ("monitor", "sample the zones' state", "--client --zones"),
        ("report", "evaluate the records of all machines", "--faults"),
    ):
        command = commands.add_parser(name, help=description)
        for flag in flags.split():
            command.add_argument(flag, required=True, **options[flag])
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.records
    match arguments.command:
        case "fill" | "verify":
            tenants.sweep_volumes(arguments.client, arguments.server, arguments.tls_directory,
                                  directory, is_filled=arguments.command == "verify")
        case "digest":
            tenants.record_digests(arguments.server, directory)
        case "load":
            share_index, share_count = arguments.share
            tenants.apply_load(arguments.client, arguments.zones, share_index, share_count,
                               arguments.tls_directory, directory)
        case "meter":
            links.meter_traffic(arguments.server, arguments.interface, directory)
        case "probe":
            links.probe_links(arguments.server, arguments.hosts, arguments.seconds, directory)
        case "monitor":
            monitor.monitor_zones(arguments.client, arguments.zones, directory)
        case "report":
            result = report.create_report(directory, {
                name: report.Fault(**fields) for name, fields in arguments.faults.items()})
            print(json.dumps(result, indent=2))
            return int(any(result["violations"].values()))
    return 0


if __name__ == "__main__":
    sys.exit(main())

"""The command line: `python3 -m scenarios.machines --help`."""

import argparse
import json
import sys
import tomllib
from pathlib import Path
from typing import Any

from scenarios.machines import links, monitor, phases, region, report, tenants, timelines, usage
from scenarios.machines.host import Host
from scenarios.machines.zone import Fault
from scenarios.operator_api import OperatorApi


def read_toml(path: str) -> Any:
    return tomllib.loads(Path(path).read_text())


# An option without a default is required.
OPTIONS: dict[str, Any] = {
    "--inventory": {"type": read_toml},
    "--region": {"type": Path, "help": "a new directory"},
    "--servers-per-host": {"type": int},
    "--server-settings": {"type": tomllib.loads, "default": {}, "help": "TOML for every server"},
    "--host": {"type": lambda path: Host(Path(path)), "help": "hosts/HOST of the region"},
    "--roles": {"nargs": "+", "default": [], "help": "default: all"},
    "--force": {"action": "store_true", "default": False, "help": "send SIGKILL"},
    "--client": {"type": Path, "help": "a client.toml"},
    "--zone": {},
    "--tls-directory": {"type": Path, "default": None,
                        "help": "an agent's three PEM files; default: use the local agent"},
    "--fill-bytes": {"type": int, "default": None, "help": "of each volume; default: all"},
    "--name-prefix": {"default": tenants.NAME_PREFIX, "help": "of this machine's volumes"},
    "--seed": {"type": int, "default": 1},
    "--writer-fraction": {"type": float, "default": 0.25},
    "--iops-per-volume": {"type": float, "default": 2.9, "help": "idle volumes included"},
    "--ports": {"type": int, "nargs": 2, "metavar": ("FIRST", "LAST")},
    "--interface": {},
    "--hosts": {"nargs": "+"},
    "--seconds": {"type": float},
    "--faults": {"type": read_toml, "help": "one table of zone.Fault's fields per fault"},
    "--fault": {"help": "the name of a table of --faults"},
    "--injected-bugs": {"nargs": "+", "default": [], "help": "those that the daemons ran with"},
}
TENANT_FLAGS = "--client --zone --tls-directory --fill-bytes"
COMMANDS = (
    ("generate", "generate a region with several servers on each machine",
     "--inventory --region --servers-per-host --server-settings"),
    ("start", "start this machine's daemons", "--host --roles"),
    ("stop", "stop this machine's daemons", "--host --roles --force"),
    ("fill", "write the volumes whose primary is on this machine", f"--host {TENANT_FLAGS}"),
    ("verify", "read the volumes whose primary is on this machine", f"--host {TENANT_FLAGS}"),
    ("digest", "hash the replicas of this machine's stopped servers", "--host"),
    ("load", "apply verified load until SIGTERM",
     f"{TENANT_FLAGS} --name-prefix --seed --writer-fraction --iops-per-volume"),
    ("meter", "count the recovery traffic that this machine sends", "--zone --ports --interface"),
    ("probe", "record when the links of this machine's server return", "--host --hosts --seconds"),
    ("monitor", "sample a zone's state", "--client --zone"),
    ("usage", "sample this machine's processors, network and disk", "--host --interface --seconds"),
    ("events", "record a zone's failovers and copies", "--client --zone"),
    ("report", "evaluate the records of all machines", "--faults"),
    ("phases", "show where the time of one fault's recovery goes", "--faults --fault"),
    ("timelines", "print the input of scenarios.compare", "--faults --fault --injected-bugs"),
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m scenarios.machines")
    parser.add_argument("--records", type=Path, default=Path(),
                        help="the directory of records and logs (default: the current one)")
    commands = parser.add_subparsers(dest="command", required=True)
    for name, description, flags in COMMANDS:
        command = commands.add_parser(name, help=description)
        for flag in flags.split():
            command.add_argument(flag, required="default" not in OPTIONS[flag], **OPTIONS[flag])
    return parser.parse_args()


def create_tenant(arguments: argparse.Namespace) -> tenants.Tenant:
    return tenants.Tenant(arguments.client, arguments.zone, arguments.tls_directory)


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.records
    match arguments.command:
        case "generate":
            region.generate_region(arguments.inventory, arguments.region,
                                   arguments.servers_per_host, arguments.server_settings)
        case "start":
            arguments.host.start_daemons(arguments.roles, directory)
        case "stop":
            arguments.host.stop_daemons(arguments.roles, directory, arguments.force)
        case "fill" | "verify":
            tenants.sweep_volumes(
                create_tenant(arguments), arguments.host.read_server_configs(),
                arguments.fill_bytes, directory, is_filled=arguments.command == "verify")
        case "digest":
            tenants.record_digests(arguments.host.read_server_configs(), directory)
        case "load":
            tenants.apply_load(create_tenant(arguments), arguments.name_prefix, arguments.seed,
                               arguments.writer_fraction, arguments.iops_per_volume,
                               arguments.fill_bytes, directory)
        case "meter":
            links.meter_traffic(arguments.zone, arguments.ports, arguments.interface, directory)
        case "probe":
            links.probe_links(arguments.host.read_server_configs()[0], arguments.hosts,
                              arguments.seconds, directory)
        case "monitor":
            monitor.monitor_zone(OperatorApi(arguments.client), arguments.zone, directory)
        case "usage":
            usage.sample_usage(arguments.host, arguments.interface, arguments.seconds, directory)
        case "events":
            monitor.record_events(OperatorApi(arguments.client), arguments.zone, directory)
        case "report":
            result = report.create_report(directory, {
                name: Fault(**fields) for name, fields in arguments.faults.items()})
            print(json.dumps(result, indent=2))
            return int(any(result["violations"].values()))
        case "phases":
            print(json.dumps(phases.create_phase_report(
                directory, Fault(**arguments.faults[arguments.fault])), indent=2))
        case "timelines":
            print(json.dumps(timelines.create_timelines(
                directory, Fault(**arguments.faults[arguments.fault]), arguments.injected_bugs)))
    return 0


if __name__ == "__main__":
    sys.exit(main())

import argparse
import tempfile
from pathlib import Path

from bench.healthy_io import EXTRA_JOBS, JOBS, measure_healthy_io


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench")
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=8, help="of each run")
    parser.add_argument("--no-aging", dest="ages_volumes", action="store_false")
    parser.add_argument("--standbys", action="store_true",
                        help="let standbys take their part of the spare space")
    parser.add_argument("--jobs", nargs="+", default=[job.name for job in JOBS],
                        choices=[job.name for job in JOBS + EXTRA_JOBS])
    parser.add_argument("--interfaces", nargs="+", default=["file", "nbd", "library"],
                        choices=["file", "nbd", "library"])
    parser.add_argument("--encrypt", action="store_true", help="encrypt on loopback too")
    parser.add_argument("--volume-count", type=int, default=8, choices=[8, 16, 32, 64],
                        help="the jobs of 8 volumes spread their requests over all of them")
    parser.add_argument("--volume-mib", type=int, default=1536, help="of each volume")
    parser.add_argument("--fill-percent", type=int, default=67, help="of each server")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.KEY=VALUE")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory:
        options.directory = Path(directory)
        measure_healthy_io(options)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Builds, lints and tests what differs from a base commit. `make check` runs it."""

import argparse
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

# These have few unit tests of their own: the scripted zone of server_test exercises them.
SERVER_COMPONENTS = {"recovery", "replication", "scheduling", "storage", "transport"}
SIMULATED_COMPONENTS = SERVER_COMPONENTS | {
    "client", "controller", "coordination", "placement", "protocol", "server", "simulator"}
SEED_COUNT = 300


def run_command(*arguments: object) -> None:
    command = [str(argument) for argument in arguments]
    print("+", *command, flush=True)
    if subprocess.run(command, check=False).returncode != 0:
        sys.exit(f"check failed: {command[0]}")


def list_changed_paths(base: str) -> list[Path]:
    def list_git_paths(*arguments: str) -> list[str]:
        return subprocess.check_output(["git", *arguments], text=True).splitlines()

    names = list_git_paths("diff", "--name-only", "--merge-base", base)
    return [Path(name) for name in names + list_git_paths("ls-files", "-o", "--exclude-standard")]


def find_component(path: Path) -> str | None:
    match path.parts:
        case ("src", name, _, *_) | ("tests", "unit", name, _, *_):
            return name
        case ("sim", "system", *_):
            return "simulator"
        case ("sim", "region", *_):
            return "region"
        case ("sim", *_):
            return "sim"
    return None


def list_test_programs(components: set[str]) -> list[str]:
    names = components | ({"server"} if components & SERVER_COMPONENTS else set())
    return sorted(f"{name}_test" for name in names if Path("tests/unit", name).is_dir())


def select_paths(paths: Iterable[Path], *patterns: str) -> list[Path]:
    return [path for path in paths if path.exists() and any(map(path.match, patterns))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base", required=True)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    options = parser.parse_args()
    paths = list_changed_paths(options.base)
    components = {name for name in map(find_component, paths) if name is not None}
    test_programs = list_test_programs(components)
    needs_simulator = bool(components & SIMULATED_COMPONENTS)

    run_command("cmake", "--build", options.build_directory, "-j", options.jobs, "--target",
                "bulkhead", "bulkhead-csi", "bulkhead-test", *test_programs,
                *["bulkhead-sim"] * needs_simulator)
    prefixes = test_programs + [f"model_{path.stem}" for path in select_paths(paths, "spec/*.pml")]
    if prefixes:
        run_command("ctest", "--test-dir", options.build_directory, "-j", options.jobs,
                    "--output-on-failure", "-R", f"^({'|'.join(prefixes)})_")
    if needs_simulator:
        run_command(options.build_directory / "bin" / "bulkhead-sim", "--seeds", SEED_COUNT,
                    "--jobs", options.jobs)
    run_command(sys.executable, "-m", "pytest", "-q", "-n", max(2, options.jobs // 4),
                *{Path("tests/integration/test_manual.py"), *select_paths(paths, "test_*.py")})
    if sources := select_paths(paths, "*.cc"):
        run_command("make", "--old-file=build", "lint-tidy",
                    f"BUILD_DIRECTORY={options.build_directory}",
                    f"TIDY_SOURCES={' '.join(map(str, sources))}")


if __name__ == "__main__":
    main()

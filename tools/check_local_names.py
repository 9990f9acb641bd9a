#!/usr/bin/python3
"""Fails if two source files of one component define the same name in an unnamed namespace.

A unity build compiles them together, so they conflict, or one overload silently wins.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

# Relies on clang-format: only what is at namespace scope starts in the first column.
UNNAMED_NAMESPACE_PATTERN = re.compile(r"^namespace \{$.*?^\}  // namespace$", re.M | re.S)
DEFINITION_PATTERN = re.compile(
    r"^(?:class|struct|enum class|enum) (\w+)"
    r"|^(?!using |namespace |template )[\w\[][^(=\n]* (\w+)(?:\[\])?(?:\(| =|\{)", re.M)


def list_local_names(path: Path) -> Iterator[str]:
    for body in UNNAMED_NAMESPACE_PATTERN.findall(path.read_text()):
        for type_name, other_name in DEFINITION_PATTERN.findall(body):
            yield type_name or other_name


def get_component(path: Path) -> Path:
    """Subdirectories without a CMakeLists.txt are compiled with their parent, except for tests."""
    if path.is_relative_to("tests/unit"):
        return path.parent
    return next(parent for parent in path.parents if (parent / "CMakeLists.txt").exists())


def main() -> None:
    paths_by_name = defaultdict(list)
    for path in map(Path, sys.argv[1:]):
        for name in set(list_local_names(path)):
            paths_by_name[get_component(path), name].append(str(path))
    errors = [
        f"error: {name} is defined in {' and '.join(paths)}; rename one"
        for (_, name), paths in paths_by_name.items() if len(paths) > 1]
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()

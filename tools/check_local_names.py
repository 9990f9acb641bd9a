#!/usr/bin/python3
"""Fails if two source files of one directory define the same name in an unnamed namespace.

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


def main() -> None:
    paths_by_name = defaultdict(list)
    for path in map(Path, sys.argv[1:]):
        for name in set(list_local_names(path)):
            paths_by_name[path.parent, name].append(str(path))
    errors = [
        f"error: {name} is defined in {' and '.join(paths)}; rename one"
        for (_, name), paths in paths_by_name.items() if len(paths) > 1]
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()

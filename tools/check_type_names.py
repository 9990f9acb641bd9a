#!/usr/bin/python3
"""Fails if two files define a type with the same qualified name.

All components are linked into one program. The linker would silently give both types the same
inline members, and no compiler warning covers that without link-time optimization.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

# Relies on clang-format: only what is at namespace scope starts in the first column.
LINE_PATTERN = re.compile(
    r"namespace (?P<opened>[\w:]*) ?\{$|(?P<closed>\}  // namespace)"
    r"|(?:class|struct|enum class) (?P<type>\w+)(?: final)?(?: \{| :|$)")


def list_external_types(path: Path) -> Iterator[str]:
    namespaces: list[str] = []
    for match in filter(None, map(LINE_PATTERN.match, path.read_text().splitlines())):
        if match["closed"]:
            namespaces.pop()
        elif match["type"] is None:
            namespaces.append(match["opened"])
        elif all(namespaces):
            yield "::".join([*namespaces, match["type"]])


def main() -> None:
    paths_by_type = defaultdict(list)
    for path in sys.argv[1:]:
        for name in set(list_external_types(Path(path))):
            paths_by_type[name].append(path)
    errors = [
        f"error: {name} is defined in {' and '.join(paths)}; rename one"
        for name, paths in paths_by_type.items() if len(paths) > 1]
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()

"""Every bug that can be injected has a control: a test that passes only if the bug shows."""

import re

from harness.cli import REPOSITORY_ROOT

# They change `naive_recovery` and `watermark_passes_omitted`, and are injected only with those.
MODIFIERS = {"keep_budget", "omit_repeated_trim"}


def find_matches(pattern: str, *globs: str) -> set[str]:
    return {match for glob in globs for path in REPOSITORY_ROOT.glob(glob)
            for match in re.findall(pattern, path.read_text())}


def list_bugs() -> set[str]:
    return find_matches(r'is_bug_injected\(\s*"(\w+)"', "src/**/*.cc", "src/**/*.h",
                        "tools/**/*.cc", "tools/**/*.h")


def list_ctest_controls() -> set[str]:
    """Each is a comma-separated list of bugs."""
    return find_matches(r"(?m)^add_(?:unit_)?bug_test\(([\w,]+)", "sim/system/CMakeLists.txt",
                        "tests/unit/CMakeLists.txt")


def test_every_bug_has_a_control_of_its_own():
    """A ctest control with several bugs does not count, because the others may explain it."""
    unit_controls = find_matches(r'"(\w+)"', "tests/unit/**/*.cc")
    # These name a check for each bug.
    scenario_controls = find_matches(r'(?m)^    \("[\w-]+", "([\w ]+)",',
                                     "tests/integration/test_scenarios.py")
    controls = list_ctest_controls() | unit_controls | set(" ".join(scenario_controls).split())
    assert len(list_bugs()) > 50
    assert list_bugs() - controls == MODIFIERS


def test_controls_inject_only_bugs_that_exist():
    controls = list_ctest_controls() | find_matches(r'set_injected_bugs\("([\w,]+)"',
                                                    "tests/unit/**/*.cc")
    assert {bug for control in controls for bug in control.split(",")} <= list_bugs()

"""Expected failures that accept only the failure of the bug's own assertion."""

from typing import Any

import pytest


class BrokenPromiseError(AssertionError):
    pass


def mark_known_issue(description: str) -> Any:
    return pytest.mark.xfail(reason=description, raises=BrokenPromiseError, strict=True)


def check_promise(is_kept: bool, observation: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(observation)

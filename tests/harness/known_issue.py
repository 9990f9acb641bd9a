"""Expected failures that accept only the failure of the bug's own assertion."""

import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from harness.waiting import wait_until


class BrokenPromiseError(AssertionError):
    pass


def mark_known_issue(description: str) -> Any:
    return pytest.mark.xfail(reason=description, raises=BrokenPromiseError, strict=True)


def check_promise(is_kept: bool, observation: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(observation)


def check_promise_within(is_kept: Callable[[], object], description: str, seconds: float) -> None:
    """For a state that the bug prevents for good, so that a slow machine changes nothing."""
    try:
        wait_until(is_kept, description, seconds)
    except TimeoutError as error:
        raise BrokenPromiseError(str(error)) from error


def repeat_for(seconds: float) -> Iterator[int]:
    """Yields attempt numbers, for a `check_promise` that the bug may fail only after a delay."""
    deadline = time.monotonic() + seconds
    attempt = 0
    while time.monotonic() < deadline:
        yield attempt
        attempt += 1
        time.sleep(0.1)

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")


def wait_until(
    get_value: Callable[[], Value | None],
    description: str,
    timeout_seconds: float = 30,
    interval_seconds: float = 0.05,
) -> Value:
    """Returns the first true result of `get_value`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(interval_seconds)
    return value

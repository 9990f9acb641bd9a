"""An API client for tests whose calls must also succeed on an overloaded machine."""

import uuid
from collections.abc import Mapping
from typing import Any

from harness.api import Api, ApiResponse
from harness.waiting import wait_until

RETRYABLE_STATUSES = (429, 503, 504)


class RetryingApi(Api):
    """Repeats a call with one idempotency key until its status is final."""

    def send(
        self, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None
    ) -> ApiResponse:
        all_headers = {"Idempotency-Key": uuid.uuid4().hex, **(headers or {})}

        def try_send() -> ApiResponse | None:
            response = Api.send(self, method, path, body, all_headers)
            return None if response.status in RETRYABLE_STATUSES else response

        return wait_until(try_send, f"{method} {path} has a final status", 120)

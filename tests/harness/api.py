"""Calls the regional API directly, and drives its load generator."""

import functools
import http.client
import json
import re
import ssl
import subprocess
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import jsonschema
import yaml

from harness.cli import BINARY_DIRECTORY, REPOSITORY_ROOT
from harness.namespace import require_cluster_namespace


@functools.cache
def load_openapi_document() -> Any:
    return yaml.safe_load((REPOSITORY_ROOT / "docs" / "openapi.yaml").read_text())


def find_path_template(path: str) -> str | None:
    for template in load_openapi_document()["paths"]:
        if re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", template), path.partition("?")[0]):
            return str(template)
    return None


def validate_response(method: str, path: str, status: int, body: Any) -> None:
    """Raises an exception unless docs/openapi.yaml describes the response."""
    document = load_openapi_document()
    if status >= 400:
        schema = document["components"]["schemas"]["ErrorBody"]
    else:
        operation = document["paths"][find_path_template(path)][method.lower()]
        schema = operation["responses"][str(status)]["content"]["application/json"]["schema"]
    validator = jsonschema.Draft202012Validator(schema | {"components": document["components"]})
    validator.validate(body)


@dataclass(frozen=True)
class ApiResponse:
    status: int
    headers: Mapping[str, str]
    body: Any

    @property
    def error_code(self) -> str | None:
        return self.body["error"]["code"] if self.status >= 400 else None


@dataclass(frozen=True)
class Api:
    """A client without retries that validates every response against the OpenAPI document."""

    address: str
    ca_path: Path
    token: str
    validates_responses: bool = True

    @classmethod
    def load(cls, config_path: Path, instance_index: int = 0) -> "Api":
        require_cluster_namespace(config_path)
        config = tomllib.loads(config_path.read_text())
        ca_path = config_path.parent / config["ca"]
        return cls(config["api"][instance_index], ca_path, config["token"])

    def send(
        self, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None
    ) -> ApiResponse:
        """`body` is sent as it is if it is bytes, and otherwise as JSON."""
        context = ssl.create_default_context(cafile=self.ca_path)
        connection = http.client.HTTPSConnection(self.address, context=context, timeout=30)
        try:
            connection.request(
                method, path, body if body is None or isinstance(body, bytes) else json.dumps(body),
                {"Authorization": f"Bearer {self.token}", **(headers or {})})
            reply = connection.getresponse()
            response = ApiResponse(reply.status, dict(reply.getheaders()), json.load(reply))
        finally:
            connection.close()
        if self.validates_responses:
            validate_response(method, path, response.status, response.body)
        return response

    def call(
        self, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None
    ) -> Any:
        """Returns the body of a successful response, or raises RuntimeError."""
        response = self.send(method, path, body, headers)
        if response.status >= 400:
            raise RuntimeError(f"{method} {path} returned {response.status}: {response.body}")
        return response.body

    def create_tenant(self, tenant: str, **fields: Any) -> "Api":
        """Returns a client with a new token."""
        issued = self.call("POST", "/v1/tokens", {"tenant": tenant, **fields})
        return replace(self, token=issued["token"])


class ApiLoad:
    """One run of bulkhead-api-load. As a context manager, it is killed if it is still running."""

    def __init__(self, config_path: Path, *arguments: object, new_session: bool = False) -> None:
        self.process = subprocess.Popen(
            [BINARY_DIRECTORY / "bulkhead-api-load", "--config", config_path, *map(str, arguments)],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
            start_new_session=new_session)

    def __enter__(self) -> "ApiLoad":
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.process.kill()
        self.process.wait()

    def wait_for_result(self, timeout_seconds: float = 600) -> Any:
        output, errors = self.process.communicate(timeout=timeout_seconds)
        if self.process.returncode != 0:
            raise RuntimeError(f"bulkhead-api-load exited with {self.process.returncode}: {errors}")
        return json.loads(output)

    def stop(self) -> Any:
        """Ends the run early, and returns its result."""
        self.process.terminate()
        return self.wait_for_result()

"""Reads the state of a cluster through its API."""

import http.client
import json
import ssl
import time
import tomllib
from collections.abc import Collection
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from harness.namespace import enter_namespace


class ApiUnavailableError(RuntimeError):
    pass


@dataclass(frozen=True)
class Listing:
    """The volumes of one zone, as they were at some time after `started_at`."""

    started_at: float
    volumes: dict[str, Any]

    def get_members(self, volume_id: str) -> frozenset[str]:
        return frozenset((self.volumes[volume_id]["primary"], self.volumes[volume_id]["mirror"]))

    def find_volumes_on(self, server_names: Collection[str], member_count: int = 1) -> set[str]:
        """Returns the ids of the volumes with at least `member_count` members on those servers."""
        names = frozenset(server_names)
        return {volume_id for volume_id in self.volumes
                if len(self.get_members(volume_id) & names) >= member_count}


class OperatorApi:
    """Thread-safe. Every call raises ApiUnavailableError unless it succeeds."""

    def __init__(self, config_path: Path) -> None:
        self._config = tomllib.loads(config_path.read_text())
        self._tls = ssl.create_default_context(cafile=config_path.parent / self._config["ca"])

    def call(self, method: str, path: str, body: Any = None) -> Any:
        connection = http.client.HTTPSConnection(
            self._config["api"][0], context=self._tls, timeout=10)
        try:
            namespace = self._config.get("network_namespace")
            with enter_namespace(namespace) if namespace else nullcontext():
                connection.connect()
            connection.request(method, path, body and json.dumps(body),
                               {"Authorization": f"Bearer {self._config['token']}"})
            response = connection.getresponse()
            reply = json.load(response)
        except (OSError, http.client.HTTPException) as error:
            raise ApiUnavailableError(f"{method} {path}: {error}") from error
        finally:
            connection.close()
        if response.status >= 400:
            raise ApiUnavailableError(f"{method} {path} returned {response.status}: {reply}")
        return reply

    def get_recovery_status(self, zone: str = "a", entry_limit: int = 0) -> Any:
        return self.call("GET", f"/v1/zones/{zone}/recovery?entry_limit={entry_limit}")

    def list_servers(self, zone: str = "a") -> Any:
        return self.call("GET", f"/v1/zones/{zone}/servers")

    def list_volumes(self, zone: str = "a", **filters: str) -> Listing:
        """`filters` are further query parameters, such as `server`."""
        listing = Listing(time.monotonic(), {})
        path = first_path = "/v1/volumes?" + urlencode({"zone": zone, "page_size": 1000, **filters})
        while True:
            page = self.call("GET", path)
            if page["unreachable_zones"]:
                raise ApiUnavailableError(f"GET {path}: {page['unreachable_zones']}")
            listing.volumes.update((volume["id"], volume) for volume in page["volumes"])
            if page["next_page_token"] is None:
                return listing
            path = f"{first_path}&page_token={page['next_page_token']}"

"""Records the state of a zone, as the API shows it."""

import time
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from threading import Event
from typing import Any

from scenarios.machines.records import append_record, get_time
from scenarios.machines.tenants import list_tenant_volumes
from scenarios.operator_api import ApiUnavailableError, OperatorApi

# A forecast takes one call for each volume, so a larger zone gets none.
MAX_FORECAST_VOLUME_COUNT = 20


class ZoneMonitor:
    def __init__(self, api: OperatorApi, zone: str, output_directory: Path) -> None:
        self._api = api
        self._zone = zone
        self._output_directory = output_directory
        self._members: dict[str, list[str]] = {}
        self._server_names: list[str] = []
        self._volumes: list[Any] = []
        self._copies: set[tuple[str, str]] = set()

    def sample_health(self) -> None:
        reply = self._api.list_servers(self._zone)
        if (names := [server["name"] for server in reply["servers"]]) != self._server_names:
            self._record("servers", get_time(), names=names)
            self._server_names = names
        self._record("health", get_time(), **reply["summary"],
                     server_bandwidth=reply["servers"][0]["bandwidth_bytes_per_second"],
                     down_servers=[
                         server["name"] for server in reply["servers"] if not server["is_up"]])

    def sample_recovery(self) -> None:
        status = self._api.get_recovery_status(self._zone, entry_limit=1000)
        del status["zone"]
        status["server_cap"] = status.pop("settings")["server_cap"]
        slow_servers = [server["name"] for server in status.pop("servers") if server["is_slow"]]
        copies = {(entry["volume_id"], entry["target_server"])
                  for entry in status.pop("entries") if entry["is_active"]}
        self._record("recovery", get_time(), **status, slow_servers=slow_servers,
                     started_copies=sorted(copies - self._copies))
        self._copies = copies

    def sample_members(self) -> None:
        """Records each pair's changes since the last sample. They held sometime after its time."""
        started_at = get_time()
        self._volumes = list_tenant_volumes(self._api, self._zone)
        members = {}
        for volume in self._volumes:
            # Version 0.2.0 lists no segments.
            pairs = volume.get("segments", [volume])
            ends = [pair["offset"] for pair in pairs[1:]] + [volume["size_bytes"]]
            for pair, end in zip(pairs, ends):
                members[pair["id"]] = sorted((pair["primary"], pair["mirror"]))
                if pair["id"] not in self._members:
                    self._record("pair", started_at, id=pair["id"], volume_id=volume["id"],
                                 name=volume["name"], size_bytes=end - pair.get("offset", 0))
        self._record("members", started_at, changes={
            pair_id: names for pair_id, names in members.items()
            if names != self._members.get(pair_id)})
        self._members = members

    def sample_forecasts(self) -> None:
        if len(volumes := self._volumes) <= MAX_FORECAST_VOLUME_COUNT:
            started_at = get_time()
            replies = {
                volume["id"]: self._api.call("GET", f"/v1/volumes/{volume['id']}/explanation")
                for volume in volumes}
            self._record("forecast", started_at, volumes={
                volume_id: {key: reply.get(key)
                            for key in ("expected_stall_seconds", "standby_server")}
                for volume_id, reply in replies.items()})

    def _record(self, kind: str, sampled_at: float, **fields: object) -> None:
        append_record(self._output_directory, kind, zone=self._zone, time=sampled_at, **fields)


def record_events(api: OperatorApi, zone: str, output_directory: Path) -> None:
    path = first_path = f"/v1/zones/{zone}/events?page_size=1000"
    while True:
        page = api.call("GET", path)
        for event in page["events"]:
            append_record(output_directory, "event",
                          time=datetime.fromisoformat(event["time"]).timestamp(),
                          event=event["kind"], volume_id=event["volume_id"], server=event["server"])
        if page["next_page_token"] is None:
            return
        path = f"{first_path}&page_token={page['next_page_token']}"


def monitor_zone(api: OperatorApi, zone: str, output_directory: Path) -> None:
    """Runs until it is killed. An unavailable zone leaves a gap in its samples."""
    is_stopping = Event()

    def repeat(take_sample: Callable[[], None], interval_seconds: float) -> None:
        while not is_stopping.is_set():
            with suppress(ApiUnavailableError):
                take_sample()
            time.sleep(interval_seconds)

    monitor = ZoneMonitor(api, zone, output_directory)
    intervals = {monitor.sample_health: 0.25, monitor.sample_recovery: 0.5,
                 monitor.sample_members: 1, monitor.sample_forecasts: 2}
    with ThreadPoolExecutor(max_workers=len(intervals)) as executor:
        loops = [executor.submit(repeat, *interval) for interval in intervals.items()]
        try:
            wait(loops, return_when=FIRST_EXCEPTION)[0].pop().result()
        finally:
            is_stopping.set()

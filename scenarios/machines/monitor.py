"""Records the state of each zone, as the API shows it."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from threading import Event

from scenarios.machines.records import append_record, get_time
from scenarios.machines.tenants import list_tenant_volumes
from scenarios.operator_api import ApiUnavailableError, OperatorApi


class ZoneMonitor:
    def __init__(self, api: OperatorApi, zone: str, output_directory: Path) -> None:
        self._api = api
        self._zone = zone
        self._output_directory = output_directory
        self._members: dict[str, list[str]] = {}

    def sample_health(self) -> None:
        reply = self._api.list_servers(self._zone)
        self._record("health", get_time(), **reply["summary"],
                     server_bandwidth=reply["servers"][0]["bandwidth_bytes_per_second"],
                     down_servers=[
                         server["name"] for server in reply["servers"] if not server["is_up"]])

    def sample_recovery(self) -> None:
        status = self._api.get_recovery_status(self._zone)
        del status["zone"], status["settings"]
        self._record("recovery", get_time(), **status)

    def sample_members(self) -> None:
        """Records the changes since the last sample. They held at some moment after its time."""
        started_at = get_time()
        members = {volume["id"]: sorted((volume["primary"], volume["mirror"]))
                   for volume in list_tenant_volumes(self._api, [self._zone])}
        self._record("members", started_at, changes={
            volume_id: names for volume_id, names in members.items()
            if names != self._members.get(volume_id)})
        self._members = members

    def _record(self, kind: str, sampled_at: float, **fields: object) -> None:
        append_record(self._output_directory, kind, zone=self._zone, time=sampled_at, **fields)


def monitor_zones(api: OperatorApi, zones: Sequence[str], output_directory: Path) -> None:
    """Runs until it is killed. An unavailable zone leaves a gap in its samples."""
    is_stopping = Event()

    def repeat(take_sample: Callable[[], None], interval_seconds: float) -> None:
        while not is_stopping.is_set():
            with suppress(ApiUnavailableError):
                take_sample()
            time.sleep(interval_seconds)

    with ThreadPoolExecutor(max_workers=3 * len(zones)) as executor:
        loops = []
        for zone in zones:
            monitor = ZoneMonitor(api, zone, output_directory)
            loops += [executor.submit(repeat, monitor.sample_health, 0.25),
                      executor.submit(repeat, monitor.sample_recovery, 0.5),
                      executor.submit(repeat, monitor.sample_members, 1)]
        try:
            wait(loops, return_when=FIRST_EXCEPTION)[0].pop().result()
        finally:
            is_stopping.set()

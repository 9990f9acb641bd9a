"""Episodes that kill the controllers, or lose etcd, in the middle of a segmented volume's call."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from dataclasses import dataclass
from functools import partial
from typing import Any

import nbd

from independent.api_faults import COLLECTION, call_until_final
from independent.availability_faults import LEASE_SECONDS
from independent.client import connect_to_export
from independent.cluster import AGENTS, ApiConnection, CommandError, Reply, halt_process
from independent.faults import (
    DEFAULT_BUDGET, Episode, get_names, interrupt_process, interrupt_roles, lose_etcd,
    prepare_etcd_loss, revert_volume, wait_for_rebuild)
from independent.layout import BLOCK_SIZE
from independent.modeled_volume import (
    ModeledVolume, create_modeled_volume, decode_image, read_detached, wait_for_reply)
from independent.record import ZERO_VALUE
from independent.testbed import SEGMENT_SIZE, ZONE, Testbed, log_event
from independent.writer_faults import UNWITNESSED_REJOIN_SECONDS

# An etcd transaction carries up to 126 records.
SEGMENT_COUNTS = (5, 40, 140)
REPLY_DELAY_SECONDS = 0.2


@dataclass
class InterruptedCall:
    testbed: Testbed
    generator: random.Random
    loses_etcd: bool
    request: tuple[str, str, object, str] = ("", "", None, "")
    dead_member_count: int = 0
    is_successful: bool = False

    def draw_size(self) -> int:
        return self.generator.choice(SEGMENT_COUNTS) * SEGMENT_SIZE - BLOCK_SIZE

    def create_volume(self) -> contextlib.AbstractContextManager[ModeledVolume]:
        return create_modeled_volume(self.testbed, self.generator, self.draw_size(), True)

    @contextlib.contextmanager
    def kill_members(self, pair: Any, member_count: int) -> Iterator[contextlib.ExitStack]:
        """The budget is 0 until the end of send_request, so that no member is replaced."""
        self.dead_member_count = member_count
        if self.dead_member_count:
            self.testbed.set_budget("0")
        with contextlib.ExitStack() as stack:
            for role in self.generator.sample(("primary", "mirror"), member_count):
                stack.enter_context(interrupt_process(self.testbed, pair[role], "kill"))
            yield stack

    @contextlib.contextmanager
    def send_request(self, method: str, path: str, body: object) -> Iterator[None]:
        """Halts the controllers within 1 to 256 ms, or at the reply. They restart at the exit."""
        testbed = self.testbed
        self.request = (method, path, body, f"call-{self.generator.getrandbits(32)}")
        processes = testbed.cluster.get_processes()
        pids = [processes[name]["pid"] for name in get_names(testbed, "controller")]
        api = ApiConnection(testbed.cluster)
        api.call("GET", "/v1/zones")  # Opens the connection.
        if self.dead_member_count:  # Only a repetition follows the live members' confirmations.
            api.send_request(*self.request)
            time.sleep(LEASE_SECONDS)
        with futures.ThreadPoolExecutor(1) as executor:
            reply = executor.submit(api.send_request, *self.request)
            delay_seconds = 0.001 * 2 ** self.generator.uniform(0, 8)
            delay_seconds += LEASE_SECONDS * self.dead_member_count
            futures.wait([reply], delay_seconds)
            for pid in pids:
                halt_process(pid, signal.SIGSTOP)
            futures.wait([reply], REPLY_DELAY_SECONDS)
            self.is_successful = reply.done() and reply.result().status in (200, 201)
            testbed.record.fault_names.append(
                "completed_call" if self.is_successful else "interrupted_call")
            log_event(f"{testbed.record.fault_names[-1]} {self.request}, {delay_seconds:.3f} s")
            yield
            if self.loses_etcd:
                lose_etcd(testbed, None, self.generator)
            else:
                with interrupt_roles(testbed, ["controller"], "kill"):
                    pass
        if self.loses_etcd:
            wait_for_rebuild(testbed)
        if self.dead_member_count:
            testbed.set_budget(DEFAULT_BUDGET)

    def repeat_request(self) -> Reply:
        reply = call_until_final(self.testbed.cluster, None, *self.request)
        if reply.status not in (200, 201):
            raise RuntimeError(f"the repetition of {self.request} ended with {reply}")
        return reply


def interrupt_create(call: InterruptedCall) -> None:
    cluster = call.testbed.cluster
    name, size_bytes = f"segmented-{call.generator.getrandbits(32)}", call.draw_size()
    with call.send_request("POST", COLLECTION, {
            "name": name, "size_bytes": size_bytes, "segment_size_bytes": SEGMENT_SIZE}):
        pass
    reply = call_until_final(cluster, None, "GET", f"{COLLECTION}/{name}")
    log_event(f"{name} has status {reply.status}: {reply.document.get('health_reason')}")
    if call.is_successful:
        call.testbed.expect_outcome(f"{name} exists after its create", reply.status, 200)
    elif call.loses_etcd and reply.document.get("health") == "unavailable":
        # Only some members had stored their segments.
        cluster.run_client("rebuild", "discard-volume", f"{ZONE}/{name}")
        reply = call.repeat_request()
    if not call.loses_etcd or reply.status == 404:
        reply = call.repeat_request()
    volume = ModeledVolume(call.testbed, reply.document["id"],
                           [ZERO_VALUE] * (size_bytes // BLOCK_SIZE))
    volume.attach_volume()
    volume.update_blocks(call.generator, 60)
    volume.compare_reads()
    volume.wait_until_healthy()
    volume.delete_volume()


def interrupt_resize(call: InterruptedCall) -> None:
    with call.create_volume() as volume:
        block_count = len(volume.values) + call.draw_size() // BLOCK_SIZE
        last_pair = volume.get_configuration()["segments"][-1]
        with (call.kill_members(last_pair, call.generator.choice((0, 0, 1))) as member_outage,
              call.send_request("PATCH", f"/v1/volumes/{volume.id}",
                                {"size_bytes": block_count * BLOCK_SIZE})):
            member_outage.close()
            call.testbed.expect_outcome(f"{volume.id} is resized without a member's reservation",
                                        call.is_successful and call.dead_member_count > 0, False)
        if not call.is_successful:
            call.repeat_request()
        call.testbed.expect_outcome(
            f"the size of {volume.id} after its resize",
            volume.get_configuration()["size_bytes"], block_count * BLOCK_SIZE)
        volume.set_content(volume.values, block_count)
        volume.detach_volume()
        volume.attach_volume()
        volume.update_blocks(call.generator, 60)
        volume.compare_reads()
        volume.wait_until_healthy()


def get_members(pair: Any) -> set[str]:
    return {pair["primary"], pair["mirror"]}


def interrupt_fence(call: InterruptedCall) -> None:
    """The agent is paused, so that it sends the writes before it hears of the fence."""
    testbed = call.testbed
    with call.create_volume() as volume, contextlib.ExitStack() as agent_outage:
        pairs = volume.get_configuration()["segments"]
        # The fence of segment 0 should be able to complete without this pair's servers.
        pair = min(pairs, key=lambda pair: len(get_members(pair) & get_members(pairs[0])))
        connection = connect_to_export(volume.uri)
        agent_outage.enter_context(interrupt_process(testbed, AGENTS[0], "pause"))

        def write_each_segment() -> None:
            cookies = {offset: connection.aio_pwrite(bytearray(b"x" * BLOCK_SIZE), offset)
                       for offset in reversed(range(0, connection.get_size(), SEGMENT_SIZE))}
            agent_outage.close()
            written_offsets = []
            for offset, cookie in cookies.items():
                with contextlib.suppress(nbd.Error):
                    wait_for_reply(connection, cookie)
                    written_offsets.append(offset)
            testbed.expect_outcome(f"writes to {volume.id} after its fence", written_offsets, [])

        with (call.kill_members(pair, call.generator.choice((0, 1, 2))) as member_outage,
              call.send_request("POST", f"/v1/volumes/{volume.id}/detach", {"force": True})):
            member_outage.close()
            testbed.expect_outcome(f"{volume.id} is fenced while a segment's members are down",
                                   call.is_successful and call.dead_member_count == 2, False)
            writes_early = call.is_successful and call.generator.random() < 0.7
            if writes_early:
                time.sleep(UNWITNESSED_REJOIN_SECONDS if call.dead_member_count else 0)
                write_each_segment()
        if not call.is_successful:
            call.repeat_request()
        if not writes_early:
            write_each_segment()
        volume.attach_volume()
        volume.update_blocks(call.generator, 10)
        volume.compare_reads()


def interrupt_snapshot(call: InterruptedCall) -> None:
    cluster = call.testbed.cluster
    with call.create_volume() as volume:
        name = f"{volume.id}@interrupted"
        with call.send_request("POST", f"/v1/volumes/{volume.id}/snapshots",
                               {"name": "interrupted"}):
            pass
        if not call.is_successful:
            if call.loses_etcd and cluster.run_client("snapshot", "list", volume.id)["snapshots"]:
                cluster.run_client("snapshot", "delete", name)
            call.repeat_request()
        volume.snapshots[name] = list(volume.values)
        volume.update_blocks(call.generator, 60)
        volume.wait_until_healthy()
        volume.compare_reads()


def interrupt_revert(call: InterruptedCall) -> None:
    """An unfinished revert has changed all segments or none, or the volume cannot be attached."""
    testbed = call.testbed
    with call.create_volume() as volume:
        name = f"{volume.id}@base"
        testbed.cluster.run_client("snapshot", "create", name)
        volume.snapshots[name] = list(volume.values)
        volume.update_blocks(call.generator, 100)
        volume.detach_volume()
        with call.send_request("POST", f"/v1/volumes/{volume.id}/snapshots/base/revert", {}):
            pass
        if not call.is_successful:
            try:
                values = decode_image(read_detached(testbed, volume.id))
                testbed.expect_outcome(f"{volume.id} has reverted all of its segments or none",
                                       values in (volume.values, volume.snapshots[name]), True)
            except CommandError as error:
                if not call.loses_etcd or "revert" not in str(error):
                    raise
                log_event(str(error))
            revert_volume(testbed, name)
        volume.values = list(volume.snapshots[name])
        volume.attach_volume()
        volume.update_blocks(call.generator, 10)
        volume.compare_reads()


def run_call_episode(interrupt_call: Callable[[InterruptedCall], None], testbed: Testbed,
                     generator: random.Random) -> None:
    testbed.record.fault_names.append(interrupt_call.__name__)
    loses_etcd = generator.random() < 0.5
    if loses_etcd:
        prepare_etcd_loss(testbed)
    interrupt_call(InterruptedCall(testbed, generator, loses_etcd))


SEGMENT_EPISODES: dict[str, tuple[Episode, int]] = {
    "segment_create": (partial(run_call_episode, interrupt_create), 1),
    "segment_resize": (partial(run_call_episode, interrupt_resize), 1),
    "segment_fence": (partial(run_call_episode, interrupt_fence), 1),
    "segment_snapshot": (partial(run_call_episode, interrupt_snapshot), 1),
    "segment_revert": (partial(run_call_episode, interrupt_revert), 1),
}

"""`bulkhead csi` as a process, and a client that takes and returns messages as dictionaries."""

import functools
import os
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import grpc
from google.protobuf import descriptor_pb2, json_format, message_factory

from harness.cli import BINARY_DIRECTORY, REPOSITORY_ROOT
from harness.cluster import Cluster
from harness.sandbox import Sandbox
from harness.waiting import wait_until

ZONE_KEY = "topology.bulkhead.csi/zone"


def make_capability(file_system: str | None = "", mode: str = "SINGLE_NODE_WRITER") -> Any:
    """Without `file_system`, it is that of a raw block volume."""
    access_type = {"block": {}} if file_system is None else {"mount": {"fs_type": file_system}}
    return {**access_type, "access_mode": {"mode": mode}}


@functools.cache
def compile_descriptors() -> list[Any]:
    """The plugin's .proto files, after their imports."""
    output = subprocess.check_output(
        ["protoc", "--include_imports", "-o/dev/stdout", "csi.proto", "registration.proto"],
        cwd=REPOSITORY_ROOT / "src/csi")
    return list(descriptor_pb2.FileDescriptorSet.FromString(output).file)


@functools.cache
def get_message_types() -> Any:
    return message_factory.GetMessages(compile_descriptors())


class CsiError(RuntimeError):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


def call_plugin(socket_path: Path, method: str, fields: Any, timeout_seconds: float = 120) -> Any:
    service = next(service.name for file in compile_descriptors() for service in file.service
                   if any(candidate.name == method for candidate in service.method))
    request = json_format.ParseDict(fields, get_message_types()[f"csi.v1.{method}Request"]())
    with grpc.insecure_channel(f"unix:{socket_path}", [("grpc.enable_http_proxy", 0),
                                                       ("grpc.use_local_subchannel_pool", 1)]
                               ) as channel:
        try:
            reply = channel.unary_unary(f"/csi.v1.{service}/{method}")(
                request.SerializeToString(), timeout=timeout_seconds)
        except grpc.RpcError as error:
            raise CsiError(error.code().name, error.details()) from None
    return json_format.MessageToDict(
        get_message_types()[f"csi.v1.{method}Response"].FromString(reply),
        including_default_value_fields=True, preserving_proto_field_name=True)


def write_tenant_config(cluster: Cluster, path: Path, tenant: str, *options: str) -> Path:
    """Writes a client configuration with a new token of `tenant`."""
    token = cluster.cli.run("token", "issue", tenant, *options)["token"]
    lines = [line for line in cluster.config_path.read_text().splitlines()
             if not line.startswith("token")]
    path.touch(0o600)
    path.write_text("\n".join([f'token = "{token}"', *lines]))
    return path


class CsiPlugin:
    """Has the controller service with `client_config`, and the node service with `agent_socket`."""

    def __init__(self, sandbox: Sandbox, name: str, client_config: Path | None = None,
                 agent_socket: Path | None = None, protocol: str = "nbdfuse",
                 command: Sequence[object] = (BINARY_DIRECTORY / "bulkhead",)) -> None:
        self.command = command
        self.sandbox = sandbox
        self.name = name
        self.directory = sandbox.directory / name
        self.directory.mkdir()
        self.socket_path = self.directory / "csi.sock"
        config = f'endpoint = "unix://{self.socket_path}"\n'
        if client_config:
            config += f'[controller]\nclient_config = "{client_config}"\n'
        if agent_socket:
            config += (f'[node]\nzone = "a"\nagent_socket = "{agent_socket}"\n'
                       f'protocol = "{protocol}"\n')
        (self.directory / "config.toml").write_text(config)
        self.start()

    def start(self) -> None:
        self.process = self.sandbox.start(self.name, *self.command, "csi",
                                          "--config", self.directory / "config.toml")
        wait_until(lambda: self.get_code("GetPluginInfo") == "OK", f"plugin {self.name} answers")

    def kill_and_start(self) -> None:
        os.kill(self.sandbox.get_child_pid(self.process), signal.SIGKILL)
        self.process.wait()
        self.start()

    def call(self, method: str, **fields: Any) -> Any:
        return call_plugin(self.socket_path, method, fields)

    def get_code(self, method: str, **fields: Any) -> str:
        try:
            self.call(method, **fields)
        except CsiError as error:
            return error.code
        return "OK"

    def call_until_done(self, method: str, **fields: Any) -> Any:
        """Repeats the call while its error is transient, as an orchestrator does."""
        def try_call() -> list[Any]:
            try:
                return [self.call(method, **fields)]
            except CsiError as error:
                if error.code not in ("UNAVAILABLE", "ABORTED"):
                    raise
                return []

        return wait_until(try_call, f"{method} succeeds", 120)[0]

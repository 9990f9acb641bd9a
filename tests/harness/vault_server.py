"""Vault's transit engine on loopback: a mock, or the program that BULKHEAD_VAULT names.

The program is a third party's, so it runs only in a network namespace with nothing but loopback.
"""

import base64
import json
import os
import signal
import socket
import subprocess
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from harness.waiting import wait_until

TOKEN = "test-token"


class MockVault(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), MockVaultHandler)
        self.keys: dict[str, list[bytes]] = {}
        self.is_running = threading.Event()
        self.is_running.set()

    def handle_call(self, method: str, path: list[str], body: Any) -> tuple[int, Any]:
        operation, name = path[:2]
        if method == "DELETE":
            del self.keys[name]
        elif path[-1] == "rotate":
            self.keys[name].append(os.urandom(32))
        elif operation == "encrypt":
            versions, nonce = self.keys.setdefault(name, [os.urandom(32)]), os.urandom(12)
            sealed = AESGCM(versions[-1]).encrypt(nonce, base64.b64decode(body["plaintext"]), None)
            text = base64.b64encode(nonce + sealed).decode()
            return 200, {"data": {"ciphertext": f"vault:v{len(versions)}:{text}"}}
        elif operation == "decrypt":
            _, version, text = body["ciphertext"].split(":")
            sealed = base64.b64decode(text)
            try:
                key = self.keys[name][int(version[1:]) - 1]
                plaintext = AESGCM(key).decrypt(sealed[:12], sealed[12:], None)
            except (LookupError, InvalidTag) as error:
                return 400, {"errors": [repr(error)]}
            return 200, {"data": {"plaintext": base64.b64encode(plaintext).decode()}}
        return 200, {}

    def handle_error(self, *details: object) -> None:
        """A caller that has timed out closes its connection."""


class MockVaultHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: MockVault

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.is_running.wait()
        status, reply = 403, {"errors": ["permission denied"]}
        if self.headers["X-Vault-Token"] == TOKEN:
            status, reply = self.server.handle_call(self.command, self.path.split("/")[3:], body)
        text = json.dumps(reply).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_DELETE = do_POST

    def log_message(self, *details: object) -> None:
        pass


class VaultServer:
    """As a context manager, it is stopped."""

    def __init__(self, directory: Path) -> None:
        self.token_path = directory / "vault.token"
        self.token_path.touch(0o600)
        self.token_path.write_text(TOKEN + "\n")
        self.process: subprocess.Popen[bytes] | None = None
        self.mock = MockVault()
        self.url = f"http://127.0.0.1:{self.mock.server_port}"
        if program := os.environ.get("BULKHEAD_VAULT"):
            self.mock.server_close()
            self.start_program(program, directory)
        else:
            threading.Thread(target=self.mock.serve_forever, daemon=True).start()

    def start_program(self, program: str, directory: Path) -> None:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError("BULKHEAD_VAULT needs a network namespace with only loopback")
        log_path = directory / "vault.log"
        with log_path.open("w") as log:
            self.process = subprocess.Popen(
                [program, "server", "-dev", "-dev-no-store-token", f"-dev-root-token-id={TOKEN}",
                 f"-dev-listen-address={self.url.removeprefix('http://')}"],
                stdout=log, stderr=log, env={"HOME": str(directory)})
        wait_until(lambda: "Root Token" in log_path.read_text(), "Vault has started", 60)
        self.call("POST", "sys/mounts/transit", {"type": "transit"})

    def __enter__(self) -> "VaultServer":
        return self

    def __exit__(self, *exception_details: object) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
        else:
            self.mock.is_running.set()
            self.mock.shutdown()
            self.mock.server_close()

    def list_settings(self) -> list[str]:
        """For `dev up --set`."""
        return [f"api.encryption.vault.url={self.url}",
                f"api.encryption.vault.token_file={self.token_path}"]

    def call(self, method: str, path: str, body: Any) -> None:
        request = urllib.request.Request(f"{self.url}/v1/{path}", json.dumps(body).encode(),
                                         {"X-Vault-Token": TOKEN}, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(request, timeout=60).close()

    def rotate_key(self, tenant: str) -> None:
        self.call("POST", f"transit/keys/bulkhead-{tenant}-volumes/rotate", {})

    def destroy_key(self, tenant: str) -> None:
        path = f"transit/keys/bulkhead-{tenant}-volumes"
        self.call("POST", f"{path}/config", {"deletion_allowed": True})
        self.call("DELETE", path, {})

    def set_paused(self, is_paused: bool) -> None:
        if self.process:
            self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
        elif is_paused:
            self.mock.is_running.clear()
        else:
            self.mock.is_running.set()

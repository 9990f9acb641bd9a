"""The operator page in Chromium."""

import base64
import hashlib
import shutil
import ssl
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import Cluster, connect_nbd, wait_until
from harness.api import Api


def compute_public_key_pin(api: Api) -> str:
    host, _, port = api.address.rpartition(":")
    certificate = ssl.get_server_certificate((host, int(port)), ca_certs=str(api.ca_path))
    public_key = subprocess.check_output(
        ["openssl", "x509", "-pubkey", "-noout"], input=certificate, text=True)
    key_bytes = base64.b64decode("".join(public_key.splitlines()[1:-1]))
    return base64.b64encode(hashlib.sha256(key_bytes).digest()).decode()


@contextmanager
def open_page(api: Api) -> Iterator[Any]:
    options = webdriver.ChromeOptions()
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in (
        "--headless", "--no-sandbox", "--window-size=1500,1000", "--disable-dev-shm-usage",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
        f"--ignore-certificate-errors-spki-list={compute_public_key_pin(api)}",
    ):
        options.add_argument(argument)
    with webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver"))) as page:
        page.get(f"https://{api.address}/")
        yield page


def sign_in(page: Any, token: str) -> None:
    page.find_element("id", "token").send_keys(token + "\n")


def wait_for_text(page: Any, selector: str, expected_text: str) -> None:
    script = "return document.querySelector(arguments[0])?.innerText ?? ''"
    wait_until(lambda: expected_text in page.execute_script(script, selector),
               f"{selector} shows {expected_text!r}")


def test_page_requires_an_operator(shared_cluster: Cluster) -> None:
    api = Api.load(shared_cluster.config_path)
    with open_page(api) as page:
        sign_in(page, "wrong")
        wait_for_text(page, "#sign-in-error", "the token is not")
        sign_in(page, api.create_tenant("acme").token)
        wait_for_text(page, "#sign-in-error", "requires an operator")
        assert not page.find_elements("css selector", ".zone")


def test_page_follows_failures_with_one_zone_dark(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(zones=2)
    api = Api.load(cluster.config_path)
    volume = cluster.create_volume("v")
    cluster.set_budget("0")
    handle = connect_nbd(cluster.attach_volume("v"))
    handle.pwrite(bytes(4096), 0)
    with open_page(api) as page:
        sign_in(page, api.token)
        wait_for_text(page, "#region-summary", "2 of 2 zones answer, with 8 of 8 servers up")

        dark_names = [process.name for process in cluster.list_processes(zone="b")]
        cluster.pause_processes(*dark_names)
        wait_for_text(page, "[data-zone=b] .zone-state", "not answering")
        cluster.kill_processes(volume["mirror"])
        handle.aio_pwrite(bytes(4096), 0)
        wait_for_text(page, "[data-zone=a] .zone-state", "volumes degraded")
        wait_for_text(page, "[data-zone=a] .stalls", volume["id"])
        assert len(page.find_elements("css selector", "[data-zone=a] .racks .down")) == 1

        cluster.resume_processes(*dark_names)
        wait_for_text(page, "[data-zone=b] .zone-state", "healthy")
        assert [entry for entry in page.get_log("browser") if entry["source"] != "network"] == []

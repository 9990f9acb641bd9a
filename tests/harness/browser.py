"""Opens the operator page in Chromium."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.api import Api
from harness.waiting import wait_until


class OperatorPage:
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def type_line(self, element_id: str, text: str) -> None:
        element = self.driver.find_element("id", element_id)
        element.clear()
        element.send_keys(text + "\n")

    def get_text(self, selector: str) -> str:
        return str(self.driver.execute_script(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector))

    def wait_for_text(self, selector: str, expected_text: str) -> None:
        wait_until(lambda: expected_text in self.get_text(selector),
                   f"{selector} shows {expected_text!r}")

    def follow_link(self, text: str) -> None:
        """With the keyboard."""
        wait_until(lambda: bool(self.driver.find_elements("link text", text)), f"{text} is a link")
        self.driver.find_element("link text", text).send_keys("\n")

    def count_elements(self, selector: str) -> int:
        return len(self.driver.find_elements("css selector", selector))

    def list_script_errors(self) -> list[Any]:
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]


def trust_ca(home_directory: Path, ca_path: Path) -> None:
    """The steps of docs/operating/operator-page.md."""
    database = home_directory / ".pki" / "nssdb"
    database.mkdir(parents=True)
    subprocess.run(["certutil", "-d", f"sql:{database}", "-A", "-t", "C,,", "-n", "bulkhead",
                    "-i", ca_path], check=True)


@contextmanager
def open_page(api: Api, trusts_ca: bool = True) -> Iterator[OperatorPage]:
    options: Any = webdriver.ChromeOptions()
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in ("--headless", "--no-sandbox", "--window-size=1500,1000",
                     "--disable-dev-shm-usage",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"):
        options.add_argument(argument)
    with tempfile.TemporaryDirectory() as home_directory:
        if trusts_ca:
            trust_ca(Path(home_directory), api.ca_path)
        service = Service(shutil.which("chromedriver") or "chromedriver",
                          env=os.environ | {"HOME": home_directory})
        with webdriver.Chrome(options=options, service=service) as driver:
            driver.get(f"https://{api.address}/")
            yield OperatorPage(driver)

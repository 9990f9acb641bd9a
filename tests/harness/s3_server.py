"""MinIO on loopback. It checks the signature and the payload hash of every request."""

import json
import os
import secrets
import shutil
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlencode
from xml.etree import ElementTree

from harness.packages import install_conda_packages
from harness.waiting import wait_until

BUCKET = "backups"
REGION = "test-1"


def find_minio() -> Path:
    """Unless it is in PATH, installs conda-forge's build into the build directory."""
    if program := shutil.which("minio"):
        return Path(program)
    return install_conda_packages("minio", ["minio-server"]) / "minio"


class S3Server:
    """Has one empty bucket. As a context manager, it is started and then killed."""

    def __init__(self, directory: Path) -> None:
        self.program = find_minio()
        self.directory = directory
        self.secret_key = secrets.token_hex(16) + "/+"
        with socket.socket() as probe:
            probe.bind((f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.1", 0))
            self.address = "{}:{}".format(*probe.getsockname())

    def __enter__(self) -> "S3Server":
        self.start()
        try:
            wait_until(lambda: self.send_request("PUT", BUCKET), "MinIO creates a bucket", 60)
        except BaseException:
            self.kill()
            raise
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.kill()

    @property
    def environment(self) -> dict[str, str]:
        """Overrides each variable that could make a client contact another address."""
        return {"AWS_ENDPOINT_URL": f"http://{self.address}", "AWS_ENDPOINT_URL_S3": "",
                "AWS_REGION": REGION, "AWS_ACCESS_KEY_ID": "bulkhead", "AWS_SESSION_TOKEN": "",
                "AWS_SECRET_ACCESS_KEY": self.secret_key, "no_proxy": "*"}

    def start(self) -> None:
        self.directory.mkdir(exist_ok=True)
        with open(self.directory / "minio.log", "a") as log:
            self.process = subprocess.Popen(
                [self.program, "server", "--quiet", "--address", self.address,
                 self.directory / "data"], stdout=log, stderr=log,
                env={"HOME": str(self.directory), "PATH": os.defpath, "MINIO_UPDATE": "off",
                     "MINIO_CALLHOME_ENABLE": "off", "MINIO_BROWSER": "off",
                     "MINIO_SITE_REGION": REGION, "MINIO_ROOT_USER": "bulkhead",
                     "MINIO_ROOT_PASSWORD": self.secret_key})

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def make_curl_command(self, service: str = "s3") -> list[str]:
        return ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4",
                f"aws:amz:{REGION}:{service}", "--user", f"bulkhead:{self.secret_key}",
                *(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"] * (service == "s3"))]

    def create_session(self, prefix: str) -> dict[str, str]:
        """Returns the variables of credentials that reach only the keys with `prefix`."""
        policy = {"Version": "2012-10-17", "Statement": [
            {"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject"],
             "Resource": [f"arn:aws:s3:::{BUCKET}/{prefix}*"]},
            {"Effect": "Allow", "Action": ["s3:ListBucket"], "Resource": [f"arn:aws:s3:::{BUCKET}"],
             "Condition": {"StringLike": {"s3:prefix": [f"{prefix}*"]}}}]}
        form = urlencode({"Action": "AssumeRole", "Version": "2011-06-15",
                          "Policy": json.dumps(policy)})
        reply = ElementTree.fromstring(subprocess.check_output(
            [*self.make_curl_command("sts"), "--data", form, f"http://{self.address}/"],
            timeout=120))
        return {f"AWS_{variable}": reply.findtext(f".//{{*}}{element}", "") for variable, element in
                (("ACCESS_KEY_ID", "AccessKeyId"), ("SECRET_ACCESS_KEY", "SecretAccessKey"),
                 ("SESSION_TOKEN", "SessionToken"))}

    def send_request(self, method: str, path: str) -> bool:
        """Returns whether it succeeded. curl sends one request for each match of a glob."""
        command = [*self.make_curl_command(), "--request", method, "--header", "Content-Length: 0",
                   f"http://{self.address}/{path}"]
        return subprocess.run(command, stdout=subprocess.DEVNULL, timeout=120).returncode == 0

"""Third-party programs that the tests unpack into the build directory instead of installing."""

import fcntl
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.cli import BINARY_DIRECTORY


class MissingProgramError(RuntimeError):
    pass


def populate_once(name: str, populate: Callable[[Path], None]) -> Path:
    """Returns a directory of the build, which `populate` has created in this or an earlier run."""
    directory = BINARY_DIRECTORY.parent / name
    with open(f"{directory}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "complete").exists():
            shutil.rmtree(directory, ignore_errors=True)
            populate(directory)
            (directory / "complete").touch()
    return directory


def install_conda_packages(name: str, packages: Sequence[str]) -> Path:
    """Returns the directory of their programs."""
    def install(prefix: Path) -> None:
        if not shutil.which("micromamba"):
            raise MissingProgramError(
                f"install micromamba, which fetches {', '.join(packages)} from conda-forge")
        subprocess.run(["micromamba", "create", "--quiet", "--yes", "--prefix", prefix,
                        "--override-channels", "--channel", "conda-forge", *packages],
                       check=True, timeout=600)

    return populate_once(name, install) / "bin"


def update_package_lists(directory: Path) -> list[str]:
    """Returns apt's options. The machine's lists may be absent or stale, and belong to root."""
    (directory / "lists").mkdir()
    options = ["-qq", "-o", f"Dir::State::Lists={directory}/lists", "-o", f"Dir::Cache={directory}",
               "-o", "Acquire::Languages=none", "-o", "Acquire::Retries=3"]
    # An unreachable third-party source fails the update, but not the download.
    subprocess.run(["apt-get", *options, "update"])
    return options


def unpack_debian_packages(name: str, packages: Sequence[str]) -> Path:
    """Returns the root of their files. Installing them would start their services."""
    def unpack(root: Path) -> None:
        with tempfile.TemporaryDirectory(dir=root.parent) as directory:
            options = update_package_lists(Path(directory))
            subprocess.run(["apt-get", *options, "download", *packages], cwd=directory, check=True)
            for package_path in Path(directory).glob("*.deb"):
                subprocess.run(["dpkg", "-x", package_path, root], check=True)

    return populate_once(name, unpack)

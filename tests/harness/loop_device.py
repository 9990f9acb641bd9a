import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def attach_loop_device(path: Path) -> Iterator[Path]:
    """Needs root. The device goes away once its last user has closed it."""
    device = subprocess.check_output(["losetup", "--find", "--show", path], text=True).strip()
    try:
        yield Path(device)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)

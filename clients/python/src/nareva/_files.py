"""The atomic replacement of a file."""

import contextlib
import os
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO


@contextlib.contextmanager
def open_replacement(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Yield a file that replaces path, following symbolic links. A failure leaves path as it is."""
    target = Path(path).resolve()
    if target.exists() and not target.is_file():
        raise OSError(f"{path} is not a regular file")
    with tempfile.TemporaryDirectory(dir=target.parent, prefix=".nareva-") as directory:
        temporary_path = Path(directory, "content")
        with temporary_path.open("wb") as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        if target.exists():
            copy_attributes(target, temporary_path)
        temporary_path.replace(target)


def copy_attributes(source: Path, target: Path) -> None:
    """Copy the mode, group and owner. Another group gets no more than all other users."""
    expected = source.stat()
    if hasattr(os, "chown"):
        # Only root can assign another owner, or a group of which the process is no member.
        with contextlib.suppress(OSError):
            os.chown(target, -1, expected.st_gid)
            os.chown(target, expected.st_uid, -1)
    mode = stat.S_IMODE(expected.st_mode)
    if target.stat().st_gid != expected.st_gid:
        mode &= ~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3
    target.chmod(mode)

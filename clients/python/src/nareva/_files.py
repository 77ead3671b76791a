"""The atomic replacement of a file."""

import os
import shutil
import tempfile
from pathlib import Path


def replace_file(path: str | os.PathLike[str], content: bytes) -> None:
    """Write content to path, following symbolic links. A failure leaves the previous file."""
    target = Path(path).resolve()
    if target.exists() and not target.is_file():
        raise OSError(f"{path} is not a regular file")
    with tempfile.TemporaryDirectory(dir=target.parent, prefix=".nareva-") as directory:
        temporary_path = Path(directory, "content")
        with temporary_path.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        if target.exists():
            shutil.copymode(target, temporary_path)
        temporary_path.replace(target)

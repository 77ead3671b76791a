"""A progress bar for large downloads."""

import contextlib
import sys
from collections.abc import Callable, Iterator

_MIN_SIZE = 32 << 20
_BAR_WIDTH = 30


@contextlib.contextmanager
def show_progress(size: int) -> Iterator[Callable[[int], None]]:
    """Yield a function of the bytes so far. It draws only if standard error is a terminal."""
    is_shown = size >= _MIN_SIZE and sys.stderr is not None and sys.stderr.isatty()

    def draw_bar(position: int) -> None:
        if is_shown:
            bar = "#" * (_BAR_WIDTH * position // size)
            text = f"Downloading [{bar:{_BAR_WIDTH}}] {position // 10**6} of {size // 10**6} MB"
            print("\r" + text, end="", file=sys.stderr, flush=True)

    try:
        yield draw_bar
    finally:
        if is_shown:
            print(file=sys.stderr)

"""Reads the numbers that an import has normalized. Any other spelling is the import's to read."""

import math
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

_MISSING_VALUES = frozenset(
    {"", ".", "?", "-", "na", "n/a", "#n/a", "<na>", "nan", "null", "\\n", "none", "unknown"}
)
_NINES = re.compile(r"\s*-?9{3,}(\.9*0*)?\s*")
_MAX_NINES_SHARE = 0.01


def parse_number(cell: str) -> float:
    """Return the number or the limit of a normalized cell, and NaN for any other."""
    try:
        value = float(cell.lstrip("<>= "))
    except ValueError:
        return math.nan
    return value if abs(value) < 1e38 else math.nan


@dataclass
class UntypedNumbers:
    """Counts the doubtful cells of a numeric column that no import has normalized."""

    name: str
    value_count: int = 0
    nines_count: int = 0
    unreadable_count: int = 0

    def check_cells(self, cells: Sequence[str], *, keeps_nines: bool) -> Sequence[str]:
        """Return cells, in which a number such as 999 is empty unless keeps_nines."""
        nines = set()
        for cell, count in Counter(cells).items():
            if cell.strip().casefold() in _MISSING_VALUES:
                continue
            self.value_count += count
            if _NINES.fullmatch(cell):
                self.nines_count += count
                nines.add(cell)
            elif math.isnan(parse_number(cell)):
                self.unreadable_count += count
        return cells if keeps_nines else ["" if cell in nines else cell for cell in cells]

    def is_ambiguous(self) -> bool:
        return self.unreadable_count > 0 or self.nines_count > _MAX_NINES_SHARE * self.value_count

    def describe_problem(self) -> str:
        return (
            f"column {self.name!r} has {self.unreadable_count} cells that are no plain number, and"
            f" {self.nines_count} such as 999, which may stand for a missing value; unless the"
            f" federation lists it as numeric, set columns.{self.name}.type = 'number' in the"
            " site's records.toml"
        )

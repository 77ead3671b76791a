"""Reads the table that a site's import wrote. The import has already checked every row."""

import contextlib
import csv
import json
import os
import re
import unicodedata
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

_SNAPSHOT_FORMAT = 1
_MAX_ROW_LENGTH = 2**20


def read_patients(
    path: str | os.PathLike[str], id_column: str, *, columns: Sequence[str] = ()
) -> list[list[dict[str, str]]]:
    """Return each patient's rows from the snapshot's table at path, which is task.records.

    id_column must be the column by which the import identified patients. A row's keys are id_column
    and columns, however the header spells them. Without columns they are the header's names.
    ValueError is raised if the header lacks a key, or has it twice.
    """
    patients = read_indexed_patients(Path(path), id_column, columns)
    return [list(rows.values()) for rows in patients]


def read_indexed_patients(
    table: Path, id_column: str | None, columns: Sequence[str]
) -> list[dict[int, dict[str, str]]]:
    """As read_patients, with each row under its index in table. None accepts any id column."""
    rows_by_patient: dict[str, dict[int, dict[str, str]]] = {}
    keys = [id_column, *columns] if id_column and columns else list(columns)
    with open_snapshot(table, id_column) as rows:
        _, *names = next(rows)
        indices = index_columns(table, names, keys)
        for row_index, (patient, *cells) in enumerate(rows):
            row = {key: cells[index] for key, index in indices.items()}
            rows_by_patient.setdefault(patient, {})[row_index] = row
    return list(rows_by_patient.values())


@contextlib.contextmanager
def open_snapshot(
    table: Path, id_column: str | None, number_columns: Sequence[str] = ()
) -> Iterator[Iterator[list[str]]]:
    """Yield the table's rows, header first. The first cell of a row is its patient."""
    _require_snapshot(table, id_column, number_columns)
    csv.field_size_limit(max(csv.field_size_limit(), _MAX_ROW_LENGTH))
    with table.open(newline="", encoding="utf-8") as file:
        yield csv.reader(file)


def _require_snapshot(table: Path, id_column: str | None, number_columns: Sequence[str]) -> None:
    manifest = _read_manifest(table)
    if not manifest:
        raise ValueError(
            f"{table} is not the table of a snapshot; set patient_id = {id_column!r} in the site's"
            " records.toml, and run 'nareva records import'"
        )
    id_columns = [name for name, kind in manifest["columns"].items() if kind == "patient_id"]
    if id_column is not None and _normalize_name(id_column) not in map(_normalize_name, id_columns):
        raise ValueError(f"the patient id of {table} is in {id_columns}, not in {id_column!r}")
    untyped = list_untyped_columns(table, number_columns)
    if untyped and "decimal comma" in manifest.get("dialect", ""):
        raise ValueError(
            f"the export of {table} has decimal commas; set columns.{untyped[0]}.type = 'number'"
            " in the site's records.toml, and run 'nareva records import'"
        )


def list_untyped_columns(table: Path, columns: Sequence[str]) -> list[str]:
    """Return those of columns that no import has normalized as numbers."""
    kinds = _read_manifest(table).get("columns", {})
    numbers = {_normalize_name(name) for name, kind in kinds.items() if kind == "number"}
    return [name for name in columns if _normalize_name(name) not in numbers]


def _read_manifest(table: Path) -> dict[str, Any]:
    """Return an empty manifest unless table is a snapshot's."""
    path = table.with_name("manifest.json")
    manifest = json.loads(path.read_bytes()) if path.is_file() else {}
    is_snapshot = isinstance(manifest, dict) and manifest.get("format") == _SNAPSHOT_FORMAT
    return manifest if is_snapshot and manifest.get("path") == table.name else {}


def index_columns(table: Path, names: list[str], columns: list[str]) -> dict[str, int]:
    """Return the cell index of each key: columns, or else the names that are not empty."""
    keys = columns or [name for name in names if name.strip()]
    spell = _normalize_name if columns else str
    spellings = [spell(name) for name in names]
    for key in keys:
        if (count := spellings.count(spell(key))) != 1:
            raise ValueError(f"the header of {table} has the column {key!r} {count} times")
    return {key: spellings.index(spell(key)) for key in keys}


def _normalize_name(name: str) -> str:
    """Return name without case, white space, format characters, hyphens and underscores."""
    text = unicodedata.normalize("NFKC", name).lower()
    visible = "".join(each for each in text if unicodedata.category(each) not in {"Cc", "Cf"})
    return re.sub(r"[\s_-]+", "", visible)

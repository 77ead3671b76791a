"""Turns a table into tensors. Each value depends on one row, so no patient affects another."""

import csv
import itertools
import math
import os
import re
import sys
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from nareva._cells import UntypedNumbers, parse_number
from nareva._records import index_columns, list_untyped_columns, open_snapshot

Columns = Mapping[str, Sequence[str]]

# Larger chunks leave the cache, and survive into the garbage collector's older generations.
_CHUNK_ROW_COUNT = 512
_CODE = re.compile(r"""[^\s,;|\[\]{}"']+""")


@dataclass(frozen=True)
class PatientRecords:
    """Tensors with one row for each record, and each record's patient as any integer."""

    tensors: Sequence[torch.Tensor]
    patient_ids: torch.Tensor

    def __post_init__(self) -> None:
        lengths = [len(tensor) for tensor in self.tensors]
        if set(lengths) != {len(self.patient_ids)}:
            raise ValueError(f"tensors have {lengths} rows, expected {len(self.patient_ids)} each")


@dataclass(frozen=True)
class Categories:
    """An integer for each of columns: its name and cell, hashed to 1 to vocabulary_size - 1."""

    columns: Sequence[str]
    vocabulary_size: int

    def encode_columns(self, cells: Columns) -> NDArray[Any]:
        return np.stack([self._encode_column(name, cells[name]) for name in self.columns], 1)

    def _encode_column(self, name: str, cells: Sequence[str]) -> NDArray[Any]:
        return _map_cells(
            lambda cell: _hash_code(name, cell, self.vocabulary_size), cells, np.int64
        )


@dataclass(frozen=True)
class CodeSequence:
    """The first length codes of columns in order, hashed without the column's name. 0 is padding.

    Spaces, commas, semicolons or bars separate the codes of one cell.
    """

    columns: Sequence[str]
    vocabulary_size: int
    length: int

    def encode_columns(self, cells: Columns) -> NDArray[Any]:
        texts = [" ".join(row) for row in zip(*(cells[name] for name in self.columns), strict=True)]
        return _map_cells(self._encode_text, texts, np.dtype((np.int64, (self.length,))))

    def _encode_text(self, text: str) -> list[int]:
        codes = _CODE.findall(text)[: self.length]
        hashes = [_hash_code("", code, self.vocabulary_size) for code in codes]
        return hashes + [0] * (self.length - len(codes))


@dataclass(frozen=True)
class Numbers:
    """A float for each of columns, or NaN if the cell has none. `<5` is 5."""

    columns: Sequence[str]

    def encode_columns(self, cells: Columns) -> NDArray[Any]:
        return np.stack([_map_cells(parse_number, cells[n], np.float32) for n in self.columns], 1)


@dataclass(frozen=True)
class Label:
    """1 or 0 for each row. Any other cell gives NaN, so that its patient adds no gradient."""

    column: str
    positive_values: Sequence[str] = ("1", "true", "t", "yes", "y")
    negative_values: Sequence[str] = ("0", "false", "f", "no", "n")

    @property
    def columns(self) -> Sequence[str]:
        return [self.column]

    def encode_columns(self, cells: Columns) -> NDArray[Any]:
        labels = {_normalize_label(value): 0.0 for value in self.negative_values}
        labels |= {_normalize_label(value): 1.0 for value in self.positive_values}
        return _map_cells(
            lambda cell: labels.get(_normalize_label(cell), math.nan),
            cells[self.column],
            np.float32,
        )


Encoder = Categories | CodeSequence | Numbers | Label


def read_records(
    path: str | os.PathLike[str] | None, id_column: str, encoders: Sequence[Encoder]
) -> PatientRecords:
    """Return one tensor for each of encoders from the snapshot's table at path, task.records.

    If the export has decimal commas, the import must have typed the columns of Numbers.
    """
    if path is None:
        raise ValueError("the site has no records.csv setting")
    indices: dict[str, int] = {}
    patient_ids: list[int] = []

    def list_cells(rows: Iterator[list[str]]) -> Iterator[list[str]]:
        for row in rows:
            patient_ids.append(indices.setdefault(row[0], len(indices)))
            yield row

    with open_snapshot(Path(path), id_column, _list_number_columns(encoders)) as rows:
        tensors = _encode_rows(Path(path), next(rows), list_cells(rows), encoders, is_task=True)
    return PatientRecords(tensors, torch.tensor(patient_ids, dtype=torch.int64))


def encode_csv(path: str | os.PathLike[str], encoders: Sequence[Encoder]) -> list[torch.Tensor]:
    """Return one tensor for each of encoders from a UTF-8 file with commas, to score its rows.

    It applies no declaration, so path should be the table of `nareva records normalize`. In any
    other file, a number that is not plain raises ValueError, and so does a frequent 999. In a task,
    whose success must not depend on a row, such a cell is missing instead.
    """
    with open(path, newline="", encoding="utf-8-sig") as file:
        rows = filter(None, csv.reader(file))
        is_task = "NAREVA_RECORDS" in os.environ
        return _encode_rows(Path(path), next(rows, []), rows, encoders, is_task=is_task)


def _list_number_columns(encoders: Sequence[Encoder]) -> list[str]:
    return [name for each in encoders if isinstance(each, Numbers) for name in each.columns]


def _encode_rows(
    path: Path,
    header: list[str],
    rows: Iterator[list[str]],
    encoders: Sequence[Encoder],
    *,
    is_task: bool,
) -> list[torch.Tensor]:
    indices = index_columns(path, header, [name for each in encoders for name in each.columns])
    untyped = [
        UntypedNumbers(name) for name in list_untyped_columns(path, _list_number_columns(encoders))
    ]
    parts = [[each.encode_columns(dict.fromkeys(indices, ()))] for each in encoders]
    while chunk := list(itertools.islice(rows, _CHUNK_ROW_COUNT)):
        if {len(row) for row in chunk} != {len(header)}:
            raise ValueError(f"a row of {path} does not have the header's {len(header)} fields")
        columns = list(zip(*chunk, strict=True))
        cells: dict[str, Sequence[str]] = {name: columns[index] for name, index in indices.items()}
        numbers = cells | {
            each.name: each.check_cells(cells[each.name], keeps_nines=not is_task)
            for each in untyped
        }
        for arrays, encoder in zip(parts, encoders, strict=True):
            arrays.append(
                encoder.encode_columns(numbers if isinstance(encoder, Numbers) else cells)
            )
    for column in untyped:
        if is_task and (column.nines_count or column.unreadable_count):
            sys.stderr.write(f"read as missing: {column.describe_problem()}\n")
        elif column.is_ambiguous():
            raise ValueError(
                f"{path}: {column.describe_problem()}, and read the table that 'nareva records"
                " normalize' writes"
            )
    return [torch.from_numpy(np.concatenate(arrays)) for arrays in parts]


def _map_cells(encode: Callable[[str], Any], cells: Sequence[str], dtype: Any) -> NDArray[Any]:
    values = {cell: encode(cell) for cell in set(cells)}
    return np.fromiter(map(values.__getitem__, cells), dtype, len(cells))


def _normalize_cell(cell: str) -> str:
    return cell.strip().casefold()


def _normalize_label(cell: str) -> str:
    """A data frame writes the label 1 as 1.0 if another is missing."""
    return re.sub(r"^(\d+)\.0+$", r"\1", _normalize_cell(cell))


def _hash_code(column: str, cell: str, vocabulary_size: int) -> int:
    return 1 + zlib.crc32(f"{column}={_normalize_cell(cell)}".encode()) % (vocabulary_size - 1)

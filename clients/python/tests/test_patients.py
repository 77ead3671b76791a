"""Step 1 of docs/design/patient-unit-proof.md. PatientRowsTest has the same tests for Java."""

import csv
import io
import json
import random
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pytest

import nareva

CASES = json.loads(Path(__file__).with_name("patient-cases.json").read_text())
ENCODINGS = ["utf-8", "utf-16-le", "utf-16-be", "utf-32-le", "utf-32-be"]
# Each comma stands for the separator.
CELL_FRAGMENTS = [*'""\n\r, a\0\ud842\u0a0a\udfff\u2028', "\nn,99,n,n\n", "\nn,98,n", ",n\n"]


def format_row(cells: list[str], separator: str, *, quotes_cells: bool) -> str:
    if not quotes_cells:
        spaces = dict.fromkeys(map(ord, separator + "\r\n"), " ")
        return separator.join(cell.translate(spaces) for cell in cells)
    output = io.StringIO()
    csv.writer(output, delimiter=separator).writerow(cell.replace(",", separator) for cell in cells)
    return output.getvalue().removesuffix("\r\n")


def read_text(
    directory: Path, text: str, encoding: str = "utf-8", columns: Sequence[str] = ()
) -> list[list[dict[str, str]]]:
    path = directory / "records.csv"
    path.write_bytes(("\ufeff" + text).encode(encoding, "surrogatepass"))
    return nareva.read_patients(path, "mrn", columns=columns)


def test_normalizes_ids_as_the_built_in_trainer_does(tmp_path: Path) -> None:
    groups = CASES["spellings_by_id"]
    rows = [
        format_row([spelling, "A"], ",", quotes_cells=True)
        for spellings in groups.values()
        for spelling in spellings
    ]
    patients = read_text(tmp_path, "\n".join(["mrn,code", *rows]))
    assert [[row["mrn"] for row in patient] for patient in patients] == [
        spellings for patient_id, spellings in groups.items() if patient_id
    ]


@pytest.mark.parametrize("case", CASES["files"], ids=lambda case: case["name"])
def test_divides_rows_as_the_built_in_trainer_does(tmp_path: Path, case: dict[str, Any]) -> None:
    patients = read_text(tmp_path, case["text"])
    assert [row.get("mrn") or row[" MRN "] for rows in patients for row in rows] == case["ids"]


@pytest.mark.parametrize("seed", range(120))
def test_cells_of_one_patient_change_no_other_patient(tmp_path: Path, seed: int) -> None:
    generator = random.Random(seed)
    separator = ",;\t|"[seed % 4]
    quotes_header = seed % 3 == 0

    def create_row(patient_id: str, fragment_count: int) -> str:
        first, *others = (
            "".join(generator.choices(CELL_FRAGMENTS, k=fragment_count * generator.randrange(2)))
            for _ in range(3)
        )
        quotes_cells = quotes_header or separator in ",;"
        return format_row([first, patient_id, *others], separator, quotes_cells=quotes_cells)

    header = separator.join(['"a"' if quotes_header else "a", "mrn", "b", "c"])
    rows = [header, *(create_row(str(index), index % 3) for index in range(30))]
    line_break = generator.choice(["\n", "\r\n", "\r"])
    expected = read_text(tmp_path, line_break.join(rows), ENCODINGS[seed % 5])
    for index in range(60):
        fragment_count = 500_000 if index == 0 and seed < 4 else generator.randrange(6)
        rows.insert(generator.randint(1, len(rows)), create_row("x7", fragment_count))

    patients = read_text(tmp_path, line_break.join(rows), ENCODINGS[seed % 5])

    assert len(expected) >= 10
    assert [patient for patient in patients if patient[0]["mrn"] != "x7"] == expected


def test_reads_rows_with_a_declared_trailing_delimiter(tmp_path: Path) -> None:
    path = tmp_path / "records.csv"
    path.write_text('mrn,note\n1,a,\n2,b\n3,c,d\n4,"e\n9,f,\n10,g",\n5,,\n')
    assert nareva.read_patients(path, "mrn", trailing_delimiter=True) == [
        [{"mrn": "1", "note": "a"}],
        [{"mrn": "2", "note": "b"}],
        [{"mrn": "5", "note": ""}],
    ]


@pytest.mark.parametrize(
    ("text", "columns", "cause"),
    [
        ("mrn,age,age\n7,30,99\n", [], "the column 'age' twice"),
        ("mrn,age,AGE\n7,30,99\n", ["age"], "the column 'age' twice"),
        ("mrn,age,MRN\n7,30,8\n", [], "the column 'mrn' twice"),
        ("Sorted by,MRN\nmrn,age\n7,30\n", [], "may be a title"),
        ("Export;Group by:;MRN\nmrn;age;label\n7;30;1\n", [], "may be a title"),
        ("Key,MRN\nmrn,age\n7,30\n", ["age", "label"], "no header with all of .*'label'"),
    ],
)
def test_rejects_an_ambiguous_header(
    tmp_path: Path, text: str, columns: list[str], cause: str
) -> None:
    with pytest.raises(ValueError, match=cause):
        read_text(tmp_path, text, columns=columns)


@pytest.mark.parametrize(
    "text",
    [
        "Sorted by,MRN\nmrn,age\n7,30\n",
        "Key,MRN\n MRN ;Age\n7;30\n",
        "note,mrn,age,note\na,7,30,b\n",
    ],
)
def test_finds_declared_columns_as_the_built_in_trainer_does(tmp_path: Path, text: str) -> None:
    assert read_text(tmp_path, text, columns=["age"]) == [[{"mrn": "7", "age": "30"}]]


def test_keeps_undeclared_columns_whose_names_differ_in_case(tmp_path: Path) -> None:
    assert read_text(tmp_path, "Ordered by,mrn,pH,PH\na,7,b,c\n") == [
        [{"Ordered by": "a", "mrn": "7", "pH": "b", "PH": "c"}]
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the title is also a valid header")
def test_unknown_title_that_names_the_id_is_no_header(tmp_path: Path) -> None:
    assert read_text(tmp_path, "Key,MRN\nmrn,age\n7,30\n") == [[{"mrn": "7", "age": "30"}]]


def test_logs_a_skipped_row_without_its_cells(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    read_text(tmp_path, 'Export\nmrn,note\n1,"a\r\nb"\n2,secret,\n')
    assert capsys.readouterr().err.endswith("line 5: it has 3 fields and the header has 2\n")


def test_logs_a_second_header_only_if_it_differs(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    read_text(tmp_path, "mrn,a,b,\n1,x,y,\nMRN,a,b\n2,x,y\nmrn,b,a\n3,y,x\n")
    assert "skipped 1 rows: line 5: the header is repeated" in capsys.readouterr().err


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the file is also valid in its header's dialect"
)
@pytest.mark.parametrize(
    "text",
    ['mrn,note,code\n7,"a,Z\n8,b,A\n7,2",Z\n', 'mrn\tnote\tcode\n7\t"a\n9\tx\tZ\nb"\tZ\n8\tb\tA\n'],
    ids=["commas_without_quoting", "tabs_with_quoting"],
)
def test_export_that_contradicts_its_header_keeps_other_patients(tmp_path: Path, text: str) -> None:
    assert {rows[0]["mrn"] for rows in read_text(tmp_path, text)} - {"7"} == {"8"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no list of captions is complete")
def test_subtotal_with_an_unknown_caption_is_no_patient(tmp_path: Path) -> None:
    assert len(read_text(tmp_path, "mrn,code,label\n7,Z,1\n7 Razem,Z,1\n")) == 1

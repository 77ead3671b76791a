"""read_patients on snapshots. The Java tests cover the import that writes them."""

import json
from pathlib import Path

import pytest

import nareva


def write_snapshot(directory: Path, text: str) -> Path:
    manifest = {"format": 1, "path": "records.csv", "columns": {"MRN": "patient_id"}}
    (directory / "manifest.json").write_text(json.dumps(manifest))
    (directory / "records.csv").write_bytes(text.encode())
    return directory / "records.csv"


def test_groups_rows_by_the_imported_id_and_keeps_cells(tmp_path: Path) -> None:
    note = 'a"\n9,9,\0' + "x" * 500_000
    quoted = note.replace('"', '""')
    text = f'nareva_patient,MRN,Long Note\n7,007,"{quoted}"\n8,8,b\n7,7.0,c\n'

    patients = nareva.read_patients(write_snapshot(tmp_path, text), "mrn", columns=["long_note"])

    assert patients == [
        [{"mrn": "007", "long_note": note}, {"mrn": "7.0", "long_note": "c"}],
        [{"mrn": "8", "long_note": "b"}],
    ]


def test_keeps_undeclared_columns_whose_names_differ_in_case(tmp_path: Path) -> None:
    table = write_snapshot(tmp_path, "nareva_patient,MRN,ph,PH\n1,1,a,b\n")
    assert nareva.read_patients(table, "mrn") == [[{"MRN": "1", "ph": "a", "PH": "b"}]]


@pytest.mark.parametrize(
    ("id_column", "columns", "message"),
    [("age", [], "not in 'age'"), ("mrn", ["sex"], "'sex' 0 times"), ("mrn", [], "'age' 2 times")],
)
def test_rejects_wrong_columns(
    tmp_path: Path, id_column: str, columns: list[str], message: str
) -> None:
    table = write_snapshot(tmp_path, "nareva_patient,MRN,age,age\n1,1,2,3\n")
    with pytest.raises(ValueError, match=message):
        nareva.read_patients(table, id_column, columns=columns)


def test_refuses_an_export(tmp_path: Path) -> None:
    export = tmp_path / "records.csv"
    export.write_text("mrn,age\n1,2\n")
    with pytest.raises(ValueError, match="nareva records import"):
        nareva.read_patients(export, "mrn")
